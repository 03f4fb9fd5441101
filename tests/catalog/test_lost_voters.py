"""Voters that were declared lost come back, with more elections and commits than the others had seen."""

import os
import signal
from functools import partial

import pytest
from corrow import ConflictError

from tests.catalog import probes
from tests.catalog.test_backup import events
from tests.catalog.test_recovery import agree_to_doubts
from tests.waiting import eventually


def pause(cluster, ids):
    for node in ids:
        cluster.nodes[node].pause()


def lose_two(make_cluster, take_away):
    cluster = make_cluster(5)
    probes.commit(cluster, "before")
    probes.keep_disk(cluster.nodes[2])
    probes.kill(cluster, [0, 1])
    for number in range(30):
        probes.commit(cluster, f"given-up-{number}")
    probes.hold_elections(cluster, [2, 3, 4], 12)
    take_away(cluster, [3, 4])
    probes.kill(cluster, [2])
    probes.put_back_disk(cluster.nodes[2])
    probes.start(cluster, range(3))
    probes.wait_for_obstacle(cluster, "nodes {3, 4} do not answer")
    probes.command(cluster, "declare-lost", 3, 4)
    probes.commit(cluster, "after")
    with cluster.connect() as db:
        eventually(lambda: probes.has_agreed(db, lambda doubt: "{3, 4} have disks" in doubt))
        db.load(events(1)).tag("paper")
    return cluster


@pytest.fixture
def cluster_without_two(make_cluster):
    return lose_two(make_cluster, lambda cluster, _: probes.kill(cluster))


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


def test_voters_whose_members_never_stopped_do_not_bring_their_history_back(make_cluster):
    cluster = lose_two(make_cluster, pause)
    for node in cluster.nodes[3:]:
        node.resume()
    eventually(lambda: all("starts afresh" in node.log.read_text() for node in cluster.nodes[3:]))
    probes.wait_for(cluster, lambda now: now["following"] == [0, 1, 2, 3, 4])
    assert_all_is_kept(cluster)
    assert not any("member has ended" in node.log.read_text() for node in cluster.nodes[:3])


def test_one_that_returns_alone_gets_its_vote_back(cluster_without_two):
    probes.start(cluster_without_two, [3])
    probes.wait_for(
        cluster_without_two, lambda now: (now["following"], now["voters"]) == ([0, 1, 2, 3], [0, 1, 2, 3, 4])
    )


def test_a_node_then_starts_though_the_leaders_node_does_not_answer(make_cluster):
    cluster = make_cluster(5, down_after_seconds=600, election_timeout_seconds=2)  # So it keeps the lead.
    cluster.configure(6)
    cluster.start()
    probes.kill(cluster)
    probes.unlist(cluster, [5])  # So it has no mark, and takes no seat.
    declare(cluster, [0, 1, 2], lost=[3, 4])
    probes.wait_for(cluster, lambda now: now["quorum"])
    probes.start(cluster, [3, 4])
    cluster.wait_ready()
    os.kill(cluster.nodes[probes.catalog(cluster)["leader"]].pid, signal.SIGSTOP)
    log = cluster.nodes[5].log
    starts = log.read_text().count("info serving")
    probes.start(cluster, [5])
    eventually(lambda: log.read_text().count("info serving") > starts)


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


def lose_all_voters(make_cluster, take_away):
    """Five of thirteen become the voters, unknown to the other eight, who declare them lost."""
    cluster = make_cluster(5, cores=1, cache_bytes=32 << 20)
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
    take_away(cluster, later)
    probes.put_back_disk(cluster.nodes[survivors[2]])
    cluster.configure(13)
    survivors += range(8, 13)
    probes.start(cluster, survivors)
    probes.wait_for_obstacle(cluster, "do not answer")
    eventually(lambda: declares_lost(cluster, survivors[0], later))
    cluster.wait_ready(cluster.nodes[node] for node in survivors)
    probes.commit(cluster, "after")
    with cluster.connect() as db:
        eventually(lambda: agree_to_doubts(db))
        db.load(events(1)).tag("paper")
    return cluster, survivors, later


def declares_lost(cluster, gateway, lost):
    """False while too few of the others have come up."""
    with cluster.connect() as db:
        try:
            db.through(gateway).action("declare_lost", nodes=lost)
        except ConflictError as error:
            assert "do not answer" in str(error)
            return False
    return True


def start_in_turn(cluster, first, second):
    probes.kill(cluster)
    probes.start(cluster, first)
    probes.wait_for(cluster, lambda now: now["quorum"] or "do not answer" in now["waiting"])
    probes.start(cluster, second)


@pytest.fixture
def cluster_without_five(make_cluster):
    return lose_all_voters(make_cluster, lambda cluster, _: probes.kill(cluster))


def test_voters_that_joined_in_the_history_that_was_given_up_do_not_bring_it_back(cluster_without_five):
    cluster, survivors, later = cluster_without_five
    start_in_turn(cluster, survivors, later)
    cluster.wait_ready(cluster.nodes)
    assert probes.committed(cluster) == {"before", "after"}


def test_they_do_not_start_it_alone_nor_with_two_empty_disks_and_any_other(cluster_without_five):
    cluster, survivors, later = cluster_without_five
    start_in_turn(cluster, later, [])
    probes.wait_for_obstacle(cluster, "needs 8 of the 13 machines")
    assert probes.refuses_to_answer(cluster, seconds=60)

    for node in survivors[-2:]:
        cluster.nodes[node].wipe()
    probes.start(cluster, survivors[-3:])
    with cluster.connect() as db:
        for node in later:
            status = partial(db.through(node).status, counters=False)
            eventually(lambda s=status: "needs 8" not in s()["catalog"]["waiting"])
    assert probes.refuses_to_answer(cluster, seconds=5)

    probes.start(cluster, survivors)
    cluster.wait_ready(cluster.nodes)
    assert_all_is_kept(cluster)


@pytest.mark.parametrize("they_start_first", [False, True])
def test_if_they_never_stopped_the_others_keep_apart_and_lose_nothing(make_cluster, they_start_first):
    cluster, survivors, later = lose_all_voters(make_cluster, pause)
    probes.kill(cluster, survivors)
    for node in later:
        cluster.nodes[node].resume()
    probes.wait_for(cluster, lambda now: now["following"] == later)
    probes.start(cluster, survivors)
    with cluster.connect() as db:
        for node in survivors:
            status = partial(db.through(node).status, counters=False)
            eventually(lambda s=status: "keeps apart" in s()["catalog"].get("waiting", ""))
        db.through(later[0]).load(events(2))
        follower = min(set(later) - {probes.status_with_leader(db.through(later[0]))["catalog"]["leader"]})
        cluster.nodes[follower].stop()  # They then want a spare.
        probes.start(cluster, later)
        cluster.wait_ready(cluster.nodes[node] for node in later)
        assert probes.status_with_leader(db.through(follower))["catalog"]["voters"] == later

    start_in_turn(cluster, *((later, survivors) if they_start_first else (survivors, later)))
    cluster.wait_ready(cluster.nodes)
    assert_all_is_kept(cluster)

    def offers_their_load(db):
        return "main.late-" in str((db.status()["restore"] or {}).get("doubts"))

    with cluster.connect() as db:
        eventually(lambda: offers_their_load(db))


def test_they_are_stopped_if_they_ran_on_with_a_quorum_of_their_own(make_cluster):
    cluster, survivors, later = lose_all_voters(make_cluster, pause)
    for node in later:
        cluster.nodes[node].resume()

    def have_come_over(db):
        for node in survivors:
            assert set(db.through(node).users()) == {"admin", "before", "after"}
        return all("starts afresh" in cluster.nodes[node].log.read_text() for node in later)

    with cluster.connect() as db:
        eventually(lambda: have_come_over(db))
    cluster.wait_ready(cluster.nodes)
    assert_all_is_kept(cluster)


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


def test_the_voters_from_before_a_seat_moved_do_not_count(make_cluster):
    cluster = make_cluster(6, down_after_seconds=600)  # So that nothing else is committed.
    probes.commit(cluster, "before")

    def removals():
        return sum(node.log.read_text().count("node 5 gives up its seat") for node in cluster.nodes)

    earlier = removals()
    probes.kill(cluster, [5])
    eventually(lambda: removals() > earlier)
    probes.kill(cluster)
    probes.unlist(cluster, [5])
    declare(cluster, [0, 1, 2], lost=[3, 4, 5])
    assert probes.committed(cluster) == {"before"}
