"""Finds the zeros that stand at the end of an HDF5 array whose writer stopped part way through a chunk.

They have the bytes of written zeros, so only their place tells: a measurement isn't 0 in just its last rows.
"""

import math
from collections.abc import Callable

import numpy as np
import pyarrow as pa

from corrow.errors import InputError

_LEAST_ODDS = 10_000  # Against the zeros being last by chance.


def refuse_unwritten_end(read: Callable[[int, int], pa.Array], rows: int, step: int) -> None:
    """`read` gives a column's rows from a start to a stop. The first may be 0, as a count's is."""
    written, seen = 0, set[float]()
    for stop in range(rows, 1, -step):
        start = max(stop - step, 1)
        values = read(start, stop).to_numpy(zero_copy_only=False)
        if not written and len(values := np.trim_zeros(values, "b")):
            written = start + len(values)
        if written == rows or not values.all():
            return
        seen.update(np.unique(values)[:2])
    # A constant that falls to 0 is a setting, such as a source's position.
    if len(seen) > 1 and math.comb(rows, min(written, rows - written, 64)) >= _LEAST_ODDS:
        raise InputError(
            f"it is 0 from row {written:,} on and nowhere before, as if those were never written: shorten it "
            "to the rows that were, or if the zeros are meant, give --set 'NAME = NAME'"
        )
