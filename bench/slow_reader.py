"""The analysts' traffic while a slow reader takes 100 million pairs from a calibration burst.

The reader is slow for one phase, and then takes the rest at full speed so that the count can be checked.
"""

import time
from argparse import ArgumentParser, Namespace
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from bench.harness import bursts, history, observatory, processes, report
from bench.harness.answers import require
from bench.harness.searches import STANDARD


def add_arguments(parser: ArgumentParser) -> None:
    history.add_arguments(parser)
    observatory.add_arguments(parser)
    parser.add_argument("--pairs", type=float, default=1e8, help="in the answer, roughly")
    parser.add_argument("--reader-rate", type=float, default=200_000, help="pairs a second")


def run(options: Namespace) -> None:
    with history.local(options) as (cluster, loaded), observatory.warmed_up(loaded, options) as busy:
        snapshot, loop = bursts.calibration_run(cluster, options, options.pairs)
        batches = snapshot.stream(**STANDARD.search())
        sizes: list[int] = []
        memory: list[int] = []

        def read(rate: float, seconds: float) -> None:
            start = time.monotonic()
            for batch in batches:
                sizes.append(len(batch))
                memory.append(max(map(processes.private_bytes, cluster.nodes)))
                time.sleep(len(batch) / rate)
                if time.monotonic() - start > seconds:
                    return

        @contextmanager
        def reading() -> Iterator[None]:
            with ThreadPoolExecutor(1) as pool:
                slowly = pool.submit(read, options.reader_rate, options.seconds)
                yield
                slowly.result()

        observatory.judge_slowdown(busy.phase("quiet"), busy.phase("with a slow reader", reading))
        read(rate=float("inf"), seconds=float("inf"))
        require(
            sum(sizes) == loop.count(STANDARD.selection()),
            "the reader got as many pairs as the C++ loop counts",
        )
        report.note("pairs streamed", f"{sum(sizes):,}")
        report.note("memory as the reader began", f"{memory[0] / 2**30:.2f} GiB on the fullest node")
        report.at_most("memory of the fullest node", [max(memory) / 2**30], 1, "GiB")
