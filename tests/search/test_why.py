"""Why an event is not selected, and why two results differ."""

import json

import corrow
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from bench.harness.processes import cpu_seconds
from tests import reference
from tests.reference.why import why

from . import random_events
from .harness import ingest, seeds
from .random_searches import Searches

T0, US = 1_767_225_600 * 10**9, 1000
SEARCH = {
    "prompt": "3 <= energy <= 8 and not muon",
    "delayed": "1.9 <= energy <= 2.5 and x < 5 m",
    "window": ["0 ns", "1 ms"],
    "where": "distance < 1 m",
    "classes": {"muon": "flags == 1"},
    "vetoes": [{"name": "after a muon", "events": "muon", "window": ["prompt - 1 ms", "prompt"]}],
}
# The time in us, the energy, x and the flags. Events are numbered from 0.
EVENTS = [
    *[(0, 5, 0, 0), (100, 1, 0, 0), (200, 2.2, 0, 0)],
    (10_000, 5, 0, 0),
    *[(20_000, 5, 0, 0), (20_100, 1, 0, 0), (20_200, 2.2, 6000, 0), (20_300, 1, 0, 0)],
    *[(30_000, 5, 0, 0), (30_100, 2.2, 2000, 0)],
    *[(40_000, 5, 0, 1), (40_500, 5, 0, 0), (40_600, 2.2, 2000, 0), (40_700, 2.2, 0, 0)],
]


@pytest.fixture
def snapshot(db):
    time, energy, x, flags = map(np.array, zip(*EVENTS, strict=True))
    places = {"x": 1.0 * x, "y": 0.0 * x, "z": 0.0 * x}
    numbers = {"run": 0 * x + 7, "event": np.arange(len(x))}
    return db.load(numbers | {"time": T0 + time * US, "energy": energy, "flags": flags} | places)


def rows(table, *names):
    return list(zip(*(table[name].to_pylist() for name in names), strict=True))


def test_each_step_has_its_reason(snapshot):
    asked = [[7, 11], [7, 0], [7, 1], [7, 10], [7, 3], [7, 4], [7, 8], [7, 99], [8, 0], [7, 0]]
    found = snapshot.why(asked, **SEARCH)
    assert found.column_names == ["run", "event", "selected", "step", "clause", "other_run", "other_event"]
    assert rows(found, *found.column_names) == [
        (7, 11, False, "after a muon", "muon", 7, 10),
        (7, 0, True, None, None, 7, 2),
        (7, 1, False, "prompt", "3 <= energy <= 8", None, None),
        (7, 10, False, "prompt", "not muon", None, None),
        (7, 3, False, "window", '["0 ns","1 ms"]', None, None),
        (7, 4, False, "delayed", "x < 5 m", 7, 6),
        (7, 8, False, "where", "distance < 1 m", 7, 9),
        (7, 99, False, "missing", None, None, None),
        (8, 0, False, "missing", None, None, None),
        (7, 0, True, None, None, 7, 2),
    ]
    for events in [np.array(asked), found, found.to_pandas()[["run", "event"]]]:
        assert snapshot.why(events, **SEARCH) == found
    assert snapshot.why([], **SEARCH) == found[:0]
    assert snapshot.why(snapshot.search(**SEARCH), **SEARCH) == found[1:2]
    assert rows(snapshot.why([[7, 0]], **SEARCH, gap_margin="1 ms"), "step", "clause") == [
        ("prompt", "gap_margin")
    ]


def test_events_are_named_as_in_a_scope(snapshot):
    found = snapshot.why([[7, 0], [7, 3], [8, 1]], **SEARCH)
    by_run, zipped = {7: np.array([0, 3]), "8": [1]}, zip([7, 7, 8], [0, 3, 1], strict=True)
    for events in by_run, zipped, {(8, 1), (7, 3), (7, 0)}:
        assert snapshot.why(events, **SEARCH).sort_by([("run", "ascending"), ("event", "ascending")]) == found
    for events in {7: 0}, {"seven": [0]}:
        with pytest.raises(corrow.InputError, match="events"):
            snapshot.why(events, **SEARCH)


@pytest.mark.parametrize(
    ("events", "changes", "cause"),
    [
        ([[7, 0], [7]], {}, r"events\[1\]"),
        ([[7, -1]], {}, r"events\[0\]"),
        ([[7, 0.5]], {}, r"events\[0\]"),
        ([7, 0], {}, r"events\[0\]"),
        ([[7, 0]], {"delayed": "enrgy > 1"}, "enrgy"),
        ([[7, 0]], {"runs": [8]}, "run 8"),
    ],
)
def test_bad_input_is_refused_with_its_cause(snapshot, events, changes, cause):
    with pytest.raises(corrow.InputError, match=cause):
        snapshot.why(events, **SEARCH | changes)


def drawn(seed, sample):
    """A search, and the clauses of each of its cuts."""
    searches = Searches(seed, sample)
    spec = searches.draw()
    clauses = {key: [f"not not ({spec[key]})"] for key in ("prompt", "delayed", "where") if key in spec}
    for member in searches.members:
        clauses.setdefault(member, []).append(f"energy != {searches.pick(*random_events.ENERGIES)}")
    if "window" in spec and searches.chance(0.25):
        spec["shifts"] = sorted({searches.pick(*sample.spans) + each for each in (1, 3)})
        spec["scope_of"] = "prompt" if "events" in spec else searches.pick("prompt", "both")
    if "near" in spec and searches.chance(0.5):
        spec["near"]["one"] = {key: value for key, value in spec["near"]["one"].items() if key != "by"} | {
            "pick": "all"
        }
    return spec | {key: " and ".join(each) for key, each in clauses.items()}, clauses


@pytest.mark.parametrize("segment_rows", [1, 3, 50])
def test_reasons_are_the_references(make_cluster, segment_rows):
    cluster = make_cluster(segment_rows=segment_rows)
    steps = set()
    for seed in seeds(2):
        rng = np.random.default_rng([segment_rows, seed])
        sample = random_events.dense(rng, 150)
        snapshot = ingest(cluster.connect(f"seed-{seed}"), rng, sample.table)[-1]
        for number in range(40):
            spec, clauses = drawn(f"{segment_rows} {seed} {number}", sample)
            expected = why(sample.table, spec, clauses)
            found = snapshot.why(sample.table.select(["run", "event"]), **spec)
            for run, event, selected, step, clause, *other in rows(found, *found.column_names):
                own = expected[run, event]
                assert (step, json.loads(clause) if step == "window" else clause) == own[:2], (event, spec)
                assert selected == (step is None)
                assert (None if other[0] is None else tuple(other)) in own[2], (event, spec)
                steps.add(step)
    assert steps >= {None, "prompt", "window", "delayed", "where", "veto 1"}


def test_results_differ_by_just_the_rows_that_the_other_search_drops(make_cluster):
    rng = np.random.default_rng(0)
    sample = random_events.dense(rng, 120)
    snapshot = ingest(make_cluster(segment_rows=7).connect(), rng, sample.table)[-1]
    lost = 0
    for number in range(60):
        spec, _ = drawn(number, sample)
        loose = {key: value for key, value in spec.items() if key not in ("where", "vetoes")}
        found = snapshot.search(**loose).compare(snapshot.search(**spec))
        assert len(found.gained) == 0
        left = [
            len(reference.Pairs(sample.table, loose)),
            *list(reference.Pairs(sample.table, spec).left.values())[1:],
        ]
        steps = ["where", *(veto["name"] for veto in spec.get("vetoes", []))]
        assert [found.lost["step"].to_pylist().count(step) for step in steps] == (-np.diff(left)).tolist(), (
            spec
        )
        assert len(found.lost) == left[0] - left[-1]
        lost += len(found.lost)
    assert lost > 100


def test_two_results_are_compared_pair_by_pair(snapshot, cli, tmp_path):
    ours = snapshot.search(**SEARCH | {"vetoes": [], "where": "distance > 1 m"})
    theirs = snapshot.search(**SEARCH | {"vetoes": []})
    found = ours.compare(theirs)
    names = ["prompt_event", "delayed_event", "step", "clause"]
    assert rows(found.lost, *names) == [
        (8, 9, "where", "distance < 1 m"),
        (11, 12, "where", "distance < 1 m"),
    ]
    assert rows(found.gained, *names) == [
        (0, 2, "where", "distance > 1 m"),
        (11, 13, "where", "distance > 1 m"),
    ]
    some = theirs.filter(pa.array([True, False]))
    assert rows(theirs.compare(some).lost, *names) == [(11, 13, "filter", None)]

    theirs.save(tmp_path / "a.parquet")
    snapshot.save(tmp_path / "b.root", **SEARCH)
    printed = cli("compare", "a.parquet", "b.root", "-o", "changes.parquet").stdout
    assert "1 lost" in printed and "after a muon" in printed
    assert rows(pq.read_table(tmp_path / "changes.parquet"), "change", "step", "other_event") == [
        (-1, "after a muon", 10)
    ]
    with pytest.raises(corrow.InputError, match="same members"):
        theirs.compare(snapshot.search(prompt="energy > 3"))


def test_the_command_says_why(snapshot, cli, tmp_path):
    (tmp_path / "search.json").write_text(json.dumps(SEARCH))
    lines = cli("why", "search.json", "7:11", "7:1").stdout.splitlines()
    assert "after a muon" in lines[-2] and "3 <= energy <= 8" in lines[-1]
    (tmp_path / "theirs.csv").write_text("run,event\n7,11\n7,1\n")
    assert cli("why", "search.json", "theirs.csv").stdout.splitlines() == lines
    cli("why", "search.json", "theirs.csv", "-o", "why.parquet")
    assert pq.read_table(tmp_path / "why.parquet")["step"].to_pylist() == ["after a muon", "prompt"]
    assert "RUN:EVENT" in cli("why", "search.json", "7", status=2).stderr


def test_a_friends_column_has_its_reason_too(snapshot, cluster, dataset):
    cluster.connect(f"{dataset}.psd").add_columns({"run": [7], "event": [2], "psd": [0.9]}, of=snapshot)
    search = SEARCH | {"delayed": "energy < 3 and psd > 0.5", "friends": [f"{dataset}.psd"]}
    found = snapshot.why([[7, 0], [7, 8]], **search)
    assert rows(found, "selected", "clause", "other_event") == [(True, None, 2), (False, "psd > 0.5", 9)]
    stricter = snapshot.search(**search | {"delayed": "psd > 0.95"})
    assert snapshot.search(**search).compare(stricter).lost["clause"].to_pylist() == ["psd > 0.95"]


@pytest.mark.parametrize("lacks", ["table", "column", "friend"])
def test_the_scope_is_the_reason_in_a_run_that_could_not_be_searched(cluster, db, lacks):
    def run(number, **more):
        return {
            "time": T0 + (10**7 * number + np.arange(2)) * US,
            "run": [number] * 2,
            "event": [0, 1],
        } | more

    db.load(run(1, psd=[1.0, 1.0]))
    scores = {"run": [1, 2], "event": [0, 0], "score": [1.0, 1.0]}
    friend = cluster.connect(f"{db.dataset}.mine").add_columns(scores, of=db.load(run(2)))
    db.delete(2, yes=True)
    snapshot, pairs = db.load(run(2)), {"window": ["0 ns", "1 ms"]}
    cuts = {
        "table": {"prompt": "scale > 1", "tables": {"scale": {"by": "run", "values": {1: 1.01}}}},
        "column": {"prompt": "psd > 0.5"},
        "friend": {"prompt": "score > 0.5", "friends": [friend]},
    }
    search = pairs | cuts[lacks] | {"runs": [1]}
    assert snapshot.why([[1, 0], [2, 0], [2, 7]], **search)["step"].to_pylist() == [None, "prompt", "missing"]
    assert snapshot.search(**pairs).compare(snapshot.search(**search)).lost["clause"].to_pylist() == ["runs"]


@pytest.mark.parametrize("shifts", [None, ["1 s", "3 s"]])
def test_a_wide_window_costs_little_more_than_its_search(make_cluster, shifts):
    cluster, rng, rows = make_cluster(), np.random.default_rng(0), np.arange(500_000)
    columns = {"energy": rng.uniform(0, 10, len(rows)), "psd": rng.random(len(rows))}
    snapshot = cluster.connect().load(
        {"time": T0 + rows * 1000 * US, "run": rows * 0, "event": rows} | columns
    )
    search = {"prompt": "energy > 9.98", "delayed": "energy < 0.001", "window": ["0 ns", "200 s"]}
    search |= {"shifts": shifts}
    start = cpu_seconds(cluster)
    wide, tight = (snapshot.search(**search, where=f"prompt.psd < {limit}") for limit in (1, 0.5))
    searched = cpu_seconds(cluster)
    assert len(wide.compare(tight).lost) == len(wide) - len(tight) > 1000
    assert all(snapshot.why(wide, **search)["selected"].to_pylist())
    lonely = snapshot.why(wide, **search | {"delayed": "energy > 1 and psd > 2"})
    assert set(lonely["clause"].to_pylist()) == {"psd > 2"}
    assert cpu_seconds(cluster) - searched < 5 + 20 * (searched - start)


@pytest.mark.parametrize("where", ["mu_count + mu_count == 0", "not max(mu_gap + dt, 0) < 1 ms"])
def test_arithmetic_on_a_nears_columns_has_its_reason(snapshot, where):
    near = {"events": "muon", "window": ["prompt - 1 ms", "prompt"], "columns": {"gap": "dt(prompt)"}}
    loose = SEARCH | {"vetoes": [], "near": {"mu": near}}
    strict = loose | {"where": f"distance < 1 m and {where}"}
    found = snapshot.why([[7, 0], [7, 1], [7, 11]], **strict)
    assert rows(found, "step", "clause") == [(None, None), ("prompt", "3 <= energy <= 8"), ("where", where)]
    assert snapshot.search(**loose).compare(snapshot.search(**strict)).lost["clause"].to_pylist() == [where]
