"""Several disks, as an operator configures and sees them."""

import os
import shutil
import struct
import time
import tomllib

import pytest
from corrow import cli

from tests.extents import extents, fragments
from tests.ingest.events import assert_holds, make_run, time_at
from tests.waiting import eventually


def disks_of(db, node):
    return {disk["folder"].rpartition("/")[2]: disk for disk in db.status()["nodes"][node]["disks"]}


def test_a_running_cluster_gains_disks_and_loses_and_retires_one(make_cluster, capsys):
    cluster = make_cluster(5, down_after_seconds=2, sweep_grace_seconds=3)
    db = cluster.connect()
    db.load(make_run(1, 300))
    processes = [node.pid for node in cluster.nodes]

    assert cli.run(["up", str(cluster.folder), "--disks", "2"]) == 0
    for node in range(5):
        eventually(lambda node=node: [disk["state"] for disk in disks_of(db, node).values()] == ["up"] * 3)

    def uses_both(node):
        return all(disks_of(db, node.id)[name]["stored_bytes"] for name in ["disk-0", "disk-1"])

    run = 1
    # Any node. One that holds fewer than two of the new volumes would wait minutes for the next.
    while not (first := next(filter(uses_both, cluster.nodes), None)):
        run += 1
        db.through(run % 5).load(make_run(run, 300))

    (first.folder / "disk-0").rename(first.folder / "pulled")
    eventually(lambda: disks_of(db, first.id)["disk-0"]["state"] == "absent")
    capsys.readouterr()
    assert cli.run(["--config", str(cluster.config), "status"]) == 0
    shown = capsys.readouterr().out
    assert "Disks: 14 up, 1 absent" in shown
    assert "no disk is mounted there" in shown and "disk-1" not in shown
    assert cli.run(["--config", str(cluster.config), "wait", str(first.id)]) == 0
    assert not (first.folder / "disk-0").exists()

    assert cli.run(["up", str(cluster.folder), "--disks", "1"]) == 0
    eventually(lambda: all(len(node["disks"]) == 2 for node in db.status()["nodes"]))
    assert [node.pid for node in cluster.nodes] == processes

    for node in [each for each in cluster.nodes if each is not first][-2:]:
        node.wipe()
    assert_holds(db.snapshot(), *(make_run(each, 300) for each in range(1, run + 1)))


def test_wait_knows_of_a_disk_that_was_replaced(make_cluster, monkeypatch):
    cluster = make_cluster(5, disks=1)
    db = cluster.connect()
    db.load(make_run(1, 300))

    def holders():
        return [node for node in cluster.nodes if fragments(node.folder / "disk-0")]

    for turn in range(4):
        node = holders()[0]
        (node.folder / "new/objects").mkdir(parents=True)
        (node.folder / "disk-0").rename(node.folder / f"old-{turn}")
        (node.folder / "new").rename(node.folder / "disk-0")
        assert cli.run(["--config", str(cluster.config), "wait", str(node.id)]) == 0
        assert len(holders()) >= 3

    # A disk that is too slow to be checked for the question.
    status = db.status()
    status["nodes"][node.id]["disks"][1]["checked_seconds_ago"] = 3600
    monkeypatch.setattr(type(db), "status", lambda *_, **__: status)
    assert cli.run(["--config", str(cluster.config), "wait", str(node.id), "--timeout", "2"]) == 75


def replace_with_zeros(path):
    size = path.stat().st_size
    path.unlink()
    path.write_bytes(bytes(size))


@pytest.mark.parametrize("disks", [0, 1])
def test_wait_knows_of_files_that_are_altered_under_a_live_run(make_cluster, disks):
    cluster, events = make_cluster(5, disks=disks), make_run(1, 500)
    db = cluster.connect()
    batches = (events[first : first + 20] for first in range(0, len(events), 20))
    with db.open_run(1) as run:

        def append(count):
            for _, batch in zip(range(count), batches, strict=False):
                run.append(batch, until=time_at(batch, -1) + 1)

        append(5)
        for alter in (os.unlink, lambda path: os.truncate(path, 1), replace_with_zeros, shutil.rmtree):
            node = max(cluster.nodes, key=lambda node: sum(one.is_raw for one in fragments(node.folder)))
            for path in (
                list(node.folder.glob("*/objects/*")) if alter is shutil.rmtree else extents(node.folder)
            ):
                alter(path)
            append(5)
            assert cli.run(["--config", str(cluster.config), "wait", str(node.id), "--timeout", "60"]) == 0
            held = [
                {(one.volume, one.object) for one in fragments(each.folder) if one.is_raw}
                for each in cluster.nodes
            ]
            for address in db.snapshot().search().table["prompt_address"].to_pylist():
                assert sum(struct.unpack_from("<QI", address) in each for each in held) >= 3
    assert_holds(db.snapshot(), events)


def test_a_new_node_waits_for_its_disk_without_filling_its_log(make_cluster):
    cluster = make_cluster(5, disks=1)
    cluster.configure(6, disks=1)
    new = cluster.nodes[5]
    (new.folder / "disk-0/objects").rmdir()
    began = time.monotonic()
    new.start()
    eventually(lambda: "a new node needs all its disks" in new.log.read_text())
    time.sleep(3)
    assert new.log.read_text().count("out of service") <= time.monotonic() - began
    (new.folder / "disk-0/objects").mkdir()
    eventually(lambda: "serving" in new.log.read_text())


def test_init_takes_each_machines_disks_from_the_hosts_file(tmp_path):
    def disks(node):
        return tomllib.loads((tmp_path / f"site/node-{node}/node.toml").read_text()).get("disks")

    def init(*lines):
        (tmp_path / "hosts").write_text("\n".join([*lines, "c", "d", "e"]))
        return cli.run(["init", str(tmp_path / "site"), str(tmp_path / "hosts")])

    assert init("a east disks=/mnt/1,/mnt/2", "b:7500 disks=/mnt/1") == 0
    assert [disks(node) for node in range(3)] == [["/mnt/1", "/mnt/2"], ["/mnt/1"], None]
    assert init("a east disks=/mnt/2", "b:7500") == 0
    assert [disks(node) for node in range(2)] == [["/mnt/2"], ["/mnt/1"]]


@pytest.mark.parametrize("line", ["a disks=/mnt/1,/mnt/1/", "a disk=/mnt/1", "a disks=/mnt/1 /mnt/2"])
def test_init_refuses_a_wrong_list_of_disks(tmp_path, capsys, line):
    (tmp_path / "hosts").write_text(f"b\nc\nd\ne\n{line}")
    assert cli.run(["init", str(tmp_path / "site"), str(tmp_path / "hosts")]) != 0
    assert "line 5" in capsys.readouterr().err
