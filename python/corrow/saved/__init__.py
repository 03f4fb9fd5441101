"""Results and raw records as files, each with the search and snapshot that it came from."""

import os
from collections.abc import Callable, Iterator
from dataclasses import replace
from importlib import import_module
from pathlib import Path
from typing import Any

import pyarrow as pa

from corrow import seal
from corrow.atomic import PathLike, replacing
from corrow.errors import Error, InputError
from corrow.origin import ORIGIN_KEY, Origin

# Each module has `write(draft, tables, origin)`, `read_origin(path)` and `read_table(path)`.
# CSV, being two files, has `save(path, tables, origin)` for `write`.
# `write` gets at least one table, and calls `origin` for the last time when it has read them all.
# All but CSV have `read_draft(draft, addresses)`, which yields an unfinished file's records, unchecked.
_MODULES = {".parquet": "parquet", ".arrow": "arrow", ".root": "root", ".csv": "csv"}
_GROUP_BYTES = 32 << 20


def is_saved_result(path: PathLike) -> bool:
    return Path(path).suffix.lower() in _MODULES


def no_rows(schema: pa.Schema) -> pa.RecordBatch:
    return pa.RecordBatch.from_arrays([pa.nulls(0, field.type) for field in schema], schema=schema)


def save_table(path: PathLike, table: pa.Table, origin: Origin) -> None:
    save_result(path, iter(table.to_batches() or [no_rows(table.schema)]), lambda: origin)


def save_result(path: PathLike, batches: Iterator[pa.RecordBatch], origin: Callable[[], Origin]) -> None:
    """`batches` has at least one, perhaps without rows."""
    module = _module(path)
    batches, origin = _sealing(batches, origin)
    if _is_csv(path):
        module.save(Path(path), _groups(batches), lambda: origin().to_json())
        return
    with replacing(path) as draft:
        module.write(draft, _groups(batches), lambda: origin().to_json())


def _sealing(
    batches: Iterator[pa.RecordBatch], origin: Callable[[], Origin]
) -> tuple[Iterator[pa.RecordBatch], Callable[[], Origin]]:
    """The same, with a checksum of the rows that have come so far, unless the origin has its own."""
    so_far = origin()
    if so_far.numbers is not None:
        return batches, origin

    def summed() -> Iterator[pa.RecordBatch]:
        nonlocal so_far
        for batch in batches:
            if seal.has_numbers(so_far, batch.column_names):
                so_far = seal.sealed(so_far, batch)
            yield batch

    return summed(), lambda: replace(origin(), numbers=so_far.numbers)


def save_records_file(
    path: PathLike,
    addresses: pa.Array,
    described: Callable[[pa.Array], pa.Array],
    batches: Callable[[Iterator[pa.RecordBatch]], Iterator[pa.RecordBatch]],
    origin: Callable[[], Origin],
) -> None:
    """`batches` is given the first of the records, as far as an interrupted call had written them."""
    from corrow.saved.resume import Leftover

    if _is_csv(path):
        raise InputError(f"{path}: CSV can't hold raw records; use .parquet, .root or .arrow")
    module = _module(path)
    with replacing(path) as draft, Leftover(Path(path), draft) as leftover:
        salvaged = leftover.records(module.read_draft, addresses, described)
        module.write(draft, _groups(batches(salvaged)), lambda: origin().to_json())
        with draft.open("rb") as file:
            os.fsync(file.fileno())  # It can take minutes, and here an interruption keeps the draft.


def names_its_origin(path: PathLike) -> bool:
    return is_saved_result(path) and _read(path, "read_origin") is not None


def read_origin(path: PathLike) -> Origin:
    text = _read(path, "read_origin")
    if text is None:
        where = f"needs {Path(path).name}.json beside it, which names its" if _is_csv(path) else "names no"
        raise InputError(f"{path} is not a result that Corrow saved: it {where} search and snapshot")
    try:
        return Origin.from_json(text)
    except (ValueError, KeyError, TypeError):
        raise InputError(f"{path}: the search and snapshot that it names are damaged") from None


def file_of(name: PathLike) -> Path:
    """Without the TREE of FILE:TREE."""
    return Path(name if os.path.exists(name) else os.fspath(name).rpartition(":")[0])


def origin_of(rows: Any) -> Origin | None:
    """If they are a file or an Arrow table that names one."""
    if isinstance(rows, str | os.PathLike):
        path = file_of(rows)
        return read_origin(path) if path.is_file() and names_its_origin(path) else None
    is_arrow = isinstance(rows, pa.Table | pa.RecordBatch)
    text = (rows.schema.metadata or {}).get(ORIGIN_KEY.encode()) if is_arrow else None
    return Origin.from_json(text) if text else None


def read_table(path: PathLike) -> pa.Table:
    return _read(path, "read_table")


def _is_csv(path: PathLike) -> bool:
    return Path(path).suffix.lower() == ".csv"


def _read(path: PathLike, function: str) -> Any:
    read = getattr(_module(path), function)
    if not Path(path).is_file():
        raise InputError(f"there is no file {path}")
    try:
        return read(Path(path))
    except (Error, MemoryError):
        raise
    except Exception as error:
        raise InputError(f"can't read {path}: {error}") from error


def _module(path: PathLike) -> Any:
    if not is_saved_result(path):
        raise InputError(
            f"can't tell the format of {path} from its name: it should end in {', '.join(_MODULES)}"
        )
    return import_module(f"corrow.saved.{_MODULES[Path(path).suffix.lower()]}")


def _groups(batches: Iterator[pa.RecordBatch]) -> Iterator[pa.Table]:
    """Tables big enough to be a row group or a basket."""
    group: list[pa.RecordBatch] = []
    size = 0
    for batch in batches:
        if size >= _GROUP_BYTES and batch.num_rows:
            yield pa.Table.from_batches(group)
            group, size = [], 0
        group.append(batch)
        size += batch.nbytes
    yield pa.Table.from_batches(group)
