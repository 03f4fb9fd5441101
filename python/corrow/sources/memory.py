"""Tables that are already in Python: Arrow, pandas, awkward, NumPy, Polars, or a dict of columns."""

import math
from collections.abc import Mapping
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from corrow.errors import InputError
from corrow.extras import require
from corrow.sources.faults import try_each
from corrow.sources.source import ReadOptions, Source


def open_table(events: Any, options: ReadOptions) -> Source:
    unreadable: dict[str, str] = {}
    if isinstance(events, pa.Table | pa.RecordBatch):
        table = pa.table(events).select(options.choose(events.column_names))
    else:
        named = _columns(events)
        columns = dict(named)
        arrays, unreadable = try_each(
            options.choose(name for name, _ in named), lambda name: to_arrow(columns[name])
        )
        table = pa.table(arrays)
    return Source(
        f"the {type(events).__name__}",
        table.schema,
        table.num_rows,
        lambda: iter(table.to_batches()),
        unreadable,
    )


def drained(events: Any) -> Any:
    """The same events in a form that can be read twice, which an Arrow stream can't be."""
    is_stream = hasattr(events, "__arrow_c_stream__") and not hasattr(events, "shape")
    return pa.table(events) if is_stream else events


def from_numpy(values: NDArray[Any]) -> pa.Array:
    if values.ndim > 1:
        return pa.FixedSizeListArray.from_arrays(from_numpy(values.reshape(-1)), math.prod(values.shape[1:]))
    if names := values.dtype.names:
        return pa.StructArray.from_arrays([from_numpy(values[name]) for name in names], names)
    mask = np.ascontiguousarray(np.ma.getmask(values)) if np.ma.is_masked(values) else None
    native = np.ascontiguousarray(values, None if values.dtype.isnative else values.dtype.newbyteorder("="))
    if values.dtype.kind in "SV":  # Left to itself, Arrow ends each at its first zero.
        return pa.array(native.view(f"S{values.itemsize}"), pa.binary(values.itemsize), mask)
    return pa.array(native, mask=mask)


def from_awkward(array: Any) -> pa.Array:
    return require("awkward", "root").to_arrow(array, extensionarray=False)


def _library(value: Any) -> str:
    return str(type(value).__module__.partition(".")[0])


def _columns(events: Any) -> list[tuple[str, Any]]:
    """Not yet converted, so that one which is skipped can't fail the load."""
    library = _library(events)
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


def to_arrow(values: Any) -> pa.Array | pa.ChunkedArray:
    if isinstance(values, pa.Array | pa.ChunkedArray):
        return values
    if isinstance(values, np.ndarray) and values.ndim:
        return from_numpy(values)
    library = _library(values)
    if library == "awkward":
        return from_awkward(values)
    if library == "polars":
        if values.dtype.is_object():  # Polars would give their addresses.
            raise InputError("it holds Python objects")
        return pa.chunked_array(values)
    if isinstance(values, str | bytes) or np.isscalar(values):
        raise InputError("it is one value, and a column has one for each event")
    return pa.array(values)
