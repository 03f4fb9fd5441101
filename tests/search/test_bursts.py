"""Crowded windows, and results of many pages."""

import json

import numpy as np
import pyarrow as pa
import pytest
from corrow.config import Config
from corrow.wire import Call, Node

from tests import counters, reference
from tests.waiting import eventually

from . import random_events
from .harness import check_search, seeds
from .random_searches import Searches


@pytest.mark.parametrize("segment_rows", [1500, 4_194_304])
def test_close_pairs_in_a_burst(make_cluster, segment_rows):
    cluster = make_cluster(segment_rows=segment_rows)
    for seed in seeds(1):
        sample = random_events.burst(np.random.default_rng([segment_rows, seed]), 4000)
        snapshot = cluster.connect(f"seed-{seed}").load(sample.table)
        with_pairs = 0
        for number in range(15):
            searches = Searches(f"{segment_rows} {seed} {number}", sample)
            close = f"distance {searches.pick('<', '<=')} {searches.length()}"
            spec = {key: value for key, value in searches.draw().items() if key != "near"}
            if "window" in spec:
                spec |= {"window": [searches.pick(0, "40 us"), searches.pick("1 ms", "2 ms")], "where": close}
                spec |= searches.pick({}, {"delayed": "energy >= 0"})
            else:
                around = {
                    "window": ["prompt - 2 ms", "prompt"],
                    "where": close.replace("e ", "e(prompt) ", 1),
                }
                spec["near"] = {"close": around | {"columns": {"id": "event"}}}
            found = check_search(snapshot, sample.table, spec, f"seed {seed}, search {number}")
            with_pairs += "window" in spec and len(found) > 0
        assert with_pairs >= 3


def test_a_heavy_burst_is_shared_by_several_nodes(make_cluster):
    db, size = make_cluster().connect(), 20_000
    rows = np.arange(3 * size)
    times = np.cumsum(np.where(rows // size == 1, 1000, 10**7))
    energies = np.random.default_rng(0).exponential(size=len(rows)).astype(np.float32)
    table = pa.table({"time": times, "run": rows // size, "event": rows, "energy": energies})
    snapshot = db.load(table, set="time = time * 1 ns")
    spec = {"prompt": "energy > 2", "delayed": "energy > 1", "window": ["1 ns", "20 us"], "runs": [1]}

    def calls():
        before = counters.total(db, "slice_calls")
        snapshot.count(**spec)
        return counters.total(db, "slice_calls") - before

    eventually(lambda: calls() >= 3)
    check_search(snapshot, table, spec)
    check_search(snapshot, table, spec | {"runs": ["0-2"]})


def test_any_node_goes_on_from_any_cursor(cluster, db):
    """One prompt has more pairs than fit in a page, so some cursors lie within a prompt's pairs."""
    size = 150_000
    table = pa.table({"time": np.arange(size) // 3, "run": np.ones(size, int), "event": np.arange(size)})
    spec = {"prompt": "event < 4", "window": ["0 ns", "1 s"]}
    request = {
        "op": "search",
        "dataset": db.dataset,
        "snapshot": db.load(table, set="time = time * 1 ns").id,
        "search": spec,
    }
    expected, config = reference.search(table, spec), Config.read(cluster.config)

    batches, done = [], False
    while not done:
        call = Call(Node(config.nodes[len(batches) % len(config.nodes)], config))
        for batch, note in call.download(json.dumps(request).encode()):
            request["cursor"], done = note["cursor"], note.get("done")
            if batch.num_rows or done:
                batches.append(batch)
                break
        call.cancel()
    assert len(batches) > 4
    reference.assert_same(pa.Table.from_batches(batches), expected)
