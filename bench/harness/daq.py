"""A data acquisition that appends to a live run in real time."""

import multiprocessing
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import Future, ProcessPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from queue import Queue
from threading import Semaphore, Thread

import corrow
import numpy as np
import pyarrow as pa

from bench.harness.answers import require
from bench.harness.detector import SECOND, Detector


@dataclass(frozen=True)
class Daq:
    config: Path
    dataset: str
    detector: Detector
    run: int
    seconds: float
    batch_seconds: float = 0.1

    def record(self) -> list[float]:
        """For each batch, the seconds from its last moment to its acknowledgement, backlog included."""
        count = round(self.seconds / self.batch_seconds)
        start = self.detector.start(self.run)
        untils = [start + round((k + 1) * self.batch_seconds * SECOND) for k in range(count)]
        made: Queue[pa.Table] = Queue(maxsize=20)
        Thread(target=self._generate, args=(untils, made), daemon=True).start()
        delays, rows = [0.0] * count, 0
        acknowledged = Semaphore(0)

        def note_delay(k: int, due: float, _: object) -> None:
            delays[k] = time.monotonic() - due
            acknowledged.release()

        with corrow.connect(self.config, self.dataset) as db:
            with db.open_run(self.run, future=True) as live:
                for k, until in enumerate(untils):
                    events = made.get(timeout=60)
                    if k == 0:
                        began = time.monotonic()
                    due = began + k * self.batch_seconds
                    time.sleep(max(0, due - time.monotonic()))
                    live.submit(events, until=until).add_done_callback(partial(note_delay, k, due))
                    rows += len(events)
            for _ in untils:
                acknowledged.acquire()
            require(db.snapshot().count(runs=[self.run]) == rows, "every acknowledged event is searchable")
        return delays

    @contextmanager
    def in_background(self) -> Iterator[Future[list[float]]]:
        """Records in a process of its own. Leaving waits for the end."""
        with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
            pool.submit(time.sleep, 0).result()
            yield pool.submit(self.record)

    def _generate(self, untils: list[int], made: Queue[pa.Table]) -> None:
        for events in _cut_at(self.detector.batches(range(self.run, self.run + 1)), untils):
            made.put(events)


def _cut_at(batches: Iterable[pa.RecordBatch], untils: list[int]) -> Iterator[pa.Table]:
    """The events before each of `untils` in turn."""
    pending: list[pa.RecordBatch] = []
    ends = iter(untils)
    until = next(ends)
    for batch in batches:
        while (cut := int(np.searchsorted(batch["time"], until))) < len(batch):
            yield pa.Table.from_batches([*pending, batch[:cut]])
            pending, batch = [], batch[cut:]
            if not (until := next(ends, 0)):
                return
        pending.append(batch)
    yield pa.Table.from_batches(pending)
