"""Small detectors whose true rates and outages are known. They share no code with the product.

Each part has Poisson pairs (3 to 8 MeV, then 2.2 MeV after a mean 200 us), singles (0.2 to 1.8 MeV) and
muons, a fifth of which make neutrons. Energies, `psd` and places in a sphere of 10 m are uniform.
"""

from dataclasses import dataclass, field
from functools import cached_property

import numpy as np
import pandas as pd
import pyarrow as pa

EPOCH = 1_767_225_600 * 10**9  # 2026-01-01. Times here are in seconds from then.
SINGLES, MUONS = 4, 0.2  # For each pair.
FLAGGED = 0.02  # The share of events with the flag 2.


def nanoseconds(seconds):
    return EPOCH + np.round(np.asarray(seconds) * 1e9).astype(np.int64)


def within(t, intervals):
    return sum(((start <= t) & (t < end) for start, end in intervals), np.zeros(len(t))) > 0


def in_sphere(rng, count):
    places = rng.normal(size=(count, 3))
    return places * (10_000 * rng.random(count) ** (1 / 3) / np.linalg.norm(places, axis=1))[:, None]


@dataclass
class Detector:
    seed: int
    runs: dict  # The intervals that each run recorded.
    pairs: dict  # Each part's rate of pairs, in Hz.
    column: str | None = None  # What names the parts. A detector of parts has no positions.
    off: dict = field(default_factory=dict)  # The intervals in which a part was off.
    declared: tuple = ()  # The runs that are loaded with `live`.
    pool: float = 0  # The rate of muons in part 0, which has nothing else.
    hot_run: int | None = None  # It has 10 Hz more of singles, at x = 3 m.
    energy_scale: dict = field(default_factory=dict)  # By run, what gives the true value.
    vertex_scale: dict = field(default_factory=dict)

    @property
    def end(self):
        return max(intervals[-1][1] for intervals in self.runs.values())

    def run_at(self, t):
        return sum(run * within(t, intervals) for run, intervals in self.runs.items())

    def is_on(self, t, part):
        return ~within(t, self.off.get(part, []))

    def _sources(self, rng):
        """Yields each source's part, times, energies and places."""

        def poisson(rate, low, high):
            count = rng.poisson(rate * self.end)
            return rng.uniform(0, self.end, count), rng.uniform(low, high, count), in_sphere(rng, count)

        def captures(t, places, spread):
            return (
                t + rng.exponential(200e-6, len(t)),
                rng.normal(2.2, 0.05, len(t)),
                rng.normal(places, spread),
            )

        for part, rate in self.pairs.items():
            t, energy, places = poisson(rate, 3, 8)
            yield part, t, energy, places
            yield part, *captures(t, places, 100)
            yield part, *poisson(rate * SINGLES, 0.2, 1.8)
            t, energy, places = poisson(rate * MUONS, 100, 3100)
            yield part, t, energy, places
            made = rng.integers(1, 5, len(t)) * (rng.random(len(t)) < 0.2)
            yield part, *captures(t.repeat(made) + 20e-6, places.repeat(made, axis=0), 500)
        yield 0, *poisson(self.pool, 100, 3100)
        if self.hot_run:
            t, energy, _ = poisson(10, 0.2, 1.8)
            hot = self.run_at(t) == self.hot_run
            yield 1, t[hot], energy[hot], rng.normal([3000, 0, 0], 100, (hot.sum(), 3))

    @cached_property
    def events(self):
        rng = np.random.default_rng(self.seed)
        events = pd.concat(
            pd.DataFrame(places, columns=list("xyz")).assign(part=part, t=t, energy=energy)[
                self.is_on(t, part)
            ]
            for part, t, energy, places in self._sources(rng)
        )
        events["run"] = self.run_at(events.t.to_numpy())
        events = events[events.run > 0].sort_values("t", ignore_index=True)
        events["time"] = nanoseconds(events.t)
        events["event"] = events.groupby("run").cumcount()
        events["flags"] = (events.energy >= 100) + 2 * (rng.random(len(events)) < FLAGGED)
        events["hits"] = rng.poisson(events.energy * 1000)
        events["psd"] = rng.random(len(events))
        events["quadrant"] = (events.x > 0) + 2 * (events.y > 0)
        events["energy"] /= events.run.map(self.energy_scale).fillna(1)
        for axis in "xyz":
            events[axis] /= events.run.map(self.vertex_scale).fillna(1)
        return events

    def load(self, db):
        unused = ["x", "y", "z", "quadrant"] if self.column else ["part"]
        events = self.events.drop(columns=["t", *unused]).rename(columns={"part": self.column})
        for declared, rows in events.groupby(events.run.isin(self.declared)):
            live = [nanoseconds(span).tolist() for run in self.declared for span in self.runs[run]]
            snapshot = db.load(
                pa.Table.from_pandas(rows, preserve_index=False), live=live if declared else None
            )
        return snapshot


THREE_RUNS = {1: [(0, 1200)], 2: [(1260, 2400)], 3: [(2460, 3600)]}
DAY = 86_400
DETECTORS = {
    "sphere": Detector(1, THREE_RUNS | {3: [(2460, 2900), (3100, 3600)]}, {1: 5}, declared=(3,), hot_run=2),
    "calibrated": Detector(
        2,
        THREE_RUNS,
        {1: 5},
        energy_scale={1: 1.0, 2: 1.04, 3: 0.95},
        vertex_scale={1: 1.0, 2: 1.02, 3: 0.97},
    ),
    "modules": Detector(3, THREE_RUNS, {0: 0, 1: 3, 2: 3, 3: 1.5, 4: 0.5}, "module", pool=5),
    "tripped": Detector(
        4, THREE_RUNS, {1: 2, 2: 3, 3: 1, 4: 2}, "module", off={2: [(1500, 2000)], 4: [(0, 1230)]}
    ),
    "stations": Detector(5, THREE_RUNS, {11: 3, 12: 2, 13: 1}, "station", off={12: [(3000, 3600)]}),
    "days": Detector(6, {d + 1: [(d * DAY + 600, (d + 1) * DAY)] for d in range(3)}, {1: 0.06}),
    "short": Detector(7, {r + 1: [(r * 100, r * 100 + 20 + 5 * r)] for r in range(12)}, {1: 5}),
    "sparse": Detector(
        8,
        {r + 1: [(r * 1000, r * 1000 + 100 + 70 * r)] for r in range(12)},
        {1: 0.02},
        declared=(*range(1, 13),),
    ),
}
