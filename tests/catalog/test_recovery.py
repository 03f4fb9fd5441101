"""The disks supply what a restored catalog lacks."""

import re
import shutil
import time
from itertools import combinations

import numpy as np
import pytest
from corrow import ConflictError
from corrow.cli import run as command
from corrow.text_files import read_toml, write_toml

from tests.catalog import probes
from tests.extents import extents, fragments, volume_of
from tests.waiting import eventually

START = 1_600_000_000 * 10**9


def batch(number, energy=1.0):
    event = number * 5 + np.arange(5)
    raw = [b"record %d" % each for each in event]
    return {"time": START + event * 10**6, "event": event, "energy": np.full(5, energy), "raw": raw}


def answers(db, name):
    snapshot = db.snapshot(name)
    result = snapshot.search()
    return snapshot.id, result.table, [raw for part in result.fetch() for raw in part["raw"].to_pylist()]


def append(db, count, backup):
    """Writes run 1, and calls `backup` after its fourth batch."""
    run = db.open_run(1)
    for number in range(count):
        run.append(batch(number), until=START + (number + 1) * 5 * 10**6)
        if number == 3:
            db.snapshot().tag("early")
            backup()
    return run


def back_up(cluster):
    return lambda: probes.command(cluster, "backup", cluster.folder / "backup")


def lose_the_catalog(cluster):
    probes.kill(cluster)
    for node in cluster.nodes:
        probes.erase_catalog(node)


def restore(cluster, has_backup=True, agrees=True):
    source = cluster.folder / "backup" if has_backup else "--without-backup"
    probes.command(cluster, "restore", cluster.folder, source)
    if agrees:
        probes.agree(cluster)


def doubts(db):
    return eventually(lambda: probes.doubts_in(db.status()["restore"]["recovery"]["doubts"]))


def agree_to_doubts(db):
    """True once the recovery has ended."""
    return probes.has_agreed(db, lambda doubt: True)


def salvage(db, of="main", seconds=60):
    """Agrees to what late disks show, and returns the dataset that they make. `seconds` is for both."""

    def offer():
        restore = db.status()["restore"]
        found = (
            restore and restore["progress"] is None and re.search(rf"{of}\.late-\w+", str(restore["doubts"]))
        )
        return found and (restore, found[0])

    def is_made():
        return name in str(db.status()["datasets"]) and db.status()["restore"]["progress"] is None

    deadline = time.monotonic() + seconds
    restore, name = eventually(offer, seconds)
    db.action("agree_to_restore", id=restore["id"], doubts=restore["doubts"])
    eventually(is_made, deadline - time.monotonic())
    return name


def agree_and_expect(db, expected):
    """Lets the nodes delete what they take to be spare. The answers, by snapshot, must outlast that."""
    db.action("agree_to_restore", **db.status()["restore"])
    eventually(lambda: db.status()["redundancy"]["degraded_volumes"] == 0)
    eventually(lambda: any(node["counters"].get("swept_bytes") for node in db.status()["nodes"]))
    assert {name: answers(db, name) for name in expected} == expected


@pytest.mark.parametrize(("nodes", "has_backup"), [(5, True), (12, False)])
def test_a_catalog_whose_disks_are_gone_loses_no_event(make_cluster, nodes, has_backup):
    cluster = make_cluster(nodes, sweep_grace_seconds=1)
    with cluster.connect() as db:
        append(db, 60, back_up(cluster)).close()
        db.snapshot().tag("closed")
        db.reprocess({"run": np.full(5, 1), **batch(0, energy=2.0)}, drop_events=True)
        db.open_run(2).append(batch(100), until=START + 10**9)
        expected = {name: answers(db, name) for name in ("early", "closed", "latest")}
        eventually(lambda: any(node["counters"].get("swept_bytes") for node in db.status()["nodes"]))
    assert [len(records) for _, _, records in expected.values()] == [20, 300, 10]
    lose_the_catalog(cluster)

    restore(cluster, has_backup)
    with cluster.connect() as db:
        agree_and_expect(db, expected)
        run = db.open_run(2)
        assert run.watermark == START + 10**9
        run.append(batch(200), until=START + 2 * 10**9)
        assert db.snapshot().count() == 15


def holders_of_stripes_to_shelve(cluster):
    """They put most stripes out of reach, but no segment, whose batches would then be late writes."""
    holders = {}
    for node in cluster.nodes:
        for each in fragments(node.data):
            holders.setdefault(each.volume, set()).add(node)

    def hidden(nodes):
        left = [
            (volume % 2, len(held.difference(nodes))) for volume, held in holders.items() if len(held) > 2
        ]
        return 0 if (0, 0) in left else sum(is_raw and count < 2 for is_raw, count in left)

    shelved = max((some for count in (3, 4, 5) for some in combinations(cluster.nodes, count)), key=hidden)
    assert hidden(shelved)
    return shelved


@pytest.mark.parametrize(
    ("has_backup", "late"), [(True, None), (False, None), (True, "before agreeing"), (True, "after agreeing")]
)
def test_records_that_were_recoded_after_the_backup_are_found_again(make_cluster, has_backup, late):
    settings = {"sweep_grace_seconds": 1, "raw_data_fragments": 2, "raw_parity_fragments": 2}
    cluster = make_cluster(5, **settings)
    with cluster.connect() as db:
        append(db, 8, back_up(cluster))
        expected = {"latest": answers(db, "latest")}
        copies = {path for path in extents(cluster.folder) if volume_of(path) % 2}
        cluster.configure(6, settings)
        cluster.start()
        eventually(lambda: copies.isdisjoint(extents(cluster.folder)))
        assert answers(db, "latest") == expected["latest"]
    lose_the_catalog(cluster)
    shelved = holders_of_stripes_to_shelve(cluster) if late == "after agreeing" else []
    if late == "before agreeing":  # Segments may be late too.
        stripes = [path for path in extents(cluster.folder) if volume_of(path) % 2]
        shelved = [node for node in cluster.nodes if any(node.data in path.parents for path in stripes)][1:]
    for node in shelved:
        (node.data / "objects").rename(node.folder / "objects")
        (node.data / "label").rename(node.folder / "label")

    restore(cluster, has_backup, agrees=not late)
    if late:
        with cluster.connect() as db:
            eventually(lambda: agree_to_doubts(db) if late == "after agreeing" else doubts(db))
        cluster.down()
        for node in shelved:
            shutil.rmtree(node.data / "objects")
            for name in ("objects", "label"):
                (node.folder / name).replace(node.data / name)
        cluster.start()
    if late == "before agreeing":
        probes.agree(cluster)
    with cluster.connect() as db:
        agree_and_expect(db, expected)
        assert not list(db.snapshot().losses())


def test_without_a_backup_a_node_with_a_dead_disk_joins_and_the_disk_is_read_when_it_returns(make_cluster):
    cluster = make_cluster(5, disks=2, sweep_grace_seconds=1)
    with cluster.connect() as db:
        append(db, 6, lambda: None).close()
        expected = {name: answers(db, name) for name in ("early", "latest")}
    lose_the_catalog(cluster)
    disk = cluster.nodes[4].folder / "disk-0"
    shelf = disk.rename(disk.with_name("shelf"))
    disk.mkdir()

    restore(cluster, has_backup=False, agrees=False)
    with cluster.connect() as db:
        assert doubts(db) == [f"node 4 has no disk in service at {disk}, so that one has not been read"]
        eventually(lambda: db.through(4).status()["ready"])
        eventually(lambda: agree_to_doubts(db))
        eventually(lambda: "out of service" in cluster.nodes[4].log.read_text())
        shelf.replace(disk)
        eventually(lambda: all(each["state"] == "up" for each in db.status()["nodes"][4]["disks"]))
        eventually(lambda: db.status()["restore"]["progress"] is None)
        agree_and_expect(db, expected)


@pytest.mark.parametrize("written_off", [False, True])
def test_raw_disks_that_are_mounted_late_lose_no_record(make_cluster, written_off):
    cluster = make_cluster(6, disks=1, sweep_grace_seconds=1, raw_data_fragments=2, raw_parity_fragments=2)
    back_up(cluster)()
    with cluster.connect() as db:
        append(db, 6, lambda: None)
        db.snapshot().tag("all")
        db.open_run(1).append(batch(6), until=START + 10**9)
        expected = {name: answers(db, name) for name in ("early", "all")}
        records = answers(db, "latest")[2]
    lose_the_catalog(cluster)
    for node in cluster.nodes:
        (node.folder / "disk-0").rename(node.folder / "shelf")
        (node.folder / "disk-0").mkdir()

    restore(cluster, agrees=False)
    with cluster.connect() as db:
        shown = eventually(lambda: len(found := doubts(db)) == 7 and "disk-0" in found[0] and found)
        assert "may be missing without a trace" in shown[-1]
        if written_off:
            # A node without a disk for raw records takes no writes, not even the recovery's notes.
            for node in cluster.nodes:
                (node.folder / "disk-1/objects").mkdir(parents=True)
                config = read_toml(node.folder / "node.toml")
                write_toml(node.folder / "node.toml", config | {"disks": ["disk-0", "disk-1"]})
            eventually(lambda: probes.has_agreed(db, shown.__contains__))
            db.action("agree_to_restore", **db.status()["restore"])
            assert db.snapshot().count() == 35
            assert db.status()["redundancy"]["tolerates"] < 0
        for node in cluster.nodes:
            (node.folder / "shelf").replace(node.folder / "disk-0")
        if not written_off:
            probes.agree(cluster)
        eventually(lambda: len((db.status()["restore"] or {}).get("nodes", [])) == 6)
        agree_and_expect(db, expected)
        assert answers(db, "latest")[2] == records


def test_the_code_of_packs_is_read_from_them_and_not_from_the_settings(make_cluster):
    cluster = make_cluster(7, sweep_grace_seconds=1, raw_data_fragments=3, raw_parity_fragments=2)
    with cluster.connect() as db:
        append(db, 6, back_up(cluster))
        expected = {"latest": answers(db, "latest")}
    lose_the_catalog(cluster)
    for path in extents(cluster.folder):
        if volume_of(path) % 2 and path.name.endswith(".0.extent"):
            path.unlink()
    cluster.configure(settings={"raw_data_fragments": 2})

    restore(cluster, has_backup=False)
    with cluster.connect() as db:
        agree_and_expect(db, expected)


def test_a_tag_whose_note_is_on_no_disk_comes_back_from_a_memo(make_cluster):
    cluster = make_cluster(5)
    with cluster.connect() as db:
        saved = db.load({"run": np.full(5, 1), **batch(0)})
        for node in cluster.nodes:
            probes.keep_disk(node)
        saved.tag("paper")
    probes.wait_for_memos(cluster)
    probes.kill(cluster)
    memos = {path: path.read_bytes() for path in probes.memos(cluster)}
    for node in cluster.nodes:
        probes.put_back_disk(node)
        probes.erase_catalog(node)
    for path, memo in memos.items():
        path.write_bytes(memo)

    restore(cluster, has_backup=False, agrees=False)
    with cluster.connect() as db:
        eventually(lambda: agree_to_doubts(db))
        assert db.snapshot("paper").id == saved.id


def test_disks_that_return_after_their_old_images_stood_in_are_read(make_cluster):
    cluster = make_cluster(5)
    with cluster.connect() as db:
        db.load({"run": np.full(5, 1), **batch(0)})
        for node in cluster.nodes:
            probes.keep_disk(node)
        db.load({"run": np.full(5, 2), **batch(1)})
        records = answers(db, "latest")[2]
    lose_the_catalog(cluster)
    for node in cluster.nodes:
        node.data.rename(node.folder / "shelf")
        (node.folder / "old").rename(node.data)
        probes.erase_catalog(node)
    restore(cluster, has_backup=False, agrees=False)
    with cluster.connect() as db:
        eventually(lambda: agree_to_doubts(db))

    cluster.down()
    for node in cluster.nodes:
        (node.data / "etcd").rename(node.folder / "shelf/etcd")
        shutil.rmtree(node.data)
        (node.folder / "shelf").rename(node.data)
    cluster.start()
    with cluster.connect() as db:
        name = salvage(db, seconds=20)
        assert answers(db, "latest")[2] == records[:5]
    with cluster.connect(name) as apart:
        assert answers(apart, "latest")[2] == records[5:]


@pytest.mark.parametrize("is_in_the_way", [False, True])
def test_disks_that_return_under_running_nodes_lose_no_load_unseen(make_cluster, capsys, is_in_the_way):
    cluster = make_cluster(5, disks=1, sweep_grace_seconds=1)
    with cluster.connect() as db:
        db.load({"run": np.full(5, 1), **batch(0)})
        for node in cluster.nodes:
            probes.keep_disk(node)
            shutil.copytree(node.folder / "disk-0", node.folder / "image")
        db.load({"run": np.full(5, 2), **batch(1)})
        records = answers(db, "latest")[2]
    lose_the_catalog(cluster)
    for node in cluster.nodes:
        node.data.rename(node.folder / "shelf")
        (node.folder / "old").rename(node.data)
        (node.folder / "disk-0").rename(node.folder / "raw-shelf")
        (node.folder / "image").rename(node.folder / "disk-0")
        probes.erase_catalog(node)
    restore(cluster, has_backup=False, agrees=False)

    def mount(shelf):
        for node in cluster.nodes:
            config = read_toml(node.folder / "node.toml")
            write_toml(node.folder / "node.toml", config | {"disks": [*config["disks"], shelf]})

    def review():
        assert command(["catalog", "review", "--config", str(cluster.config)]) == 0
        return capsys.readouterr().out

    with cluster.connect() as db:
        eventually(lambda: agree_to_doubts(db))
        db.action("agree_to_restore", **db.status()["restore"])
        later = batch(2)
        db.load({"run": np.full(5, 2 if is_in_the_way else 3), **later})
        mount("shelf")
        eventually(lambda: "writes to runs [2]" in review())
        mount("raw-shelf")
        eventually(lambda: all(len(node["disks"]) == 4 for node in db.status()["nodes"]))
        name = eventually(lambda: re.search(r"kept apart, as the dataset '(.*)'", review()))[1]
        assert "will delete" not in review()
        with pytest.raises(ConflictError, match="are in doubt"):
            db.action("agree_to_restore", id=db.status()["restore"]["id"], nodes=[0])
        probes.command(cluster, "agree", re.search(r"catalog agree (\w+)", review())[1])
        eventually(lambda: "will delete" in review())
        agree_and_expect(db, {})
        assert answers(db, "latest")[2] == records[:5] + later["raw"]
    with cluster.connect(dataset=name) as apart:
        assert answers(apart, "latest")[2] == records[5:]
