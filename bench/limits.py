"""Draws pairs of the documented limits at their maxima, and sends many such requests to one node of 4 GiB.

Each node has the budgets of such a machine, and is killed if it passes 4 GiB, which fails the benchmark.
Meanwhile another user appends. A second after the requests are cancelled or left, the nodes must be idle.
"""

import base64
import time
from argparse import ArgumentParser, Namespace
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from random import Random
from threading import Event

import numpy as np
import pyarrow as pa
from corrow import ConflictError, Database, InputError, RetryableError
from corrow.config import Config
from corrow.local import LocalCluster, LocalNode
from corrow.wire import Call, Json, Node, encode
from pyarrow import flight

from bench.harness import processes, report, setup
from bench.harness.answers import require

MACHINE = 4 << 30
BUDGETS: dict[str, float] = {"cores": 1, "cache_bytes": 806 << 20, "request_bytes": 897 << 20}
START = 1_700_000_000 * 10**9
ROWS, CHANNELS, PARTS = 140_000, 990, 16_384
LENGTH = ROWS * 10**6
LOOK = ["prompt - 2 ms", "prompt"]


def add_arguments(parser: ArgumentParser) -> None:
    setup.add_arguments(parser, cores=4)
    parser.set_defaults(nodes=5)
    parser.add_argument("--draws", type=int, default=20, help="pairs of limits")
    parser.add_argument("--at-once", type=int, default=12, help="requests in each draw, of three users")
    parser.add_argument("--seconds", type=float, default=8, help="until they are cancelled or left")


def total(first: int = 0, end: int = CHANNELS) -> str:
    middle = (first + end) // 2
    return f"q{first}" if end - first == 1 else f"({total(first, middle)} + {total(middle, end)})"


def packed(values: np.ndarray) -> str:
    return base64.b64encode(values.tobytes()).decode()


def intervals(count: int, length: int) -> np.ndarray:
    starts = START + 1 + np.arange(count) * (LENGTH // count)
    return np.column_stack([starts, starts + length])


def parts_off() -> Json:
    off = [{"module": part, "times": packed(own)} for part, own in enumerate(intervals(PARTS, 10))]
    quality = {"parts": {"module": list(range(PARTS))}, "off": off}
    return {"quality": quality, "where": "prompt.module == delayed.module"}


SEARCHES: dict[str, Callable[[], Json]] = {
    "columns": lambda: {"define": {"q": total()}, "where": "prompt.q > delayed.q"},
    "terms": lambda: {"delayed": " or ".join(f"q{each % CHANNELS} > 1.{each}" for each in range(2400))},
    "vetoes": lambda: {
        "vetoes": [{"events": f"q{each} > 1 and energy > 9", "window": LOOK} for each in range(128)]
    },
    "nears": lambda: {
        "near": {
            f"n{near}": {
                "events": "energy > 1",
                "window": LOOK,
                "columns": {f"c{each}": f"q{(64 * near + each) % CHANNELS}" for each in range(64)},
                "sums": {f"s{each}": f"q{each}" for each in range(64)},
            }
            for near in range(32)
        }
    },
    "classes": lambda: {
        "classes": {
            f"c{each}": {"events": f"q{each} > 1", "with": "energy > 1", "window": ["-1 s", "0 s"]}
            for each in range(256)
        },
        "prompt": " or ".join(f"c{each}" for each in range(256)),
    },
    "table": lambda: {
        "tables": {
            "gain": {"by": ["x", "y"], "edges": [list(range(1025))] * 2, "values": packed(np.ones(1 << 20))}
        },
        "prompt": "energy * gain > 0.5",
    },
    "times": lambda: {"times": (intervals(700_000, 100_000)).tolist()},  # As many as a request holds.
    "runs": lambda: {"runs": ["1-2", *(f"{run}-{run + 1}" for run in range(4, 3_000_000, 3))]},
    "events": lambda: {"events": [[1, event] for event in range(2_000_000)]},
    "shifts": lambda: {"shifts": {"from": "2 ms", "step": "1 ms", "count": 100_000}},
    "window": lambda: {"window": ["0 ns", "13000 d"]},
    "off": lambda: {"quality": {"off": [{"times": packed(intervals(10**6, 1000))}]}},
    "parts": parts_off,
}
AXIS = {"of": "prompt.energy", "range": [0, 10]}
OUTPUTS: dict[str, Callable[[], Json]] = {
    "rows": lambda: {"output": "rows"},
    "explain": lambda: {"output": "explain"},
    "cut flow": lambda: {"output": "cut_flow"},
    "bins": lambda: {
        "output": "histogram",
        "options": {"axes": [AXIS | {"bins": 120}], "per": LENGTH // 32_000},
    },
    "weights": lambda: {
        "output": "histogram",
        "options": {"axes": [AXIS | {"bins": 60_000}], "weight": "dt"},
    },
    "sweep": lambda: {"output": "count", "sweep": [{"gap_margin": each} for each in range(1000)]},
    "live time": lambda: {"output": "live_time", "options": {"per": intervals(100_000, 10**6).tolist()}},
    "rates": lambda: {"output": "rates", "options": {"per": LENGTH // 499, "by": "crate"}},
}


def drawn_request(random: Random) -> tuple[str, bytes]:
    names, output = random.sample(list(SEARCHES), 2), random.choice(list(OUTPUTS))
    search: Json = {"window": ["0 ns", "3 ms"], "quality": {"longest_gap": "100 s"}}
    for name in names:
        more = SEARCHES[name]()
        search |= more | {"quality": search["quality"] | more.get("quality", {})}
    return ", ".join([*names, output]), encode({"op": "search", "search": search} | OUTPUTS[output]())


def load(cluster: LocalCluster, seed: int) -> bytes:
    """Returns the address of a raw record."""
    random, rows = np.random.default_rng(seed), np.arange(ROWS)
    charges = random.integers(0, 3, ROWS + CHANNELS) * 1.0
    events = {"run": np.ones(ROWS, np.uint32), "event": rows, "time": START + 10**6 * rows}
    events |= {name: random.exponential(1.5, ROWS) for name in ("energy", "x", "y", "z")}
    events |= {"module": rows // 2 % PARTS, "crate": rows % 1000}
    cluster.connect().load(events | {f"q{channel}": charges[channel:][:ROWS] for channel in range(CHANNELS)})
    one = {"run": [1], "event": [0], "time": [START], "raw": pa.array([random.bytes(1 << 16)])}
    return bytes(cluster.connect("raw").load(one).search().table["prompt_address"][0].as_py())


def peak_bytes(node: LocalNode) -> int:
    return 1024 * int(Path(f"/proc/{node.pid}/status").read_text().partition("VmHWM:")[2].split()[0])


@contextmanager
def watched(cluster: LocalCluster, label: str, peaks: list[float], said: list[str]) -> Iterator[None]:
    """Caps the nodes' memory and appends meanwhile. Afterwards, reports their peak and what was `said`."""
    ended, most, slowest = Event(), 0, 0.0
    for node in cluster.nodes:
        Path(f"/proc/{node.pid}/clear_refs").write_text("5")

    def cap() -> None:
        nonlocal most
        while not ended.wait(0.02):
            fullest = max(cluster.nodes, key=peak_bytes)
            most = max(most, peak_bytes(fullest))
            if most > MACHINE:
                return fullest.kill()

    def append() -> None:
        nonlocal slowest
        with cluster.connect(f"live-{len(peaks)}").through(0).open_run(1) as run:
            for batch in iter(lambda: ended.wait(0.5) or time.time_ns(), True):
                began = time.monotonic()
                run.append({"event": [batch], "time": [batch]}, batch + 1)
                slowest = max(slowest, time.monotonic() - began)

    with ThreadPoolExecutor(2) as pool:
        helpers = [pool.submit(cap), pool.submit(append)]
        try:
            yield
        finally:
            ended.set()
            require(most <= MACHINE, f"{label}: no node passed 4 GiB")
        for helper in helpers:
            helper.result()
    peaks.append(most / 2**30)
    report.note(label, f"{peaks[-1]:.2f} GiB, appends within {slowest:.1f} s, {dict(Counter(said))}")


def outcome(call: Call, request: bytes) -> str:
    """A reader of rows stalls at its first."""
    try:
        for batch, note in call.download(request):
            if note.get("done"):
                return "answered"
            if batch.num_rows:
                return "stalled"
    except InputError as error:
        return str(error)[:100]
    except ConflictError:
        return "cancelled"
    except RetryableError as error:
        return "left" if call.cancelled else f"later: {str(error)[:28]}"
    return "left"


def cancel_all(db: Database) -> None:
    """Also those that were still arriving."""
    seen: set[str] = set()
    while new := {search["id"] for search in db.status()["searches"]} - seen:
        for name in new:
            with suppress(InputError):  # It has ended.
                db.cancel(name)
        seen |= new


def leave(calls: list[Call]) -> None:
    for call in calls:
        call.cancel()
    calls[0].node.hang_up()


def cores_in_use(cluster: LocalCluster) -> float:
    time.sleep(1)
    before = processes.cpu_seconds(cluster)
    time.sleep(1)
    return processes.cpu_seconds(cluster) - before


def stall(users: list[Config], each: int, request: Json, said: list[str]) -> list[flight.FlightStreamReader]:
    ticket, readers = flight.Ticket(encode(request)), []

    def read_first_rows(user: Config) -> str:
        # Without these, gRPC would share one connection and take in hundreds of megabytes unasked.
        client = flight.FlightClient(
            f"grpc+tls://{user.nodes[0]}",
            tls_root_certs=user.authority.encode(),
            generic_options=[("grpc.use_local_subchannel_pool", 1), ("grpc.http2.bdp_probe", 0)],
        )
        try:
            reader = client.do_get(ticket, Node(user.nodes[0], user).options)
            readers.append(reader)
            while not reader.read_chunk().data.num_rows:
                pass
        except flight.FlightUnavailableError:
            return "later"
        return "stalled"

    with ThreadPoolExecutor(8) as pool:
        said += pool.map(read_first_rows, users * each)
    return readers


def run(options: Namespace) -> None:
    random = Random(options.seed)
    peaks: list[float] = []
    busy = []
    with setup.cluster(options, BUDGETS) as cluster:
        address, db = load(cluster, options.seed), cluster.connect()
        users = [db.add_user(f"user-{number}") for number in range(8)]
        for _ in cluster.nodes:
            db.snapshot().count(prompt=f"{total()} > 990")  # Fills the caches.

        pairs = {"op": "search", "search": {"window": ["0 ns", "1 s"], "columns": ["dt", "distance"]}}
        fetch = {"op": "fetch", "dataset": "raw", "addresses": address.hex() * 30_000}
        stalled: dict[str, list[tuple[int, Json]]] = {
            "256 stalled readers": [(32, pairs)],
            "128 stalled fetches": [(8, fetch), (8, fetch | {"bulk": True})],
        }
        for label, loads in stalled.items():
            said: list[str] = []
            with watched(cluster, label, peaks, said):
                for reader in [
                    each for count, request in loads for each in stall(users, count, request, said)
                ]:
                    reader.cancel()

        for draw in range(options.draws):
            label, request = drawn_request(random)
            calls = [Call(Node(user.nodes[0], user)) for user in random.choices(users[:3], k=options.at_once)]
            said = []
            with watched(cluster, label, peaks, said), ThreadPoolExecutor(len(calls)) as pool:
                outcomes = [pool.submit(outcome, call, request) for call in calls]
                time.sleep(options.seconds)
                if draw % 2:
                    cancel_all(db)
                else:
                    leave(calls)
                busy.append(cores_in_use(cluster))
                leave(calls)
                said += [each.result() for each in outcomes] + [f"then {busy[-1]:.2f} cores"]
    report.at_most("memory of the fullest node", [max(peaks)], MACHINE / 2**30, "GiB")
    report.at_most("all nodes' cores, a second after the end", [max(busy)], 0.3, "cores")
