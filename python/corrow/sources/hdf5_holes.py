"""Finds the values of an HDF5 dataset that no file holds, which HDF5 would fill in without a word."""

import math
import os
from collections import Counter
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from corrow.errors import InputError
from corrow.extras import require

h5py = require("h5py", "hdf5")
h5s = h5py.h5s
_DEEPEST_VIEW = 16
# A selection, as three arrays: its blocks' first rows, their ends, and the values in each of their rows.
Blocks = NDArray[np.int64]


def require_written(dataset: Any, rows: range | None = None, depth: int = 0) -> list[Any]:
    """Raises unless all values of these rows are stored, by default of every row.

    Gives a view's sources, to be kept open while it is read: HDF5 fills in for a file that it fails to open.
    """
    if not dataset.size:
        return []
    rows = range((dataset.shape or (1,))[0]) if rows is None else rows
    if dataset.is_virtual:
        return _require_sources(dataset, rows, depth)
    if dataset.external:
        _require_external(dataset)
    elif dataset.chunks:
        _require_chunks(dataset, rows)
    elif not dataset.id.get_storage_size():
        raise InputError("its values were never written")
    return []


def _blocks(selection: Any, shape: tuple[int, ...]) -> Blocks:
    """The part that lies in an array of this shape. HDF5's own algebra crashes on some selections."""
    shape = shape or (1,)
    if selection.get_select_type() == h5s.SEL_ALL:
        return np.array([[0], [shape[0]], [math.prod(shape[1:])]])
    if selection.get_select_type() == h5s.SEL_NONE:
        return np.zeros((3, 0), np.int64)
    if not selection.is_regular_hyperslab():
        corners = selection.get_select_hyper_blocklist().astype(np.int64)
        first, end = np.minimum(corners[:, 0], shape), np.minimum(corners[:, 1] + 1, shape)
        return np.array([first[:, 0], end[:, 0], (end - first)[:, 1:].prod(axis=1)])
    axes = []
    for length, start, stride, count, block in zip(shape, *selection.get_regular_hyperslab(), strict=True):
        if stride == block:
            count, block = 1, count * block
        first = np.arange(start, min(start + stride * count, length), stride)
        axes.append((first, np.minimum(first + min(block, length), length)))
    width = math.prod(int((end - first).sum()) for first, end in axes[1:])
    return np.array([*axes[0], np.full(len(axes[0][0]), width)], np.int64)


def _size(blocks: Blocks) -> int:
    return int(((blocks[1] - blocks[0]) * blocks[2]).sum())


def _require_chunks(dataset: Any, rows: range) -> None:
    counts = [-(-length // step) for length, step in zip(dataset.shape, dataset.chunks, strict=True)]
    if dataset.id.get_num_chunks() >= math.prod(counts):
        return
    written: Counter[int] = Counter()
    dataset.id.chunk_iter(lambda chunk: written.update(chunk.chunk_offset[:1]))
    for row in range(rows.start - rows.start % dataset.chunks[0], rows.stop, dataset.chunks[0]):
        if written[row] < math.prod(counts[1:]):
            raise InputError(
                f"its values from row {row:,} were never written, as after a crash: "
                "shorten it to the rows that were, or write the others"
            )


def _require_external(dataset: Any) -> None:
    left = dataset.size * dataset.id.get_type().get_size()
    prefix = os.fsdecode(dataset.id.get_access_plist().get_efile_prefix())
    for name, offset, size in dataset.external:
        path = Path(prefix, name)
        if left > 0 and not (path.is_file() and path.stat().st_size >= offset + min(size, left)):
            raise InputError(f"its values are kept in {name}, which is too short or not there")
        left -= size


def _require_sources(view: Any, rows: range, depth: int) -> list[Any]:
    if depth == _DEEPEST_VIEW:
        raise InputError("it is a view of itself")
    # What the rows need counts as a block of negative width.
    opened, parts = [], [np.array([[rows.start], [rows.stop], [-math.prod(view.shape[1:])]])]
    for mapping in view.virtual_sources():
        parts.append(shown := _blocks(mapping.vspace, view.shape))
        if not _size(shown):
            continue
        try:
            source = _open_source(view, mapping.file_name, mapping.dset_name)
            taken = _blocks(mapping.src_space, source.shape)
            if _size(taken) < _size(shown):
                raise InputError(f"that has only {_size(taken):,} of the {_size(shown):,} values")
            opened += [source, *require_written(source, range(taken[0].min(), taken[1].max()), depth + 1)]
        except InputError as error:
            raise InputError(
                f"it is a view of {mapping.file_name}:{mapping.dset_name}, but {error}"
            ) from None
    first, end, width = np.concatenate(parts, axis=1)
    edges, places = np.unique(np.concatenate([first, end]), return_inverse=True)
    spare = np.bincount(places, np.concatenate([width, -width])).cumsum()
    if len(holes := edges[spare < 0]):
        raise InputError(f"it is a view that has no source for row {holes[0]:,}")
    return opened


def _open_source(view: Any, file_name: str, name: str) -> Any:
    path = None if file_name == "." else _find_file(view, Path(file_name.replace("%%", "%")))
    try:
        source = (h5py.File(path) if path else view.file).get(name.replace("%%", "%"))
    except OSError as error:
        raise InputError(f"that file can't be opened: {error}") from None
    if not isinstance(source, h5py.Dataset):
        raise InputError("that file has no such dataset")
    return source


def _find_file(view: Any, name: Path) -> Path:
    """The one that HDF5 takes: these are its places, in its order."""
    own = Path(view.file.filename)
    prefix = os.fsdecode(view.id.get_access_plist().get_virtual_prefix())
    folders = [*filter(None, [*os.environ.get("HDF5_VDS_PREFIX", "").split(":"), prefix])]
    folders += [os.fspath(folder) for folder in (own.parent, Path(), own.resolve().parent)]
    places = [Path(folder, name.name if name.is_absolute() else name) for folder in folders]
    for path in [name, *places] if name.is_absolute() else places:
        if path.is_file():
            return path
    raise InputError("that file is not there")
