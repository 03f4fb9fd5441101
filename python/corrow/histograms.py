"""The histogram in a search's report, as an object and as rows."""

from itertools import pairwise, zip_longest
from math import inf, prod
from pathlib import Path
from typing import Any

import pyarrow as pa

from corrow import times
from corrow.atomic import PathLike, replacing
from corrow.errors import InputError
from corrow.extras import require
from corrow.origin import Origin
from corrow.saved import save_table
from corrow.wire import Json

_EdgeType = tuple[pa.DataType, float, float]  # With the far ends of the underflow and the overflow.


def to_hist(found: Json) -> Any:
    """A `hist.Hist`. With a weight, each bin has the sum of the weights and its variance."""
    hist = require("hist", "plot")
    from corrow.hist_arithmetic import Hist

    axes = [_categories(hist, group) for group in found.get("groups", ())]
    axes += [hist.axis.Variable(axis["edges"], label=_label(axis)) for axis in found["axes"]]
    histogram = Hist(*axes, storage=hist.storage.Weight() if "sums" in found else hist.storage.Double())
    view: Any = histogram.view(flow=True)
    if "sums" in found:
        view.value.flat[:] = [*map(float, found["sums"])]
        view.variance.flat[:] = [*map(float, found["squares"])]
    else:
        view.flat[:] = found["counts"]
    return histogram


def to_table(found: Json) -> pa.Table:
    """A row for each bin, with the underflows and overflows."""
    return to_tables([found])[0]


def to_tables(histograms: list[Json]) -> list[pa.Table]:
    """A table for each histogram. An axis's edges have the same type in all the tables."""
    alike = zip_longest(*(found["axes"] for found in histograms))
    edge_types = [_edge_type([axis for axis in axes if axis]) for axes in alike]
    return [_table(found, edge_types) for found in histograms]


def _table(found: Json, edge_types: list[_EdgeType]) -> pa.Table:
    along: list[tuple[list[str], list[Any]]] = [
        (["start", "end"], group["values"])
        if group["of"] == "time"
        else ([group["of"]], [*zip(group["values"])])
        for group in found.get("groups", ())
    ]
    kinds = [pa.int64()] * len(along)
    for name, axis, (kind, least, most) in zip("xyzw", found["axes"], edge_types, strict=False):
        ends = [least, *map(type(least), axis["edges"]), most]
        kinds.append(kind)
        along.append(([f"{name}_low", f"{name}_high"], [*pairwise(ends)]))
    sizes = [len(values) for _, values in along]
    columns = [
        (name, _along(axis, sizes, pa.array([each[part] for each in values], kinds[axis])))
        for axis, (names, values) in enumerate(along)
        for part, name in enumerate(names)
    ]
    columns.append(("count", pa.array(found["counts"], pa.int64())))
    for name, key in [("sum", "sums"), ("variance", "squares")] if "sums" in found else []:
        columns.append((name, pa.array(map(float, found[key]), pa.float64())))
    names = [name for name, _ in columns]
    if taken := [name for name in names if names.count(name) > 1]:
        raise InputError(
            f"by: a histogram's table has a column `{taken[0]}` of its own. Use `histogram`, which gives axes"
        )
    return pa.table(dict(columns))


def _edge_type(axes: list[Json]) -> _EdgeType:
    """Floats, unless those would round an edge. Then integers, whose flow bins end where their type does."""
    edges = [edge for axis in axes for edge in axis["edges"]]
    if all(float(edge) == edge for edge in edges):
        return pa.float64(), -inf, inf
    for kind, least, most in (pa.int64(), -(2**63), 2**63 - 1), (pa.uint64(), 0, 2**64 - 1):
        if all(int(edge) == edge and least <= edge <= most for edge in edges):
            return kind, least, most
    raise InputError(
        f"a float would round the edges of `{axes[0]['of']}` in a table. "
        "Make them all whole numbers of 64 bits"
    )


def _along(axis: int, sizes: list[int], values: pa.Array) -> pa.Array:
    """For each bin in row-major order, the value of its place on this axis."""
    if 0 in sizes:
        return values[:0]
    if (inner := prod(sizes[axis + 1 :])) > 1:
        values = pa.concat_arrays([pa.repeat(value, inner) for value in values])
    return pa.concat_arrays([values] * prod(sizes[:axis]))


def save(path: PathLike, found: Json, table: pa.Table, origin: Origin) -> None:
    """`table` has its bins. A ROOT histogram has one to three axes, each with a bin at least."""
    if (
        Path(path).suffix.lower() != ".root"
        or len([*found.get("groups", ()), *found["axes"]]) > 3
        or not table
    ):
        return save_table(path, table, origin)
    from corrow.saved.root import write

    with replacing(path) as draft:
        write(draft, iter([table]), origin.to_json, _for_root(found))


def _for_root(found: Json) -> Any:
    """uproot would drop all flow bins unless each axis has both, so the categories get empty ones."""
    import numpy as np

    histogram = require("hist", "root").Hist(to_hist(found))  # Only that class keeps its labels.
    margins = [(1, 1)] * len(found.get("groups", ())) + [(0, 0)] * len(found["axes"])

    def padded(moment: Any) -> Any:
        return lambda flow=False: np.pad(moment(flow=True), margins) if flow else moment()

    histogram.values, histogram.variances = padded(histogram.values), padded(histogram.variances)
    return histogram


def _categories(hist: Any, group: Json) -> Any:
    """The library's integers have 32 bits, so larger values and intervals are text."""
    values = group["values"]
    if group["of"] == "time":
        values = ["/".join(map(times.iso, ends)) for ends in values]
    elif all(abs(value) < 2**31 for value in values):
        return hist.axis.IntCategory(values, name=group["of"], overflow=False)
    return hist.axis.StrCategory([*map(str, values)], name=group["of"], overflow=False)


def _label(axis: Json) -> str:
    return f"{axis['of']} [{axis['unit']}]".removesuffix(" []")
