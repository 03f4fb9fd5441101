"""Nodes that hear only of their own part of a long scope give the live time of the whole."""

import numpy as np
import pyarrow as pa
import pytest
from corrow import InputError
from corrow.query import Query

from tests.declarations import STEADY, Declared

from .random_events import EPOCH, MS, SECOND

RUNS = 90


def test_a_long_list_of_runs_gives_what_their_range_gives(make_cluster):
    db = make_cluster(segment_rows=7).connect()
    rng = np.random.default_rng(0)
    run = np.repeat(np.arange(1, RUNS + 1), rng.integers(2, 30, RUNS))
    columns = {"time": EPOCH + np.cumsum(rng.integers(1, MS, len(run))), "run": run, "event": range(len(run))}
    snapshot = db.load(
        pa.table(columns | {axis: rng.normal(0, 1000, len(run)) for axis in "xyz"}),
        live=[[EPOCH, EPOCH + SECOND]],
    )
    spec = {
        "prompt": "r < 2 m",
        "quality": STEADY,
        "vetoes": [{"window": ["prompt - 1 ms", "prompt"], "where": "distance(prompt) < 1.5 m"}],
        "times": [[EPOCH + start * MS, EPOCH + (start + 9) * MS] for start in range(0, 600, 10)],
    }
    short = snapshot.live_time(**spec, runs=[f"3-{RUNS}"])
    assert len(short) > RUNS / 2 and all(short["error"].to_pylist())
    assert snapshot.live_time(**spec, runs=list(range(3, RUNS + 1))).equals(short)

    with pytest.raises(InputError, match="unknown key"):
        Query(db, snapshot.id, spec, "live_time", scope_time=1).finish()


def test_a_long_scope_that_reaches_no_event_has_every_runs_columns(db):
    for run, more in (1, {}), (2, {"extra": [1.0]}):
        start = EPOCH + run * 2000 * SECOND
        events = pa.table({"time": [start], "run": [run], "event": [0], "flags": [1]} | more)
        snapshot = db.load(events, live=[[start, start + 1000 * SECOND]])
    vetoes = [{"events": "flags == 1", "window": ["prompt - 1 s", "prompt"]}]
    for count in 64, 65:
        starts = [EPOCH + (2100 + 2 * i) * SECOND for i in range(count)]
        live = Declared(snapshot).live_time(
            vetoes=vetoes, times=[[start, start + SECOND] for start in starts]
        )["live"]
        assert live.to_pylist() == [count * SECOND]
