"""The histogram in a search's report, as an object and as rows."""

from itertools import pairwise, product
from math import inf
from typing import Any

from corrow.extras import require
from corrow.wire import Json


def to_hist(found: Json) -> Any:
    """A `hist.Hist`. With a weight, each bin has the sum of the weights and its variance."""
    hist = require("hist", "plot")
    from corrow.hist_arithmetic import Hist

    axes = [hist.axis.Variable(axis["edges"], label=_label(axis)) for axis in found["axes"]]
    histogram = Hist(*axes, storage=hist.storage.Weight() if "sums" in found else hist.storage.Double())
    view: Any = histogram.view(flow=True)
    if "sums" in found:
        view.value.flat[:] = [*map(float, found["sums"])]
        view.variance.flat[:] = [*map(float, found["squares"])]
    else:
        view.flat[:] = found["counts"]
    return histogram


def to_columns(found: Json) -> dict[str, list[Any]]:
    """A row for each bin, with the underflows and overflows."""
    bins = product(*(pairwise([-inf, *map(float, axis["edges"]), inf]) for axis in found["axes"]))
    columns: dict[str, list[Any]] = {}
    for name, edges in zip("xy", zip(*bins, strict=True), strict=False):
        columns[f"{name}_low"], columns[f"{name}_high"] = map(list, zip(*edges, strict=True))
    columns["count"] = found["counts"]
    if "sums" in found:
        columns |= {"sum": [*map(float, found["sums"])], "variance": [*map(float, found["squares"])]}
    return columns


def _label(axis: Json) -> str:
    return f"{axis['of']} [{axis['unit']}]".removesuffix(" []")
