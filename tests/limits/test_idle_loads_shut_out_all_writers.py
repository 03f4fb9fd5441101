"""One owner's five slow loads, of ten events each, shut every other user out of loading.

Cause: `Loads::take_slot` (src/load/loads.cc) gives out `load_bytes` / 768 MiB places, whoever asks and
whatever the upload holds. `Loads::run` keeps the place while it waits for the client, with no share for
each user and no limit.
"""

import json
import time
import tomllib

import numpy as np
import pyarrow as pa
import pytest
from corrow.local import LocalCluster
from pyarrow import flight

from tests.limits.too_dear import KNOWN

pytestmark = KNOWN
T0 = 1_700_000_000 * 10**9
SETTINGS = {"cores": 1, "cache_bytes": 100_000_000, "load_bytes": 768 << 20}  # The last as on 4 GB.


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster.up(tmp_path, nodes=5, settings=SETTINGS) as running:
        running.connect().add_user("analyst", write="sim.*", quota="1 GB").write(tmp_path / "analyst.toml")
        yield running


def events(first):
    numbers = np.arange(first, first + 10)
    return pa.record_batch({"run": np.ones(10, np.uint32), "event": numbers, "time": T0 + 10**6 * numbers})


def check(cluster, jobs):
    config = tomllib.loads((cluster.folder / "analyst.toml").read_text())
    options = flight.FlightCallOptions(headers=[(b"authorization", f"Bearer {config['token']}".encode())])
    uploads = []
    for node in cluster.nodes[:jobs]:
        client = flight.FlightClient(
            f"grpc+tls://{node.address}", tls_root_certs=config["authority"].encode()
        )
        request = json.dumps({"op": "load", "dataset": f"sim.{node.id}"})
        writer, reader = client.do_put(
            flight.FlightDescriptor.for_command(request), events(0).schema, options
        )
        writer.write_batch(events(0))
        uploads.append((client, writer, reader))
    time.sleep(3)
    try:
        assert cluster.connect("main", timeout=60).load(events(0)).count() == 10
    finally:
        cluster.down()


def test_another_user_can_load_beside_five_slow_loads(cluster):
    check(cluster, jobs=5)
