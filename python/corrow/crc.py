"""The CRC-32 of records laid end to end, from each one's CRC-32 and length."""

import zlib
from functools import cache

import numpy as np
from numpy.typing import NDArray

_Words = NDArray[np.uint32]
_BYTES = np.arange(4)


def combined(checksums: _Words, bytes_after: NDArray[np.int32]) -> int:
    """A record's part in the whole is its CRC, carried past the bytes after it: a hex digit at a time."""
    for place, maps in enumerate(_carries()):
        if not (digits := bytes_after >> 4 * place).any():
            break
        checksums = np.bitwise_xor.reduce(maps[digits[:, None] & 15, _BYTES, _split(checksums)], axis=-1)
    return int(np.bitwise_xor.reduce(checksums))


@cache
def _carries() -> _Words:
    """[place, digit] carries a CRC past digit * 16**place bytes. The map is linear: a table a byte."""
    identity = (np.arange(256) << 8 * _BYTES[:, None]).astype(np.uint32)
    step = np.vectorize(lambda crc: zlib.crc32(b"\0", crc) ^ zlib.crc32(b"\0"), [np.uint32])(identity)
    maps = np.empty((8, 16, 4, 256), np.uint32)
    for place in range(8):
        power = identity
        for digit in range(16):
            maps[place, digit] = power
            power = np.bitwise_xor.reduce(step[_BYTES, _split(power)], axis=-1)
        step = power
    return maps


def _split(words: _Words) -> NDArray[np.uint8]:
    return np.ascontiguousarray(words, "<u4")[..., None].view(np.uint8)
