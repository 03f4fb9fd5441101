"""A near that picks all gives a row for each pair and each third event."""

import json

import corrow
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from corrow import InputError
from corrow.config import Config
from corrow.wire import Call, Node

from tests import reference
from tests.client.samples import SEARCH, SEARCH_TOML, events, load_declared, with_column
from tests.declarations import Declared

from . import random_events
from .harness import check_search, ingest, seeds
from .random_searches import Searches

# Each pair but the first sees the low events of one or two pairs before it.
LOW = {"events": "energy < 1", "window": ["prompt - 20 ms", "prompt"], "pick": "all"}
TRIPLES = SEARCH | {"near": {"low": LOW | {"columns": {"gap": "dt(prompt)"}}}}


def drawn(name, sample):
    """A random search, of whose nears one picks all."""
    for number in range(1000):
        searches = Searches(f"{name} {number}", sample)
        if nears := (spec := searches.draw()).get("near"):
            near = nears[searches.pick(*nears)]
            near.pop("by", None)
            near["pick"] = "all"
            shifted = "window" in spec and searches.pick(True, False, False)
            return spec | ({"shifts": searches.shifts()} if shifted else {})
    raise AssertionError("no search has a near")


@pytest.mark.parametrize("segment_rows", [1, 3, 50, 4_194_304])
def test_random_searches(make_cluster, segment_rows):
    cluster = make_cluster(segment_rows=segment_rows)
    for seed in seeds(2):
        rng = np.random.default_rng([segment_rows, seed])
        sample = random_events.dense(rng, min(400, 100 * segment_rows))
        snapshot = ingest(cluster.connect(f"seed-{seed}"), rng, sample.table)[-1]
        specs = [drawn(f"{segment_rows} {seed} {number}", sample) for number in range(40)]
        counts = [len(check_search(snapshot, sample.table, spec)) for spec in specs]
        assert sum(map(bool, counts)) >= 5
        assert snapshot.sweep(specs + specs) == counts + counts


def test_sparse_events(db):
    sample = random_events.sparse(np.random.default_rng(0), 30_000)
    snapshot = db.load(sample.table)
    assert (
        sum(bool(check_search(snapshot, sample.table, drawn(f"sparse {n}", sample))) for n in seeds(30)) >= 3
    )


@pytest.mark.parametrize(
    ("reach", "spec"),
    [
        ("1 s", {"prompt": "event < 2"}),
        ("1 s", {"prompt": "event == 0", "delayed": "event == 9", "window": [0, 9], "shifts": [0, 1, 2]}),
        (
            "1 s",
            {"prompt": "event < 2", "delayed": "event < 3", "window": [0, 9], "where": "n_event % 3 > 0"},
        ),
        ("300 ns", {"prompt": "event % 1000 == 0", "window": [0, 0]}),
    ],
)
def test_any_node_goes_on_from_any_cursor(cluster, db, reach, spec):
    """One pair has more rows than fit in a page, or a page ends among many pairs."""
    size = 300_000
    table = pa.table({"time": np.arange(size) // 3, "run": np.ones(size, int), "event": np.arange(size)})
    spec = spec | {"near": {"n": {"window": [f"prompt - {reach}", f"prompt + {reach}"], "pick": "all"}}}
    snapshot = db.load(table, set="time = time * 1 ns")
    request = {"op": "search", "dataset": db.dataset, "snapshot": snapshot.id, "search": spec}
    expected, config = reference.search(table, spec), Config.read(cluster.config)

    batches, cursors, done = [], [], False
    while not done:
        call = Call(Node(config.nodes[len(batches) % len(config.nodes)], config))
        for batch, note in call.download(json.dumps(request).encode()):
            request["cursor"], done = note["cursor"], note.get("done")
            if batch.num_rows or done:
                batches.append(batch)
                cursors.append(int(note["cursor"].partition(".")[2]))
                break
        call.cancel()
    assert len(batches) > 4 and (reach != "1 s" or any(cursor % 2**32 for cursor in cursors))
    reference.assert_same(pa.Table.from_batches(batches), expected)
    result = snapshot.search(**spec)
    assert (len(result), result.report["entries"]) == (snapshot.count(**spec), size)


def test_a_burst_meets_max_rows(db):
    """It has about 10**13 rows."""
    table = pa.table({"time": 10 * np.arange(300_000), "run": [1] * 300_000, "event": np.arange(300_000)})
    near = {"n": {"window": ["prompt - 1 s", "prompt + 1 s"], "pick": "all"}}
    snapshot = db.load(table, set="time = time * 1 ns")
    with pytest.raises(InputError, match="more than max_rows"):
        snapshot.search(window=[0, 1000], near=near, max_rows=2_000_000)
    assert snapshot.count(prompt="event < 5") == 5


@pytest.mark.parametrize("suffix", ["parquet", "root", "csv"])
def test_a_fetch_brings_the_third_events(db, cli, tmp_path, suffix):
    def numbers(batches):
        return [event for batch in batches for event in batch["event"].to_pylist()]

    snapshot = db.load(events())
    result, wanted = snapshot.search(**TRIPLES), list(range(2, 29))
    assert result.table["low_event"].to_pylist()[:4] == [2, 2, 5, 5]
    raw = pa.Table.from_batches(db.fetch(result.table["low_address"]))["raw"]
    assert raw.equals(events()["raw"].take(result.table["low_event"]))
    assert numbers(result.fetch()) == numbers(snapshot.fetch(result.to_pandas())) == wanted
    assert sorted(event for part in range(4) for event in numbers(result.part(part, 4).fetch())) == wanted
    near = '[near.low]\nevents = "energy < 1"\nwindow = ["prompt - 20 ms", "prompt"]\npick = "all"\n'
    (tmp_path / "search.toml").write_text(SEARCH_TOML + near + 'columns = { gap = "dt(prompt)" }')
    cli("search", "search.toml", "-o", f"rows.{suffix}")
    assert corrow.read_result(tmp_path / f"rows.{suffix}").table.equals(result.table)
    for more in [[], ["--snapshot", "latest"]]:
        cli("fetch", f"rows.{suffix}", "-o", "raw.parquet", *more)
        assert numbers([pq.read_table(tmp_path / "raw.parquet")]) == wanted


def test_a_comparison_goes_by_the_third_event_too(db):
    before = db.load(events())
    after = db.reprocess(
        with_column(events(), "energy", np.where(np.arange(30) == 5, 1.5, events()["energy"]))
    )
    found = before.compare(after, **TRIPLES)
    assert (found.lost["low_event"].to_pylist(), len(found.gained), len(found.changed)) == ([5, 5], 0, 2)


def test_bad_input_names_its_cause(db):
    snapshot = load_declared(db, events())
    for near, cause in [
        ({"a": LOW, "b": LOW}, 'near.b.pick: only one near can pick "all", and `a` does'),
        ({"a": LOW | {"by": "energy"}}, 'needs pick = "closest"'),
        ({"a": LOW | {"columns": {"event": "event"}}}, "already has a column `a_event`"),
        ({"a": LOW | {"columns": {"address": "event"}}}, "address by this name"),
    ]:
        with pytest.raises(InputError, match=cause):
            snapshot.count(**SEARCH, near=near)
    pairs = [f"{member}_{name}" for member in ["prompt", "delayed"] for name in ["run", "event"]]
    with pytest.raises(InputError, match="a fetch needs low_run, low_event"):
        snapshot.search(**TRIPLES, columns=pairs).fetch()
    with pytest.warns(UserWarning, match="efficiency"):
        live = Declared(snapshot).live_time(**TRIPLES)
        rates = Declared(snapshot).rates(**TRIPLES)
    assert live.equals(Declared(snapshot).live_time(**SEARCH))
    assert rates["count"].to_pylist() == [snapshot.count(**TRIPLES)] == [17]
