"""HDF5 tables, and groups that hold one array for each column, through PyTables."""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pyarrow as pa

from corrow.errors import InputError
from corrow.extras import require
from corrow.sources.memory import from_numpy
from corrow.sources.source import ReadOptions, Source, choose_parts, rows_per_batch


def open_file(path: Path, part: str, options: ReadOptions) -> list[Source]:
    tables = require("tables", "hdf5")
    if not tables.is_hdf5_file(path):
        raise InputError("it is not an HDF5 file")
    with tables.open_file(path) as file:
        found = [table._v_pathname for table in file.walk_nodes(classname="Table")]
        found += sorted(
            {array._v_parent._v_pathname for array in file.walk_nodes(classname="Array") if array.shape}
        )
        chosen = choose_parts([name.strip("/") for name in found], part, "table")
        return [_source(path, file.get_node(f"/{name}"), options) for name in chosen]


def _source(path: Path, node: Any, options: ReadOptions) -> Source:
    where = node._v_pathname
    if hasattr(node, "colnames"):
        names, rows = options.choose(node.colnames), int(node.nrows)
    else:
        arrays = {array.name: array for array in node._f_iter_nodes("Array") if array.shape}
        names = options.choose(arrays)
        if len(lengths := {int(arrays[name].nrows) for name in names}) != 1:
            raise InputError(f"the arrays in {where} differ in length: choose the events' with --columns")
        rows = lengths.pop()
    sample = _read(node, names, 0, min(rows, 1))
    step = rows_per_batch(sample.nbytes, 1)

    def batches() -> Iterator[pa.RecordBatch]:
        with require("tables", "hdf5").open_file(path) as file:
            for start in range(0, rows, step):
                yield from _read(file.get_node(where), names, start, start + step).to_batches()

    return Source(f"{path}:{where}", sample.schema, rows, batches)


def _read(node: Any, names: list[str], start: int, end: int) -> pa.Table:
    if hasattr(node, "colnames"):
        rows = node.read(start, end)
        return from_numpy({name: rows[name] for name in names})
    return from_numpy({name: node[name][start:end] for name in names})
