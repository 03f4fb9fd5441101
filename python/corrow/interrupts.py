"""Ctrl-C, as other threads than the main one can see it.

Python raises KeyboardInterrupt only once the main thread runs Python again. DuckDB keeps that thread until
a scan ends, so the scan must end itself.
"""

import signal
import socket
import threading
from contextlib import suppress
from functools import cache

_lock = threading.Lock()
_count = 0


def listen() -> None:
    """Only the main thread can begin that. A program that has a wake-up descriptor of its own keeps it."""
    with _lock, suppress(ValueError):
        own = _sockets()[1].fileno()
        if (earlier := signal.set_wakeup_fd(own, warn_on_full_buffer=False)) not in (-1, own):
            signal.set_wakeup_fd(earlier)


def count() -> int:
    """How often Ctrl-C has come since `listen`, unless the program handles it in its own way."""
    global _count
    with _lock, suppress(BlockingIOError):
        signals = _sockets()[0].recv(1 << 16)
        if signal.getsignal(signal.SIGINT) is signal.default_int_handler:
            _count += signals.count(signal.SIGINT)
    return _count


class _LastingSocket(socket.socket):
    def __del__(self) -> None:
        """It stays open, since a signal may come until the process ends."""


@cache
def _sockets() -> list[_LastingSocket]:
    ends = [_LastingSocket(fileno=end.detach()) for end in socket.socketpair()]
    for end in ends:
        end.setblocking(False)
    return ends
