"""A lookup table from a pandas Series or DataFrame, whose index says what each value is for."""

import math
from numbers import Real
from typing import Any

from corrow.errors import InputError
from corrow.table_rows import Ends, from_rows
from corrow.wire import Json

_LABEL_ROUNDING = 0.01  # pandas.cut rounds the ends that it shows, and moves the first.


def from_series(table: Json) -> Json:
    """The same table with plain `values`, and with the `edges` of any intervals in the index."""
    series = table["values"].stack() if hasattr(table["values"], "columns") else table["values"]
    index, values = series.index, _exactly(series).tolist()
    levels = [index.get_level_values(level).tolist() for level in range(index.nlevels)]
    if not values:
        raise InputError("the Series is empty")
    binned = [hasattr(level[0], "closed") for level in levels]
    if "runs" in table or ("edges" in table and not any(binned)):
        if not index.is_monotonic_increasing:
            raise InputError(
                "the Series' index is out of order, so it is unclear what each value is for. "
                "Give its sort_index(); or if the values are in order, its to_numpy()"
            )
        return table | {"values": _exactly(table["values"]).to_numpy()}
    keys: dict[str, Ends] = {}
    bins: dict[str, Ends] = {}
    for name, level in _in_order_of_by(table.get("by"), list(index.names)).items():
        if binned[level]:
            bins[name] = _ends(levels[level])
        elif name == "run" and type(index).__name__ == "RangeIndex" and index.name is None and index[0] == 0:
            raise InputError("the Series' index only numbers its rows: give set_index('run') first")
        else:
            keys[name] = levels[level], levels[level]
    made = from_rows(keys, bins, values)
    if "edges" in table:
        _check_edges(table["edges"], made.pop("edges"))
    return table | made


def _exactly(values: Any) -> Any:
    """A Series or DataFrame of floats; or of Python's integers, which a float might round, and NaN."""
    kinds = values.dtypes if hasattr(values, "columns") else [values.dtype]
    if all(each.kind in "iu" for each in kinds):
        return values.astype(object).where(values.notna(), math.nan)
    return values.astype(float)


def _in_order_of_by(by: Any, names: list[Any]) -> dict[str, int]:
    """The level of the index for each of `by`: by its name, if that fits, or else by its place."""
    names = [str(name).removeprefix("prompt_").removeprefix("delayed_") if name else "" for name in names]
    by = names if by is None else [by] if isinstance(by, str) else list(by)
    if len(set(by) - {""}) != len(names):
        raise InputError(f"`by` must name each of the {len(names)} levels of the Series' index")
    if set(by) == set(names):
        return {name: names.index(name) for name in by}
    if any(name in by and by.index(name) != level for level, name in enumerate(names)):
        raise InputError(f"the levels of the Series' index are {names}, which is not the order of `by`")
    return {name: level for level, name in enumerate(by)}


def _ends(intervals: list[Any]) -> Ends:
    if intervals[0].closed != "left":
        raise InputError(
            f"a table's bin includes just its lower edge, but the Series' index has {intervals[0]}. "
            "Give pandas.cut right=False"
        )
    lows, highs = (
        [end.as_unit("ns").value if hasattr(end, "as_unit") else end for end in ends]
        for ends in zip(*((each.left, each.right) for each in intervals), strict=True)
    )
    return lows, highs


def _check_edges(given: Any, own: list[list[Any]]) -> None:
    """Edges with a unit can only be counted."""
    lists = given if hasattr(given[0], "__len__") and not isinstance(given[0], str) else [given]

    def agree(edge: Any, label: Any, span: Any) -> bool:
        return not isinstance(edge, Real) or math.isclose(
            edge, label, rel_tol=0, abs_tol=_LABEL_ROUNDING * span
        )

    if [*map(len, lists)] != [*map(len, own)] or not all(
        agree(edge, label, labels[-1] - labels[0])
        for edges, labels in zip(lists, own, strict=True)
        for edge, label in zip(edges, labels, strict=True)
    ):
        raise InputError(
            f"the intervals of the Series' index have the edges {own}. Give those, or no `edges`"
        )
