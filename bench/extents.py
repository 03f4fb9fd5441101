"""Files and stored bytes after a live run, and the start of a node with three years of extents.

The files of three years are projected from the size of the run's packs and the rule by which volumes end.
For the start, a stopped node gets sparse extents and a summary that lists them. Its kernel still has their
inodes cached; for a cold start use --plant on a machine whose caches you can empty.
"""

import os
import struct
import zlib
from argparse import ArgumentParser, Namespace
from pathlib import Path

from corrow.local import LocalCluster

from bench.harness import report, setup
from bench.harness.daq import Daq
from bench.harness.detector import FULL_RECORD_BYTES

_GIB = 2**30
_YEARS_BYTES, _NODES, _SEGMENTS = 6e15, 300, 20_000
_SLOTS, _DATA_SLOTS, _SEGMENT_COPIES, _LANES = 10, 7, 4, 12
_MOST_PACKS = 65_536
_RESTARTS = 36  # Of each node. Each seals the open volumes that the node is part of.
_NODE_BYTES = 29e12


def add_arguments(parser: ArgumentParser) -> None:
    setup.add_arguments(parser, cores=32)
    parser.set_defaults(nodes=12)
    parser.add_argument("--seconds", type=int, default=20, help="of live ingest at 90 MB/s")
    parser.add_argument("--extents", type=int, default=25_000, help="on the node that starts")
    parser.add_argument(
        "--plant", type=Path, metavar="DATA", help="only add them to this stopped node's folder"
    )


def projected_files(pack_bytes: float) -> float:
    """On each node. A volume ends at an eighth of a node's data, within 1 to 256 GiB, or at its last pack."""
    stored, volumes = 0.0, _RESTARTS * _LANES * _SLOTS
    while stored < _YEARS_BYTES:
        stored += min(max(stored / _NODES / 8, _GIB), 256 * _GIB, _MOST_PACKS * pack_bytes)
        volumes += 1
    return 2 * (volumes * _SLOTS + _SEGMENTS * _SEGMENT_COPIES) / _NODES


def plant(data: Path, count: int) -> None:
    """Adds full extents of volumes that the catalog does not know, so the node deletes them in time."""
    (root,) = data.glob("objects/owner-*")
    summary = root / "summary"
    lines = summary.read_bytes()[4:] if summary.exists() else bytes(20)
    size, table = int(_NODE_BYTES / count), 16 * _MOST_PACKS
    for volume in range(1, 2 * count, 2):
        for suffix, length in ("extent", size), ("table", table):
            with (root / "extents" / f"{volume:016x}.0.{suffix}").open("wb") as file:
                file.truncate(length)
        lines += struct.pack("<QIIQQQII", volume, 0, 2, size, table, size, 0, _MOST_PACKS)
    summary.write_bytes(struct.pack("<I", zlib.crc32(lines)) + lines)
    os.sync()


def measure_files(cluster: LocalCluster, options: Namespace) -> None:
    detector = setup.detector(
        options, low_energy_hz=90e6 / FULL_RECORD_BYTES - 65, raw_bytes=FULL_RECORD_BYTES
    )
    delays = Daq(cluster.config, "main", detector, 1, options.seconds).record()
    addresses = cluster.connect().snapshot().search().table["prompt_address"].to_pylist()
    places = [struct.unpack("<QIIII8x", address) for address in addresses]
    raw = sum(length for *_, length in places)
    packs = len({(volume, number) for volume, number, *_ in places})
    files = list(cluster.folder.glob("*/data/objects/*/extents/*"))
    of_records = [path for path in files if int(path.name[:16], 16) % 2]
    report.note(
        f"{len(delays)} batches, {raw / 1e9:.2f} GB",
        f"{packs} packs in {len(of_records)} files, and {len(files) - len(of_records)} files of the index",
    )
    stored = sum(512 * path.stat().st_blocks for path in of_records)
    report.at_most("stored", [stored / raw], 1.5, "times the raw bytes")
    report.at_most("files on a node after three years, projected", [projected_files(raw / packs)], 50_000, "")


def measure_start(cluster: LocalCluster, count: int) -> None:
    node = cluster.nodes[-1]
    node.stop()
    plant(node.data, count)

    def start() -> None:
        node.start()
        cluster.wait_ready([node])

    report.at_most(f"start to serving with {2 * count:,} files", [report.timed(start)[0]], 10, "s")
    report.at_most("repair set off", [setup.counter(cluster.connect(), "repair_bytes_written")], 0, "bytes")


def run(options: Namespace) -> None:
    if options.plant:
        plant(options.plant, options.extents)
        return
    with setup.cluster(options) as cluster:
        measure_files(cluster, options)
        measure_start(cluster, options.extents)
