"""One column from Python, NumPy, pandas, Polars or awkward, as an Arrow array of exactly the same values.

Left to itself, Arrow gives a list the type of its first values, or promotes them all, and rounds what doesn't
fit. So it infers a type only from values of one kind, and any other outcome is compared with what went in.
"""

import math
from collections.abc import Mapping, Sequence, Set
from contextlib import suppress
from datetime import date, timedelta
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from corrow import times
from corrow.errors import InputError
from corrow.extras import require

_MISSING = ("NoneType", "NaTType", "NAType", "MaskedConstant")  # By name, since pandas may be absent.


def library_of(value: Any) -> str:
    return str(type(value).__module__.partition(".")[0])


def to_arrow(values: Any) -> pa.Array | pa.ChunkedArray:
    if isinstance(values, pa.Array | pa.ChunkedArray):
        return values
    if isinstance(values, np.ndarray) and values.ndim:
        return from_numpy(values)
    library = library_of(values)
    if library == "awkward":
        return from_awkward(values)
    if hasattr(values, "columns"):
        raise InputError("it is a table, and not one column")
    if library == "polars":
        if values.dtype.is_object():  # Polars would give their addresses.
            raise InputError("it holds Python objects")
        return pa.chunked_array(values)
    if library == "pandas":
        return _from_pandas(values)
    if isinstance(values, str | bytes) or np.isscalar(values):
        raise InputError("it is one value, and a column has one for each event")
    if isinstance(values, Set):
        raise InputError("it is a set, whose values have no order")
    if hasattr(values, "__arrow_array__") or hasattr(values, "__arrow_c_array__"):
        return pa.array(values)
    return _from_objects(list(values.values() if isinstance(values, Mapping) else values))


def from_numpy(values: NDArray[Any]) -> pa.Array:
    if values.ndim > 1:
        return pa.FixedSizeListArray.from_arrays(from_numpy(values.reshape(-1)), math.prod(values.shape[1:]))
    if names := values.dtype.names:
        return pa.StructArray.from_arrays([from_numpy(values[name]) for name in names], names)
    if values.dtype == object:
        return _from_objects(values.tolist())
    mask = np.ascontiguousarray(np.ma.getmask(values)) if np.ma.is_masked(values) else None
    native = np.ascontiguousarray(values, None if values.dtype.isnative else values.dtype.newbyteorder("="))
    if values.dtype.kind in "SV":  # Left to itself, Arrow ends each at its first zero.
        return pa.array(native.view(f"S{values.itemsize}"), pa.binary(values.itemsize), mask)
    if values.dtype.kind in "Mm":  # Given a mask, Arrow takes NaT for a number.
        native, mask = _in_plain_units(native), np.isnat(native) | (False if mask is None else mask)
    return pa.array(native, mask=mask)


def from_awkward(array: Any) -> pa.Array:
    awkward = require("awkward", "root")

    def with_plain_times(layout: Any, **_: object) -> Any:
        if not layout.is_numpy or layout.dtype.kind not in "Mm":
            return None
        flat = _in_plain_units(layout.data).reshape(-1)
        content = awkward.contents.NumpyArray(flat)
        content = awkward.contents.ByteMaskedArray(awkward.index.Index8(np.isnat(flat)), content, False)
        for size in reversed(layout.inner_shape):
            content = awkward.contents.RegularArray(content, size)
        return content

    if any(getattr(kind, "kind", "") in ("M", "m") for kind in array.layout.form.column_types()):
        array = awkward.transform(with_plain_times, array)
    # Unpacked, a slice with masked lists would take its values from the start of the whole.
    return awkward.to_arrow(awkward.to_packed(array), extensionarray=False)


def _in_plain_units(values: NDArray[Any]) -> NDArray[Any]:
    """Arrow ignores the 8 of `timedelta64[8ns]`, and its days have only 32 bits."""
    unit, multiple = np.datetime_data(values.dtype)
    if multiple == 1 and unit != "D":
        return values
    plain = values.astype(f"{values.dtype.kind}8[{'s' if unit == 'D' else unit}]")
    if not np.array_equal(plain.astype(values.dtype), values, equal_nan=True):
        raise InputError(f"its {values.dtype} values are too large for 64 bits")
    return plain


def _from_pandas(values: Any) -> pa.Array | pa.ChunkedArray:
    if getattr(values.dtype, "categories", values).dtype == object:
        return _from_objects(values.to_numpy(object, na_value=None).tolist())
    if isinstance(values.dtype, np.dtype) and values.dtype.kind in "SV":
        return from_numpy(values.to_numpy())
    return pa.array(values)


def _from_objects(values: list[Any]) -> pa.Array:
    found = set(map(type, values))
    kinds = {kind for kind in found if kind.__name__ not in _MISSING}
    if found - kinds - {type(None)}:
        values = [value if type(value) in kinds else None for value in values]

    def all_are(*wanted: type) -> bool:
        return all(issubclass(kind, wanted) for kind in kinds)

    if all_are(bytes, bytearray, memoryview):
        return pa.array(values)
    if all_are(date, np.datetime64):
        return times.parse_iso(pa.array(_converted(values, _iso_text), pa.string()))
    if all_are(timedelta, np.timedelta64):
        return pa.array(_converted(values, times.timedelta_nanos), pa.duration("ns"))
    if all_are(dict):
        rows = [row or {} for row in values]
        names = list(dict.fromkeys(name for row in rows for name in row))
        members = [_from_objects([row.get(name) for row in rows]) for name in names]
        return pa.StructArray.from_arrays(members, [*map(str, names)])
    if all_are(list, tuple, np.ndarray):
        return _from_lists(values)
    if kinds == {int}:
        return _from_integers(values)
    if len(kinds) == 1 and not any(hasattr(kind, "__len__") and not issubclass(kind, str) for kind in kinds):
        return pa.array(values)
    return _from_mixture(values, kinds)


def _converted(values: list[Any], convert: Any) -> list[Any]:
    """NaT is missing too, and is the one value that differs from itself."""
    return [None if value is None or value != value else convert(value) for value in values]


def _iso_text(value: Any) -> str:
    return str(value.isoformat() if isinstance(value, date) else value)


def _from_integers(values: list[int | None]) -> pa.Array:
    for kind in (pa.int64(), pa.uint64()):
        with suppress(OverflowError):
            return pa.array(values, kind)
    raise InputError("its whole numbers fit neither int64 nor uint64")


def _from_mixture(values: list[Any], kinds: set[type]) -> pa.Array:
    """Arrow's choice, or else the choice for the same numbers without NumPy's types, if it holds them all."""
    plain = [value.item() if isinstance(value, np.bool_ | np.number) else value for value in values]
    if not any(hasattr(kind, "__len__") or issubclass(kind, np.timedelta64) for kind in kinds):
        for given in (values, plain):
            try:
                array = pa.array(given)
            except (pa.ArrowException, OverflowError, TypeError):
                continue
            pairs = zip(array.to_pylist(), plain, strict=True)
            if all(held == meant or (held != held and meant != meant) for held, meant in pairs):
                return array
    names = " and ".join(sorted(kind.__name__ for kind in kinds))
    raise InputError(f"it holds {names}, and no one type holds those exactly: convert them to one")


def _from_lists(rows: Sequence[Any]) -> pa.Array:
    """A raw record is its numbers' bytes, so no list may change another's type. An empty one has none."""
    arrays = [to_arrow(row) for row in rows if row is not None and len(row)]
    if len(kinds := list(dict.fromkeys(array.type for array in arrays))) > 1:
        raise InputError(
            f"some of its lists hold {kinds[0]} and others {kinds[1]}: give them one type, "
            "as with numpy.array(samples, 'int16')"
        )
    offsets = np.cumsum([0, *(0 if row is None else len(row) for row in rows)])
    flat = pa.concat_arrays(arrays or [pa.array([], pa.uint8())])
    return pa.LargeListArray.from_arrays(offsets, flat, mask=pa.array([row is None for row in rows]))
