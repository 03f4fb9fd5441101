"""Several builds in turn, search by search, so that a busy machine slows them alike. Their counts must agree.

python experiments/bulk/turns.py DATA FOLDER PROGRAMS... [--only 'bipo*' ratio histogram] [--rounds 5]

Each build gets a cluster in FOLDER with the first three runs of DATA. It prints ns and bytes read an entry.
"""

import json
import os
import statistics
import time
import warnings
from argparse import ArgumentParser, Namespace
from contextlib import ExitStack, suppress
from fnmatch import fnmatch
from pathlib import Path
from subprocess import PIPE, Popen

from bench import loops
from bench.harness.processes import cpu_seconds
from tests import counters

parser = ArgumentParser()
parser.add_argument("data", type=Path)
parser.add_argument("folder", type=Path)
parser.add_argument("programs", type=Path, nargs="+")
parser.add_argument("--only", nargs="+", default=["*"])
parser.add_argument("--no-skims", action="store_true")
parser.add_argument("--rounds", type=int, default=5)
parser.add_argument("--cache", type=float, default=15, help="three segments lie unevenly on five nodes")
parser.add_argument("--perf", type=Path, help="of the last build")
parser.add_argument(
    "--cold", action="store_true", help="from the disk: prints its reads for a million entries"
)
options = parser.parse_args()
warnings.simplefilter("ignore")
files = sorted(options.data.glob("run*.parquet"))[:3]
entries = sum(loops.pq.read_metadata(file).num_rows for file in files)
searches = json.loads((options.data / "searches.json").read_text())
searches += [{"id": "ratio", "arguments": {"prompt": "x / y > 100"}}, {"id": "histogram", "arguments": {}}]
searches = [each for each in searches if any(fnmatch(each["id"], pattern) for pattern in options.only)]


def scrub_seconds(cluster):
    """It follows each start, and is left out."""
    threads = [thread for node in cluster.nodes for thread in Path(f"/proc/{node.pid}/task").iterdir()]
    scrub = 0
    for thread in threads:
        with suppress(OSError):
            if (thread / "comm").read_text() == "storage\n":
                scrub += int((thread / "schedstat").read_text().split()[0])
    return scrub / 1e9


def reads_of_disk(cluster, work):
    for path in (path for node in cluster.nodes for path in node.folder.rglob("*") if path.is_file()):
        with suppress(OSError), path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    threads = [thread for node in cluster.nodes for thread in Path(f"/proc/{node.pid}/task").iterdir()]
    searching = ",".join(thread.name for thread in threads if (thread / "comm").read_text() == "corrowd\n")
    command = [
        "perf",
        "stat",
        "-x,",
        "-e",
        "block:block_bio_queue",
        "-t",
        searching,
        "--",
        "sh",
        "-c",
        "echo; cat",
    ]
    with Popen(command, stdin=PIPE, stdout=PIPE, stderr=PIPE, text=True) as perf:
        if not perf.stdout.readline():  # One of the threads has just ended.
            return reads_of_disk(cluster, work)
        return work(), int(perf.communicate()[1].split(",")[0])


def ask(cluster, db, snapshot, search):
    arguments = search["arguments"] | {"skims": not options.no_skims}
    arguments.pop("runs", None)
    read = counters.total(db, "index_bytes_searched")
    before = -scrub_seconds(cluster) + cpu_seconds(cluster)
    if search["id"] == "histogram":
        count = snapshot.histogram({"of": "prompt.energy", "bins": 100, "range": [0, 10]}, **arguments).sum()
    elif options.cold:
        count, reads = reads_of_disk(cluster, lambda: snapshot.count(**arguments))
        return (
            count,
            1e6 * (reads + 1) / entries,
            (counters.total(db, "index_bytes_searched") - read) / entries,
        )
    else:
        count = snapshot.count(**arguments)
    cost = cpu_seconds(cluster) - scrub_seconds(cluster) - before
    return count, 1e9 * cost / entries, (counters.total(db, "index_bytes_searched") - read) / entries


with ExitStack() as stack:
    builds = []
    for number, programs in enumerate(options.programs):
        own = Namespace(cache=options.cache, programs=programs, cluster=options.folder / str(number))
        cluster = stack.enter_context(loops._loaded(files, entries, own))
        db = stack.enter_context(cluster.connect())
        builds.append((cluster, db, db.snapshot()))
    time.sleep(2)
    stack.enter_context(loops._profiled(builds[-1][0], options.perf))
    print(" " * 14, *(f"{programs.name:>21}" for programs in options.programs))
    for search in searches:
        rounds = [[ask(*build, search) for build in builds] for _ in range(options.rounds)]
        assert len({count for turn in rounds for count, _, _ in turn}) == 1, (search["id"], rounds)
        cells = [
            f"{min(turn[at][1] for turn in rounds):6.2f} {rounds[-1][at][2]:5.1f} B "
            f"{statistics.median(turn[0][1] / turn[at][1] for turn in rounds):5.2f}x"
            for at in range(len(builds))
        ]
        print(f"{search['id']:14}", *cells, flush=True)
