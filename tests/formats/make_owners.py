"""Saves a cluster with friends, an owner, deletions and a late copy, in the layout of make_fixture.py.

./dev run python -m tests.formats.make_owners tests/formats/owners-N.tar.xz

friends.parquet has the friends' columns for each event of the latest snapshot of `main`.
"""

import hashlib
import re
import shutil
import sys

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from corrow import catalog
from corrow.text_files import read_toml, write_toml

from tests.catalog import probes
from tests.catalog.test_restore_review import code, run
from tests.formats.events import detector_run, recalibrated
from tests.formats.make_fixture import History, copy_disks, make, sweep_until
from tests.friends.test_expiry import expire
from tests.waiting import eventually


def agree_to_all(cluster):
    while "is complete" not in probes.command(cluster, "agree", code(cluster)):
        pass


def list_disks(cluster, disks):
    for node in cluster.nodes:
        write_toml(node.folder / "node.toml", read_toml(node.folder / "node.toml") | {"disks": disks})


def keep_late_batches(cluster, folder):
    """A restore runs on old images and the live run goes on. Then the disks with its later batches return."""
    table, backup = detector_run(1, 90), cluster.folder / "old.db"

    def append(rows):
        cluster.connect("daq").open_run(1).append(rows, until=rows["time"][-1].as_py() + 1)

    append(table[:30])
    catalog.backup(cluster.connect(), backup)
    cluster.down()
    for node in cluster.nodes:
        shutil.copytree(node.data, node.folder / "old", ignore=shutil.ignore_patterns("etcd"))
    cluster.start()
    append(table[30:60])
    cluster.down()
    for node in cluster.nodes:
        (node.data / "etcd").rename(node.folder / "old/etcd")
        node.data.rename(node.folder / "shelf")
        (node.folder / "old").rename(node.data)
    catalog.restore(cluster, backup)
    agree_to_all(cluster)
    append(table[60:])

    cluster.down()
    list_disks(cluster, ["data", "shelf"])
    cluster.start()
    (name,) = eventually(lambda: re.findall(r"daq\.late-\w+", run(cluster, "catalog", "review")))
    agree_to_all(cluster)
    list_disks(cluster, ["data"])
    daq, late = (History(cluster.connect(each), folder) for each in ("daq", name))
    sweep_until(cluster, lambda: all(len(node["disks"] or ()) == 1 for node in daq.db.status()["nodes"]))
    for history, rows in (daq, pa.concat_tables([table[:30], table[60:]])), (late, table[30:60]):
        history.keep(rows)
        history.note(history.db.snapshot())
    return {"daq": daq.contents, name: late.contents}


def add_friends(cluster, folder):
    """`ana.reco` has a vertex for every event and `ana.psd` scores for a few. Both outlast a reprocessing."""
    main, table = History(cluster.connect(), folder), detector_run(1, 2500)
    main.load(table)
    vertex = {f"{axis}2": table[axis].to_numpy() * np.float32(0.5) for axis in "xyz"}
    keys = table.select(["run", "event"]).to_pydict()
    cluster.connect("ana.reco").add_columns(keys | vertex, of="main")

    scores, mine = [None] * len(table), cluster.connect("ana.psd")
    for values, replace in [
        ({event: event / 4096 for event in range(50, 1200, 200)}, False),
        ({event: event / 4096 for event in range(1250, 2500, 200)}, False),
        ({50: 0.75, 250: None}, True),
    ]:
        added = {"run": [1] * len(values), "event": list(values), "psd": list(values.values())}
        mine.add_columns(pa.table(added), of="main", replace=replace)
        for event, value in values.items():
            scores[event] = value
    mine.snapshot().tag("paper")
    main.reprocess(recalibrated(table, 1.01), 2, send_raw=False)
    pq.write_table(pa.table(vertex | {"psd": scores})[3:], folder / "friends.parquet")
    return {"main": main.contents}


def delete_and_expire(cluster, folder):
    """In `ana.own` a tag spares run 1, run 2 is deleted, and run 3 loses its first version."""
    own, expired = History(cluster.connect("ana.own"), folder), []
    own.load(detector_run(1, 60), "kept")
    expired.append(own.db.load(detector_run(2, 60)))
    expired[0].tag("draft")
    own.db.untag("draft")
    expired.append(own.db.load(detector_run(3, 60)))
    own.db.delete([1, 2], yes=True)
    own.runs.clear()
    own.reprocess(recalibrated(detector_run(3, 60), 1.01), 2, send_raw=False)
    expire(own.db)

    gone = cluster.connect("ana.gone")
    expired.append(gone.load(detector_run(1, 60)))
    gone.delete(all=True, yes=True)
    return {"ana.own": own.contents}, {"expired": [each.id for each in expired], "usage": own.db.usage()}


def fill(cluster, folder):
    datasets = keep_late_batches(cluster, folder) | add_friends(cluster, folder)
    own, removed = delete_and_expire(cluster, folder)
    ana = {"role": "read", "token": hashlib.sha256(b"ana").hexdigest(), "write": ["ana.*"], "quota": 200_000}
    db = cluster.connect()
    db.action("add_user", name="ana", **ana)
    catalog.backup(db, folder / "catalog.db")
    cluster.down()
    copy_disks(cluster, folder)
    return {"datasets": datasets | own, "users": {"ana": ana}} | removed


if __name__ == "__main__":
    make(sys.argv[1], fill)
