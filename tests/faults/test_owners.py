"""Deleting while machines fail. `python -m tests.faults local --owners` is the long run."""

from . import owners, schedule
from .record import Record
from .test_destroyed import assert_none


def test_only_what_has_expired_goes(tmp_path):
    kinds = ["kill", "pause", "wipe", "power_cut"]
    assert_none(schedule.run(tmp_path, 0, 3, kinds, hold=(1, 5), clients=owners.OwnersWorkload))
    record = Record(tmp_path / "record")
    reads = [call["answer"] for call in record.answered("own_read")]
    assert any("table" in each for each in reads) and any("refusal" in each for each in reads)
    assert record.answered("own_trespass")
