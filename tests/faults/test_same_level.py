"""An upgrade from the release that has this one's level, and so needs no finalising."""

import shutil

import numpy as np
import pytest

from tests.catalog import probes

from . import previous_release
from .machines import faulty_cluster
from .previous_release import SAME_LEVEL as OLD
from .test_upgrade import NEW, expect_no_failed_read, expect_no_violation, replace_in_turn
from .transitions import PATIENCE
from .workload import Workload

NODES = 9  # So that the voters grow too.

pytestmark = pytest.mark.timeout(900, func_only=True)  # The build has no limit.


@pytest.fixture(scope="session")
def old_checkout():
    return previous_release.checkout(OLD)


def test_nodes_go_forth_back_and_forth_under_the_load_of_both_clients(old_checkout, tmp_path):
    programs = {OLD: previous_release.server(old_checkout), NEW: shutil.which("corrowd")}
    with (
        faulty_cluster(tmp_path / "cluster", NODES, program=programs[OLD]) as machines,
        machines.cluster.connect(timeout=PATIENCE) as db,
        previous_release.busy_clients(old_checkout, machines.cluster.config, tmp_path / "old-clients", OLD),
    ):
        workload = Workload(machines.cluster.config, tmp_path / "new-clients", seed=0, readers=1)

        def upgrade():
            workload.await_batches(20)
            leader = probes.catalog(machines.cluster)["leader"]
            for release, numbers in [(NEW, [0, 1]), (OLD, [0, 1]), (NEW, range(NODES))]:
                replace_in_turn(machines, workload, programs[release], numbers, killed={*numbers} - {leader})
                releases = [node["release"] for node in db.status()["nodes"]]
                assert releases == [release if number in numbers else OLD for number in range(NODES)]
                workload.audit(np.random.default_rng(0))  # Each reads all that the other wrote.
            probes.wait_for_voters(machines.cluster, range(NODES))

        workload.run(upgrade)

    expect_no_violation(tmp_path / "new-clients")
    expect_no_failed_read(tmp_path / "new-clients")
    expect_no_failed_read(tmp_path / "old-clients")
