"""A large fetch through the usual gateways and from the holders, in turn. Each is a new client's first."""

import resource
import time
from argparse import ArgumentParser
from unittest.mock import patch

import numpy as np
from corrow import fetch

from bench.harness import setup
from bench.harness.answers import check_records
from bench.harness.detector import FULL_RECORD_BYTES


def main() -> None:
    parser = ArgumentParser(description=__doc__)
    setup.add_arguments(parser, cores=32)
    parser.add_argument("--stored", type=int, default=20_000, help="records")
    parser.add_argument("--records", type=int, default=60_000, help="drawn from those")
    options = parser.parse_args()
    detector = setup.detector(options, run_seconds=1, raw_bytes=FULL_RECORD_BYTES)
    with setup.cluster(options) as cluster:
        detector.load(cluster.config, detector.runs_for(options.stored))
        stored = cluster.connect().snapshot().search().table

        def node_seconds() -> list[float]:
            stats = (open(f"/proc/{node.pid}/stat").read().split() for node in cluster.nodes)  # noqa: SIM115
            return [(int(stat[13]) + int(stat[14])) / 100 for stat in stats]

        for turn in range(4):
            for way, lanes in ("gateways", fetch.LANES), ("holders", None):
                events = stored.take(np.random.default_rng(turn).integers(len(stored), size=options.records))
                init = fetch._Fetch.__init__

                def chosen(own, db, sizes, _asks, init=init, lanes=lanes):
                    init(own, db, sizes, lanes is None)

                with patch.object(fetch._Fetch, "__init__", chosen), cluster.connect() as db:
                    before, cpu, start = node_seconds(), time.process_time(), time.perf_counter()
                    batches = db.fetch(events["prompt_address"])
                    if not turn:
                        check_records(batches, events["prompt_run"], events["prompt_event"], detector)
                        continue
                    size = sum(batch.nbytes for batch in batches)
                    nodes = np.subtract(node_seconds(), before)
                    print(
                        f"{way}: {size / 1e9:.1f} GB in {time.perf_counter() - start:.1f} s; CPU of the client "
                        f"{time.process_time() - cpu:.1f} s, of all nodes {nodes.sum():.1f}, of the busiest "
                        f"{nodes.max():.2f}; peak {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10} MB",
                        flush=True,
                    )


if __name__ == "__main__":
    main()
