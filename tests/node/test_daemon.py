"""What an operator relies on in corrowd itself: its configuration, its ports and its metrics."""

import re
import shutil
import socket
import ssl
import struct
import subprocess
import timeit
import tomllib
import urllib.request
from contextlib import ExitStack

import pyarrow as pa
import pytest
import tomli_w
from corrow.config import Config
from corrow.deploy.settings import RANGES
from corrow.local import ports

from tests.catalog import probes
from tests.waiting import eventually


def run_node(folder):
    return subprocess.run(["corrowd", folder / "node.toml"], capture_output=True, text=True, timeout=60)


def edit_config(folder, **changes):
    path = folder / "node.toml"
    path.write_text(tomli_w.dumps(tomllib.loads(path.read_text()) | changes))


@pytest.mark.parametrize(
    ("changes", "cause"),
    [
        ({"settings": {"segment_row": 5}}, "no setting 'segment_row'"),
        ({"settings": {"segment_rows": 2.5}}, "whole number"),
        ({"settings": {"raw_parity_fragments": 1}}, "from 2 to"),
        ({"settings": {"cache_bytes": "1 GB"}}, "must be a number"),
        ({"disks": ["a", "./a/"]}, "twice"),
        ({"disks": "a"}, "the list 'disks'"),
        ({"id": 77}, "does not list node 77"),
        ({"listen": 7}, "'listen' is missing or has the wrong type"),
        ({"tls": {"authority": "no.pem", "certificate": "node.pem", "key": "node.key"}}, "can't read"),
        ({"listen": "not an address"}, "not an IP address"),
    ],
)
def test_a_bad_configuration_is_refused_with_its_cause(cluster, tmp_path, changes, cause):
    folder = shutil.copytree(
        cluster.nodes[0].folder, tmp_path / "node", ignore=shutil.ignore_patterns("data")
    )
    edit_config(folder, **changes)
    ended = run_node(folder)
    assert ended.returncode == 2
    assert cause in ended.stderr


def test_the_tools_and_the_node_take_the_same_settings(cluster, tmp_path):
    folder = shutil.copytree(
        cluster.nodes[0].folder, tmp_path / "node", ignore=shutil.ignore_patterns("data")
    )

    def refusal(name):
        edit_config(folder, settings={name: -1})
        return run_node(folder).stderr

    assert re.findall(r"\w+", refusal("none").partition("there are ")[2]) == list(RANGES)
    for name, limits in RANGES.items():
        assert tuple(map(float, re.search(r"from (\S+) to (\S+)", refusal(name)).groups())) == limits


@pytest.mark.parametrize("listen", ["192.0.2.1", "127.0.0.1"], ids=["address not up", "port taken"])
def test_a_node_that_cannot_listen_yet_ends_so_that_systemd_tries_again(cluster, tmp_path, listen):
    folder = shutil.copytree(
        cluster.nodes[0].folder, tmp_path / "node", ignore=shutil.ignore_patterns("data")
    )
    edit_config(folder, listen=listen)
    ended = run_node(folder)
    assert ended.returncode == 1
    assert "can't listen" in ended.stderr


def test_a_disk_from_another_cluster_or_node_is_refused_and_left_alone(make_cluster):
    ours, theirs = make_cluster(), make_cluster()
    for donor in (theirs.nodes[4], ours.nodes[3]):
        node = ours.nodes[4]
        node.wipe()
        donor.kill()
        shutil.copytree(donor.data, node.data)
        before = sorted(node.data.rglob("*"))
        assert run_node(node.folder).returncode == 2
        assert sorted(node.data.rglob("*")) == before


def test_the_peer_port_answers_only_this_clusters_nodes(cluster, make_cluster):
    port = tomllib.loads((cluster.folder / "nodes.toml").read_text())["node"][0]["peer_port"]
    authority = Config.read(cluster.config).authority

    def refusal(holder):
        tls = ssl.create_default_context(cadata=authority)
        if holder:
            tls.load_cert_chain(holder.folder / "node.pem", holder.folder / "node.key")
        with tls.wrap_socket(
            socket.create_connection(("127.0.0.1", port), 30), server_hostname="127.0.0.1"
        ) as peer:
            try:
                peer.sendall(struct.pack("<QIBB26sIIII", 0, 0, 0, 0, b"no such method", 0, 0, 0, 1))
                return peer.recv(4096)
            except (ssl.SSLError, ConnectionError):
                return b""

    # Only a caller that got through the handshake hears from the node itself. This call has no level.
    assert b"can't work with the caller" in refusal(cluster.nodes[1])
    assert refusal(None) == b""
    assert refusal(make_cluster().nodes[1]) == b""


@pytest.fixture
def serve_metrics():
    """`serve_metrics(cluster)` returns a function that reads node 0's, unless another is named."""

    def serve(cluster, node_id=0):
        node = cluster.nodes[node_id]
        address = f"{ports.LOOPBACK}:{ports.claim(1, claim, set())[0]}"
        node.stop()
        edit_config(node.folder, metrics=address)
        cluster.start()
        return lambda: urllib.request.urlopen(f"http://{address}/metrics", timeout=30).read().decode()

    with ExitStack() as claim:
        yield serve


def test_metrics_count_a_failed_machine_before_it_is_down(make_cluster, serve_metrics):
    cluster = make_cluster(8, down_after_seconds=600)
    scrapes = [serve_metrics(cluster, node) for node in range(2)]  # A restart may cost either its vote.
    with cluster.connect() as db:
        for run in range(1, 12):
            db.load(pa.table({"time": [run], "run": [run], "event": [0]}), set="time = time * 1 ns")
        status = probes.status_with_leader(db)
    # The node without a vote, so that the catalog's own count does not hide the data's.
    (spare,) = set(range(8)) - set(status["catalog"]["voters"])
    assert status["nodes"][spare]["volumes"] > 0
    cluster.nodes[spare].pause()
    scrape = scrapes[1 if spare == 0 else 0]
    shown = ['corrow_nodes{state="up"} 7', 'corrow_nodes{state="silent"} 1', "corrow_redundancy_tolerates 1"]
    eventually(lambda: set(shown) <= set(scrape().splitlines()))


def test_paused_nodes_do_not_hold_up_a_scrape(make_cluster, serve_metrics):
    cluster = make_cluster(7, down_after_seconds=600)
    scrape = serve_metrics(cluster)
    scrape()
    for node in cluster.nodes[1:3]:
        node.pause()
    seconds = timeit.repeat(scrape, number=1, repeat=5)
    assert max(seconds) < 0.9  # A call to either takes a second to fail.
    shown = ['corrow_nodes{state="silent"} 2', "corrow_catalog_quorum 1"]
    eventually(lambda: set(shown) <= set(scrape().splitlines()))
    for node in cluster.nodes[3:6]:  # Three, as the first two lose their seats after 5 s.
        node.pause()
    eventually(lambda: "corrow_catalog_quorum 0" in scrape())


def test_metrics_have_types_and_idle_connections_do_not_hold_them_up(make_cluster, serve_metrics):
    cluster = make_cluster()
    scrape = serve_metrics(cluster)
    host, port = tomllib.loads((cluster.nodes[0].folder / "node.toml").read_text())["metrics"].split(":")
    with socket.create_connection((host, port)) as idle:
        text = scrape()
        idle.settimeout(30)
        while idle.recv(4096):  # Until the node drops it.
            pass
    types = dict(line.split()[2:] for line in text.splitlines() if line.startswith("# TYPE corrow_"))
    assert types.pop("corrow_request_seconds") == "histogram"
    assert all(kind == ("counter" if name.endswith("_total") else "gauge") for name, kind in types.items())
    assert {*types, "corrow_request_seconds"} == {
        line.split()[2] for line in text.splitlines() if line.startswith("# HELP corrow_")
    }
    assert {"corrow_raw_bytes_read_total", "corrow_raw_bytes_stored"} <= types.keys()
    assert f'corrow_node_disk_state{{disk="{cluster.nodes[0].data}",state="up"}} 1' in text
    assert 'corrow_disks{state="up"} 5' in text


def test_metrics_show_counters_and_redundancy_and_no_credential(make_cluster, serve_metrics):
    cluster = make_cluster()
    scrape = serve_metrics(cluster)
    cluster.connect().load(
        pa.table({"time": [1, 2], "run": [1, 1], "event": [0, 1]}), set="time = time * 1 ns"
    )

    # While the catalog waits for a busy disk, and just after, the metrics rightly promise less.
    text = eventually(lambda: "corrow_redundancy_tolerates 2" in (shown := scrape()) and shown)
    assert 'corrow_nodes{state="up"} 5' in text
    assert "corrow_catalog_quorum 1" in text
    assert "corrow_raw_bytes_read 0" in text
    token = Config.read(cluster.config).token
    assert all(token not in shown for shown in [text, *(node.log.read_text() for node in cluster.nodes)])
