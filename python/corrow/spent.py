"""Iterators and Arrow streams give their events once. A repeated write must not take what is left for all."""

from collections import deque
from collections.abc import Iterator, Mapping
from typing import Any
from weakref import WeakValueDictionary

import pyarrow as pa

from corrow.errors import InputError
from corrow.sources import rereadable

_spent: WeakValueDictionary[int, Any] = WeakValueDictionary()  # By id.
_spent_lately: deque[Any] = deque(maxlen=256)  # Those that take no weak reference, such as a `map`.


def read_once(events: Any) -> list[Any]:
    """As `rereadable`, but it refuses what an earlier call has read, whatever became of that call."""
    given = list(events) if isinstance(events, list | tuple) else [events]
    columns = [column for item in given if isinstance(item, Mapping) for column in item.values()]
    iterators = [item for item in (*given, *columns) if isinstance(item, Iterator | pa.RecordBatchReader)]
    for item in iterators:
        if _is_spent(item):
            raise _refusal(item)
    for item in iterators:
        _spend(item)
    items = rereadable(events)
    if isinstance(events, Iterator):
        return items
    # Another library's stream may start again each time. If it does not, it is now empty.
    for item, table in zip(given, items, strict=True):
        if table is not item and isinstance(table, pa.Table) and not isinstance(item, pa.RecordBatchReader):
            if table.num_rows:
                _spend(item)
            elif _is_spent(item):
                raise _refusal(item)
    return items


def _is_spent(item: Any) -> bool:
    return id(item) in _spent or any(item is other for other in _spent_lately.copy())


def _spend(item: Any) -> None:
    try:
        _spent[id(item)] = item
    except TypeError:
        _spent_lately.append(item)


def _refusal(item: Any) -> InputError:
    return InputError(
        f"an earlier call has used up this {type(item).__name__}, so there is nothing to load from it: "
        "make it anew, or give a table or a list of tables, which can be sent again"
    )
