"""Like `bench loops`, with each search's ns and bytes read an entry, a histogram and a cut on a ratio.

python experiments/bulk/probe.py DATA --cluster FOLDER, and the options of `bench loops`
"""

import json
import time
import warnings
from argparse import ArgumentParser
from collections import defaultdict
from fnmatch import fnmatch
from pathlib import Path

from bench import loops
from bench.harness.processes import cpu_seconds
from tests import counters

parser = ArgumentParser()
loops.add_arguments(parser)
options = parser.parse_args()
warnings.simplefilter("ignore")
files = sorted(Path(options.data).glob("run*.parquet"))
entries = sum(loops.pq.read_metadata(file).num_rows for file in files)
known = options.data / "expected.json"
expected = json.loads(known.read_text()) if known.exists() else {}
searches = json.loads((options.data / "searches.json").read_text())
searches.append({"id": "ratio", "arguments": {"prompt": "x / y > 100"}})
searches.append({"id": "histogram", "arguments": {"prompt": ""}})
searches = [each for each in searches if any(fnmatch(each["id"], pattern) for pattern in options.only)]
lines = defaultdict(str)
with loops._loaded(files, entries, options) as cluster, cluster.connect() as db:
    snapshot = db.snapshot()
    time.sleep(2)
    print(f"{counters.total(db, 'index_cache_bytes') / entries:.1f} bytes an entry are cached")
    with loops._profiled(cluster, options.perf):
        for _ in range(options.rounds):
            for search in searches:
                name, arguments = search["id"], search["arguments"] | {"skims": not options.no_skims}
                read, before = counters.total(db, "index_bytes_searched"), cpu_seconds(cluster)
                if name == "histogram":
                    count = snapshot.histogram({"of": "prompt.energy", "bins": 100, "range": [0, 10]}, **arguments).sum()
                else:
                    count = snapshot.count(**arguments)
                cost = cpu_seconds(cluster) - before
                read = counters.total(db, "index_bytes_searched") - read
                answer = expected.get(name, {"count": count, "cpu_seconds": 0})
                assert count == answer["count"], (name, count, answer)
                lines[name] = lines[name] or f"{name:16}{count:9.0f}  loop {1e9 * answer['cpu_seconds'] / entries:5.2f}"
                lines[name] += f" |{1e9 * cost / entries:6.2f} ns {read / entries:5.1f} B"
    print(*lines.values(), sep="\n")
    print(f"{counters.total(db, 'index_cache_bytes') / entries:.1f} bytes an entry are cached")
