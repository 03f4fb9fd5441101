"""The C++ examples, which use plain Arrow Flight."""

import socket
import subprocess
from dataclasses import replace

import pyarrow as pa
from corrow.config import Config

from tests.client.samples import SEARCH, SEARCH_TOML, T0


def run(*command):
    return subprocess.run(list(map(str, command)), capture_output=True, text=True)


def test_the_writer_resumes_a_run_and_the_search_finds_its_pairs(db, cluster, dataset, tmp_path):
    first_second = {
        "time": [T0, T0 + 200_000],
        "run": [7, 7],
        "event": [0, 1],
        "energy": pa.array([4, 2.2], pa.float32()),
        "raw": [b"saved", b"before the crash"],
    }
    db.open_run(7).append(first_second, until=T0 + 10**9)
    (tmp_path / "search.toml").write_text(SEARCH_TOML + 'columns = ["dt"]\n')
    with socket.socket() as dead_node:
        dead_node.bind(("127.0.0.1", 0))
        config = Config.read(cluster.config)
        replace(config, nodes=[f"127.0.0.1:{dead_node.getsockname()[1]}", *config.nodes]).write(
            tmp_path / "client.toml"
        )
        assert run("example_daq_writer", tmp_path / "client.toml", dataset, 7, T0, 3).returncode == 0
        printed = run("example_search", tmp_path / "client.toml", dataset, tmp_path / "search.toml").stdout
    assert printed == "7 0 200000\n7 2 200000\n7 4 200000\n"
    records = pa.Table.from_batches(db.snapshot().search(**SEARCH).fetch())["raw"].to_pylist()
    assert records[1:3] == [b"before the crash", b"waveform 2"]
    assert not db.runs()[0]["live"]

    (tmp_path / "search.toml").write_text(SEARCH_TOML.replace("energy > 3", "enregy > 3"))
    refused = run("example_search", cluster.config, dataset, tmp_path / "search.toml")
    assert refused.returncode == 1 and "enregy" in refused.stderr
