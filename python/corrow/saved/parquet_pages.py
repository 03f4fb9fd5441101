"""The pages of a Parquet file that has no footer. Each has a header in Thrift's compact protocol."""

import zlib
from contextlib import suppress
from mmap import mmap

_FIRST_PAGE = 4
_STORED_SIZE, _CRC = 3, 4  # Fields of a page's header.
_BOOLS, _INTEGERS, _BINARY, _STRUCT = (1, 2), (4, 5, 6), 8, 12


def sound_bytes(data: mmap) -> int:
    """Where the first page starts that is damaged or missing."""
    at = _FIRST_PAGE
    with suppress(LookupError, RecursionError):
        while True:
            header, start = _struct(data, at)
            end = start + header[_STORED_SIZE]
            if not start < end <= len(data) or zlib.crc32(data[start:end]) != header[_CRC] % 2**32:
                break
            at = end
    return at


def _struct(data: mmap, at: int) -> tuple[dict[int, int], int]:
    """Its integers by field, and its end."""
    integers, field = {}, 0
    while head := data[at]:
        field, kind, at = field + (head >> 4), head & 15, at + 1
        if kind in _INTEGERS:
            value, at = _varint(data, at)
            integers[field] = value >> 1 ^ -(value & 1)
        elif kind == _BINARY:
            at = sum(_varint(data, at))
        elif kind == _STRUCT:
            _, at = _struct(data, at)
        elif kind not in _BOOLS:
            raise LookupError
    return integers, at + 1


def _varint(data: mmap, at: int) -> tuple[int, int]:
    value = 0
    for index in range(10):
        value |= (data[at + index] & 127) << 7 * index
        if data[at + index] < 128:
            return value, at + index + 1
    raise LookupError
