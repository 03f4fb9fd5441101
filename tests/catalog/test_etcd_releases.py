"""Which releases of etcd may run together. The members are all the bundled one: only its name is changed."""

import os
import shutil
from contextlib import contextmanager

import pytest

from tests.catalog import probes
from tests.waiting import eventually


@contextmanager
def installed(release, folder):
    """Nodes that start meanwhile find that release."""
    etcdctl = folder / release / "etcdctl"
    etcdctl.parent.mkdir(exist_ok=True)
    etcdctl.write_text(
        f'#!/bin/sh\n[ "$1" = version ] && exec echo "etcdctl version: {release}"\n'
        f'exec "{shutil.which("etcdctl")}" "$@"\n'
    )
    etcdctl.chmod(0o755)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PATH", str(etcdctl.parent), prepend=os.pathsep)
        yield


def test_a_node_refuses_a_release_that_cannot_work(make_cluster, tmp_path):
    node = make_cluster(5).nodes[0]
    node.stop()
    for release in "3.4.15", "3.5.36", "3.6.0":
        with installed(release, tmp_path):
            node.start()
        eventually(lambda: not node.running)
        assert node.exit_status == 2
        assert f"etcd {release} is installed" in node.log.read_text()


def test_a_node_that_goes_back_to_the_older_series_is_not_ready_while_its_vote_is_missing(
    make_cluster, tmp_path
):
    cluster = make_cluster(5)
    for node in cluster.nodes:
        node.stop()
        with installed("3.5.37", tmp_path):
            cluster.start()
    node.stop()
    node.start()
    eventually(lambda: "can't join members of 3.5" in node.log.read_text())
    with cluster.connect() as db:
        status = db.through(node.id).action("status", counters=False)
    assert (status["ready"], status["catalog"]["voters"]) == (False, [0, 1, 2, 3])

    node.stop()
    with installed("3.5.37", tmp_path):
        cluster.start()
    probes.wait_for_voters(cluster, range(5))
