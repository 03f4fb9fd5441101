"""A kiloton of scintillator in a balloon, at about 1 kHz: KamLAND's size and depth, read out like SNO+."""

import argparse
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from bench.halls.balloon import searches

Array = np.ndarray[Any, Any]
US, MS, S, DAY = 10**3, 10**6, 10**9, 86_400
START = 1_651_363_200 * S  # 1 May 2022
RADIUS, TUBES, GATE = 6500, 9400, 420  # mm; all tubes; ns in which light joins the trigger before it
BETA, ALPHA, PROTON, CARBON, MUON, ECHO, FLASHER, NECK, PULSER = range(9)  # what made the trigger
CHECKS = 0x8098_2100_0001_6256  # the cleaning bits in use; see README.md
LATE_CHECKS = 1 << 52 | 1 << 55  # not applied in the first runs, where they are 0


class Run(NamedTuple):
    number: int
    start: int
    length: int
    events: int
    scale: float  # fitted over true energy
    lift: float  # the height of the balloon's centre, in mm
    radon: float  # Hz
    burst: str  # "source", "breakdown" or ""
    burst_events: int
    early: bool
    seed: int
    boost: float


def directions(rng: np.random.Generator, n: int) -> Array:
    v = rng.standard_normal((n, 3), np.float32)
    return v / np.linalg.norm(v, axis=1, keepdims=True)


class Muons:
    """A run's muons. They have their own random numbers, so that later runs can find their carbon-11."""

    def __init__(self, run: Run) -> None:
        rng = self.rng = np.random.default_rng([run.seed, run.number, 1])
        n = rng.poisson(0.34 * run.length / S)
        self.time = rng.uniform(0, run.length, n)
        self.theta, self.phi = np.arccos(-(rng.random(n) ** 0.33)), rng.uniform(-np.pi, np.pi, n)
        sine = np.sin(self.theta)
        self.along = np.stack([sine * np.cos(self.phi), sine * np.sin(self.phi), np.cos(self.theta)], axis=1)
        miss, side = 8500 * np.sqrt(rng.random(n)), np.cross(self.along, directions(rng, n))
        self.middle = side * (miss / np.linalg.norm(side, axis=1))[:, None]
        self.half = np.sqrt(np.maximum(RADIUS**2 - miss**2, 0))  # of the path in scintillator
        showers = (self.half > 0) & (rng.random(n) < 0.3)
        self.shower = np.where(showers, np.minimum(4000 * rng.pareto(1.3, n), 2e6), 0)
        self.energy = 5 + rng.gamma(4, 8, n) + 0.36 * self.half + self.shower
        self.carbon11 = self.products(1100 / DAY, 1764 * S)

    def products(self, hertz: float, life: float) -> tuple[Array, Array, int]:
        """Mostly from showers, and then gathered at one point of the track."""
        rng = self.rng
        at = np.repeat(
            np.arange(len(self.time)), rng.poisson(hertz / 0.2 * (self.half / 2e4 + self.shower / 4300))
        )
        n = len(at)
        step = np.where(
            self.shower[at] > 0, np.sin(self.time[at]) * 0.7 + rng.normal(0, 0.15, n), rng.uniform(-1, 1, n)
        )
        place = self.middle[at] + self.along[at] * (step * self.half[at])[:, None]
        place += directions(rng, n) * rng.exponential(600, (n, 1))
        return self.time[at] + rng.exponential(life, n), place, n


class Balloon:
    """One run's flashes. Positions are in mm from the balloon's centre."""

    def __init__(self, run: Run) -> None:
        self.run, self.rng = run, np.random.default_rng([run.seed, run.number])
        self.parts: list[list[Array]] = []

    def add(self, time: Array, energy: Any, place: Any, kind: int = BETA) -> None:
        keep, n = (time >= 0) & (time < self.run.length), len(time)
        columns = [np.broadcast_to(column, n) for column in (time, np.float32(energy), np.uint8(kind))]
        self.parts.append([c[keep] for c in (*columns, np.broadcast_to(np.float32(place), (n, 3)))])

    def decays(self, hertz: float, where: str = "bulk", n: int | None = None) -> tuple[Array, Array, int]:
        rng = self.rng
        n = rng.poisson(hertz * self.run.length / S) if n is None else n
        if where == "neck":
            place = rng.normal([150, -100, 6400], [330, 330, 450], (n, 3))
        elif where == "plume":  # what sinks from the neck
            place = rng.normal(0, [900, 900, 0], (n, 3)) + np.outer(
                6000 - 12_000 * rng.beta(1, 3, n), [0, 0, 1]
            )
        elif where == "outside":
            place = directions(rng, n) * (RADIUS - rng.exponential(230, (n, 1)))
        else:
            place = (
                directions(rng, n)
                * RADIUS
                * (1 if where == "film" else np.cbrt(rng.random((n, 1), np.float32)))
            )
        return rng.uniform(0, self.run.length, n), place, n

    def capture(self, time: Array, place: Any) -> None:
        """A neutron, on hydrogen or now and then on carbon."""
        rng, n = self.rng, len(time)
        place = place + rng.normal(0, 260, (n, 3))
        escapes = (np.linalg.norm(place, axis=1) > RADIUS - 300) & (rng.random(n) < 0.5)
        energy = np.where(rng.random(n) < 0.01, 4.95, 2.21) * np.where(escapes, rng.uniform(0.1, 1, n), 1)
        self.add(time + rng.exponential(207 * US, n), energy, place)

    def cosmic(self, earlier: list[Run]) -> None:
        rng, run = self.rng, self.run
        muons = self.muons = Muons(run)
        self.add(muons.time, muons.energy, muons.middle, MUON)
        for other in [*earlier, run]:
            time, place, n = Muons(other).carbon11
            self.add(time + (other.start - run.start), 0.95 + 0.96 * rng.beta(2.2, 3, n), place)
        self.capture(*muons.products(0.038, 0)[:2])
        # Boron-12, lithium-8 with boron-8, carbon-10, and lithium-9, whose beta comes with a neutron.
        for daily, life, end in (
            (58, 29 * MS, 13.4),
            (35, 1.2 * S, 14),
            (21, 27.8 * S, 3.6),
            (2.8, 257 * MS, 11),
        ):
            time, place, n = muons.products(daily * run.boost / DAY, life)
            self.add(time, end * rng.beta(2.6, 2.9, n), place)
            if end == 11:
                self.capture(time, place)
        at = np.flatnonzero((muons.half > 0) & (rng.random(len(muons.time)) < 0.004))  # stopped muons
        self.add(
            muons.time[at] + rng.exponential(2100, len(at)), 53 * rng.beta(3, 1.4, len(at)), muons.middle[at]
        )

    def pairs(self) -> None:
        rng, run = self.rng, self.run
        time, place, n = self.decays(60 * run.boost / DAY)  # antineutrinos, a few of them from the Earth
        self.add(
            time, np.where(rng.random(n) < 0.04, rng.uniform(1, 2.5, n), 1 + rng.gamma(3.6, 0.68, n)), place
        )
        self.capture(time, place)
        for where in (
            "bulk",
            "film",
        ):  # carbon-13 (alpha, n): recoiling protons, or a gamma from carbon or oxygen
            time, place, n = self.decays(0.8 * run.boost / DAY, where)
            self.add(time, 0.5 + 3 * rng.beta(2, 2.5, n), place, PROTON)
            self.capture(time, place)
            time, place, n = self.decays(0.12 * run.boost / DAY, where)
            self.add(time, rng.choice([4.5, 6.1], n, p=[0.2, 0.8]), place)
            self.capture(time, place)
        bipo214, bipo212 = (236 * US, 3.27, 0.83), (425, 2.25, 1.07)
        chains = [(0.01, "bulk", bipo214), (run.radon, "plume", bipo214), (0.08, "film", bipo214)]
        chains += [
            (0.15, "neck", bipo214),
            (0.002 * run.boost**0.5, "bulk", bipo212),
            (0.04, "film", bipo212),
        ]
        for hertz, where, (life, end, alpha) in chains:
            time, place, n = self.decays(hertz, where)
            self.add(time, end * (rng.beta(5, 2.2, n) if end > 3 else rng.beta(2, 2.6, n)), place)
            self.add(time + rng.exponential(life, n), alpha + 0.8 * (rng.random(n) < 1e-4), place, ALPHA)
        time, place, n = self.decays(0.0043 * 8)  # krypton-85, by way of rubidium-85m
        self.add(time, 0.03 + 0.143 * rng.beta(1.1, 2.6, n), place)
        self.add(time + rng.exponential(1460, n), 0.46, place + rng.normal(0, 120, (n, 3)))

    def singles(self) -> None:
        rng = self.rng
        for hertz, where, light in (rng.normal(45, 2), "bulk", 0.45), (170, "film", 0.3):  # polonium-210
            time, place, n = self.decays(hertz, where)
            self.add(time, light * (1 if where == "bulk" else rng.uniform(0.4, 1.4, n)), place, ALPHA)
        for hertz, where, end in (12, "bulk", 1.16), (110, "film", 1.16), (8, "bulk", 0.69):  # Bi-210, Kr-85
            time, place, n = self.decays(hertz, where)
            self.add(time, 0.04 + (end - 0.04) * rng.beta(1.3, 2.9, n), place)
        for hertz, where in (75, "outside"), (rng.uniform(6, 14), "neck"), (0.05, "bulk"):  # gammas
            time, place, n = self.decays(hertz, where)
            line = rng.choice([0.61, 1.12, 1.46, 1.76, 2.2, 2.61], n, p=[0.25, 0.12, 0.36, 0.1, 0.03, 0.14])
            line = np.where(rng.random(n) < 4e-4, 3 + rng.exponential(1.3, n), line)
            self.add(time, line * np.where(rng.random(n) < 0.3, 1, rng.uniform(0.08, 1, n)), place)
        time, place, n = self.decays(10 * self.run.boost / DAY)  # solar boron-8
        self.add(time, 14 * rng.beta(1.2, 3, n), place)

    def instrument(self) -> None:
        rng, run = self.rng, self.run
        time, place, n = self.decays(rng.lognormal(0.5, 0.7))  # flashing tubes, which are fitted anywhere
        self.add(time, rng.lognormal(-0.3, 0.9, n), place * 1.2, FLASHER)
        time, _, n = self.decays(0.004)  # trains of static discharge in the neck
        time = np.repeat(time, np.minimum(1 + 4 * rng.pareto(1.1, n), 300).astype(int))
        n = len(time)
        self.add(
            time + rng.exponential(20 * MS, n),
            rng.lognormal(0.3, 0.9, n),
            self.decays(0, "plume", n)[1],
            NECK,
        )
        self.add(np.arange(0, run.length, 200.0 * MS), 0.008, 0, PULSER)
        n, begin = run.burst_events, rng.uniform(0.2, 0.6) * run.length
        if run.burst == "breakdown":  # a tube's base arcs, at 100 kHz
            place = rng.normal([-3900, 2500, -3300], 900, (n, 3))
            self.add(begin + rng.uniform(0, n * 10 * US, n), rng.lognormal(-0.4, 1, n), place, FLASHER)
        self.source = (begin, begin + n / 100 * S) if run.burst == "source" else (0, 0)
        if run.burst == "source":  # americium-beryllium on the axis, 50 neutrons a second
            time, gamma = rng.uniform(self.source[0], self.source[1], n // 2), rng.random(n // 2) < 0.6
            place = np.array([0, 0, -1500])
            self.add(time[gamma], 4.4 + rng.exponential(0.6, gamma.sum()), place)
            self.add(time[~gamma], 0.3 + rng.gamma(2.5, 0.7, (~gamma).sum()), place, PROTON)
            self.capture(time, place)
        time, energy, _, place = (
            np.concatenate([c[p[1] > 0.7] for c, p in zip(cs, self.parts, strict=False)])
            for cs in zip(*self.parts, strict=False)
        )
        at = np.flatnonzero(
            rng.random(len(time)) < (energy - 0.7) / 4
        )  # the tail of the light triggers again
        tail = np.minimum(0.03 + 0.025 * energy[at], 40) * rng.lognormal(0, 0.3, len(at))
        self.add(time[at] + GATE + rng.uniform(20, 80, len(at)), tail, place[at], ECHO)
        for share, life, size in (0.25, 7 * US, 0), (0.12, 180 * US, -1.2):  # afterpulses, and then ringing
            at = np.repeat(np.arange(len(time)), rng.poisson(share * np.sqrt(energy) * (energy > 10)))
            n = len(at)
            self.add(
                time[at] + US + rng.exponential(life, n),
                rng.lognormal(size, 1, n),
                rng.normal(0, 1100, (n, 3)),
                ECHO,
            )

    def triggers(self) -> tuple[Array, Array, Array, Array, Array]:
        """Fills up with carbon-14, and joins flashes that share a gate. The last array says which were joined."""
        rng, run = self.rng, self.run
        n = int(run.events * 1.02) + run.burst_events // 4 - sum(len(part[0]) for part in self.parts)
        time, place, n = self.decays(0, n=n)
        self.add(time, 0.035 + 0.121 * rng.beta(1.1, 2.7, n), place, CARBON)
        joined = [np.concatenate(column) for column in zip(*self.parts, strict=False)]
        self.parts.clear()
        order = np.argsort(joined[0])
        time, energy, kind, place = (column[order] for column in joined)
        first = np.flatnonzero(np.diff(time, prepend=-GATE) >= GATE)
        total = np.add.reduceat(energy, first)
        place = np.add.reduceat(place * energy[:, None], first) / total[:, None]
        piled = np.diff(first, append=len(time)) > 1
        kind = np.where(np.logical_or.reduceat(kind == MUON, first), MUON, kind[first])
        keep = np.ones(len(first), bool)
        keep[
            rng.choice(np.flatnonzero((kind == CARBON) & ~piled), len(first) - run.events, replace=False)
        ] = False
        return time[first][keep], total[keep], kind[keep], place[keep], piled[keep]


def write(run: Run, earlier: list[Run], folder: Path) -> None:
    balloon = Balloon(run)
    balloon.cosmic(earlier)
    balloon.pairs()
    balloon.singles()
    balloon.instrument()
    time, true, kind, place, piled = balloon.triggers()
    rng, n, muon = balloon.rng, len(time), kind == MUON

    def chance(p: Any) -> Array:
        return rng.random(n, np.float32) < p

    def noise() -> Array:
        return rng.standard_normal(n, np.float32)

    # The response: 300 photoelectrons per MeV, fewer at the edge and the top.
    edge = np.minimum(np.linalg.norm(place, axis=1) / RADIUS, 1)
    light = rng.poisson(300 * run.scale * true * (1 - 0.07 * edge**3 - 0.015 * place[:, 2] / RADIUS)).astype(
        np.float32
    )
    tubes, blur = TUBES - rng.integers(150, 420), 1 / np.sqrt(np.clip(light / 300, 0.03, 4))
    nhits = np.round(-tubes * np.expm1(-light / tubes)).astype(np.uint16) + rng.poisson(1.5, n).astype(
        np.uint16
    )
    crosstalk = rng.binomial(nhits, np.where(kind == FLASHER, 0.2, np.where(kind == ECHO, 0.3, 0.012)))
    neck_hits = rng.binomial(
        4, np.where(kind == NECK, 0.7, np.where(muon, 0.5, np.where(place[:, 2] > 6000, 0.06, 0.001)))
    )
    charge = np.round(light * (1 + 0.02 * blur * noise()) * np.where(kind == FLASHER, 2.5, 1))
    energy = light / 300 * (1 + 0.01 * noise())
    place = place + 120 * (blur * np.where(chance(0.004), 5, 1))[:, None] * rng.standard_normal(
        (n, 3), np.float32
    )
    place += [*searches.CENTRE[:2], run.lift]
    itr = (
        np.array([0.3, 0.26, 0.27, 0.3, 0.1, 0.13, 0.15, 0.14, 0.05], np.float32)[kind]
        - 0.07 * piled
        + 0.018 * blur * noise()
    )
    alpha_beta = np.array([-6, 7, 3, -6, 0, 9, 0, 4, 0], np.float32)[kind] + 6 * piled + 2.6 * blur * noise()

    # Tracks are fitted to whatever is bright. The position is then a point of the track.
    bright = nhits > 2500
    theta, phi = (np.where(bright, rng.uniform(low, np.pi, n), -9999) for low in (0, -np.pi))
    order = np.argsort(balloon.muons.time)
    at = order[np.searchsorted(balloon.muons.time[order], time[muon])]
    theta[muon], phi[muon] = (
        angle[at] + rng.normal(0, 0.02, len(at)) for angle in (balloon.muons.theta, balloon.muons.phi)
    )
    lost = muon & chance(0.02)
    theta[lost] = phi[lost] = -9999

    # A vertex fit fails in four ways, and `fit_valid` misses some of them.
    skipped = (nhits < 15) | lost | (~muon & chance(np.where(kind >= ECHO, 0.35, 0.006)))
    diverged, stuck, wild = (~muon & ~skipped & chance(p) for p in (0.003 + 0.02 * edge**8, 0.001, 2e-4))
    energy[wild] *= rng.lognormal(2, 2, wild.sum())
    place[wild] *= rng.uniform(1, 40, (wild.sum(), 1))
    place[stuck], place[diverged], place[skipped] = 0, np.nan, -99999
    energy[diverged & chance(0.5)], energy[skipped | (muon & chance(0.6))] = np.nan, -99999
    itr[skipped], itr[diverged], alpha_beta[skipped], alpha_beta[diverged | chance(0.005)] = (
        -1,
        np.nan,
        -99999,
        np.nan,
    )
    valid = ~(skipped | muon | stuck | ((diverged | wild) & chance(0.97)))

    applied = CHECKS & ~LATE_CHECKS if run.early else CHECKS
    flagged = np.full(n, applied, np.uint64)
    flasher, crowded = kind == FLASHER, np.append(np.zeros(40, bool), time[40:] - time[:-40] < MS)
    fails = {
        1: chance(1e-4),
        2: chance(np.where(flasher, 0.5, 0.001)),
        4: chance(np.where(flasher, 0.93, 5e-4)),
    }
    fails |= {6: chance(np.where(flasher, 0.6, 2e-4)), 9: neck_hits >= 2, 13: chance(3e-4), 14: nhits < 20}
    fails |= {16: np.diff(time, prepend=-MS) < 3 * US, 40: chance(np.where(kind == ECHO, 0.6, 0.002))}
    fails |= {45: chance(np.where(kind >= ECHO, 0.4, 0.004)), 51: time % (600 * S) > 598 * S}
    fails |= {52: chance(np.where(piled, 0.6, 0.003)), 55: crowded}
    for bit, failed in fails.items():
        flagged[failed] &= ~np.uint64(1 << bit)
    word = 1 + 2 * (nhits > 20) + 4 * (nhits > 60) + 8 * (nhits * itr > 18) + 0x40 * (charge > 450)
    word = np.where(kind == PULSER, 0x400, word) + 0x8000 * (
        (time >= balloon.source[0]) & (time < balloon.source[1])
    )

    floats = {
        "energy": energy,
        "x": place[:, 0],
        "y": place[:, 1],
        "z": place[:, 2],
        "itr": itr,
        "alpha_beta": alpha_beta,
    }
    small = {
        "nhits": nhits,
        "nhits_cleaned": (nhits - crosstalk).astype(np.uint16),
        "neck_hits": neck_hits.astype(np.uint8),
    }
    small |= {"dc_applied": np.full(n, applied, np.uint64), "dc_flagged": flagged, "fit_valid": valid}
    small |= {
        "trig_word": np.where(chance(2e-4), 0, word).astype(np.int32),
        "q_total": charge.astype(np.float32),
    }
    small |= {"trk_theta": theta.astype(np.float32), "trk_phi": phi.astype(np.float32)}
    table = pa.table(
        {"run": np.full(n, run.number, np.uint32), "event": np.arange(1, n + 1, dtype=np.uint64)}
        | {"time": run.start + time.astype(np.int64) // 20 * 20}  # a 50 MHz clock
        | {name: column.astype(np.float32) for name, column in floats.items()}
        | small
    )
    coding = dict.fromkeys(["event", "time"], "DELTA_BINARY_PACKED") | dict.fromkeys(
        floats, "BYTE_STREAM_SPLIT"
    )
    path = folder / f"run{run.number}.parquet"
    pq.write_table(table, path, compression="zstd", use_dictionary=["run", *small], column_encoding=coding)


def plan(events: int, seed: int, boost: float = 1) -> list[Run]:
    """Runs of about an hour (at least six, so shorter in a small sample). Some end early, and numbers are skipped."""
    rng = np.random.default_rng(seed)
    count = max(6, round(events / 3.3e6))
    share = np.cumsum(np.where(rng.random(count) < 0.15, rng.uniform(0.25, 0.7, count), 1))
    sizes = np.diff(np.round(share / share[-1] * events).astype(int), prepend=0)
    each = max(1, count // 100)
    bursts = dict(
        zip(rng.choice(count, 2 * each, replace=False), ["source", "breakdown"] * each, strict=False)
    )
    runs, start, number, leak = [], START, 300_000, None
    for i, size in enumerate(sizes.tolist()):
        burst = bursts.get(i, "")
        extra = {"": 0, "source": min(12_000, size // 200), "breakdown": min(300_000, size // 12)}[burst]
        length = int((size - extra) / rng.uniform(920, 1080) * 1000) * MS
        if i % 700 == min(count // 2, 300):  # air leaks in about once a month
            leak = start
        radon = 0.005 + (0 if leak is None else 0.9 * np.exp((leak - start) / (5.5 * DAY * S))) * rng.uniform(
            0.8, 1.2
        )
        # The light fades, jumps when more fluor is added, and wanders.
        scale = (
            1 - 0.07 * i / count + 0.11 * (i >= count * 2 // 3) + 0.01 * np.sin(i / 4) + rng.normal(0, 0.004)
        )
        lift = searches.CENTRE[2] + 35 * np.sin(i / 9) + rng.normal(0, 3)
        runs.append(
            Run(number, start, length, size, scale, lift, radon, burst, extra, i < count // 3, seed, boost)
        )
        start += length + int(rng.choice([0, 3, 240, 21_600], p=[0.6, 0.2, 0.15, 0.05])) * S
        number += int(rng.choice([1, 2, 7], p=[0.8, 0.15, 0.05]))
    return runs


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", type=Path)
    parser.add_argument("--events", type=float, default=1e8)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument(
        "--boost", type=float, default=1, help="multiplies the rare signals, for checks at small size"
    )
    args = parser.parse_args()
    args.data.mkdir(parents=True, exist_ok=True)
    if any(args.data.glob("run*.parquet")):
        parser.error("DATA already holds runs")
    runs = plan(int(args.events), args.seed, args.boost)
    with ProcessPoolExecutor(args.jobs) as workers:
        list(
            workers.map(
                write, runs, [runs[max(i - 6, 0) : i] for i in range(len(runs))], [args.data] * len(runs)
            )
        )
    searches.write(args.data, args.seed, runs)
