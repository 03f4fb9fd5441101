"""The groups and datasets of an HDF5 file, through h5py, with the types that PyTables adds to HDF5's."""

import re
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from corrow.errors import InputError
from corrow.extras import require
from corrow.sources.faults import try_each
from corrow.sources.hdf5_holes import require_written
from corrow.sources.joined import refuse_joined_hdf5
from corrow.sources.source import identifier
from corrow.sources.values import from_numpy

h5py = require("h5py", "hdf5")
require("hdf5plugin", "hdf5")  # Importing it adds zstd, Blosc, LZ4 and other filters.
h5t = h5py.h5t
_MOST_LINES = 1 << 16  # More texts than these are data, and no description.


@contextmanager
def open_root_group(path: Path) -> Iterator["Node"]:
    if not h5py.is_hdf5(path):
        raise InputError("it is not an HDF5 file")
    with h5py.File(path) as file:
        refuse_joined_hdf5(path, file.userblock_size)
        yield Node(file["/"])


class Node:
    """A group or a dataset."""

    def __init__(self, node: Any) -> None:
        self._node = node
        self.is_group = isinstance(node, h5py.Group)
        # None unless it is a dataset of several values.
        self.rows = int(node.shape[0]) if getattr(node, "shape", None) else None
        kind: Any = None if self.rows is None else node.id.get_type()
        self._type = kind
        self.members = list(_members(self._type))  # Of a table's rows.
        self.is_ragged = kind is not None and bool(kind.detect_class(h5t.VLEN))
        self.is_text = isinstance(kind, h5t.TypeStringID)
        self.identity = (Path(node.file.filename).resolve(), h5py.h5o.get_info(node.id).addr)
        self._sources: list[Any] | None = None  # Of a view, kept open from its first read.

    def names(self) -> list[str]:
        """Without the indexes that PyTables keeps beside a table."""
        names = set(self._node) if self.is_group else set()
        return sorted(names - {f"_i_{name}" for name in names})

    def child(self, name: str) -> "Node":
        """Follows links. Raises if it can't be opened."""
        try:
            child = Node(self._node[name])
        except (KeyError, RuntimeError):
            if not hasattr(link := self._node.get(name, getlink=True), "path"):
                raise
            file = f"{link.filename}:" if hasattr(link, "filename") else ""
            raise InputError(f"it is a link to {file}{link.path}, which leads nowhere") from None
        if (path := child.identity[0]) != self.identity[0]:
            refuse_joined_hdf5(path, child._node.file.userblock_size)
        return child

    def attribute(self, name: str) -> Any:
        """In any case. None if there is none."""
        attrs = self._node.attrs
        spelt = name if name in attrs else next((own for own in attrs if own.lower() == name.lower()), name)
        value = attrs.get(spelt)
        return value.decode(errors="replace") if isinstance(value, bytes) else value

    def texts(self, pattern: str, member: str) -> list[str]:
        """The values of the first attribute whose name matches in any case."""
        name = next((name for name in self._node.attrs if re.fullmatch(pattern, name, re.I)), None)
        return texts_in(self._node.attrs[name], member) if name else []

    def attributes(self) -> Iterator[tuple[str, str | bytes]]:
        """Each one's name and value. A record has the texts of all its members."""
        for name in self._node.attrs:
            with suppress(OSError, TypeError):  # h5py has no type for some.
                yield name, _as_text(self._node.attrs[name])

    def texts_within(self, but_of_length: int | None) -> Iterator[tuple[str, str | bytes]]:
        """The name and value of each dataset in a group that holds only texts."""
        for name in self.names():
            with suppress(
                KeyError, RuntimeError, OSError
            ):  # A link may lead nowhere, or a filter be unknown.
                if isinstance(child := self._node[name], h5py.Dataset) and child.shape is not None:
                    kinds = _members(child.id.get_type()).values() or [child.id.get_type()]
                    is_text = child.size <= _MOST_LINES and all(
                        isinstance(each, h5t.TypeStringID) for each in kinds
                    )
                    if is_text and child.shape[:1] != (but_of_length,):
                        yield name, _as_text(child[()])

    def of_values(self, name: str) -> Any:
        """An attribute that says what the values mean. A view that has none goes by its sources'."""
        if (own := self.attribute(name)) is not None:
            return own
        said = [(source, Node(source).attribute(name)) for source in self._opened_sources()]
        first, *others = [value for source, value in said if value is not None or not source.is_virtual] or [
            None
        ]
        if any(repr(other) != repr(first) for other in others):
            raise InputError(f"it is a view of arrays that differ in their {name}: load each by itself")
        return first

    def read(self, column: str, start: int, stop: int, may_hold_fill: Collection[str]) -> pa.Array:
        """An array's rows. `column` and `may_hold_fill` are names as steps spell them."""
        atom = self.attribute("PSEUDOATOM")
        if atom in ("object", "vlunicode"):
            raise InputError(f"it holds {'pickled Python objects' if atom == 'object' else 'text'}")
        values = self._read(*_layout(self._type), start, stop)
        marked = self._masked(values)
        self._refuse_fill(marked, self._type, start, may_hold_fill, column)
        return self._to_arrow(marked, self._type)

    def _masked(self, values: NDArray[Any], member: str = "") -> NDArray[Any]:
        if values.dtype.kind not in "iuf" or not len(marks := self._missing_values(values.dtype, member)):
            return values
        missing = np.isin(values, marks)
        return np.ma.array(values, mask=missing) if missing.any() else values

    def _missing_values(self, dtype: np.dtype[Any], member: str) -> NDArray[Any]:
        """As netCDF marks them. The attribute may have another type, and so another rounding."""
        marks = [self.of_values(name) for name in ("_FillValue", "missing_value")]
        given = [mark for each in marks if each is not None for mark in _for_member(each, member)]
        given = [mark for mark in given if re.match(r"[-+]?(\.?[0-9]|inf$|nan$)", str(mark))]
        if dtype.kind == "f":
            with np.errstate(over="ignore"):
                return np.array([*map(float, given), *(float(str(mark)) for mark in given)]).astype(dtype)
        limits = np.iinfo(dtype)
        whole = [int(mark) for mark in given if float(mark).is_integer()]
        return np.array([mark for mark in whole if limits.min <= mark <= limits.max], dtype)

    def _refuse_fill(
        self, values: NDArray[Any], kind: Any, start: int, meant: Collection[str], column: str, *path: str
    ) -> None:
        """Only whole chunks are known to be unwritten. The default fill, 0, can't be told from data.

        `path` leads to these values through the members of a record. `column` is their name in a step, with
        `#` for an array's index: one element that is `meant` speaks for all.
        """
        if column in meant:
            return
        column += "_#" * (values.ndim > 1 and "#" not in column)
        if any(re.fullmatch(column.replace("#", r"\d+"), each) for each in meant):
            return
        for name, member in _members(kind).items():
            self._refuse_fill(values[name], member, start, meant, f"{column}_{identifier(name)}", *path, name)
        number = kind.get_super() if isinstance(kind, h5t.TypeArrayID) else kind
        if values.dtype.kind not in "iuf" or not isinstance(number, h5t.TypeIntegerID | h5t.TypeFloatID):
            return
        for dataset in (self._node, *self._opened_sources()):
            fill = _fill_of(dataset, kind.dtype, path)
            is_fill = np.ma.filled(values == fill, False).all(tuple(range(1, values.ndim)))
            if fill.any() and len(rows := np.flatnonzero(is_fill)):
                first = column.replace("#", "0")
                raise InputError(
                    f"row {start + rows[0]:,} has the array's fill value, {fill}, as if unwritten. "
                    "If that marks a missing value, name it in the attribute _FillValue; "
                    f"if it is a value like any other, give --set '{first} = {first}'"
                )

    def _opened_sources(self) -> list[Any]:
        if self._sources is None:
            self._sources = require_written(self._node)
        return self._sources

    def read_table(
        self, names: list[str], start: int, stop: int, may_hold_fill: Collection[str]
    ) -> Callable[[str], pa.Array]:
        """Gives the rows of each of these members, or raises for one whose type can't be read."""
        members = _members(self._type)
        layouts, causes = try_each(names, lambda name: _layout(members[name]))
        rows: Any = self._read(*_compound(layouts), start, stop) if layouts else {}

        def column(name: str) -> pa.Array:
            if name in causes:
                raise InputError(causes[name])
            marked = self._masked(rows[name], name)
            self._refuse_fill(marked, members[name], start, may_hold_fill, identifier(name), name)
            return self._to_arrow(marked, members[name])

        return column

    def _read(self, dtype: np.dtype[Any], memory_type: Any, start: int, stop: int) -> NDArray[Any]:
        self._opened_sources()
        shape = (stop - start, *self._node.shape[1:])
        rows = np.zeros(shape, dtype)
        if rows.size:
            space = self._node.id.get_space()
            space.select_hyperslab((start, *(0 for _ in shape[1:])), shape)
            self._node.id.read(h5py.h5s.create_simple(shape), space, rows, memory_type)
        return rows

    def _to_arrow(self, values: NDArray[Any], kind: Any) -> pa.Array:
        kind = kind.get_super() if isinstance(kind, h5t.TypeArrayID) else kind
        if values.ndim > 1:
            return pa.FixedSizeListArray.from_arrays(
                self._to_arrow(values.reshape(-1), kind), int(np.prod(values.shape[1:]))
            )
        if members := _members(kind):
            return pa.StructArray.from_arrays(
                [self._to_arrow(values[name], member) for name, member in members.items()], list(members)
            )
        if isinstance(kind, h5t.TypeVlenID):
            flat = [np.empty(0, kind.get_super().dtype.base), *map(np.ravel, values)]
            return pa.LargeListArray.from_arrays(
                np.cumsum([*map(len, flat)]), from_numpy(np.concatenate(flat))
            )
        if isinstance(kind, h5t.TypeStringID) and kind.is_variable_str():
            return pa.array(values, pa.binary())
        if kind in (h5t.STD_B8LE, h5t.STD_B8BE) and "PYTABLES_FORMAT_VERSION" in self._node.file.attrs:
            if (values > 1).any():
                raise InputError("it has the type of PyTables' bools, but holds other bits: save it as uint8")
            return from_numpy(values != 0)
        if kind == h5t.UNIX_D64LE:  # PyTables packs seconds and microseconds into it.
            return from_numpy((values >> 32) + values.astype("<i4") * 1e-6)
        return from_numpy(values)


def _fill_of(dataset: Any, dtype: np.dtype[Any], path: tuple[str, ...]) -> NDArray[Any]:
    """HDF5 matches members by name, so this reads no other member's."""
    for name in reversed(path):
        dtype = np.dtype([(name, dtype)])
    fill, settings = np.zeros(1, dtype), dataset.id.get_create_plist()
    if settings.fill_value_defined() == h5py.h5d.FILL_VALUE_USER_DEFINED and not dtype.subdtype:
        settings.get_fill_value(fill)
    for name in path:
        fill = fill[name]
    return np.asarray(fill[0])


def texts_in(attribute: Any, member: str) -> list[str]:
    """Its values, split at commas."""
    values = [] if attribute is None else _for_member(attribute, member).tolist()
    texts = [each.decode(errors="replace") if isinstance(each, bytes) else str(each) for each in values]
    return [part.strip() for text in texts for part in text.split(",")]


def _as_text(value: Any) -> str | bytes:
    """Bytes stay as they are, since they may be a pickle."""
    values = np.ravel([] if isinstance(value, h5py.Empty) else value)
    if values.size == 1 and not values.dtype.names:
        return one if isinstance(one := values.tolist()[0], bytes) else str(one)
    members = values.dtype.names or [""] * (values.dtype.kind in "OSU")
    lines = (each for member in members for each in _for_member(values, member).tolist())
    return "\n".join(
        each.decode(errors="replace") if isinstance(each, bytes) else str(each) for each in lines
    )


def _for_member(attribute: Any, member: str) -> NDArray[Any]:
    """Its values. One that is a record, like a table's rows, has each member's own."""
    values = np.ravel([] if isinstance(attribute, h5py.Empty) else attribute)  # As PyTables saves "".
    if not values.dtype.names:
        return values
    return np.ravel(values[member] if member in values.dtype.names else [])


def _members(kind: Any) -> dict[str, Any]:
    count = kind.get_nmembers() if isinstance(kind, h5t.TypeCompoundID) else 0
    members = {kind.get_member_name(index).decode(): kind.get_member_type(index) for index in range(count)}
    return {} if list(members) == ["r", "i"] else members  # Both libraries write a complex number so.


def _layout(kind: Any) -> tuple[np.dtype[Any], Any]:
    """How values of this type are to lie in memory, as NumPy and as HDF5 say it."""
    if members := _members(kind):
        return _compound({name: _layout(member) for name, member in members.items()})
    if kind in (h5t.UNIX_D32LE, h5t.UNIX_D64LE):  # HDF5 can't convert times, so they are read as they are.
        return np.dtype(f"<i{kind.get_size()}"), kind
    if isinstance(kind, h5t.TypeStringID) and not kind.is_variable_str():  # Converting would cut at a zero.
        return kind.dtype, kind
    if isinstance(kind, h5t.TypeReferenceID):
        raise InputError("it holds references to other datasets")
    if isinstance(kind, h5t.TypeVlenID) and not kind.get_super().dtype.base.isnative:
        raise InputError("it holds big-endian lists, which h5py misreads: save it as little-endian")
    return kind.dtype, h5t.py_create(kind.dtype)


def _compound(layouts: dict[str, tuple[np.dtype[Any], Any]]) -> tuple[np.dtype[Any], Any]:
    dtype: Any = np.dtype([(name, member) for name, (member, _) in layouts.items()])
    memory_type = h5t.create(h5t.COMPOUND, dtype.itemsize)
    for name, (_, member) in layouts.items():
        memory_type.insert(name.encode(), dtype.fields[name][1], member)
    return dtype, memory_type
