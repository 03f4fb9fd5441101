"""Finds the zeros that stand at the end of HDF5 arrays whose writer stopped part way through a chunk.

They have the bytes of written zeros, so only their place tells. A row that is 0 in every column is no event.
But one column may really end in zeros, so that is only pointed out.
"""

import math
from collections.abc import Callable

import numpy as np
import pyarrow as pa

_LEAST_ODDS = 10_000  # Against the zeros being last by chance.


def doubt_of_end(read: Callable[[int, int], pa.Array], rows: int, step: int) -> str:
    """`read` gives a column's rows from a start to a stop. The first may be 0, as a count's is."""
    written, last, seen = 0, 0.0, set[float]()
    for stop in range(rows, 1, -step):
        start = max(stop - step, 1)
        values = read(start, stop).to_numpy(zero_copy_only=False)
        if not written and len(values := np.trim_zeros(values, "b")):
            written, last = start + len(values), abs(values[-1])
        if written == rows or not values.all():
            return ""
        seen.update(np.unique(abs(values))[:1])
    # A sorted column comes down to 0, and so does a setting, such as a source's position.
    if not seen or last == min(seen) or math.comb(rows, min(written, rows - written, 64)) < _LEAST_ODDS:
        return ""
    return (
        f"it is 0 from row {written:,} on and nowhere before, as if those were never written: shorten it "
        "to the rows that were, or if the zeros are meant, give --set 'NAME = NAME'"
    )


def is_blank(value: object) -> bool:
    """Whether a cell is as HDF5 fills it."""
    if isinstance(value, list | dict):
        return all(map(is_blank, value.values() if isinstance(value, dict) else value))
    return not (value.strip(b"\0") if isinstance(value, bytes) else value)
