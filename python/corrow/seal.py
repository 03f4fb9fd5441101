"""A checksum that ties a result's rows to its snapshot.

Other programs keep the first table's origin when they join several, and numbers and times can't show that a
row is another snapshot's. The checksum is a sum, so the rows' order and batches make no difference.
"""

from dataclasses import replace

import pyarrow as pa

from corrow.origin import Origin

BROKEN = ""  # As `Origin.numbers`: rows from a file that had none, or from rows that didn't fit theirs.
_ROWS_AT_ONCE = 1 << 15  # Their keys stay in the processor's cache.


def is_bare(origin: Origin, names: list[str]) -> bool:
    """Whether these columns give each event's run and number, and nothing to check them by."""
    return has_numbers(origin, names) and not any(
        f"{member}_{field}" in names for member in origin.members for field in ("time", "address")
    )


def sealed(origin: Origin, rows: pa.Table | pa.RecordBatch) -> Origin:
    """With `rows` added to its checksum."""
    import numpy as np

    numbers = rows.select(_numbers_in(origin, rows.column_names))
    total = int(origin.numbers or "0", 16)
    for first in range(0, len(rows), _ROWS_AT_ONCE):
        keys, upper = np.zeros((2, min(len(rows) - first, _ROWS_AT_ONCE)), np.uint64)
        for column in numbers.slice(first, _ROWS_AT_ONCE).columns:
            for each in np.asarray(column).astype(np.uint64, copy=False), np.uint64(1):
                keys += each
                keys *= np.uint64(0x9E3779B97F4A7C15)
                keys ^= np.right_shift(keys, np.uint64(32), out=upper)
        total += int(keys.sum())
    return replace(origin, numbers=f"{total % 2**64:016x}")


def is_intact(origin: Origin, rows: pa.Table) -> bool:
    if not origin.numbers or not has_numbers(origin, rows.column_names):
        return False
    return origin.numbers == sealed(replace(origin, numbers=None), rows).numbers


def has_numbers(origin: Origin, names: list[str]) -> bool:
    return bool(_numbers_in(origin, names))


def _numbers_in(origin: Origin, names: list[str]) -> list[str]:
    """Fetched records have them without a member's name."""
    prefixes = ["", *(f"{member}_" for member in origin.named)]
    pairs = ([f"{prefix}run", f"{prefix}event"] for prefix in prefixes)
    return [name for pair in pairs if {*pair} <= {*names} for name in pair]
