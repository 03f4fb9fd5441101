"""Starting when no member runs."""

import os
import signal
import threading
import time
from contextlib import suppress

import pytest
from corrow import RetryableError

from tests.catalog import probes
from tests.catalog.test_backup import events
from tests.faults.network import processes
from tests.waiting import eventually


def test_a_commit_on_a_bare_quorum_survives_a_power_cut_and_two_old_disks(make_cluster):
    cluster = make_cluster(7)
    for node in cluster.nodes[:2]:
        probes.keep_disk(node)
    probes.kill(cluster, [4, 5, 6])
    probes.commit(cluster, "only-on-four")
    probes.kill(cluster)
    for node in cluster.nodes[:2]:
        probes.put_back_disk(node)

    # These five would be a quorum, and none of them has the commit.
    probes.start(cluster, [0, 1, 4, 5, 6])
    probes.wait_for_obstacle(cluster, "nodes {2, 3} do not answer")
    assert probes.refuses_to_answer(cluster, seconds=2)

    cluster.start()
    assert probes.committed(cluster) == {"only-on-four"}
    probes.wait_for_voters(cluster, range(7))


def test_a_member_that_cannot_vote_does_not_keep_the_others_from_starting(make_cluster, tmp_path):
    cluster = make_cluster(7)
    probes.kill(cluster, [0, 1, 2])
    probes.commit(cluster, "only-on-four")
    probes.kill(cluster)

    probes.start_with_a_useless_member(cluster.nodes[6], tmp_path)
    probes.start(cluster, range(6))
    probes.wait_for(cluster, lambda status: status["quorum"])
    assert probes.committed(cluster) == {"only-on-four"}


NEEDED = pytest.mark.xfail(reason="it alone is sure to hold every commit", strict=False)


@pytest.mark.parametrize(("nodes", "useless", "seconds"), [pytest.param(5, 1, 45, marks=NEEDED), (9, 2, 180)])
def test_the_voters_start_though_the_furthest_cannot_vote(make_cluster, tmp_path, nodes, useless, seconds):
    """Tries last 10, 20, 40 and 80 s, and the members take turns."""
    cluster = make_cluster(nodes, election_timeout_seconds=2)
    catalog = probes.catalog(cluster)
    furthest = sorted(catalog["voters"], key=lambda node: node != catalog["leader"])[:useless]
    others = set(range(nodes)) - set(furthest)
    probes.commit(cluster, "saved")
    with cluster.connect(timeout=1) as db, db.through(catalog["leader"]) as gateway:
        probes.kill(cluster, others)
        with suppress(RetryableError):
            gateway.add_user("only-in-their-logs")
    probes.kill(cluster)

    for node in furthest:
        (tmp_path / str(node)).mkdir()
        probes.start_with_a_useless_member(cluster.nodes[node], tmp_path / str(node))
    probes.start(cluster, others)
    assert not probes.refuses_to_answer(cluster, seconds=seconds)
    assert "saved" in probes.committed(cluster)


def test_commits_that_only_the_logs_hold_survive_a_power_cut(make_cluster):
    cluster = make_cluster(5)
    names, lagged = [], 0

    def add_user(db):
        names.append(f"user-{len(names):04}")
        db.add_user(names[-1])

    def lagging_databases():
        databases = [(node.data / "etcd/data/member/snap/db").read_bytes() for node in cluster.nodes]
        return sum(names[-1].encode() not in database for database in databases)

    def freezes_before_all_have_saved(db):
        add_user(db)
        time.sleep(0.3)  # By default etcd would have saved its database by now.
        for node in cluster.nodes:
            node.pause()
        if lagging_databases():
            return True
        for node in cluster.nodes:
            node.resume()
        return False

    for _ in range(3):
        with cluster.connect() as db:
            for _ in range(19):
                add_user(db)
            eventually(lambda: freezes_before_all_have_saved(db))
            probes.kill(cluster)
        lagged += lagging_databases()
        cluster.start()
        assert probes.committed(cluster) == set(names)
    assert lagged


@pytest.mark.timed
def test_the_status_counts_every_vote_as_soon_as_all_nodes_are_ready(make_cluster):
    cluster = make_cluster(5)
    with cluster.connect() as db:
        for _ in range(12):
            cluster.down()
            cluster.start()
            assert db.status(counters=False)["catalog"]["tolerates"] == 2


def test_the_status_bears_with_members_that_freeze_for_a_moment(make_cluster):
    cluster = make_cluster(5)
    members = [
        process for node in cluster.nodes for process in processes([node.folder]) if process != node.pid
    ]

    def signal_members(number):
        for member in members:
            os.kill(member, number)

    with cluster.connect() as db:
        signal_members(signal.SIGSTOP)
        thaw = threading.Timer(2, signal_members, [signal.SIGCONT])
        thaw.start()
        assert db.through(0).status(counters=False)["catalog"]["quorum"]
        thaw.join()


def test_the_catalog_starts_though_the_first_node_has_an_old_list(make_cluster):
    cluster = make_cluster(5)
    probes.commit(cluster, "before")
    listed = cluster.nodes[0].folder / "nodes.toml"
    old = listed.read_text()
    cluster.configure(6)
    cluster.start()
    with cluster.connect() as db:
        db.action("drain", node=4)
    probes.wait_for(cluster, lambda status: status["following"] == [0, 1, 2, 3, 5] == status["voters"])
    probes.commit(cluster, "on-the-new-voters")  # So the logs end with one membership.
    time.sleep(1)  # They then tie, and a start goes by the first node's.
    probes.kill(cluster)
    listed.unlink()  # It is a hard link.
    listed.write_text(old)

    probes.start(cluster, range(6))
    probes.wait_for(cluster, lambda status: status["quorum"])
    assert probes.committed(cluster) == {"before", "on-the-new-voters"}


def test_nodes_that_ran_through_a_declaration_forget_the_commits_that_were_lost(make_cluster):
    cluster = make_cluster(5)
    cluster.configure(6)
    cluster.start()
    with cluster.connect() as db:
        db.load(events(1))
        for node in cluster.nodes[:3]:
            probes.keep_disk(node)
        for number in range(30):
            db.through(5).add_user(f"forgotten-{number}")
        probes.kill(cluster, range(5))
        for node in cluster.nodes[:3]:
            probes.put_back_disk(node)
        probes.start(cluster, range(3))
        probes.wait_for_obstacle(cluster, "nodes {3, 4} do not answer")
        voter = db.through(0)
        voter.action("declare_lost", nodes=[3, 4])

        eventually(lambda: probes.has_agreed(voter, may_doubt=lambda doubt: "{3, 4} have disks" in doubt))
        voter.load(events(2))
        assert set(db.through(5).snapshot().runs) == {1, 2}
        assert set(db.through(5).users()) == {"admin"}


def test_a_voter_that_ran_through_a_declaration_keeps_its_seat(make_cluster):
    cluster = make_cluster(5)
    probes.commit(cluster, "before")
    probes.kill(cluster, range(1, 5))
    probes.start(cluster, [1, 2])
    probes.wait_for_obstacle(cluster, "nodes {3, 4} do not answer")
    probes.command(cluster, "declare-lost", 3, 4)
    eventually(lambda: "starts afresh" in cluster.nodes[0].log.read_text())
    with cluster.connect() as db:
        db.through(0).add_user("after")
    assert probes.committed(cluster) == {"before", "after"}


def test_five_nodes_come_back_with_one_disk_wiped_and_one_log_damaged(make_cluster):
    cluster = make_cluster(5)
    probes.commit(cluster, "before")
    probes.kill(cluster)
    cluster.nodes[0].wipe()
    (log,) = cluster.nodes[1].data.glob("etcd/data/member/wal/*.wal")
    with log.open("r+b") as file:
        file.seek(file.read(1 << 20).index(b"peerURLs"))
        file.write(b"rot")

    cluster.start()
    assert probes.committed(cluster) == {"before"}
    assert "log is unusable" in cluster.nodes[1].log.read_text()
    probes.wait_for_voters(cluster, range(5))


def test_two_machines_that_never_return_must_be_declared_lost(make_cluster):
    cluster = make_cluster(7)
    probes.commit(cluster, "before")
    probes.kill(cluster)
    probes.start(cluster, range(5))
    probes.wait_for_obstacle(cluster, "nodes {5, 6} do not answer")

    assert "node 4 answers" in probes.command(cluster, "declare-lost", 4, 5, 6, status=1)
    assert "not in the cluster" in probes.command(cluster, "declare-lost", 5, 66, status=2)
    probes.command(cluster, "declare-lost", 5, 6)
    probes.commit(cluster, "after")
    assert probes.committed(cluster) == {"before", "after"}
    with cluster.connect() as db:
        eventually(lambda: probes.has_agreed(db, may_doubt=lambda doubt: "{5, 6} have disks" in doubt))
        db.load(events(1))
        left = db.status()["restore"]
        unused_files = {"id": left["id"], "nodes": [0, 1, 2, 3, 4]}
        nothing_else = {"users": False, "doubts": [], "folded": False, "recovery": None, "progress": None}
        assert {key: left[key] for key in unused_files | nothing_else} == unused_files | nothing_else
        db.action("agree_to_restore", **unused_files)
        assert db.status()["restore"] is None
    assert any("recovered what the disks hold" in node.log.read_text() for node in cluster.nodes)

    cluster.start()  # They were not lost after all.
    probes.wait_for_voters(cluster, range(7))
    assert probes.committed(cluster) == {"before", "after"}


def test_nothing_is_declared_lost_beside_a_leader(make_cluster):
    cluster = make_cluster(5)
    assert "node 4 answers" in probes.command(cluster, "declare-lost", 4, status=1)
    probes.kill(cluster, [4])
    probes.commit(cluster, "without-it")
    assert "nothing was declared" in probes.command(cluster, "declare-lost", 4, status=1)


def test_a_start_with_too_few_machines_waits_until_the_others_are_unlisted(make_cluster):
    cluster = make_cluster(5, cores=1, cache_bytes=32 << 20)
    probes.commit(cluster, "before")
    probes.kill(cluster)
    cluster.configure(8)
    probes.start(cluster, range(5))
    probes.wait_for_obstacle(cluster, "needs 6 of the 8 machines, but nodes {5, 6, 7} do not answer")
    assert "unlisted = " in probes.command(cluster, "declare-lost", 5, 6, 7, status=1)
    probes.unlist(cluster, [7])
    assert probes.committed(cluster) == {"before"}


def test_a_member_whose_database_has_rotted_is_replaced(make_cluster):
    cluster = make_cluster(5)
    probes.commit(cluster, "spelt-right")
    node = cluster.nodes[3]
    database = node.data / "etcd/data/member/snap/db"
    probes.wait_for(cluster, lambda _: b"spelt-right" in database.read_bytes())
    probes.commit(cluster, "later")  # Once this is in the file, the one before is there whole.
    probes.wait_for(cluster, lambda _: b"user/later" in database.read_bytes())
    probes.kill(cluster)
    database.write_bytes(database.read_bytes().replace(b"spelt-right", b"spelt-wrong"))

    cluster.start()
    assert probes.committed(cluster) == {"spelt-right", "later"}
    probes.wait_for(cluster, lambda s: "ordered to JOIN" in node.log.read_text() and len(s["voters"]) == 5)


def nine_with_a_commit_on_a_bare_quorum(make_cluster, founders=9, old_disks=0):
    """After the power cut. Also returns the holders of the commit, of which the first have old disks."""
    cluster = make_cluster(founders, cores=1, cache_bytes=32 << 20)
    cluster.configure(9)
    cluster.start()
    probes.wait_for(cluster, lambda status: len(status["following"]) == 9)
    behind, holders = range(4), range(4, 9)
    for node in holders[:old_disks]:
        probes.keep_disk(cluster.nodes[node])
    probes.kill(cluster, behind)
    probes.commit(cluster, "last")
    probes.kill(cluster)
    for node in holders[:old_disks]:
        probes.put_back_disk(cluster.nodes[node])
    return cluster, holders


@pytest.mark.parametrize(("founders", "old_disks"), [(9, 0), (9, 2), (5, 0)])
def test_nine_machines_start_without_any_two(make_cluster, founders, old_disks):
    cluster, holders = nine_with_a_commit_on_a_bare_quorum(make_cluster, founders, old_disks)
    probes.start(cluster, set(range(9)) - set(holders[-2:]))
    probes.wait_for(cluster, lambda status: status["quorum"])
    probes.commit(cluster, "after")
    assert probes.committed(cluster) == {"last", "after"}

    cluster.start()
    probes.wait_for_voters(cluster, range(9))
    assert probes.committed(cluster) == {"last", "after"}


def test_nine_machines_do_so_again_while_voters_are_still_rejoining(make_cluster, tmp_path):
    cluster, holders = nine_with_a_commit_on_a_bare_quorum(make_cluster)
    for node in range(4):  # As if the catalog were large, they take long to join.
        (tmp_path / str(node)).mkdir()
        probes.start_with_a_useless_member(cluster.nodes[node], tmp_path / str(node))
    probes.start(cluster, holders)
    probes.wait_for(cluster, lambda status: status["learners"])
    time.sleep(7)  # A voter that does not follow counts as dead after 5 s.
    probes.commit(cluster, "between")
    probes.kill(cluster)

    probes.start(cluster, range(7))
    probes.wait_for(cluster, lambda status: status["quorum"])
    assert probes.committed(cluster) == {"last", "between"}


@pytest.mark.xfail(reason="seven voters need all but one", raises=pytest.fail.Exception, strict=True)
def test_nine_machines_do_so_though_two_others_lost_power_first(make_cluster):
    cluster = make_cluster(9, cores=1, cache_bytes=32 << 20)
    probes.kill(cluster, [7, 8])
    probes.wait_for_voters(cluster, range(7))
    probes.kill(cluster)
    probes.start(cluster, range(2, 9))
    if not probes.wait_for(cluster, lambda now: now["quorum"] or "{0, 1} do not" in now["waiting"])["quorum"]:
        probes.command(cluster, "declare-lost", 0, 1)
        probes.commit(cluster, "after")
        pytest.fail("they had to be declared lost")
