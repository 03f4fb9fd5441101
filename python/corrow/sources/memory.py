"""Tables that are already in Python: Arrow, pandas, awkward, NumPy, Polars, or a dict of columns."""

from collections.abc import Mapping
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from corrow.errors import InputError
from corrow.extras import require
from corrow.sources.source import ReadOptions, Source


def open_table(events: Any, options: ReadOptions) -> Source:
    table = _to_arrow(events)
    if options.columns or options.skip:
        table = table.select(options.choose(table.column_names))
    return Source(
        f"the {type(events).__name__}", table.schema, table.num_rows, lambda: iter(table.to_batches())
    )


def drained(events: Any) -> Any:
    """The same events in a form that can be read twice, which an Arrow stream can't be."""
    is_stream = hasattr(events, "__arrow_c_stream__") and not hasattr(events, "shape")
    return pa.table(events) if is_stream else events


def from_numpy(columns: Mapping[str, NDArray[Any]]) -> pa.Table:
    return pa.table({name: _column(values) for name, values in columns.items()})


def from_awkward(array: Any) -> pa.Table:
    return require("awkward", "root").to_arrow_table(array, extensionarray=False)


def _to_arrow(events: Any) -> pa.Table:
    library = type(events).__module__.partition(".")[0]
    if isinstance(events, pa.Table):
        return events
    if library == "pandas" and hasattr(events, "columns"):
        return pa.Table.from_pandas(events, preserve_index=any(events.index.names))
    if library == "awkward":
        return from_awkward(events)
    if isinstance(events, np.ndarray) and events.dtype.names:
        return from_numpy({name: events[name] for name in events.dtype.names})
    if isinstance(events, dict) or hasattr(events, "__arrow_c_stream__"):
        return pa.table(events)
    raise InputError("events must be a path, an Arrow, pandas or awkward table, or a list of them")


def _column(values: NDArray[Any]) -> pa.Array:
    if values.dtype.names:
        return pa.StructArray.from_arrays(
            [_column(values[name]) for name in values.dtype.names], values.dtype.names
        )
    if values.ndim > 1:
        size = int(np.prod(values.shape[1:]))
        return pa.FixedSizeListArray.from_arrays(_column(values.reshape(-1)), size)
    if values.dtype.kind == "S":
        return pa.array(np.char.decode(values))
    mask = np.ascontiguousarray(np.ma.getmask(values)) if np.ma.is_masked(values) else None
    return pa.array(np.ascontiguousarray(values, values.dtype.newbyteorder("=")), mask=mask)
