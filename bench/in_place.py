"""Fetching scattered records from the site's own files, beside bare reads of the same ranges.

The records overlap, so that a small disk will do, and they come from the page cache. One turn with fewer
starts from an empty cache, and counts what the disk reads.
"""

import os
import zlib
from argparse import ArgumentParser, Namespace
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from http.client import HTTPConnection
from itertools import groupby
from operator import itemgetter
from pathlib import Path
from tempfile import TemporaryDirectory
from unittest.mock import patch
from urllib.parse import urlsplit

import numpy as np
import pyarrow as pa
from corrow import Database
from corrow.raw_roots import Range, Roots

from bench.harness import report, setup
from bench.harness.answers import require

_READERS = 32
_T0 = 1_767_225_600 * 10**9


def add_arguments(parser: ArgumentParser) -> None:
    setup.add_arguments(parser, cores=8)
    parser.add_argument("--records", type=int, default=200_000, help="fetched, of five times as many")
    parser.add_argument("--record-bytes", type=int, default=63_000, help="of each")
    parser.add_argument("--files", type=int, default=200, help="of 10 MB")
    parser.add_argument("--folder", help="in which to make them, by default $TMPDIR")
    parser.add_argument("--url", help="of a server for that folder. Bare reads need an http:// one")
    parser.add_argument("--turns", type=int, default=3, help="of each way to read")


def make_events(folder: Path, options: Namespace) -> pa.Table:
    random, length = np.random.default_rng(options.seed), options.record_bytes
    each = 5 * options.records // options.files
    names, offsets, checksums = [], [], []
    for number in range(options.files):
        data = memoryview(random.bytes(10**7))
        with open(folder / f"{number}.dat", "wb") as file:
            file.write(data)
            os.fsync(file.fileno())
        starts = np.sort(random.integers(0, len(data) - length, each)).tolist()
        names += [f"site/{folder.name}/{number}.dat"] * each
        offsets += starts
        checksums += [zlib.crc32(data[start : start + length]) for start in starts]
    event = np.arange(len(names))
    columns = {"time": _T0 + event * 10**6, "run": np.ones_like(event), "event": event, "raw_file": names}
    lengths = np.full(len(names), length)
    return pa.table(columns | {"raw_offset": offsets, "raw_length": lengths, "raw_crc32": checksums})


def read_bare(root: str, ranges: list[Range]) -> Iterator[bytes]:
    """With no index, and in no order."""
    if "://" not in root:
        for path, own in groupby(ranges, itemgetter(0)):
            with open(f"{root}/{path}", "rb", buffering=0) as file:
                yield from (os.pread(file.fileno(), end - start, start) for _, start, end in own)
        return
    url = urlsplit(root)
    server = HTTPConnection(url.netloc)
    for path, start, end in ranges:
        server.request("GET", f"{url.path}/{path}", headers={"Range": f"bytes={start}-{end - 1}"})
        yield server.getresponse().read()


def count_bare(root: str, checked: bool, ranges: list[Range]) -> int:
    return sum((len(each), checked and zlib.crc32(each))[0] for each in read_bare(root, ranges))


def bare_seconds(root: str, events: pa.Table, checked: bool) -> float:
    places = zip(
        *(events[name].to_pylist() for name in ("raw_file", "raw_offset", "raw_length")), strict=True
    )
    ranges = [(name.removeprefix("site/"), start, start + length) for name, start, length in places]
    step = -(-len(ranges) // _READERS)
    shares = [ranges[first : first + step] for first in range(0, len(ranges), step)]
    with ThreadPoolExecutor(_READERS) as threads:
        seconds, size = report.timed(lambda: sum(threads.map(partial(count_bare, root, checked), shares)))
    require(size == sum(end - start for _, start, end in ranges), "the bare reads are whole")
    return seconds


def fetch_seconds(db: Database, addresses: pa.ChunkedArray, asked: list[int]) -> float:
    """Adds to `asked` the bytes of each read."""
    read = Roots.read

    def counted(roots: Roots, root: str, ranges: list[Range], on_bytes: Callable[[], None]) -> memoryview:
        asked.append(sum(end - start for _, start, end in ranges))
        return read(roots, root, ranges, on_bytes)

    with patch.object(Roots, "read", counted):
        seconds, records = report.timed(lambda: sum(map(len, db.fetch(addresses))))
    require(records == len(addresses), "every record asked for is returned")
    return seconds


def forget(folder: Path) -> None:
    for path in folder.iterdir():
        with open(path, "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def disk_bytes() -> int:
    return int(Path("/proc/self/io").read_text().partition("read_bytes:")[2].split()[0])


def run(options: Namespace) -> None:
    random = np.random.default_rng(options.seed)
    with setup.cluster(options) as cluster, TemporaryDirectory(dir=options.folder) as made:
        folder = Path(made)
        folder.chmod(0o755)
        events, root = make_events(folder, options), options.url or str(folder.parent)
        db = cluster.connect(raw_roots={"site": root})
        addresses = db.load(events).search(columns=["prompt_address"]).table["prompt_address"]
        report.note("A pointer, before redundancy", f"{db.usage()['raw_bytes'] / len(events):.0f} bytes")

        def measure(label: str, count: int, cold: bool) -> None:
            seconds: dict[str, list[float]] = {"bare reads": [], "with checksums": [], "fetch": []}
            asked, disk = list[int](), 0
            for _ in range(options.turns):
                rows = np.sort(random.choice(len(events), count, replace=False))
                for way, own in seconds.items():
                    if cold:
                        forget(folder)
                    if way == "fetch":
                        disk -= disk_bytes()
                        own.append(fetch_seconds(db, addresses.take(rows), asked))
                        disk += disk_bytes()
                    else:
                        own.append(bare_seconds(root, events.take(rows), way == "with checksums"))
            size = options.turns * count * options.record_bytes
            for way, own in seconds.items():
                report.note(f"{count:,} {label}: {way}", ", ".join(map(report.number, own)) + " s")
            for way in ("bare reads", "with checksums"):
                report.at_most(
                    f"  Over {way}", np.divide(seconds["fetch"], seconds[way]).tolist(), 1.5, "times"
                )
            report.at_most("  Bytes asked for", [sum(asked) / size], 1.1, "times")
            if cold:
                report.at_most("  Bytes from the disk", [disk / size], 1.1, "times")

        measure("cached records", options.records, cold=False)
        if not options.url:
            measure(
                "cold records", min(options.records, options.files * 10**6 // options.record_bytes), cold=True
            )
