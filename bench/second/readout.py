"""The columns that the experiment records of its runs."""

import math
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import numpy as np

from bench.second.detector import Detector, Dice
from bench.second.physics import BURST_RATE, DAY, Array, Cause, Physics

Columns = dict[str, Array]

# The value of `trigger` for each Cause.
TRIGGER_WORDS = (0x01, 0x01, 0x01, 0x10, 0x31, 0x51, 0xB1)
TRIGGER_CODES = (1, 1, 1, 20, 21, 22, 23)

_FIRST_RUN = 31_200
_START_NS = 1_741_000_000 * 10**9
_MEAN_BURST_SECONDS = 5.2
_THREADS = 8


@dataclass(frozen=True)
class History:
    columns: Columns  # In event order.
    runs: dict[int, slice]

    def __len__(self) -> int:
        return len(self.columns["time"])


def record(detector: Detector, entries: int) -> History:
    """As many runs as hold about `entries` events."""
    bursts = detector.bursts_a_day / DAY * _MEAN_BURST_SECONDS * BURST_RATE
    hot_spots = sum(spot.rate for spot in detector.hot_spots) * 2 / 3
    seconds = entries / (detector.rate + 2 * detector.radon_rate + detector.muon_rate + hot_spots + bursts)
    count = math.ceil(seconds / detector.run_seconds)
    length = math.ceil(seconds / count)
    dice = Dice(detector.seed, 1)
    starts = np.cumsum([length + dice.pick(0, dice.whole(1, 300)) for _ in range(count)]).tolist()
    with ThreadPoolExecutor(_THREADS) as pool:
        runs = list(pool.map(lambda start: _run(detector, start, length), starts))
    ends = np.cumsum([0] + [len(run["time"]) for run in runs]).tolist()
    return History(
        {name: np.concatenate([run.pop(name) for run in runs]) for name in list(runs[0])},
        {_FIRST_RUN + place: slice(ends[place], ends[place + 1]) for place in range(count)},
    )


def _run(detector: Detector, start: int, seconds: int) -> Columns:
    rng = np.random.default_rng([detector.seed, 2, start])
    parts = list(Physics(detector, rng, start, seconds).deposits())
    time = np.concatenate([part.time for part in parts])
    order = np.argsort(time, kind="stable")[: np.count_nonzero(time < seconds)]

    def merged(arrays: list[Array], dtype: str) -> Array:
        return np.concatenate(arrays, dtype=dtype, casting="unsafe").take(order, axis=0)

    cause = merged([np.broadcast_to(part.cause, len(part.time)) for part in parts], "uint8")
    energy = merged([part.energy for part in parts], "float32")
    place = merged([part.place for part in parts], "float32")
    ticks = (time[order] * (1e9 / detector.tick_ns)).astype(np.int64)
    columns = {"time": _START_NS + start * 10**9 + ticks * detector.tick_ns}
    columns |= _measure(detector, rng, cause, energy, place)
    if not detector.modules:
        none = np.zeros(3, np.float32)
        directions = [
            np.broadcast_to(none if p.direction is None else p.direction, p.place.shape) for p in parts
        ]
        columns |= _split(merged(directions, "float32"), ("track_u", "track_v", "track_w"), "float32")
    return columns


def _measure(
    detector: Detector, rng: np.random.Generator, cause: Array, energy: Array, place: Array
) -> Columns:
    count = len(cause)
    muon = cause >= Cause.POOL_MUON
    columns = {name: np.zeros(count, kind) for name, kind in detector.flag_types.items()}
    columns[detector.flags[0].column][cause == Cause.FLASH] |= detector.flags[0].mask
    failed = rng.random(count, np.float32) < detector.failed_fits
    for flag in detector.flags:
        rows = rng.integers(count, size=rng.binomial(count, flag.share))
        columns[flag.column][rows] |= flag.mask
        if flag.damage == "low energy":
            energy[rows] *= 0.1
        elif flag.damage == "no fit":
            failed[rows] = True
    failed &= ~muon

    def noise() -> Array:
        return rng.standard_normal(count, np.float32)

    root = np.sqrt(np.maximum(energy, 0.05))
    energy = np.maximum(energy + detector.resolution * root * noise(), 0)
    hits = np.maximum(energy + 0.02 * root * noise(), 0) * detector.hits_per_mev
    columns["n_hits"] = np.minimum(hits, min(np.iinfo(detector.hit_type).max, 1e9)).astype(detector.hit_type)
    columns["tail_ratio"] = (0.2 + 0.12 * (cause == Cause.ALPHA) + 0.025 / root * noise()).astype(np.float32)
    columns["trigger"] = np.array(TRIGGER_WORDS if detector.trigger_bits else TRIGGER_CODES, np.uint8)[cause]
    if detector.has_energy:
        columns["energy"] = np.where(failed, np.nan, energy).astype(detector.real_type)
    if detector.modules:  # They are slices of the volume.
        slices = (place[:, 0] / detector.radius + 1) / 2 * detector.modules
        return columns | {"module_id": np.clip(slices, 0, detector.modules - 1).astype(np.int16)}
    place = place + (detector.blur / root)[:, None] * rng.standard_normal((count, 3), np.float32)
    place[failed | (cause == Cause.POOL_MUON)] = np.nan
    return columns | _split(place, ("x", "y", "z"), detector.real_type)


def _split(vectors: Array, names: tuple[str, str, str], dtype: str) -> Columns:
    return {name: vectors[:, axis].astype(dtype) for axis, name in enumerate(names)}
