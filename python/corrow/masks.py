"""An offline cut, as the tools of an analysis give it."""

from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from corrow.errors import InputError
from corrow.sources.memory import to_arrow


def filtered(table: pa.Table, mask: Any) -> pa.Table:
    """The rows for which `mask` is true, in their order. A null counts as false."""
    if isinstance(mask, str):
        raise InputError("a mask has a bool for each row; a cut in words goes in the search's `where`")
    try:
        if isinstance(mask, pc.Expression):
            return table.filter(mask)
        column = to_arrow(_in_row_order(mask))
    except (InputError, TypeError, ValueError, pa.ArrowException) as error:
        raise InputError(f"can't filter by this mask: {error}") from None
    if len(column) != len(table):
        raise InputError(f"the mask has {len(column):,} values, but the result has {len(table):,} rows")
    if len(column) and column.type != pa.bool_():
        raise InputError(f"a mask has a bool for each row, but this holds {column.type}")
    return table.filter(column) if len(table) else table


def _in_row_order(mask: Any) -> Any:
    """A mask from a sorted data frame still has the rows' numbers as its index, and pandas goes by those."""
    if hasattr(mask, "sort_index") and mask.index.name is None and mask.index.dtype.kind in "iu":
        ordered = mask.sort_index()
        return ordered if np.array_equal(ordered.index, np.arange(len(mask))) else mask
    return mask
