"""Threads for blocking calls.

Not a ThreadPoolExecutor: a call to a paused node blocks for seconds, and must neither use up a fixed
number of threads nor keep the program from exiting.
"""

import atexit
import math
import os
import threading
import time
from collections import deque
from collections.abc import Callable, Generator, Iterable, Iterator
from concurrent.futures import Future, wait
from contextlib import contextmanager
from queue import SimpleQueue
from typing import TypeVar

T = TypeVar("T")
_Inbox = SimpleQueue[Callable[[], None]]

# Longer than a call can take to connect, given the channel options in wire.py.
_EXIT_GRACE_SECONDS = 6.0
# A library that reads ahead comes back for the next item sooner than this, unless it has enough.
_READ_AHEAD_SECONDS = 0.25

_borrowers: dict[int, float] = {}  # For each thread that reads what is `lent`: until when it may be at it.
_busy: dict[_Inbox, Callable[[], None]] = {}  # With what interrupts each.
_idle: list[_Inbox] = []
_exiting = threading.Event()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_busy.clear)
    os.register_at_fork(after_in_child=_idle.clear)
    os.register_at_fork(after_in_child=_borrowers.clear)


def spawn(task: Callable[[], None], interrupt: Callable[[], None] = lambda: None) -> None:
    """Starts `task` at once, on an idle thread or a new one.

    If the program exits first, `interrupt` is called again and again until the task has ended.
    """
    if _exiting.is_set():
        raise SystemExit
    try:
        inbox = _idle.pop()
    except IndexError:
        inbox = SimpleQueue()
        threading.Thread(target=_serve, args=(inbox,), name="corrow", daemon=True).start()
    _busy[inbox] = interrupt
    inbox.put(task)


def submit(task: Callable[[], T]) -> Future[T]:
    """The task starts at once, so its future can't be cancelled."""
    future: Future[T] = Future()
    future.set_running_or_notify_cancel()

    def run() -> None:
        try:
            future.set_result(task())
        except BaseException as error:
            future.set_exception(error)

    spawn(run)
    return future


def in_order(tasks: Iterable[Callable[[], T]], at_once: int, at_first: int = 2) -> Iterator[T]:
    """Yields each task's result, running up to `at_once` ahead of the reader.

    It starts with `at_first` and doubles, so that a slow link is not flooded before its speed is known.
    """
    running: deque[Future[T]] = deque()
    finished = 0
    for task in tasks:
        running.append(submit(task))
        if len(running) >= min(at_once, at_first + finished):
            yield running.popleft().result()
            finished += 1
    while running:
        yield running.popleft().result()


def read_ahead(items: Iterator[T]) -> Generator[T, None, None]:
    """Yields `items`, making each while the reader is busy with the one before."""

    def advance() -> tuple[T, ...]:
        return next(((item,) for item in items), ())

    coming = submit(advance)
    try:
        while found := coming.result():
            coming = submit(advance)
            yield found[0]
    finally:
        wait([coming])


def lent(items: Generator[T, None, None]) -> Generator[T, None, None]:
    """The same, for a library whose own threads may still be reading ahead when the program exits."""
    try:
        while True:
            with _borrowing():
                if _exiting.is_set():
                    raise SystemExit
                found = next(((item,) for item in items), ())
            if not found:
                return
            yield found[0]
    finally:
        with _borrowing():
            items.close()


@contextmanager
def _borrowing() -> Iterator[None]:
    _borrowers[threading.get_ident()] = math.inf
    try:
        yield
    finally:
        _borrowers[threading.get_ident()] = time.monotonic() + _READ_AHEAD_SECONDS


@atexit.register
def _settle() -> None:
    """A Flight call or a library's thread that enters a finalized interpreter crashes it, so all must end."""
    deadline = time.monotonic() + _EXIT_GRACE_SECONDS
    _exiting.set()
    _borrowers.pop(threading.get_ident(), None)
    while (now := time.monotonic()) < deadline and (_busy or now < max([0, *_borrowers.copy().values()])):
        for interrupt in _busy.copy().values():
            interrupt()
        time.sleep(0.002)
    _exiting.clear()  # The program's own exit handlers may still have work for the cluster.


def _serve(inbox: _Inbox) -> None:
    while True:
        inbox.get()()
        del _busy[inbox]
        _idle.append(inbox)
