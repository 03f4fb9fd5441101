"""A retired machine's key opens nothing."""

import socket
import ssl
import subprocess
import tomllib

from tests.catalog import probes
from tests.client.test_changing_nodes import nodes_of, operate
from tests.waiting import eventually


def ports_open_to(cluster, holder):
    """Those of node 0."""
    listed = tomllib.loads((cluster.folder / "nodes.toml").read_text())["node"][0]
    authority, certificate, key = (holder.folder / name for name in ["authority.pem", "node.pem", "node.key"])

    def answers(port, request):
        tls = ssl.create_default_context(cafile=authority)
        tls.load_cert_chain(certificate, key)
        try:
            with tls.wrap_socket(
                socket.create_connection(("127.0.0.1", port), 30), server_hostname="127.0.0.1"
            ) as peer:
                peer.sendall(request)
                return bool(peer.recv(1))
        except (ssl.SSLError, ConnectionError):
            return False

    endpoint = f"--endpoints=https://127.0.0.1:{listed['etcd_client_port']}"
    reading = [
        "etcdctl",
        endpoint,
        f"--cacert={authority}",
        f"--cert={certificate}",
        f"--key={key}",
        "get",
        "x",
    ]
    return {
        "peer": answers(listed["peer_port"], bytes(52) + b"\1\0\0\0"),
        "etcd peer": answers(listed["etcd_peer_port"], b"GET /version HTTP/1.0\r\n\r\n"),
        "etcd client": subprocess.run(reading, capture_output=True).returncode == 0,
    }


def test_a_retired_nodes_key_is_refused_until_that_is_undone(make_cluster):
    cluster = make_cluster(6, down_after_seconds=3)
    retired = cluster.nodes[5]
    assert operate(cluster, "drain", 5, "--wait") == 0
    retired.stop()
    eventually(lambda: nodes_of(cluster)[5]["state"] == "down")
    assert operate(cluster, "remove-node", 5) == 0
    eventually(lambda: not any(ports_open_to(cluster, retired).values()))

    probes.kill(cluster)
    probes.start(cluster, range(6))
    eventually(lambda: "has been retired" in retired.log.read_text())
    cluster.wait_ready(cluster.nodes[:5])
    eventually(lambda: all(ports_open_to(cluster, cluster.nodes[1]).values()))
    assert not any(ports_open_to(cluster, retired).values())

    assert operate(cluster, "drain", 5, "--undo") == 0
    cluster.wait_ready([retired])
    assert nodes_of(cluster)[5]["state"] == "up"
