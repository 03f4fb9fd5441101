"""A hall like Daya Bay's: four gadolinium modules (1-4) in a water pool (5 inner, 6 outer), at 1 kHz in all."""

import argparse
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from bench.halls.modules import searches

Array = np.ndarray[Any, Any]
US, MS, S = 10**3, 10**6, 10**9
START = 1_709_280_000 * S  # 1 March 2024
LIGHT, HEAVY, FLASHER, PERIODIC = range(4)  # what made the trigger; HEAVY is an alpha or a recoil
GAIN = np.array([0, 168.0, 171.5, 163.2, 174.1, 0, 0])  # photoelectrons per MeV, by module


class Run(NamedTuple):
    number: int
    start: int
    events: int
    burst: str  # "source", "discharge" or ""
    burst_events: int
    seed: int


class Hall:
    """One run's triggers. Positions are in mm from the centre of the event's own module."""

    def __init__(self, run: Run) -> None:
        self.rng = np.random.default_rng([run.seed, run.number])
        self.length = (run.events - run.burst_events) * MS
        self.parts: list[list[Array]] = []

    def add(self, time: Array, module: Any, energy: Any, place: Any, kind: int = LIGHT) -> None:
        keep, n = time < self.length, len(time)
        columns = [np.broadcast_to(column, n) for column in (time, np.uint8(module), energy, np.uint8(kind))]
        self.parts.append([c[keep] for c in (*columns, np.broadcast_to(np.float32(place), (n, 3)))])

    def spread(self, n: int, size: float = 2000, power: float = 0.5) -> Array:
        """Points in a cylinder. A power below 0.5 crowds them towards the wall."""
        rho, phi = size * self.rng.random(n) ** power, self.rng.uniform(0, 2 * np.pi, n)
        return np.stack([rho * np.cos(phi), rho * np.sin(phi), self.rng.uniform(-size, size, n)], axis=1)

    def decays(self, hertz: float, size: float = 2000) -> tuple[Array, Array, Array, int]:
        n = self.rng.poisson(hertz * self.length / S)
        return self.rng.uniform(0, self.length, n), self.rng.integers(1, 5, n), self.spread(n, size), n

    def capture(self, time: Array, module: Array, place: Array) -> None:
        """A neutron: on gadolinium within the 1.55 m vessel, and on hydrogen outside it or by chance."""
        rng, n = self.rng, len(time)
        place = place + rng.normal(0, 90, (n, 3))
        inside = np.maximum(np.hypot(place[:, 0], place[:, 1]), abs(place[:, 2])) < 1550
        energy = np.where(inside & (rng.random(n) < 0.84), rng.choice([7.94, 8.54], n, p=[0.82, 0.18]), 2.3)
        energy *= np.where(rng.random(n) < 0.15, rng.uniform(0.3, 1, n), 1)  # escaping gammas
        self.add(time + US + rng.exponential(np.where(inside, 28 * US, 216 * US)), module, energy, place)

    def muons(self) -> None:
        rng = self.rng
        time, module, place, n = self.decays(rng.normal(190, 2))
        through = rng.random(n) < 0.33
        for pool, seen in (5, through | (rng.random(n) < 0.7)), (6, rng.random(n) < 0.88):
            self.add(
                time[seen] + rng.uniform(0, 120, seen.sum()), pool, rng.gamma(2.5, 18, seen.sum()) + 4, np.nan
            )
        fast = ~through & (rng.random(n) < 2e-4)  # a neutron from the water or rock
        self.add(time[fast] + 100, module[fast], 0.7 * 200 ** rng.random(fast.sum()), place[fast], HEAVY)
        self.capture(time[fast], module[fast], place[fast])
        time, module, place, n = time[through], module[through], place[through], through.sum()
        shower = np.where(rng.random(n) < 0.04, np.minimum(500 * rng.pareto(1.5, n), 5e4), 0)
        self.add(time + rng.uniform(0, 120, n), module, 15 + 850 * rng.beta(1.3, 1.1, n) + shower, place)
        at = np.repeat(np.arange(n), rng.poisson(0.5, n))  # ringing in the electronics
        self.add(
            time[at] + US + rng.exponential(3 * US, len(at)),
            module[at],
            rng.gamma(1, 2, len(at)) + 0.4,
            np.nan,
        )
        at = np.flatnonzero(rng.random(n) < 0.004)  # stopped muons
        self.add(
            time[at] + US + rng.exponential(2200, len(at)),
            module[at],
            53 * rng.beta(3, 1.4, len(at)),
            place[at],
        )
        # Spallation: neutrons, boron-12, and lithium-9, whose beta comes with a neutron.
        for share, life, end in (1, 0, 0), (0.015, 29 * MS, 13.4), (3e-4, 257 * MS, 11):
            at = np.repeat(np.arange(n), rng.poisson(share * (0.01 + 5e-4 * shower)))
            when = time[at] + rng.exponential(life, len(at))
            where = np.clip(place[at] + rng.normal(0, 500, (len(at), 3)), -2000, 2000)
            if end:
                self.add(when, module[at], end * rng.beta(2.6, 2.9, len(at)), where)
            if end != 13.4:
                self.capture(when, module[at], where)

    def fill(self, run: Run) -> None:
        rng = self.rng
        self.muons()
        time, module, place, n = self.decays(0.075)  # antineutrinos, at a near hall's true rate
        self.add(time, module, 1 + rng.gamma(3.6, 0.8, n), place)
        self.capture(time, module, place)
        # Bi-Po 214, Bi-Po 212, and Rn-219 to Po-215, with quenched alphas. Radon differs from run to run.
        chains = (
            (rng.uniform(0.2, 0.9), 237 * US, 3.2, 0.95),
            (0.03, 431, 2.2, 1.25),
            (0.15, 2570 * US, 0, 0.9),
        )
        for hertz, life, end, alpha in chains:
            time, module, place, n = self.decays(hertz, 1550)
            self.add(time, module, end * rng.beta(4, 2, n) if end else 0.8, place, LIGHT if end else HEAVY)
            self.add(time + US + rng.exponential(life, n), module, alpha, place, HEAVY)
        time, module, place, n = self.decays(25, 1550)  # lone alphas
        self.add(time, module, rng.uniform(0.45, 0.75, n), place, HEAVY)
        time, _, place, n = self.decays(rng.uniform(25, 60))  # flashing tubes, most of them in module 3
        self.add(time, rng.choice([1, 2, 3, 3, 3, 4], n), 0.4 + rng.lognormal(0.6, 1.1, n), place, FLASHER)
        time, _, _, n = self.decays(40)  # noise in the pools
        self.add(time, rng.integers(5, 7, n), 5 + rng.exponential(2.5, n), np.nan)
        time = np.arange(0, self.length, 100.0 * MS)
        self.add(time, np.arange(len(time)) % 4 + 1, rng.exponential(0.01, len(time)), np.nan, PERIODIC)
        n = run.burst_events  # at 100 kHz
        time = rng.uniform(0.2, 0.7) * self.length + rng.uniform(0, n * 10 * US, n)
        if run.burst == "source":  # cobalt-60 with a weak neutron source, on the axis of module 2
            self.add(time, 2, 2.5 * np.where(rng.random(n) < 0.2, rng.uniform(0.2, 1, n), 1), [0, 0, 600])
            self.capture(time[::100], np.full(len(time[::100]), 2), np.array([0, 0, 600]))
        if run.burst == "discharge":
            self.add(time, 3, 0.4 + rng.lognormal(1.2, 0.9, n), [1700, -600, -900], FLASHER)
        n = run.events - sum(len(part[0]) for part in self.parts)  # gammas from the walls make up the rest
        line = rng.choice([0.61, 1.12, 1.46, 1.76, 2.61, 4.5], n, p=[0.46, 0.2, 0.21, 0.06, 0.0695, 0.0005])
        energy = np.where(rng.random(n) < 0.25, line, 0.4 + (line - 0.4) * rng.random(n) ** 2)
        energy = np.where(rng.random(n) < 2e-5, rng.uniform(6, 10, n), energy)  # captures on steel
        self.add(rng.uniform(0, self.length, n), rng.integers(1, 5, n), energy, self.spread(n, power=0.15))


def write(run: Run, folder: Path) -> None:
    hall = Hall(run)
    hall.fill(run)
    joined = [np.concatenate(column) for column in zip(*hall.parts, strict=False)]
    order = np.argsort(joined[0])
    time, module, true, kind, place = (column[order] for column in joined)
    rng, n, pool, flasher = (
        hall.rng,
        len(time),
        module > 4,
        kind == FLASHER,
    )  # in a pool, `true` is the tubes hit
    blur = 1 / np.sqrt(np.clip(true, 0.3, 30))
    energy = abs(true * (1 + 0.085 * blur * rng.normal(size=n)))
    gain = (
        GAIN[module] * rng.normal(1, 0.005) * (1 + 2e-8 * np.nan_to_num(place[:, 0] ** 2 + place[:, 1] ** 2))
    )
    place = place + 130 * blur[:, None] * rng.normal(size=(n, 3))
    place[rng.random(n) < np.where(flasher, 0.2, 0.004)] = np.nan  # failed fits
    nhit = np.where(pool, np.minimum(true, 160), rng.binomial(192, 1 - np.exp(-0.7 * energy))).astype(
        np.int16
    )
    psd = np.array([0.2, 0.29, 0.4, np.nan])[kind] + 0.022 * blur * rng.normal(size=n)
    floats = {"energy": energy, "x": place[:, 0], "y": place[:, 1], "z": place[:, 2]}
    floats["psd"] = np.where(rng.random(n) < 0.01, np.nan, psd)  # the share of late light
    floats["max_q"] = np.where(
        flasher, rng.beta(9, 7, n), rng.lognormal(-2.6, 0.45, n)
    )  # that of the hottest tube
    floats["quadrant"] = rng.lognormal(
        np.where(flasher, 0.1, -1.1), 0.28
    )  # light opposite it, over light beside it
    trigger = (nhit > np.where(pool, 5, 45)) + 2 * (~pool & (energy > 0.45))  # bits: tubes, charge, periodic
    table = pa.table(
        {"run": np.full(n, run.number, np.uint32), "event": np.arange(1, n + 1, dtype=np.uint64)}
        | {
            "time": run.start + time.astype(np.int64) // 25 * 25,
            "module": module,
        }  # a 40 MHz clock, so some ties
        | {"trigger": np.where(kind == PERIODIC, 4, trigger).astype(np.uint16), "nhit": nhit}
        | {"charge": np.where(pool, true * rng.lognormal(1, 0.5, n), energy * gain)}
        | {name: np.where(pool, np.nan, column).astype(np.float32) for name, column in floats.items()}
    )
    coding = dict.fromkeys(["event", "time"], "DELTA_BINARY_PACKED")
    coding |= dict.fromkeys(["charge", *floats], "BYTE_STREAM_SPLIT")
    path, small = folder / f"run{run.number}.parquet", ["run", "module", "trigger", "nhit"]
    pq.write_table(table, path, compression="zstd", use_dictionary=small, column_encoding=coding)


def plan(events: int, seed: int) -> list[Run]:
    """Runs of about an hour (at least six, so shorter in a small sample), with gaps of 20 ms to 9 hours."""
    rng = np.random.default_rng(seed)
    count = max(6, round(events / 3.6e6))
    share = np.cumsum(rng.uniform(0.8, 1.2, count))
    sizes = np.diff(np.round(share / share[-1] * events).astype(int), prepend=0)
    bursts = dict(zip(rng.choice(count, 2, replace=False), ["source", "discharge"], strict=False))
    runs, start = [], START
    for i, size in enumerate(sizes.tolist()):
        burst_events = min(300_000, events // 100) if i in bursts else 0
        runs.append(Run(21000 + i, start, size, bursts.get(i, ""), burst_events, seed))
        start += (
            size - burst_events + int(rng.choice([20, 40_000, 300_000, 32_400_000], p=[0.3, 0.3, 0.3, 0.1]))
        ) * MS
    return runs


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", type=Path)
    parser.add_argument("--events", type=float, default=1e8)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=4)
    args = parser.parse_args()
    args.data.mkdir(parents=True, exist_ok=True)
    if any(args.data.glob("run*.parquet")):
        parser.error("DATA already holds runs")
    runs = plan(int(args.events), args.seed)
    with ProcessPoolExecutor(args.jobs) as workers:
        list(workers.map(write, runs, [args.data] * len(runs)))
    searches.write(
        args.data, args.seed, [run.number for run in runs], [run.number for run in runs if not run.burst]
    )
