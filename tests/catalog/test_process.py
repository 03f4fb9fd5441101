"""The member as a process: who may talk to it, and when it ends."""

import os
import signal
import socket
import ssl
import tomllib
from contextlib import suppress
from pathlib import Path

import pytest

from tests.catalog import probes
from tests.waiting import eventually


def member_of(node):
    """The id of the node's etcd, if that runs."""
    for children in Path(f"/proc/{node.pid}/task").glob("*/children"):
        with suppress(FileNotFoundError, ProcessLookupError):  # An idle thread may end meanwhile.
            for child in children.read_text().split():
                return int(child)
    return None


def is_alive(process):
    try:
        return Path(f"/proc/{process}/stat").read_text().split()[2] != "Z"
    except OSError:
        return False


def ask_version(port, identity=None):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    if identity:
        context.load_cert_chain(identity / "node.pem", identity / "node.key")
    with context.wrap_socket(socket.create_connection(("127.0.0.1", port), timeout=30)) as connection:
        connection.sendall(b"GET /version HTTP/1.0\r\n\r\n")
        return connection.makefile("rb").read()


@pytest.mark.parametrize("name", ["etcd_client_port", "etcd_peer_port"])
def test_both_ports_demand_a_certificate(cluster, name):
    port = tomllib.loads((cluster.folder / "nodes.toml").read_text())["node"][0][name]
    assert b"etcdserver" in ask_version(port, cluster.nodes[1].folder)
    with pytest.raises((ssl.SSLError, ConnectionError)):
        ask_version(port)


def test_a_member_that_crashes_rejoins_and_one_whose_node_dies_ends(make_cluster):
    cluster = make_cluster(5)
    node = cluster.nodes[2]
    os.kill(member_of(node), signal.SIGKILL)
    probes.wait_for(cluster, lambda s: "ordered to JOIN" in node.log.read_text() and len(s["voters"]) == 5)

    member = member_of(node)
    assert os.getpgid(member) == node.pid
    os.kill(node.pid, signal.SIGKILL)
    eventually(lambda: not is_alive(member), seconds=30)


def test_stopping_a_node_leaves_its_member_to_it(make_cluster, tmp_path):
    """A member that is signalled closes its port at once, and its node could then not pass the lead on."""
    cluster = make_cluster(5)
    probes.kill(cluster)
    probes.erase_catalog(node := cluster.nodes[4])
    probes.start_with_a_useless_member(node, tmp_path)
    probes.start(cluster, range(4))
    eventually((tmp_path / "started").exists)
    node.stop()
    assert node.exit_status == 0
    assert not (tmp_path / "signalled").exists()
