"""Tables that are already in Python: Arrow, pandas, awkward, NumPy, Polars, or a dict of columns."""

from collections.abc import Iterator, Mapping
from copy import copy, deepcopy
from itertools import pairwise
from typing import Any

import numpy as np
import pyarrow as pa

from corrow.errors import InputError
from corrow.extras import require
from corrow.sources.faults import try_each
from corrow.sources.metadata import notes_of, with_metadata
from corrow.sources.source import ReadOptions, Source
from corrow.sources.values import library_of, to_arrow


class _Frame(dict[str, Any]):
    """A table's columns, apart from the table."""

    notes: dict[str, dict[str, str]]  # As `_notes` gives them.

    @staticmethod
    def of(columns: Mapping[Any, Any], events: Any) -> "_Frame":
        frame = _Frame(columns)
        frame.notes = _notes(events)
        return frame


def open_table(events: Any, options: ReadOptions) -> Source:
    unreadable: dict[str, str] = {}
    if isinstance(events, pa.Table | pa.RecordBatch):
        names = events.column_names
        table = pa.table(events).select(options.choose(names))
    else:
        named = _columns(events)
        columns = dict(named)
        names = [name for name, _ in named]
        chosen = options.choose(names)
        _refuse_other_labels({name: columns[name] for name in chosen})
        arrays, unreadable = try_each(chosen, lambda name: to_arrow(columns[name]))
        notes = _notes(events)
        table = pa.table(arrays)
        fields = (field.with_metadata(notes.get(field.name, {})) for field in table.schema)
        table = pa.table(table.columns, schema=pa.schema(fields, notes[""] or None))
    name = f"the {type(events).__name__}"
    return with_metadata(
        Source(name, table.schema, table.num_rows, lambda: iter(table.to_batches()), unreadable)
    )


def drained(events: Any) -> Any:
    """The same events in a form that can be read twice, which an Arrow stream can't be."""
    if library_of(events) == "h5py" or isinstance(events, _Frame):
        return events
    if isinstance(events, Mapping):
        columns = {name: list(each) if isinstance(each, Iterator) else each for name, each in events.items()}
        return _Frame.of(columns, events) if notes_of(events) else columns
    is_stream = hasattr(events, "__arrow_c_stream__") and not hasattr(events, "shape")
    if not is_stream:
        return events
    reader = pa.RecordBatchReader.from_stream(events)
    return pa.Table.from_batches(map(detached, reader), reader.schema)


def detached(value: Any) -> Any:
    """A table, column or cell that shares no memory with this one. `deepcopy` copies all behind a slice."""
    if isinstance(value, pa.Table | pa.RecordBatch):
        return type(value).from_arrays([*map(detached, value.columns)], schema=value.schema)
    if isinstance(value, pa.ChunkedArray):
        return pa.chunked_array([*map(detached, value.chunks)], value.type)
    if isinstance(value, pa.Array):
        return pa.concat_arrays([value])
    if library_of(value) == "h5py":
        return value
    if isinstance(value, Mapping):
        items = {key: detached(item) for key, item in value.items()}
        return _Frame.of(items, value) if isinstance(value, _Frame) or notes_of(value) else items
    if isinstance(value, list | tuple):
        return [*map(detached, value)]
    if isinstance(value, bytearray | memoryview):
        return bytes(value)
    library = library_of(value)
    if library == "awkward":
        return deepcopy(require("awkward", "root").to_packed(value))
    if library in ("pandas", "polars") and hasattr(value, "columns"):
        columns = _columns(value)
        if len(dict(columns)) < len(columns):
            return value
        return _Frame.of(detached(dict(columns)), value)
    if library == "polars" and hasattr(value, "dtype"):
        return value if value.dtype.is_object() else detached(to_arrow(value))
    if library == "pandas" and hasattr(value, "array"):
        return _detached_series(value)
    own = copy(value) if hasattr(value, "__copy__") else value
    if isinstance(own, np.ndarray) and own.dtype == object and own.ndim:
        cells = np.ma.getdata(own)
        cells[...] = np.frompyfunc(detached, 1, 1)(cells)
    return own


def _notes(events: Any) -> dict[str, dict[str, str]]:
    """Each column's metadata, and under "" the table's."""
    if isinstance(events, _Frame):
        return events.notes
    # The columns of a frame only repeat the frame's.
    columns = _columns(events) if isinstance(events, Mapping) or library_of(events) == "awkward" else ()
    return {name: notes_of(column) for name, column in columns} | {"": notes_of(events)}


def _detached_series(values: Any) -> Any:
    """pandas' own copy shares Arrow's memory, and the objects in its cells."""
    if values.dtype != object and not hasattr(values.dtype, "pyarrow_dtype"):
        return values.copy(deep=True)
    own = detached(values.to_numpy() if values.dtype == object else pa.array(values))
    return require("pandas", "pandas").Series(own, getattr(values, "index", None), values.dtype)


def _columns(events: Any) -> list[tuple[str, Any]]:
    """Not yet converted, so that one which is skipped can't fail the load."""
    library = library_of(events)
    if isinstance(events, Mapping):
        return [(str(name), values) for name, values in events.items()]
    if library == "pandas" and hasattr(events, "columns"):
        return _pandas_columns(events)
    if library == "polars" and hasattr(events, "get_columns"):
        return [(column.name, column) for column in events.get_columns()]
    if library == "awkward" and events.fields:
        return [(name, events[name]) for name in events.fields]
    if isinstance(events, np.ndarray) and events.dtype.names:
        return [(name, events[name]) for name in events.dtype.names]
    if hasattr(events, "__arrow_c_stream__"):
        table = pa.table(events)
        return list(zip(table.column_names, table.columns, strict=True))
    raise InputError("events must be a path, an Arrow, pandas or awkward table, or a list of them")


def _pandas_columns(frame: Any) -> list[tuple[str, Any]]:
    """An index counts if it has a name."""
    columns = [(str(name), values) for name, values in frame.items()]
    for level, name in enumerate(frame.index.names if any(frame.index.names) else ()):
        own = name is not None and name not in frame.columns
        columns.append(
            (str(name) if own else f"__index_level_{level}__", frame.index.get_level_values(level))
        )
    return columns


def _refuse_other_labels(columns: Mapping[str, Any]) -> None:
    """Columns load by position, so those whose rows have labels must have the same, in the same order."""
    labelled: dict[str, Any] = {
        name: list(values) if isinstance(values, Mapping) else values.index
        for name, values in columns.items()
        if isinstance(values, Mapping) or (library_of(values) == "pandas" and hasattr(values, "index"))
    }
    for (name, labels), (other, others) in pairwise(labelled.items()):
        both_pandas = hasattr(labels, "equals") and hasattr(others, "equals")
        if not (labels.equals(others) if both_pandas else list(labels) == list(others)):
            raise InputError(
                f"the rows of {name!r} and {other!r} have different indexes. To line them up by index, "
                "load pandas.DataFrame(columns); to go by position, give each Series' to_numpy()"
            )
