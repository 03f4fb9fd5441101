"""A short run of every kind of fault. `python -m tests.faults local` is the long one."""

import pytest

from . import schedule
from .faults import CLUSTER_FAULTS, FAULTS
from .record import Record

GROUPS = [[*FAULTS][0::3], [*FAULTS][1::3], [*FAULTS][2::3], [*CLUSTER_FAULTS][:3], [*CLUSTER_FAULTS][3:]]


@pytest.mark.parametrize("seed", range(len(GROUPS)))
def test_promises_hold(tmp_path, seed):
    problems = schedule.run(tmp_path, seed, count=min(3, len(GROUPS[seed])), kinds=GROUPS[seed], hold=(1, 5))
    assert not problems, "\n".join(map(str, problems[:20]))
    record = Record(tmp_path / "record")
    assert {call["request"]["kind"] for call in record.sent("fault")} == set(GROUPS[seed])
    for op in ["append", "reprocess", "search", "fetch", "abandoned_swap"]:
        assert record.answered(op), f"the workload never got to {op}"
