"""The raw records of a table's events, as a stream or as a file."""

import warnings
from collections.abc import Iterator, Sequence
from typing import Any

import pyarrow as pa

from corrow import event_numbers, fetch, saved, times
from corrow.atomic import PathLike
from corrow.connection import Connection
from corrow.lookup import EVENTS, TRUST, Lookup
from corrow.members import Members
from corrow.origin import Origin
from corrow.same_events import require_same_events
from corrow.saved import no_rows, save_records_file

SCHEMA = EVENTS.set(3, pa.field("raw", pa.binary()))


def named_in(
    db: Connection, snapshot_id: str, events: Any, part: Sequence[int] | None, trust_numbers: bool
) -> Members:
    """Of any table or file."""
    origin = saved.origin_of(events)
    named = Members.of(event_numbers.read(events, origin.named if origin else ()), part)
    own = named.own
    if trust_numbers:
        return Members(own.drop_columns("time"), named.earlier.drop_columns("time"))
    lookup = Lookup(lambda: db, snapshot_id)
    lookup.refuse_rounded(own.filter(own["time"].is_null()))
    found = require_same_events(db, snapshot_id, own, events, TRUST)
    return Members(lookup.located(own, found), named.earlier.drop_columns("time"))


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
