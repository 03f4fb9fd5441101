"""From the columns `raw_file`, `raw_offset`, `raw_length` and `raw_crc32` to pointers in `raw`."""

from collections.abc import Iterator

import numpy as np
import pyarrow as pa
from pyarrow import types

from corrow import crc, pointers, raw_files
from corrow.errors import InputError
from corrow.sources.source import ReadOptions


def is_in_place(schema: pa.Schema) -> bool:
    """Of what `to_events` gives. Beside a `raw_file` of integers, the others are ordinary columns too."""
    return "raw_file" in schema.names and schema.field("raw_file").type == pa.large_string()


def with_pointers(events: pa.RecordBatch, options: ReadOptions) -> Iterator[pa.RecordBatch]:
    """Yields at least one batch."""
    if not is_in_place(events.schema):
        yield events
        return
    columns = _checked(events, options)
    others = events.drop_columns([name for name in columns.schema.names if name in events.schema.names])
    if not len(events) or ("raw_crc32" in events.schema.names and not _must_be_read(columns, options)):
        yield others.append_column("raw", pointers.packed(columns))
        return
    assert options.roots is not None
    try:
        for some in raw_files.with_checksums(options.roots, columns):
            yield others[: len(some)].append_column("raw", pointers.packed(some))
            others = others[len(some) :]
    except InputError as error:
        if "raw_crc32" in events.schema.names:
            error.args = (f"raw_crc32 does not tell these records apart, so they must be read: {error}",)
        raise


def _must_be_read(columns: pa.RecordBatch, options: ReadOptions) -> bool:
    """Whether the given CRC-32s may be blind to the records.

    Two may be equal by chance, but not three. Those records may be the same, so a loader who has no root to
    read them by is believed.
    """
    crcs, lengths = (columns[name].to_numpy().astype(np.uint64) for name in ("raw_crc32", "raw_length"))
    if (crcs == crc.OF_OWN_CRC).any():
        return True
    both = np.sort((lengths << 32 | crcs)[lengths > 0])
    roots = {pointers.root_and_path(name)[0] for name in columns["raw_file"].unique().drop_null().to_pylist()}
    assert options.roots is not None
    return roots <= options.roots.places.keys() and (
        bool((both[2:] == both[:-2]).any()) or raw_files.hold_own_checksums(options.roots, columns)
    )


def _checked(events: pa.RecordBatch, options: ReadOptions) -> pa.RecordBatch:
    """As `pointers.unpacked` gives them."""
    import pyarrow.compute as pc

    given = events.schema.names
    if used := (options.inputs() | options.outputs()) & {*pointers.COLUMNS.names}:
        raise InputError(f"`set` can neither make nor use {min(used)}, which says where a raw record lies")
    if lacking := {"raw_offset", "raw_length"} - {*given}:
        raise InputError(f"it has raw_file, so it needs {' and '.join(sorted(lacking))} too")
    names = pc.utf8_trim(events["raw_file"], "\0 ")
    names = pc.if_else(pc.equal(names, ""), None, names)  # ROOT and HDF5 have no nulls.
    for name in pc.unique(names).drop_null().to_pylist():
        pointers.root_and_path(name)
    raw = events["raw"] if "raw" in given else pa.nulls(len(events), pa.binary())
    raw = pc.if_else(pc.and_(names.is_valid(), pc.equal(pc.binary_length(raw), 0)), None, raw)
    if len(both := names.filter(raw.is_valid()).drop_null()):
        raise InputError(f"an event has both `raw` and the raw_file {both[0].as_py()!r}: --skip one of them")
    if pointers.found(raw).any():
        raise InputError("a raw record starts with the mark of a pointer")
    columns = {"raw": raw, "raw_file": names, "raw_crc32": pa.nulls(len(events), pa.uint32())}
    columns[pointers.DIGEST.name] = pa.nulls(len(events), pointers.DIGEST.type)
    numbers = {field: _numbers(field, events[field], names) for field in pointers.MOST if field in given}
    return pa.record_batch(columns | numbers)


def _numbers(field: str, column: pa.Array, names: pa.Array) -> pa.Array:
    """pandas makes doubles of integers that have nulls among them."""
    if not (types.is_integer(column.type) or column.type == pa.float64()):
        raise InputError(f"{field} holds {column.type}, and must hold integers")
    has_name = names.is_valid().to_numpy(zero_copy_only=False)
    values = np.where(has_name, column.fill_null(0).to_numpy(), 0)
    most = min(pointers.MOST[field], 2**53 - 1) if column.type == pa.float64() else pointers.MOST[field]
    good = (values >= 0) & (values <= most) & (values == np.floor(values) if values.dtype == float else True)
    if len(bad := np.flatnonzero(~good | has_name & column.is_null().to_numpy(zero_copy_only=False))):
        raise InputError(
            f"a record in {names[bad[0]].as_py()!r} has the {field} {column[bad[0]].as_py()}, "
            f"which is no whole number from 0 to {most:,}"
        )
    return pa.array(values.astype(np.int64)).cast(pointers.COLUMNS.field(field).type)
