"""The fragments on a node's disks, read as docs/formats/storage.md describes them."""

import os
import struct
import zlib
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

BLOCK = 4096
HEADER = struct.Struct("<4sIQIIII")


@dataclass(frozen=True, order=True)
class Fragment:
    volume: int
    object: int
    index: int
    path: Path
    start: int
    size: int  # Of its frame.

    @property
    def is_raw(self):
        return self.volume % 2 == 1

    @property
    def has_note(self):
        """Of what a load stores, only the note of its change does."""
        return b"CRWL" in self.read()

    def read(self):
        with self.path.open("rb") as file:
            return os.pread(file.fileno(), self.size, self.start)

    def erase(self):
        """For a stopped node, which then finds at its start that it lacks the fragment."""
        with self.path.open("r+b") as file:
            os.pwrite(file.fileno(), bytes(self.size), self.start)
        self.path.with_suffix(".table").unlink(missing_ok=True)


def extents(folder):
    walked = (Path(parent, name) for parent, _, names in os.walk(folder) for name in names)
    return sorted(path for path in walked if path.suffix == ".extent")


def volume_of(path):
    return int(path.name.partition(".")[0], 16)


def fragments_in(path):
    """Those that are written to their end."""
    with suppress(FileNotFoundError), path.open("rb") as file:
        start = 0
        while len(header := os.pread(file.fileno(), HEADER.size, start)) == HEADER.size:
            magic, _, volume, number, index, length, _ = HEADER.unpack(header)
            if magic != b"CRWF":
                start += BLOCK
                continue
            blocks = -(-length // BLOCK)
            last = (blocks - 1) * BLOCK
            tail = (
                os.pread(file.fileno(), length - last + 4 * blocks, start + HEADER.size + last)
                if length
                else b""
            )
            checked = header[8:24] + struct.pack("<i", blocks - 1) + tail[: length - last]
            size = HEADER.size + length + 4 * blocks
            if not length or tail[-4:] == struct.pack("<I", zlib.crc32(checked)):
                yield Fragment(volume, number, index, path, start, size)
            start += -(-size // BLOCK) * BLOCK


def fragments(folder):
    return {fragment for path in extents(folder) for fragment in fragments_in(path)}
