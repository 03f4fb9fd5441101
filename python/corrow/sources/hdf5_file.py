"""The groups and datasets of an HDF5 file, through PyTables. Links are followed, and nothing is unpickled."""

import pickle
import warnings
from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa

from corrow.errors import InputError
from corrow.extras import require
from corrow.sources.memory import from_numpy

_MOST_LINKS_IN_A_ROW = 16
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
    """Gives the module `tables`. Never held across a yield: the next batch may be read on another thread."""
    tables = require("tables", "hdf5")
    tables.attributeset.pickle = _GuardedPickle()
    token = _reading.set(True)
    try:
        yield tables
    finally:
        _reading.reset(token)


@contextmanager
def open_root_group(path: Path) -> Iterator["Node"]:
    with _without_unpickling() as tables:
        if not tables.is_hdf5_file(path):
            raise InputError("it is not an HDF5 file")
        file = tables.open_file(path)
    external_links: list[Any] = []
    try:
        yield Node(file.root, external_links)
    finally:
        for link in external_links:
            link.umount()
        file.close()


class Node:
    """A group or a dataset."""

    def __init__(self, node: Any, external_links: list[Any]) -> None:
        self._node = node
        self._external_links = external_links
        self.is_group = hasattr(node, "_v_children")
        self.members: list[str] = list(getattr(node, "colnames", ()))  # Of a table's rows.
        self.is_ragged = type(node).__name__ == "VLArray"
        # None for a group, or a dataset of one value.
        self.rows = None if self.is_group or not node.shape else int(node.shape[0])
        self.identity = (Path(node._v_file.filename).resolve(), node._get_obj_info().addr)

    def names(self) -> list[str]:
        """Without the indexes that PyTables keeps beside a table."""
        names = {*self._node._v_children, *self._node._v_hidden} if self.is_group else set()
        return sorted(names - {f"_i_{name}" for name in names})

    def child(self, name: str) -> "Node":
        """Raises if it can't be opened."""
        with _without_unpickling() as tables, warnings.catch_warnings(action="ignore"):
            node = self._node._f_get_child(name)
            for _ in range(_MOST_LINKS_IN_A_ROW):
                if not isinstance(node, tables.link.Link):
                    break
                if isinstance(node, tables.link.ExternalLink):
                    self._external_links.append(node)
                try:
                    node = node()
                except (OSError, tables.NoSuchNodeError):
                    raise InputError(f"it is a link to {node.target}, which is not there") from None
            if isinstance(node, tables.link.Link):
                raise InputError("it is a link in a circle of links")
            if isinstance(node, tables.Unknown) or (isinstance(node, tables.UnImplemented) and node.shape):
                raise InputError(
                    "PyTables can't read its type, such as h5py's text or lists of varying length. "
                    "If it is needed, read it with h5py and load the array in Python"
                )
            return Node(node, self._external_links)

    def attribute(self, name: str) -> Any:
        """None if there is none."""
        with _without_unpickling():
            return getattr(self._node._v_attrs, name, None)

    def read(self, start: int, stop: int) -> pa.Array:
        """An array's rows."""
        if not self.is_ragged:
            return from_numpy(self.read_table(start, stop))
        atom = self._node.atom
        if atom.type == "object":
            raise InputError("it holds pickled Python objects")
        rows = self._read(start, stop)
        if atom.type in ("vlstring", "vlunicode"):
            return pa.array(rows, pa.binary() if atom.type == "vlstring" else pa.string())
        values = [np.asarray(row, atom.dtype.base).ravel() for row in [[], *rows]]
        return pa.LargeListArray.from_arrays(
            np.cumsum([*map(len, values)]), from_numpy(np.concatenate(values))
        )

    def read_table(self, start: int, stop: int) -> Any:
        """Rows of a fixed size, as NumPy holds them."""
        rows = self._read(start, stop)
        return np.asarray(rows, self._node.dtype.base) if isinstance(rows, list) else rows

    def _read(self, start: int, stop: int) -> Any:
        with _without_unpickling() as tables:
            try:
                return self._node[start:stop]
            except tables.HDF5ExtError:
                raise InputError(
                    "HDF5 can't decode it: it is damaged, or compressed with a filter such as zstd. For "
                    "those, install hdf5plugin and set HDF5_PLUGIN_PATH to the folder hdf5plugin.PLUGIN_PATH"
                ) from None
