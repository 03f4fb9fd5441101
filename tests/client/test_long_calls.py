"""`timeout` ends a call that makes no progress, and none that works or is merely slow."""

import socket
import threading
import time
from contextlib import nullcontext, suppress
from dataclasses import replace

import corrow
import pyarrow as pa
import pytest
from corrow import fetch, parts
from corrow.config import Config
from corrow.database import Database
from corrow.gateways import Gateways, Pace, Patience
from corrow.wire import Call, TransportError

from tests.ingest.events import assert_holds, make_run, time_at


@pytest.fixture
def works_and_fails(monkeypatch):
    """Runs a request whose tries each work for twice the timeout, by a false clock, and may then fail."""
    clock, passed, seen = time.monotonic, [], threading.Semaphore(0)
    monkeypatch.setattr(time, "monotonic", lambda: clock() + sum(passed))

    def run(failures):
        def work(_call):
            for _ in range(12):
                yield "working"
                seen.acquire()
                passed.append(10)
            if next(failures, False):
                raise TransportError("the gateway died")
            yield "done"

        gateways = Gateways(Config([f"{name}.invalid:1" for name in "abcde"], "token", ""), timeout=60)
        for message in gateways.stream(lambda: work, Patience(1e6), lambda _: False):
            if message == "done":
                return True
            seen.release()

    return run


def test_a_long_call_outlives_two_gateways(works_and_fails):
    assert works_and_fails(iter([True, True]))


def test_a_long_call_that_always_fails_ends(works_and_fails):
    with pytest.raises(corrow.RetryableError, match="the gateway died"):
        works_and_fails(iter(lambda: True, None))


def test_a_fetch_whose_tries_all_queue_and_then_fail_ends_on_time(monkeypatch):
    clock, tries = time.monotonic, []
    monkeypatch.setattr(time, "monotonic", lambda: clock() + 10 * len(tries))

    def download(*_):
        tries.append(None)
        assert len(tries) <= 10  # Six fill the timeout, and the work of two is excused.
        yield pa.RecordBatch.from_pylist([], fetch.SCHEMA), {"queued": True}
        raise corrow.RetryableError("it is out of reach")

    monkeypatch.setattr(Call, "download", download)
    monkeypatch.setattr(Call, "ping", lambda call: call.node)
    db = Database(Config(["a.invalid:1"], "token", ""), "events", timeout=60)
    with pytest.raises(corrow.RetryableError, match="60 s: it is out of reach"):
        list(db.fetch([bytes(32)]))


class Tunnel:
    """Takes a client's bytes at once, and passes them on slowly. So its pings wait behind them."""

    BYTES_A_SECOND = 200_000

    def __init__(self, address):
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2 << 20)
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept, args=address.rsplit(":", 1), daemon=True).start()

    def accept(self, host, port):
        with suppress(OSError):
            while True:
                ends = self.listener.accept()[0], socket.create_connection((host, int(port)))
                for pair in (ends, ends[::-1]):
                    threading.Thread(target=self.copy, args=pair, daemon=True).start()

    def copy(self, source, sink):
        with source, suppress(OSError):
            while data := source.recv(16384):
                time.sleep(len(data) / self.BYTES_A_SECOND)
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)


@pytest.mark.parametrize("write", ["load", "append"])
def test_an_upload_gets_through_a_slow_tunnel(cluster, db, tmp_path, write):
    config, events = Config.read(cluster.config), make_run(1, 70_000, raw=False)
    tunnel = Tunnel(config.nodes[0])
    replace(config, nodes=[tunnel.address]).write(tmp_path / "home.toml")
    with tunnel.listener, corrow.connect(tmp_path / "home.toml", db.dataset) as home:
        if write == "load":
            home.load(events)
        else:
            home.open_run(1).append(events, until=time_at(events, -1) + 1)
    assert_holds(db.snapshot(), events)


def test_a_transfer_is_not_raced_on_all_nodes_when_it_is_the_link_that_is_slow():
    gateways = Gateways(Config([f"{name}.invalid:1" for name in "abcdefgh"], "token", ""), timeout=60)
    asked = []

    def download(call):
        asked.append(call.node)
        time.sleep(1)

    gateways.once(download, Pace(Patience(0.001), at_first=0.001))
    assert len(asked) <= 3  # Two nodes may be down.


@pytest.mark.parametrize("stalled", [True, False])
def test_heartbeats_keep_a_search_waiting_only_while_it_is_worked_on(monkeypatch, stalled):
    clock, beats, empty = time.monotonic, [], pa.record_batch({"row": pa.array([], pa.int64())})
    monkeypatch.setattr(time, "monotonic", lambda: clock() + 10 * len(beats))

    def download(*_, **__):
        while len(beats) < 30:
            yield empty, {"snapshot": "s", "cursor": "0.0"} | ({"stalled": True} if stalled else {})
        yield empty, {"snapshot": "s", "done": True}

    monkeypatch.setattr(Call, "download", download)
    gateways = Gateways(Config(["a.invalid:1"], "token", ""), timeout=60)
    with pytest.raises(corrow.RetryableError) if stalled else nullcontext():
        for message in parts.messages(gateways, {"output": "count"}):
            beats.append(message)
