"""Drawn histories of a run: each event keeps its own record or is refused, and what is right passes."""

import os

import corrow
import numpy as np
import pyarrow as pa
import pytest

from tests.ingest.events import EPOCH

PULSE = 10**6
HOUR = 3600 * 10**9
SEEDS = int(os.environ.get("CORROW_SLIP_SEEDS", "24"))


class Run:
    """What a detector recorded. An event's identity is its index here, and its record says so."""

    def __init__(self, rng):
        self.rng = rng
        self.rows = int(rng.choice([400, 1500, 4000]))
        index = np.arange(self.rows)
        self.clock = rng.choice(["even", "even", "jittered", "pairs", "random"])
        self.times = EPOCH + {
            "even": index * PULSE,
            "jittered": index * PULSE + rng.integers(-50, 50, self.rows),
            "pairs": index // 2 * PULSE + index % 2 * (PULSE // 4),
            "random": np.cumsum(rng.exponential(PULSE, self.rows).astype(int) + 1000),
        }[self.clock]  # fmt: skip
        self.size = rng.random(self.rows)
        self.column = rng.choice(["none", "unchanged", "recalibrated", "recalibrated", "noisy"])
        self.step = int(rng.choice([1, 1, 2, 10]))

    def version(self, seen=None):
        """The events that were `seen` are numbered in order, and then pass a threshold."""
        rng = self.rng
        seen = np.arange(self.rows) if seen is None else seen
        kept = self.size[seen] >= rng.choice([0, 0, 0.002, 0.05, 0.3])
        kept[: rng.choice([0, 0, 0, 1, 30])] = False
        kept[len(seen) - rng.choice([0, 0, 0, 1, 30]) :] = False
        who = seen[kept]
        shifts = [0, 25, 1234, HOUR] if self.column == "none" else [0, 1234, PULSE, -3 * PULSE, HOUR]
        shift = rng.choice(shifts) + rng.integers(
            1, 1000
        )  # Events that land on others' very times are refused.
        drift = (self.times[who] - EPOCH) // 10**6 * rng.integers(2)
        value = {
            "none": self.size * 0,
            "unchanged": self.size,
            "recalibrated": self.size * rng.uniform(0.9, 1.1),
            "noisy": self.size + rng.normal(0, 0.01, self.rows),
        }[self.column]
        columns = {
            "time": self.times[who] + shift + drift + rng.integers(0, rng.choice([1, 20]), len(who)),
            "run": np.ones(len(who), int),
            "event": np.flatnonzero(kept) * self.step,
            "value": value[who],
        }
        return columns, who

    def slipped(self):
        """Loses some events, or has one twice, so that the later ones get other numbers."""
        seen = np.arange(self.rows)
        for _ in range(self.rng.choice([1, 1, 1, 3])):
            place = self.rng.choice([0, self.rng.integers(len(seen)), len(seen) - self.rng.integers(2, 60)])
            if self.rng.random() < 0.25:
                seen = np.insert(seen, place, seen[place])
            else:
                seen = np.delete(seen, np.s_[place : place + self.rng.choice([1, 1, 2, 7, self.rows // 12])])
        return seen

    def can_tell(self):
        return self.column != "none" or self.clock == "random"


def load(db, run):
    """Gives the run a few right versions, and returns the numbers of the last."""
    columns, who = run.version()
    db.load(columns | {"raw": [b"%d" % each for each in who]})
    for _ in range(run.rng.integers(3)):
        if run.rng.random() < 0.4:
            rows = int(len(columns["time"]) * run.rng.uniform(0.8, 1))
            db.trim(1, int(columns["time"][rows]))
            columns = {name: column[:rows] for name, column in columns.items()}
        else:
            columns, _ = run.version()
            db.reprocess(columns, trust_numbers=not run.can_tell())
    return columns["event"]


def strangers(snapshot, columns, who):
    """The numbers of the events that have another's record."""
    found = snapshot.search(prompt="event >= 0").table
    records = pa.Table.from_batches(snapshot.db.fetch(found["prompt_address"]))["raw"].to_pylist()
    own = dict(zip(columns["event"].tolist(), who.tolist(), strict=True))
    numbers = found["prompt_event"].to_pylist()
    return [n for n, record in zip(numbers, records, strict=True) if record and int(record) != own[n]]


@pytest.mark.parametrize("seed", range(SEEDS))
def test_drawn_reprocessings(db, seed):
    run = Run(np.random.default_rng(seed))
    saved = load(db, run)
    for _ in range(5):
        columns, who = run.version(run.slipped())
        numbers = columns["event"]
        if not run.can_tell() and np.isin(numbers, saved).all() and np.isin(saved[[0, -1]], numbers).all():
            continue  # A correction of the clock sends the very same rows. test_slips.py marks this case.
        try:
            snapshot = db.reprocess(columns)
        except corrow.InputError as error:
            assert "raw records" in str(error)
        else:
            assert strangers(snapshot, columns, who) == []
            return
    columns, who = run.version()
    assert strangers(db.reprocess(columns, trust_numbers=not run.can_tell()), columns, who) == []
