"""A short run of `python -m tests.faults status`."""

from . import statuses
from .test_destroyed import assert_none


def test_no_node_overstates_the_redundancy(tmp_path):
    problems, tally = statuses.run(
        tmp_path, 0, [("pause", "wipe"), ("isolate", "kill"), ("old_disk", "mute")]
    )
    assert_none(problems)
    assert {"statuses while 0 more could fail", "statuses while 1 more could fail"} <= tally.keys()
