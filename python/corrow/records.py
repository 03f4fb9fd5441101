"""The raw records of a result's events, as a stream or as a file."""

import warnings
from collections.abc import Iterator

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from corrow import fetch, times
from corrow.atomic import PathLike
from corrow.connection import Connection
from corrow.origin import Origin
from corrow.query import Query
from corrow.saved import no_rows, save_records_file
from corrow.spans import Span, united

_EVENTS = pa.schema({"run": pa.uint32(), "event": pa.uint64(), "time": pa.int64(), "address": fetch.ADDRESS})
SCHEMA = _EVENTS.set(3, pa.field("raw", pa.binary()))
_WINDOWS_PER_SEARCH = 20_000


def events_of(db: Connection, pairs: pa.Table, origin: Origin, around: str | int | None) -> pa.RecordBatch:
    """The run, event, time and address of each member, and of all events within `around` of one."""
    reach = None if around is None else times.duration(around, "around")
    members = _members(pairs, origin)
    if reach is None:
        return members
    windows = _windows(members["time"].to_numpy(), reach)
    columns = [f"prompt_{name}" for name in _EVENTS.names]
    near = [
        _role(pa.table(batch), "prompt")
        for start in range(0, len(windows), _WINDOWS_PER_SEARCH)
        for batch in Query(
            db, origin.snapshot, {"times": windows[start : start + _WINDOWS_PER_SEARCH], "columns": columns}
        ).batches(limited=False)
    ]
    return _one_batch(near)


def fetch_records(db: Connection, events: pa.RecordBatch) -> Iterator[pa.RecordBatch]:
    return _labelled(events, fetch.fetch_batches(db, events["address"]))


def save_records(
    db: Connection, pairs: pa.Table, origin: Origin, path: PathLike, around: str | int | None
) -> int:
    events = events_of(db, pairs, origin, around)
    addresses = events["address"]

    def records(salvaged: Iterator[pa.RecordBatch]) -> Iterator[pa.RecordBatch]:
        done = 0
        for batch in salvaged:
            done += batch.num_rows
            yield batch
        yield from fetch.fetch_batches(db, addresses[done:])

    def batches(salvaged: Iterator[pa.RecordBatch]) -> Iterator[pa.RecordBatch]:
        yield no_rows(SCHEMA)
        yield from _labelled(events, records(salvaged))

    save_records_file(path, addresses, batches, lambda: origin)
    if addresses.null_count:
        warnings.warn(f"{addresses.null_count:,} of the events have no raw record", stacklevel=3)
    return int(events.num_rows)


def _labelled(events: pa.RecordBatch, records: Iterator[pa.RecordBatch]) -> Iterator[pa.RecordBatch]:
    done = 0
    for batch in records:
        labels = events.slice(done, batch.num_rows)
        yield pa.RecordBatch.from_arrays([*labels.columns[:3], batch["raw"]], schema=SCHEMA)
        done += batch.num_rows


def _members(pairs: pa.Table, origin: Origin) -> pa.RecordBatch:
    origin.columns_for("a fetch", _EVENTS.names, pairs.column_names)
    events = _one_batch([_role(pairs, role) for role in origin.members])
    run, event, time = (events[name].to_numpy() for name in ("run", "event", "time"))
    order = np.lexsort((event, run, time))
    first = np.ones(len(order), bool)
    first[1:] = (np.diff(run[order]) != 0) | (np.diff(event[order]) != 0)
    rows = order[first]
    return events.take(pa.Array.from_buffers(pa.int64(), len(rows), [None, pa.py_buffer(rows)]))


def _role(pairs: pa.Table, role: str) -> pa.Table:
    return pa.Table.from_arrays([pairs[f"{role}_{name}"] for name in _EVENTS.names], schema=_EVENTS)


def _one_batch(tables: list[pa.Table]) -> pa.RecordBatch:
    batches = [batch for table in tables for batch in table.to_batches()]
    return pa.concat_batches(batches) if batches else no_rows(_EVENTS)


def _windows(sorted_times: NDArray[np.int64], reach: int) -> list[Span]:
    """Disjoint `[start, end)` that cover all within `reach` of each time, both ends included."""
    limits = np.iinfo(np.int64)
    first, last = limits.min, limits.max
    return united(
        ((max(time - reach, first), min(time + reach + 1, last)) for time in sorted_times.tolist()),
        touching=True,
    )
