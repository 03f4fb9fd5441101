"""Lookup tables and the edges of bins."""

import re

import numpy as np

from .expression import constant, evaluate, exact, instant


def edges_passed(edges, values):
    """How many edges are at most each value, compared exactly. NaN is past them all."""
    values = exact(values).astype(object)
    limits = [instant(edge) if re.match(r"\d{4}-", str(edge)) else constant(edge) for edge in edges]
    with np.errstate(invalid="ignore"):
        return sum((~(values < limit).astype(bool)).astype(int) for limit in limits)


def holds(key, values):
    """`key` is as in a search file: a number or a range for each of `values`, with commas between."""
    ranges = [re.fullmatch(r"(-?\d+)(?:-(-?\d+))?", part.strip()) for part in str(key).split(",")]
    return all(
        int(ends[1]) <= value <= int(ends[2] or ends[1]) for ends, value in zip(ranges, values, strict=True)
    )


def look_up(table, rows):
    by = [table["by"]] if isinstance(table["by"], str) else table["by"]
    edges = table.get("edges", [])
    edges = edges if not edges or isinstance(edges[0], list) else [edges]
    keys, axes = by[: len(by) - len(edges)], by[len(by) - len(edges) :]
    bins = [edges_passed(each, evaluate(axis, rows)) for axis, each in zip(axes, edges, strict=True)]

    def at_bins(values):
        grid = np.array(values, dtype=float)
        return np.pad(grid, 1, constant_values=np.nan)[tuple(bins)] if bins else grid

    if keys:
        own = list(zip(*(rows.name(key).tolist() for key in keys), strict=True))
        found = np.full(len(own), np.nan)
        for key, values in table["values"].items():
            held = {each: holds(key, each) for each in set(own)}
            found = np.where(np.array([held[each] for each in own], bool), at_bins(values), found)
    else:
        found = at_bins(table["values"])
    return found * constant(f"1 {table.get('unit', '')}")
