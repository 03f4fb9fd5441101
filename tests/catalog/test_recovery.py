"""The disks supply what a restored catalog lacks."""

import shutil

import numpy as np
import pytest

from tests.catalog import probes
from tests.extents import extents, volume_of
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


@pytest.mark.parametrize(("nodes", "has_backup"), [(5, True), (12, False)])
def test_a_catalog_whose_disks_are_gone_loses_no_event(make_cluster, tmp_path, nodes, has_backup):
    cluster = make_cluster(nodes, sweep_grace_seconds=1)
    with cluster.connect() as db:
        run = db.open_run(1)
        for number in range(60):
            run.append(batch(number), until=START + (number + 1) * 5 * 10**6)
            if number == 3:
                db.snapshot().tag("early")
                probes.command(cluster, "backup", tmp_path / "backup")
        run.close()
        db.snapshot().tag("closed")
        db.reprocess({"run": np.full(5, 1), **batch(0, energy=2.0)}, drop_events=True)
        db.open_run(2).append(batch(100), until=START + 10**9)
        expected = {name: answers(db, name) for name in ("early", "closed", "latest")}
        eventually(lambda: any(node["counters"].get("swept_bytes") for node in db.status()["nodes"]))
    assert [len(records) for _, _, records in expected.values()] == [20, 300, 10]
    probes.kill(cluster)
    for node in cluster.nodes:
        shutil.rmtree(node.data / "etcd")

    probes.command(
        cluster, "restore", cluster.folder, tmp_path / "backup" if has_backup else "--without-backup"
    )
    with cluster.connect() as db:
        db.action("agree_to_restore", **db.status()["restore"])
        assert {name: answers(db, name) for name in expected} == expected
        eventually(lambda: db.status()["redundancy"]["degraded_volumes"] == 0)
        run = db.open_run(2)
        assert run.watermark == START + 10**9
        run.append(batch(200), until=START + 2 * 10**9)
        assert db.snapshot().count() == 15


@pytest.mark.parametrize("has_backup", [True, False])
def test_records_that_were_recoded_after_the_backup_are_found_again(make_cluster, tmp_path, has_backup):
    settings = {"sweep_grace_seconds": 1, "raw_data_fragments": 2, "raw_parity_fragments": 2}
    cluster = make_cluster(5, **settings)
    with cluster.connect() as db:
        run = db.open_run(1)
        for number in range(8):
            run.append(batch(number), until=START + (number + 1) * 5 * 10**6)
            if number == 3:
                probes.command(cluster, "backup", tmp_path / "backup")
        expected = answers(db, "latest")
        copies = {path for path in extents(cluster.folder) if volume_of(path) % 2}
        cluster.configure(6, settings)
        cluster.start()
        eventually(lambda: copies.isdisjoint(extents(cluster.folder)))
        assert answers(db, "latest") == expected
    probes.kill(cluster)
    for node in cluster.nodes:
        shutil.rmtree(node.data / "etcd")

    probes.command(
        cluster, "restore", cluster.folder, tmp_path / "backup" if has_backup else "--without-backup"
    )
    with cluster.connect() as db:
        db.action("agree_to_restore", **db.status()["restore"])
        eventually(lambda: db.status()["redundancy"]["degraded_volumes"] == 0)
        assert answers(db, "latest") == expected
        assert not list(db.snapshot().losses())
