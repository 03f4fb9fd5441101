"""Sets of runs or of times, as lists of spans."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable
from operator import itemgetter

Span = tuple[int, int]  # The end is excluded.


def united(spans: Iterable[Span], touching: bool) -> list[Span]:
    """Ascending and disjoint. Spans that only touch are joined if `touching`."""
    union: list[Span] = []
    for start, end in sorted(spans):
        if union and start < union[-1][1] + touching:
            union[-1] = (union[-1][0], max(union[-1][1], end))
        else:
            union.append((start, end))
    return union


def intersection(these: list[Span], disjoint: list[Span]) -> list[Span]:
    """`disjoint` ascend."""
    start_of, end_of = itemgetter(0), itemgetter(1)
    return [
        (max(start, other[0]), min(end, other[1]))
        for start, end in these
        for other in disjoint[
            bisect_right(disjoint, start, key=end_of) : bisect_left(disjoint, end, key=start_of)
        ]
        if start < end
    ]
