"""The CRC-32 of records laid end to end, from each one's CRC-32 and length."""

import zlib
from array import array
from collections.abc import Iterable, Sequence
from functools import cache

import numpy as np

_BYTES = np.arange(4)


def combined(checksums: Iterable[int], lengths: Iterable[int]) -> int:
    """Carries the CRC so far past each record, a hex digit of its length at a time, and adds the record's.

    Not in NumPy, whose look-ups give up the interpreter lock: getting it back costs more than this loop.
    """
    carries, crc = _carries(), 0
    for checksum, length in zip(checksums, lengths, strict=True):
        for by_digit in carries:
            if not length:
                break
            a, b, c, d = by_digit[length & 15]
            crc = a[crc & 255] ^ b[crc >> 8 & 255] ^ c[crc >> 16 & 255] ^ d[crc >> 24]
            length >>= 4
        crc ^= checksum
    return crc


@cache
def _carries() -> list[list[list[Sequence[int]]]]:
    """[place][digit] carries a CRC past digit * 16**place bytes. The map is linear: a table a byte."""
    identity = (np.arange(256) << 8 * _BYTES[:, None]).astype("<u4")
    step = np.vectorize(lambda crc: zlib.crc32(b"\0", crc) ^ zlib.crc32(b"\0"), [np.uint32])(identity)
    carries: list[list[list[Sequence[int]]]] = [[] for _ in range(8)]
    for by_digit in carries:
        power = identity
        for _ in range(16):
            by_digit.append([array("I", table.tobytes()) for table in power])
            power = np.bitwise_xor.reduce(step[_BYTES, power[..., None].view(np.uint8)], axis=-1)
        step = power
    return carries
