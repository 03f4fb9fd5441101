"""How a client's requests wait for a cluster that is overloaded."""

import math
import threading
from collections.abc import Callable

_LEAST_PAUSE_SECONDS = 0.25
_MOST_PAUSE_SECONDS = 10.0
_MEMORY_SECONDS = 2.0  # Without a refusal for this long, the overload is over.


class Overload:
    """One client's refused requests. Safe to share between threads."""

    def __init__(self) -> None:
        self._first_refusal = self._last_refusal = -math.inf
        self._waiting: dict[object, tuple[float, Callable[[], None]]] = {}
        self._lock = threading.Lock()

    def pause(self, since: float, now: float) -> float:
        """As long again as this request or the client has waited, or the refusals would take the cores."""
        if now - self._last_refusal > _MEMORY_SECONDS:
            self._first_refusal = now
        self._last_refusal = now
        return min(max(now - since, now - self._first_refusal, _LEAST_PAUSE_SECONDS), _MOST_PAUSE_SECONDS)

    def join(self, request: object, since: float, wake: Callable[[], None]) -> None:
        with self._lock:
            self._waiting[request] = since, wake

    def leave(self, request: object) -> None:
        if request in self._waiting:
            with self._lock:
                self._waiting.pop(request, None)

    def wake_one(self) -> None:
        """A request has ended. Its thread's next would else take its place, and the others starve."""
        with self._lock:
            if self._waiting:
                oldest = min(self._waiting, key=lambda request: self._waiting[request][0])
                self._waiting.pop(oldest)[1]()
