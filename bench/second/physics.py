"""What happens in a detector during one run, before it is measured."""

from collections.abc import Iterator
from dataclasses import dataclass
from enum import IntEnum
from typing import Any

import numpy as np
from numpy.typing import NDArray

from bench.second.detector import Detector

Array = NDArray[Any]
DAY = 86_400
BURST_RATE = 100_000


class Cause(IntEnum):
    ELECTRON = 0
    ALPHA = 1
    FLASH = 2  # One that is recognised as such.
    POOL_MUON = 3
    GOOD_TRACK = 4
    BAD_TRACK = 5
    SHOWER = 6


@dataclass(frozen=True)
class Deposits:
    time: Array  # Seconds from the start of the run.
    energy: Array
    place: Array  # Three columns. For a muon, the middle of its track.
    cause: Array | Cause = Cause.ELECTRON
    direction: Array | None = None


class Physics:
    def __init__(self, detector: Detector, rng: np.random.Generator, start: float, seconds: float) -> None:
        self._detector = detector
        self._rng = rng
        self._start = start
        self._seconds = seconds

    def deposits(self) -> Iterator[Deposits]:
        yield from self._singles()
        yield from self._decay_chains()
        reactor = self._times(83 / DAY)
        yield from self._with_neutron(
            reactor, 1 + 9 * self._rng.beta(2.5, 5, len(reactor)), self._bulk(reactor)
        )
        yield from self._muons()
        yield from self._hot_spots()
        yield from self._bursts()

    def _singles(self) -> Iterator[Deposits]:
        detector, rng = self._detector, self._rng
        time = self._times(detector.rate * (1 - detector.radioactive))
        yield Deposits(time, 0.08 + 0.62 * rng.beta(1, 4, len(time)), self._bulk(time))
        time = self._times(detector.rate * detector.radioactive)
        lines = rng.choice(
            [0, 1.12, 1.46, 1.76, 2.2, 2.61], len(time), p=[0.75, 0.05, 0.12, 0.03, 0.01, 0.04]
        )
        energy = np.where(lines > 0, lines, 0.7 + 1.9 * rng.beta(1, 2.5, len(time)))
        depth = np.minimum(rng.exponential(detector.wall_depth, len(time)), 1)
        at_wall = self._directions(len(time)) * (detector.radius * (1 - depth))[:, None]
        yield Deposits(time, energy, np.where(rng.random((len(time), 1)) < 0.04, self._bulk(time), at_wall))

    def _decay_chains(self) -> Iterator[Deposits]:
        detector, rng = self._detector, self._rng
        season = np.sin(2 * np.pi * self._start / (120 * DAY) + detector.seed % 7)
        radon = min(100, detector.radon_rate * 2**season)
        for rate, endpoint, lifetime, energy, cause in (
            (radon, 3.27, 237e-6, 0.87, Cause.ALPHA),  # Bi-Po 214
            (radon / 20, 2.25, 0.43e-6, 1.08, Cause.ALPHA),  # Bi-Po 212
            (0.05, 0.4, detector.isomer_lifetime, 0.3, Cause.ELECTRON),
        ):
            time = self._times(rate)
            place = self._bulk(time)
            yield Deposits(time, endpoint * rng.beta(4, 2.5, len(time)), place)
            yield Deposits(
                time + rng.exponential(lifetime, len(time)), np.full(len(time), energy), place, cause
            )

    def _muons(self) -> Iterator[Deposits]:
        detector, rng = self._detector, self._rng
        time = self._times(detector.muon_rate)
        shares = [0.3, detector.bad_tracks, detector.shower_share]
        causes = [Cause.POOL_MUON, Cause.BAD_TRACK, Cause.SHOWER, Cause.GOOD_TRACK]
        cause = rng.choice(causes, len(time), p=[*shares, 1 - sum(shares)])
        middle, direction, half = self._tracks(len(time))
        shower, inside = cause == Cause.SHOWER, cause != Cause.POOL_MUON
        energy = 0.4 * half + shower * 3000 * (1 + rng.pareto(1.5, len(time)))
        yield Deposits(
            time, np.where(inside, energy, rng.exponential(0.5, len(time))), middle, cause, direction
        )

        many = np.minimum(10 * (1 + rng.pareto(1.2, len(time))), 600).astype(int)
        neutrons = np.where(
            shower, many, inside * (rng.random(len(time)) < 0.05) * rng.geometric(0.5, len(time))
        )
        vertex = middle + direction * (half * rng.uniform(-1, 1, len(time)))[:, None]

        def products(counts: Array, lifetime: float) -> tuple[Array, Array]:
            parent = np.repeat(np.arange(len(time)), counts)
            delay = rng.exponential(lifetime, len(parent))
            return time[parent] + delay, self._around(vertex[parent], 600 * detector.scale)

        when, place = products(neutrons, detector.capture_time)
        yield Deposits(when, self._captures(len(when)), place)
        when, place = products(rng.poisson(0.015 * neutrons), 0.029)  # B-12
        yield Deposits(when, 13.4 * rng.beta(2.5, 2.7, len(when)), place)
        when, place = products(rng.poisson(0.0006 * neutrons), 0.257)  # Li-9
        yield from self._with_neutron(when, 11 * rng.beta(2.5, 3, len(when)), place)

    def _hot_spots(self) -> Iterator[Deposits]:
        for spot in self._detector.hot_spots:
            time = self._times(spot.rate * self._rng.random() ** 0.5)
            yield Deposits(
                time,
                0.1 + self._rng.exponential(spot.mean_energy, len(time)),
                np.tile(spot.place, (len(time), 1)),
                np.where(self._rng.random(len(time)) < spot.flagged, Cause.FLASH, Cause.ELECTRON),
            )

    def _bursts(self) -> Iterator[Deposits]:
        rng = self._rng
        for start in self._times(self._detector.bursts_a_day / DAY):
            seconds = 0.1 * 300 ** rng.random()
            time = start + seconds * rng.random(int(seconds * BURST_RATE))
            middle, direction, half = self._tracks(1)
            if rng.random() < 0.5:  # A calibration source. Some of its gamma rays partly escape.
                lines = ([0.66], [1.02], [2.5], [2.22, 4.44])[rng.integers(4)]
                energy = rng.choice(lines, len(time)) * np.minimum(1, 4 * rng.random(len(time)))
                place = np.tile(middle, (len(time), 1))
            else:
                energy = np.where(
                    rng.random(len(time)) < 0.2, self._captures(len(time)), rng.exponential(1.5, len(time))
                )
                place = middle + direction * half * rng.uniform(-1, 1, (len(time), 1))
            yield Deposits(time, energy, self._around(place, 200 * self._detector.scale))

    def _with_neutron(self, time: Array, energy: Array, place: Array) -> Iterator[Deposits]:
        yield Deposits(time, energy, place)
        capture = time + self._rng.exponential(self._detector.capture_time, len(time))
        yield Deposits(capture, self._captures(len(time)), self._around(place, 200 * self._detector.scale))

    def _captures(self, count: int) -> Array:
        shares = [0.16, 0, 0.84] if self._detector.gadolinium else [0.99, 0.01, 0]
        return self._rng.choice([2.22, 4.95, 8.0], count, p=shares)

    def _tracks(self, count: int) -> tuple[Array, Array, Array]:
        """The middles, directions and half lengths of chords that mostly point down."""
        direction = self._directions(count) - [0, 0, 1.2]
        direction /= np.linalg.norm(direction, axis=1, keepdims=True)
        sideways = np.cross(direction, self._directions(count))
        miss = self._detector.radius * np.sqrt(self._rng.random(count))
        middle = sideways * (miss / np.linalg.norm(sideways, axis=1))[:, None]
        return middle, direction, np.sqrt(self._detector.radius**2 - miss**2)

    def _times(self, rate: float) -> Array:
        return np.sort(self._rng.uniform(0, self._seconds, self._rng.poisson(rate * self._seconds)))

    def _directions(self, count: int) -> Array:
        vectors = self._rng.standard_normal((count, 3), np.float32)
        return np.asarray(vectors / np.linalg.norm(vectors, axis=1, keepdims=True))

    def _bulk(self, time: Array) -> Array:
        radii = self._detector.radius * np.cbrt(self._rng.random((len(time), 1), np.float32))
        return np.asarray(self._directions(len(time)) * radii)

    def _around(self, place: Array, width: float) -> Array:
        return np.asarray(place + self._rng.normal(0, width, place.shape))
