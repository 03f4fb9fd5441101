"""Beside the release before, each gateway answers by its own rule for nulls, wherever the data lies."""

import shutil

import numpy as np
import pytest

from tests.client.samples import MS, T0

from . import previous_release
from .machines import faulty_cluster
from .test_upgrade import restart

pytestmark = pytest.mark.timeout(900, func_only=True)  # The build has no limit.
EVENTS = 2000
NEAR = {"mu": {"events": "energy > 100", "window": ["-1 s", 0], "columns": {"showering": "energy > 3 GeV"}}}


def test_no_search_mixes_the_two_rules(tmp_path):
    old_program = previous_release.server(previous_release.checkout())
    with (
        faulty_cluster(tmp_path / "cluster", 5, program=old_program, segment_rows=50) as machines,
        machines.cluster.connect() as db,
    ):
        for number in (0, 1):
            restart(machines[number], shutil.which("corrowd"))
            machines.recover()
        rows = np.arange(EVENTS)
        db.load({"time": T0 + rows * MS, "run": rows // 200, "event": rows, "energy": np.ones(EVENTS)})
        for gateway, count in [(0, EVENTS), (4, 0)]:
            with db.through(gateway) as one:
                assert one.snapshot().count(near=NEAR, where="not mu_showering") == count
