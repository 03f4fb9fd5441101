"""An operator grows, shrinks and restarts a cluster, while a writer and an analyst go on working."""

import itertools
import json
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import corrow
import numpy as np
import pyarrow as pa
import pytest
from corrow.cli import run
from corrow.cli.status_report import report

from tests.catalog import probes
from tests.extents import fragments
from tests.waiting import eventually

LOADED, BATCH = 20_000, 50
NEIGHBOURS = {"window": ["0 ns", "10 ns"]}


def events(run, first, count):
    """Event N is at 10 N ns, so each makes one pair, with the next."""
    numbers = np.arange(first, first + count)
    raw = [b"record %d" % number for number in numbers]
    return pa.table(
        {"run": np.full(count, run), "event": numbers, "time": (numbers * 10).astype("M8[ns]"), "raw": raw}
    )


def check_latest(db):
    """Returns the number of events."""
    snapshot = db.snapshot()
    count = -(-snapshot.watermark // 10)
    pairs = snapshot.search(**NEIGHBOURS).table
    assert np.array_equal(pairs["prompt_event"], np.arange(count - 1))
    assert np.array_equal(pairs["delayed_event"], np.arange(1, count))
    some = pairs.take(np.arange(0, len(pairs), 97))
    fetched = [raw for batch in db.fetch(some["prompt_address"]) for raw in batch["raw"].to_pylist()]
    assert fetched == [b"record %d" % number for number in some["prompt_event"].to_pylist()]
    return count


@contextmanager
def at_work(cluster):
    """No append, search or fetch may fail during the block, and every answer is checked."""
    stop = threading.Event()

    def write(db):
        with db.open_run(2) as live:
            for first in itertools.count(LOADED, BATCH):
                live.append(events(2, first, BATCH), until=(first + BATCH) * 10)
                if stop.wait(0.05):
                    return first + BATCH

    def search(db):
        for searches in itertools.count(1):
            check_latest(db)
            if stop.wait(0.05):
                return searches

    with cluster.connect() as daq, cluster.connect() as analyst, ThreadPoolExecutor() as pool:
        daq.load(events(1, 0, LOADED))
        written, searched = pool.submit(write, daq), pool.submit(search, analyst)
        try:
            yield
        finally:
            stop.set()
        assert searched.result() > 1 and written.result() > LOADED + BATCH
        assert check_latest(analyst) == written.result()


def operate(cluster, *arguments):
    return run(["--config", str(cluster.config), *map(str, arguments)])


def status_with_a_whole_catalog(db):
    """All members share one disk here, and a stall of it takes their quorum for a moment."""
    return eventually(lambda: ((status := db.status())["catalog"]["tolerates"] or 0) >= 2 and status)


def nodes_of(cluster):
    with cluster.connect() as db:
        return {node["id"]: node for node in db.status(counters=False)["nodes"]}


def test_a_held_node_reboots_without_a_repair(make_cluster, capsys):
    cluster = make_cluster(5, down_after_seconds=2, repair_delay_seconds=0.1)
    with cluster.connect() as db:
        db.load(events(1, 0, 100))
        held = max(nodes_of(cluster).values(), key=lambda node: node["volumes"])
        for mistake in [(9, "--for", "1 min"), (0, "--for", "30"), (0, "--for", "25 h"), (0, "--for", "0")]:
            assert operate(cluster, "hold", *mistake) != 0
        assert db.status()["hold"] is None
        assert operate(cluster, "hold", held["id"], "--for", "30 min") == 0
        assert f"Held: node {held['id']} starts no repair until 20" in report(db.status())

        cluster.nodes[held["id"]].kill()
        eventually(lambda: nodes_of(cluster)[held["id"]]["state"] == "down")
        assert operate(cluster, "hold", (held["id"] + 1) % 5, "--for", "1 min") != 0
        assert "is held and still down" in capsys.readouterr().err
        probes.wait_for(cluster, lambda status: held["id"] not in status["following"])
        assert check_latest(db) == 100
        assert nodes_of(cluster)[held["id"]]["volumes"] == held["volumes"]

        db.hold(held["id"], undo=True)
        eventually(lambda: nodes_of(cluster)[held["id"]]["volumes"] == 0)
        assert "Held" not in report(db.status())


def test_a_node_is_replaced_by_one_added_later(make_cluster, capsys):
    cluster = make_cluster(5, segment_rows=500, down_after_seconds=3)
    with at_work(cluster):
        assert operate(cluster, "drain", 0) != 0
        assert "add a node first" in capsys.readouterr().err
        cluster.configure(6)
        cluster.start()

        assert nodes_of(cluster)[0]["volumes"] > 0
        assert operate(cluster, "remove-node", 0) != 0
        assert operate(cluster, "drain", 1) == operate(cluster, "drain", 1, "--undo") == 0
        assert operate(cluster, "drain", 0, "--wait") == 0
        nodes = nodes_of(cluster)
        assert (nodes[0]["state"], nodes[0]["volumes"], nodes[1]["state"]) == ("draining", 0, "up")
        assert operate(cluster, "remove-node", 0) != 0
        assert "stop it" in capsys.readouterr().err

        cluster.nodes[0].wipe()
        eventually(lambda: nodes_of(cluster)[0]["state"] == "down")
        assert operate(cluster, "remove-node", 0) == 0
        probes.wait_for_voters(cluster, range(1, 6))
        assert set(nodes_of(cluster)) == set(range(1, 6))
        probes.kill(cluster, [1, 2])


def test_a_drained_node_has_no_seat_once_the_command_returns(make_cluster):
    cluster = make_cluster(6)  # With no data to move, only the seat takes time.
    assert operate(cluster, "drain", 0, "--wait") == 0
    cluster.nodes[0].kill()
    assert probes.catalog(cluster)["voters"] == [1, 2, 3, 4, 5]


def test_wait_outlasts_a_slow_return_to_the_catalog(cluster, monkeypatch):
    """A node calls itself ready after 30 s, even if its member is still catching up."""
    with cluster.connect() as db:
        healthy = status_with_a_whole_catalog(db)
    troubles = [
        ("catalog", {"learners": [0]}),
        ("catalog", {"quorum": False}),
        ("redundancy", {"tolerates": 1}),
        ("catalog", {}),
    ]
    answers = (healthy | {key: healthy[key] | trouble} for key, trouble in troubles)
    monkeypatch.setattr(corrow.Database, "status", lambda *_, **__: next(answers))
    assert operate(cluster, "wait", 0) == 0
    assert not list(answers)


def test_a_dead_voter_without_data_counts_at_once_and_holds_up_wait(make_cluster, capsys):
    cluster = make_cluster(5)
    with cluster.connect() as db:
        victim = (probes.catalog(cluster)["leader"] + 1) % 5
        cluster.nodes[victim].kill()
        status = eventually(lambda: (status := db.status())["catalog"]["tolerates"] and status)
    assert status["redundancy"]["tolerates"] == status["catalog"]["tolerates"] == 1
    assert operate(cluster, "wait", (victim + 1) % 5, "--timeout", 7) == 75
    assert "Waiting for the catalog to have two voters to spare" in capsys.readouterr().err


def test_lost_runs_are_written_off_and_loaded_again(make_cluster, capsys):
    cluster = make_cluster(5)
    runs = {run: events(run, (run - 1) * BATCH, BATCH) for run in range(1, 6)}
    with cluster.connect() as db:
        files = {}
        for run, table in runs.items():
            before = db.load(table)
            files[run] = fragments(cluster.folder).difference(*files.values())
        cluster.down()
        for run, tier in (1, 0), (4, 1):  # The index of one run, and the raw records of another.
            for fragment in files[run]:
                if fragment.volume % 2 == tier and not fragment.has_note:
                    fragment.erase()
        cluster.start()
        assert db.status()["redundancy"]["tolerates"] < 0

        assert operate(cluster, "write-off") == 0
        assert operate(cluster, "wait", 0) == operate(cluster, "status") == 0
        assert "can lose 2 more machines; objects written off: 2" in capsys.readouterr().out

        def is_lost(snapshot, run):
            try:
                pairs = snapshot.search(**NEIGHBOURS, runs=[run])
                raw = [raw for batch in db.fetch(pairs.table["prompt_address"]) for raw in batch["raw"]]
            except corrow.ConflictError as error:
                assert "written off" in str(error)
                return True
            assert raw == list(runs[run]["raw"])[: BATCH - (run == len(runs))]
            return False

        lost = [run for run in runs if is_lost(before, run)]
        assert lost == [1, 4]
        for run in lost:
            with pytest.raises(corrow.ConflictError, match=f"run {run} .* use reprocess"):
                db.load(runs[run])
        with pytest.raises(corrow.ConflictError, match="include any raw records"):
            db.reprocess(runs[4].drop_columns("raw"))
        assert db.load(runs[2]) == before

        # A new version that keeps the lost records is as much hit as the old.
        runs[4] = runs[4].append_column("quality", pa.repeat(1, BATCH))
        db.reprocess(runs[4].drop_columns("raw"))
        assert operate(cluster, "runs", "--lost", "--json") == 0
        assert json.loads(capsys.readouterr().out) == [
            {"run": 1, "events": BATCH, "records": 0},
            {"run": 4, "events": 0, "records": BATCH},
        ]
        for _ in range(2):
            after = db.reprocess(list(runs.values()))
        assert after.runs == {1: 2, 2: 1, 3: 1, 4: 3, 5: 1}
        assert not list(after.losses()) and [run["run"] for run in before.losses()] == lost
        assert check_latest(db) == len(runs) * BATCH
        assert not any(is_lost(after, run) for run in runs) and is_lost(before, lost[0])


def test_a_rolling_restart_fails_no_search_and_no_append(make_cluster):
    cluster = make_cluster(5, segment_rows=500)
    with at_work(cluster):
        for node in cluster.nodes:
            node.stop()
            cluster.start()
    assert {node["state"] for node in nodes_of(cluster).values()} == {"up"}


def test_the_status_counts_a_failed_machine_before_it_is_down(make_cluster, capsys):
    cluster = make_cluster(8, down_after_seconds=600)
    with cluster.connect() as db:
        for run in range(1, 12):
            db.load(events(run, run * BATCH, BATCH))
        # The node without a vote, so that the catalog's own count does not hide the data's.
        assert nodes_of(cluster)[7]["volumes"] > 0
        cluster.nodes[7].kill()
        tolerates = status_with_a_whole_catalog(db)["redundancy"]["tolerates"]
        assert (tolerates, nodes_of(cluster)[7]["state"]) == (1, "up")
    assert operate(cluster, "status") == 0
    assert "7 up, 1 silent" in capsys.readouterr().out


def test_the_status_gives_no_size_for_a_repair_until_it_knows_it(make_cluster):
    cluster = make_cluster(5, down_after_seconds=3, repair_delay_seconds=600)
    with cluster.connect() as db:
        db.load(events(1, 0, LOADED))
        next(node for node in cluster.nodes if any(each.is_raw for each in fragments(node.data))).kill()
        text = report(db.status())
        assert "still to repair" in text and "(0 B)" not in text
        eventually(lambda: "kB) are still to repair" in report(db.status()))
