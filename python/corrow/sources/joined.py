"""Binary files that were joined end to end, as by `cat`, of which a reader would see just one."""

import mmap
import struct
from collections.abc import Sequence
from pathlib import Path

import pyarrow.parquet as pq

from corrow.errors import InputError
from corrow.spans import Span

IPC_MAGIC = b"ARROW1"
_HDF5_MAGIC = b"\x89HDF\r\n\x1a\n"
_JOINED = "it is several files joined end to end, of which only one can be read: load each by itself"
_BLOCK = struct.Struct("<qi4xq")  # A batch's offset, and the sizes of its header and body.
_BATCHES_ENTRY = 10  # In the list of where the footer's fields are.


def refuse_joined_root(path: Path, end: int) -> None:
    with _mapped(path) as content:
        if content[end : end + 4] == b"root":
            raise InputError(_JOINED)


def refuse_joined_hdf5(path: Path, start: int) -> None:
    """h5py doesn't tell where the file ends, so this reads the superblock, which lies at `start`."""
    with _mapped(path) as content:
        block = content[start : start + 128]
        size, at = (block[13], 24 + 4 * block[8]) if block[8] < 2 else (block[9], 12)
        base, _, end = (int.from_bytes(block[at + each * size :][:size], "little") for each in range(3))
        user_blocks = [0, *(1 << power for power in range(9, len(content).bit_length()))]
        places = (start + end - base + each for each in user_blocks)
        if any(content[place : place + len(_HDF5_MAGIC)] == _HDF5_MAGIC for place in places):
            raise InputError(_JOINED)


def refuse_joined_parquet(path: Path, metadata: pq.FileMetaData) -> None:
    groups = map(metadata.row_group, range(metadata.num_row_groups))
    chunks = [group.column(index) for group in groups if group.num_rows for index in range(group.num_columns)]
    starts = [chunk.dictionary_page_offset or chunk.data_page_offset for chunk in chunks]
    spans = [
        (start, start + chunk.total_compressed_size) for start, chunk in zip(starts, chunks, strict=True)
    ]
    with _mapped(path) as content:
        _refuse_joint(content, b"PAR1", spans, len(content) - metadata.serialized_size)


def refuse_joined_ipc(path: Path) -> None:
    """pyarrow doesn't tell where the batches lie, so this reads the footer, a checked flatbuffer."""
    with _mapped(path) as content:

        def number(at: int, form: str = "<i") -> int:
            return int(struct.unpack_from(form, content, at)[0])

        footer_end = len(content) - len(IPC_MAGIC) - 4
        footer = footer_end - number(footer_end)
        table = footer + number(footer)
        fields = table - number(table)
        entry = number(fields + _BATCHES_ENTRY, "<H") if number(fields, "<H") > _BATCHES_ENTRY else 0
        spans = []
        if entry:
            vector = table + entry + number(table + entry)
            blocks = _BLOCK.iter_unpack(content[vector + 4 : vector + 4 + number(vector) * _BLOCK.size])
            spans = [(start, start + header + body) for start, header, body in blocks]
        _refuse_joint(content, IPC_MAGIC, spans, footer)


def _refuse_joint(content: mmap.mmap, magic: bytes, described: Sequence[Span], footer: int) -> None:
    """The last footer describes only its own part. Within that, a raw record may hold any bytes."""
    first = min((start for start, _ in described), default=0)
    last = max((end for _, end in described), default=0)
    if any(content.find(2 * magic, *span) >= 0 for span in [(0, first), (last, footer)]):
        raise InputError(_JOINED)


def _mapped(path: Path) -> mmap.mmap:
    with path.open("rb") as file:
        return mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
