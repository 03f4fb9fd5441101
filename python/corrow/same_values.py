"""Which rows of two columns are equal, whatever their types."""

import operator

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from corrow.connection import Connection
from corrow.errors import ConflictError
from corrow.fetch import ADDRESS, same_records


def same_values(db: Connection, old: pa.ChunkedArray, new: pa.ChunkedArray) -> NDArray[np.bool_]:
    """NaN and null count as equal to themselves."""
    if old.type == ADDRESS:
        try:
            return same_records(db, old, new)
        except ConflictError as error:
            raise ConflictError(
                f"{error}; to compare the rest, give `columns` without the addresses"
            ) from None
    if old.type == new.type:
        return _equal(old, new)
    # Floats can tell only that two values differ. Python compares an integer with a float exactly.
    rounded = [each.cast(pa.float64(), safe=False) for each in (old, new)]
    same = _equal(*rounded)
    doubtful = np.flatnonzero(same & (np.abs(rounded[0].to_numpy()) >= 2**53))
    same[doubtful] = [*map(operator.eq, old.take(doubtful).to_pylist(), new.take(doubtful).to_pylist())]
    return same


def _equal(old: pa.ChunkedArray, new: pa.ChunkedArray) -> NDArray[np.bool_]:
    both_missing = pc.and_(old.is_null(nan_is_null=True), new.is_null(nan_is_null=True))
    return np.array(pc.or_(pc.equal(old, new).fill_null(False), both_missing), bool)
