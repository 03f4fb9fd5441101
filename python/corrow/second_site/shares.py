"""Sharing the runs among batch jobs, and a job's among its threads."""

from collections.abc import Callable, Iterable, Sequence
from queue import Empty, SimpleQueue
from typing import TypeVar

from corrow import workers
from corrow.members import rows_of_part

T = TypeVar("T")

_RUNS_AT_ONCE = 3


def share_of(part: Sequence[int] | None) -> Callable[[int], bool]:
    """Goes by the run's number alone, since jobs may see different snapshots."""
    rows_of_part(0, part := (0, 1) if part is None else part)
    index, count = part
    return lambda run: run % count == index


def for_each(shares: Iterable[T], work: Callable[[T], object]) -> None:
    """After an error none begins, and those under way end first."""
    waiting: SimpleQueue[T] = SimpleQueue()
    for share in shares:
        waiting.put(share)
    errors: list[BaseException] = []

    def serve() -> None:
        while not errors:
            try:
                work(waiting.get_nowait())
            except Empty:
                return
            except Exception as error:
                errors.append(error)

    try:
        for thread in [workers.submit(serve) for _ in range(min(_RUNS_AT_ONCE, waiting.qsize()))]:
            thread.result()
    except BaseException as interruption:
        errors.append(interruption)
        raise
    if errors:
        raise errors[0]
