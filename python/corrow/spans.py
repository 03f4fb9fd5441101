"""Sets of runs or of times, as lists of spans."""

from array import array
from base64 import b64encode
from bisect import bisect_left, bisect_right
from collections.abc import Iterable
from itertools import chain
from operator import itemgetter

from corrow.errors import InputError

Span = tuple[int, int]  # The end is excluded.
_MISREAD = range(1971, 365 * 86_400 * 10**9)  # Dates as years, days, seconds, ms or µs, taken for ns.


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


def common_times(these: list[Span], disjoint: list[Span]) -> list[Span]:
    """Their `intersection`, unless that would hide an end in the wrong unit, which the cluster refuses."""
    for own, others in (these, disjoint), (disjoint, these):
        early = next((end for span in own for end in span if end in _MISREAD), None)
        if early and others and min(others)[0] >= _MISREAD.stop:
            raise InputError(
                f"times: {early} ns is in 1970, long before the other times, so it may be in Unix seconds "
                "or another unit. Give nanoseconds or a date. For an open start, give 0"
            )
    return intersection(these, disjoint)


def packed(spans: Iterable[Span]) -> str:
    """As a request may have them, in half the room. Raises OverflowError."""
    return b64encode(array("q", chain.from_iterable(spans))).decode()


def without(these: list[Span], disjoint: list[Span]) -> list[Span]:
    """`disjoint` ascend."""
    ends = [-(2**64), *(end for span in disjoint for end in span), 2**64]
    return intersection(these, [gap for gap in zip(ends[::2], ends[1::2], strict=True) if gap[0] < gap[1]])
