"""Clients of a few runs whose versions each lack some of the columns that others have.

A search that needs such a column must be refused, and any other has nulls in its place.
"""

from contextlib import suppress

import corrow
import numpy as np
import pyarrow as pa

from . import long_scopes, traffic
from .traffic import MS, MUON

RUNS, ROWS = range(6_000_000, 6_000_008), 250
START, SPAN = long_scopes.START - 10**12, 100 * MS
OPTIONAL = ["charge", "flags", "energy", "z"]  # No other run has the first.
CLOSE = {"window": ["0 ns", "1 ms"]}
# Each search, the columns that it needs, and from when to when after a prompt it looks.
SEARCHES = [
    ({}, [], [0, 0]),
    ({"window": ["30 ms", "31 ms"]}, [], [0, 31 * MS]),
    ({"prompt": "charge > 0"}, ["charge"], [0, 0]),
    ({"prompt": "r < 3 m"}, ["z"], [0, 0]),
    (CLOSE | {"where": "distance <= 1.5 m"}, ["z"], [0, MS]),
    (CLOSE | {"where": "not delayed.charge < prompt.charge"}, ["charge"], [0, MS]),
    ({"delayed": "energy > 2", "window": ["40 ms", "42 ms"]}, ["energy"], [0, 42 * MS]),
    ({"vetoes": [{"events": MUON, "window": ["-30 ms", "0 ns"]}]}, ["flags"], [-30 * MS, 0]),
    (
        {"near": {"big": {"events": "charge > 2", "window": ["-20 ms", "5 ms"]}}},
        ["charge"],
        [-20 * MS, 5 * MS],
    ),
]


def events(rng, run, edition, raw_bytes):
    """The first and the last lie at the run's ends, so that no run is in reach without an event."""
    start = START + RUNS.index(run) * SPAN
    table = traffic.events(rng, run, range(ROWS), start, start + SPAN, edition, raw_bytes)
    time = np.array([start, start + SPAN - 1, *table["time"].to_numpy()[2:]])
    table = table.set_column(0, "time", pa.array(time))
    table = table.append_column("charge", pa.array(rng.integers(-3, 4, ROWS, dtype=np.int16)))
    return table.drop_columns([name for name in OPTIONAL if rng.random() < 0.25])


def write(workload, rng):
    db, unsaved = workload.connect(workload.patience), list(RUNS)
    while not workload.stopping.wait(0 if unsaved else 1):
        op, run = ("load", unsaved.pop()) if unsaved else ("reprocess", int(rng.choice(RUNS)))
        table = events(rng, run, next(workload.editions), 40 if op == "load" or rng.random() < 0.5 else 0)
        workload.describe(db, workload.upload(db, op, run, table).id)


def read(workload, rng):
    db = workload.connect(traffic.READER_TIMEOUT)
    while not workload.stopping.wait(0.2):
        with suppress(corrow.Error):
            snapshot = workload.some_snapshot(rng, db)
            if set(RUNS) <= snapshot.runs.keys():
                ask(workload, rng, snapshot)


def ask(workload, rng, snapshot):
    spec, needs, looks = SEARCHES[rng.integers(len(SEARCHES))]
    start = START + int(rng.integers((len(RUNS) - 1) * SPAN))
    spec = spec | {"times": [[start, start + int(rng.choice([20 * MS, SPAN, 3 * SPAN]))]]}
    request = {
        "snapshot": snapshot.id,
        "search": spec,
        "reach": traffic.REACH,
        "needs": needs,
        "looks": looks,
    }
    if rng.random() < 0.25:
        with workload.record.call("count", **request) as answer:
            answer["count"] = snapshot.count(**spec)
    else:
        with workload.record.call("search", **request) as answer:
            answer["table"] = workload.record.table(snapshot.search(**spec).table)
