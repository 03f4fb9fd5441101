"""The other schedules have seven nodes, which all vote. Here three reach the catalog through nine others."""

from . import schedule
from .test_destroyed import assert_none


def test_promises_hold_for_nodes_behind_relays(tmp_path):
    kinds = ["pause", "isolate", "mute", "deafen", "cut_some_links", "old_disk"]
    assert_none(schedule.run(tmp_path, seed=0, count=3, kinds=kinds, nodes=12, hold=(1, 5)))
