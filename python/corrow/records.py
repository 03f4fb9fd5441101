"""The raw records of a result's events, as a stream or as a file."""

import warnings
from collections.abc import Iterator
from typing import TYPE_CHECKING

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from corrow import fetch, times
from corrow.atomic import PathLike
from corrow.result import Result
from corrow.spans import Span, united

if TYPE_CHECKING:
    from corrow.database import Database

_EVENTS = pa.schema({"run": pa.uint32(), "event": pa.uint64(), "time": pa.int64(), "address": fetch.ADDRESS})
SCHEMA = _EVENTS.set(3, pa.field("raw", pa.binary()))
_WINDOWS_PER_SEARCH = 20_000


def events_of(result: Result, around: str | int | None) -> pa.RecordBatch:
    """The run, event, time and address of each member, and of all events within `around` of one."""
    reach = None if around is None else times.duration(around, "around")
    members = _members(result)
    if reach is None:
        return members
    windows = _windows(members["time"].to_numpy(), reach)
    columns = [f"prompt_{name}" for name in _EVENTS.names]
    near = [
        _role(pa.table(batch), "prompt")
        for start in range(0, len(windows), _WINDOWS_PER_SEARCH)
        for batch in result.snapshot.stream(
            times=windows[start : start + _WINDOWS_PER_SEARCH], columns=columns
        )
    ]
    return _one_batch(near)


def fetch_records(db: "Database", events: pa.RecordBatch) -> Iterator[pa.RecordBatch]:
    return _labelled(events, fetch.fetch_batches(db, events["address"]))


def save_records(result: Result, path: PathLike, around: str | int | None) -> int:
    from corrow.saved import save_records_file

    events = events_of(result, around)
    db, addresses = result.snapshot.db, events["address"]

    def records(salvaged: Iterator[pa.RecordBatch]) -> Iterator[pa.RecordBatch]:
        done = 0
        for batch in salvaged:
            done += batch.num_rows
            yield batch
        yield from fetch.fetch_batches(db, addresses[done:])

    def batches(salvaged: Iterator[pa.RecordBatch]) -> Iterator[pa.RecordBatch]:
        yield Result.no_rows(SCHEMA)
        yield from _labelled(events, records(salvaged))

    save_records_file(path, addresses, batches, lambda: result.origin)
    if addresses.null_count:
        warnings.warn(f"{addresses.null_count:,} of the events have no raw record", stacklevel=3)
    return int(events.num_rows)


def _labelled(events: pa.RecordBatch, records: Iterator[pa.RecordBatch]) -> Iterator[pa.RecordBatch]:
    done = 0
    for batch in records:
        labels = events.slice(done, batch.num_rows)
        yield pa.RecordBatch.from_arrays([*labels.columns[:3], batch["raw"]], schema=SCHEMA)
        done += batch.num_rows


def _members(result: Result) -> pa.RecordBatch:
    result.columns_for("a fetch", _EVENTS.names)
    events = _one_batch([_role(result.table, role) for role in result.members])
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
    return pa.concat_batches(batches) if batches else Result.no_rows(_EVENTS)


def _windows(sorted_times: NDArray[np.int64], reach: int) -> list[Span]:
    """Disjoint `[start, end)` that cover all within `reach` of each time, both ends included."""
    limits = np.iinfo(np.int64)
    first, last = limits.min, limits.max
    return united(
        ((max(time - reach, first), min(time + reach + 1, last)) for time in sorted_times.tolist()),
        touching=True,
    )
