"""The other schedules have seven nodes, which all vote. Here nine vote, and relay for the others."""

import pytest

from . import schedule
from .test_destroyed import assert_none


@pytest.mark.parametrize("nodes", [12, 14])
def test_promises_hold_for_nodes_behind_relays(tmp_path, nodes):
    kinds = ["pause", "isolate", "mute", "deafen", "cut_some_links", "old_disk"]
    assert_none(schedule.run(tmp_path, seed=0, count=3, kinds=kinds, nodes=nodes, hold=(1, 5)))
