"""Nodes that share a machine, and so fail together."""

from contextlib import ExitStack, contextmanager

import pytest
from corrow import ConflictError, cli
from corrow.deploy import folder
from corrow.deploy.hosts import Host
from corrow.local import ports
from corrow.text_files import read_toml, write_toml

from tests.catalog import probes
from tests.conftest import running_cluster
from tests.waiting import eventually


def test_init_takes_no_second_node_for_a_fifth_machine(tmp_path, capsys):
    def init(*lines):
        (tmp_path / "hosts").write_text("\n".join(lines))
        return cli.run(["init", str(tmp_path / "site"), str(tmp_path / "hosts")])

    assert init(*"abcd", "d:7500") == 2
    assert "needs 5 machines" in capsys.readouterr().err
    assert not (tmp_path / "site").exists()
    assert init(*"abcde", "d:7500") == 0


def test_the_votes_of_one_machine_count_as_one_failure(tmp_path, monkeypatch):
    """Release 0.5.0 made such sites."""
    with ExitStack() as stack:
        claimed = zip([1, 1, 2, 2, 3, 4, 5], ports.claim(7, stack, set()), strict=True)
        hosts = [Host(f"127.0.0.{machine}", port) for machine, port in claimed]
        with monkeypatch.context() as earlier:
            earlier.setattr(folder, "_founders", lambda _: list(range(7)))
            folder.ClusterFolder(tmp_path).add(hosts)
        cluster = stack.enter_context(running_cluster(tmp_path, 7, {"cache_bytes": 64 << 20}))
        db = stack.enter_context(cluster.connect())
        status = eventually(lambda: len((now := db.status())["catalog"]["following"]) == 7 and now)
        assert status["catalog"]["tolerates"] == status["redundancy"]["tolerates"] == 1


@contextmanager
def cluster_on(machines, path, **settings):
    with ExitStack() as stack:
        claimed = zip(machines, ports.claim(len(machines), stack, set()), strict=True)
        folder.ClusterFolder(path).add([Host(f"127.0.0.{machine}", port) for machine, port in claimed])
        yield stack.enter_context(running_cluster(path, len(machines), {"cache_bytes": 64 << 20} | settings))


def test_a_drain_must_leave_five_machines(tmp_path):
    with cluster_on([1, 2, 3, 4, 5, 1, 2], tmp_path) as cluster, cluster.connect() as db:
        with pytest.raises(ConflictError, match="4 machines"):
            db.action("drain", node=4)
        db.action("drain", node=0)
        with pytest.raises(ConflictError, match="4 machines"):
            db.action("drain", node=5)
        db.action("drain", node=6)


def test_a_drain_must_leave_a_running_machine_for_each_copy(tmp_path):
    with (
        cluster_on([1, 2, 3, 4, 5, 6, 1], tmp_path, down_after_seconds=3) as cluster,
        cluster.connect() as db,
    ):
        probes.kill(cluster, [5])
        probes.wait_for(cluster, lambda now: 5 not in now["voters"] and len(now["following"]) >= 5)
        probes.kill(cluster, [3, 4])
        eventually(lambda: [node["state"] for node in db.status()["nodes"]].count("down") == 3)
        with pytest.raises(ConflictError, match="only 2 machines would be up"):
            db.action("drain", node=2)
        db.action("drain", node=6)
        db.action("drain", node=5)


def test_a_trial_can_drain_a_node_on_a_second_host(tmp_path):
    with ExitStack() as stack:
        *trial, sixth = ports.claim(6, stack, set())
        folder.ClusterFolder(tmp_path).add([Host("127.0.0.1", port) for port in trial])
        folder.ClusterFolder(tmp_path).add([Host("127.0.0.2", sixth)])
        cluster = stack.enter_context(running_cluster(tmp_path, 6, {"cache_bytes": 64 << 20}))
        db = stack.enter_context(cluster.connect())
        db.action("drain", node=5)
        eventually(lambda: db.status()["nodes"][5]["state"] == "draining")


def test_votes_that_gathered_on_one_machine_spread_again(tmp_path):
    with cluster_on([1, 2, 3, 4, 5, 1, 1], tmp_path) as cluster:
        probes.kill(cluster, [3, 4])
        probes.wait_for_voters(cluster, [0, 1, 2, 5, 6])
        cluster.start()
        probes.wait_for(cluster, lambda now: now["tolerates"] == 2 and len(now["voters"]) == 5)
        probes.kill(cluster, [0, 5, 6, 1])
        probes.commit(cluster, "without-two-machines")
        assert probes.committed(cluster) == {"without-two-machines"}


def test_further_votes_do_not_gather_on_one_machine(tmp_path):
    with cluster_on([*range(1, 10), 1, 1, 1], tmp_path) as cluster:
        probes.wait_for_voters(cluster, range(9))
        probes.kill(cluster, [6, 7, 8])
        probes.wait_for(cluster, lambda now: len({*now["voters"]} - {6, 7, 8}) >= 7)
        probes.start(cluster, [6])
        voters = probes.wait_for(cluster, lambda now: 6 in now["voters"])["voters"]
        assert len({*voters} & {0, 9, 10, 11}) <= 2


def test_init_takes_no_second_name_for_a_fifth_machine(tmp_path):
    hosts = ["localhost:7500", *(f"127.0.0.{machine}" for machine in range(1, 5))]
    (tmp_path / "hosts").write_text("\n".join(hosts))
    assert cli.run(["init", str(tmp_path / "site"), str(tmp_path / "hosts")]) == 2


def test_init_adds_no_machine_again_under_another_name(tmp_path, capsys, host_names):
    def init(*lines):
        (tmp_path / "hosts").write_text("\n".join(lines))
        return cli.run(["init", str(tmp_path / "site"), str(tmp_path / "hosts")])

    host_names.update({"a": "192.0.2.1", "a.example": "192.0.2.1", "f": "192.0.2.6"})
    assert init(*"abcde") == 0
    for alias in "a.example", "192.0.2.1":
        assert init(f"{alias}:7500") == 2
        assert "call that machine a " in capsys.readouterr().err
    assert init("a:7500", "f") == 0
    host_names["b"] = "192.0.2.1"  # What is already listed does not stand in the way.
    assert init("g") == 0


def test_a_second_address_of_one_machine_is_refused(tmp_path):
    """On loopback addresses the kernel's own id does not count, so the nodes are given theirs."""

    def restart(node, boot_id):
        node.stop()
        write_toml(node.folder / "node.toml", read_toml(node.folder / "node.toml") | {"boot_id": boot_id})
        node.start()

    with cluster_on([1, 2, 3, 4, 5, 6, 1], tmp_path) as cluster:
        first, alias, second = (cluster.nodes[node] for node in (0, 5, 6))
        restart(first, "one")
        cluster.wait_ready()
        restart(alias, "one")
        eventually(lambda: not alias.running)
        assert alias.exit_status == 2
        assert "127.0.0.1 and 127.0.0.6 are one machine" in alias.log.read_text()
        for node, boot_id in (second, "one"), (first, "one"), (alias, "127.0.0.6"):
            restart(node, boot_id)
            cluster.wait_ready([node])
