"""The trials of some planted bugs, on a build without them."""

import os

import pytest

from . import arranged
from .test_destroyed import assert_none


@pytest.mark.parametrize("situation", arranged.SITUATIONS, ids=lambda each: each.__name__)
def test_promises_hold(tmp_path, situation):
    if situation is arranged.broken_lanes and len(os.sched_getaffinity(0)) < 4:
        pytest.skip("only nodes with four cores offer lanes")
    assert_none(arranged.run(tmp_path, situation))
