"""A retired machine's key opens nothing."""

import shutil
import socket
import ssl
import subprocess
import tomllib

import pytest
from corrow.text_files import read_toml, write_toml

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


def retire_last(cluster):
    retired = cluster.nodes[5]
    assert operate(cluster, "drain", 5, "--wait") == 0
    retired.stop()
    eventually(lambda: nodes_of(cluster)[5]["state"] == "down")
    assert operate(cluster, "remove-node", 5) == 0
    eventually(lambda: not any(ports_open_to(cluster, retired).values()))
    return retired


def restore_without_last(cluster, backup):
    probes.wait_for_memos(cluster)
    probes.kill(cluster)
    for node in cluster.nodes:
        listing = node.folder / "nodes.toml"
        write_toml(listing, read_toml(listing) | {"founders": list(range(5))})
        probes.erase_catalog(node)
    for node in cluster.nodes[:5]:
        (node.data / "etcd").mkdir()
        shutil.copy(backup, node.data / "etcd/restore.db")
    probes.start(cluster, range(5))
    cluster.wait_ready(cluster.nodes[:5])


def recovery_of(cluster):
    with cluster.connect() as db:
        return db.status(counters=False)["restore"]["recovery"]


def test_a_retired_nodes_key_is_refused_until_that_is_undone(make_cluster):
    cluster = make_cluster(6, down_after_seconds=3)
    retired = retire_last(cluster)

    probes.kill(cluster)
    probes.start(cluster, range(6))
    eventually(lambda: "has been retired" in retired.log.read_text())
    cluster.wait_ready(cluster.nodes[:5])
    eventually(lambda: all(ports_open_to(cluster, cluster.nodes[1]).values()))
    assert not any(ports_open_to(cluster, retired).values())

    assert operate(cluster, "drain", 5, "--undo") == 0
    cluster.wait_ready([retired])
    assert nodes_of(cluster)[5]["state"] == "up"


@pytest.mark.parametrize("was_retired", [True, False])
def test_retiring_a_node_that_is_already_removed_revokes_its_key(make_cluster, was_retired):
    cluster = make_cluster(6, down_after_seconds=3)
    gone = cluster.nodes[5]
    if was_retired:
        retire_last(cluster)
        assert operate(cluster, "drain", 5, "--undo") == 0
    else:
        gone.stop()
        eventually(lambda: nodes_of(cluster)[5]["state"] == "down")
        eventually(lambda: operate(cluster, "remove-node", 5) == 0)
    eventually(lambda: all(ports_open_to(cluster, gone).values()))

    assert operate(cluster, "drain", 5) == 0
    assert operate(cluster, "remove-node", 5) == 0
    eventually(lambda: not any(ports_open_to(cluster, gone).values()))


def test_a_key_that_was_retired_after_the_backup_stays_refused(make_cluster, tmp_path):
    cluster = make_cluster(6, down_after_seconds=3)
    probes.command(cluster, "backup", tmp_path / "backup")
    retired = retire_last(cluster)

    restore_without_last(cluster, tmp_path / "backup")
    eventually(lambda: recovery_of(cluster) is None)
    eventually(lambda: not any(ports_open_to(cluster, retired).values()))
    assert all(ports_open_to(cluster, cluster.nodes[1]).values())


def test_a_node_that_was_taken_back_after_the_backup_can_join_the_recovery_late(make_cluster, tmp_path):
    cluster = make_cluster(6, down_after_seconds=3)
    back = retire_last(cluster)
    probes.command(cluster, "backup", tmp_path / "backup")
    assert operate(cluster, "drain", 5, "--undo") == 0
    back.start()
    cluster.wait_ready([back])

    restore_without_last(cluster, tmp_path / "backup")
    eventually(lambda: any("node 5 does not answer" in doubt for doubt in recovery_of(cluster)["doubts"]))
    eventually(lambda: all(ports_open_to(cluster, back).values()))
    back.start()
    cluster.wait_ready([back])
    eventually(lambda: recovery_of(cluster) is None)

    back.stop()
    back.start()
    cluster.wait_ready([back])
    assert all(ports_open_to(cluster, back).values())


@pytest.mark.xfail(reason="the removal waits for the retired node to confirm")
def test_a_retired_machine_does_not_hold_up_the_removal_of_a_user(make_cluster):
    cluster = make_cluster(6, down_after_seconds=3)
    retire_last(cluster)
    with cluster.connect() as db:
        db.add_user("bob")
    assert operate(cluster, "--timeout", 8, "user", "remove", "bob") == 0
