"""Runs one detector's searches through the loops and through Corrow."""

import os
import signal
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from unittest.mock import patch

import numpy as np
import pyarrow as pa
from corrow.database import Database
from corrow.local import LocalCluster
from corrow.snapshot import Snapshot

from bench.second.analyst import Analyst
from bench.second.detector import Detector, Dice
from bench.second.loop import Loop
from bench.second.meter import Meter
from bench.second.readout import History, record
from bench.second.search import Search


@dataclass(frozen=True)
class Question:
    search: Search
    count: int
    all_seconds: float  # The loop over all events.
    skim_seconds: float | None


@dataclass(frozen=True)
class Cost:
    """The nodes' CPU seconds for each search of a batch."""

    answering: float
    afterwards: float
    gave_up: bool  # Then it would have cost more.

    @property
    def seconds(self) -> float:
        return self.answering + self.afterwards


@dataclass
class Outcome:
    """The costs of each kind: first, in a sweep of new cut values, and once more after all other kinds."""

    load_seconds: float = 0
    disk_bytes: int = 0
    memory_bytes: int = 0
    first: dict[str, Cost] = field(default_factory=dict)
    later: dict[str, Cost] = field(default_factory=dict)
    again: dict[str, Cost] = field(default_factory=dict)
    wrong: list[str] = field(default_factory=list)


class Trial:
    def __init__(self, seed: int, entries: int, repeats: int) -> None:
        self.detector = Detector.draw(seed)
        self.history = record(self.detector, entries)
        columns = self.history.columns
        analyst = Analyst(self.detector, (int(columns["time"][0]), int(columns["time"][-1])))
        kept = analyst.skim(columns)
        skim = {name: array[kept] for name, array in columns.items()}
        self.skim_share = float(kept.mean())
        self.questions: dict[str, list[Question]] = {}

        def ask(search: Search, loop: Loop) -> Question:
            count, all_seconds = loop.run(columns)
            skim_count, skim_seconds = loop.run(skim) if search.skimmed else (count, None)
            if skim_count != count:
                raise AssertionError(f"the loop finds {count}, but {skim_count} in the skim: {search}")
            return Question(search, count, all_seconds, skim_seconds)

        with tempfile.TemporaryDirectory(prefix="corrow-second-") as folder, ThreadPoolExecutor(8) as pool:
            for place, (kind, draw) in enumerate(analyst.kinds().items()):
                searches = [draw() for _ in range(repeats + 2)]
                libraries = [Path(folder, f"{place}-{number}.so") for number in range(len(searches))]
                loops = list(pool.map(Loop, searches, [columns] * len(searches), libraries))
                self.questions[kind] = list(map(ask, searches, loops))

    def run(self, programs: Path | None, nodes: int, cache_bytes_an_entry: int, limit: int) -> Outcome:
        """Loads the events into a fresh cluster of `programs`, and asks it every question."""
        outcome = Outcome()
        with _cluster(programs, nodes, cache_bytes_an_entry * len(self.history) // nodes) as cluster:
            db = cluster.connect()
            meter = Meter(cluster)
            before, empty_bytes = meter.read(), _disk_bytes(cluster)
            _load(db, self.history)
            meter.calibrate()
            outcome.load_seconds = meter.read() - before
            snapshot = db.snapshot()

            def cost(questions: list[Question]) -> Cost:
                before, asked, gave_up = meter.read(), 0, False
                while asked < len(questions) and not gave_up:
                    question = questions[asked]
                    count = _count(snapshot, question.search, limit)
                    asked, gave_up = asked + 1, count is None
                    if count not in (None, question.count):
                        outcome.wrong.append(f"{count}, not {question.count}: {question.search.request()}")
                return Cost((meter.read() - before) / asked, meter.settle() / asked, gave_up)

            kinds = Dice(self.detector.seed, 4).shuffled(list(self.questions))
            for kind in kinds:
                outcome.first[kind] = cost(self.questions[kind][:1])
                outcome.later[kind] = cost(self.questions[kind][1:-1])
            for kind in kinds:
                outcome.again[kind] = cost(self.questions[kind][-1:])
            outcome.disk_bytes = _disk_bytes(cluster) - empty_bytes
            outcome.memory_bytes = sum(_own_memory(node.pid) for node in cluster.nodes)
        return outcome


@contextmanager
def _cluster(programs: Path | None, nodes: int, cache_bytes: int) -> Iterator[LocalCluster]:
    path = os.pathsep.join(map(str, filter(None, [programs, os.environ["PATH"]])))
    # Rereading the disks has nothing to do with searches, and would be charged to one of them at random.
    settings = {"cache_bytes": cache_bytes, "scrub_pause_seconds": 86_400}
    with (
        patch.dict(os.environ, PATH=path),
        tempfile.TemporaryDirectory(prefix="corrow-second-") as folder,
        LocalCluster.up(folder, nodes, settings) as cluster,
    ):
        yield cluster


def _load(db: Database, history: History) -> None:
    def load(run: int, rows: slice) -> None:
        count = rows.stop - rows.start
        numbers = {"run": np.full(count, run, np.uint32), "event": np.arange(1, count + 1, dtype=np.uint64)}
        db.load(pa.table(numbers | {name: array[rows] for name, array in history.columns.items()}))

    with ThreadPoolExecutor(3) as pool:
        list(pool.map(load, history.runs, history.runs.values()))


class _TooSlow(KeyboardInterrupt):
    """Makes the client cancel the search, as Ctrl-C does."""


def _count(snapshot: Snapshot, search: Search, limit: int) -> int | None:
    def give_up(*_: object) -> None:
        raise _TooSlow

    signal.signal(signal.SIGALRM, give_up)
    signal.alarm(limit)
    try:
        return snapshot.count(**search.request())
    except _TooSlow:
        return None
    finally:
        signal.alarm(0)


def _disk_bytes(cluster: LocalCluster) -> int:
    return sum(path.stat().st_size for path in cluster.folder.rglob("*") if path.is_file())


def _own_memory(process: int | None) -> int:
    status = Path(f"/proc/{process}/status").read_text()
    return 1024 * int(status.partition("RssAnon:")[2].split()[0])
