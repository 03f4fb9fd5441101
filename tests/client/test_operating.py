"""Users, status, and making, starting and stopping clusters."""

import hashlib
import json
import os
import signal
import subprocess
import sys
import tomllib
from contextlib import ExitStack
from unittest.mock import Mock

import corrow
import numpy as np
import pyarrow as pa
import pytest
from corrow.cli import run
from corrow.cli.waiting import await_status
from corrow.config import Config
from corrow.local import LocalCluster, LocalNode, ports
from corrow.text_files import read_toml
from corrow.wire import Call
from cryptography import x509

from tests.client.samples import SEARCH, T0, events, record
from tests.waiting import eventually


def test_a_users_role_holds_and_removal_is_at_once(db, cli, cluster, dataset, tmp_path):
    db.load(events())
    name = f"ana-{dataset}"
    done = cli("user", "add", name, "-o", "ana.toml")
    assert (tmp_path / "ana.toml").stat().st_mode & 0o777 == 0o600
    assert [name, "read"] in [line.split() for line in cli("user", "list").stdout.splitlines()]
    cli("user", "add", "other", "-o", "ana.toml", status=2)
    with corrow.connect(tmp_path / "ana.toml", dataset) as analyst:
        earlier = analyst.snapshot()
        assert earlier.count(**SEARCH) == 10
        for call in (lambda: analyst.load(events(2)), lambda: analyst.add_user("eve", "admin")):
            with pytest.raises(corrow.DeniedError):
                call()
        cli("user", "remove", name)
        for call in (analyst.snapshot, lambda: earlier.sweep([{}, SEARCH])):
            with pytest.raises(corrow.DeniedError):
                call()
    logs = done.stdout + done.stderr + "".join(node.log.read_text() for node in cluster.nodes)
    assert not any(Config.read(path).token in logs for path in (tmp_path / "ana.toml", cluster.config))


def test_status(db, cli, dataset):
    with db.open_run(1) as live:
        live.append(events(), until=T0 + 10**9)
        # While the catalog waits for a busy disk, and just after, the status rightly promises less.
        status = eventually(lambda: (status := db.status())["catalog"]["tolerates"] == 2 and status)
        assert status["redundancy"]["tolerates"] == 2
        text = eventually(lambda: "can lose 2 more machines" in (shown := cli("status").stdout) and shown)
    assert "Nodes: 5 up" in text and dataset in text
    assert len(json.loads(cli("status", "--json").stdout)["nodes"]) == 5


@pytest.mark.parametrize("how", ["interrupt", "cancel", "remove the user"])
def test_a_long_search_can_be_ended(db, cli, cluster, dataset, tmp_path, how):
    rows = np.arange(400_000)
    db.load({"time": T0 + rows, "run": rows * 0 + 1, "event": rows, "energy": rows % 7 * 1.0})
    (tmp_path / "slow.toml").write_text(
        'window = [0, "1 s"]\nwhere = "sqrt(prompt.energy * delayed.energy) == 2.5"'
    )
    name = f"slow-{dataset}"
    db.add_user(name).write(tmp_path / "user.toml")
    # A shell's background job ignores SIGINT, and passes that on.
    command = ["env", "--default-signal=INT", sys.executable, "-m", "corrow"]
    command += ["search", "slow.toml", "-o", "pairs.parquet"]

    def searches():
        return [search for search in db.status()["searches"] if search["user"] == name]

    with subprocess.Popen([*command, "--dataset", dataset, "--config", "user.toml"], cwd=tmp_path) as process:
        try:
            search = eventually(lambda: [search for search in searches() if search["seconds"] > 0.5])[0]
            if how == "interrupt":
                process.send_signal(signal.SIGINT)
            elif how == "cancel":
                cli("cancel", search["id"])
            else:
                db.remove_user(name)
            assert process.wait(60) != 0
        finally:
            process.kill()
    eventually(lambda: not searches())
    assert sorted(path.name for path in tmp_path.iterdir()) == ["slow.toml", "user.toml"]


def test_up_down_and_the_failure_of_any_gateway(tmp_path):
    folder = tmp_path / "a cluster"
    with ExitStack() as stack:
        stack.callback(lambda: LocalCluster(folder).down())
        assert run(["up", str(folder), "--nodes", "5", "--segment-rows", "7"]) == 0
        cluster = LocalCluster(folder)
        assert cluster.config.stat().st_mode & 0o777 == 0o600
        assert all(os.getpgid(node.pid) == node.pid for node in cluster.nodes)
        snapshot = cluster.connect().load(events())
        result = snapshot.search(**SEARCH)
        assert snapshot.db.status()["datasets"][0]["segments"] == 5
        for node in cluster.nodes:
            node.pause()
            assert snapshot.search(**SEARCH).table.equals(result.table)
            assert pa.Table.from_batches(result.fetch())["raw"][0].as_py() == record(1, 0)
            node.resume()

        pids = [node.pid for node in cluster.nodes]
        cluster.nodes[1].wipe()
        assert run(["up", str(folder)]) == 0
        assert [node.pid == pid for node, pid in zip(cluster.nodes, pids, strict=True)] == [1, 0, 1, 1, 1]

        cluster.nodes[2].wipe()
        cluster.nodes[2].start()
        assert run(["wait", "2", "--config", str(cluster.config)]) == 0
        status = snapshot.db.through(2).status()
        assert (status["node"], status["redundancy"]["degraded_volumes"]) == (2, 0)

        assert run(["down", str(folder)]) == 0
        assert not any(node.running for node in cluster.nodes)
        assert run(["snapshot", "--config", str(cluster.config), "--timeout", "0.3"]) == 75
        assert run(["up", str(folder)]) == 0
        assert snapshot.search(**SEARCH).table.equals(result.table)


def test_a_load_outlives_its_gateway(make_cluster, monkeypatch):
    cluster = make_cluster()
    db = cluster.connect()
    faults, upload = [LocalNode.pause, LocalNode.kill], Call.upload

    def failing_half_way(call, *arguments, **options):
        for sent, message in enumerate(upload(call, *arguments, **options)):
            if sent == 2 and faults:
                faults.pop()(next(node for node in cluster.nodes if node.address == call.node.address))
            yield message

    monkeypatch.setattr(Call, "upload", failing_half_way)
    snapshot = db.load(events(pairs=100).to_batches(50))
    assert not faults
    assert (snapshot.runs, snapshot.count(), snapshot.count(**SEARCH)) == ({1: 1}, 300, 100)


def test_up_says_why_a_node_stopped(tmp_path, capsys):
    assert run(["up", str(tmp_path), "--nodes", "5", "--setting", "no_such_thing=1"]) == 2
    assert "no_such_thing" in capsys.readouterr().err
    assert not any(node.running for node in LocalCluster(tmp_path).nodes)
    with LocalCluster.up(tmp_path, settings={"no_such_thing": None}) as cluster:
        assert cluster.connect().status()["ready"]


def test_a_stale_pid_file_harms_no_other_process(tmp_path):
    cluster = LocalCluster(tmp_path)
    cluster.configure(5)
    with subprocess.Popen(["sleep", "60"], start_new_session=True) as bystander:
        (cluster.nodes[0].folder / "pid").write_text(str(bystander.pid))
        cluster.down()
        assert not cluster.nodes[0].running and bystander.poll() is None
        bystander.kill()


def test_clusters_that_start_together_get_different_ports():
    with ExitStack() as holder:
        claimed = [port for _ in range(40) for port in ports.claim(7, holder, set())]
    assert len(set(claimed)) == len(claimed) and max(claimed) < 32768


def test_a_stopped_cluster_keeps_its_ports_from_other_clusters(tmp_path, monkeypatch):
    with LocalCluster(tmp_path) as cluster:
        cluster.configure(5)
        first = int(cluster.nodes[0].address.rpartition(":")[2])
        monkeypatch.setattr(ports, "_BLOCKS", [first - 1])
        cluster.down()
        with ExitStack() as holder, pytest.raises(corrow.RetryableError, match="ports for only 0"):
            ports.claim(5, holder, set())


def test_init_writes_a_folder_for_each_machine_and_adds_more_later(tmp_path):
    hosts, folder = tmp_path / "hosts", tmp_path / "cluster"
    hosts.write_text("# site\n" + "".join(f"n{index}.example {'abc'[index // 4]}\n" for index in range(12)))
    assert run(["init", str(folder), str(hosts), "--setting", "segment_rows=9"]) == 0
    key, token = (folder / "node-0/node.key").read_text(), Config.read(folder).token
    hosts.write_text("n0.example a\n192.0.2.7:9000 d\n")
    assert run(["init", str(folder), str(hosts)]) == 0
    assert (key, token) == ((folder / "node-0/node.key").read_text(), Config.read(folder).token)

    added = folder / "node-12"
    assert tomllib.loads((added / "node.toml").read_text())["settings"] == {"segment_rows": 9}
    directory = tomllib.loads((folder / "node-0/nodes.toml").read_text())
    assert (directory["founders"], directory["node"][12]["etcd_peer_port"]) == ([0, 1, 2, 4, 5, 8, 9], 9003)
    certificate, authority = (
        x509.load_pem_x509_certificate((added / name).read_bytes()) for name in ("node.pem", "authority.pem")
    )
    certificate.verify_directly_issued_by(authority)
    (name,) = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    assert str(name.value) == "192.0.2.7"
    assert {path.stat().st_mode & 0o777 for path in (added / "node.key", folder / "secrets.toml")} == {0o600}
    assert not any(token in path.read_text() for path in added.iterdir())


@pytest.mark.parametrize("hosts", ["a\nb\nc\nd\n", "a\nb\nc\nd\na:7401\n", "a\nb\nc\nd\ne;f\n", "a:99999\n"])
def test_init_refuses_a_bad_list(tmp_path, hosts):
    (tmp_path / "hosts").write_text(hosts)
    assert run(["init", str(tmp_path / "cluster"), str(tmp_path / "hosts")]) == 2
    assert not (tmp_path / "cluster").exists()


@pytest.mark.parametrize("moved", [["nodes.toml"], ["nodes.toml", "client.toml", "node-*"]])
def test_init_never_replaces_the_keys(tmp_path, moved):
    hosts, folder, away = tmp_path / "hosts", tmp_path / "cluster", tmp_path / "away"
    hosts.write_text("a\nb\nc\nd\ne\n")
    assert run(["init", str(folder), str(hosts)]) == 0
    secrets = (folder / "secrets.toml").read_bytes()
    away.mkdir()
    for path in [path for pattern in moved for path in folder.glob(pattern)]:
        path.rename(away / path.name)
    assert run(["init", str(folder), str(hosts)]) == (2 if len(moved) == 1 else 0)
    assert (folder / "secrets.toml").read_bytes() == secrets


@pytest.mark.parametrize("command", ["init", "up"])
@pytest.mark.parametrize("setting", ["cache_byte=1", "cache_bytes=2GB", "cores=0", "cores=1.5", "cores=true"])
def test_a_wrong_setting_is_refused_and_changes_nothing(tmp_path, monkeypatch, command, setting):
    monkeypatch.setenv("PATH", "")  # Should the refusal fail, no node starts.
    folder, hosts = tmp_path / "cluster", tmp_path / "hosts"
    LocalCluster(folder).configure(5)
    hosts.write_text("localhost:7400\n")
    before = {path: path.read_bytes() for path in folder.rglob("*.toml")}
    more = [str(hosts)] if command == "init" else ["--nodes", "6"]
    assert run([command, str(folder), *more, "--setting", setting]) == 2
    assert {path: path.read_bytes() for path in folder.rglob("*.toml")} == before


def test_a_user_who_is_added_through_one_node_gets_them_all(db, cluster, dataset):
    assert db.through(2).add_user(f"bo-{dataset}").nodes == Config.read(cluster.config).nodes


def test_init_spreads_votes_over_machines_and_takes_up_new_racks(tmp_path):
    hosts, folder = tmp_path / "hosts", tmp_path / "cluster"
    hosts.write_text("".join(f"{name}:{port} old\n" for name in "abcdef" for port in (7400, 7404)))
    assert run(["init", str(folder), str(hosts)]) == 0
    hosts.write_text("a:7400 new\nb:7400\n")
    assert run(["init", str(folder), str(hosts)]) == 0
    directory = read_toml(folder / "node-3/nodes.toml")
    assert directory["founders"] == [0, 2, 4, 6, 8, 10]
    assert [node["rack"] for node in directory["node"]] == ["new"] + ["old"] * 11


def test_certificates_are_valid_whatever_a_clock_says(cluster):
    for name in "node.pem", "authority.pem":
        certificate = x509.load_pem_x509_certificate((cluster.nodes[0].folder / name).read_bytes())
        assert certificate.not_valid_before_utc.year < 1970 < 2261 < certificate.not_valid_after_utc.year


def test_wait_has_no_time_limit_of_its_own():
    answers = [corrow.RetryableError("no node answers"), {"catalog": {"quorum": True}, "ready": True}]
    assert await_status(Mock(status=Mock(side_effect=answers)), lambda _: None, None) == answers[1]


def test_init_sets_metrics_and_replaces_the_administrators_token(tmp_path):
    hosts, folder = tmp_path / "hosts", tmp_path / "cluster"

    def of_nodes(key):
        return [read_toml(path)[key] for path in sorted(folder.glob("node-*/node.toml"))]

    hosts.write_text("a\na:7404\na:7408\na:7412\na:7416\n")
    assert run(["init", str(folder), str(hosts), "--metrics-port", "9400"]) == 0
    old = Config.read(folder).token
    hosts.write_text("192.0.2.7\n")
    assert run(["init", str(folder), str(hosts), "--new-admin-token"]) == 0
    assert of_nodes("metrics") == [*(f"0.0.0.0:{9400 + node}" for node in range(5)), "192.0.2.7:9400"]
    assert (new := Config.read(folder).token) != old
    assert set(of_nodes("admin_token_sha256")) == {hashlib.sha256(new.encode()).hexdigest()}


@pytest.mark.parametrize(
    ("lines", "port"),
    [
        ("a\nb\nc\nd\ne\n", 7401),
        ("a\na:7404\na:7408\na:7412\na:7416\n", 7396),
        ("a\na:7404\na:7408\na:7412\na:7416\n", 65532),
    ],
    ids=["a node's own", "the last node's", "beyond the last port"],
)
def test_init_refuses_a_port_for_metrics_that_is_not_free(tmp_path, capsys, lines, port):
    (tmp_path / "hosts").write_text(lines)
    assert run(["init", str(tmp_path / "site"), str(tmp_path / "hosts"), f"--metrics-port={port}"]) == 2
    assert "--metrics-port" in capsys.readouterr().err
    assert not (tmp_path / "site").exists()


def test_init_adds_no_node_on_the_port_for_metrics(tmp_path):
    hosts, folder = tmp_path / "hosts", tmp_path / "site"
    hosts.write_text("a\nb\nc\nd\ne\n")
    assert run(["init", str(folder), str(hosts), "--metrics-port=9400"]) == 0
    hosts.write_text("f:9398\n")
    assert run(["init", str(folder), str(hosts)]) == 2
    assert not (folder / "node-5").exists()
    assert run(["init", str(folder), str(hosts), "--metrics-port=9500"]) == 0
    assert read_toml(folder / "node-5/node.toml")["metrics"] == "0.0.0.0:9500"


def test_the_nodes_of_other_machines_are_not_started_here(tmp_path, capsys, monkeypatch):
    monkeypatch.setenv("PATH", "")  # Should the refusal fail, there is no corrowd to call those hosts.
    (tmp_path / "hosts").write_text("".join(f"n{index}.example\n" for index in range(5)))
    assert run(["init", str(tmp_path / "site"), str(tmp_path / "hosts")]) == 0
    assert run(["up", str(tmp_path / "site")]) == 2
    assert "run corrowd on n0.example" in capsys.readouterr().err


def test_git_leaves_out_a_clusters_keys(tmp_path):
    LocalCluster(tmp_path / "cluster").configure(5)
    subprocess.run(["git", "init", "--quiet"], cwd=tmp_path, check=True)
    assert subprocess.check_output(["git", "status", "--short"], cwd=tmp_path) == b""


def test_another_clusters_backup_is_refused(cluster, cli, tmp_path):
    LocalCluster(tmp_path / "other").configure(5)
    cli("catalog", "backup", "catalog.db")
    assert "another cluster" in cli("catalog", "restore", "other", "catalog.db", status=2).stderr
    assert not list(tmp_path.glob("other/node-*/data"))


def test_a_removal_that_is_repeated_or_late_spares_the_next_account(db):
    db.add_user("cleo")
    first = db.read("users")["accounts"]["cleo"]
    for _ in range(2):
        db.action("remove_user", name="cleo", account=first)
        assert "cleo" not in db.users()
    db.add_user("cleo")
    db.action("remove_user", name="cleo", account=first)
    assert "cleo" in db.users()
    db.action("remove_user", name="cleo")
    with pytest.raises(corrow.InputError, match="no user 'cleo'"):
        db.remove_user("cleo")
