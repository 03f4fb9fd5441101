"""Events from files and from Python, as Arrow batches that the cluster accepts."""

import os
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import replace
from functools import partial
from importlib import import_module
from pathlib import Path
from typing import Any

import pyarrow as pa

from corrow.digits import float_loses
from corrow.errors import Error, InputError
from corrow.sources import memory
from corrow.sources.columns import to_events, with_small_offsets
from corrow.sources.faults import cause_of, reading_column
from corrow.sources.in_place import is_in_place, with_pointers
from corrow.sources.meanings import objection, stated_of
from corrow.sources.narrow_floats import BITS_OF
from corrow.sources.source import (
    BATCH_BYTES,
    COMPRESSIONS,
    ReadOptions,
    Source,
    Steps,
    WidenedError,
)
from corrow.sources.values import library_of

__all__ = [
    "ReadOptions",
    "Source",
    "Steps",
    "WidenedError",
    "common_schema",
    "fit",
    "open_events",
    "rereadable",
]

# Each module has `open_file(path, part, options) -> list[Source]`.
_MODULES = {
    "arrow": (".parquet", ".pq", ".arrow", ".arrows", ".feather", ".ipc"),
    "root": (".root",),
    "hdf5": (".h5", ".hdf5", ".hdf", ".he5", ".lh5"),
    "csv": (".csv", ".tsv", ".txt", ".dat", *COMPRESSIONS),
}
_MOST_ROWS = 1 << 20  # Converted at once.


def rereadable(events: Any) -> list[Any]:
    """The paths and tables in `events`, so that they can be opened more than once."""
    if isinstance(events, Iterator):  # It may fill one buffer again for each table.
        events = [*map(memory.detached, events)]
    items = events if isinstance(events, list | tuple) else [events]
    with _reading("the stream"):
        return [memory.drained(item) for item in items]


def open_events(events: Any, options: ReadOptions) -> list[Source]:
    """Opens a path (`FILE[:TREE]`), a table, or a list of them."""
    sources = [source for item in rereadable(events) for source in _open(item, options)]
    prepared = [_prepared(sources, index, options) for index in range(len(sources))]
    _check_meanings(sources, options)
    return prepared


def common_schema(sources: Sequence[Source]) -> pa.Schema:
    """A schema that holds the values of all `sources`, which must have the same columns."""
    first = sources[0]
    for other in sources[1:]:
        if different := set(first.schema.names) ^ set(other.schema.names):
            raise InputError(
                f"{first.name} and {other.name} hold one run, but only one has {min(different)!r}"
            )
    with _reading("the files"):
        schema = pa.unify_schemas([source.schema for source in sources], promote_options="permissive")
    # Beside a float32, Arrow would make that of a decimal too.
    decimals = {
        field.name for source in sources for field in source.schema if pa.types.is_decimal(field.type)
    }

    def sent(field: pa.Field) -> pa.Field:
        if field.name in decimals and pa.types.is_floating(field.type):
            return field.with_type(pa.float64())
        return field.with_type(pa.float32()) if pa.types.is_float16(field.type) else field

    return pa.schema(map(sent, schema), schema.metadata)


def fit(batch: pa.RecordBatch, schema: pa.Schema, steps: Steps = ()) -> pa.RecordBatch:
    """`steps` say what the columns are for."""
    if batch.schema == schema:
        return batch
    options = ReadOptions.of(steps)

    def cast(field: pa.Field) -> pa.Array:
        if field.name.startswith(BITS_OF):
            own = batch[field.name.removeprefix(BITS_OF)].type
            bits = own.bit_width if pa.types.is_floating(own) else 64
            return pa.repeat(pa.scalar(bits, field.type), len(batch))
        with reading_column(field.name):
            column = batch[field.name]
            if pa.types.is_decimal(column.type) and pa.types.is_floating(field.type):
                if field.name in options.time_inputs():
                    _refuse_lost_nanoseconds(column)
                return column.cast(pa.string()).cast(field.type)  # Only Arrow's parser rounds to the nearest.
            if (
                pa.types.is_integer(column.type)
                and pa.types.is_decimal(field.type)
                and options.kept_as_read(field.name)
            ):
                column.cast(pa.float64())  # That is how it will be stored, and this fails rather than round.
            return column.cast(field.type)

    with _reading("the files, whose columns differ in type"):
        return pa.record_batch([*map(cast, schema)], schema=schema)


def _refuse_lost_nanoseconds(decimals: pa.Array) -> None:
    for value in decimals.drop_null().to_pylist():
        if float_loses(value):
            raise InputError(
                f"another file has it as a float, which would round {value.normalize():f}: give them one type"
            )


def _open(item: Any, options: ReadOptions) -> list[Source]:
    if not isinstance(item, str | os.PathLike):
        with _reading(f"the {type(item).__name__}"):
            if library_of(item) == "h5py":
                return [import_module("corrow.sources.hdf5").open_node(item, options)]
            return [memory.open_table(item, options)]
    path, part = _split(os.fspath(item))
    module = _module_of(path.suffix)
    if module is None:
        known = ", ".join(suffixes[0] for suffixes in _MODULES.values())
        raise InputError(f"can't tell the format of {path} from its name: it should end in {known} or .arrow")
    if path.suffix.lower() in COMPRESSIONS and _module_of(inner := Path(path.stem).suffix) not in (
        None,
        "csv",
    ):
        raise InputError(f"{path} is a compressed {inner} file: unpack it first")
    if part and module not in ("root", "hdf5"):
        raise InputError(f"{path} has no parts, so leave out ':{part}'")
    with _reading(str(path)):
        opened = _version(path)
        sources = import_module(f"corrow.sources.{module}").open_file(path, part, options)
    return [replace(source, batches=partial(_while_unchanged, source, path, opened)) for source in sources]


def _version(path: Path) -> tuple[int, ...]:
    status = path.stat()
    return status.st_ino, status.st_size, status.st_mtime_ns


def _while_unchanged(source: Source, path: Path, opened: tuple[int, ...]) -> Iterator[pa.RecordBatch]:
    """A reader opens its file again for each try, and applies the first opening's header and row count."""

    def check() -> None:
        if _version(path) != opened:
            raise InputError("it changed during the load: load it again, once its writer has finished")

    check()
    try:
        yield from source.batches()
    except Exception:
        check()
        raise
    check()


def _module_of(suffix: str) -> str | None:
    return next((name for name, suffixes in _MODULES.items() if suffix.lower() in suffixes), None)


def _split(name: str) -> tuple[Path, str]:
    """A file whose own name has a colon comes first."""
    file, _, part = name.rpartition(":")
    if Path(name).is_file():
        return Path(name), ""
    if file and Path(file).is_file():
        return Path(file), part
    raise InputError(
        f"{name} is a folder: name its files" if Path(name).is_dir() else f"there is no file {name}"
    )


def _prepared(sources: Sequence[Source], index: int, options: ReadOptions) -> Source:
    source = sources[index]

    def remarked() -> object:
        return source.remarks.units(), source.remarks.clock, source.remarks.zone, source.remarks.origin

    at_first = remarked()

    def batches() -> Iterator[pa.RecordBatch]:
        with _reading(source.name):
            for batch in source.batches():
                for first in range(0, batch.num_rows, _MOST_ROWS):
                    events = to_events(batch.slice(first, _MOST_ROWS), index, options, {})
                    for some in with_pointers(events, options):
                        yield from map(with_small_offsets, _pieces(some))
        if at_first != remarked():
            _check_meanings(sources, options)  # A comment may stand anywhere.

    with _reading(source.name):
        nothing = pa.RecordBatch.from_arrays(
            [pa.nulls(0, kind) for kind in source.schema.types], schema=source.schema
        )
        nothing = to_events(nothing, index, options, source.unreadable)
        schema = with_small_offsets(next(with_pointers(nothing, options))).schema
    stated = {name: own for name, _, own in stated_of(source)}
    return replace(
        source,
        schema=schema,
        batches=batches,
        unreadable={},
        stated=stated,
        has_pointers=is_in_place(nothing.schema),
    )


def _check_meanings(sources: Sequence[Source], options: ReadOptions) -> None:
    if options.are_events and (found := objection(sources, options)):
        with _reading(sources[found[0]].name):
            raise found[1]


def _pieces(batch: pa.RecordBatch) -> Iterator[pa.RecordBatch]:
    if batch.num_rows > 1 and batch.nbytes > 2 * BATCH_BYTES:
        yield from _pieces(batch.slice(0, batch.num_rows // 2))
        yield from _pieces(batch.slice(batch.num_rows // 2))
    elif batch.num_rows:
        yield batch


@contextmanager
def _reading(name: str) -> Iterator[None]:
    """The libraries raise all kinds of errors for a damaged file; none must pass for the network's."""
    try:
        yield
    except InputError as error:
        error.args = (f"{name}: {error}",)
        raise
    except (Error, MemoryError):
        raise
    except Exception as error:
        raise InputError(f"can't read {name}: {cause_of(error)}") from error
