"""A retired machine's key opens nothing."""

import shutil
import socket
import ssl
import tomllib
from contextlib import closing, suppress
from http.client import HTTPSConnection
from unittest import mock

import pytest
from corrow import ConflictError, RetryableError
from corrow.cli import run
from corrow.deploy.authority import serial_of
from corrow.local import LocalCluster
from corrow.text_files import read_toml, write_toml

from tests.catalog import probes
from tests.client.test_changing_nodes import nodes_of, operate
from tests.waiting import eventually


def tls_of(holder):
    tls = ssl.create_default_context(cafile=holder.folder / "authority.pem")
    tls.load_cert_chain(holder.folder / "node.pem", holder.folder / "node.key")
    return tls


def ports_open_to(cluster, holder, node=0):
    listed = tomllib.loads((cluster.folder / "nodes.toml").read_text())["node"][node]

    def answers(port, request):
        try:
            with tls_of(holder).wrap_socket(
                socket.create_connection(("127.0.0.1", port), 30), server_hostname="127.0.0.1"
            ) as peer:
                peer.sendall(request)
                return bool(peer.recv(1))
        except (ssl.SSLError, ConnectionError):
            return False

    return {
        "peer": answers(listed["peer_port"], bytes(52) + b"\1\0\0\0"),
        "etcd peer": answers(listed["etcd_peer_port"], b"GET /version HTTP/1.0\r\n\r\n"),
        "etcd client": probes.etcdctl(cluster, node, "get", "x", keys_of=holder).returncode == 0,
    }


def voters_ports_open_to(cluster, holder):
    """A slow start may cost node 0 its seat, and with that two of its ports."""
    with cluster.connect() as any_node, any_node.through(0) as db:
        voters = probes.status_with_leader(db, counters=False)["catalog"]["voters"]
    return ports_open_to(cluster, holder, min(voters))


def retire_last(cluster):
    retired = cluster.nodes[5]
    assert operate(cluster, "drain", 5, "--wait") == 0
    retired.stop()
    eventually(lambda: nodes_of(cluster)[5]["state"] == "down")
    assert operate(cluster, "remove-node", 5) == 0
    eventually(lambda: not any(ports_open_to(cluster, retired).values()))
    return retired


def remove_silent_last(cluster):
    eventually(lambda: state_of_last(cluster) == "down")
    eventually(lambda: operate(cluster, "remove-node", 5) == 0)


def prepare_restore(cluster, backup, lost="catalog"):
    """Each node may lose another file too. Before `finalise` it has no memo, and under 0.6.0 no keys."""
    probes.wait_for_memos(cluster)
    probes.kill(cluster)
    for node in cluster.nodes:
        listing = node.folder / "nodes.toml"
        write_toml(listing, read_toml(listing) | {"founders": list(range(5))})
        probes.erase_catalog(node)
        if lost != "catalog":
            (node.data / lost).unlink(missing_ok=True)
    for node in cluster.nodes[:5]:
        (node.data / "etcd").mkdir()
        (node.data / "etcd/restore.db").write_bytes(backup.read_bytes() if backup else b"no backup\n")


def restore_without_last(cluster, backup, lost="catalog"):
    prepare_restore(cluster, backup, lost)
    probes.start(cluster, range(5))
    cluster.wait_ready(cluster.nodes[:5])


def recovery_of(cluster):
    with cluster.connect() as db:
        return db.status(counters=False)["restore"]["recovery"]


def state_of_last(cluster):
    """By node 0, since a node that is kept out answers too, and knows no nodes."""
    with cluster.connect() as any_node, any_node.through(0) as db:
        return next((node["state"] for node in db.status(counters=False)["nodes"] if node["id"] == 5), None)


def has_recovered(cluster, doubt=None):
    """Agrees to that doubt, and to no other."""
    with cluster.connect() as any_node, any_node.through(0) as db:
        return probes.has_agreed(db, lambda each: doubt and doubt in each)


def test_a_retired_nodes_key_is_refused_until_that_is_undone(make_cluster):
    cluster = make_cluster(6, down_after_seconds=3)
    retired = retire_last(cluster)

    probes.kill(cluster)
    probes.start(cluster, range(6))
    eventually(lambda: "has been retired" in retired.log.read_text())
    cluster.wait_ready(cluster.nodes[:5])
    eventually(lambda: all(voters_ports_open_to(cluster, cluster.nodes[1]).values()))
    assert not any(ports_open_to(cluster, retired).values())

    assert operate(cluster, "drain", 5, "--undo") == 0
    cluster.wait_ready([retired])
    assert nodes_of(cluster)[5]["state"] == "up"


def test_a_local_cluster_is_started_and_restored_without_waiting_for_a_retired_node(make_cluster, tmp_path):
    cluster = make_cluster(6, down_after_seconds=3)
    probes.command(cluster, "backup", tmp_path / "backup")
    retire_last(cluster)

    cluster.down()
    LocalCluster.up(cluster.folder)
    cluster.down()
    probes.command(cluster, "restore", cluster.folder, tmp_path / "backup")
    probes.command(cluster, "review")
    with cluster.connect() as db:
        assert db.status()["retired"] == [5]


def test_a_local_cluster_is_restored_though_most_founders_are_retired(make_cluster, tmp_path):
    cluster = make_cluster(down_after_seconds=3)
    cluster.configure(8)
    cluster.start()
    probes.commit(cluster, "ana")
    for node in cluster.nodes[1:4]:
        assert operate(cluster, "drain", node.id, "--wait") == 0
        node.stop()
        eventually(lambda node=node: operate(cluster, "remove-node", node.id) == 0)
    probes.command(cluster, "backup", tmp_path / "backup")

    cluster.down()
    probes.command(cluster, "restore", cluster.folder, tmp_path / "backup")
    probes.wait_for_voters(cluster, [0, 4, 5, 6, 7])
    assert probes.committed(cluster) == {"ana"}


def test_removing_a_dead_node_revokes_its_key_at_once(make_cluster):
    cluster = make_cluster(6, down_after_seconds=3)
    cluster.nodes[5].kill()
    remove_silent_last(cluster)
    assert not any(ports_open_to(cluster, cluster.nodes[5]).values())


def test_a_removal_ends_the_connections_to_etcd_that_its_key_has_open(make_cluster):
    cluster = make_cluster(6, down_after_seconds=3)
    port = read_toml(cluster.folder / "nodes.toml")["node"][0]["etcd_client_port"]
    with closing(HTTPSConnection("127.0.0.1", port, context=tls_of(cluster.nodes[5]), timeout=30)) as member:

        def ask():
            member.request("GET", "/version")
            return member.getresponse().read()

        assert b"etcdserver" in ask()
        cluster.nodes[5].kill()
        remove_silent_last(cluster)
        with pytest.raises(OSError):
            ask()
    probes.commit(cluster, "after")


@pytest.mark.parametrize("command", ["drain", "remove-node"])
def test_retiring_a_node_that_is_already_removed_revokes_its_key(make_cluster, command):
    cluster = make_cluster(6, down_after_seconds=3)
    gone = retire_last(cluster)
    assert operate(cluster, "drain", 5, "--undo") == 0
    eventually(lambda: all(voters_ports_open_to(cluster, gone).values()))

    assert operate(cluster, command, 5) == 0
    eventually(lambda: not any(ports_open_to(cluster, gone).values()))


def test_a_late_try_of_a_removal_spares_the_key_that_was_taken_back(make_cluster):
    cluster = make_cluster(6, down_after_seconds=3)
    back = retire_last(cluster)
    with cluster.connect() as db:
        with mock.patch.object(db.gateways, "write") as held_up:
            db.action("remove_node", node=5)
        assert operate(cluster, "drain", 5, "--undo") == 0
        with pytest.raises(ConflictError, match="the opposite was ordered"):
            db.gateways.write(*held_up.call_args.args)
    eventually(lambda: all(voters_ports_open_to(cluster, back).values()))


def test_a_node_that_was_removed_while_it_hung_stops_when_it_wakes(make_cluster):
    cluster = make_cluster(6, down_after_seconds=3)
    hung = cluster.nodes[5]
    hung.pause()
    remove_silent_last(cluster)
    hung.resume()
    with suppress(RetryableError), cluster.connect(timeout=2) as db, db.through(5) as gateway:
        gateway.add_user("eve")
    assert "eve" not in probes.committed(cluster)
    eventually(lambda: not hung.running)


def test_a_removed_node_stops_though_it_has_no_connection_left_to_hear_of_it(make_cluster):
    cluster = make_cluster(6, down_after_seconds=3)
    hung = cluster.nodes[5]
    assert operate(cluster, "drain", 5, "--wait") == 0
    hung.pause()
    eventually(lambda: operate(cluster, "remove-node", 5) == 0)
    probes.kill(cluster, range(5))
    probes.start(cluster, range(5))
    cluster.wait_ready(cluster.nodes[:5])
    hung.resume()
    eventually(lambda: not hung.running)


@pytest.mark.parametrize("lost", ["catalog", "memo", "keys"])
def test_a_key_that_was_retired_after_the_backup_stays_refused(make_cluster, tmp_path, lost):
    cluster = make_cluster(6, down_after_seconds=3)
    probes.command(cluster, "backup", tmp_path / "backup")
    retired = retire_last(cluster)

    prepare_restore(cluster, tmp_path / "backup", lost)
    probes.start(cluster, range(6))
    cluster.wait_ready(cluster.nodes[:5])
    eventually(lambda: has_recovered(cluster, "node 5 does not answer" if lost == "memo" else None))
    eventually(lambda: state_of_last(cluster) == ("down" if lost == "memo" else None))
    eventually(lambda: not any(ports_open_to(cluster, retired).values()))
    assert all(voters_ports_open_to(cluster, cluster.nodes[1]).values())

    assert operate(cluster, "drain", 5, "--undo") == 0
    retired.stop()
    retired.start()
    cluster.wait_ready([retired])


def test_an_old_book_of_keys_does_not_lock_out_a_node_that_was_taken_back(make_cluster, tmp_path):
    cluster = make_cluster(6, down_after_seconds=3)
    probes.command(cluster, "backup", tmp_path / "backup")
    back = retire_last(cluster)
    old_books = {node: (node.data / "keys").read_bytes() for node in cluster.nodes[:4]}
    assert operate(cluster, "drain", 5, "--undo") == 0

    prepare_restore(cluster, tmp_path / "backup", "memo")
    for node, book in old_books.items():
        (node.data / "keys").write_bytes(book)
    probes.start(cluster, range(6))
    cluster.wait_ready(cluster.nodes)
    eventually(lambda: has_recovered(cluster))
    eventually(lambda: all(voters_ports_open_to(cluster, back).values()))


@pytest.mark.parametrize("known_from", ["the other nodes", "its certificate", "its next start"])
def test_the_key_of_a_machine_that_went_with_the_catalog_is_revoked(make_cluster, tmp_path, known_from):
    cluster = make_cluster(6, down_after_seconds=3)
    gone, book = cluster.nodes[5], cluster.nodes[0].data / "keys"
    serial = serial_of(gone.folder / "node.pem", (gone.folder / "authority.pem").read_text())
    eventually(lambda: book.exists() and serial.encode() in book.read_bytes())
    restore_without_last(cluster, None, "catalog" if known_from == "the other nodes" else "keys")
    eventually(lambda: has_recovered(cluster, "node 5 does not answer"))
    config = cluster.config if known_from == "its certificate" else shutil.copy(cluster.config, tmp_path)

    status = run(["remove-node", "5", "--config", str(config)])
    assert status == (2 if known_from == "its next start" else 0)
    if known_from == "its next start":
        gone.start()
        eventually(lambda: "has been retired" in gone.log.read_text())
    eventually(lambda: not any(ports_open_to(cluster, gone).values()))
    assert state_of_last(cluster) is None


def test_a_node_that_was_taken_back_after_the_backup_can_join_the_recovery_late(make_cluster, tmp_path):
    cluster = make_cluster(6, down_after_seconds=3)
    back = retire_last(cluster)
    probes.command(cluster, "backup", tmp_path / "backup")
    assert operate(cluster, "drain", 5, "--undo") == 0
    back.start()
    cluster.wait_ready([back])

    restore_without_last(cluster, tmp_path / "backup")
    eventually(lambda: any("node 5 does not answer" in doubt for doubt in recovery_of(cluster)["doubts"]))
    eventually(lambda: all(voters_ports_open_to(cluster, back).values()))
    back.start()
    cluster.wait_ready([back])
    eventually(lambda: has_recovered(cluster))

    back.stop()
    back.start()
    cluster.wait_ready([back])
    assert all(voters_ports_open_to(cluster, back).values())


def test_a_retired_machine_does_not_hold_up_the_removal_of_a_user(make_cluster):
    cluster = make_cluster(6, down_after_seconds=3)
    retire_last(cluster)
    with cluster.connect() as db:
        db.add_user("bob")
    assert operate(cluster, "--timeout", 8, "user", "remove", "bob") == 0


def test_a_users_removal_that_only_a_late_disk_knows_of_holds(make_cluster, tmp_path):
    cluster = make_cluster(6, down_after_seconds=3)
    probes.commit(cluster, "eve")
    probes.command(cluster, "backup", tmp_path / "backup")
    with cluster.connect() as db:
        db.remove_user("eve")
    prepare_restore(cluster, tmp_path / "backup")
    content = next(content for each in probes.memos(cluster) if b"landmark" in (content := each.read_bytes()))
    for each in probes.memos(cluster):
        each.unlink()
    late = cluster.nodes[5]
    (late.data / "memo").write_bytes(content)
    probes.start(cluster, range(5))
    cluster.wait_ready(cluster.nodes[:5])
    eventually(lambda: has_recovered(cluster, "node 5 does not answer"))
    assert "eve" in probes.committed(cluster)

    late.start()
    eventually(lambda: "eve" not in probes.committed(cluster))


def test_the_book_of_another_cluster_retires_no_node_in_a_restore(make_cluster, tmp_path):
    with LocalCluster.up(tmp_path / "trial", 6, {"down_after_seconds": 3}) as trial:
        retire_last(trial)
        book = (trial.nodes[0].data / "keys").read_bytes()
    cluster = make_cluster(6)
    cluster.down()
    for node in cluster.nodes:
        (node.data / "keys").write_bytes(book)
    probes.command(cluster, "restore", cluster.folder, "--without-backup")
    eventually(lambda: state_of_last(cluster) == "up")
