"""The raw records of a table's events, as a stream or as a file."""

import warnings
from collections.abc import Iterator, Sequence
from contextlib import suppress
from typing import Any

import pyarrow as pa

from corrow import event_numbers, fetch, saved, times
from corrow.atomic import PathLike
from corrow.connection import Connection
from corrow.errors import InputError
from corrow.lookup import EVENTS, Lookup
from corrow.members import Members
from corrow.origin import Origin
from corrow.saved import no_rows, save_records_file

SCHEMA = EVENTS.set(3, pa.field("raw", pa.binary()))


def named_in(
    db: Connection, snapshot_id: str, events: Any, part: Sequence[int] | None, trust_numbers: bool
) -> Members:
    """Of any table or file. A result's own snapshot, while it lasts, knows which records it means."""
    origin = saved.origin_of(events)
    named = Members.of(event_numbers.read(events, origin.named if origin else ()), part)
    own = named.own
    if trust_numbers:
        return Members(own.drop_columns("time"), named.earlier.drop_columns("time"))
    if origin and origin.dataset == db.dataset and origin.snapshot != snapshot_id:
        with suppress(InputError):
            own = Lookup(lambda: db, origin.snapshot).verified(own)
    return Members(Lookup(lambda: db, snapshot_id).verified(own), named.earlier.drop_columns("time"))


def fetch_records(
    db: Connection, origin: Origin, members: Members, around: object
) -> Iterator[pa.RecordBatch]:
    events = _events(db, origin, members, around)
    return _labelled(events, fetch.fetch_batches(db, events["address"]))


def save_records(db: Connection, origin: Origin, members: Members, around: object, path: PathLike) -> int:
    events = _events(db, origin, members, around)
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


def _events(db: Connection, origin: Origin, members: Members, around: object) -> pa.RecordBatch:
    reach = None if around is None else times.reach(around, "around")
    events = Lookup(lambda: db, origin.snapshot).to_fetch(members, reach)
    return pa.concat_batches(events.to_batches() or [no_rows(EVENTS)])
