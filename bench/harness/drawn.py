"""Searches drawn at random to suit a detector. docs/benchmarks.md describes each kind."""

import math
from collections.abc import Callable
from dataclasses import replace
from random import Random

import numpy as np

from bench.harness.detector import SECOND, Description
from bench.harness.event_loop import Columns
from bench.harness.searches import MILLISECOND
from bench.harness.selection import MUON, Bits, Cut, Range, Selection, Veto

_GOOD_TRACK, _BAD_TRACK, _SHOWERING, _SOURCE = (("flags", bit) for bit in (2, 4, 8, 16))
_MUON_HZ = 3.6  # That cross the detector.
_HEAVY = Range("shape", 0.225, 0.5)


class Analyst:
    def __init__(self, detector: Description, random: Random) -> None:
        self._detector = detector
        self._random = random
        self._scale: float = detector["length_scale"]
        self._modules: int = detector["modules"]
        self._quality_hz = {
            (flag["column"], 1 << flag["bit"]): flag["share"] * detector["hz"]
            for flag in detector["quality_flags"]
        }
        # An analyst's skim keeps the flagged events, and these.
        self._skimmed = self._size(min(0.5, 0.8 * detector["capture_energy"]), 0)

    def skim(self, events: Columns) -> Columns:
        kept = events[self._skimmed.column] >= self._skimmed.low
        for column in {"flags", *(column for column, _ in self._quality_hz)}:
            kept |= events[column] != 0
        rows = np.flatnonzero(kept)
        return {name: values[rows] for name, values in events.items()}

    def skim_serves(self, selection: Selection) -> bool:
        def above(part: Range) -> bool:
            return part.column == self._skimmed.column and part.low > self._skimmed.low

        return all(cut.any_of or any(map(above, cut.ranges)) for cut in selection.cuts())

    def standard(self) -> Selection:
        """Reactor antineutrinos, with two to five vetoes on flags, isolation and a veto on neutrons."""
        random = self._random
        others = self._flag_vetoes()
        vetoes = [self._after_muon(), *random.sample(others, min(len(others), random.randint(1, 4)))]
        flags = [veto.events.any_of for veto in vetoes if veto.events.any_of]
        clean = self._clean().without(flags)
        window = round(5 * self._detector["capture_nanos"])
        isolation = Cut((self._size(random.uniform(0.7, 2), 12),)).without(clean.none_of)
        vetoes += [Veto("isolation", isolation, (-window, window), "span"), self._near_neutron()]
        prompt, delayed = (
            replace(clean, ranges=(self._size(0.7, 12),)),
            replace(clean, ranges=self._capture()),
        )
        start = random.choice([0, 1000, 5000])
        return self._within(1500, Selection(prompt, delayed, (start, window), vetoes=tuple(vetoes)))

    def off_time(self, standard: Selection) -> Selection:
        """Without a distance to thin them out, a short window has accidentals enough."""
        width = 20 * MILLISECOND if self._modules else 2 * SECOND
        vetoes = (
            replace(veto, around="either") if veto.around == "span" else veto for veto in standard.vetoes
        )
        return replace(standard, window=(2 * SECOND, 2 * SECOND + width), vetoes=tuple(vetoes))

    def bi_po(self) -> Selection:
        clean = self._clean()
        alpha = (self._size(0.7, 1.1), *[_HEAVY] * ("shape" in self._detector["columns"]))
        prompt, delayed = replace(clean, ranges=(self._size(1.25, 3.5),)), replace(clean, ranges=alpha)
        return self._within(1000, Selection(prompt, delayed, (400, MILLISECOND)))

    def low_threshold(self) -> Selection:
        clean = self._clean()
        low, other = self._log_uniform(0.1, 0.5), self._log_uniform(0.1, 0.6)
        prompt = replace(clean, ranges=(self._size(low, 3.5),))
        delayed = replace(clean, ranges=(self._size(other, other * self._random.uniform(1.3, 3)),))
        window = 0, round(self._log_uniform(0.001 if self._modules else 0.1, 3) * MILLISECOND)
        return self._within(self._log_uniform(200, 800), Selection(prompt, delayed, window))

    def any_column(self) -> Selection:
        """Neither member has a cut on the column that the standard search goes by."""
        clean = replace(self._clean(), radius=None)
        prompt, other = (replace(clean, ranges=(self._other_range(),)) for _ in range(2))
        window = 0, round(self._log_uniform(0.001, 1) * MILLISECOND)
        distance = self._log_uniform(300, 3000)
        delayed = prompt if self._modules else self._random.choice([prompt, other])
        return self._within(distance, Selection(prompt, delayed, window))

    def far(self) -> Selection:
        """The standard search within up to 10 m or any distance, and a window up to ten times as long."""
        standard = self.standard()
        distance = self._length(self._log_uniform(3000, 10_000)) if self._random.random() < 0.7 else None
        window = 0, round(standard.window[1] * self._log_uniform(1, 10))
        return replace(standard, window=window, distance=standard.distance and distance, same_module=False)

    def long_window(self) -> Selection:
        """Decays of up to 20 s. The longer the window, the higher the energies."""
        end = round(self._log_uniform(0.03, 20) * SECOND)
        member = replace(self._clean(), ranges=(self._size(3.5 + 0.4 * math.log(end / 0.03 / SECOND), 15),))
        return self._within(
            self._log_uniform(500, 3000), Selection(member, member, (0, end), vetoes=(self._after_muon(),))
        )

    def muon_followers(self) -> Selection:
        delayed = Cut((self._size(self._random.uniform(2.7, 4.4), 12),)).without([("flags", 1), _SOURCE])
        return Selection(MUON, delayed, (20_000, 2 * MILLISECOND))

    def singles(self) -> Selection:
        prompt = replace(self._clean(), ranges=(self._size(self._random.uniform(3, 6), 12),))
        vetoes = self._after_muon(), self._random.choice(self._flag_vetoes())
        return Selection(prompt, vetoes=tuple(replace(veto, around="prompt") for veto in vetoes))

    def capture_peak(self) -> Selection:
        return Selection(replace(self._clean(), ranges=self._capture()))

    def sweep(self, steps: int) -> list[Selection]:
        """The standard search, with one limit moving from tight to loose."""
        base = self.standard()
        changes: list[Callable[[float], Selection]] = [
            lambda k: replace(base, prompt=replace(base.prompt, ranges=(self._size(1.6 - 1.05 * k, 12),))),
            lambda k: replace(base, window=(base.window[0], round(base.window[1] * (0.4 + 2.6 * k)))),
        ]
        if base.distance:
            changes.append(lambda k: replace(base, distance=self._length(500 + 3000 * k)))
        change = self._random.choice(changes)
        return [change(step / (steps - 1)) for step in range(steps)]

    def _log_uniform(self, low: float, high: float) -> float:
        return low * math.pow(high / low, self._random.random())

    def _length(self, millimetres: float) -> float:
        return round(millimetres * self._scale, 2)

    def _size(self, low: float, high: float) -> Range:
        """A range of energies, in hits where the detector counts them."""
        if per_mev := self._detector["hits_per_mev"]:
            return Range("hits", round(low * per_mev), round(high * per_mev))
        return Range("energy", round(low, 4), round(high, 4))

    def _capture(self) -> tuple[Range, ...]:
        peak = self._detector["capture_energy"]
        if "shape" in self._detector["columns"]:
            return self._size(0.86 * peak, 1.14 * peak), _HEAVY
        return (self._size(6, 12) if peak > 6 else self._size(1.9, 2.5),)

    def _clean(self) -> Cut:
        """No muon, source or wall; and none of about three quarters of the quality flags."""
        flags = [flag for flag in self._quality_hz if self._random.random() < 0.75]
        radius = (
            None
            if self._modules
            else self._detector["radius"] - self._length(self._random.uniform(500, 1200))
        )
        return Cut(radius=radius and round(radius, 2)).without([("flags", 1), _SOURCE, *flags])

    def _within(self, distance: float, selection: Selection) -> Selection:
        if self._modules:
            return replace(selection, same_module=True)
        return replace(selection, distance=self._length(distance))

    def _other_range(self) -> Range:
        random, radius = self._random, self._detector["radius"]
        choices = [Range("energy", round(self._log_uniform(0.3, 1), 4), 12)] * bool(
            self._detector["hits_per_mev"]
        )
        choices += [_HEAVY] * ("shape" in self._detector["columns"])
        if self._modules:
            module = random.randrange(self._modules)
            return random.choice([*choices, Range("module", module, module)])
        low = radius * random.uniform(-1, 0.7)
        return random.choice(
            [
                *choices,
                Range(random.choice("xyz"), round(low), round(low + radius * random.uniform(0.1, 0.3))),
            ]
        )

    def _after_muon(self) -> Veto:
        return Veto("after a muon", MUON, (-round(self._random.uniform(1, 5) * MILLISECOND), 0))

    def _flag_vetoes(self) -> list[Veto]:
        """One for each flag but the muon's, with a window that costs up to a tenth of the live time."""
        rates: dict[Bits, float] = {
            _BAD_TRACK: 0.01 * _MUON_HZ,
            _SHOWERING: self._detector["showering_share"] * _MUON_HZ,
        }
        vetoes = []
        for flag, hz in (rates | self._quality_hz).items():
            before = round(min(20, self._log_uniform(0.002, 0.1) / hz) * SECOND)
            after = self._random.choice([0, min(before, 2000), min(before, MILLISECOND)])
            around = self._random.choice([Veto.around, "prompt"])
            vetoes.append(Veto(f"{flag[0]} {flag[1]:#x}", Cut(any_of=flag), (-before, after), around))
        if not self._modules:
            distance = self._length(self._random.uniform(1000, 3000))
            before = round(min(1.2, 0.15 / _MUON_HZ * (self._detector["radius"] / distance) ** 2) * SECOND)
            vetoes.append(
                Veto(
                    "near a track",
                    Cut(any_of=_GOOD_TRACK),
                    (-before, 0),
                    "prompt",
                    "near its track",
                    distance,
                )
            )
        return vetoes

    def _near_neutron(self) -> Veto:
        ranges = self._capture() if "shape" in self._detector["columns"] else (self._size(1.5, 20),)
        events = Cut(ranges).without([("flags", 1)])
        before = 1200 * MILLISECOND if self._scale == 1 and not self._modules else 400 * MILLISECOND
        veto = Veto("near a neutron", events, (-before, 0), after_muon=(20_000, 2 * MILLISECOND))
        return (
            replace(veto, where="same module")
            if self._modules
            else replace(veto, where="near", distance=self._length(3000))
        )
