"""A lookup table from a pandas Series or DataFrame, whose index says what each value is for."""

import math
from numbers import Real
from typing import Any

from corrow.digits import read_number
from corrow.errors import InputError
from corrow.table_rows import Ends, from_rows
from corrow.table_values import listed, refuse_unsorted
from corrow.wire import Json

_LABEL_ROUNDING = 0.01  # pandas.cut rounds the ends that it shows, and moves the first.


def from_series(table: Json) -> Json:
    """The same table with plain `values`, and with the `edges` of any intervals in the index."""
    given = table["values"]
    # As objects, or a column of floats would round another's integers.
    series = given.astype(object).stack() if hasattr(given, "columns") else given
    index = series.index
    values = [read_number(each) if isinstance(each, str) else each for each in listed(series)]
    levels = [index.get_level_values(level).tolist() for level in range(index.nlevels)]
    if not values:
        raise InputError("the Series is empty")
    binned = [hasattr(level[0], "closed") for level in levels]
    if "runs" in table or ("edges" in table and not any(binned)):
        of_one_frame = hasattr(table.get("runs"), "sort_index") and table["runs"].index.equals(given.index)
        if "runs" in table and not of_one_frame:
            _refuse_other_order(table["runs"], given.index)
        if not of_one_frame or given is not series:
            refuse_unsorted(index)
        return table | {"values": given.to_numpy(object).tolist() if hasattr(given, "columns") else values}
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


def _refuse_other_order(runs: Any, index: Any) -> None:
    """Values go with `runs` by position, which must not contradict their labels."""
    labels, own = index.tolist(), list(listed(runs))
    beside = runs.index.tolist() if hasattr(runs, "sort_index") else labels
    numbers_rows = index.name is None and labels == list(range(len(labels)))
    names_runs = index.name in ("run", "prompt_run") or (not numbers_rows and set(labels) == set(own))
    if names_runs and labels != own:
        raise InputError(
            "the Series' index is not in the order of `runs`. If its values are, give its to_numpy(); "
            "if its labels are runs, leave `runs` out"
        )
    if beside != labels and set(beside) == set(labels) and not names_runs:
        raise InputError(
            "`runs` and `values` have their rows in different orders. If equal labels belong together, "
            "give the sort_index() of both; if equal positions do, their to_numpy()"
        )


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
