"""The events of a new fixture. The fixture keeps a copy of them, so its test does not depend on this file."""

import numpy as np
import pyarrow as pa

SECOND = 10**9
EPOCH = 1_767_225_600 * SECOND
RUN_LENGTH = 20 * SECOND


def start_of(run):
    return EPOCH + run * RUN_LENGTH


def records(run, count):
    """Every 40th is missing, and the one after it is empty."""
    return pa.array(
        [None if event % 40 == 0 else b"%d/%d;" % (run, event) * (event % 40 > 1) for event in range(count)],
        pa.binary(),
    )


def detector_run(run, count):
    """Background at 1 kHz with a few pairs and muons, so that a segment gets both bands and every skim."""
    rng = np.random.default_rng(run)
    gaps = rng.exponential(1000, count).astype(np.int64) * 1000
    energy = np.where(rng.random(count) < 0.06, rng.uniform(0.7, 8, count), rng.uniform(0.1, 0.69, count))
    position = rng.integers(-1200, 1200, (3, count)) * 10.0
    for prompt in range(50, count - 1, 200):
        gaps[prompt + 1] = rng.integers(0, 900_000)
        energy[prompt : prompt + 2] = 4, 2.2
        position[:, prompt + 1] = position[:, prompt] + rng.uniform(-1300, 1300, 3)
    energy[7::500] = position[:, 9::500] = np.nan
    return pa.table(
        {
            "time": start_of(run) + np.cumsum(gaps),
            "run": np.full(count, run, np.uint32),
            "event": np.arange(count, dtype=np.uint64),
            "energy": energy.round(2).astype(np.float32),
            **dict(zip("xyz", position.astype(np.float32), strict=True)),
            "flags": (rng.random(count) < 0.005).astype(np.uint32),
            "raw": records(run, count),
        }
    )


def with_burst(table, first, end):
    """These rows come twenty times as fast."""
    times = table["time"].to_numpy()
    gaps = np.diff(times, prepend=times[0])
    gaps[first:end] //= 20
    return table.set_column(0, "time", pa.array(times[0] + np.cumsum(gaps)))


def in_modules(table, first, end):
    """Four modules in place of the positions, and no records. Module 3 is off during these rows."""
    modules = np.random.default_rng(0).integers(0, 4, len(table), np.uint8)
    modules[first:end] %= 3
    modules[51::200] = modules[50::200]
    return table.drop_columns([*"xyz", "raw"]).append_column("module", pa.array(modules))


def recalibrated(table, gain):
    """Other energies, and without the first three events."""
    energy = pa.array(table["energy"].to_numpy() * np.float32(gain))
    return table.set_column(table.column_names.index("energy"), "energy", energy)[3:]


def every_type(count=200):
    """A run before 1970 without energies, with each type from its least value to its greatest."""
    rng = np.random.default_rng(0)
    columns = {
        "time": np.sort(rng.integers(-(10**6), -1, count)) // 1000 * 1000,
        "run": np.full(count, 2**32 - 1, np.uint32),
        "event": np.arange(count, dtype=np.uint64) * np.uint64(2**56),
        "a_bool": rng.random(count) < 0.5,
    }
    for name in ["int8", "int16", "int32", "int64", "uint8", "uint16", "uint32", "uint64"]:
        limits = np.iinfo(name)
        values = rng.integers(limits.min, limits.max, count, name, endpoint=True)
        values[:2] = limits.min, limits.max
        columns[f"a_{name}"] = values
    for name in ["float32", "float64"]:
        values = rng.normal(size=count).astype(name)
        values[:4] = np.nan, np.inf, -np.inf, np.finfo(name).smallest_subnormal
        columns[f"a_{name}"] = values
    return pa.table(columns | {"raw": [rng.bytes(9000 if row == 5 else row % 9) for row in range(count)]})
