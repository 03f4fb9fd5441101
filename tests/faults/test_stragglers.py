"""Slow and unequal machines. `./dev bench stragglers` has the times."""

import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import numpy as np
import pyarrow as pa
from corrow.text_files import write_toml

from tests import counters, reference
from tests.waiting import eventually

NODES, RUNS, RUN_EVENTS = 7, 140, 100
SPEC = {"prompt": "energy > 1", "delayed": "energy > 0.5", "window": ["1 ns", "5 ms"]}


def loaded(cluster):
    """The number of pairs."""
    rows = np.arange(RUNS * RUN_EVENTS)
    energies = np.random.default_rng(0).exponential(size=len(rows)).astype(np.float32)
    table = pa.table({"time": rows * 10**6, "run": rows // RUN_EVENTS, "event": rows, "energy": energies})
    share = len(table) // NODES
    with cluster.connect() as db:
        for node in range(NODES):
            db.through(node).load(table.slice(node * share, share), set="time = time * 1 ns")
    return len(reference.search(table, SPEC))


def test_all_gateways_leave_out_a_node_that_one_finds_slow_and_take_it_back(make_cluster):
    cluster, well = make_cluster(NODES, down_after_seconds=600), Event()
    pairs, db = loaded(cluster), cluster.connect()
    slow = next(node for node in cluster.nodes[2:] if node.id != db.status()["catalog"]["leader"])
    finder, other = (db.through(node).snapshot() for node in (0, 1))

    def stutter():
        """It never stops for long enough to be lost."""
        while not well.is_set():
            slow.pause()
            time.sleep(0.3)
            slow.resume()
            time.sleep(0.02)

    def nearly_all_know():
        assert finder.count(**SPEC) == pairs
        return any(
            (each["node"], each["work"], each["state"]) == (slow.id, "search", "slow")
            and each["seen_by"] >= NODES - 1
            for each in db.through(0).status()["health"]
        )

    def is_called_again():
        before = counters.by_node(db, "slice_calls")[slow.id]
        assert other.count(**SPEC) == pairs
        return counters.by_node(db, "slice_calls")[slow.id] > before

    with ThreadPoolExecutor(1) as pool:
        stuttering = pool.submit(stutter)
        try:
            eventually(nearly_all_know)
            assert other.count(**SPEC) == pairs
        finally:
            well.set()
    stuttering.result()
    eventually(is_called_again)
    assert counters.total(db, "searches_refused") == 0


def test_a_machine_with_four_times_the_cores_gets_far_more_of_the_work(make_cluster):
    cluster = make_cluster(NODES, cores=1)
    pairs, db, large = loaded(cluster), cluster.connect(), cluster.nodes[3]
    large.stop()
    config = tomllib.loads((file := large.folder / "node.toml").read_text())
    write_toml(file, config | {"settings": config["settings"] | {"cores": 4}})
    cluster.start()

    def has_twice_the_usual():
        before = counters.by_node(db, "exact_rows_searched")
        assert db.snapshot().count(**SPEC, skims=False) == pairs
        rows = {node: now - before[node] for node, now in counters.by_node(db, "exact_rows_searched").items()}
        return rows.pop(large.id) > 2 * np.mean(list(rows.values())) > 0

    eventually(has_twice_the_usual)
