"""Telling a slow link from a silent node, and sharing it among the requests of one transfer."""

import math
import threading
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Protocol

from corrow import sockets
from corrow.wire import PING_SECONDS, Node

# By then two more nodes have been asked, so it is not one node that is slow. And no ping has been missed yet.
SLOW_SECONDS = 3.5
# Pings wait behind the data. Where the bytes are counted, these only clear away tries that were given up.
SLOW_PING_SECONDS = 300.0
LEAST_BYTES_A_SECOND = 4096  # More than pings and heartbeats.
_COPIES_COUNTED = 4  # A request that always fails late must end too.
# Counting a socket's bytes takes 20 µs, so a count of many serves several requests. None gets the same twice.
_COUNT_SECONDS_A_SOCKET = 0.0004
_MOST_COUNT_SECONDS = 0.2


class Transfer:
    """Requests that travel side by side, as of a fetch or a live run. Safe to share between threads.

    On a slow link only the earliest may start a try. Each quick answer lets one more do so.
    """

    def __init__(self, widest: int) -> None:
        self.ping_seconds = PING_SECONDS
        self.silence = PING_SECONDS  # While it crawls, how long a try may seem to stand still.
        self.rate = math.inf  # In bytes a second, if the last large request was slow.
        self._width = self._widest = widest
        self._open: dict[Share, _Trying] = {}
        self._count: tuple[float, sockets.Traffic] = (0, {})
        self._lock = threading.Lock()

    @property
    def crawls(self) -> bool:
        """Whether the link has lately proved slow."""
        return self.ping_seconds == SLOW_PING_SECONDS

    def is_slow_for(self, size: int) -> bool:
        return size >= self.rate * SLOW_SECONDS

    def falls_to(self, rate: float) -> bool:
        """Whether its only try is far slower than the link was, as if its node were. Says so once."""
        falls = 2 * rate < self.rate < math.inf and self.tries().total() == 1
        if falls:
            self.rate = rate
        return falls

    @contextmanager
    def joined(self, share: "Share", request: "_Trying") -> Iterator[None]:
        if not self.crawls and self.is_slow_for(share.size):
            self.slow_down()
        with self._lock:
            self._open[share] = request
        try:
            yield
        finally:
            with self._lock:
                del self._open[share]

    def holds_back(self, share: "Share") -> bool:
        with self._lock:
            ahead = sum(other.place < share.place for other in self._open)
            return self._width < self._widest and ahead >= self._width

    def tries(self) -> Counter[Node]:
        with self._lock:
            return Counter(node for request in self._open.values() for node in request.nodes())

    def traffic(self, now: float) -> tuple[float, sockets.Traffic]:
        """A recent count of the process's bytes, after its time."""
        then, traffic = count = self._count
        if now - then >= min(len(traffic) * _COUNT_SECONDS_A_SOCKET, _MOST_COUNT_SECONDS):
            self._count = count = now, sockets.traffic()
        return count

    def slow_down(self, ping_seconds: float = SLOW_PING_SECONDS, silence: float = 0) -> None:
        with self._lock:
            self._width, self.ping_seconds = 1, max(self.ping_seconds, ping_seconds)
            self.silence = max(self.silence, silence)

    def speed_up(self, at_once: bool) -> None:
        """After an answer that came `at_once`, the next slow try may be its node's fault, and is raced."""
        with self._lock:
            self._width = min(self._width + 1, self._widest)
            if self._width == self._widest or at_once:
                self.ping_seconds = self.silence = PING_SECONDS


class _Trying(Protocol):
    def nodes(self) -> list[Node]: ...


@dataclass(eq=False)
class Share:
    """One request of a transfer. It may depend on those at earlier places, and never on later ones."""

    transfer: Transfer
    place: int
    size: int  # In bytes.
    _counted: int = 0
    _last_look: tuple[float, sockets.Traffic] | None = None

    def moved(self, nodes: list[Node], now: float) -> dict[Node, int]:
        """The bytes that its tries have moved since the last call, for those that are moving.

        Flight tells of whole batches only, so the system is asked. It counts by connection, and other calls
        may use the same. So the count ends at a few times the request's size.
        """
        now, traffic = self.transfer.traffic(now)
        before, self._last_look = self._last_look, (now, traffic)
        if before is None or self._counted > _COPIES_COUNTED * self.size:
            return {}
        then, earlier = before
        sharing = self.transfer.tries()
        moved = {node: sockets.carried(node.address, earlier, traffic) // sharing[node] for node in nodes}
        moved = {node: size for node, size in moved.items() if size > LEAST_BYTES_A_SECOND * (now - then)}
        self._counted += sum(moved.values())
        return moved
