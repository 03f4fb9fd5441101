"""Clients of a few large runs, whose events are sparse enough for skims.

Their searches borrow seconds across edges, their results are compressed, and their fetches take several
streams. They lie long before the workload's other runs.
"""

from contextlib import suppress

import corrow
import numpy as np
import pyarrow as pa

from . import traffic
from .traffic import MS, MUON, ORIGIN, PAIRS

SEGMENT_ROWS = 20_000  # For a local cluster: three blocks to a segment, and two segments to a run.
RUNS, ROWS = range(2_000_000, 2_000_005), 40_000
START, SPAN, REACH = ORIGIN - 10**15, 80_000 * MS, 8_000 * MS

FIDUCIAL = {"prompt": "0.7 <= energy <= 12 and r < 8 m", "delayed": "1.9 <= energy <= 2.5 and r < 8 m"}
CLOSE = PAIRS | {"where": "distance <= 1.5 m"}
SEARCHES = [
    {"prompt": "energy > 0.3"},
    CLOSE,
    PAIRS | {"where": "distance <= 2.5 m"},
    {"window": ["0 ns", "2 ms"], "where": "distance < 3 m"},
    CLOSE | {"vetoes": [{"events": MUON, "around": "either", "window": ["-100 ms", "0 ns"]}]},
    CLOSE
    | {"vetoes": [{"events": MUON, "window": ["prompt - 7 s", "prompt"], "where": "distance(prompt) < 3 m"}]},
    CLOSE | {"near": {"last": {"events": "energy > 2", "window": ["prompt - 2 s", "prompt - 1 ns"]}}},
    FIDUCIAL | {"window": ["1 s", "4 s"], "where": "distance <= 5 m"},
    FIDUCIAL | {"window": ["4 s", "7 s"]},
]


def span_of(run):
    start = START + RUNS.index(run) * SPAN
    return start, start + SPAN


def events(rng, run, edition, with_records):
    """Background of low energy, and pairs, some of them at the run's ends."""
    (start, end), size, pairs = span_of(run), ROWS - int(rng.integers(100)), 300
    time = rng.integers(start, end, size)
    energy = np.where(rng.random(size) < 0.08, rng.uniform(0.7, 3, size), rng.uniform(0.1, 0.6, size))
    position = rng.uniform(-12_000, 12_000, (3, size))
    prompts, delayed = slice(0, pairs), slice(pairs, 2 * pairs)
    time[delayed] = np.minimum(time[prompts] + rng.integers(1_200_000, size=pairs), end - 1)
    position[:, delayed] = position[:, prompts] + rng.normal(0, 800, (3, pairs))
    energy[prompts], energy[delayed] = rng.uniform(0.7, 12, pairs), 2.25
    time[-2:], energy[-2:], position[:, -2:] = [start, end - 1], 2.25, 0
    table = traffic.events(rng, run, range(size), start, end, edition, raw_bytes=0)
    columns = {"time": time, "energy": energy, "flags": rng.random(size) < 0.005}
    for name, values in (columns | dict(zip("xyz", position, strict=True))).items():
        place = table.column_names.index(name)
        table = table.set_column(place, name, pa.array(values.astype(table[name].to_numpy().dtype)))
    if not with_records:
        return table
    lengths = rng.integers(1, 33, size)  # So many tiny records are stored with their segment.
    if rng.random() < 0.5:
        lengths *= 4
        lengths[rng.integers(size, size=3)] = rng.integers(1 << 20, 9 << 20, 3)
    return table.append_column("raw", traffic.records(rng, lengths))


def write(workload, rng):
    db, unsaved = workload.connect(workload.patience), list(RUNS)
    while not workload.stopping.wait(0 if unsaved else 4):
        op, run = ("load", unsaved.pop()) if unsaved else ("reprocess", int(rng.choice(RUNS)))
        table = events(rng, run, next(workload.editions), op == "load" or rng.random() < 0.3)
        workload.describe(db, workload.upload(db, op, run, table).id)


def read(workload, rng):
    db = workload.connect(traffic.READER_TIMEOUT)
    while not workload.stopping.wait(0.3):
        with suppress(corrow.Error):
            start = START + int(rng.integers(len(RUNS) * SPAN))
            spec = SEARCHES[rng.integers(len(SEARCHES))]
            scope = {"times": [[start - SPAN // 2, start + SPAN // 2]]}
            workload.ask(rng, db, workload.some_snapshot(rng, db), spec | scope, REACH, most_records=40_000)
