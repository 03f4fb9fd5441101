"""Searches that nodes take for long ones, beside ten users' endless scans of the same shape.

It times the `corrowd` on the PATH. Every count must be the same.
"""

import time
from argparse import ArgumentParser
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from threading import Event
from unittest.mock import patch

import numpy as np
from corrow import Database, RetryableError
from corrow.wire import Call, encode

from bench.harness import setup
from bench.stragglers import SECOND, Observatory, events, gateways_of
from experiments.gateway.large_shares import KINDS, InOurSession


@patch("subprocess.Popen", InOurSession)
def main():
    parser = ArgumentParser(description=__doc__)
    setup.add_arguments(parser, cores=4, entries=30e6)
    parser.set_defaults(nodes=5)
    options = parser.parse_args()
    with setup.cluster(options, {"cores": 1, "cache_bytes": 256 << 20}) as cluster:
        admin, runs = cluster.connect(), 6 * options.nodes
        rows = int(options.entries / runs)
        for run in range(runs):
            admin.load(events(run, 0, rows, run * (rows // 1000 + 10) * SECOND, rows / 1000))
        users = [admin.add_user(f"user-{number}") for number in range(14)]
        request = {"op": "search", "snapshot": admin.snapshot().id, "output": "count", "dataset": "main"}
        counts, ended = set(), Event()

        def scan(gateway):
            search = KINDS["usual"] | {
                "prompt": "energy > 0",
                "delayed": "0 <= energy <= 9",
                "window": ["1 s", "900 s"],
            }
            while not ended.wait(0.3):
                try:
                    for _ in (call := Call(gateway)).download(
                        encode(request | {"search": Observatory.fresh(search)})
                    ):
                        if ended.is_set():
                            return call.cancel()
                except RetryableError:
                    pass

        def usual(user):
            start = time.monotonic()
            with suppress(RetryableError):
                counts.add(Database(user, "main", 15).snapshot().count(**Observatory.fresh(KINDS["usual"])))
                print("answered", end=" ", flush=True)
            return time.monotonic() - start

        print(f"alone: {min(usual(admin._config) for _ in range(3)):.2f} s")
        with ThreadPoolExecutor(12) as pool:
            try:
                for gateway in gateways_of(users[:10]):
                    pool.submit(scan, gateway)
                time.sleep(20)
                times = list(ThreadPoolExecutor(4).map(usual, users[10:]))
            finally:
                ended.set()
        assert len(counts) == 1
        print(f"beside the scans: median {np.median(times):.2f} s; all", *(f"{each:.1f}" for each in times))


if __name__ == "__main__":
    main()
