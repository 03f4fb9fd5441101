"""Lookup tables in CSV and Parquet files, with a row for each run or each cell.

The command line starts without NumPy, so none is used here.
"""

import math
from collections import Counter
from itertools import product
from pathlib import Path
from typing import Any

import pyarrow as pa

from corrow.errors import InputError
from corrow.wire import Json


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
    values = _numbers(rows, column or others[0], complete=False)
    if by_run:
        if not pa.types.is_integer(rows["run"].type):
            raise InputError(f"`run` holds {rows['run'].type}, and not whole numbers")
        return {"by": "run", "runs": _numbers(rows, "run"), "values": values}
    return {"by": by, **_cells(rows, axes, values)}


def _cells(rows: pa.Table, axes: list[str], values: list[Any]) -> Json:
    all_edges, cells = [], [0] * len(values)
    for axis in axes:
        lows, highs = _numbers(rows, f"{axis}_low"), _numbers(rows, f"{axis}_high")
        edges = sorted({*lows, *highs})
        index = {edge: number for number, edge in enumerate(edges)}
        for low, high in sorted(set(zip(lows, highs, strict=True))):
            if index[high] != index[low] + 1:
                raise InputError(f"the bin of {axis} from {low} to {high} is reversed, or overlaps another")
        cells = [cell * (len(edges) - 1) + index[low] for cell, low in zip(cells, lows, strict=True)]
        all_edges.append(edges)
    shape = [len(edges) - 1 for edges in all_edges]
    by_cell = dict(zip(cells, values, strict=True))
    if not len(values) == len(by_cell) == math.prod(shape):
        counts = Counter(cells)
        cell, corner = next(
            each for each in enumerate(product(*(edges[:-1] for edges in all_edges))) if counts[each[0]] != 1
        )
        place = ", ".join(f"{axis} = {edge}" for axis, edge in zip(axes, corner, strict=True))
        raise InputError(
            f"it has {counts[cell]} rows for the cell from {place}. Give it one, with NaN for no value"
        )
    return {"edges": all_edges, "values": nested([by_cell[cell] for cell in range(len(values))], shape)}


def nested(values: list[Any], shape: list[int]) -> list[Any]:
    """Lists of lists, of which the innermost hold `values` in order."""
    for length in reversed(shape[1:]):
        values = [values[start : start + length] for start in range(0, len(values), max(length, 1))]
    return values


def _numbers(rows: pa.Table, name: str, *, complete: bool = True) -> list[Any]:
    """Dates and times become nanoseconds since 1970."""
    column = rows[name]
    if pa.types.is_timestamp(column.type) or pa.types.is_date(column.type):
        column = column.cast(pa.timestamp("ns", "UTC")).cast(pa.int64())
    if not (pa.types.is_integer(column.type) or pa.types.is_floating(column.type)):
        raise InputError(f"`{name}` holds {column.type}, and not numbers")
    if complete and (row := column.is_null(nan_is_null=True).index(True).as_py()) >= 0:
        raise InputError(f"`{name}` has no value in row {row}, counting from 0")
    return list(column.to_pylist())
