"""Seeded events, drawn from few values so that ties and values exactly on a limit are common."""

from dataclasses import dataclass

import numpy as np
import pyarrow as pa

EPOCH = 1_700_000_000_000_000_001  # Not a float64.
US, MS, SECOND = 10**3, 10**6, 10**9
ENERGIES = [0.0, 0.25, 0.5, 0.7, 1.0, 1.9, 2.0, 2.25, 2.5, 4.0, 12.0, 20.0, 5000.0]
MASKS = [0, 1, 2**53, 2**53 + 1, 2**63, 2**63 + 1, 2**64 - 1]
DIRECTIONS = np.array([[1, 0, 0], [0, -1, 0], [0, 0, 1]])


@dataclass
class Sample:
    table: pa.Table  # In time order.
    spans: list[int]  # Lengths of time that often separate two events.
    reaches: list[int]  # The same, for vetoes, classes and near columns.
    lengths: list[float]  # Distances that often separate two events.


def _runs(rng, time, count):
    """Run numbers for sorted times. They don't rise with time, and ties stay in one run."""
    starts = np.sort(rng.choice(time, count - 1))
    return rng.permutation(np.arange(100, 100 + count, dtype=np.uint32))[
        np.searchsorted(starts, time, "right")
    ]


def _table(rng, time, energy, position, flags, runs):
    size = len(time)
    float_type = np.float32 if rng.random() < 0.7 else np.float64
    columns = {"time": time, "run": _runs(rng, time, runs), "event": rng.permutation(size).astype(np.uint64)}
    columns["energy"] = energy.astype(float_type)
    columns |= {axis: position[:, i].astype(float_type) for i, axis in enumerate("xyz")}
    tracks = DIRECTIONS[rng.integers(3, size=size)].astype(np.float32)
    columns |= {name: tracks[:, i].copy() for i, name in enumerate(["ux", "uy", "uz"])}
    columns["flags"] = flags.astype(np.uint32)
    columns["mask"] = np.array(MASKS, dtype=np.uint64)[rng.integers(len(MASKS), size=size)]
    columns["module"] = rng.integers(-2, 3, size, dtype=np.int8)
    columns["good"] = rng.random(size) < 0.8
    columns["quality"] = rng.choice([-0.0, 0.1, 0.5, 1.0, np.nan], size)
    return pa.table(columns)


def _spoil(rng, values, share):
    """Failed fits."""
    for bad, chance in [(np.nan, share), (np.inf, share / 5), (-np.inf, share / 10)]:
        values[rng.random(values.shape) < chance] = bad
    return values


def dense(rng, size, step=None):
    """Every window holds several events."""
    step = step or int(rng.choice([1, US, 250 * US, 100 * MS]))
    time = EPOCH + np.cumsum(rng.choice([0, 0, 1, 1, 1, 2, 3, 12], size) * step + (rng.random(size) < 0.05))
    energy = _spoil(rng, rng.choice(ENERGIES, size), 0.04)
    position = _spoil(rng, rng.choice([-1500.0, 0, 0, 0, 1500, 2000], (size, 3)), 0.02)
    flags = rng.choice([0, 0, 0, 0, 0, 0, 1, 2, 3, 6], size)
    table = _table(rng, time, energy, position, flags, int(rng.integers(1, 7)))
    spans = [step * n for n in [0, 1, 2, 4, 8, 30]]
    return Sample(table, spans, spans, [0, 1500, 2000, 2500, 3000, 3500])


def sparse(rng, size):
    """Mostly lone, faint events, so that skims are small. Some have a partner near a skim's limits."""
    time = EPOCH + np.cumsum(rng.exponential(10 * MS, size).astype(np.int64))
    energy = np.where(rng.random(size) < 0.05, rng.choice(ENERGIES, size), rng.integers(60, size=size) / 128)
    position = rng.integers(-120, 121, (size, 3)) * 100.0
    flags = rng.choice([0, 1, 2, 6], size, p=[0.993, 0.003, 0.002, 0.002])

    spans = [0, 200 * US, MS, 2 * MS - 1, 2 * MS, 2 * MS + 1, 3 * MS]
    lengths = [0, 1500, 1600, 1600.5, 2999.5, 3000, 3000.5, 4000]
    first, second = rng.permutation(size)[: size // 50 * 2].reshape(2, -1)
    time[second] = time[first] + rng.choice(spans, len(first))
    offsets = DIRECTIONS[rng.integers(3, size=len(first))] * rng.choice(lengths, (len(first), 1))
    position[second] = position[first] + offsets
    for rows in [first, second]:
        energy[rows] = rng.choice(ENERGIES, len(rows))
        position[rows] = _spoil(rng, position[rows], 0.02)

    order = np.argsort(time, kind="stable")
    energy, position = _spoil(rng, energy[order], 0.001), _spoil(rng, position[order], 0.0005)
    table = _table(rng, time[order], energy, position, flags[order], 3)
    return Sample(table, spans, [*spans, 50 * MS, 300 * MS], lengths)


def burst(rng, size):
    """Windows hold a thousand events, of which few are close. Some pile up at one point."""
    time = EPOCH + np.cumsum(rng.choice([0, 1, 1, 2], size) * US + (rng.random(size) < 0.001) * 3 * MS)
    position = rng.integers(-24, 25, (size, 3)) * 500.0
    position[rng.random(size) < 0.02] = 0
    energy = _spoil(rng, rng.choice(ENERGIES, size), 0.01)
    flags = rng.choice([0, 1, 2], size, p=[0.98, 0.01, 0.01])
    table = _table(rng, time, energy, _spoil(rng, position, 0.001), flags, 2)
    return Sample(table, [0, US, 40 * US, MS, 2 * MS], [0, US, 5 * US, 40 * US], [0, 500, 1500, 2500, 3000])
