"""Scopes of thousands of intervals give the right events, and read each block about once."""

import itertools
import json
from contextlib import closing

import corrow
import numpy as np
import pyarrow as pa
import pytest
from corrow import times
from corrow.good_runs import GoodRunLists, narrowed
from corrow.wire import Call, encode

from tests.counters import total

from .random_events import EPOCH, MS

ROWS = 200_000


def test_many_windows_in_one_segment(db):
    rng = np.random.default_rng(0)
    time = EPOCH + np.sort(rng.integers(ROWS * MS, size=ROWS) // 1000 * 1000)
    columns = {"time": time, "run": np.ones(ROWS, np.uint32), "event": np.arange(ROWS)}
    snapshot = db.load(pa.table(columns | {"energy": rng.exponential(0.3, ROWS)}))
    edges = np.sort(rng.choice(np.unique(time), 10_000, replace=False))
    inside = np.flatnonzero(np.searchsorted(edges, time, "right") % 2)

    before = total(db, "index_bytes_searched")
    result = snapshot.search(times=edges.reshape(-1, 2).tolist())
    assert result.table["prompt_event"].to_pylist() == inside.tolist()
    assert result.report["entries"] == len(inside)
    # A block for each window would be two hundred times the segment, of which three copies are stored.
    assert total(db, "index_bytes_searched") - before < 30 * total(db, "index_bytes_stored") / 3


def test_a_list_of_ten_years_of_runs():
    rng = np.random.default_rng(1)
    starts = {int(run): EPOCH + 1000 * place for place, run in enumerate(rng.permutation(80_000))}
    runs = [{"run": run, "start": start, "end": start + 1000} for run, start in starts.items()]
    runs.append({"run": 80_000, "start": None, "end": None})
    listed = {"80000": None}
    good = np.zeros(1000 * len(starts), bool)
    for run, start in starts.items():
        if run % 3 == 0:
            listed[str(run)] = None
            good[start - EPOCH :][:1000] = True
        elif run % 3 == 1:
            listed[str(run)] = [[times.iso(start - 5), start + 10], [start + 990, times.iso(start + 2000)]]
            good[start - EPOCH :][:10] = good[start - EPOCH + 990 :][:10] = True
    own = [[EPOCH + start, EPOCH + start + 995] for start in range(0, len(good), 1000)]
    good.reshape(-1, 1000)[:, 995:] = False

    search = GoodRunLists(lambda: runs).restrict({"times": own, "runs": [0, 1, "2-4"], "good_runs": listed})
    assert sorted(search["runs"]) == [0, 1, 3, 4]
    changes = np.flatnonzero(np.diff(good, prepend=False, append=False)) + EPOCH
    assert np.array_equal(search["times"], changes.reshape(-1, 2))


@pytest.fixture
def three_runs(db):
    rows = np.arange(30)
    return db.load({"time": EPOCH + rows * MS, "run": 1 + rows // 10, "event": rows})


@pytest.mark.parametrize(
    ("wrong", "cause"),
    [
        ([[EPOCH, EPOCH + MS], [EPOCH + 5 * MS, 0]], "ends before it starts"),
        ([[EPOCH // 10**9, EPOCH + 5 * MS]], "Unix seconds"),
        ([[20231114, EPOCH + 5 * MS]], "another unit"),
        ([[60262, 60263]], "another unit"),
        ([[EPOCH // MS, EPOCH // MS + 5]], "Unix seconds"),
    ],
)
def test_a_slip_in_times_is_refused_alone_and_beside_other_times(three_runs, wrong, cause):
    right = [[EPOCH, EPOCH + 8 * MS]]
    for call in [
        lambda: three_runs.count(times=wrong),
        lambda: three_runs.count(times=wrong, good_runs={"1": right}),
        lambda: narrowed({"times": wrong}, None, right, None),
        lambda: narrowed({"times": right}, None, wrong, None),
    ]:
        with pytest.raises(corrow.InputError, match=cause):
            call()
    with pytest.raises(corrow.InputError, match=f"{cause}|is outside run 1"):
        three_runs.count(good_runs={"1": wrong})
    assert three_runs.count(times=[[0, EPOCH + 5 * MS]], good_runs={"1": right}) == 5


def test_times_of_1970_select_events_that_are_as_early(db):
    snapshot = db.load({"time": [1, 2, 3]}, set=["time = time * 1 s", "run = 1", "event = row"])
    assert snapshot.count(times=[[2 * 10**9, 9 * 10**9]], good_runs={"1": [[0, 3 * 10**9]]}) == 1


def test_a_range_of_runs_does_not_swallow_the_times_of_one(three_runs):
    own = {"2": [[EPOCH + 10 * MS, EPOCH + 12 * MS]]}
    with pytest.raises(corrow.InputError, match="run 2 is listed twice"):
        three_runs.count(good_runs={"1-3": None} | own)
    assert three_runs.count(good_runs={"0-1": None, "1": None} | own) == 12


def test_a_start_of_0_is_refused_where_times_are_negative(db):
    events = {"run": [1] * 10, "event": np.arange(10), "time": 1000 * np.arange(-5, 5)}
    snapshot = db.load(events, set=["time = time * 1 ns"])
    for call in (
        lambda: snapshot.count(times=[[0, 2000]]),
        lambda: snapshot.count(prompt_times=[[0, 2000]]),
        lambda: snapshot.sweep([{"times": [[1, 2000]]}, {"times": [[0, 2000]]}]),
        lambda: snapshot.count(**narrowed({}, None, [[0, 2000]], None)),
    ):
        with pytest.raises(corrow.InputError, match=r'For an open start give -5000.* give "1970-01-01"'):
            call()
    assert snapshot.count(times=[[-5000, 2000]]) == 7
    assert snapshot.count(times=[["1970-01-01", 2000]]) == 2

    # Times that the client works out keep their meaning.
    assert snapshot.count(times=[[0, 2000]], good_runs={"1": [[-2000, 3000]]}) == 4
    assert snapshot.count(times=[["1970-01-01", 2000]], good_runs={"1": [[-2000, 3000]]}) == 2
    assert snapshot.count(window=[0, 1000], good_runs={"1": [[0, 3000]]}) == 2
    assert len(snapshot.search_within([(0, 2000)], {})) == 2


def test_a_resumed_search_reports_all_its_entries(db, monkeypatch):
    event = np.arange(100)
    snapshot = db.load(
        [{"run": [run] * 100, "event": event, "time": EPOCH + 100 * run + event} for run in range(9)]
    )
    download, broken = Call.download, []

    def break_off(call, ticket, **options):
        """Gives the first half of the rows, as a gateway might before it dies."""
        if broken:
            yield from download(call, ticket, **options)
            return
        broken.append(call)
        for batch, metadata in download(call, encode(json.loads(ticket) | {"until": 450}), **options):
            yield batch, {key: metadata[key] for key in ("snapshot", "cursor")}

    monkeypatch.setattr(Call, "download", break_off)
    result = snapshot.search(prompt="event < 10", runs=["1-7"])
    assert (len(result), result.report["count"], result.report["entries"]) == (70, 70, 700)


def test_a_resumed_search_gives_up_if_its_entries_are_out_of_reach(cluster, db, monkeypatch):
    snapshot = db.load({"run": [1] * 100, "event": np.arange(100), "time": EPOCH + np.arange(100)})
    download, tries = Call.download, itertools.count()

    def fail(call, ticket, **options):
        request, number = json.loads(ticket), next(tries)
        assert number < 200, "it takes each new try for progress"
        if number == 0:
            for batch, metadata in download(call, encode(request | {"until": 50}), **options):
                yield batch, {key: metadata[key] for key in ("snapshot", "cursor")}
        elif request["output"] == "rows":
            yield from download(call, ticket, **options)
        else:
            with closing(download(call, ticket, **options)) as stream:
                yield next(stream)
            raise corrow.RetryableError("out of reach")

    snapshot = cluster.connect(db.dataset, timeout=2).snapshot(snapshot.id)
    monkeypatch.setattr(Call, "download", fail)
    with pytest.raises(corrow.RetryableError, match="no progress"):
        snapshot.search()
