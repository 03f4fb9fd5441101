"""Through any history, what a watch has given and not called void is its search's final pairs."""

import pickle
import re
import warnings
from random import Random

import pyarrow as pa
import pytest
from corrow.times import iso

from tests import reference
from tests.client.samples import MS, T0
from tests.reference.expression import instant

from .harness import seeds

PAIRS = {"prompt": "energy > 2", "window": ["0 ns", "6 ms"]}
MUONS = {"events": "energy > 8", "window": ["prompt - 2 ms", "delayed + 9 ms"]}
SEARCHES = [  # With how far each looks ahead, in ms.
    ({"prompt": "energy > 5"}, 0),
    (PAIRS, 6),
    (PAIRS | {"vetoes": [MUONS]}, 15),
    (PAIRS | {"near": {"mu": MUONS}}, 15),
    (PAIRS | {"scope_of": "both", "runs": ["1-2", "4-99"]}, 6),
    (PAIRS | {"scope_of": "both", "times": [[T0 + 9 * MS, T0 + 150 * MS]], "shifts": ["20 ms"]}, 26),
    (PAIRS | {"prompt": "score > 0.3", "delayed": "not score > 0.8", "friends": None}, 6),
]
SHOWN = [
    "prompt_time",
    "prompt_event",
    "delayed_time",
    "delayed_event",
    "mu_count",
    "mu_dt",
    "prompt_score",
    "delayed_score",
]
SCHEMA = pa.schema({"time": pa.int64(), "run": pa.uint32(), "event": pa.uint64(), "energy": pa.float64()})


def rows_of(table):
    """With -1 for what is null, NaN or left out."""
    rows = ([row.get(name) for name in SHOWN] for row in table.to_pylist())
    return [tuple(-1 if value is None or value != value else value for value in row) for row in rows]


class Detector:
    """Changes the dataset, and keeps its own account of the events."""

    def __init__(self, db, friend, rng):
        self.db, self.friend, self.rng = db, friend, rng
        self.events, self.ends, self.scores = [], {}, {}
        self.writer, self.number, self.count = None, 0, 0

    @property
    def end(self):
        return max(self.ends.values(), default=T0)

    def open(self):
        """Or takes the live run over."""
        self.number = self.number if self.writer else max(self.ends, default=0) + 1
        self.writer = self.db.open_run(self.number)

    def append(self):
        if not self.writer:
            self.open()
        since, length = self.end + self.rng.choice([0, 0, 3]) * MS, self.rng.randint(4, 30)
        batch = [
            {
                "time": since + at * MS,
                "run": self.number,
                "event": self.count + at,
                "energy": self.rng.uniform(0, 10),
            }
            for at in sorted(self.rng.sample(range(length), length // 2))
        ]
        self.count += length
        self.events += batch
        self.ends[self.number] = since + (length + self.rng.choice([0, 0, 0, 40])) * MS + self.count
        self.writer.append(pa.Table.from_pylist(batch, SCHEMA), since=since, until=self.end)

    def close(self):
        if self.writer:
            self.writer.close()
        self.writer = None

    def take_back(self):
        newest = max(self.ends)
        if self.number == newest:
            self.close()
        if len(self.ends) > 1 and self.rng.random() < 0.4:
            self.db.action("delete", runs=[newest], yes=True)
            del self.ends[newest]
            return self.forget()
        self.ends[newest] = self.rng.choice([row["time"] for row in self.events if row["run"] == newest]) + 1
        self.db.trim(newest, self.end)
        return self.forget()

    def shift(self):
        """The newest run, so that at least its last event passes all that any watch has seen."""
        self.close()
        newest = max(self.ends)
        own = [row for row in self.events if row["run"] == newest]
        by = self.end - own[-1]["time"] + self.rng.randint(0, 9) * MS
        self.ends[newest] += by
        self.db.reprocess(
            pa.Table.from_pylist(own, SCHEMA),
            set=[f"time = time + {by} ns"],
            live=[[own[0]["time"] + by, self.end]],
        )
        for row in own:
            row["time"] += by

    def score_afresh(self):
        self.friend.delete(1, yes=True)
        self.scores = {}
        self.score()

    def forget(self):
        self.events = [row for row in self.events if row["time"] < self.end]

    def score(self):
        """Only of the first run, which is never deleted."""
        chosen = [row["event"] for row in self.events if row["run"] == 1 and row["event"] not in self.scores]
        new = {event: self.rng.random() for event in chosen[::2]}
        if new:
            columns = {"run": [1] * len(new), "event": list(new), "score": list(new.values())}
            self.friend.add_columns(columns, of=self.db.snapshot())
        self.scores |= new

    def final_rows(self, search, until):
        table = pa.Table.from_pylist(self.events, SCHEMA)
        if "friends" in search:
            scores = [self.scores.get(row["event"], float("nan")) for row in self.events]
            table = table.append_column("score", [scores])
        found = reference.search(table, {key: value for key, value in search.items() if key != "friends"})
        return [row for row in rows_of(found) if row[0] < until]


class Watcher:
    def __init__(self, detector, search, reach):
        self.detector, self.reach, self.rows = detector, reach * MS, []
        self.search = search | ({"friends": [detector.friend.dataset]} if "friends" in search else {})
        self.watch = detector.db.watch(since=iso(T0 - 100 * MS), **self.search)

    def resume(self):
        self.watch = self.detector.db.watch(since=pickle.loads(pickle.dumps(self.watch.since)), **self.search)

    def look(self):
        """Returns whether it was time to compare."""
        since = self.watch.since
        with warnings.catch_warnings(record=True) as warned:
            warnings.simplefilter("always")
            result = self.watch._look()
        until = self.detector.end - self.reach
        expected = self.detector.final_rows(self.search, until)
        for each in (str(each.message) for each in warned if each.category is UserWarning):
            void = instant(re.search(r"\S+Z", each)[0])
            if "changed a pair" in each:
                assert any(row[0] == void and row not in expected for row in self.rows)
            self.rows = [row for row in self.rows if row[0] < void]
        if result is None:
            assert until <= self.watch.since
            return False
        self.rows += rows_of(result.table)
        assert result.report["final_until"] == until
        # After a trim it stays where it was, or goes back to the trim.
        assert result.final_until == until or until < result.final_until <= min(since, self.detector.end)
        expected = self.detector.final_rows(self.search, result.final_until)
        assert sorted(self.rows) == sorted(expected), self.search
        return True


@pytest.mark.parametrize("seed", seeds(4))
@pytest.mark.parametrize("rewrites", [False, True])
def test_a_watch_adds_up_to_the_search(cluster, db, seed, rewrites):
    rng = Random(seed)
    detector = Detector(db, cluster.connect(f"{db.dataset}.scores"), rng)
    detector.append()
    detector.score()
    watchers = [Watcher(detector, *each) for each in SEARCHES]
    steps = [detector.append, detector.open, detector.close, detector.take_back, detector.score]
    steps += [detector.shift, detector.score_afresh] * rewrites
    for step in rng.choices(steps, [5, 1, 1, 2, 2] + [1, 1] * rewrites, k=25):
        step()
        for watcher in rng.sample(watchers, 3):
            if rng.random() < 0.2:
                watcher.resume()
            watcher.look()
    end = detector.end
    while detector.end < end + 30 * MS:
        detector.append()
    assert all(watcher.look() for watcher in watchers)
    assert sum(bool(watcher.rows) for watcher in watchers) >= 6
