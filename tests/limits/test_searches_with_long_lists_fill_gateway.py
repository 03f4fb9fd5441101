"""One user's open searches with a long list take over 4 GB on their gateway.

Cause: `FlightServer::Server::download` (src/net/flight_server.cc) gives the request's share of
`PortMemory` back as soon as the search is planned, but `Searches::Result` (src/gateway/searches.cc) keeps
the plan, with several copies of the list, until the reader is done. `Searches::start` admits searches by
their number alone.
"""

import base64
import json
import re
import tomllib
from pathlib import Path

import numpy as np
import pytest
from corrow.local import LocalCluster
from pyarrow import flight

from tests.limits.too_dear import KNOWN

pytestmark = KNOWN
T0 = 1_700_000_000 * 10**9
ROWS = 8_000_000
MACHINE = 4 * 2**30
SEARCHES = 32


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster.up(
        tmp_path / "cluster", nodes=5, settings={"cores": 1, "cache_bytes": 800 << 20}
    ) as running:
        random = np.random.default_rng(0)
        events = {
            "run": np.ones(ROWS, np.uint32),
            "event": np.arange(ROWS),
            "time": T0 + np.cumsum(random.integers(1, 2 * 10**6, ROWS)),
            "energy": random.exponential(1.5, ROWS).astype(np.float32),
        }
        running.connect().through(4).load(events)
        running.connect().add_user("analyst").write(tmp_path / "analyst.toml")
        yield running
        for node in running.nodes:
            node.kill()


def peak(node):
    return 1024 * int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{node.pid}/status").read_text())[1])


def check(cluster, intervals):
    """The gateway stays within its machine. It may refuse some of the searches to do so."""
    config = tomllib.loads((cluster.folder.parent / "analyst.toml").read_text())
    options = flight.FlightCallOptions(headers=[(b"authorization", f"Bearer {config['token']}".encode())])
    starts = T0 + np.arange(intervals) * (ROWS * 10**6 // intervals)
    off = base64.b64encode(np.c_[starts, starts + 1000].tobytes()).decode()
    search = {"window": ["0 ns", "1 ms"], "quality": {"off": [{"times": off}]}}
    ticket = flight.Ticket(json.dumps({"op": "search", "search": search}))
    gateway, jobs = cluster.nodes[0], []
    try:
        while len(jobs) < SEARCHES and peak(gateway) < MACHINE:
            client = flight.FlightClient(
                f"grpc+tls://{gateway.address}",
                tls_root_certs=config["authority"].encode(),
                generic_options=[("grpc.use_local_subchannel_pool", 1)],
            )
            try:
                reader = client.do_get(ticket, options)
                jobs.append((client, reader))
                while reader.read_chunk().data.num_rows == 0:
                    pass
            except flight.FlightUnavailableError:
                break
        assert gateway.running
        print(f"{len(jobs)} searches: {peak(gateway) >> 20} MiB")
        assert peak(gateway) < MACHINE, (
            f"{peak(gateway) >> 20} MiB with {len(jobs)} open searches of one user"
        )
    finally:
        for _, reader in jobs:
            reader.cancel()


def test_open_searches_with_a_million_off_intervals_fit_a_node(cluster):
    check(cluster, 1_000_000)
