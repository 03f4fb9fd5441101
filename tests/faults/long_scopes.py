"""Clients whose searches have scopes so long that each node is sent only its part.

They ask for rows, counts, histograms and the records around pairs. With `large` there are also many small
runs whose columns differ in type, for lists of runs, picks and good-run lists.
"""

import json
from contextlib import suppress

import corrow
import numpy as np
import pyarrow as pa
from corrow import records

from . import lane_loads, large_runs, traffic
from .traffic import MS, MUON, ORIGIN, TICK

RUNS, ROWS = range(5_000_000, 5_000_080), 60
START, SPAN = lane_loads.START - 2 * 10**12, 25 * MS
WHOLE = [START, START + len(RUNS) * SPAN]
SINGLES = [
    {},
    {"prompt": "energy > 0.3"},
    {"prompt": "energy <= 0.7 and r < 10 m"},
    {"prompt": "energy > 0.2", "vetoes": [{"events": MUON, "window": ["-20 ms", "0 ns"]}]},
]
OPS = ["search", "count", "histogram", "fetch_around"]
AXIS = {"of": "prompt.energy", "edges": [0.25, 0.5, 0.7, 2.25, 12]}


def span_of(run):
    start = START + RUNS.index(run) * SPAN
    return start, start + SPAN


def events(rng, run, edition):
    """The first and the last lie at the run's ends, so that a good-run list can name any part of it."""
    start, end = span_of(run)
    table = traffic.events(rng, run, range(ROWS), start, end, edition, raw_bytes=40)
    columns = {name: table[name] for name in table.column_names}
    columns["time"] = np.array([start, end - 1, *table["time"].to_numpy()[2:]])
    if rng.random() < 0.1:
        columns["energy"] = table["energy"].to_numpy().astype(np.float64).round(2)  # 0.7 itself.
    if rng.random() < 0.1:
        columns["flags"] = table["flags"].cast(pa.uint8())
    return pa.table(columns)


def write(workload, rng):
    db, unsaved = workload.connect(workload.patience), list(RUNS)
    while not workload.stopping.wait(0 if unsaved else 1):
        op, run = ("load", unsaved.pop()) if unsaved else ("reprocess", int(rng.choice(RUNS)))
        table = events(rng, run, next(workload.editions))
        workload.describe(db, workload.upload(db, op, run, table, live=[span_of(run)]).id)


def intervals(rng, start, end, count):
    """In no order, and some overlap. In the dense runs, many end on an event's time or next to it."""
    first = (start - ORIGIN) // TICK + rng.integers((end - start) // TICK, size=count)
    lengths = 1 + rng.exponential((end - start) / TICK / count / 2, count).astype(int)
    ends = ORIGIN + np.stack([first, first + lengths], axis=1) * TICK
    return (ends + rng.integers(2, size=ends.shape)).tolist()


def good_runs(rng, runs, path):
    """Writes a list, and returns the scope that it means."""
    content, times = {}, []
    for run in runs:
        start, end = span_of(run)
        ranges = np.sort(start + rng.choice(SPAN // TICK + 1, 4, replace=False) * TICK).reshape(2, 2).tolist()
        content[run] = None if rng.random() < 0.3 else ranges
        times += content[run] or [[start, end]]
    path.write_text(json.dumps(content))
    return {"runs": runs, "times": times, "scope_of": "both"}


def draw_scope(workload, rng, snapshot):
    """The scope, what to send for it, the times that it spans, and whether its events are sparse."""
    kind, count = rng.integers(6) if workload.large else 0, int(rng.integers(65, 200))
    present = [run for run in RUNS if run in snapshot.runs]
    if kind == 1 or (kind and len(present) < len(RUNS)):
        if rng.random() < 0.5:  # One of a few, so that nodes meet the same times before and after a swap.
            rng, count = np.random.default_rng(rng.integers(4)), 100
        start = large_runs.START + int(rng.integers(len(large_runs.RUNS) - 1)) * large_runs.SPAN
        scope = {"times": intervals(rng, start, start + 2 * large_runs.SPAN, count)}
        return scope, scope, None, True
    runs = rng.choice(RUNS, rng.integers(65, len(RUNS)), replace=False).tolist()
    if kind == 0:
        scope = {"times": intervals(rng, *workload.scope(rng, snapshot)["times"][0], count)}
        return scope, scope, None, False
    if kind == 2:
        path = workload.record.directory / "good-runs.json"
        return good_runs(rng, runs, path), {"good_runs": path}, WHOLE, False
    picks = np.stack([rng.choice(runs, count), rng.integers(ROWS + 5, size=count)], axis=1).tolist()
    scope = [{"runs": runs}, {"events": picks}, {"times": intervals(rng, *WHOLE, count)}][kind - 3]
    return scope, scope, WHOLE, False


def read(workload, rng):
    db = workload.connect(traffic.READER_TIMEOUT)
    while not workload.stopping.wait(0.2):
        with suppress(corrow.Error):
            snapshot = workload.some_snapshot(rng, db)
            scope, sent, span, sparse = draw_scope(workload, rng, snapshot)
            source = large_runs if sparse else traffic
            searches = SINGLES if rng.random() < 0.4 else source.SEARCHES
            spec = searches[rng.integers(len(searches))] | ({"skims": False} if rng.random() < 0.2 else {})
            request = {"snapshot": snapshot.id, "search": spec | scope, "reach": source.REACH, "span": span}
            ask(workload, rng, snapshot, spec | sent, request | {"good_runs": "good_runs" in sent})


def ask(workload, rng, snapshot, search, request, ops=OPS, axis=AXIS):
    record, op = workload.record, str(rng.choice(ops))
    request |= {
        "histogram": {"axis": axis},
        "fetch_around": {"around": int(rng.choice([0, TICK, MS]))},
    }.get(op, {})
    with record.call(op, **request) as answer:
        if op == "search":
            answer["table"] = record.table(snapshot.search(**search).table)
        elif op == "count":
            answer["count"] = snapshot.count(**search)
        elif op == "histogram":  # The public method needs the extra `plot`.
            found = snapshot._query(search, "histogram", axes=[axis]).finish()
            answer["counts"] = found["histogram"]["counts"]
        else:
            batches = snapshot.search(**search).fetch(around=request["around"])
            answer["table"] = record.table(pa.Table.from_batches(list(batches), records.SCHEMA))
