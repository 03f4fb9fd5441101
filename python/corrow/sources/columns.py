"""From the columns that files have to those that the index takes: numbers, bools and `raw`."""

from collections.abc import Iterator, Mapping

import pyarrow as pa
from pyarrow import types

from corrow import times
from corrow.errors import InputError
from corrow.sources.faults import refusal, try_each
from corrow.sources.source import ReadOptions, identifier, refuse_repeats

STANDARD = ("time", "run", "event", "energy", "x", "y", "z", "raw")
_MOST_ELEMENTS = 64  # A longer array is a waveform, not a set of selection fields.
_TEXT = (pa.string(), pa.large_string(), pa.string_view())
_UNVIEWED = {pa.string_view(): pa.large_string(), pa.binary_view(): pa.large_binary()}
# Extension types whose stored values are what they mean. Others may be codes, as pandas' periods are.
_PLAIN_EXTENSIONS = ("awkward", "arrow.fixed_shape_tensor")


def to_events(
    batch: pa.RecordBatch, source_index: int, options: ReadOptions, unreadable: Mapping[str, str]
) -> pa.RecordBatch:
    """The types that come out depend on the schema alone."""
    inputs = options.inputs()
    flat = [
        column
        for field, whole in zip(batch.schema, batch.columns, strict=True)
        for column in _flattened(identifier(field.name), field, whole, options)
    ]
    refuse_repeats([name for name, _, _ in flat])
    found = {name: (field, column) for name, field, column in flat}

    def convert(name: str) -> pa.Array:
        field, column = found[name]
        if extension := _coded_as(field):
            raise InputError(f"its values are coded as {extension}")
        if name == options.raw:
            return _records(column)
        if (
            name == "raw_file"
            and options.roots
            and (column.type in (*_TEXT, pa.null()) or _is_bytes(column.type))
        ):
            return column.cast(pa.large_binary()).cast(pa.large_string())
        if (
            name == "raw_file" and options.roots and types.is_floating(column.type)
        ):  # As pandas types no value.
            if not column.is_null(nan_is_null=True).to_numpy(zero_copy_only=False).all():
                raise InputError("it must hold the names of files, or else integers")
            return pa.nulls(len(column), pa.large_string())
        if types.is_float16(column.type) and name in inputs & options.time_inputs():
            return column  # It is widened once its precision has been checked.
        numbers = _converted(column, name in ("time", "saved_time") or name in inputs)
        if numbers.type == pa.int64() and types.is_temporal(column.type) and name in options.time_inputs():
            return numbers.cast(pa.timestamp("ns"))  # The one type that tells the cluster its unit.
        return numbers

    columns, causes = try_each(found, convert)
    if causes or unreadable:
        spare = options.raw not in found and any(_holds_records(found[name][1].type) for name in causes)
        advice = " To store a waveform as the raw record, give --set 'raw = NAME'." if spare else ""
        raise refusal({**unreadable, **causes}, advice)
    if options.raw != "raw":
        if options.raw not in columns:
            raise InputError(f"`raw = {options.raw}` must name one of its columns: {', '.join(columns)}")
        if "raw" in found:
            raise InputError(f"it has a column 'raw': to store {options.raw} instead, give --skip raw")
        columns["raw"] = columns.pop(options.raw)
    if "source" in inputs and "source" not in columns:
        columns["source"] = pa.repeat(pa.scalar(source_index, pa.int32()), batch.num_rows)
    return pa.RecordBatch.from_arrays(list(columns.values()), list(columns))


def with_small_offsets(events: pa.RecordBatch) -> pa.RecordBatch:
    """Gives `raw` its one type, once a batch is small enough for it."""
    index = events.schema.get_field_index("raw")
    if index < 0 or events[index].type == pa.binary():
        return events
    from_zero = pa.concat_arrays([events[index]])  # A slice keeps the offsets of the whole.
    return events.set_column(index, "raw", from_zero.cast(pa.binary()))


def _coded_as(field: pa.Field) -> str:
    """Arrow leaves the name of an extension that it doesn't know in the field's metadata."""
    name = (
        getattr(field.type, "extension_name", "")
        or (field.metadata or {}).get(b"ARROW:extension:name", b"").decode()
    )
    return "" if name in _PLAIN_EXTENSIONS else str(name)


def _flattened(
    name: str, field: pa.Field, column: pa.Array, options: ReadOptions
) -> Iterator[tuple[str, pa.Field, pa.Array]]:
    """Members of a record become NAME_MEMBER, and elements of a short array NAME_0, NAME_1 and so on."""
    if options.skips(name):
        return
    if _coded_as(field):
        yield name, field, column
        return
    column = column.storage if isinstance(column, pa.ExtensionArray) else column
    if types.is_dictionary(column.type):  # Arrow can't pick from views, which Polars makes.
        column = column.dictionary.cast(_UNVIEWED.get(column.type.value_type, column.type.value_type)).take(
            column.indices
        )
    kind = column.type
    if types.is_struct(kind):
        for member, values in zip(kind, column.flatten(), strict=True):
            yield from _flattened(f"{name}_{identifier(member.name)}", member, values, options)
    elif (
        types.is_fixed_size_list(kind)
        and name not in ("raw", options.raw)
        and _elements(kind) <= _MOST_ELEMENTS
    ):
        import pyarrow.compute as pc

        for index in range(kind.list_size):
            yield from _flattened(
                f"{name}_{index}", kind.value_field, pc.list_element(column, index), options
            )
    else:
        yield name, field, column


def _elements(kind: pa.DataType) -> int:
    return int(kind.list_size * _elements(kind.value_type)) if types.is_fixed_size_list(kind) else 1


def _converted(column: pa.Array, may_be_iso: bool) -> pa.Array:
    kind = column.type
    if types.is_float16(kind) or types.is_null(kind):
        return column.cast(pa.float32() if types.is_float16(kind) else pa.float64())
    if _is_number(kind) or types.is_boolean(kind) or types.is_timestamp(kind):
        return column
    if types.is_decimal(kind):
        wide = column if kind.bit_width >= 128 else column.cast(pa.decimal128(kind.precision, kind.scale))
        return wide if kind.scale > 0 else wide.cast(pa.int64())
    if types.is_date(kind):
        return column.cast(pa.timestamp("ms"))
    if types.is_duration(kind) or types.is_time(kind):
        return column.cast(pa.time64("ns") if types.is_time(kind) else pa.duration("ns")).cast(pa.int64())
    if may_be_iso and (_is_bytes(kind) or kind in _TEXT):
        return _instants(column)
    raise InputError(f"it holds {_described(kind)}, and the index takes numbers and bools")


def _instants(texts: pa.Array) -> pa.Array:
    import pyarrow.compute as pc

    unpadded = pc.utf8_rtrim(texts.cast(pa.binary()).cast(pa.string()), "\0")
    try:
        return times.parse_iso(unpadded)
    except pa.ArrowInvalid as error:
        value = str(error).partition("'")[2].rpartition("'")[0].removesuffix("Z")
        raise InputError(
            f"it holds {value!r}, which is no ISO 8601 time like 2026-01-31T12:00:00.5"
        ) from None


def _described(kind: pa.DataType) -> str:
    if kind in _TEXT or _is_bytes(kind):
        return "text" if kind in _TEXT else "text or bytes"
    if types.is_fixed_size_list(kind):
        return f"arrays of {_elements(kind):,} values"
    return f"lists of {_described(kind.value_type)}" if _is_list(kind) else str(kind)


def _is_number(kind: pa.DataType) -> bool:
    return bool(types.is_integer(kind) or types.is_floating(kind))


def _is_bytes(kind: pa.DataType) -> bool:
    return kind in (pa.binary(), pa.large_binary(), pa.binary_view()) or types.is_fixed_size_binary(kind)


def _is_list(kind: pa.DataType) -> bool:
    return bool(types.is_list(kind) or types.is_large_list(kind) or types.is_fixed_size_list(kind))


def _holds_records(kind: pa.DataType) -> bool:
    """Bytes, or a list of numbers. Inner lists must have a fixed length, which the bytes alone would lose."""
    if not _is_list(kind):
        return _is_bytes(kind)
    inner = getattr(kind.value_type, "storage_type", kind.value_type)
    return _is_number(inner) or (types.is_fixed_size_list(inner) and _holds_records(inner))


def _records(column: pa.Array) -> pa.Array:
    """Numbers, as ROOT and HDF5 hold waveforms, are kept as their little-endian bytes."""
    kind = column.type
    if _is_bytes(kind) or types.is_null(kind):
        return column if kind == pa.binary() else column.cast(pa.large_binary())
    if not _holds_records(kind):
        raise InputError(f"it holds {_described(kind)}, and a raw record is bytes or a list of numbers")
    import numpy as np

    values, width = column, 1
    while _is_list(values.type):
        width *= 1 if values is column else values.type.list_size
        values = values.flatten()
        values = values.storage if isinstance(values, pa.ExtensionArray) else values
        if values.null_count:
            raise InputError("one of its lists has a null")
    sizes = column.value_lengths().fill_null(0).to_numpy().astype(np.int64) * width * values.type.byte_width
    offsets = np.concatenate([[0], np.cumsum(sizes)])
    buffers = [column.is_valid().buffers()[1], pa.py_buffer(offsets), pa.py_buffer(values.to_numpy())]
    return pa.Array.from_buffers(pa.large_binary(), len(column), buffers)
