"""Asking the nodes that hold a large fetch's records, so that each crosses the network once.

A gateway of one core passes on only some tens of MB a second. See journal/decisions/fetching-from-holders.md.
"""

import heapq
import os
from collections.abc import Callable, Iterable, Iterator

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from corrow.connection import Connection
from corrow.errors import InputError

Rows = NDArray[np.intp]

# Records come in order, so a request reaches only so far beyond its first. The client holds about that much.
REACH_BYTES = 512 << 20
_PLACE = np.dtype([("volume", "<u8"), ("object", "<u4"), ("fragment", "<u4"), ("rest", "V16")])


def chosen(db: Connection, fields: NDArray[np.void]) -> NDArray[np.intp]:
    """For each record, a place in `db.gateways.listed`. Any node stands in for holders that it lacks.

    All records of an object go to the same copy, so that one node caches its pages.
    """
    places = fields.view(_PLACE)
    _, firsts, kinds = np.unique(
        places["volume"] + places["fragment"], return_index=True, return_inverse=True
    )
    stored = np.flatnonzero(places["volume"][firsts])
    try:
        request = {"addresses": fields[firsts[stored]].tobytes().hex()}
        told = dict(zip(stored, db.gateways.read("holders", request, 1.0)["holders"], strict=True))
    except InputError:  # The node is of an earlier release, or the fetch itself will say what is wrong.
        told = {}
    numbers = {node.address: number for number, node in enumerate(db.gateways.listed)}
    everyone = list(numbers.values())
    known = [[numbers[name] for name in told.get(kind, []) if name in numbers] for kind in range(len(firsts))]
    draws = (places["volume"] // 2 + places["object"]).tolist()
    choices = (known[kind] or everyone for kind in kinds.tolist())
    return np.array([nodes[draw % len(nodes)] for nodes, draw in zip(choices, draws, strict=True)])


def requests(
    nodes: NDArray[np.intp], lengths: NDArray[np.int64], size_after: Callable[[int], int], most_rows: int
) -> Iterator[Rows]:
    """The rows of each request, which all have one node, in the order of their first.

    Their reach grows with what has been asked for, so the first records come soon.
    """
    ends, by_node = np.cumsum(lengths), np.argsort(nodes, kind="stable")
    queues = [(int(rows[0]), rows) for rows in np.split(by_node, np.flatnonzero(np.diff(nodes[by_node])) + 1)]
    heapq.heapify(queues)
    asked = 0
    while queues:
        first, rows = heapq.heappop(queues)
        reach = np.searchsorted(ends, ends[first] + min(4 * asked, REACH_BYTES), "right")
        sizes = np.cumsum(lengths[rows[: min(int(np.searchsorted(rows, reach)), most_rows)]])
        count = max(int(np.searchsorted(sizes, size_after(asked), "right")), 1)
        asked += int(sizes[count - 1])
        yield rows[:count]
        if count < len(rows):
            heapq.heappush(queues, (int(rows[count]), rows[count:]))


def in_order(
    answers: Iterable[tuple[Rows, list[pa.RecordBatch]]], lengths: NDArray[np.int64], size: int
) -> Iterator[pa.RecordBatch]:
    """Batches of about `size` bytes, from answers that together have each row once.

    Nothing that is done for each record may give up the interpreter lock, as `nbytes` does.
    """
    held: dict[int, pa.RecordBatch] = {}  # Consecutive rows, by their first.
    before = [0, *np.cumsum(lengths).tolist()]
    given, due, ready = 0, 0, []
    for rows, batches in answers:
        numbers = iter(rows.tolist())
        for batch in batches:
            own = [next(numbers) for _ in range(batch.num_rows)]
            starts = [at for at, row in enumerate(own) if not at or row != own[at - 1] + 1]
            for start, end in zip(starts, [*starts[1:], len(own)], strict=True):
                held[own[start]] = batch.slice(start, end - start)
        while (run := held.pop(due, None)) is not None:
            due += run.num_rows
            ready.append(run)
            if before[due] - before[given] >= size or due == len(lengths):
                yield pa.concat_batches(ready) if len(ready) > 1 else run
                given, ready = due, []


def can_stay_connected(nodes: int) -> bool:
    """Whether that leaves the program half of the files that it may open."""
    return not hasattr(os, "sysconf") or not 0 < os.sysconf("SC_OPEN_MAX") < 2 * nodes
