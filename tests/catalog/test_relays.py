"""Only the voters' nodes follow etcd. The others go through them."""

import re
import ssl
import time
import tomllib
from collections import Counter
from http.client import HTTPSConnection

import pytest

from tests.catalog import probes
from tests.waiting import eventually

VOTERS = 9
SMALL = {"cores": 1, "cache_bytes": 32 << 20}
METRICS = {
    "commits": r'grpc_server_started_total\{grpc_method="Txn".*\}',
    "requests": r"grpc_server_started_total\{.*\}",
    "events": "etcd_debugging_mvcc_events_total",
    "watchers": "etcd_debugging_mvcc_watcher_total",
}
READS = {"reads": r'grpc_server_started_total\{grpc_method="Range".*\}'}


def seats_of(cluster):
    """The voters and the other nodes. A node that is slow to start leaves its seat to the next."""
    voters = probes.wait_for(cluster, lambda now: len(now["voters"]) == VOTERS)["voters"]
    return voters, [node.id for node in cluster.nodes if node.id not in voters]


def etcd_counts(cluster, metrics=METRICS):
    """Summed over the members."""
    own = cluster.nodes[0].folder
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.load_verify_locations(own / "authority.pem")
    tls.load_cert_chain(own / "node.pem", own / "node.key")
    listed, counts = tomllib.loads((cluster.folder / "nodes.toml").read_text())["node"], Counter()
    for voter in probes.catalog(cluster)["voters"]:
        member = HTTPSConnection("127.0.0.1", listed[voter]["etcd_client_port"], context=tls, timeout=30)
        member.request("GET", "/metrics")
        text = member.getresponse().read().decode()
        member.close()
        for name, pattern in metrics.items():
            counts[name] += sum(map(float, re.findall(rf"^{pattern} (\S+)$", text, re.MULTILINE)))
    return counts


def cost_of_a_start(cluster):
    """When all nodes but the voters start together."""
    voters = probes.catalog(cluster)["voters"]
    others = [node.id for node in cluster.nodes if node.id not in voters]
    before = etcd_counts(cluster)
    probes.kill(cluster, others)
    probes.start(cluster, others)
    eventually(lambda: all(cluster.nodes[k].log.read_text().count(" serving\n") == 2 for k in others))
    after = etcd_counts(cluster)
    cluster.down()
    return {name: (after[name] - before[name]) / len(others) for name in METRICS} | {
        "watchers": after["watchers"]
    }


def test_a_start_costs_etcd_no_more_in_a_larger_cluster(make_cluster):
    small, large = (cost_of_a_start(make_cluster(nodes, **SMALL)) for nodes in (14, 38))
    for name in METRICS:
        assert 0 < large[name] < 1.5 * small[name], (name, small, large)


@pytest.mark.parametrize("fault", ["pause", "kill"])
def test_a_node_is_current_at_once_when_its_first_two_relays_fail(make_cluster, fault):
    cluster = make_cluster(13, **SMALL)
    voters, others = seats_of(cluster)
    *relays, spared = [voters[(others[-1] + place) % VOTERS] for place in range(3)]
    with cluster.connect() as db, db.through(others[-1]) as far, db.through(spared) as voter:
        far.add_user("before")
        for relay in relays:
            getattr(cluster.nodes[relay], fault)()
        names, until = {"admin", "before"}, time.monotonic() + 8  # By then they have lost their seats.
        while time.monotonic() < until:
            for writer, reader in (voter, far), (far, voter):
                writer.add_user(name := f"user-{len(names)}")
                names.add(name)
                assert set(reader.users()) == names


@pytest.mark.timed
def test_reads_wait_for_no_election(make_cluster):
    cluster = make_cluster(11, election_timeout_seconds=3, **SMALL)
    voters, _ = seats_of(cluster)
    with cluster.connect() as db:

        def read_spares_the_leader():
            before = etcd_counts(cluster, READS)["reads"]
            for node in voters * 30:
                gateways[node].users()
            return etcd_counts(cluster, READS)["reads"] - before < 90

        gateways = [db.through(node.id) for node in cluster.nodes]
        eventually(read_spares_the_leader)
        leader = probes.catalog(cluster)["leader"]
        paused = {leader, voters[(voters.index(leader) + 1) % VOTERS]}
        db.add_user("last")
        for node in paused:
            cluster.nodes[node].pause()
        start = time.monotonic()
        for node in set(range(11)) - paused:
            assert "last" in gateways[node].users()
        assert time.monotonic() - start < 2.5
