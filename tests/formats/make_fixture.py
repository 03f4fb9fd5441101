"""Saves a small cluster's stored state, which every later release must open.

    ./dev run python -m tests.formats.make_fixture tests/formats/format-N.tar.xz

Run it when a release changes what is stored. An existing fixture is never made again. It holds:

    node-K/data/    each node's objects, memo, keys and marks. etcd's folder names its ports, so in its place:
    catalog.db      a backup of the catalog
    contents.json   the snapshots, tags and users, as they were written and acknowledged
    events/         each version of each run, as it was sent
    results/        one search, saved in every format
"""

import hashlib
import json
import shutil
import sys
import tarfile
import tempfile
from collections import defaultdict
from contextlib import closing
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from corrow import catalog
from corrow.config import Config
from corrow.local import LocalCluster, ports
from corrow.text_files import read_toml, write_toml
from corrow.wire import Call, Node, encode

from tests.extents import extents, fragments, volume_of
from tests.formats.events import (
    RUN_LENGTH,
    detector_run,
    every_type,
    in_modules,
    recalibrated,
    start_of,
    with_burst,
)
from tests.waiting import eventually

SETTINGS = {"segment_rows": 10_000, "sort_rows": 10_000, "rebalance_pause_seconds": 1e6}
USERS = {"ana": "read", "daq": "write", "ops": "admin", "gone": None}
SEARCH = {"prompt": "energy > 1", "delayed": "energy > 1", "window": [0, "1 ms"], "where": "distance < 3 m"}


class History:
    """Writes to one dataset, and notes what each snapshot must hold."""

    def __init__(self, db, folder):
        self.db = db
        self.runs = {}
        self.contents = {"snapshots": [], "tags": {}}
        self._folder = folder / "events" / db.dataset
        self._folder.mkdir(parents=True)

    def keep(self, table, version=1):
        run = table["run"][0].as_py()
        self.runs[run] = version
        pq.write_table(table, self._folder / f"{run}.{version}.parquet", compression="none")

    def note(self, snapshot, tag=None):
        assert snapshot.runs == self.runs
        described = {"id": snapshot.id, "watermark": snapshot.watermark, "runs": snapshot.describe_runs()}
        self.contents["snapshots"].append(described)
        if tag:
            snapshot.tag(tag)
            self.contents["tags"][tag] = snapshot.id

    def load(self, table, tag=None, **options):
        self.keep(table)
        self.note(self.db.load(table, **options), tag)

    def reprocess(self, table, version, *, send_raw):
        self.keep(table, version)
        self.note(self.db.reprocess(table if send_raw else table.drop_columns("raw")))

    def revert(self, run, version):
        self.runs[run] = version
        self.note(self.db.revert(run, version), f"back-to-{version}")

    def record(self, table):
        """Appends three batches, the last after a gap, and leaves the run live."""
        self.keep(table)
        writer = self.db.open_run(table["run"][0].as_py())
        times, third = table["time"].to_pylist(), len(table) // 3
        edges = [times[0], times[third - 1] + 1, times[2 * third - 1] + 1, times[-1] + 1]
        for index, since in enumerate([None, None, times[2 * third]]):
            batch = table.filter((pc.field("time") >= edges[index]) & (pc.field("time") < edges[index + 1]))
            self.note(writer.append(batch, until=edges[index + 1], since=since))
        return writer


def total(db, counter):
    return sum((node["counters"] or {}).get(counter, 0) for node in db.status()["nodes"])


def sweep_until(cluster, condition):
    """Starts the cluster, with a short grace period until that holds."""
    usual = {node.folder / "node.toml": read_toml(node.folder / "node.toml") for node in cluster.nodes}
    for changes in {"sweep_grace_seconds": 1}, {}:
        cluster.down()
        for path, config in usual.items():
            write_toml(path, config | {"settings": config["settings"] | changes})
        cluster.start()
        eventually(condition)
    with cluster.connect() as db:
        eventually(lambda: [node["state"] for node in db.status()["nodes"]] == ["up"] * len(cluster.nodes))


def write_datasets(cluster, folder):
    main, types = (History(cluster.connect(name), folder) for name in ("main", "types"))
    # Two segments, each with a pack of its tiny records. The first's low band has two blocks.
    main.load(detector_run(1, 11_000), "first")
    start = start_of(2)
    main.load(detector_run(2, 600), live=[[start, start + 10**8], [start + 10**9, start + RUN_LENGTH]])

    cluster.configure(12)  # From here on, packs are Reed-Solomon coded.
    copies = {path for path in extents(cluster.folder) if volume_of(path) % 2}
    sweep_until(cluster, lambda: copies.isdisjoint(extents(cluster.folder)))
    types.load(every_type(), "first", set="time = time * 1 ns")
    main.reprocess(recalibrated(detector_run(2, 600), 1.01), 2, send_raw=False)
    main.reprocess(recalibrated(detector_run(2, 700), 1.02), 3, send_raw=True)
    main.revert(2, 2)
    main.record(detector_run(3, 600)).close()
    eventually(lambda: total(main.db, "segments_compacted"))
    main.load(detector_run(4, 300).drop_columns("raw"))
    main.record(detector_run(5, 600))

    (folder / "results").mkdir()
    for suffix in ("parquet", "arrow", "root", "csv"):
        main.db.snapshot().save(folder / "results" / f"pairs.{suffix}", **SEARCH)
    return {"main": main.contents, "types": types.contents}


def write_other_detectors(cluster, folder):
    """One segment each. `burst` has so many tiny records that their pack's contents are spread."""
    burst, modules = (History(cluster.connect(name), folder) for name in ("burst", "modules"))
    modules.load(in_modules(detector_run(1, 10_000), 3000, 4000))
    before = fragments(cluster.folder)
    burst.load(with_burst(detector_run(1, 10_000), 4000, 6000))
    segment = max(
        (each for each in fragments(cluster.folder) - before if not each.is_raw), key=lambda each: each.size
    )
    return {
        "burst": burst.contents | {"segment": [segment.volume, segment.object]},
        "modules": modules.contents,
    }


def strand_a_segment(cluster, folder):
    """Leaves the last copy of a segment with a node that is off, and that its slot names as former holder."""
    stranded = History(cluster.connect("stranded"), folder)
    runs = [detector_run(run, 3) for run in range(1, 31)]

    def copies():
        return {(node, each) for node in cluster.nodes for each in fragments(node.data)}

    before = copies()
    for run in runs:
        stranded.keep(run)
    stranded.note(stranded.db.load(pa.concat_tables(runs)))
    volumes = defaultdict(list)
    for node, each in sorted(copies() - before, key=lambda copy: (copy[1].object, copy[0].id)):
        if not each.is_raw:
            volumes[each.volume].append((node, each))
    fullest = max(volumes.values(), key=len)
    *lost, (former, _) = [copy for copy in fullest if copy[1].object == fullest[0][1].object]

    def volumes_held():
        return stranded.db.status()["nodes"][former.id]["volumes"]

    held = volumes_held()
    former.stop()
    for node, _ in lost:
        node.stop()
    for node, fragment in lost:
        fragment.erase()
        node.start()
    cluster.wait_ready([node for node, _ in lost])
    eventually(lambda: volumes_held() < held)
    assert copies().isdisjoint(lost)
    return {"stranded": stranded.contents}


def add_users(db):
    """The tokens open nothing but a cluster that a test makes from this fixture."""
    users = {}
    for name, role in USERS.items():
        users[name] = {"role": role, "token": hashlib.sha256(name.encode()).hexdigest()}
        db.action("add_user", name=name, role=role or "admin", token=users[name]["token"])
        if role is None:
            db.remove_user(name)
    return users


def copy_state_during_a_load(cluster, folder):
    """The load is of the dataset `unfinished`, and has stored a segment by then."""
    count = 10**6
    rows = pa.table({"time": range(count), "run": pa.repeat(1, count), "event": range(count)})
    call = Call(Node(cluster.nodes[0].address, Config.read(cluster.config)))
    request = encode({"op": "load", "dataset": "unfinished"})
    backup = folder / "catalog.db"

    def has_stored():
        next(upload)
        catalog.backup(cluster.connect(), backup)
        return b"staged/" in backup.read_bytes()

    with closing(call.upload(request, rows.schema, rows.to_batches(5000))) as upload:
        eventually(has_stored)
        copy_disks(cluster, folder)


def copy_disks(cluster, folder):
    for node in cluster.nodes:
        data = folder / node.folder.name / "data"
        shutil.copytree(node.data / "objects", data / "objects", ignore=shutil.ignore_patterns("*.part"))
        for kept in [*node.data.glob("memo"), *node.data.glob("keys")]:
            shutil.copy(kept, data)
        (data / "etcd").mkdir()
        shutil.copy(node.data / "etcd" / "marks", data / "etcd")


def fill(cluster, folder):
    datasets = write_datasets(cluster, folder) | write_other_detectors(cluster, folder)
    datasets |= strand_a_segment(cluster, folder)
    users = add_users(cluster.connect())
    copy_state_during_a_load(cluster, folder)
    return {"datasets": datasets, "users": users}


def make(archive, fill):
    """`fill` writes to the cluster, copies its state to the folder, and returns the rest of contents.json."""
    # The catalog keeps the nodes' addresses. No other cluster listens on this one, so none is ever called.
    ports.LOOPBACK = "127.67.0.1"
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch, "fixture")
        with LocalCluster.up(Path(scratch, "cluster"), 7, SETTINGS) as cluster:
            contents = {"cluster": read_toml(cluster.nodes[0].folder / "node.toml")["cluster"]}
            contents |= fill(cluster, folder)
        (folder / "contents.json").write_text(json.dumps(contents, indent=1))
        with tarfile.open(archive, "x:xz") as output:
            output.add(folder, ".")


if __name__ == "__main__":
    make(sys.argv[1], fill)
