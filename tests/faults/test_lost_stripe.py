"""Writing off one stripe costs the runs with a record in it, and no others."""

import signal

import corrow
import numpy as np
import pyarrow as pa
import pytest
from corrow.cli import run as command
from corrow.local.node import end_all

from tests.catalog.test_recovery import agree_to_doubts, lose_the_catalog, restore
from tests.extents import fragments
from tests.waiting import eventually

from .transitions import PATIENCE

RUNS, ROWS, RECORD = range(24), 80, 100_000
WIDTH = 10  # The fragments of a stripe, on twelve nodes.


def run(number):
    random = np.random.default_rng(number)
    return {
        "time": (1_700_000_000 + number) * 10**9 + np.arange(ROWS) * 1000,
        "run": np.full(ROWS, number),
        "event": np.arange(ROWS),
        "raw": pa.array([random.bytes(RECORD) for _ in range(ROWS)]),
    }


def raw_fragments(cluster):
    return {each for node in cluster.nodes for each in fragments(node.data) if each.is_raw}


def stripes(cluster):
    found = {}
    for fragment in sorted(raw_fragments(cluster)):
        found.setdefault((fragment.volume, fragment.object), []).append(fragment)
    return {name: parts for name, parts in found.items() if len({each.index for each in parts}) == WIDTH}


def erase(cluster, stripe, indexes):
    end_all(cluster.nodes, signal.SIGTERM)
    for fragment in raw_fragments(cluster):
        if (fragment.volume, fragment.object) == stripe and fragment.index in indexes:
            fragment.erase()
    cluster.start()


def is_whole(snapshot, number):
    addresses = snapshot.search(prompt="event >= 0", runs=[number]).table["prompt_address"]
    try:
        records = [raw for batch in snapshot.db.fetch(addresses) for raw in batch["raw"].to_pylist()]
    except corrow.ConflictError:
        return False
    assert records == run(number)["raw"].to_pylist()
    return True


def recoded_bytes(db):
    nodes = db.status().get("nodes", [])
    return sum((node["counters"] or {}).get("recoded_bytes", 0) for node in nodes)


def redundancy(db):
    """Empty unless all nodes are up."""
    status = db.status(counters=False)
    all_up = status["ready"] and all(node["state"] == "up" for node in status["nodes"])
    return status["redundancy"] if all_up else {}


@pytest.mark.parametrize("first_nodes", [5, 12], ids=["recoded", "coded_from_the_start"])
def test_only_runs_that_were_hit_are_listed(make_cluster, first_nodes):
    cluster = make_cluster(first_nodes, sweep_grace_seconds=4, repair_bytes_per_second=200 << 20)
    with cluster.connect(timeout=PATIENCE) as db, db.through(0) as gateway:
        for number in RUNS:
            gateway.load(run(number))
        if first_nodes == 5:
            copies = raw_fragments(cluster)
            cluster.configure(12)
            cluster.start()
            eventually(lambda: recoded_bytes(db) >= len(RUNS) * ROWS * RECORD, PATIENCE)
            eventually(lambda: not copies & raw_fragments(cluster), PATIENCE)
        eventually(lambda: redundancy(db).get("degraded_volumes") == 0, PATIENCE)
    stripe = max(stripes(cluster))
    erase(cluster, stripe, range(4))
    with cluster.connect(timeout=PATIENCE) as db:
        eventually(lambda: redundancy(db).get("tolerates", 0) < 0, PATIENCE)
        assert command(["write-off", "--config", str(cluster.config)]) == 0
        assert db.status()["redundancy"]["written_off_objects"] == 1
        snapshot = db.snapshot()
        listed = [loss["run"] for loss in snapshot.losses()]
        assert 0 < len(listed) < len(RUNS)
        assert {number for number in RUNS if not is_whole(snapshot, number)} <= set(listed)
        for number in set(RUNS) - set(listed):
            assert db.load(run(number)) == snapshot

    erase(cluster, stripe, range(WIDTH))  # With the rest of the stripe gone, just the listed runs fail.
    with cluster.connect(timeout=PATIENCE) as db:
        assert [number for number in RUNS if not is_whole(db.snapshot(), number)] == listed


def test_a_restore_keeps_the_other_stripes_of_its_volume(make_cluster):
    runs = range(15)
    settings = {"sweep_grace_seconds": 4, "repair_bytes_per_second": 200 << 20}
    settings |= {"raw_data_fragments": 2, "raw_parity_fragments": 2}
    cluster = make_cluster(5, **settings)
    with cluster.connect(timeout=PATIENCE) as db, db.through(0) as gateway:
        for number in runs:
            gateway.load(run(number))
    copies = raw_fragments(cluster)
    cluster.configure(6, settings)
    cluster.start()
    eventually(lambda: not copies & raw_fragments(cluster), PATIENCE)
    doomed = run(7)["raw"][0].as_py()[:32]  # A write that was abandoned may have it too.
    for stripe in {(each.volume, each.object) for each in raw_fragments(cluster) if doomed in each.read()}:
        erase(cluster, stripe, range(3))

    def whole_after_write_off(db):
        eventually(lambda: redundancy(db).get("tolerates", 0) < 0, PATIENCE)
        assert command(["write-off", "--config", str(cluster.config)]) == 0
        return [number for number in runs if is_whole(db.snapshot(), number)]

    with cluster.connect(timeout=PATIENCE) as db:
        whole = whole_after_write_off(db)
    assert 0 < len(whole) < len(runs)
    lose_the_catalog(cluster)
    restore(cluster, has_backup=False, agrees=False)
    with cluster.connect(timeout=PATIENCE) as db:
        eventually(lambda: agree_to_doubts(db), PATIENCE)
        assert whole_after_write_off(db) == whole
