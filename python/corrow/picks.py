"""A search's `events`, given as a table."""

import os
from collections.abc import Mapping
from typing import Any

import pyarrow as pa

from corrow.wire import Json


def with_numbers(search: Json) -> Json:
    """The same search. If its `events` is a table, a result or a file, they become numbers by run."""
    events = search.get("events")
    if isinstance(getattr(events, "table", None), pa.Table):
        events = events.table  # type: ignore[union-attr]
    if not _is_table(events):
        return search
    import numpy as np

    from corrow import event_numbers
    from corrow.members import distinct

    named = distinct(pa.concat_tables(event_numbers.read(events)))
    runs, firsts = np.unique(named["run"].to_numpy(), return_index=True)
    numbers = np.split(named["event"].to_numpy(), firsts[1:])
    return search | {"events": {str(run): own.tolist() for run, own in zip(runs, numbers, strict=False)}}


def _is_table(events: Any) -> bool:
    if isinstance(events, Mapping):
        return any(str(key).endswith("event") for key in events)
    has_fields = getattr(events, "fields", None) or getattr(getattr(events, "dtype", None), "names", None)
    return isinstance(events, str | os.PathLike) or hasattr(events, "columns") or bool(has_fields)
