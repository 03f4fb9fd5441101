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


def look_up(table, rows):
    if "edges" not in table:
        values = {int(run): value for run, value in table["values"].items()}
        found = np.array([values.get(run) for run in rows.name("run")], dtype=float)
    else:
        by = [table["by"]] if isinstance(table["by"], str) else table["by"]
        edges = table["edges"] if isinstance(table["edges"][0], list) else [table["edges"]]
        framed = np.pad(np.array(table["values"], dtype=float), 1, constant_values=np.nan)
        found = framed[
            tuple(edges_passed(each, evaluate(axis, rows)) for axis, each in zip(by, edges, strict=True))
        ]
    return found * constant(f"1 {table.get('unit', '')}")
