"""A script ends at once, and with its own exit status, whatever calls it leaves under way."""

import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import replace

import pytest
from corrow.config import Config

from tests.client.samples import events

pytestmark = pytest.mark.timed

# Left alone, a call to a silent node lasts 4 s or more.
PROMPT_SECONDS = 3
PROLOGUE = """
import ctypes, os, signal, sys, time
import corrow
db = corrow.connect(sys.argv[1], sys.argv[2])
"""
EPILOGUE = """
libc = ctypes.CDLL(None)
libc.__cxa_atexit(libc.sleep, {lingers}, None)
print(time.monotonic(), flush=True)
sys.exit(7)
"""


def run_to_exit(body, config, dataset, before="", lingers=0):
    """Returns what the script printed after its end.

    The process `lingers` for that many seconds after Python has gone, as in a library's slow exit handler.
    A call that returned then would crash it.
    """
    script = before + PROLOGUE + body + EPILOGUE.format(lingers=lingers)
    done = subprocess.run([sys.executable, "-c", script, config, dataset], capture_output=True, text=True)
    assert (done.returncode, done.stderr) == (7, "")
    ended, *later = done.stdout.splitlines()
    assert time.monotonic() - float(ended) < PROMPT_SECONDS + lingers
    return later


@contextmanager
def silent_node(*, accepts):
    """Like a paused node if it accepts connections, and like a dead machine if its queue for them is full."""
    with ExitStack() as sockets:
        listener = sockets.enter_context(socket.create_server(("127.0.0.1", 0), backlog=8 if accepts else 0))
        if not accepts:
            sockets.enter_context(socket.create_connection(listener.getsockname()))
        yield f"127.0.0.1:{listener.getsockname()[1]}"


OUTSIDE_LINUX = """
import types, corrow.sockets
corrow.sockets.sys = types.SimpleNamespace(platform="darwin")
"""


@pytest.mark.parametrize(
    ("accepts", "lingers", "before"),
    [
        (True, 0, ""),
        (False, 0, ""),
        (False, 5, ""),
        pytest.param(True, 0, OUTSIDE_LINUX, id="paused, outside Linux"),
        pytest.param(False, 0, OUTSIDE_LINUX, id="dead, outside Linux"),
        pytest.param(True, 0, OUTSIDE_LINUX.replace("darwin", "win32"), id="paused, on Windows"),
    ],
)
def test_a_call_that_is_still_connecting(cluster, dataset, tmp_path, accepts, lingers, before):
    config = Config.read(cluster.config)
    with silent_node(accepts=accepts) as silent:
        replace(config, nodes=[silent, config.nodes[0]]).write(tmp_path / "client.toml")
        body = f"""
while (first := db.gateways.pick([])).address != {silent!r}:
    db = corrow.connect(sys.argv[1])
db.users()
"""
        run_to_exit(body, tmp_path, dataset, before, lingers)


NO_SOCKETS = pytest.mark.xfail(reason="Windows has no list of a process's sockets", strict=False)


@pytest.mark.parametrize(
    "before",
    ["", pytest.param(OUTSIDE_LINUX.replace("darwin", "win32"), marks=NO_SOCKETS)],
    ids=["Linux", "Windows"],
)
def test_calls_to_a_gateway_that_was_paused_after_connecting(make_cluster, before):
    cluster = make_cluster()
    cluster.connect().load(events())
    pids = {node.address: node.pid for node in cluster.nodes}
    body = f"""
snapshot = db.snapshot()
os.kill({pids}[db.gateways.responsive().address], signal.SIGSTOP)
snapshot.count()
"""
    run_to_exit(body, cluster.config, "main", before)


def test_streams_left_open_and_a_later_exit_handler_that_uses_the_cluster(cluster, db, dataset):
    db.load(events(pairs=1000))
    body = """
snapshot = db.snapshot()
addresses = snapshot.search().table["prompt_address"].to_pylist()
records = db.fetch(addresses * (1_000_000 // len(addresses)))
for _ in range(12):
    next(records)
rows = snapshot.stream(window=["0 ns", "10 s"])
next(rows)
"""
    handler = "import atexit; atexit.register(lambda: print(snapshot.count()))"
    assert run_to_exit(body, cluster.config, dataset, handler) == ["3000"]


def test_a_library_that_is_still_reading_ahead(cluster, db, dataset):
    db.load(events(pairs=1000))
    body = """
import duckdb
from corrow import fetch
def slowly(*arguments, quickly=fetch.fetch_batches):
    for batch in quickly(*arguments):
        yield from [batch] * 2
        for _ in range(10):
            time.sleep(0.1)
            yield batch
fetch.fetch_batches = slowly
records = db.fetch(db.snapshot().search().table["prompt_address"])
assert len(duckdb.sql("select * from records limit 5").fetchall()) == 5
"""
    run_to_exit(body, cluster.config, dataset, lingers=1)


def test_ctrl_c_ends_a_search_that_duckdb_waits_for(cluster, db, dataset):
    db.load(events())
    body = """
import contextlib, duckdb
from corrow import parts
signal.signal(signal.SIGINT, signal.default_int_handler)
rows = db.snapshot().stream()
duckdb.sql("select * from rows")
def without_rows(*arguments, messages=parts.messages):
    empty = next(messages(*arguments))
    os.kill(os.getpid(), signal.SIGINT)
    for _ in range(300):
        yield empty
        time.sleep(0.1)
    print("it was not ended", file=sys.stderr)
parts.messages = without_rows
with contextlib.suppress(KeyboardInterrupt):
    with contextlib.suppress(RuntimeError, duckdb.Error):
        duckdb.sql("select count(*) from rows").fetchall()
    time.sleep(0)  # DuckDB may have left the signal to Python.
"""
    run_to_exit(body, cluster.config, dataset)


def test_scripts_whose_connections_were_refused_do_not_crash_at_their_exit(cluster, tmp_path):
    """It is a race between threads, which one script in fifteen used to lose."""
    config = Config.read(cluster.config)
    with socket.socket() as first, socket.socket() as second:
        for closed in (first, second):
            closed.bind(("127.0.0.1", 0))
        dead = [f"127.0.0.1:{closed.getsockname()[1]}" for closed in (first, second)]
        replace(config, nodes=[*dead, *config.nodes[:3]]).write(tmp_path / "client.toml")
        script = (
            PROLOGUE + "all = [corrow.connect(sys.argv[1]) for _ in range(20)]\n[db.users() for db in all]"
        )
        command = [sys.executable, "-c", script, tmp_path, "main"]
        with ThreadPoolExecutor(4) as threads:
            assert not any(threads.map(lambda _: subprocess.run(command, cwd=tmp_path).returncode, range(48)))
