"""A lookup table from rows, each of which gives its keys, its bins and its value."""

import math
from collections import Counter
from collections.abc import Mapping, Sequence
from itertools import product
from typing import Any

from corrow.errors import InputError
from corrow.wire import Json

Ends = tuple[Sequence[Any], Sequence[Any]]  # Of a bin or of a range of keys, in each row.


def from_rows(keys: Mapping[str, Ends], bins: Mapping[str, Ends], values: Sequence[Any]) -> Json:
    """Its `by`, `values`, and any `edges`. A key's range has both its ends, and a bin only the lower."""
    edges, cells = _cells(bins, len(values))
    shape = [len(each) - 1 for each in edges]
    ranges = [
        [first if first == last else f"{first}-{last}" for first, last in zip(*ends, strict=True)]
        for ends in keys.values()
    ]
    named = list(zip(*ranges, strict=True)) if keys else [()] * len(values)
    places = list(zip(named, cells, strict=True))
    by_place, distinct, size = dict(zip(places, values, strict=True)), dict.fromkeys(named), math.prod(shape)
    if not len(values) == len(by_place) == len(distinct) * size:
        raise _uneven(Counter(places), list(keys), dict(zip(bins, edges, strict=True)))
    if not bins:
        return {
            "by": list(keys),
            "values": dict(zip(ranges[0] if len(keys) == 1 else named, values, strict=True)),
        }
    by_key = {key: nested([by_place[key, cell] for cell in range(size)], shape) for key in distinct}
    return {"by": [*keys, *bins], "edges": edges, "values": by_key if keys else by_key[()]}


def nested(values: list[Any], shape: list[int]) -> list[Any]:
    """Lists of lists, of which the innermost hold `values` in order."""
    for length in reversed(shape[1:]):
        values = [values[start : start + length] for start in range(0, len(values), max(length, 1))]
    return values


def _cells(bins: Mapping[str, Ends], rows: int) -> tuple[list[list[Any]], list[int]]:
    """The edges of each axis, and the cell of each row."""
    all_edges, cells = [], [0] * rows
    for axis, (lows, highs) in bins.items():
        edges = sorted({*lows, *highs})
        index = {edge: number for number, edge in enumerate(edges)}
        for low, high in sorted(set(zip(lows, highs, strict=True))):
            if index[high] != index[low] + 1:
                raise InputError(f"the bin of {axis} from {low} to {high} is reversed, or overlaps another")
        cells = [cell * (len(edges) - 1) + index[low] for cell, low in zip(cells, lows, strict=True)]
        all_edges.append(edges)
    return all_edges, cells


def _uneven(counts: Mapping[Any, int], keys: list[str], edges: Mapping[str, list[Any]]) -> InputError:
    count, key, corner = next(
        (counts[key, cell], key, corner)
        for key in dict.fromkeys(key for key, _ in counts)
        for cell, corner in enumerate(product(*(each[:-1] for each in edges.values())))
        if counts[key, cell] != 1
    )
    place = ", ".join(f"{name} = {value}" for name, value in zip([*keys, *edges], key + corner, strict=True))
    advice = (
        "If another column tells them apart, name it in `by`"
        if count
        else "Give it one, with NaN for no value"
    )
    return InputError(f"it has {count} rows for {'the cell from ' if edges else ''}{place}. {advice}")
