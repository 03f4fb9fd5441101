"""Machines that never come back, each time on a fresh cluster of seven under load."""

import itertools
import shutil
import signal
import time
from collections import defaultdict

import corrow
import pytest
from corrow.local.node import end_all

from tests.extents import extents, fragments, volume_of
from tests.ingest.events import make_run

from . import checker, write_off
from .machines import SETTINGS, wait_for_redundancy
from .record import Record
from .workload import Workload


def destroy(cluster, ids):
    end_all([cluster.nodes[each] for each in ids], signal.SIGKILL)
    for each in ids:
        cluster.nodes[each].wipe()


def assert_none(violations):
    assert not violations, "\n".join(map(str, violations[:20]))


@pytest.mark.parametrize("pair", list(itertools.combinations(range(7), 2)), ids=str)
def test_any_two(make_cluster, tmp_path, pair):
    cluster = make_cluster(7, segment_rows=50)
    workload = Workload(cluster.config, tmp_path, seed=7 * pair[0] + pair[1])

    def strike():
        workload.await_batches(20)
        destroy(cluster, pair)
        workload.await_batches(10)

    workload.run(strike)
    assert_none(checker.check(tmp_path))


def test_two_more_after_repair(make_cluster, tmp_path):
    cluster = make_cluster(7, **SETTINGS)
    workload = Workload(cluster.config, tmp_path, seed=0)

    def strike():
        workload.await_batches(40)
        destroy(cluster, [0, 3])
        wait_for_redundancy(cluster, [1, 2, 4, 5, 6])
        destroy(cluster, [1, 6])
        workload.await_batches(10)

    workload.run(strike)
    assert_none(checker.check(tmp_path))


@pytest.mark.parametrize("tier", ["index", "raw", "catalog"])
def test_beyond_redundancy_every_answer_is_right_or_an_error(make_cluster, tmp_path, tier):
    cluster = make_cluster(7, **SETTINGS)
    workload = Workload(cluster.config, tmp_path, seed=0, patience=8)

    def strike():
        workload.await_batches(40)
        holders = defaultdict(set)
        for node in cluster.nodes:
            for path in extents(node.data):
                holders[volume_of(path)].add(node.id)
        volumes = [
            volume for volume in holders if volume % 2 == (tier == "raw") and len(holders[volume]) == 3
        ]
        destroy(cluster, range(4) if tier == "catalog" else holders[volumes[0]])
        time.sleep(6)

    workload.run(strike)
    refused = [
        call for call in Record(tmp_path).calls if call.get("error", {}).get("kind") == "RetryableError"
    ]
    assert_none([each for each in checker.check(tmp_path) if each.call not in refused])
    if tier == "catalog":
        assert any(call["op"] == "snapshot" for call in refused), "'latest' was answered without a quorum"


def test_a_write_off_gives_no_partial_answer_and_deletes_nothing(tmp_path):
    assert_none(write_off.lose_and_find(tmp_path))
    assert any("written off" in str(call.get("error")) for call in Record(tmp_path / "record").sent("search"))


def test_a_search_of_lost_data_names_its_runs(make_cluster):
    cluster = make_cluster(7)
    snapshot = cluster.connect().load(make_run(4100, 1000, raw=False))
    holders = {node.id for node in cluster.nodes if not all(each.has_note for each in fragments(node.data))}
    assert len(holders) == 3
    cluster.down()
    for each in holders:
        for folder in cluster.nodes[each].data.glob("**/owner-*/extents"):
            shutil.rmtree(folder)
    cluster.start()
    with pytest.raises(corrow.RetryableError, match="4100 is out of reach"):
        corrow.connect(cluster.config, timeout=5).snapshot(snapshot.id).search()
