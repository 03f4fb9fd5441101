"""Single disks that die, hang, are unmounted or change bays, under load."""

import pytest

from . import disks
from .test_destroyed import assert_none


@pytest.mark.parametrize(
    "hands",
    [disks.EACH_MACHINE_LOSES_ONE, [["hanging", "dead"], ["unmounted", "swapped"]]],
    ids=["forsaken", "mixed"],
)
def test_promises_hold(tmp_path, hands):
    assert_none(disks.run(tmp_path, 0, hands))
