"""A short run of every kind of fault. `python -m tests.faults local` is the long one."""

import os

import numpy as np
import pytest

from . import large_runs, report, schedule
from .faults import CLUSTER_FAULTS, FAULTS
from .record import Record

GROUPS = [[*FAULTS][0::3], [*FAULTS][1::3], [*FAULTS][2::3], [*CLUSTER_FAULTS][:3], [*CLUSTER_FAULTS][3:]]


@pytest.mark.parametrize("seed", range(len(GROUPS)))
def test_promises_hold(tmp_path, seed):
    problems = schedule.run(tmp_path, seed, count=min(3, len(GROUPS[seed])), kinds=GROUPS[seed], hold=(1, 5))
    assert not problems, "\n".join(map(str, problems[:20]))
    record = Record(tmp_path / "record")
    assert {call["request"]["kind"] for call in record.sent("fault")} == set(GROUPS[seed])
    for op in ["append", "reprocess", "search", "fetch", "abandoned_swap", "use_token", "remove_user"]:
        assert record.answered(op), f"the workload never got to {op}"
    assert record.answered("add_columns") and record.answered("search_friend")


def test_promises_hold_while_catalog_members_rot(tmp_path):
    problems = schedule.run(tmp_path, seed=0, count=3, kinds=["rot_records"], hold=(1, 5))
    assert not problems, "\n".join(map(str, problems[:20]))
    assert any("differs from the others" in log.read_text() for log in tmp_path.glob("cluster/node-*/log"))


def test_promises_hold_for_large_runs(tmp_path):
    kinds = ["kill", "pause", "flip_bytes", "wipe"]
    problems = schedule.run(tmp_path, seed=0, count=2, kinds=kinds, hold=(5,), large=True, aimed=1)
    assert not problems, "\n".join(map(str, problems[:20]))
    record = Record(tmp_path / "record")
    if len(os.sched_getaffinity(0)) >= 4:
        assert any(call["request"]["batches"] for call in record.sent("lanes"))
        aimed = record.sent("fault")[-2]
        assert any(call["request"]["since"] < aimed["start"] < call["end"] for call in record.sent("lanes"))
    assert report.resumed_fetches(record)
    searches = record.answered("search", "count")
    assert any(call["request"]["reach"] == large_runs.REACH for call in searches)


def test_the_large_runs_are_searched_through_skims_and_all_rows(db):
    snapshot = db.load(large_runs.events(np.random.default_rng(0), large_runs.RUNS[0], 1, with_records=False))

    roles = [role for spec in large_runs.SEARCHES for role in snapshot.explain(**spec)["roles"]]
    assert {layer for role in roles for layer in role["layers"]} == {"skim", "exact"}
