"""The raw records of a table's events, as a stream or as a file."""

import warnings
from collections.abc import Iterator, Sequence
from functools import partial
from typing import Any

import pyarrow as pa

from corrow import event_numbers, fetch, saved, seal, times
from corrow.atomic import PathLike
from corrow.connection import Connection
from corrow.lookup import EVENTS, TRUST, Lookup
from corrow.members import Members, places
from corrow.origin import Origin
from corrow.same_events import require_same_events
from corrow.saved import no_rows, save_records_file
from corrow.streams import Batches, Stream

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


def fetch_records(db: Connection, origin: Origin, members: Members, around: object) -> Stream:
    events = _events(db, origin, members, around)
    return Stream.of_rows(
        lambda first: _labelled(events[first:], fetch.fetch_batches(db, events["address"][first:])),
        SCHEMA,
        origin,
    )


def fetch_with_rows(
    db: Connection, origin: Origin, members: Members, numbers: pa.Table, rows: pa.Table
) -> Stream:
    """`numbers` has the `run` and `event` of all rows, for one of `origin.named` after another."""
    events = _events(db, origin, Members(members.own, members.earlier[:0]), None)
    keys = ["run", "event"]
    place, firsts = places(pa.concat_tables([pa.table(events).select(keys), numbers.select(keys)]))
    count = len(origin.named)
    addresses = events["address"].take(firsts[place[len(events) :]].reshape(count, len(rows)).T.ravel())
    fields = [pa.field(f"{member}_raw", pa.binary()) for member in origin.named]
    schema = pa.schema([*rows.schema, *fields], rows.schema.metadata)

    def batches(done: int) -> Batches:
        waiting = pa.array([], pa.binary())
        for batch in fetch.fetch_batches(db, addresses[done * count :]):
            waiting = pa.concat_arrays([waiting, batch["raw"]]) if len(waiting) else batch["raw"]
            whole = len(waiting) // count
            records = [waiting[member : whole * count : count] for member in range(count)]
            yield from pa.table([*rows.slice(done, whole).columns, *records], schema=schema).to_batches()
            done, waiting = done + whole, waiting[whole * count :]

    return Stream.of_rows(batches, schema, origin)


def save_records(db: Connection, origin: Origin, members: Members, around: object, path: PathLike) -> int:
    """Unless `origin` has its own `numbers`, the file gets those of its events."""
    events = _events(db, origin, members, around)
    addresses = events["address"]
    origin = seal.sealed(origin, events) if origin.numbers is None else origin

    def records(salvaged: Iterator[pa.RecordBatch]) -> Iterator[pa.RecordBatch]:
        done = 0
        for batch in salvaged:
            done += batch.num_rows
            yield batch
        yield from fetch.fetch_batches(db, addresses[done:])

    def batches(salvaged: Iterator[pa.RecordBatch]) -> Iterator[pa.RecordBatch]:
        yield no_rows(SCHEMA)
        yield from _labelled(events, records(salvaged))

    save_records_file(path, addresses, partial(fetch.described, db), batches, lambda: origin)
    if addresses.null_count:
        warnings.warn(f"{addresses.null_count:,} of the events have no raw record", stacklevel=3)
    return int(events.num_rows)


def _labelled(events: pa.RecordBatch, records: Iterator[pa.RecordBatch]) -> Batches:
    done = 0
    for batch in records:
        labels = events.slice(done, batch.num_rows)
        yield pa.RecordBatch.from_arrays([*labels.columns[:3], batch["raw"]], schema=SCHEMA)
        done += batch.num_rows


def _events(db: Connection, origin: Origin, members: Members, around: object) -> pa.RecordBatch:
    reach = None if around is None else times.reach(around, "around")
    events = Lookup(lambda: db, origin.snapshot).to_fetch(members, reach)
    return pa.concat_batches(events.to_batches() or [no_rows(EVENTS)])
