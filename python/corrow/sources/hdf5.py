"""HDF5 tables, and groups that hold one array for each column, through PyTables."""

import pickle
from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from pathlib import Path
from typing import Any

import pyarrow as pa

from corrow.errors import InputError
from corrow.extras import require
from corrow.sources.memory import from_numpy
from corrow.sources.source import ReadOptions, Source, choose_parts, rows_per_batch

_reading: ContextVar[bool] = ContextVar("reading", default=False)


class _GuardedPickle:
    """PyTables unpickles any attribute that looks pickled, which runs code from the file, and has no option
    against it. This stands in for its `pickle`, and leaves such attributes as bytes, only during a load."""

    def __getattr__(self, name: str) -> Any:
        return getattr(pickle, name)

    def loads(self, value: bytes, **options: Any) -> Any:
        return value if _reading.get() else pickle.loads(value, **options)


@contextmanager
def _without_unpickling() -> Iterator[Any]:
    """Gives the module `tables`."""
    tables = require("tables", "hdf5")
    tables.attributeset.pickle = _GuardedPickle()
    token = _reading.set(True)
    try:
        yield tables
    finally:
        _reading.reset(token)


def open_file(path: Path, part: str, options: ReadOptions) -> list[Source]:
    if not require("tables", "hdf5").is_hdf5_file(path):
        raise InputError("it is not an HDF5 file")
    with _without_unpickling() as tables, tables.open_file(path) as file:
        found = [table._v_pathname for table in file.walk_nodes(classname="Table")]
        found += sorted(
            {array._v_parent._v_pathname for array in file.walk_nodes(classname="Array") if array.shape}
        )
        chosen = choose_parts([name.strip("/") for name in found], part, "table")
        return [_source(path, file.get_node(f"/{name}"), options) for name in chosen]


def _source(path: Path, node: Any, options: ReadOptions) -> Source:
    where = node._v_pathname
    _refuse_pandas_blocks(node, options)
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
        with _without_unpickling() as tables:
            file = tables.open_file(path)
        with file:
            for start in range(0, rows, step):
                with (
                    _without_unpickling()
                ):  # Not across a yield: the next batch may be read on another thread.
                    table = _read(file.get_node(where), names, start, start + step)
                yield from table.to_batches()

    return Source(f"{path}:{where}", sample.schema, rows, batches)


def _refuse_pandas_blocks(node: Any, options: ReadOptions) -> None:
    """pandas joins columns into blocks, and pickles a table's names."""
    names = node.colnames if hasattr(node, "colnames") else node._v_children
    if {"values_block_0", "block0_values"} & set(names) and not (
        options.columns or options.skip or any("block" in name for name in options.inputs())
    ):
        raise InputError(
            "pandas saved it without its columns' names in the table: save it with "
            "to_hdf(..., format='table', data_columns=True), or load the DataFrame in Python"
        )


def _read(node: Any, names: list[str], start: int, end: int) -> pa.Table:
    if hasattr(node, "colnames"):
        rows = node.read(start, end)
        return from_numpy({name: rows[name] for name in names})
    return from_numpy({name: node[name][start:end] for name in names})
