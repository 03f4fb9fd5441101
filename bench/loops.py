"""A folder of events and searches, in the nodes' CPU time, beside the loops that came with them.

The folder has `run*.parquet`; `searches.json`, a list of each search's `id`, `kind` and `arguments`; and
`expected.json`, which gives each id's `count`, and its loop's `cpu_seconds`.
Five nodes of two cores together cache 10 bytes an entry. They start afresh, each search is asked once, and
every count is checked.
"""

import json
import statistics
import subprocess
import tempfile
import warnings
from argparse import ArgumentParser, Namespace
from collections import defaultdict
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from fnmatch import fnmatch
from functools import partial
from pathlib import Path
from typing import Any

import pyarrow.parquet as pq
from corrow.local import LocalCluster

from bench.harness import meter, processes, setup
from bench.harness.answers import require

_NODES = 5
_COPIES = 3
_READING_AHEAD = 0.2  # Of a core, for each node. An idle one of 0.8.0 passes the meter's own limit too often.


def add_arguments(parser: ArgumentParser) -> None:
    option = parser.add_argument
    option("data", type=Path, help="the folder")
    option("--only", nargs="+", default=["*"], metavar="ID", help="these searches, such as 'ibd_*'")
    option("--no-skims", action="store_true", help="search with skims=False")
    option("--rounds", type=int, default=1, help="above 1, ask them all again, and report each round")
    option("--cache", type=float, default=10, metavar="BYTES", help="of the nodes' memory for each entry")
    option("--cluster", type=Path, metavar="FOLDER", help="keep the loaded cluster there for the next time")
    option("--programs", type=Path, metavar="FOLDER", help="time the corrowd in this folder")
    option("--perf", type=Path, metavar="FILE", help="record the nodes with perf while they search")
    option("--save", type=Path, metavar="FILE", help="write the first round's costs there")
    option("--against", type=Path, metavar="FILE", help="compare with costs that were saved")


def run(options: Namespace) -> None:
    warnings.simplefilter("ignore")
    files = sorted(options.data.glob("run*.parquet"))
    entries = sum(pq.read_metadata(file).num_rows for file in files)
    expected = json.loads((options.data / "expected.json").read_text())
    searches = [
        search
        for search in json.loads((options.data / "searches.json").read_text())
        if any(fnmatch(search["id"], pattern) for pattern in options.only)
    ]
    loops = {name: answer["cpu_seconds"] for name, answer in expected.items()}
    saved = json.loads(options.against.read_text()) if options.against else {}
    with _loaded(files, entries, options) as cluster, cluster.connect() as db:
        snapshot = db.snapshot()
        count = partial(snapshot.count, skims=not options.no_skims)
        meter.measure(cluster, [db.runs], quiet_seconds=2, busy=_READING_AHEAD)
        with _profiled(cluster, options.perf):
            for turn in range(options.rounds):
                seconds, counts = meter.measure(
                    cluster, [partial(count, **each["arguments"]) for each in searches]
                )
                costs = dict(zip((each["id"] for each in searches), seconds, strict=True))
                for name, found in zip(costs, counts, strict=True):
                    wanted = expected[name]["count"]
                    require(found == wanted, f"{name} counts {wanted}, and not {found}")
                print(f"Round {turn + 1}, on {entries:,} entries")
                _report(searches, costs, loops, saved)
                if options.save and turn == 0:
                    options.save.write_text(json.dumps(costs))


@contextmanager
def _loaded(files: list[Path], entries: int, options: Namespace) -> Iterator[LocalCluster]:
    settings = {"cores": 2} | setup.cache(entries, _NODES, options.cache) | setup.NO_HOUSEKEEPING
    with ExitStack() as stack:
        stack.enter_context(setup.on_path(options.programs))
        folder = options.cluster or Path(
            stack.enter_context(tempfile.TemporaryDirectory(prefix="corrow-bench-"))
        )
        if not (folder / "loaded").exists():
            with LocalCluster.up(folder, _NODES, settings) as cluster, cluster.connect() as db:
                empty = processes.disk_bytes(cluster)
                [cpu], _ = meter.measure(cluster, [partial(db.load, files)], quiet_seconds=1)
                disk = (processes.disk_bytes(cluster) - empty) / _COPIES / entries
            print(
                f"The load took {1e9 * cpu / entries:.0f} ns of the nodes' CPU and {disk:.1f} bytes an entry"
            )
            (folder / "loaded").touch()
        yield stack.enter_context(LocalCluster.up(folder, _NODES, settings))


@contextmanager
def _profiled(cluster: LocalCluster, file: Path | None) -> Iterator[None]:
    if not file:
        yield
        return
    pids = ",".join(str(node.pid) for node in cluster.nodes)
    command = ["perf", "record", "-F", "5000", "-o", str(file), "-p", pids, "--", "sh", "-c", "echo; cat"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as perf:
        assert perf.stdout
        perf.stdout.readline()  # It is recording.
        yield


def _report(
    searches: list[dict[str, Any]], costs: dict[str, float], loops: dict[str, float], saved: dict[str, float]
) -> None:
    kinds = defaultdict[str, list[str]](list)
    for search in searches:
        kinds[search["kind"]].append(search["id"])
    print(
        "  The gain over the loops in all and in the median; over those saved; each search's ms / its loop's"
    )
    for kind, names in kinds.items():
        ours = sum(costs[name] for name in names)
        median = statistics.median(loops[name] / costs[name] for name in names)
        print(
            f"  {kind:14}{sum(loops[name] for name in names) / ours:6.2f}x {median:6.2f}x",
            f"{sum(saved[name] for name in names) / ours:6.2f}x " if saved else "",
            *(f"{1e3 * costs[name]:.1f}/{1e3 * loops[name]:.0f}" for name in names),
        )
    worst = max(costs, key=lambda name: costs[name] / loops[name])
    print(f"  The dearest, {worst}, costs {costs[worst] / loops[worst]:.2f} loops", flush=True)
