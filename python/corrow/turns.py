"""Which gateway gets the next request of a fetch."""

import threading
import time
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterator, Sequence
from contextlib import contextmanager

_KEPT = 0.98  # Of what is known, at each turn. So a gateway that was slow gets another chance.


class Turns:
    """Records come in order, so a slow gateway with a full share would set the pace. Safe to share."""

    def __init__(self, clock: Callable[[], float] = time.monotonic) -> None:
        self._clock = clock
        self._took: dict[Hashable, float] = {}
        self._started: dict[Hashable, list[float]] = defaultdict(list)
        self._lock = threading.Lock()

    @contextmanager
    def take(self, gateways: Sequence[Hashable]) -> Iterator[int]:
        """Gives the place of the one that should answer soonest, and times its request."""
        with self._lock:
            start = self._clock()
            chosen = min(gateways, key=lambda gateway: self._expected(gateway, start))
            self._started[chosen].append(start)
            self._took = {gateway: _KEPT * seconds for gateway, seconds in self._took.items()}
        try:
            yield gateways.index(chosen)
        finally:
            with self._lock:
                self._started[chosen].remove(start)
                self._took[chosen] = self._clock() - start

    def _expected(self, gateway: Hashable, now: float) -> tuple[float, int]:
        started = self._started[gateway]
        seconds = max(self._took.get(gateway, 0), now - min(started, default=now))
        return (len(started) + 1) * seconds, len(started)
