"""A power cut while a dead voter's seat has an address at which nothing listens."""

import json
import os
import signal

import pytest

from tests.catalog import probes
from tests.waiting import eventually


def cut_power_while_parked(make_cluster, wiped, commits):
    cluster = make_cluster(5)
    probes.kill(cluster, [4])
    with cluster.connect() as db:
        for number in range(commits):
            db.add_user(f"user-{number}")
    for node in cluster.nodes[:4]:
        os.kill(node.pid, signal.SIGSTOP)  # Their members run on, and nobody undoes the parking.
    members = json.loads(eventually(lambda: probes.etcdctl(cluster, 0, "member", "list", "-wjson").stdout))
    (dead,) = (f"{member['ID']:x}" for member in members["members"] if "-4-" in member["name"])
    park = ["member", "update", dead, "--peer-urls=unixs://parked-4:0"]
    for command in (park, ["del", "nothing"]):
        eventually(lambda c=command: probes.etcdctl(cluster, 0, *c).returncode == 0)
    probes.kill(cluster)
    for node in cluster.nodes[:wiped]:
        node.wipe()

    probes.start(cluster, range(5))
    return cluster


@pytest.mark.parametrize("wiped", [0, 2])
def test_the_catalog_starts_and_the_voter_comes_back(make_cluster, wiped):
    cluster = cut_power_while_parked(make_cluster, wiped, commits=1)
    probes.wait_for(cluster, lambda status: len(status["following"]) == 5)
    assert probes.committed(cluster) == {"user-0"}


@pytest.mark.xfail(reason="nobody can send it a database", raises=pytest.fail.Exception, strict=True)
def test_it_starts_though_the_quorum_needs_that_voter_and_the_logs_do_not_reach_back(make_cluster):
    cluster = cut_power_while_parked(make_cluster, wiped=2, commits=2100)
    probes.wait_for(cluster, lambda status: status["quorum"] or "nodes {4} were away" in status["waiting"])
    if probes.refuses_to_answer(cluster, seconds=8):
        pytest.fail("it needs a restore")
