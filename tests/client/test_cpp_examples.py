"""The C++ examples, which use plain Arrow Flight."""

import json
import socket
import subprocess
from contextlib import suppress
from dataclasses import replace

import corrow
import pyarrow as pa
from corrow.config import Config
from corrow.deploy.authority import issue, new_authority
from corrow.wire import Call, encode
from pyarrow import flight

from tests.client.samples import SEARCH, SEARCH_TOML, T0
from tests.client.test_failover import refusal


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

    with open("/dev/full", "w") as full:
        command = ["example_search", cluster.config, dataset, tmp_path / "search.toml"]
        failed = subprocess.run(command, stdout=full, stderr=subprocess.PIPE, text=True)
    assert (failed.returncode, failed.stderr) == (1, "can't write the output\n")

    (tmp_path / "search.toml").write_text(SEARCH_TOML.replace("energy > 3", "enregy > 3"))
    refused = run("example_search", cluster.config, dataset, tmp_path / "search.toml")
    assert refused.returncode == 1 and "enregy" in refused.stderr


class BreakingGateway(flight.FlightServerBase):
    """Its first stream ends early. It keeps the request that resumes it."""

    def __init__(self, identity):
        certificates = [(identity.certificate.encode(), identity.key.encode())]
        super().__init__("grpc+tls://127.0.0.1:0", tls_certificates=certificates)
        self.request = None

    def do_get(self, _context, ticket):
        self.request = json.loads(ticket.ticket)
        if "cursor" in self.request:
            raise refusal("input", "kept")
        schema = pa.schema({"prompt_run": pa.uint32(), "prompt_event": pa.uint64(), "dt": pa.int64()})
        note = encode({"snapshot": "ID", "cursor": "5.0", "friends": ["mine@ID"]})
        return flight.GeneratorStream(schema, [(pa.RecordBatch.from_pylist([], schema), pa.py_buffer(note))])


def test_the_search_resumes_with_the_same_friends(tmp_path):
    authority = new_authority("test")
    (tmp_path / "search.toml").write_text(SEARCH_TOML + 'friends = ["mine"]\n')
    with BreakingGateway(issue(authority, 0, "127.0.0.1")) as gateway:
        Config([f"127.0.0.1:{gateway.port}"], "token", authority.certificate).write(tmp_path / "client.toml")
        run("example_search", tmp_path / "client.toml", "main", tmp_path / "search.toml")
    assert (gateway.request["cursor"], gateway.request["search"]["friends"]) == ("5.0", ["mine@ID"])


class HoldingGateway(flight.FlightServerBase):
    """It keeps a request to open a run, and ends the writer. It passes any other action on."""

    def __init__(self, identity, db):
        certificates = [(identity.certificate.encode(), identity.key.encode())]
        super().__init__("grpc+tls://127.0.0.1:0", tls_certificates=certificates)
        self.db, self.held = db, None

    def do_action(self, _context, action):
        request = json.loads(action.body.to_pybytes())
        if action.type != "open_run":
            return [json.dumps(self.db.read(action.type, **request)).encode()]
        self.held = request
        raise refusal("input", "held")


def test_a_dead_writers_late_request_does_not_fence_the_next(db, dataset, tmp_path):
    authority = new_authority("test")
    with HoldingGateway(issue(authority, 0, "127.0.0.1"), db) as gateway:
        Config([f"127.0.0.1:{gateway.port}"], "token", authority.certificate).write(tmp_path / "client.toml")
        assert run("example_daq_writer", tmp_path / "client.toml", dataset, 7, T0, 1).stderr.startswith(
            "held"
        )
    successor = db.open_run(7)
    with suppress(corrow.RetryableError):  # Nobody is left to try again.
        Call(db.gateways.responsive()).action("open_run", encode(gateway.held))
    assert successor.append(None, until=T0).watermark == T0
