"""Transfers over a slow but sound link, whose rate all connections share."""

import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing, suppress
from dataclasses import replace

import numpy as np
import pyarrow as pa
import pytest
from corrow import RetryableError, sockets
from corrow.config import Config
from corrow.database import Database
from corrow.gateways import Gateways, Patience
from corrow.transfer import Share, Transfer

from tests.ingest.events import assert_holds, make_run, time_at

BYTES_A_SECOND = 500_000
ROWS, RECORD_BYTES = 800, 10_000
RECORDS = pa.array([np.random.default_rng(row).bytes(RECORD_BYTES) for row in range(ROWS)], pa.binary())
EVENTS = make_run(1, ROWS, raw=False).append_column("raw", RECORDS)


class Link:
    """A proxy for each node. `carried` counts the bytes of all, both ways."""

    def __init__(self, addresses):
        self.addresses, self.carried = [], 0
        self._turn, self._sockets = threading.Lock(), []
        self._free = 0.0
        self.stop_after = None  # The first connection to carry this many bytes falls silent.
        for address in addresses:
            listener = self._narrow()
            listener.bind(("127.0.0.1", 0))
            listener.listen()
            self.addresses.append(f"127.0.0.1:{listener.getsockname()[1]}")
            threading.Thread(target=self._accept, args=(listener, address), daemon=True).start()

    def close(self):
        for end in self._sockets:
            with end, suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def _narrow(self):
        """With a real network's packets, or the sender's buffer would grow to megabytes at once."""
        self._sockets.append(end := socket.socket())
        end.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32 << 10)
        end.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
        end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return end

    def _accept(self, listener, address):
        host, _, port = address.rpartition(":")
        with suppress(OSError):
            while True:
                ends = listener.accept()[0], self._narrow()
                self._sockets.append(ends[0])
                ends[1].connect((host, int(port)))
                for pair in (ends, ends[::-1]):
                    threading.Thread(target=self._copy, args=pair, daemon=True).start()

    def _copy(self, source, sink):
        own = 0
        with suppress(OSError):
            while data := source.recv(8192):
                with self._turn:
                    own += len(data)
                    if self.stop_after and own > self.stop_after:
                        self.stop_after = None
                        return
                    self.carried += len(data)
                    self._free = due = max(self._free, time.monotonic()) + len(data) / BYTES_A_SECOND
                time.sleep(max(due - time.monotonic(), 0))
                sink.sendall(data)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


@pytest.fixture
def link(cluster):
    with closing(Link(Config.read(cluster.config).nodes)) as link:
        yield link


@pytest.fixture
def far(cluster, dataset, link):
    """A client at the other end of the link. The events take longer to cross it than its timeout."""
    with Database(replace(Config.read(cluster.config), nodes=link.addresses), dataset, timeout=15) as db:
        yield db


@pytest.mark.parametrize("batches", [1, 5])
def test_batches_do_not_starve_each_other(db, far, link, batches):
    rows = ROWS // batches
    with far.open_run(1) as run:
        for first in range(0, ROWS, rows):
            run.submit(EVENTS[first : first + rows], until=time_at(EVENTS, first + rows - 1) + 1)
    assert link.carried < 4 * RECORDS.nbytes
    assert_holds(db.snapshot(), EVENTS)


def test_a_fetch_outlasts_its_timeout_and_leaves_a_node_that_stops(db, far, link):
    addresses = db.load(EVENTS).search().table["prompt_address"]
    link.stop_after = RECORDS.nbytes // 3
    assert pa.Table.from_batches(far.fetch(addresses))["raw"] == EVENTS["raw"]
    assert link.stop_after is None


def test_a_quick_answer_ends_a_slow_spell_so_that_a_slow_node_is_raced_again():
    transfer = Transfer(8)
    transfer.slow_down()
    transfer.speed_up(at_once=False)
    assert transfer.crawls
    transfer.speed_up(at_once=True)
    assert not transfer.crawls


def test_a_large_append_is_sent_once_though_small_ones_were_quick(db, far, link):
    def append(first, end):
        run.append(EVENTS[first:end], until=time_at(EVENTS, end - 1) + 1)

    with far.open_run(1) as run:
        append(0, 250)
        for row in range(250, 260):
            append(row, row + 1)
        before = link.carried
        append(260, 560)
    assert link.carried - before < 1.1 * 300 * RECORD_BYTES
    assert_holds(db.snapshot(), EVENTS[:560])


def test_a_node_that_is_far_slower_than_the_link_was_is_raced(monkeypatch):
    transfer, ended = Transfer(8), threading.Event()
    transfer.rate = BYTES_A_SECOND
    gateways = Gateways(Config(["a.invalid:1", "b.invalid:1"], "token", ""), timeout=60)
    slow = gateways.pick([])
    monkeypatch.setattr(Share, "moved", lambda *_: {slow: BYTES_A_SECOND // 20})

    def send(call):
        ended.wait(30 if call.node is slow else 0)
        return call.node

    assert gateways.once(send, Patience(1), slow, share=Share(transfer, 0, RECORDS.nbytes)) is not slow
    ended.set()
    assert not transfer.is_slow_for(RECORDS.nbytes)


def test_a_name_is_looked_up_again_after_the_name_server_has_failed(monkeypatch):
    peer = bytes([127, 0, 0, 1]), 1
    answers = [set(), {peer}]
    monkeypatch.setattr(sockets, "_LOOKUP_SECONDS", None)
    monkeypatch.setattr(sockets, "_peers_at", lambda name: answers.pop(0) if name == "flaky:1" else set())
    assert [sockets.carried("flaky:1", {}, {(peer, 2): 100}) for _ in range(3)] == [0, 100, 100]


def test_threads_that_ask_during_a_count_of_the_sockets_share_it(monkeypatch):
    scans, asking = [], threading.Barrier(32)

    def ask():
        asking.wait()
        sockets.traffic()

    monkeypatch.setattr(sockets, "_visit_all", lambda _: scans.append(time.sleep(0.5)))
    threads = [threading.Thread(target=ask) for _ in range(asking.parties)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    assert 0 < len(scans) < len(threads) // 2


NOT_COUNTED = pytest.mark.xfail(raises=RetryableError, reason="Its bytes are not counted: a known issue")


@pytest.mark.parametrize("write", ["load", pytest.param("append outside Linux", marks=NOT_COUNTED)])
def test_one_record_may_take_longer_than_the_timeout(db, far, monkeypatch, write):
    event = make_run(1, 1, raw=False).append_column("raw", pa.array([b"".join(RECORDS.to_pylist())]))
    far.gateways.timeout = 6
    if write == "load":
        far.load(event)
    else:
        monkeypatch.setattr(sockets, "traffic", dict)
        far.open_run(1).append(event, until=time_at(event, 0) + 1)
    assert_holds(db.snapshot(), event)


def test_a_load_outlasts_its_timeout_beside_other_calls_to_its_node(cluster, db, dataset, link):
    event = make_run(1, 1, raw=False).append_column("raw", pa.array([b"".join(RECORDS.to_pylist())]))
    config = replace(Config.read(cluster.config), nodes=link.addresses[:1])
    with (
        Database(config, dataset, timeout=6) as far,
        Database(config, dataset, timeout=60) as other,
        ThreadPoolExecutor() as pool,
    ):
        load = pool.submit(far.load, event)
        while not wait([load], timeout=0.2).done:
            other.read("revision")
        assert_holds(db.snapshot(load.result().id), event)
