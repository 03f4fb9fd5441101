"""The analysts' traffic while one user floods the cluster with searches, half of them without skims."""

import multiprocessing
import time
from argparse import ArgumentParser, Namespace
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import contextmanager
from random import Random

from corrow import RetryableError
from corrow.config import Config
from corrow.wire import Call, Node, encode

from bench.harness import history, observatory, report, setup
from bench.harness.drawn import Analyst
from bench.harness.history import History


def add_arguments(parser: ArgumentParser) -> None:
    history.add_arguments(parser, remote=True)
    setup.add_detector(parser)
    observatory.add_arguments(parser)
    parser.add_argument(
        "--flooders", type=int, default=256, help="searches that the one user keeps in flight"
    )


def flood(user: Config, loaded: History, flooders: int, seconds: float) -> tuple[int, list[float]]:
    """How many searches finished, and how long each refusal took. Calls are single tries, to see refusals."""
    nodes = [Node(address, user) for address in user.nodes]
    described = loaded.described
    end = time.monotonic() + seconds
    finished, refusals = [], []

    def keep_asking(flooder: int) -> None:
        random = Random()
        scan = flooder % 2 == 0
        while (start := time.monotonic()) < end:
            analyst = Analyst(described, random)
            search = (analyst.dense() if scan else analyst.standard()).search()
            request = {
                "op": "search",
                "dataset": loaded.dataset,
                "search": search,
                "output": "count",
                "skims": not scan,
            }
            call = Call(random.choice(nodes))
            try:
                if all(time.monotonic() < end for _ in call.download(encode(request))):
                    finished.append(search)
                call.cancel()
            except RetryableError:
                refusals.append(time.monotonic() - start)
                time.sleep(0.2)

    with ThreadPoolExecutor(flooders) as pool:
        list(pool.map(keep_asking, range(flooders)))
    return len(finished), refusals


def run(options: Namespace) -> None:
    with (
        history.anywhere(options) as loaded,
        observatory.warmed_up(loaded, options) as busy,
        ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool,
    ):
        db = loaded.connect()
        pool.submit(flood, Config.read(loaded.config), loaded, 1, 0).result()  # Starts the process.

        @contextmanager
        def flooding() -> Iterator[None]:
            flooded = pool.submit(flood, db.add_user("flooder"), loaded, options.flooders, options.seconds)
            yield
            finished, refusals = flooded.result()
            db.remove_user("flooder")
            report.note("  the flooder", f"{finished} searches finished, {len(refusals)} refused")
            if refusals:
                report.latencies("  its refusals", refusals)

        observatory.judge_slowdown(busy.phase("quiet"), busy.phase("flooded", flooding))
