"""A load or search whose one message takes longer than the timeout. The clock and the link are false."""

import math
from collections import Counter
from concurrent.futures import Future
from queue import Empty
from types import SimpleNamespace

import pyarrow as pa
import pytest
from corrow import RetryableError, gateways, loading, parts, sockets
from corrow.config import Config
from corrow.connection import Connection
from corrow.wire import Call, MissedPingError, TransportError

pytestmark = pytest.mark.timed

TIMEOUT = 60


class Link:
    """Time passes only while the request waits. A try ends once it has lasted `takes` seconds."""

    def __init__(self, kind):
        self.kind, self.now, self.takes = kind, 0.0, 5 * TIMEOUT
        self.db = Connection(Config([f"{name}.invalid:1" for name in "abcdefgh"], "token", ""), "d", TIMEOUT)
        self.moves = lambda _address: True
        self.error = lambda _call, _age: None
        self.tries, self.ends, self._arrived = [], {}, False

    def run(self):
        if self.kind == "load":
            return loading.send(self.db, {}, pa.schema([]), [])
        return list(parts.messages(self.db.gateways, {"output": "count"}))[-1][1]

    def answer_others(self, every, share):
        """Their messages take that share of the bytes."""
        answered = Counter()

        def moves(address):
            if answered[address] < self.now // every:
                answered[address] = self.now // every
                sockets.note_message(address, int(20_000 * every * share))
            return True

        self.moves = moves

    def end_of(self, call):
        return self.ends.setdefault(call, Future())

    def wait(self, race, until):
        assert self.now < 100 * TIMEOUT, "it never ends"
        if self._arrived or not race._inbox.empty():
            return race._inbox.get()
        self.tries += [attempt.call for attempt in race._tries if attempt.call not in self.tries]
        for attempt in race._tries:
            if error := self.error(attempt.call, self.now - attempt.started):
                self.end_of(attempt.call).set_exception(error)
                return race._inbox.get()
            if self.now - attempt.started >= self.takes:
                self._arrived = True
                self.end_of(attempt.call).set_result({"snapshot": "s", "done": True})
                return race._inbox.get()
        self.now = max(self.now, min(until, self.now + 0.5))
        raise Empty


@pytest.fixture(params=["load", "search"])
def link(request, monkeypatch):
    link, wait = Link(request.param), gateways._Race._wait

    def download(call, *_, **__):
        yield pa.record_batch({"count": [1]}), link.end_of(call).result()

    def upload(call, *_):
        yield link.end_of(call).result()

    def wait_falsely(race, until):
        return (link.wait if race._gateways is link.db.gateways else wait)(race, until)

    monkeypatch.setattr(Call, "download", download)
    monkeypatch.setattr(Call, "upload", upload)
    monkeypatch.setattr(link.db, "action", lambda *_, **__: {})
    monkeypatch.setattr(link.db.gateways, "responsive", lambda: None)
    monkeypatch.setattr(gateways, "time", SimpleNamespace(monotonic=lambda: link.now))
    monkeypatch.setattr(gateways, "perf_counter", lambda: 0.0)  # Or a real pause would add to the timeout.
    monkeypatch.setattr(gateways._Race, "_wait", wait_falsely)
    monkeypatch.setattr(sockets, "carried", lambda address, *_: 10_000 * link.moves(address))
    yield link
    for call in link.tries:
        link.end_of(call).cancel()


def test_it_goes_on_while_its_bytes_move(link):
    assert link.run()["done"]
    assert link.now < link.takes + 1
    assert link.kind == "search" or len(link.tries) == 3  # No more than show that it is the link.


def test_it_outlasts_pings_that_wait_behind_the_data(link):
    link.error = lambda call, age: age > call._line.ping_seconds and MissedPingError("ping timeout")
    link.takes = 2 * TIMEOUT
    assert link.run()["done"]


def test_it_leaves_nodes_that_stop_although_their_pings_are_long(link):
    stopped = set()

    def error(call, age):
        if age > 10 and call._line is not call.node and len(stopped) < 2:
            stopped.add(call.node.address)
        return age > call._line.ping_seconds and MissedPingError("ping timeout")

    link.error, link.moves, link.takes = error, lambda address: address not in stopped, 2 * TIMEOUT
    assert link.run()["done"]
    assert [call.cancelled for call in link.tries if call.node.address in stopped][-2:] == [True, True]


@pytest.mark.parametrize("stop", [0, 100])
def test_it_ends_within_the_timeout_once_they_stop(link, stop):
    link.moves, link.takes = lambda _: link.now < stop, math.inf
    with pytest.raises(RetryableError, match="no progress"):
        link.run()
    assert stop + TIMEOUT - 1 <= link.now <= stop + TIMEOUT


def test_it_goes_on_beside_other_calls_to_the_same_nodes(link):
    link.answer_others(every=1, share=0.05)
    assert link.run()["done"]


@pytest.mark.parametrize("every", [1, 7])
def test_the_bytes_of_other_calls_do_not_keep_it_waiting(link, every):
    link.answer_others(every, share=1)
    link.takes = math.inf
    with pytest.raises(RetryableError, match="no progress"):
        link.run()
    assert link.now <= TIMEOUT + every


def test_one_that_always_fails_late_ends(link):
    link.error = lambda _, age: age > 2 * TIMEOUT and TransportError("the gateway died")
    with pytest.raises(RetryableError, match="the gateway died"):
        link.run()
    assert link.now < 4 * TIMEOUT
