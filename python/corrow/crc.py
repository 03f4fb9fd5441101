"""Checking any run of records against their CRC-32s, with one call to zlib.

The CRC of records laid end to end is the XOR of each one's, carried past the bytes that follow it. So every
CRC is carried to the end of the last record, once. A run is right if its own CRC, carried there too, is the
XOR of its records'.
"""

import zlib
from functools import cache

import numpy as np
from numpy.typing import NDArray

_CARRIED = np.dtype([("crc", "<u4"), ("past", "<i8")])
OF_OWN_CRC = 0x2144DF1C  # The CRC-32 of any bytes that end in their own.
_BYTES = np.arange(4)
_BLOCK = 16384  # Fits the processor's cache.


def carried(checksums: NDArray[np.uint32], lengths: NDArray[np.uint32]) -> NDArray[np.void]:
    """An entry for each record."""
    entries = np.empty(len(lengths), _CARRIED)
    entries["past"] = lengths.sum(dtype=np.int64) - lengths.cumsum(dtype=np.int64)
    for start in range(0, len(entries), _BLOCK):
        block = entries[start : start + _BLOCK]
        crcs, past = checksums[start : start + _BLOCK].astype("<u4"), block["past"]
        for place in range(_digits(int(past[0]))):
            crcs = _apply(_tables(place), past >> 4 * place & 15, crcs)
        block["crc"] = crcs
    return entries


def matches(data: memoryview, entries: NDArray[np.void]) -> bool:
    """Whether `data` is the records of these entries, which are consecutive and at least one.

    Not by NumPy's indexing, which gives up the interpreter lock: getting it back costs more than this loop.
    """
    crc, past = zlib.crc32(data), entries["past"].item(-1)
    for place in range(_digits(past)):
        table, digit = _tables(place).item, past >> 4 * place & 15
        a, b, c, d = crc.to_bytes(4, "little")
        crc = table(digit, 0, a) ^ table(digit, 1, b) ^ table(digit, 2, c) ^ table(digit, 3, d)
    return crc == int(np.bitwise_xor.reduce(entries["crc"]))


def sealed_stretches(record: bytes) -> set[tuple[int, int]]:
    """Those that end in their own CRC-32, each as the numbers of bytes before and after it.

    The whole record's CRC-32 is blind to their content. Padding of zeros or of ones is not counted.
    """
    ones = np.ones(len(record), np.uint32)
    of_byte = np.array([zlib.crc32(bytes([value])) for value in range(256)], np.uint32)
    so_far = np.bitwise_xor.accumulate(carried(of_byte[np.frombuffer(record, np.uint8)], ones)["crc"])
    if_sealed = so_far ^ carried(ones * OF_OWN_CRC, ones)["crc"]
    _, starts, lasts = np.intersect1d(np.insert(so_far, 0, 0), if_sealed, return_indices=True)
    return {
        (start, len(record) - end)
        for start, end in zip(starts.tolist(), (lasts + 1).tolist(), strict=True)
        if start < end - 4 and record[end - 4 : end] not in (bytes(4), b"\xff" * 4)
    }


def _digits(number: int) -> int:
    return (number.bit_length() + 3) // 4


def _apply(
    tables: NDArray[np.uint32], digits: NDArray[np.int64] | int, crcs: NDArray[np.uint32]
) -> NDArray[np.uint32]:
    rows, parts = digits * tables[0].size, crcs[..., None].view(np.uint8)
    a, b, c, d = (
        tables.take(np.add(rows + 256 * byte, parts[..., byte], dtype=np.int64)) for byte in range(4)
    )
    result: NDArray[np.uint32] = a ^ b ^ c ^ d
    return result


@cache
def _tables(place: int) -> NDArray[np.uint32]:
    """[digit] carries a CRC past digit * 16**place bytes. The map is linear: a table a byte."""
    tables = np.empty((16, 4, 256), "<u4")
    tables[0] = np.arange(256) << 8 * _BYTES[:, None]
    if place:
        tables[1] = _apply(_tables(place - 1), 15, _tables(place - 1)[1])
    else:
        tables[1].flat = [zlib.crc32(b"\0", crc) ^ zlib.crc32(b"\0") for crc in tables[0].ravel().tolist()]
    for digit in range(2, 16):
        tables[digit] = _apply(tables, 1, tables[digit - 1])
    return tables
