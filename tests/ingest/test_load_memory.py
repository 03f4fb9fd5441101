"""A load's memory does not grow with the width of its rows, or the number of its runs."""

import re
from pathlib import Path

import corrow
import numpy as np
import pyarrow as pa
import pytest

from tests.ingest.events import EPOCH


def wide(rows, columns, runs=1):
    numbers, zeros = np.arange(rows), np.zeros(rows)
    identity = {"time": EPOCH + numbers * 10**6, "run": numbers * runs // rows, "event": numbers}
    return pa.table(identity | {f"channel_{column}": zeros for column in range(columns)})


def peak_bytes(node):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{node.pid}/status").read_text())[1]) << 10


def test_wide_rows_are_merged_in_bounded_memory(make_cluster):
    cluster = make_cluster(cores=2, segment_rows=16384, cache_bytes=0, load_bytes=768 << 20)
    events = wide(300_000, 400)
    assert cluster.connect().through(0).load([events[150_000:], events[:150_000]]).count() == len(events)
    assert peak_bytes(cluster.nodes[0]) < 1500 << 20


def test_too_many_runs_of_many_columns_are_refused(db):
    with pytest.raises(corrow.InputError, match="over 4000 runs, the limit for 500 columns; split it"):
        db.load(wide(4001, 497, runs=4001), dry_run=True)
