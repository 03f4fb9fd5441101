"""An offline cut, as the tools of an analysis give it."""

from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from corrow.errors import InputError
from corrow.sources.values import to_arrow

_UNSURE = (
    "the mask's index shows no sure order of the result's rows. Keep the index that to_pandas() gave; "
    "or if the mask is in the rows' order, give mask.to_numpy()"
)


def filtered(table: pa.Table, mask: Any) -> pa.Table:
    """The rows for which `mask` is true, in their order."""
    if isinstance(mask, str):
        raise InputError("a mask has a bool for each row; a cut in words goes in the search's `where`")
    try:
        column = _evaluated(mask, table) if isinstance(mask, pc.Expression) else to_arrow(mask)
    except (InputError, TypeError, ValueError, pa.ArrowException) as error:
        raise InputError(f"can't filter by this mask: {error}") from None
    if len(column) != len(table):
        raise InputError(f"the mask has {len(column):,} values, but the result has {len(table):,} rows")
    if not len(table):
        return table
    if column.null_count:
        raise InputError(
            f"the mask is null in {column.null_count:,} of {len(table):,} rows, as a test of a near column "
            "is where there is no event. Say whether to keep those rows: mask.fillna(True) or "
            "mask.fillna(False) in pandas, fill_null or coalesce in Arrow, fill_none in awkward"
        )
    if column.type != pa.bool_():
        raise InputError(f"a mask has a bool for each row, but this holds {column.type}")
    return table.filter(column.take(_row_order(mask, table)) if hasattr(mask, "sort_index") else column)


def _evaluated(expression: pc.Expression, table: pa.Table) -> pa.ChunkedArray:
    from pyarrow import dataset

    return dataset.dataset(table).to_table(columns={"mask": expression})["mask"]


def _row_order(mask: Any, table: pa.Table) -> Any:
    """Where each row's value is in a pandas mask. One from a sorted data frame shows that by its index."""
    index, rows = mask.index, np.arange(len(table))
    if not index.is_unique and mask.groupby(level=[*range(index.nlevels)], dropna=False).nunique().max() > 1:
        raise InputError(_UNSURE)  # Among rows with one label, any order is possible.
    if all(name in table.column_names for name in index.names):
        if all(
            index.get_level_values(name).to_series().reset_index(drop=True).equals(table[name].to_pandas())
            for name in index.names
        ):
            return rows
    elif index.dtype.kind in "iu" and np.array_equal(np.sort(index), rows):
        return np.argsort(index.to_numpy())
    elif index.is_monotonic_increasing and not any(index.names):
        # `sort_index` makes any index rise, so it must also fit the rows as they stand.
        levels = map(index.get_level_values, range(index.nlevels))
        if all(_follows_rows(labels, table) for labels in levels):
            return rows
    raise InputError(_UNSURE)


def _follows_rows(labels: Any, table: pa.Table) -> bool:
    """Whether they count the rows from 1, or are some column's values in its order."""
    values = labels.as_unit("ns").asi8 if hasattr(labels, "as_unit") else labels.to_numpy()
    return np.array_equal(values, np.arange(len(table)) + 1) or any(
        np.array_equal(values, column.to_numpy())
        for column in table.columns
        if pa.types.is_primitive(column.type)
    )
