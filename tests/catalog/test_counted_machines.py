"""A recovery counts machines, and only those that were installed."""

import pytest
from corrow import ConflictError

from tests.catalog import probes
from tests.catalog.test_backup import events
from tests.catalog.test_lost_voters import declare
from tests.catalog.test_restore_review import run
from tests.node.test_machines import cluster_on


def test_writes_go_on_without_one_machine_that_ran_three_nodes(tmp_path):
    with cluster_on([1, 1, 1, 2, 3, 4, 5], tmp_path, cores=1) as cluster, cluster.connect() as db:
        db.load(events(1))
        probes.kill(cluster)
        declare(cluster, range(3, 7), lost=[0, 1, 2])
        assert set(db.load(events(2)).runs) == {1, 2}
        assert "No restore awaits" in run(cluster, "catalog", "review")


def test_unlisted_machines_are_neither_awaited_nor_made_members(make_cluster):
    cluster = make_cluster(5, cores=1, cache_bytes=32 << 20)
    with cluster.connect() as db:
        db.load(events(1))
    cluster.configure(7)
    probes.unlist(cluster, [5, 6])
    probes.kill(cluster)
    declare(cluster, range(4), lost=[4])
    with cluster.connect() as db:
        assert set(db.load(events(2)).runs) == {1, 2}
        assert [node["id"] for node in db.status()["nodes"]] == [0, 1, 2, 3, 4]
        with pytest.raises(ConflictError, match="4 machines"):
            db.action("drain", node=3)
