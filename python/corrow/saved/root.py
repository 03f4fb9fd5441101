"""A flat ROOT TTree, such as `pairs` or `records`, for a C++ macro. The origin is the string `corrow`.

A TTree has no nulls. A null acts as NaN in a search, so a column that may have one becomes a double, and the
string `corrow_types` keeps its type. A null address is zeros, and a null record is empty.
"""

import json
from collections.abc import Callable, Iterable, Iterator
from itertools import chain
from pathlib import Path
from tempfile import TemporaryFile
from typing import Any

import numpy as np
import pyarrow as pa

from corrow.errors import InputError
from corrow.extras import require
from corrow.fetch import ADDRESS, record_bytes
from corrow.origin import ORIGIN_KEY, Origin
from corrow.sources.root import open_root

_TYPES_KEY = "corrow_types"
_BINS = "bins"  # The tree beside a TH1, TH2 or TH3.


def write(draft: Path, tables: Iterator[pa.Table], origin: Callable[[], str], histogram: Any = None) -> None:
    first = next(tables)
    if "raw" in first.column_names:
        _write_tree(draft, chain([first], tables), first.schema, [], origin)
        return
    # A branch's type is fixed at its start, and any later row may have a null. So the rows wait in a file.
    nears = _near_columns(Origin.from_json(origin()))
    integers = [field.name for field in first.schema if _lacks_nan(field.type)]
    with_nulls, too_long = {*nears}, set[str]()
    with TemporaryFile(dir=draft.parent) as waiting:
        with pa.ipc.new_stream(waiting, first.schema) as writer:
            for table in chain([first], tables):
                with_nulls |= {name for name in integers if table[name].null_count}
                too_long |= {name for name in integers if _as_doubles(table[name]) is None}
                writer.write_table(table.combine_chunks())
        waiting.seek(0)
        doubles = [name for name in integers if name in with_nulls - too_long]
        _write_tree(draft, pa.ipc.open_stream(waiting), first.schema, doubles, origin, histogram)


def _write_tree(
    draft: Path,
    parts: Iterable[Any],
    schema: pa.Schema,
    doubles: list[str],
    origin: Callable[[], str],
    histogram: Any = None,
) -> None:
    uproot = require("uproot", "root")
    has_records = "raw" in schema.names
    said = Origin.from_json(origin())
    name = "records" if has_records else _tree_name(said) if histogram is None else _BINS
    with (
        draft.open("r+b") as sink,
        uproot.recreate(sink, compression=None if has_records else uproot.ZLIB(1)) as file,
    ):
        types = {field.name: _branch_type(field.type) for field in schema}
        types |= dict.fromkeys(doubles, np.dtype(np.float64))
        tree = file.mktree(name, types)
        for part in parts:
            # uproot copies a basket several times, which is slow once malloc takes fresh pages for each.
            for batch in pa.table(part).to_batches():
                if batch.num_rows:
                    tree.extend(
                        {name: _branch(name, batch[name], name in doubles) for name in batch.schema.names}
                    )
        if histogram is not None:
            file["histogram"] = histogram
        file[ORIGIN_KEY] = origin()
        if doubles or _near_columns(said):
            file[_TYPES_KEY] = json.dumps({name: str(schema.field(name).type) for name in doubles})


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
        origin = Origin.from_json(str(file[ORIGIN_KEY]))
        branches = file[_BINS if _BINS in file else _tree_name(origin)].arrays(library="np")
        nears = _near_columns(origin)
        is_old = _TYPES_KEY not in file
        types = {} if is_old else json.loads(str(file[_TYPES_KEY]))
    for name, kind in types.items():
        branches[name] = pa.array(branches[name], from_pandas=True).cast(pa.type_for_alias(kind))
    for name in branches.keys() & nears.keys() - types.keys():
        branches[name] = _with_nulls(branches[name], branches.get(f"{nears[name]}_count"), is_old)
    return pa.table(
        {
            name: _addresses(values) if getattr(values, "ndim", 1) == 2 else values
            for name, values in branches.items()
        }
    )


def _tree_name(origin: Origin) -> str:
    return "pairs" if origin.output == "rows" else origin.output


def _near_columns(origin: Origin) -> dict[str, str]:
    """Those that are null where no event is picked, each with its near."""
    nears = {
        name: near for name, near in (origin.search.get("near") or {}).items() if name not in origin.named
    }
    return {f"{name}_{key}": name for name, near in nears.items() for key in near.get("columns") or ()}


def _lacks_nan(kind: pa.DataType) -> bool:
    return bool(pa.types.is_integer(kind) or kind == pa.bool_())


def _as_doubles(column: Any) -> Any:
    """None if that would lose digits."""
    try:
        return column.cast(pa.float64())
    except pa.ArrowInvalid:
        return None


def _branch_type(kind: pa.DataType) -> Any:
    if kind == pa.binary():
        return "var * uint8"
    if kind == pa.string():
        return "string"
    if kind == ADDRESS:
        return np.dtype((np.uint8, ADDRESS.byte_width))
    return pa.nulls(0, kind).to_numpy(zero_copy_only=False).dtype


def _branch(name: str, column: pa.Array, as_double: bool) -> Any:
    if column.type == pa.binary():
        awkward = require("awkward", "root")
        offsets, data = record_bytes(column)
        content = awkward.contents.NumpyArray(np.frombuffer(data, np.uint8))
        return awkward.Array(awkward.contents.ListOffsetArray(awkward.index.Index(offsets), content))
    if column.type == pa.string():
        return column.fill_null("").to_pylist()
    if column.type == ADDRESS:
        filled, width = column.fill_null(bytes(ADDRESS.byte_width)), ADDRESS.byte_width
        return np.frombuffer(filled.buffers()[1], (np.uint8, width), len(filled), filled.offset * width)
    numbers = _as_doubles(column) if as_double else column
    if numbers is None or (numbers.null_count and _lacks_nan(numbers.type)):
        raise InputError(
            f"a TTree has no nulls, so it can't hold `{name}`, which has nulls among its integers. "
            "Save a .parquet file, or leave it out of `columns`. For a near's time, keep `dt(prompt)` instead"
        )
    return numbers.to_numpy(zero_copy_only=False)


def _with_nulls(near: Any, count: Any, is_old: bool) -> Any:
    """Until 0.4.0, a null integer was written as the largest of its type."""
    if count is not None:
        return np.ma.array(near, mask=count == 0)
    return np.ma.masked_equal(near, np.iinfo(near.dtype).max) if is_old and near.dtype.kind in "iu" else near


def _addresses(rows: Any) -> pa.Array:
    validity = np.packbits(rows.any(axis=1), bitorder="little")
    return pa.Array.from_buffers(ADDRESS, len(rows), [pa.py_buffer(validity), pa.py_buffer(rows.tobytes())])
