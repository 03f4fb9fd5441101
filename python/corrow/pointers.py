"""What Corrow stores for a raw record that stays in the site's own file. docs/protocol.md has the format."""

import re
from collections.abc import Mapping
from functools import lru_cache

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from corrow.errors import InputError

MARK = b"\x89\xd1RAW\x1a\xf7\x9c"
COLUMNS = pa.schema(
    {"raw_file": pa.string(), "raw_offset": pa.int64(), "raw_length": pa.uint32(), "raw_crc32": pa.uint32()}
)
_HEAD = np.dtype([("mark", "V8"), ("raw_offset", "<i8"), ("raw_length", "<u4"), ("raw_crc32", "<u4")])
MOST = {"raw_offset": 1 << 62, "raw_length": 16 << 20, "raw_crc32": (1 << 32) - 1}
_MOST_NAME_BYTES = 1000
MOST_BYTES = _HEAD.itemsize + _MOST_NAME_BYTES
# Only signs that mean nothing to a shell's globs, a URL, or any system's paths.
_PART = r"(?![. ]*(?:/|\Z))[\w .+=,@:-]+"
_NAME = re.compile(rf"(?!.*::){_PART}(?:/{_PART})+")


@lru_cache(4096)
def root_and_path(name: str) -> tuple[str, str]:
    """Refuses a name that could lead out of its root."""
    if len(name.encode()) > _MOST_NAME_BYTES or not _NAME.fullmatch(name):
        raise InputError(
            f"{name!r:.200} can't name a raw file. A name is like 'eos/run4100/part3.dat': a root, and a "
            f"path in it. It has up to {_MOST_NAME_BYTES} bytes of letters, digits, spaces and _.+=,@:- "
            "between its slashes, and no '::', '//', or part that is only dots"
        )
    root, _, path = name.partition("/")
    return root, path


def found(stored: pa.Array) -> NDArray[np.bool_]:
    """Which rows of a binary array are pointers."""
    if not len(stored):
        return np.zeros(0, bool)
    _, offset_buffer, data = stored.buffers()
    width = np.dtype(np.int64 if stored.type == pa.large_binary() else np.int32)
    offsets = np.frombuffer(offset_buffer, width, len(stored) + 1, stored.offset * width.itemsize)
    marked = np.diff(offsets) >= len(MARK)
    if marked.any():
        words = np.ndarray(len(data) - len(MARK) + 1, "<u8", data, strides=1)
        marked[marked] = words[offsets[:-1][marked]] == int.from_bytes(MARK, "little")
    if stored.null_count:
        marked &= stored.is_valid().to_numpy(zero_copy_only=False)
    return marked


def packed(columns: Mapping[str, pa.Array] | pa.RecordBatch) -> pa.Array:
    """The reverse of `unpacked`, for columns that have been checked."""
    import pyarrow.compute as pc

    names = columns["raw_file"].cast(pa.large_binary())
    heads = np.empty(len(names), _HEAD)
    heads["mark"] = MARK
    for field in MOST:
        heads[field] = columns[field].fill_null(0).to_numpy()
    fixed = pa.Array.from_buffers(pa.binary(_HEAD.itemsize), len(heads), [None, pa.py_buffer(heads)])
    pointers = pc.binary_join_element_wise(fixed.cast(names.type), names, pa.scalar(b"", names.type))
    return pc.coalesce(pointers, columns["raw"].cast(names.type))


def unpacked(stored: pa.Array) -> pa.RecordBatch:
    """`raw` and the `COLUMNS`. A row has the one or the others, or neither."""
    import pyarrow.compute as pc

    marked = found(stored)
    pointers = stored.filter(marked)
    try:
        fixed = pc.binary_slice(pointers, 0, _HEAD.itemsize).cast(pa.binary(_HEAD.itemsize))
        names = pc.binary_slice(pointers, _HEAD.itemsize, MOST_BYTES + 1).cast(pa.string())
    except pa.ArrowInvalid:
        raise InputError("a stored pointer to a raw file is malformed") from None
    heads = np.frombuffer(fixed.buffers()[1] or b"", _HEAD, len(fixed))
    for field, most in MOST.items():
        if len(bad := np.flatnonzero((heads[field] < 0) | (heads[field] > most))):
            raise InputError(f"the stored pointer to {names[bad[0]].as_py()!r:.200} has a bad {field}")
    columns = pa.record_batch([names, *(pa.array(heads[field]) for field in MOST)], schema=COLUMNS)
    if not marked.all():
        columns = columns.take(pa.array(np.cumsum(marked) - 1, mask=~marked))
    return columns.add_column(0, "raw", pc.if_else(marked, pa.scalar(None, stored.type), stored))
