"""A large result comes in parts through several gateways, and is the same as through one."""

import corrow
import numpy as np
import pyarrow as pa
import pytest
from corrow import parts
from corrow.wire import Call, encode

from tests.counters import total
from tests.waiting import eventually

PAIRS = {"window": ["1 ns", "1 us"], "columns": ["prompt_event", "delayed_event", "dt"]}


def events():
    """Sparse, then a burst, then a stretch without pairs, and sparse again. Runs end inside the first two."""
    gaps = np.repeat([600, 1, 5000, 600], [150_000, 1500, 100_000, 50_000])
    numbers = np.arange(len(gaps))
    runs = 1 + np.searchsorted([70_000, 150_700], numbers)
    return pa.table({"run": runs, "event": numbers, "time": np.cumsum(gaps).astype("M8[ns]")})


@pytest.fixture(autouse=True)
def small_parts(monkeypatch):
    monkeypatch.setattr(parts, "_PART_BYTES", 1 << 19)
    monkeypatch.setattr(parts, "_LONG_STREAM_BYTES", 1 << 20)
    monkeypatch.setattr(parts, "_STREAM_BYTES_A_SECOND", 1)


def through_one(db, **search):
    with db.through(0) as gateway:
        return gateway.snapshot().search(**search)


@pytest.mark.parametrize("scope", [{}, {"runs": [2]}, {"times": [[10**6, 10**8]]}], ids=str)
def test_the_rows_and_the_report_are_those_of_one_stream(db, scope):
    db.load(events())
    expected = through_one(db, **PAIRS, **scope)
    before = total(db, "searches")
    result = db.snapshot().search(**PAIRS, **scope)
    assert total(db, "searches") - before > 10
    assert result.table.equals(expected.table)
    assert result.report == expected.report


def test_a_stretch_of_rows_comes_in_parts_too(db):
    snapshot = db.load(events())
    request = {"op": "search", "snapshot": snapshot.id, "search": PAIRS, "output": "rows"}
    request |= {"dataset": db.dataset, "cursor": "9.0", "until": 151_000}

    def read(through):
        return pa.Table.from_batches([batch for batch, _ in parts.messages(through.gateways, request)])

    with db.through(0) as gateway:
        expected = read(gateway)
    before = total(db, "searches")
    assert read(db).equals(expected)
    assert total(db, "searches") - before > 10


def test_a_reader_too_slow_for_two_streams_keeps_one(db, monkeypatch):
    snapshot = db.load(events())
    monkeypatch.setattr(parts, "_STREAM_BYTES_A_SECOND", 1e12)
    monkeypatch.setattr(parts, "_in_parts", lambda *_: pytest.fail("it was cut into parts"))
    assert len(snapshot.search(**PAIRS)) == snapshot.count(window=PAIRS["window"])


def test_parts_go_on_when_their_gateways_are_killed(make_cluster):
    cluster = make_cluster()
    with cluster.connect() as db:
        snapshot = db.load(events())
        expected, batches = through_one(db, **PAIRS).table, []
        for batch in snapshot.stream(**PAIRS):
            batches.append(batch)
            if len(batches) == 6:
                for node in cluster.nodes[:2]:
                    node.kill()
    assert len(batches) > 6
    assert pa.Table.from_batches(batches).equals(expected)


def test_leaving_the_loop_cancels_every_part(db):
    for count, _ in enumerate(db.load(events()).stream(**PAIRS)):
        if count == 6:
            break
    eventually(lambda: not db.status()["searches"])


@pytest.mark.parametrize(
    "bounds", [{"until": -1}, {"until": 4, "cursor": "5.0"}, {"density": "thick"}], ids=str
)
def test_bad_bounds_are_refused(db, bounds):
    request = {
        "op": "search",
        "snapshot": db.load(events()[:10]).id,
        "dataset": db.dataset,
        "search": PAIRS,
    } | bounds
    with pytest.raises(corrow.InputError):
        list(Call(db.gateways.pick([])).download(encode(request)))
