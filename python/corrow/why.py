"""What drops an event, or a pair, from a search."""

from collections.abc import Callable, Iterable, Mapping, Sequence, Set
from typing import Any

import numpy as np
import pyarrow as pa

from corrow import event_numbers, picks
from corrow.connection import Connection
from corrow.query import Query

REASON = pa.schema(
    {"step": pa.string(), "clause": pa.string(), "other_run": pa.uint32(), "other_event": pa.uint64()}
)
_AT_ONCE = 20_000

# Makes the search's query, given its option `events`.
Ask = Callable[[list[Sequence[int]]], Query]


def why(db: Connection, snapshot_id: str, ask: Ask, events: Any) -> pa.Table:
    """`events` is as in a search's scope. Of a result, the prompts are taken."""
    if isinstance(events, Mapping) and all(
        str(run).isdecimal() and isinstance(own, Iterable) for run, own in events.items()
    ):
        events = [(int(run), event) for run, own in events.items() for event in own]
    if isinstance(events, Set | zip):
        events = list(events)
    if isinstance(events, np.ndarray) and events.dtype.names is None:
        events = events.tolist()
    if not isinstance(events, list | tuple) or any(isinstance(each, Mapping) for each in events):
        events = keys_of(picks.members_of(db, snapshot_id, events)[0].select(["run", "event"]))
    found = reasons(ask, events)
    named = [
        pa.array([each[at] for each in events], field.type) for at, field in enumerate(event_numbers.SCHEMA)
    ]
    return pa.table(
        [*named, found["step"].is_null(), *found.columns], ["run", "event", "selected", *REASON.names]
    )


def keys_of(table: pa.Table) -> list[Sequence[int]]:
    return list(zip(*(column.to_pylist() for column in table.columns), strict=True))


def reasons(ask: Ask, keys: Sequence[Sequence[int]]) -> pa.Table:
    """A row for each key, whose `step` is null if it is selected."""
    rows: list[dict[str, Any]] = [{"step": "missing"}] * len(keys)
    for first in range(0, len(keys) or 1, _AT_ONCE):
        query = ask(list(keys[first : first + _AT_ONCE]))
        # A search that another node takes over sends some rows again.
        answers = [row for batch in query.batches(limited=False, hints=False) for row in batch.to_pylist()]
        known = [*query.report["reasons"], {}]
        for answer in answers:
            rows[first + answer["index"]] = known[answer["reason"]] | answer
    return pa.Table.from_pylist(rows, REASON)
