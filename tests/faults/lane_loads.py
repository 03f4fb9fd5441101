"""A client whose loads go through lanes, on any network, and so slowly that faults find them under way."""

import time
from contextlib import contextmanager, suppress
from functools import partial
from unittest import mock

import corrow
import pyarrow as pa
from corrow import wire

from . import large_runs, traffic

RUNS, ROWS, RAW_BYTES = range(3_000_000, 3_000_003), 1500, 2500
START, SPAN = large_runs.START - 10**12, 1000 * traffic.MS
LANES_AFTER_BYTES, BATCH_ROWS, SECONDS_A_BATCH = 2 << 20, 10, 0.03


def span_of(run):
    start = START + RUNS.index(run) * SPAN
    return start, start + SPAN


def events(rng, run, edition):
    table = traffic.events(rng, run, range(ROWS), *span_of(run), edition, raw_bytes=0)
    table = table.append_column("raw", traffic.records(rng, rng.integers(1, 2 * RAW_BYTES, ROWS)))
    return pa.Table.from_batches(table.to_batches(BATCH_ROWS))


def slowed(workload, send_in_lanes, after_batch):
    """Also notes how far each try got. A node with under 4 cores offers no lanes, and takes no batch so."""

    def send(call, *arguments):
        start, batches, whole = time.monotonic(), 0, False
        steps = send_in_lanes(call, *arguments)
        try:
            for _ in steps:
                batches += 1
                workload.in_lanes[call] = batches
                after_batch(call, batches)
                yield
            whole = True
        finally:
            workload.in_lanes.pop(call, None)
            steps.close()
            workload.note("lanes", node=call.node.address, since=start, batches=batches, whole=whole)

    return send


@contextmanager
def early_lanes(workload, after_batch):
    with (
        mock.patch.multiple(wire, _LANES_AFTER_BYTES=LANES_AFTER_BYTES, _LANES_FROM_BYTES_A_SECOND=0),
        mock.patch.object(
            wire.Call, "_send_in_lanes", slowed(workload, wire.Call._send_in_lanes, after_batch)
        ),
    ):
        yield


def write(workload, rng):
    with early_lanes(workload, lambda *_: time.sleep(SECONDS_A_BATCH)):
        unsaved = list(RUNS)
        while not workload.stopping.wait(0.3):
            with workload.connect(workload.patience) as db:  # Anew, for another gateway.
                op, run = ("load", unsaved.pop()) if unsaved else ("reprocess", int(rng.choice(RUNS)))
                write_run(workload, rng, db, op, run)


def write_run(workload, rng, db, op, run):
    """The gateway numbers the events, so a batch out of turn shows. Every version is read back."""
    if op == "reprocess" and rng.random() < 0.2:
        with suppress(corrow.Error), workload.record.call("abandoned_swap", run=run):
            workload.abandon(db, events(rng, run, traffic.NEVER_SAVED))
    table = events(rng, run, next(workload.editions))
    send = partial(getattr(db, op), table.drop_columns("event"), set="event = row", **traffic.REDRAWN)
    snapshot = workload.describe(db, workload.write(op, send, table, run=run).id)
    with suppress(corrow.Error):
        workload.fetch(db, workload.search(snapshot, {"times": [span_of(run)]})["prompt_address"])
