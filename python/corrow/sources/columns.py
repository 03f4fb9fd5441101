"""From the columns that files have to those that the index takes: numbers, bools and `raw`."""

import re
from collections import Counter
from collections.abc import Iterator

import pyarrow as pa
from pyarrow import types

from corrow import times
from corrow.errors import InputError
from corrow.sources.source import ReadOptions

STANDARD = ("time", "run", "event", "energy", "x", "y", "z", "raw")
_MOST_ELEMENTS = 64  # A longer array is a waveform, not a set of selection fields.


def to_events(batch: pa.RecordBatch, source_index: int, options: ReadOptions) -> pa.RecordBatch:
    """The types that come out depend on the schema alone."""
    inputs = options.inputs()
    names, columns, refused = [], [], {}
    for field, whole in zip(batch.schema, batch.columns, strict=True):
        for name, column in _flattened(identifier(field.name), whole):
            if (converted := _converted(name, column, inputs)) is None:
                refused[field.name] = field.type
            names.append(name)
            columns.append(converted)
    if refused:
        raise InputError(
            f"the index takes numbers and bools, and bytes as 'raw'; not {_described(refused)}. "
            f"To leave that out, give --skip {','.join(refused)} (in Python, skip={list(refused)})"
        )
    if twice := [name for name, count in Counter(names).items() if count > 1]:
        raise InputError(f"it has two columns called {twice[0]!r}")
    if "source" in inputs and "source" not in names:
        names.append("source")
        columns.append(pa.repeat(pa.scalar(source_index, pa.int32()), batch.num_rows))
    return pa.RecordBatch.from_arrays(columns, names)


def identifier(name: str) -> str:
    """A name that cuts can use: `energy (keV)` becomes `energy_keV`."""
    return "_".join(re.findall(r"\w+", name)) or name


def _described(columns: dict[str, pa.DataType]) -> str:
    return ", ".join(f"{name!r} ({kind})" for name, kind in columns.items())


def _flattened(name: str, column: pa.Array) -> Iterator[tuple[str, pa.Array]]:
    """Members of a record become NAME_MEMBER, and elements of a short array NAME_0, NAME_1 and so on."""
    kind = column.type
    if types.is_struct(kind):
        for member, values in zip(kind, column.flatten(), strict=True):
            yield from _flattened(f"{name}_{identifier(member.name)}", values)
    elif types.is_fixed_size_list(kind) and name != "raw" and kind.list_size <= _MOST_ELEMENTS:
        import pyarrow.compute as pc

        for index in range(kind.list_size):
            yield from _flattened(f"{name}_{index}", pc.list_element(column, index))
    else:
        yield name, column.dictionary_decode() if types.is_dictionary(kind) else column


def _converted(name: str, column: pa.Array, inputs: set[str]) -> pa.Array | None:
    kind = column.type
    if name == "raw":
        return _records(column)
    if types.is_float16(kind) or types.is_null(kind):
        return column.cast(pa.float32() if types.is_float16(kind) else pa.float64())
    if (
        types.is_integer(kind)
        or types.is_floating(kind)
        or types.is_boolean(kind)
        or types.is_timestamp(kind)
    ):
        return column
    if types.is_duration(kind):
        return column.cast(pa.duration("ns")).cast(pa.int64())
    if kind in (pa.string(), pa.large_string(), pa.string_view()) and (name == "time" or name in inputs):
        try:
            return times.parse_iso(column.cast(pa.string()))
        except pa.ArrowInvalid as error:
            value = str(error).partition("'")[2].rpartition("'")[0].removesuffix("Z")
            raise InputError(
                f"{name} holds {value!r}, which is no ISO 8601 time like 2026-01-31T12:00:00.5"
            ) from None
    return None


def _records(column: pa.Array) -> pa.Array | None:
    """Bytes, or lists of numbers (as ROOT and HDF5 hold waveforms), kept as their little-endian bytes."""
    kind = column.type
    if kind == pa.binary():
        return column
    if kind in (pa.large_binary(), pa.binary_view(), pa.null()) or types.is_fixed_size_binary(kind):
        return column.cast(pa.binary())
    is_list = types.is_list(kind) or types.is_large_list(kind) or types.is_fixed_size_list(kind)
    if not (is_list and (types.is_integer(kind.value_type) or types.is_floating(kind.value_type))):
        return None
    import numpy as np

    values = column.flatten()
    if values.null_count:
        raise InputError("a list in 'raw' has a null")
    sizes = column.cast(pa.large_list(kind.value_type)).value_lengths().fill_null(0).to_numpy()
    offsets = np.concatenate([[0], np.cumsum(sizes * kind.value_type.byte_width)]).astype(np.int32)
    buffers = [column.is_valid().buffers()[1], pa.py_buffer(offsets), pa.py_buffer(values.to_numpy())]
    return pa.Array.from_buffers(pa.binary(), len(column), buffers)
