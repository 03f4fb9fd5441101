"""Holds a result against the reference's."""

from collections import Counter

import numpy as np
import pyarrow as pa

IDENTITY = ["prompt_run", "prompt_event", "delayed_run", "delayed_event", "shift"]


def _identities(table):
    return list(
        zip(*(table[name].to_pylist() for name in IDENTITY if name in table.column_names), strict=True)
    )


def _identical(a, b):
    """Quick, but it says no to equal values of different types."""
    if a.equals(b):
        return True
    floats = a.type == b.type and pa.types.is_floating(a.type) and a.is_null().equals(b.is_null())
    return floats and np.array_equal(a.to_numpy(), b.to_numpy(), equal_nan=True)


def difference(got, expected):
    """The first way in which the tables differ, in words, or None. Floats must match to the last bit."""
    if missing := [name for name in expected.column_names if name not in got.column_names]:
        return f"the columns {missing} are missing"
    if all(_identical(got[name], expected[name]) for name in expected.column_names):
        return None
    rows, expected_rows = _identities(got), _identities(expected)
    if rows != expected_rows:
        lost = list((Counter(expected_rows) - Counter(rows)).elements())
        extra = list((Counter(rows) - Counter(expected_rows)).elements())
        if not lost and not extra:
            return "the rows are out of order"
        return f"of {len(expected_rows)} rows, {len(lost)} lost {lost[:3]}, {len(extra)} extra {extra[:3]}"
    for name in expected.column_names:
        for row, a, b in zip(rows, got[name].to_pylist(), expected[name].to_pylist(), strict=True):
            if a != b and not (a != a and b != b):
                return f"{name} of {row} is {a!r}, not {b!r}"
    return None


def assert_same(got, expected, context=""):
    problem = difference(got, expected)
    assert problem is None, f"{problem}\n{context}"
