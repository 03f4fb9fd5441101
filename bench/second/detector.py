"""The description of a detector, drawn from a seed. Units are mm, seconds and MeV."""

import math
from dataclasses import dataclass
from typing import Self, TypeVar

import numpy as np

T = TypeVar("T")


class Dice:
    def __init__(self, *seed: int) -> None:
        self._rng = np.random.default_rng(seed)

    def between(self, low: float, high: float) -> float:
        return float(self._rng.uniform(low, high))

    def spread(self, low: float, high: float) -> float:
        """Uniform in the logarithm."""
        return math.exp(self.between(math.log(low), math.log(high)))

    def whole(self, low: int, high: int) -> int:
        return int(self._rng.integers(low, high, endpoint=True))

    def chance(self, probability: float) -> bool:
        return self.between(0, 1) < probability

    def pick(self, *options: T) -> T:
        return options[self.whole(0, len(options) - 1)]

    def shuffled(self, items: list[T]) -> list[T]:
        return [items[place] for place in self._rng.permutation(len(items))]


@dataclass(frozen=True)
class Flag:
    column: str
    mask: int
    share: float
    damage: str  # What it does to an event: "none", "low energy" or "no fit".
    rejected: bool  # Whether analysts cut it.


@dataclass(frozen=True)
class HotSpot:
    place: tuple[float, float, float]
    rate: float
    mean_energy: float
    flagged: float  # The share of its events that get the detector's first flag.


@dataclass(frozen=True)
class Detector:
    seed: int
    radius: float
    modules: int  # If there are any, events have no positions.
    rate: float
    radioactive: float  # The share of events above 0.7 MeV.
    wall_depth: float  # How far radioactivity reaches in, as a share of the radius.
    resolution: float  # At 1 MeV, as is `blur`.
    blur: float
    failed_fits: float
    muon_rate: float
    bad_tracks: float
    shower_share: float
    gadolinium: bool
    radon_rate: float
    isomer_lifetime: float  # Of a pair among the lowest energies.
    bursts_a_day: float
    hot_spots: tuple[HotSpot, ...]
    flag_types: dict[str, str]
    flags: tuple[Flag, ...]
    trigger_bits: bool  # Whether `trigger` is a word of bits, or a code.
    hits_per_mev: float
    hit_type: str
    cuts_on_hits: bool
    has_energy: bool
    real_type: str
    tick_ns: int
    run_seconds: float

    @classmethod
    def draw(cls, seed: int) -> Self:
        dice = Dice(seed)
        modules = dice.whole(2, 16) if dice.chance(0.2) else 0
        radius = 10_000 if modules else dice.pick(dice.spread, dice.between)(500, 20_000)
        flag_types, flags = _flags(dice)
        cuts_on_hits = dice.chance(0.3)
        return cls(
            seed=seed,
            radius=radius,
            modules=modules,
            rate=dice.spread(700, 1500),
            radioactive=dice.spread(0.02, 0.5),
            wall_depth=dice.spread(0.01, 0.1),
            resolution=dice.spread(0.03, 0.08),
            blur=min(dice.between(80, 150), radius / 15),
            failed_fits=dice.spread(1e-4, 2e-2),
            muon_rate=dice.spread(1, 10),
            bad_tracks=dice.spread(0.005, 0.03),
            shower_share=dice.spread(0.002, 0.02),
            gadolinium=dice.chance(0.6 if modules else 0.15),
            radon_rate=dice.spread(0.01, 100),
            isomer_lifetime=dice.spread(0.3e-6, 300e-6),
            bursts_a_day=0 if dice.chance(0.25) else dice.between(0.5, 6),
            hot_spots=tuple(_hot_spot(dice, radius) for _ in range(dice.whole(0, 3))),
            flag_types=flag_types,
            flags=flags,
            trigger_bits=dice.chance(0.5),
            hits_per_mev=dice.spread(150, 1500),
            hit_type=dice.pick("uint16", "int32"),
            cuts_on_hits=cuts_on_hits,
            has_energy=not cuts_on_hits or dice.chance(0.5),
            real_type=dice.pick("float32", "float32", "float64"),
            tick_ns=dice.pick(1, 4, 8, 20, 25),
            run_seconds=dice.spread(1200, 7200),
        )

    @property
    def capture_time(self) -> float:
        return 30e-6 if self.gadolinium else 200e-6

    @property
    def scale(self) -> float:
        """By how much lengths shrink in a small detector."""
        return min(1.0, self.radius / 6000)

    def __str__(self) -> str:
        shape = f"{self.modules} modules" if self.modules else f"radius {self.radius / 1000:.1f} m"
        return (
            f"{shape}, cuts on {'hits' if self.cuts_on_hits else 'energy'}, "
            f"{self.radioactive:.0%} radioactivity, radon {self.radon_rate:.2g} Hz, "
            f"muons {self.muon_rate:.1f} Hz, hot spots {sum(spot.rate for spot in self.hot_spots):.0f} Hz, "
            f"{len(self.flags)} flags on {sum(flag.share for flag in self.flags):.1%}, "
            f"{self.bursts_a_day:.1f} bursts a day"
        )


def _flags(dice: Dice) -> tuple[dict[str, str], tuple[Flag, ...]]:
    types = dice.pick(
        {"dq_word": "uint64"},
        {"daq_status": "uint16", "reco_status": "uint32"},
        {"noise_tags": "uint8", "daq_status": "uint16", "reco_status": "int32"},
    )
    bits = [
        (name, 1 << bit) for name, kind in types.items() for bit in range(np.iinfo(kind).max.bit_length())
    ]
    used = dice.shuffled(bits)[: dice.whole(4, 40)]
    shares = [dice.spread(1e-5, 0.05) for _ in used]
    shrink = min(1.0, 0.2 / sum(shares))
    damages = ("none", "none", "low energy", "no fit")
    return types, tuple(
        Flag(column, mask, share * shrink, dice.pick(*damages), rejected=place == 0 or dice.chance(0.7))
        for place, ((column, mask), share) in enumerate(zip(used, shares, strict=True))
    )


def _hot_spot(dice: Dice, radius: float) -> HotSpot:
    x, y, z = (dice.between(-1, 1) for _ in range(3))
    stretch = radius * dice.pick(1, 1, dice.between(0.3, 1)) / math.hypot(x, y, z)
    return HotSpot(
        place=(x * stretch, y * stretch, z * stretch),
        rate=dice.spread(0.3, 100),
        mean_energy=dice.spread(0.2, 1),
        flagged=dice.pick(0, dice.between(0.5, 1)),
    )
