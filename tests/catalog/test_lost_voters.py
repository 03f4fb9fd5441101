"""Voters that were declared lost come back, with more elections and commits than the others had seen."""

import pytest

from tests.catalog import probes
from tests.catalog.test_backup import events
from tests.catalog.test_recovery import agree_to_doubts
from tests.waiting import eventually


@pytest.fixture
def cluster_without_two(make_cluster):
    cluster = make_cluster(5)
    probes.commit(cluster, "before")
    probes.keep_disk(cluster.nodes[2])
    probes.kill(cluster, [0, 1])
    for number in range(30):
        probes.commit(cluster, f"given-up-{number}")
    probes.hold_elections(cluster, [2, 3, 4], 12)
    probes.kill(cluster)
    probes.put_back_disk(cluster.nodes[2])
    probes.start(cluster, range(3))
    probes.wait_for_obstacle(cluster, "nodes {3, 4} do not answer")
    probes.command(cluster, "declare-lost", 3, 4)
    probes.commit(cluster, "after")
    with cluster.connect() as db:
        db.load(events(1)).tag("paper")
    return cluster


def assert_all_is_kept(cluster):
    with cluster.connect() as db:
        for node in cluster.nodes:
            assert set(db.through(node.id).users()) == {"admin", "before", "after"}
            assert set(db.through(node.id).snapshot("paper").runs) == {1}


def test_commits_since_the_declaration_outlive_their_return_in_a_power_cut(cluster_without_two):
    cluster = cluster_without_two
    probes.kill(cluster)
    cluster.start()
    assert_all_is_kept(cluster)
    probes.wait_for_voters(cluster, range(5))


def test_voters_that_joined_since_know_of_the_declaration(cluster_without_two):
    cluster = cluster_without_two
    cluster.configure(7)
    probes.kill(cluster)
    probes.start(cluster, [0, 1, 2, 5, 6])
    probes.wait_for_obstacle(cluster, "nodes {3, 4} do not answer")
    probes.command(cluster, "declare-lost", 3, 4)
    for node in cluster.nodes[:3]:
        probes.wait_for(cluster, lambda status: status["following"] == [0, 1, 2, 5, 6] == status["voters"])
        probes.kill(cluster, [node.id])
        probes.erase_catalog(node)
        joins = node.log.read_text().count("ordered to JOIN")
        probes.start(cluster, [node.id])
        probes.wait_for(cluster, lambda _, n=node, j=joins: n.log.read_text().count("ordered to JOIN") > j)
    probes.wait_for(cluster, lambda status: status["following"] == [0, 1, 2, 5, 6] == status["voters"])
    probes.kill(cluster)
    cluster.start()
    assert_all_is_kept(cluster)


ALONE = pytest.mark.xfail(
    reason="nothing tells them of the declaration", raises=pytest.fail.Exception, strict=True
)


@pytest.mark.parametrize("alone", [False, pytest.param(True, marks=ALONE)])
def test_voters_that_joined_in_the_history_that_was_given_up_do_not_bring_it_back(make_cluster, alone):
    cluster = make_cluster(5)
    cluster.configure(8)
    probes.kill(cluster)
    cluster.start()
    probes.wait_for(cluster, lambda now: len(now["voters"]) == 5 and now["following"] == now["voters"])
    first = probes.catalog(cluster)["voters"]
    spares = [node.id for node in cluster.nodes if node.id not in first]
    survivors, later = first[:3], sorted(first[3:] + spares)
    probes.commit(cluster, "before")
    probes.keep_disk(cluster.nodes[survivors[2]])
    probes.kill(cluster, survivors[:2])
    probes.wait_for(
        cluster, lambda now: len({*now["following"]} - {*survivors[:2]}) == 5 == len(now["voters"])
    )
    probes.kill(cluster, survivors)
    probes.wait_for(cluster, lambda now: now["following"] == later == now["voters"])
    probes.commit(cluster, "given-up")
    probes.hold_elections(cluster, later, 12)
    probes.kill(cluster)
    probes.put_back_disk(cluster.nodes[survivors[2]])
    probes.start(cluster, survivors)
    probes.wait_for_obstacle(cluster, "do not answer")
    probes.command(cluster, "declare-lost", *later)
    probes.commit(cluster, "after")
    with cluster.connect() as db:
        eventually(lambda: agree_to_doubts(db))

    probes.kill(cluster)
    probes.start(cluster, later if alone else survivors)
    probes.wait_for(cluster, lambda now: now["quorum"] or "do not answer" in now["waiting"])
    probes.start(cluster, survivors if alone else later)
    cluster.wait_ready(cluster.nodes)
    if (kept := probes.committed(cluster)) != {"before", "after"}:
        pytest.fail(f"the catalog has {kept}")


def declare(cluster, survivors, lost):
    probes.start(cluster, survivors)
    probes.wait_for_obstacle(cluster, "do not answer")
    probes.command(cluster, "declare-lost", *lost)


def test_the_last_declaration_counts(make_cluster):
    cluster = make_cluster(5)
    probes.commit(cluster, "before")
    probes.keep_disk(cluster.nodes[2])
    probes.kill(cluster, [3, 4])
    probes.commit(cluster, "given-up")
    probes.kill(cluster)
    declare(cluster, [0, 1, 2], lost=[3, 4])
    probes.commit(cluster, "given-up-too")
    probes.kill(cluster)
    probes.put_back_disk(cluster.nodes[2])
    declare(cluster, [2, 3, 4], lost=[0, 1])
    probes.commit(cluster, "after")
    probes.hold_elections(cluster, [2, 3, 4], 6)

    probes.kill(cluster)
    probes.start(cluster, range(5))
    now = probes.wait_for(
        cluster, lambda now: now["leader"] is not None or "backup" in now.get("waiting", "")
    )
    assert now["leader"] is not None, now["waiting"]
    assert probes.committed(cluster) == {"before", "after"}
