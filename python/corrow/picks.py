"""A search's `events`, given as a table."""

import os
from collections.abc import Mapping
from typing import Any

import pyarrow as pa

from corrow.connection import Connection
from corrow.errors import InputError
from corrow.origin import Picked
from corrow.wire import Json

_ADVICE = "If the numbers are right, give them as a list of [run, event]"


def with_numbers(db: Connection, snapshot_id: str, search: Json) -> Json:
    """The same search. If its `events` is a table, a result or a file, they become numbers by run."""
    events = search.get("events")
    if isinstance(events, Picked) and events.origin.snapshot != snapshot_id:
        _require_same_picks(db, snapshot_id, events)
    if isinstance(getattr(events, "table", None), pa.Table):
        events = events.table  # type: ignore[union-attr]
    if not _is_table(events):
        return search
    import numpy as np

    from corrow.members import distinct

    named = distinct(pa.concat_tables(members_of(db, snapshot_id, events)))
    runs, firsts = np.unique(named["run"].to_numpy(), return_index=True)
    numbers = np.split(named["event"].to_numpy(), firsts[1:])
    return search | {"events": {str(run): own.tolist() for run, own in zip(runs, numbers, strict=False)}}


def all_with_numbers(db: Connection, snapshot_id: str, searches: list[Json]) -> list[Json]:
    """A table that several share is read once."""
    tables = {id(search["events"]): {"events": search["events"]} for search in searches if "events" in search}
    numbers = {key: with_numbers(db, snapshot_id, own) for key, own in tables.items()}
    return [search | numbers[id(search["events"])] if "events" in search else search for search in searches]


def members_of(db: Connection, snapshot_id: str, events: Any) -> list[pa.Table]:
    """As `event_numbers.read`. Fails if the table's numbers are other events' in this snapshot."""
    from corrow import event_numbers
    from corrow.same_events import require_same_events

    members = event_numbers.read(events)
    require_same_events(db, snapshot_id, pa.concat_tables(members), events, _ADVICE)
    return members


def _require_same_picks(db: Connection, snapshot_id: str, picked: Picked) -> None:
    from corrow.same_events import renumbering

    advice = "Repeat the search in its own snapshot. " + _ADVICE
    if picked.origin.dataset != db.dataset:
        raise InputError(
            f"the search's `events` are those of the dataset {picked.origin.dataset!r}. {advice}"
        )
    if cause := renumbering(db, snapshot_id, picked.origin.snapshot, [*map(int, picked)]):
        raise InputError(f"the search's `events` may be others here: {cause} {advice}")


def _is_table(events: Any) -> bool:
    if isinstance(events, Mapping):
        return any(str(key).endswith("event") for key in events)
    has_fields = getattr(events, "fields", None) or getattr(getattr(events, "dtype", None), "names", None)
    return isinstance(events, str | os.PathLike) or hasattr(events, "columns") or bool(has_fields)
