"""The damaged databases of one or two members decide nothing."""

import hashlib
import time

import pytest
from corrow.catalog import backup

from tests.catalog import probes
from tests.catalog.test_backup import events
from tests.faults import catalog_rot
from tests.waiting import eventually


def settle(cluster, nodes):
    """Waits until the members' files have all commits so far, which a later commit in them shows."""
    probes.commit(cluster, "marker")
    eventually(lambda: all(b"user/marker" in catalog_rot.database_of(node).read_bytes() for node in nodes))


def rot(cluster, nodes, key, part):
    settle(cluster, nodes)
    for node in nodes:
        node.pause()
        catalog_rot.flip(node, [key.encode()], part)
        node.resume()


def runs_by_node(cluster, dataset):
    with cluster.connect(dataset) as db:
        return [sorted(db.through(node.id).snapshot().runs) for node in cluster.nodes]


def load(cluster, node, dataset, run):
    with cluster.connect(dataset) as db:
        db.through(node.id).load(events(run))


@pytest.mark.parametrize("leads", [False, True], ids=["follower", "leader"])
def test_a_member_that_fails_a_guard_alone_misleads_nobody_and_is_replaced(make_cluster, leads):
    cluster = make_cluster(5)
    leader = probes.catalog(cluster)["leader"]
    rotten, sound = cluster.nodes[(leader + (not leads)) % 5], cluster.nodes[(leader + 2) % 5]
    load(cluster, sound, "other", 1)
    load(cluster, sound, "main", 1)
    seated = catalog_rot.times_seated(rotten)
    rot(cluster, [rotten], "dataset/other", "revision")

    load(cluster, sound, "other", 2)
    assert runs_by_node(cluster, "other") == [[1, 2]] * 5
    load(cluster, rotten, "main", 2)
    assert runs_by_node(cluster, "main") == [[1, 2]] * 5

    eventually(lambda: catalog_rot.times_seated(rotten) > seated)
    probes.wait_for(cluster, lambda status: len(status["following"]) == 5)
    load(cluster, rotten, "other", 3)
    assert runs_by_node(cluster, "other") == [[1, 2, 3]] * 5


@pytest.mark.parametrize("apart", [1, 2])
def test_two_members_that_fail_a_guard_alike_mislead_nobody_and_are_replaced(make_cluster, apart):
    cluster = make_cluster(5)
    leader = probes.catalog(cluster)["leader"]
    sound, rotten = cluster.nodes[leader], [cluster.nodes[(leader + k) % 5] for k in (2, 2 + apart)]
    load(cluster, sound, "main", 1)
    time.sleep(3)  # A node that has just started may not use its own member yet.
    seated = [catalog_rot.times_seated(node) for node in rotten]
    rot(cluster, rotten, "dataset/main", "revision")

    load(cluster, sound, "main", 2)
    for node in rotten:
        with cluster.connect() as db:
            assert sorted(db.through(node.id).snapshot().runs) == [1, 2]
    load(cluster, rotten[0], "main", 3)
    assert runs_by_node(cluster, "main") == [[1, 2, 3]] * 5

    for node, before in zip(rotten, seated, strict=True):
        eventually(lambda node=node, before=before: catalog_rot.times_seated(node) > before)
    probes.wait_for(cluster, lambda status: len(status["following"]) == 5)
    assert runs_by_node(cluster, "main") == [[1, 2, 3]] * 5


def test_a_rotten_member_of_a_bare_quorum_seeds_no_other(make_cluster):
    cluster = make_cluster(5)
    load(cluster, cluster.nodes[0], "main", 1)
    rotten = cluster.nodes[0]
    settle(cluster, cluster.nodes[:3])
    probes.kill(cluster)
    catalog_rot.flip(rotten, [b"dataset/main"], "revision")
    for node in cluster.nodes[3:]:
        probes.erase_catalog(node)
    seated = catalog_rot.times_seated(rotten)

    cluster.start()
    load(cluster, rotten, "main", 2)
    eventually(lambda: catalog_rot.times_seated(rotten) > seated)
    probes.wait_for(cluster, lambda status: len(status["following"]) == 5)
    assert runs_by_node(cluster, "main") == [[1, 2]] * 5


@pytest.mark.parametrize(
    ("nodes", "part", "keys", "late"),
    [
        (7, "revision", ["ada", "bob"], False),
        (7, "value", ["ada", "bob"], False),
        (5, "revision", ["ada", "ada"], False),
        (7, "revision", ["ada", "bob"], True),
    ],
)
def test_two_rotten_members_of_a_cold_starts_bare_quorum_are_replaced(make_cluster, nodes, part, keys, late):
    cluster = make_cluster(nodes)
    for user in "ada", "bob":
        probes.commit(cluster, user)
    rotten = [cluster.nodes[-1], cluster.nodes[-3]]
    settle(cluster, rotten)
    probes.kill(cluster, range(nodes // 2))
    probes.commit(cluster, "last")
    probes.kill(cluster)
    for node, key in zip(rotten, keys, strict=True):
        catalog_rot.flip(node, [f"user/{key}".encode()], part)
    seated = [catalog_rot.times_seated(node) for node in rotten]

    if late:
        probes.start(cluster, range(1, nodes))
        probes.catalog(cluster)
        time.sleep(3)  # Long enough for the leader's node to have taken seats away.
    probes.start(cluster, [0] if late else range(nodes))
    for node, before in zip(rotten, seated, strict=True):
        eventually(lambda node=node, before=before: catalog_rot.times_seated(node) > before)
    probes.wait_for(cluster, lambda status: len(status["following"]) == nodes)
    assert probes.committed(cluster) == {"ada", "bob", "marker", "last"}


def test_the_status_names_the_damage_when_too_few_members_agree(make_cluster):
    cluster, users = make_cluster(5), ["ada", "bob", "eve", "ida", "max"]
    for user in users:
        probes.commit(cluster, user)
    settle(cluster, cluster.nodes)
    probes.kill(cluster)
    for node, user in zip(cluster.nodes, users, strict=True):
        catalog_rot.flip(node, [f"user/{user}".encode()], "revision")
    probes.start(cluster, range(5))
    status = probes.wait_for(cluster, lambda status: "damaged" in status.get("waiting", ""))
    assert (status["quorum"], status["following"], status["tolerates"]) == (False, [], None)


def test_a_backup_through_a_rotten_member_is_sound(make_cluster, tmp_path):
    cluster = make_cluster(5)
    probes.commit(cluster, "ada")
    time.sleep(3)  # A node that has just started may not use its own member yet.
    rot(cluster, [cluster.nodes[3]], "user/ada", "value")
    with cluster.connect() as db:
        backup(db.through(3), tmp_path / "catalog.db")
    cluster.down()
    probes.command(cluster, "restore", cluster.folder, tmp_path / "catalog.db")
    assert "ada" in probes.committed(cluster)


@pytest.mark.parametrize("part", ["value", "place"])
def test_a_damaged_database_is_refused_as_a_backup_before_any_log_is_erased(make_cluster, tmp_path, part):
    cluster = make_cluster(5)
    probes.commit(cluster, "ada")
    node = cluster.nodes[4]
    settle(cluster, [node])
    cluster.down()
    catalog_rot.flip(node, [b"user/ada"], part)
    content = catalog_rot.database_of(node).read_bytes()
    (tmp_path / "catalog.db").write_bytes(content + hashlib.sha256(content).digest())

    assert "is damaged" in probes.command(
        cluster, "restore", cluster.folder, tmp_path / "catalog.db", status=2
    )
    cluster.start()
    assert "ada" in probes.committed(cluster)
