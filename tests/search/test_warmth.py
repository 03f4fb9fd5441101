"""Nodes make ready for the usual search before it comes."""

import time

import numpy as np
import pyarrow as pa

from tests.counters import total
from tests.waiting import eventually

from . import random_events
from .harness import check_search, seeds
from .random_searches import Searches

SEGMENT_ROWS = 70_000
LONGER_THAN_A_ROUND = 11


def test_the_first_search_reads_no_disk_and_borrows_from_no_node(make_cluster):
    sample = random_events.sparse(np.random.default_rng(1), 8 * SEGMENT_ROWS)
    table = sample.table
    runs = pa.array(np.arange(len(table)) // SEGMENT_ROWS + 1, table["run"].type)
    events = pa.array(np.arange(len(table)), table["event"].type)
    for name, values in [("run", runs), ("event", events)]:
        table = table.set_column(table.schema.get_field_index(name), name, values)
    spec = {
        "prompt": "energy > 0.7",
        "delayed": "energy > 0.7",
        "window": ["0 ns", "1 ms"],
        "where": "distance <= 1.5 m",
        "near": {"muon": {"events": "(flags & 1) != 0", "window": ["prompt - 4.5 s", "delayed"]}},
    }
    with make_cluster(nodes=7).connect() as db:
        snapshot = db.load(table)

        def bytes_read():
            return total(db, "index_bytes_searched")

        def settled():
            before = bytes_read()
            time.sleep(LONGER_THAN_A_ROUND)
            return before == bytes_read() and before

        warmed = eventually(settled)
        assert len(snapshot.search(**spec)) > 0
        assert bytes_read() == warmed
        check_search(snapshot, table, spec)
        sample.table = table
        for seed in seeds(10):
            check_search(snapshot, table, Searches(seed, sample).draw(), f"seed {seed}")
