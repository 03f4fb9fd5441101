"""What Corrow stores for a raw record that stays in the site's own file. docs/protocol.md has the format."""

import re
from functools import lru_cache
from hashlib import sha256

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from corrow.errors import InputError

MARK = b"\x89\xd1RAW\x1a\xf7\x9c"
COLUMNS = pa.schema(
    {"raw_file": pa.string(), "raw_offset": pa.int64(), "raw_length": pa.uint32(), "raw_crc32": pa.uint32()}
)
# All records that end in their own CRC-32 have the same one. So a pointer whose record has been read also
# ends in that record's digest, and says so by a bit of its length.
DIGEST = pa.field("raw_digest", pa.binary(DIGEST_BYTES := 8))
_HAS_DIGEST = 1 << 30
_HEAD = np.dtype([("mark", "V8"), ("raw_offset", "<i8"), ("raw_length", "<u4"), ("raw_crc32", "<u4")])
MOST = {"raw_offset": 1 << 62, "raw_length": 16 << 20, "raw_crc32": (1 << 32) - 1}
_MOST_NAME_BYTES = 1000
MOST_BYTES = _HEAD.itemsize + _MOST_NAME_BYTES + DIGEST_BYTES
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


def digest_of(record: bytes | memoryview) -> bytes:
    return sha256(record).digest()[:DIGEST_BYTES]


def are_same(one: bytes, other: bytes) -> bool:
    """Of two records as they are stored. Pointers to one place are, unless both have digests that differ."""
    short, long = sorted([one, other], key=len)
    if len(long) != len(short) + DIGEST_BYTES or not (short.startswith(MARK) and long.startswith(MARK)):
        return one == other
    head = np.frombuffer(long.ljust(_HEAD.itemsize), _HEAD, 1).copy()
    head["raw_length"] ^= _HAS_DIGEST
    return short == head.tobytes() + long[_HEAD.itemsize : -DIGEST_BYTES]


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


def packed(columns: pa.RecordBatch) -> pa.Array:
    """The reverse of `unpacked`, for columns that have been checked. They may lack the `DIGEST`."""
    import pyarrow.compute as pc

    names = columns["raw_file"].cast(pa.large_binary())
    heads = np.empty(len(names), _HEAD)
    heads["mark"] = MARK
    for field in MOST:
        heads[field] = columns[field].fill_null(0).to_numpy()
    digests = columns[DIGEST.name] if DIGEST.name in columns.schema.names else pa.nulls(len(names))
    heads["raw_length"][digests.is_valid().to_numpy(zero_copy_only=False)] |= _HAS_DIGEST
    fixed = pa.Array.from_buffers(pa.binary(_HEAD.itemsize), len(heads), [None, pa.py_buffer(heads)])
    parts = fixed.cast(names.type), names, digests.cast(names.type).fill_null(b"")
    pointers = pc.binary_join_element_wise(*parts, pa.scalar(b"", names.type))
    return pc.coalesce(pointers, columns["raw"].cast(names.type))


def unpacked(stored: pa.Array) -> pa.RecordBatch:
    """`raw`, the `COLUMNS` and the `DIGEST`. A row has the one or the others, or neither."""
    import pyarrow.compute as pc

    marked = found(stored)
    pointers = stored.filter(marked)
    try:
        fixed = pc.binary_slice(pointers, 0, _HEAD.itemsize).cast(pa.binary(_HEAD.itemsize))
        heads = np.frombuffer(fixed.buffers()[1] or b"", _HEAD, len(fixed)).copy()
        has_digest = pa.array(heads["raw_length"] & _HAS_DIGEST != 0)
        rest = pc.binary_slice(pointers, _HEAD.itemsize, MOST_BYTES + 1)
        names = pc.if_else(has_digest, pc.binary_slice(rest, 0, -DIGEST_BYTES), rest).cast(pa.string())
        ends = pc.binary_slice(pointers, -DIGEST_BYTES, MOST_BYTES + 1).cast(DIGEST.type)
    except pa.ArrowInvalid:
        raise InputError("a stored pointer to a raw file is malformed") from None
    heads["raw_length"] &= ~np.uint32(_HAS_DIGEST)
    for field, most in MOST.items():
        if len(bad := np.flatnonzero((heads[field] < 0) | (heads[field] > most))):
            raise InputError(f"the stored pointer to {names[bad[0]].as_py()!r:.200} has a bad {field}")
    columns = pa.record_batch([names, *(pa.array(heads[field]) for field in MOST)], schema=COLUMNS)
    columns = columns.append_column(DIGEST, pc.if_else(has_digest, ends, pa.scalar(None, DIGEST.type)))
    if not marked.all():
        columns = columns.take(pa.array(np.cumsum(marked) - 1, mask=~marked))
    return columns.add_column(0, "raw", pc.if_else(marked, pa.scalar(None, stored.type), stored))
