"""Detectors whose true rates are known: steady in each part, but for drawn outages, gains and run ends."""

from dataclasses import dataclass

import numpy as np

from .random_events import EPOCH, SECOND, US

RUNS, SECONDS, RADIUS = 4, 200, 3000
RUN, WHOLE = SECONDS * SECOND, [[EPOCH, EPOCH + RUNS * SECONDS * SECOND]]
SINGLES, PAIRS, MUONS = 20, 20, 1  # A second, in a part of size 1.
SINGLE, PROMPT, DELAYED, MUON = range(4)


@dataclass
class Detector:
    column: str  # That names the parts.
    sizes: dict  # Of each part.
    outages: dict  # The start and end of each, by part.
    gains: dict  # By run: what its energies must be multiplied by.
    stretches: dict  # And its positions.
    events: dict


def _kind(rng, kind, hertz, energy):
    count = rng.poisson(hertz * RUNS * SECONDS)
    place = rng.normal(size=(3, count))
    place *= RADIUS * rng.random(count) ** (1 / 3) / np.linalg.norm(place, axis=0)
    columns = {
        "time": EPOCH + rng.integers(RUNS * RUN - SECOND // 1000, size=count),
        "psd": rng.random(count),
    }
    columns |= {"kind": np.full(count, kind), "energy": rng.uniform(*energy, count)}
    return columns | dict(zip("xyz", place, strict=True))


def _joined(tables):
    return {name: np.concatenate([each[name] for each in tables]) for name in tables[0]}


def rows(events, keep):
    return {name: values[keep] for name, values in events.items()}


def _part(rng, size):
    prompts = _kind(rng, PROMPT, size * PAIRS, (1, 9))
    count = len(prompts["time"])
    delayed = prompts | {"time": prompts["time"] + rng.integers(US, 20 * US, count)}
    delayed |= {"kind": np.full(count, DELAYED), "energy": rng.normal(2.2, 0.03, count)}
    return _joined(
        [prompts, delayed, _kind(rng, SINGLE, size * SINGLES, (0, 1)), _kind(rng, MUON, MUONS, (50, 500))]
    )


def _outage(rng):
    """It trips for a while, comes later, dies, or misses a run."""
    run = int(rng.integers(RUNS))
    start = run * RUN + int(rng.integers(20 * SECOND, 100 * SECOND))
    ways = [
        (start, start + int(rng.integers(10 * SECOND, 80 * SECOND))),
        (0, start),
        (start, RUNS * RUN),
        (run * RUN, (run + 1) * RUN),
    ]
    return [EPOCH + edge for edge in ways[rng.integers(len(ways))]]


def draw(rng, column, outages):
    names = rng.choice(1000, max(outages + 1, rng.integers(2, 5)), replace=False).tolist()
    sizes = {name: rng.uniform(0.7, 2) for name in names}
    off = {name: _outage(rng) for name in names[:outages]}
    parts = []
    for name, size in sizes.items():
        events = _part(rng, size)
        start, end = off.get(name, (0, 0))
        events[column] = np.full(len(events["time"]), name)
        parts.append(rows(events, (events["time"] < start) | (events["time"] >= end)))
    events = _joined(parts)
    events = rows(events, np.argsort(events["time"]))
    run = (events["time"] - EPOCH) // RUN
    gains, stretches = rng.uniform(0.96, 1.04, RUNS), rng.uniform(0.98, 1.02, RUNS)
    events |= {"run": run + 1, "event": np.arange(len(run)), "energy": events["energy"] / gains[run]}
    events |= {axis: events[axis] / stretches[run] for axis in "xyz"}
    return Detector(
        column, sizes, off, dict(enumerate(gains.tolist(), 1)), dict(enumerate(stretches.tolist(), 1)), events
    )
