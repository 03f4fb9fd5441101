"""A cluster on the disks of a fixture."""

import json
import shutil
import tarfile
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from unittest.mock import patch

import corrow
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from corrow import catalog
from corrow.config import Config
from corrow.local import LocalCluster
from corrow.text_files import read_toml, write_toml

from tests import reference
from tests.catalog import probes

# Every fragment stays where the fixture has it, however slowly its node starts.
SETTINGS = {"repair_delay_seconds": 1e6, "rebalance_pause_seconds": 1e6, "scrub_pause_seconds": 0.1}
NO_RECORDS = pa.table({"raw": pa.array([], pa.binary())})


class Stored:
    """An unpacked fixture. make_fixture.py lists what it holds."""

    def __init__(self, archive, folder):
        with tarfile.open(archive) as packed:
            packed.extractall(folder, filter="data")
        self.folder = folder
        self.format = int(archive.name.partition("-")[2].removesuffix(".tar.xz"))
        self.contents = json.loads((folder / "contents.json").read_text())

    @contextmanager
    def running(self, has_backup=True, converts=True, **settings):
        """On new ports, with new keys. Unless it `converts` them, old segments stay as they are."""
        with ExitStack() as leaving, LocalCluster(self.folder) as cluster:
            disks = list(self.folder.glob("node-*"))
            for disk in disks:
                (disk / "data").rename(disk / "stored")
            cluster.configure(len(disks), SETTINGS | settings)
            for node in cluster.nodes:
                config = node.folder / "node.toml"
                write_toml(config, read_toml(config) | {"cluster": self.contents["cluster"]})
                (node.folder / "stored").rename(node.data)
                leaving.callback(shutil.rmtree, node.data)
            program = shutil.which("corrowd" if converts else "corrowd_with_old_segments")
            with patch("corrow.local.node.shutil.which", {"corrowd": program}.get):
                catalog.restore(cluster, self.folder / "catalog.db" if has_backup else None)
            probes.agree(cluster)
            with cluster.connect() as db:
                db.action("agree_to_restore", **db.status(counters=False)["restore"])
            self.cluster = cluster
            yield self

    def connect_as(self, user, dataset="main"):
        path = self.folder / f"{user}.toml"
        replace(Config.read(self.cluster.config), token=self.contents["users"][user]["token"]).write(path)
        return corrow.connect(path, dataset)

    def version(self, dataset, run, version):
        return pq.read_table(self.folder / "events" / dataset / f"{run}.{version}.parquet")

    def snapshots(self, dataset):
        """Each snapshot, with its description and the events that it must hold."""
        db = self.cluster.connect(dataset)
        for described in self.contents["datasets"][dataset]["snapshots"]:
            runs = [self.version(dataset, run["run"], run["version"]) for run in described["runs"]]
            events = pa.concat_tables([*runs, NO_RECORDS], promote_options="default")
            yield (
                db.snapshot(described["id"]),
                described,
                events.filter(pc.field("time") < described["watermark"]),
            )

    def check_snapshots(self):
        for dataset in self.contents["datasets"]:
            for snapshot, described, events in self.snapshots(dataset):
                assert snapshot.watermark == described["watermark"]
                for found, run in zip(snapshot.describe_runs(), described["runs"], strict=True):
                    # `versions` counts those written since, too.
                    assert all(found[key] == run[key] for key in run.keys() - {"versions"})
                check_rows_and_records(snapshot, events)
            assert self.cluster.connect(dataset).snapshot() == snapshot


def check_rows_and_records(snapshot, events):
    rows = snapshot.search().table
    reference.assert_same(
        rows, pa.table({f"prompt_{name}": events[name] for name in events.column_names if name != "raw"})
    )
    assert all(
        rows[f"prompt_{field.name}"].type == field.type for field in events.schema if field.name != "raw"
    )
    records = pa.Table.from_batches(snapshot.db.fetch(rows["prompt_address"]))
    assert records["raw"].equals(events["raw"])
