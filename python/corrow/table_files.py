"""Lookup tables in CSV and Parquet files, with a row for each run or each cell."""

from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from corrow.errors import InputError
from corrow.wire import Json

_MOST_CELLS = 1 << 20


def read_table(name: str, table: Json) -> Json:
    """The same table with its content in place of `file` and `column`."""
    rest = dict(table)
    path, column = rest.pop("file"), rest.pop("column", None)
    try:
        if given := rest.keys() & {"values", "runs", "edges"}:
            raise InputError(f"the file gives the `{given.pop()}`, so leave that key out")
        return rest | _content(_read(Path(path)), name, rest.get("by"), column)
    except (InputError, OSError, TypeError, pa.ArrowException) as error:
        raise InputError(f"tables.{name}: {path}: {error}") from None


def _read(path: Path) -> pa.Table:
    if not path.is_file():
        raise InputError("there is no such file")
    if path.suffix.lower() == ".csv":
        from pyarrow import csv

        rows = csv.read_csv(path)
    elif path.suffix.lower() == ".parquet":
        from pyarrow import parquet

        rows = parquet.ParquetFile(path).read()
    else:
        raise InputError("a table's file must end in .csv or .parquet")
    rows = rows.rename_columns([name.strip() for name in rows.column_names])
    if len(set(rows.column_names)) < rows.num_columns or not rows.num_rows:
        raise InputError("it must have rows, and a name of its own for each column")
    return rows


def _content(rows: pa.Table, name: str, by: Any, column: str | None) -> Json:
    # Those that pandas writes for its index are no data.
    names = [each for each in rows.column_names if each and not each.startswith("__index_level_")]
    if by is None:
        by = [each.removesuffix("_low") for each in names if each.endswith("_low")] or "run"
    axes = [by] if isinstance(by, str) else list(by)
    by_run = axes == ["run"] and "run_low" not in names
    keys = ["run"] if by_run else [f"{axis}_{end}" for axis in axes for end in ("low", "high")]
    if missing := [key for key in [*keys, column] if key is not None and key not in names]:
        raise InputError(f"it has no column `{missing[0]}`, only {', '.join(names)}")
    others = [each for each in names if each not in keys]
    column = column or next((each for each in (name, "value") if each in others), None)
    if column is None and len(others) != 1:
        raise InputError(f"name the column of values with `column`. It has {', '.join(names)}")
    values = _numbers(rows, column or others[0], complete=False).astype(np.float64)
    if by_run:
        if not pa.types.is_integer(rows["run"].type):
            raise InputError(f"`run` holds {rows['run'].type}, and not whole numbers")
        return {"by": "run", "runs": _numbers(rows, "run"), "values": values}
    return {"by": by, **_cells(rows, axes, values)}


def _cells(rows: pa.Table, axes: list[str], values: NDArray[np.float64]) -> Json:
    all_edges, bins = [], []
    for axis in axes:
        low, high = _numbers(rows, f"{axis}_low"), _numbers(rows, f"{axis}_high")
        edges = np.unique(np.concatenate([low, high]))
        bins.append(np.searchsorted(edges, low))
        if (bad := np.flatnonzero(np.searchsorted(edges, high) != bins[-1] + 1)).size:
            raise InputError(
                f"the bin of {axis} from {low[bad[0]]} to {high[bad[0]]} is reversed, or overlaps another"
            )
        all_edges.append(edges)
    shape = [len(edges) - 1 for edges in all_edges]
    if np.prod(shape, dtype=float) > _MOST_CELLS:
        raise InputError(f"its edges make over {_MOST_CELLS:,} cells")
    cells = np.ravel_multi_index(bins, shape)
    counts = np.bincount(cells, minlength=int(np.prod(shape)))
    if (bad := np.flatnonzero(counts != 1)).size:
        place = zip(axes, all_edges, np.unravel_index(bad[0], shape), strict=True)
        corner = ", ".join(f"{axis} = {edges[index]}" for axis, edges, index in place)
        raise InputError(
            f"it has {counts[bad[0]]} rows for the cell from {corner}. Give it one, with NaN for no value"
        )
    ordered = np.empty(len(values))
    ordered[cells] = values
    return {"edges": [edges.tolist() for edges in all_edges], "values": ordered.reshape(shape)}


def _numbers(rows: pa.Table, name: str, *, complete: bool = True) -> NDArray[Any]:
    """Dates and times become nanoseconds since 1970."""
    column = rows[name]
    if complete and column.null_count:
        raise InputError(f"`{name}` has no value in row {column.is_null().index(True)}, counting from 0")
    if pa.types.is_timestamp(column.type) or pa.types.is_date(column.type):
        column = column.cast(pa.timestamp("ns", "UTC")).cast(pa.int64())
    if not (pa.types.is_integer(column.type) or pa.types.is_floating(column.type)):
        raise InputError(f"`{name}` holds {column.type}, and not numbers")
    return np.asarray(column.to_numpy())
