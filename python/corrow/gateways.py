"""The client's one failure rule: ask another node, from where I had got to."""

import math
import os
import random
import socket
import threading
import time
from collections.abc import Callable, Generator, Iterable
from contextlib import closing
from dataclasses import dataclass
from functools import partial
from hashlib import blake2b
from heapq import nlargest
from itertools import islice
from queue import Empty, SimpleQueue
from time import perf_counter
from typing import Any, Generic, TypeVar

from corrow import sockets, workers
from corrow.config import Config
from corrow.errors import DeniedError, RetryableError
from corrow.overload import Overload
from corrow.transfer import LEAST_BYTES_A_SECOND, SLOW_PING_SECONDS, SLOW_SECONDS, Share
from corrow.wire import (
    PING_SECONDS,
    Call,
    Json,
    MissedPingError,
    Node,
    OverloadedError,
    TransportError,
    UntrustedNodeError,
    encode,
)

T = TypeVar("T")
Work = Callable[[Call], Generator[T, None, None]]

LANES = 8  # The most nodes that one client spreads its streams over.
_AVOID_SECONDS = 10.0
_JUST_NOW_SECONDS = 0.05
_LOOK_SECONDS = 0.5  # Between counts of a request's bytes.
_STEADY_LOOKS = 4  # Fewer may be bursts of other calls to the same node.
_LONGEST_SILENCE_SECONDS = 60.0
_MESSAGES_AHEAD = 4
_IMMEDIATE_RETRIES = 2  # As many as nodes may be down.
_SHARE_OF_RACES = 0.05
_END = object()
_RANDOM = random.SystemRandom()  # Scripts that share a seed must not share a gateway.


def _always(_: object) -> bool:
    return True


class Patience:
    """How long a node may be silent before a second is asked. Learnt as TCP learns its timeout."""

    def __init__(self, least: float, between_messages: float = 0) -> None:
        self._least = least
        self._between_messages = between_messages
        self._mean = 0.0
        self._deviation = 0.0

    def first(self) -> float:
        return max(self._least, self._mean + 4 * self._deviation)

    def later(self) -> float:
        return max(self._between_messages, self.first())

    def may_race(self, _silent: list[Node]) -> bool:
        """Whether another node may be asked, since these have not answered in time."""
        return True

    def may_retry(self) -> bool:
        """Whether work may be begun again that has failed on more nodes than may be down."""
        return True

    def observe(self, seconds: float) -> None:
        self._deviation += (abs(seconds - self._mean) - self._deviation) / 4
        self._mean += (seconds - self._mean) / 8

    def note_progress(self) -> None:
        """A request has got something that no other try has to earn again."""


class Thrifty(Patience):
    """For requests that cost the cluster much, which gateways that are merely slow must not multiply.

    Races and retries come out of one budget, as a gateway's hedges do: a twentieth of the requests, and one a
    second.
    """

    def __init__(self, least: float, between_messages: float = 0) -> None:
        super().__init__(least, between_messages)
        self._races = float(_IMMEDIATE_RETRIES)
        self._counted = time.monotonic()

    def may_race(self, _silent: list[Node]) -> bool:
        return self.may_retry()

    def may_retry(self) -> bool:
        now = time.monotonic()
        self._earn(now - self._counted)
        self._counted = now
        if self._races < 1:
            return False
        self._races -= 1
        return True

    def observe(self, seconds: float) -> None:
        super().observe(seconds)
        self._earn(_SHARE_OF_RACES)

    def _earn(self, races: float) -> None:
        self._races = min(self._races + races, _IMMEDIATE_RETRIES)


class Pace(Patience):
    """For the many requests of one transfer: `at_first` at least, and less only as they prove quick.

    What other transfers have taught says little, since their requests may have been far smaller.
    """

    def __init__(self, learnt: Patience, at_first: float) -> None:
        super().__init__(at_first)
        self._learnt = learnt
        self._at_first = at_first
        self._silent: set[Node] = set()  # Since the last answer.
        self.last_answer = 0.0  # The last that was progress, by time.monotonic.

    def first(self) -> float:
        return max(self._least, self._learnt.first())

    def may_race(self, silent: list[Node]) -> bool:
        """If more are silent than may be down, it is the link that is slow, and races would only fill it."""
        self._silent |= set(silent)
        return len(self._silent) <= _IMMEDIATE_RETRIES

    def observe(self, seconds: float) -> None:
        self._silent = set()
        self._learnt.observe(seconds)
        self._least = min(max(4 * seconds, 0.98 * self._least), self._at_first)

    def note_progress(self) -> None:
        self.last_answer = time.monotonic()


def _in_order_of_choice(config: Config) -> list[str]:
    """The same LANES nodes come first for all of a user's programs on one machine, and in random order.

    So those gateways are connected to their peers already, and other users and machines have other gateways.
    """
    who = os.fsencode(f"{config.token} {socket.gethostname()} ")
    ranked = sorted(config.nodes, key=lambda address: blake2b(who + address.encode()).digest())
    usual = ranked[:LANES]
    return _RANDOM.sample(usual, len(usual)) + ranked[LANES:]


class Gateways:
    """A cluster's nodes, best first. Safe to share between threads."""

    def __init__(self, config: Config, timeout: float) -> None:
        self.timeout = timeout
        self._nodes = [Node(address, config) for address in _in_order_of_choice(config)]
        self.listed = tuple(self._nodes)  # In an order that does not change.
        self._avoided: dict[Node, tuple[float, float]] = {}
        self._patience: dict[str, Patience] = {}
        self.overload = Overload()
        self._lock = threading.Lock()

    def __len__(self) -> int:
        return len(self._nodes)

    def close(self) -> None:
        for node in self._nodes:
            node.disconnect()

    def release(self, nodes: Iterable[Node]) -> None:
        """Keeps the connections to the usual ones only."""
        for node in set(nodes) - set(self._nodes[:LANES]):
            node.disconnect()

    def avoids(self, node: Node) -> bool:
        return self._avoided_until(node) >= time.monotonic()

    def patience(
        self, kind: str, least: float = 0.02, between_messages: float = 0, policy: type[Patience] = Patience
    ) -> Patience:
        """What this client has learnt about requests of one kind."""
        return self._patience.get(kind) or self._patience.setdefault(kind, policy(least, between_messages))

    def read(self, action: str, request: Json, least_patience: float = 0.05) -> Json:
        """An action that changes nothing, so that two nodes may be at it at once."""
        body = encode(request)
        return self.once(lambda call: call.action(action, body), self.patience(action, least_patience))

    def write(self, action: str, request: Json, least_patience: float = math.inf) -> Json:
        """An action that by default is sent again only when a try has failed."""
        body = encode(request)
        return self.once(lambda call: call.action(action, body), Patience(least_patience), self.responsive())

    def responsive(self, lane: int = 0, since: float = math.inf) -> Node:
        """A node that has just answered a ping; different lanes get different nodes.

        Pings are raced in place of requests that it would be costly to make twice. A node needs none if it
        has just spoken, and that was after `since`.
        """
        node = self.pick([], lane)
        if node is not None and node.last_heard > max(since, time.monotonic() - _JUST_NOW_SECONDS):
            return node
        patience = self.patience("ping behind streams" if lane else "ping")
        return self.once(Call.ping, patience, node)

    def once(
        self,
        ask: Callable[[Call], T],
        patience: Patience,
        first: Node | None = None,
        moved: Callable[[], float] = lambda: 0,
        share: Share | None = None,
    ) -> T:
        """`moved` says when it last got on without a message, as when a request ahead of it succeeded.

        With a `share` in a transfer, it takes turns on a slow link, and is not silent while its bytes move.
        """

        def work(call: Call) -> Generator[T, None, None]:
            yield ask(call)

        with closing(self.stream(lambda: work, patience, first=first, moved=moved, share=share)) as answers:
            return next(answers)

    def stream(
        self,
        resume: Callable[[], Work[T]],
        patience: Patience,
        is_progress: Callable[[T], bool] = _always,
        first: Node | None = None,
        shows_work: Callable[[T], bool] = _always,
        moved: Callable[[], float] = lambda: 0,
        share: Share | None = None,
        watched: bool = False,
    ) -> Generator[T, None, None]:
        """Yields a request's messages, moving from node to node. Closing it cancels the request.

        `resume` is called for each try, and must give work that starts after the last message yielded.
        A message `is_progress` if no other try would have to earn it again. Others may still show work,
        which keeps the request from timing out. `moved` and `share` are as for `once`. Without a share,
        a request that is `watched` does not time out while the bytes of a message move.
        """
        request = self, resume, patience, first, moved
        alone = _WatchedRace if watched else _Race
        race: _Race[T] = alone(*request) if share is None else _SharingRace(share, *request)
        return race.messages(is_progress, shows_work)

    def pick(self, busy: list[Node], lane: int = 0) -> Node | None:
        """Goes beyond the usual nodes only in place of those that are busy or avoided."""
        now, nodes = time.monotonic(), self._nodes
        sound = (node for node in nodes if node not in busy and self._avoided_until(node) < now)
        if best := list(islice(sound, min(lane + 1, LANES))):
            return best[lane % len(best)]
        return min((node for node in nodes if node not in busy), key=self._avoided_until, default=None)

    def demote(self, node: Node, silent_since: float = math.inf) -> None:
        """Makes the node the last of the usual ones, and avoids it for a while or until its silence ends."""
        with self._lock:
            self._avoided[node] = (time.monotonic() + _AVOID_SECONDS, silent_since)
            usual = sorted(self._nodes[:LANES], key=lambda other: other is node)
            self._nodes = usual + self._nodes[LANES:]

    def move_on(self) -> None:
        """Has the next request go to another node."""
        self.demote(self.pick([]) or self._nodes[0])

    def _avoided_until(self, node: Node) -> float:
        until, silent_since = self._avoided.get(node, (0, 0))
        return until if node.last_heard <= silent_since else 0


@dataclass(eq=False)
class _Try:
    """A call on a thread of its own, which posts its messages, and then _END or an exception."""

    call: Call
    started: float
    taken: SimpleQueue[None]
    answered: bool = False
    carried: int = 0  # Bytes, where they are counted.
    looks: int = 0  # At which it had moved some.
    last_moved: float = 0  # Steadily.
    last_byte: float = 0

    def pump(self, work: Work[Any], inbox: SimpleQueue[tuple["_Try", Any]]) -> None:
        try:
            with closing(work(self.call)) as messages:
                for count, message in enumerate(messages):
                    self.call.node.last_heard = time.monotonic()
                    inbox.put((self, message))
                    if count >= _MESSAGES_AHEAD and not self.call.cancelled:
                        self.taken.get()
                    self.call.check_wanted()
            inbox.put((self, _END))
        except BaseException as error:
            inbox.put((self, error))

    def cancel(self) -> None:
        self.call.cancel()
        self.taken.put(None)

    def interrupt(self) -> None:
        self.cancel()
        self.call.node.hang_up()


class _Race(Generic[T]):
    """The tries at one request. All start from the same place, so the first to answer cancels the others."""

    def __init__(
        self,
        gateways: Gateways,
        resume: Callable[[], Work[T]],
        patience: Patience,
        first: Node | None,
        moved: Callable[[], float] = lambda: 0,
    ) -> None:
        self._caller_moved = moved
        self._gateways = gateways
        self._resume = resume
        self._patience = patience
        self._first = first
        self._inbox: SimpleQueue[tuple[_Try, Any]] = SimpleQueue()
        self._tries: list[_Try] = []
        self._failures: list[RetryableError] = []  # Since the last progress.
        self._must_pay = False  # For its next try, unless another request ends first.
        self._silence = 0.0  # Allowed between messages, if more than usual.
        self._untrusted: set[Node] = set()
        self._ping_seconds = PING_SECONDS
        self._lost_work: list[float] = []  # Seconds, of each try that failed since the last progress.
        self._next_try = self._last_message = self._last_work = self._last_progress = time.monotonic()
        self._due = perf_counter()  # When this thread should run next.
        self._stood_still = 0.0  # Seconds since the last progress, as under Ctrl-Z. They are no node's fault.

    def messages(
        self, is_progress: Callable[[T], bool], shows_work: Callable[[T], bool]
    ) -> Generator[T, None, None]:
        try:
            while True:
                sender, message = self._receive()
                if isinstance(message, BaseException):
                    self._failed(sender, message)
                    continue
                self._won(sender)
                if message is _END:
                    self._tries.clear()
                    self._gateways.overload.wake_one()
                    return
                progress = is_progress(message)
                if progress:
                    self._patience.note_progress()
                    self._silence = max(3 * (time.monotonic() - self._last_message), 0.9 * self._silence)
                yield message
                self._last_message = time.monotonic()  # After the yield: a slow reader is no silent node.
                if progress or shows_work(message):
                    self._last_work = self._last_message
                if progress:
                    self._last_progress = self._last_message
                    self._due, self._stood_still = perf_counter(), 0
                    self._failures.clear()
                    self._lost_work.clear()
                at_stake = self._last_message - self._last_progress  # Another node would do that work again.
                self._next_try = self._last_message + max(self._patience.later(), self._silence, at_stake / 4)
        finally:
            self._gateways.overload.leave(self)
            for attempt in self._tries:
                attempt.cancel()

    def _receive(self) -> tuple[_Try, Any]:
        """The next post from a try that still counts. Starts another try whenever one is due."""

        def deadline() -> float:
            return max(self._last_work, self._moved()) + self._stood_still + self._gateways.timeout

        while True:
            now = self._now()
            if self._last_message > deadline():  # Messages may come without end, and show no work.
                raise self._give_up()
            next_look = self._look(now)
            if now >= self._next_try and self._inbox.empty():
                self._start(now)
            try:
                sender, message = self._wait(until=min(self._next_try, deadline(), next_look))
            except Empty:
                if self._now() >= deadline():
                    raise self._give_up() from None
                continue
            if sender in self._tries:
                return sender, message

    def nodes(self) -> list[Node]:
        return [attempt.call.node for attempt in self._tries.copy()]

    def _moved(self) -> float:
        """When the request last got on without a message."""
        return self._caller_moved()

    def _look(self, now: float) -> float:
        """Sees what the tries do between messages, and returns when to look again."""
        return now + _LOOK_SECONDS

    def _now(self) -> float:
        """The time, after noting how much later than due this thread has come to ask."""
        now, due = time.monotonic(), self._due
        self._due = perf_counter()
        self._stood_still += max(self._due - due - _JUST_NOW_SECONDS, 0)
        return now

    def _may_race(self, silent: list[Node]) -> bool:
        return self._patience.may_race(silent)

    def _call(self, node: Node) -> Call:
        return Call(node, self._ping_seconds)

    def _next_node(self) -> Node | None:
        return self._gateways.pick(self.nodes())

    def _wait(self, until: float) -> tuple[_Try, Any]:
        seconds = max(until - time.monotonic(), 0)
        self._due += seconds
        try:
            return self._inbox.get(timeout=seconds)
        except Empty:
            # Whatever made this thread oversleep has held up the tries' threads too, and is no node's fault.
            overslept = max(time.monotonic() - until, 0)
            return self._inbox.get(timeout=min(overslept, _JUST_NOW_SECONDS))

    def _start(self, now: float) -> None:
        if self._may_race(self.nodes()) if self._tries else not self._must_pay or self._patience.may_retry():
            self._add_try(now)
        else:
            self._next_try = now + self._patience.first()

    def _add_try(self, now: float) -> None:
        self._gateways.overload.leave(self)
        self._next_try = now + self._patience.first() * 2 ** len(self._tries)
        node = self._first or self._next_node()
        self._first = None
        if node is not None:
            attempt, work = _Try(self._call(node), now, SimpleQueue()), self._resume()
            self._tries.append(attempt)
            workers.spawn(lambda: attempt.pump(work, self._inbox), attempt.interrupt)

    def _won(self, winner: _Try) -> None:
        winner.taken.put(None)
        if not winner.answered:
            winner.answered = True
            self._patience.observe(time.monotonic() - winner.started)
        for loser in self._tries:
            if loser is not winner:
                loser.cancel()
                if loser.answered:  # On a slow link no batch would ever arrive in the same time.
                    self._silence = 2 * max(self._patience.later(), self._silence)
                if loser.started < winner.started:
                    self._gateways.demote(loser.call.node, silent_since=winner.started)
        self._tries = [winner]

    def _failed(self, attempt: _Try, error: BaseException) -> None:
        self._tries.remove(attempt)
        if not isinstance(error, RetryableError):
            raise error
        overloaded = isinstance(error, OverloadedError)
        # Leaving each node that is only overloaded would have every client connect to them all.
        if not overloaded or len(self._failures) < _IMMEDIATE_RETRIES:
            self._gateways.demote(attempt.call.node, silent_since=-math.inf if overloaded else math.inf)
        self._failures.append(error)
        if isinstance(error, UntrustedNodeError):
            self._untrusted.add(attempt.call.node)
            if len(self._untrusted) > min(len(self._gateways), LANES) // 2:
                raise DeniedError(str(error))
        if isinstance(error, MissedPingError):
            self._ping_seconds = max(min(4 * self._ping_seconds, self._gateways.timeout / 2), PING_SECONDS)
        if attempt.answered:
            self._lost_work.append(max(self._last_work - max(attempt.started, self._last_progress), 0))
        # Work that went down with a node was no wait. But a request that always fails late must end too.
        excused = sum(nlargest(_IMMEDIATE_RETRIES, self._lost_work))
        now = self._now()
        if (
            now - self._stood_still - max(self._last_progress + excused, self._moved())
            >= self._gateways.timeout
        ):
            raise self._give_up()
        excess = min(len(self._failures) - _IMMEDIATE_RETRIES, 6)
        pause = 0.005 * 2**excess if excess > 0 else 0
        if overloaded:
            pause = self._gateways.overload.pause(self._last_progress, now)
        self._next_try = now + pause * _RANDOM.uniform(0.5, 1.5)
        self._must_pay = attempt.answered and excess > 0
        if (overloaded or self._must_pay) and not self._tries:
            self._gateways.overload.join(self, self._last_progress, lambda: self._wake(attempt))

    def _wake(self, ended: _Try) -> None:
        self._next_try, self._must_pay = 0, False
        self._inbox.put((ended, None))

    def _give_up(self) -> RetryableError:
        for attempt in self._tries:
            self._gateways.demote(attempt.call.node)
        # What a node said explains more than a connection that was refused.
        telling = [
            error for error in self._failures if not isinstance(error, TransportError)
        ] or self._failures
        cause = telling[-1] if telling else "no node answers"
        if not telling and self._last_message > self._last_work:
            cause = "no node gets on with it, as when the disks that hold its data hang"
        return RetryableError(f"no progress for {self._gateways.timeout:g} s: {cause}")


class _WatchedRace(_Race[T]):
    """The same for a load or search, one of whose messages may take longer than the timeout to cross.

    A new try loses more here than in a transfer, so it starts no copy that `_Race` would not start.
    """

    def __init__(self, *request: Any) -> None:
        super().__init__(*request)
        self._traffic: sockets.Traffic | None = None
        self._explained = sockets.explained()
        self._last_look = 0.0
        self._slow_since = math.inf  # Later tries have long pings.
        self._crawled: dict[Node, float] = {}  # When each was last seen at it.
        self._moved_before = 0.0  # By tries that have since spoken or ended.
        self._wasted: list[float] = []  # When tries failed that had moved.

    def _since_progress(self, times: Iterable[float]) -> int:
        return sum(when > self._last_progress for when in times)

    def _moved(self) -> float:
        if self._since_progress(self._wasted) > _IMMEDIATE_RETRIES:  # One that always fails late must end.
            return 0
        return max([self._moved_before, *(attempt.last_moved for attempt in self._tries)])

    def _look(self, now: float) -> float:
        if now < (due := max(self._last_look, self._last_message) + _LOOK_SECONDS):
            return due
        before, self._traffic = self._traffic, sockets.traffic()
        earlier, self._explained = self._explained, sockets.explained()
        if before is not None:
            for attempt in self._tries:
                size = sockets.carried(address := attempt.call.node.address, before, self._traffic)
                self._count(attempt, size, self._explained[address] - earlier[address], now)
        self._last_look = now
        return now + _LOOK_SECONDS

    def _count(self, attempt: _Try, size: int, explained: int, now: float) -> None:
        node = attempt.call.node
        if explained > size:  # The bytes so far may have been those messages.
            attempt.looks = attempt.last_moved = 0
        elif size - explained > LEAST_BYTES_A_SECOND * (now - self._last_look):
            attempt.looks += 1
            if attempt.looks >= _STEADY_LOOKS:
                attempt.last_moved = self._crawled[node] = now
                self._slow_since = min(self._slow_since, now)
        if size:  # A node that runs answers a ping every second, unless data is in the way.
            attempt.last_byte = now
        alive = max(attempt.started, attempt.last_byte, self._last_message)
        if attempt.started >= self._slow_since and now - alive > self._ping_seconds:
            self._inbox.put((attempt, MissedPingError(f"{node.address}: ping timeout")))
            attempt.cancel()

    def _may_race(self, silent: list[Node]) -> bool:
        """If more nodes crawl than may be at fault, it is the link, and a copy would only fill it."""
        crawled = self._since_progress(self._crawled.values())
        slow_link = crawled > _IMMEDIATE_RETRIES or crawled == len(self._gateways)
        moves = any(time.monotonic() - attempt.last_moved < self._ping_seconds for attempt in self._tries)
        return not (slow_link and moves) and super()._may_race(silent)

    def _call(self, node: Node) -> Call:
        return Call(node, SLOW_PING_SECONDS) if self._slow_since < math.inf else super()._call(node)

    def _won(self, winner: _Try) -> None:
        self._moved_before = self._moved()
        super()._won(winner)

    def _failed(self, attempt: _Try, error: BaseException) -> None:
        self._moved_before = max(self._moved_before, attempt.last_moved)
        ping_was_queued = isinstance(error, MissedPingError) and attempt.started < self._slow_since
        if self._crawled.get(attempt.call.node, 0) > attempt.started and not ping_was_queued:
            self._wasted.append(time.monotonic())
        super()._failed(attempt, error)


class _SharingRace(_Race[T]):
    """The same for a request of a transfer, whose copies would starve each other on a slow link."""

    def __init__(self, share: Share, *request: Any) -> None:
        super().__init__(*request)
        self._share = share
        self._transfer = share.transfer
        self._crawls = False  # It stays so, since its tries keep their long pings.
        self._last_moved = self._last_held = 0.0
        self._unseen: set[Node] = set()  # They missed a ping, and no bytes were seen ahead of it.
        self._last_look = time.monotonic()
        self._scouts: list[_Try] = []
        self._longest_silence = min(self._gateways.timeout / 2, _LONGEST_SILENCE_SECONDS)

    def messages(
        self, is_progress: Callable[[T], bool], shows_work: Callable[[T], bool]
    ) -> Generator[T, None, None]:
        with self._transfer.joined(self._share, self):
            try:
                yield from super().messages(is_progress, shows_work)
            finally:
                for scout in self._scouts:
                    scout.cancel()

    def _moved(self) -> float:
        return max(super()._moved(), self._last_moved, self._last_held)

    def _scout(self, now: float) -> None:
        """Pings the nodes that come next, or a second silent one would cost twice the wait again."""

        def ping(call: Call) -> Generator[Node, None, None]:
            yield call.ping()

        for _ in range(_IMMEDIATE_RETRIES):
            if node := self._gateways.pick(self.nodes() + [scout.call.node for scout in self._scouts]):
                self._scouts.append(scout := _Try(Call(node), now, SimpleQueue()))
                workers.spawn(partial(scout.pump, ping, SimpleQueue()), scout.interrupt)

    def _next_node(self) -> Node | None:
        silent = [scout.call.node for scout in self._scouts if scout.call.node.last_heard < scout.started]
        stand_out = silent if len(silent) < len(self._scouts) else []
        return self._gateways.pick(self.nodes() + stand_out) or super()._next_node()

    def _look(self, now: float) -> float:
        if now >= self._last_look + _LOOK_SECONDS:
            self._count_bytes(now)
            if len(self._tries) == 1 and not (
                self._scouts or self._tries[0].answered or self._transfer.crawls
            ):
                self._scout(now)
            self._last_look = now
        self._crawls |= self._transfer.crawls
        if self._tries and self._crawls:  # No missed ping would end the wait.
            self._next_try = min(self._next_try, max(self._copy_due(), self._last_look + _LOOK_SECONDS))
        return self._last_look + _LOOK_SECONDS

    def _copy_due(self) -> float:
        alive = max(self._last_message, self._last_moved, self._tries[-1].started)
        if len(self._tries) == len(self._gateways):  # It would take the place of a try that may be sound.
            return alive + self._longest_silence
        return alive + self._transfer.silence * 2.0 ** (len(self._tries) - 1)

    def _count_bytes(self, now: float) -> None:
        moved = self._share.moved(self.nodes(), now)
        moving = [attempt for attempt in self._tries if attempt.call.node in moved]
        if not moving or self._last_message > self._last_look:  # Then messages tell how it goes.
            return
        for attempt in moving:
            attempt.carried += moved[attempt.call.node]
            attempt.looks += 1
        steady = [attempt for attempt in moving if attempt.looks >= _STEADY_LOOKS]
        if steady and now - steady[0].started >= SLOW_SECONDS:
            if len(self._tries) == 1 and not (self._crawls or self._transfer.crawls):
                self._start(now)  # Its patience was long, and it may be this node alone that is slow.
            elif self._transfer.falls_to(steady[0].carried / (now - steady[0].started)):
                self._add_try(now)
            self._transfer.slow_down()
        if self._crawls or self._transfer.crawls:
            self._last_moved = now
            for rival in sorted(steady, key=lambda attempt: -attempt.carried)[1:]:
                self._drop(rival)

    def _drop(self, attempt: _Try) -> None:
        attempt.cancel()
        self._tries.remove(attempt)

    def _start(self, now: float) -> None:
        if self._transfer.holds_back(self._share):
            self._last_held, self._next_try = now, now + _JUST_NOW_SECONDS
            return
        if self._crawls and len(self._tries) == len(self._gateways) and now >= self._copy_due():
            self._drop(self._tries[0])  # Its connection may be dead, and no other node is left.
        super()._start(now)

    def _may_race(self, silent: list[Node]) -> bool:
        return time.monotonic() >= self._copy_due() if self._crawls else super()._may_race(silent)

    def _call(self, node: Node) -> Call:
        return Call(node, max(self._ping_seconds, self._transfer.ping_seconds), copy=bool(self._tries))

    def _won(self, winner: _Try) -> None:
        if not winner.answered:
            took = time.monotonic() - winner.started
            # The time of a small request tells nothing of the link's rate.
            if winner.looks >= _STEADY_LOOKS or self._transfer.is_slow_for(self._share.size):
                self._transfer.rate = self._share.size / took if took >= SLOW_SECONDS else math.inf
            if took < SLOW_SECONDS:
                self._transfer.speed_up(at_once=took < _LOOK_SECONDS)
        super()._won(winner)

    def _failed(self, attempt: _Try, error: BaseException) -> None:
        super()._failed(attempt, error)
        if not isinstance(error, MissedPingError):
            return
        self._transfer.slow_down(self._ping_seconds)
        if attempt.looks < _STEADY_LOOKS:
            self._unseen.add(attempt.call.node)
        if len(self._unseen) > _IMMEDIATE_RETRIES:  # More than may be down, so a tunnel holds the bytes.
            self._transfer.slow_down(silence=self._longest_silence)
