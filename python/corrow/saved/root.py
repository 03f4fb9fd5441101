"""A flat ROOT TTree, such as `pairs` or `records`, for a C++ macro. The origin is the string `corrow`.

A TTree has no nulls: they become NaN in floats, the type's largest value in integers, false, an address of
zeros, and an empty record. An integer 0 would pass for a measurement, such as a muon at the very same time.
"""

from collections.abc import Callable, Iterator
from itertools import chain
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa

from corrow.errors import InputError
from corrow.extras import require
from corrow.fetch import ADDRESS, record_bytes
from corrow.origin import ORIGIN_KEY, Origin
from corrow.sources.root import open_root


def write(draft: Path, _path: Path, tables: Iterator[pa.Table], origin: Callable[[], str]) -> None:
    uproot = require("uproot", "root")
    first = next(tables)
    has_records = "raw" in first.column_names
    output = Origin.from_json(origin()).output
    with (
        draft.open("r+b") as sink,
        uproot.recreate(sink, compression=None if has_records else uproot.ZLIB(1)) as file,
    ):
        types = {field.name: _branch_type(field.type) for field in first.schema}
        tree = file.mktree("records" if has_records else "pairs" if output == "rows" else output, types)
        for table in chain([first], tables):
            # uproot copies a basket several times, which is slow once malloc takes fresh pages for each.
            for batch in (table if has_records else table.combine_chunks()).to_batches():
                if batch.num_rows:
                    tree.extend({name: _branch(batch[name]) for name in batch.schema.names})
        file[ORIGIN_KEY] = origin()


def read_draft(draft: Path, _addresses: pa.Array) -> Iterator[pa.Array]:
    with open_root(draft) as file:
        branch = file["records"]["raw"]
        for basket in map(branch.basket, range(branch.num_baskets)):
            offsets = basket.byte_offsets.astype(np.int32)
            buffers = [None, pa.py_buffer(offsets), pa.py_buffer(basket.data)]
            records = pa.Array.from_buffers(pa.binary(), len(offsets) - 1, buffers)
            records.validate(full=True)
            yield records


def read_origin(path: Path) -> str | None:
    with open_root(path) as file:
        return str(file[ORIGIN_KEY]) if ORIGIN_KEY in file else None


def read_table(path: Path) -> pa.Table:
    with open_root(path) as file:
        if "records" in file:
            raise InputError(f"{path} holds fetched records, not pairs: give the file that the search saved")
        branches = file["pairs"].arrays(library="np")
        nears = Origin.from_json(str(file[ORIGIN_KEY])).search.get("near") or {}
    for name, near in nears.items():
        for column in branches.keys() & {f"{name}_{key}" for key in near.get("columns") or ()}:
            branches[column] = _with_nulls(branches[column], branches.get(f"{name}_count"))
    return pa.table(
        {name: _addresses(values) if values.ndim == 2 else values for name, values in branches.items()}
    )


def _branch_type(kind: pa.DataType) -> Any:
    if kind == pa.binary():
        return "var * uint8"
    if kind == pa.string():
        return "string"
    if kind == ADDRESS:
        return np.dtype((np.uint8, ADDRESS.byte_width))
    return pa.nulls(0, kind).to_numpy(zero_copy_only=False).dtype


def _branch(column: pa.Array) -> Any:
    if column.type == pa.binary():
        awkward = require("awkward", "root")
        offsets, data = record_bytes(column)
        content = awkward.contents.NumpyArray(np.frombuffer(data, np.uint8))
        return awkward.Array(awkward.contents.ListOffsetArray(awkward.index.Index(offsets), content))
    if column.type == pa.string():
        return column.to_pylist()
    if column.type == ADDRESS:
        filled, width = column.fill_null(bytes(ADDRESS.byte_width)), ADDRESS.byte_width
        return np.frombuffer(filled.buffers()[1], (np.uint8, width), len(filled), filled.offset * width)
    if column.null_count and not pa.types.is_floating(column.type):
        column = column.fill_null(
            False if column.type == pa.bool_() else np.iinfo(_branch_type(column.type)).max
        )
    return column.to_numpy(zero_copy_only=False)


def _with_nulls(near: Any, count: Any) -> Any:
    """If the search's `columns` left out the count, only an integer's nulls can be told from its values."""
    if count is not None:
        return np.ma.array(near, mask=count == 0)
    return np.ma.masked_equal(near, np.iinfo(near.dtype).max) if near.dtype.kind in "iu" else near


def _addresses(rows: Any) -> pa.Array:
    validity = np.packbits(rows.any(axis=1), bitorder="little")
    return pa.Array.from_buffers(ADDRESS, len(rows), [pa.py_buffer(validity), pa.py_buffer(rows.tobytes())])
