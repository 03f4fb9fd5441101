"""Searches of so many nodes that they go by way of heads."""

from dataclasses import replace

import corrow
import numpy as np
import pyarrow as pa
from corrow.config import Config

from tests import counters, reference

NODES = 30
RUNS = 300
RUN_EVENTS = 40
SPEC = {
    "prompt": "energy * scale > 1",
    "delayed": "energy * scale > 0.5",
    "window": ["1 ns", "5 ms"],
    "vetoes": [{"events": "energy * scale > 5", "around": "prompt", "window": ["-60 ms", "-1 ns"]}],
    "tables": {"scale": {"by": "run", "values": {str(run): 0.5 + run % 7 / 7 for run in range(RUNS)}}},
}


def test_answers_stay_right_while_heads_are_paused_and_killed(make_cluster):
    cluster = make_cluster(NODES)
    config = Config.read(cluster.config)
    gateways = [corrow.Database(replace(config, nodes=[node]), "main", timeout=60) for node in config.nodes]
    rows = np.arange(RUNS * RUN_EVENTS)
    energies = np.random.default_rng(0).exponential(size=len(rows)).astype(np.float32)
    table = pa.table({"time": rows * 10**6, "run": rows // RUN_EVENTS, "event": rows, "energy": energies})
    share = len(table) // NODES
    for number, db in enumerate(gateways):  # So that each node is a home.
        db.load(table.slice(number * share, share), set="time = time * 1 ns")
    expected = reference.search(table, SPEC)
    snapshot = gateways[0].snapshot()

    def check():
        assert snapshot.count(**SPEC) == len(expected) > 1000
        reference.assert_same(snapshot.search(**SPEC).table, expected)

    check()
    heads = [node for node, calls in counters.by_node(gateways[0], "branch_calls").items() if calls and node]
    paused, killed = (cluster.nodes[head] for head in heads[-2:])
    paused.pause()
    check()
    killed.kill()
    check()
    paused.resume()
    cluster.start()
    check()
    assert counters.by_node(gateways[0], "branches_bypassed")[0] > 0
