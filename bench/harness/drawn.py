"""Searches drawn afresh to suit a detector, each as another analyst would write it."""

import math
from collections.abc import Callable, Iterable
from dataclasses import replace
from functools import cached_property, partial
from random import Random

from bench.harness.cuts import (
    Bits,
    ByBin,
    ByRun,
    Curve,
    Cut,
    Definition,
    Either,
    Formula,
    Named,
    Not,
    Quantity,
    Range,
    Term,
)
from bench.harness.detector import SECOND, Description
from bench.harness.searches import MILLISECOND
from bench.harness.selection import After, Around, Selection, Shifts, Veto
from bench.harness.wordings import WORDINGS

_MUON, _GOOD_TRACK, _BAD_TRACK, _SHOWERING, _SOURCE = (Bits("flags", bit) for bit in (1, 2, 4, 8, 16))
_CROSSING = Bits("flags", 6)
_CROSSING_HZ = 3.6
_LONGEST_BURST_SCOPE = 2 * SECOND


class Analyst:
    """One analyst's habits. Each method draws a search with limits of its own."""

    def __init__(self, detector: Description, random: Random) -> None:
        self._detector = detector
        self._random = random
        self._modules: int = detector["modules"]
        self._shaped = "shape" in detector["columns"]
        self._flag_hz = {
            flag_bits(detector, flag): flag["share"] * detector["hz"] for flag in detector["quality_flags"]
        }
        self._per_mev: float = detector["hits_per_mev"] * self._chance(
            0.5 if "energy" in detector["columns"] else 1
        )
        self._corrects = self._chance(0.75 if detector["drift"] else 0.25)
        self._steady = False
        muon: Term = _MUON
        self._crossing, self._tracks = Cut(_CROSSING), Cut(_GOOD_TRACK)
        if not detector["flags_muons"]:
            muon = Range("outer_hits", round(self._moved(28)), 65_535)
            self._crossing = Cut(muon, self._plain_size(self._moved(10), 1e6))
            self._tracks = Cut(muon, Range("uz", -1, -0.1))
        self._muon: Term = Named("muon", muon) if self._chance(0.5) else muon
        # Where an outer detector triggers often, only a muon that crosses makes neutrons.
        self._parent = self._crossing if detector["outer_hz"] else Cut(self._muon)
        self._checked = [flag for flag in self._flag_hz if self._chance(0.75)]

    def standard(self) -> Selection:
        """Reactor antineutrinos, with two to eight vetoes in any order."""
        random = self._random
        others = self._flag_vetoes()
        vetoes = [self._after_muon(), *random.sample(others, min(len(others), random.randint(1, 3)))]
        window = random.choice([0, 1000, 5000]), round(self._moved(5 * self._detector["capture_nanos"]))
        vetoes += [self._isolation(window[1])] * self._chance(0.75)
        vetoes += [self._near_neutron()] * self._chance(0.6)
        vetoes += [] if self._modules or self._chance(0.3) else self._near_tracks()
        random.shuffle(vetoes)
        volume = self._volume()
        prompt = self._member(self._size(self._moved(0.7), self._moved(12)), *volume)
        delayed = self._member(*self._capture(), *volume * self._chance(0.75))
        selection = self._within(1500, Selection(prompt, delayed, window, vetoes=tuple(vetoes)))
        drifts = selection.distance and self._chance(0.15)
        return (
            replace(selection, drift=round(self._moved(3) * window[1] / selection.distance))
            if drifts
            else selection
        )

    def low_threshold(self) -> Selection:
        low, other = self._log_uniform(0.1, 0.5), self._log_uniform(0.1, 0.6)
        volume = self._volume()
        prompt = self._member(self._size(low, self._moved(3.5)), *volume)
        delayed = self._member(self._size(other, other * self._random.uniform(1.3, 3)), *volume)
        window = 0, round(self._log_uniform(0.001, 0.03) * MILLISECOND * (1 if self._modules else 100))
        vetoes = (self._after_muon(),) * self._chance(0.5)
        return self._within(self._log_uniform(250, 600), Selection(prompt, delayed, window, vetoes=vetoes))

    def bi_po(self) -> Selection:
        volume = self._volume()
        prompt = self._member(self._size(self._moved(1.25), self._moved(3.5)), *volume)
        delayed = self._member(self._peak(0.85), *self._heavy(), *volume)
        window = round(self._moved(400)), round(self._moved(MILLISECOND))
        vetoes = (self._after_muon(),) * self._chance(0.5)
        return self._within(1000, Selection(prompt, delayed, window, vetoes=vetoes))

    def singles(self) -> Selection:
        prompt = self._member(self._size(self._moved(4.5), self._moved(12)), *self._volume())
        others = [*self._flag_vetoes(), self._near_neutron(), *([] if self._modules else self._near_tracks())]
        vetoes = [
            self._after_muon(),
            *self._random.sample(others, min(len(others), self._random.randint(1, 4))),
        ]
        self._random.shuffle(vetoes)
        return Selection(prompt, vetoes=tuple(replace(veto, around="prompt") for veto in vetoes))

    def muon_followers(self) -> Selection:
        sizes = self._capture() if self._chance(0.5) else [self._size(self._moved(3.5), self._moved(12))]
        window = round(self._moved(20_000)), round(self._moved(2 * MILLISECOND))
        muons = self._random.choice([Cut(self._muon), self._crossing])
        same_module = bool(self._modules) and self._chance(0.5)
        return Selection(muons, self._member(*sizes), window, same_module=same_module)

    def lithium(self) -> Selection:
        """Pairs soon after the last muon that crossed, and near its track."""
        selection = self.standard()
        last = Veto("muon", self._crossing, (-round(self._moved(SECOND)), 0), "prompt")
        if not self._modules:
            last = replace(last, events=self._tracks, where="near its track", distance=self._length(3000))
        prompt = self._member(self._size(self._moved(3), self._moved(12)), *self._volume())
        return replace(selection, prompt=prompt, vetoes=(self._after_muon(),), last=last)

    def off_time(self) -> Selection:
        """Without a distance to thin them out, a short window has accidentals enough."""
        start, width = self._random.choice([(2 * SECOND, 2 * SECOND), (SECOND // 5, SECOND)])
        start, width = round(self._moved(start)), round(self._moved(width / (100 if self._modules else 1)))
        selection = self._isolated()
        vetoes = (
            replace(veto, around="either") if veto.around == "span" else veto for veto in selection.vetoes
        )
        return replace(selection, window=(start, start + width), vetoes=tuple(vetoes), drift=0)

    def shifts(self, number: int | None = None) -> Selection:
        selection = self._isolated()
        step = round(selection.window[1] * self._random.uniform(1.05, 2))
        number = number or round(self._log_uniform(5, 20) if self._modules else self._log_uniform(100, 1000))
        vetoes = tuple(replace(veto, written="veto") for veto in selection.vetoes)
        return replace(selection, vetoes=vetoes, shifts=Shifts(round(self._moved(2 * SECOND)), step, number))

    def dense(self) -> Selection:
        """Of the order of one pair for every ten events."""
        prompt, delayed = (self._member(self._size(self._moved(0.2), self._moved(12))) for _ in range(2))
        window = 0, round(self._moved(MILLISECOND))
        return self._within(
            self._detector["radius"] / self._detector["length_scale"], Selection(prompt, delayed, window)
        )

    def steady(self) -> Selection:
        """A standard search whose volume is the same in every run, as live time needs."""
        self._steady = True
        return self.standard()

    def fast(self) -> Selection:
        """Pairs among the lowest energies, within 1 to 10 us."""
        prompt, delayed = (
            self._member(self._size(self._moved(low), self._moved(0.6))) for low in (0.1, 0.28)
        )
        return self._within(3000, Selection(prompt, delayed, (0, round(self._log_uniform(1000, 10_000)))))

    def slow(self) -> Selection:
        """A large event, and a decay up to 20 s later."""
        volume = self._volume()
        prompt, delayed = (
            self._member(self._size(*map(self._moved, band)), *volume) for band in ((4, 12), (1.1, 2.8))
        )
        window = 2 * MILLISECOND, round(self._log_uniform(0.05, 20) * SECOND)
        vetoes = (
            replace(veto, around="either") for veto in (self._after_muon(), self._isolation(MILLISECOND))
        )
        return self._within(1000, Selection(prompt, delayed, window, vetoes=tuple(vetoes)))

    def carbon(self) -> Selection | None:
        """Events vetoed or tagged for hours near a neutron or a track, which covers about half of them."""
        detector, radius = self._detector, self._detector["radius"]
        if self._modules:
            return None
        seconds = self._log_uniform(1800, 5 * 3600)
        veto, forms = self._near_neutron(), 5
        reach = (0.5 / seconds / _CROSSING_HZ / (detector["neutrons_per_muon"] + 0.1)) ** (1 / 3)
        if detector["flags_muons"] and self._chance(0.5):
            veto = Veto("near a shower", Cut(_SHOWERING, _GOOD_TRACK), (0, 0), where="near its track")
            reach, forms = (0.5 / seconds / _CROSSING_HZ / detector["showering_share"]) ** 0.5, 3
        distance = round(self._moved(min(1000, reach * radius)), 2)
        veto = replace(
            veto, window=(-round(seconds * SECOND), 0), around="prompt", distance=distance, radius=radius
        )
        others = replace(veto, written="near"), replace(veto, written="class")
        vetoes = [veto, *(replace(other, wanted=wanted) for other in others for wanted in (False, True))]
        prompt = self._member(self._size(self._moved(1), self._moved(2.1)), *self._volume())
        return Selection(prompt, vetoes=(self._random.choice(vetoes[:forms]),), wordings=self._wordings())

    def in_burst(self, draw: Callable[["Analyst"], Selection] | None = None) -> Selection | None:
        """In the start of the longest burst: that search, or one of some kind with or without its vetoes."""
        if not self._detector["bursts"]:
            return None
        burst = max(self._detector["bursts"], key=lambda burst: burst["seconds"])
        times = burst["time"], burst["time"] + min(_LONGEST_BURST_SCOPE, round(burst["seconds"] * SECOND))
        analyst = _SourceAnalyst(self._detector, self._random) if burst["kind"] == "source" else self
        if draw:
            return replace(draw(analyst), times=times)
        selection = self._random.choice([analyst.standard, analyst.standard, analyst.low_threshold])()
        return replace(selection, times=times, vetoes=selection.vetoes * self._chance(0.6))

    def capture_peak(self) -> Selection:
        return Selection(self._member(*self._capture(), *self._volume()))

    def sweep(self, base: Selection, steps: int) -> list[Selection]:
        """A script's searches: one limit of a pair search moves from tight to loose."""
        start, end = base.window

        def threshold(factor: float) -> Selection:
            terms = (
                replace(term, low=round(term.low / factor, 4 if term.column == "energy" else None))
                if isinstance(term, Range)
                else term
                for term in base.prompt.terms
            )
            return replace(base, prompt=Cut(*terms))

        changes: list[Callable[[float], Selection]] = [  # A longer window could run into the next shift's.
            lambda factor: replace(base, window=(start, start + round((end - start) * factor / 1.2)))
        ]
        changes += [threshold] * any(isinstance(term, Range) for term in base.prompt.terms)
        changes += [lambda factor: replace(base, distance=round(base.distance * factor, 2))] * bool(
            base.distance
        )
        change = self._random.choice(changes)
        return [change(0.6 + 0.6 * step / (steps - 1)) for step in range(steps)]

    def _chance(self, share: float) -> bool:
        return self._random.random() < share

    def _log_uniform(self, low: float, high: float) -> float:
        return low * math.pow(high / low, self._random.random())

    def _moved(self, usual: float) -> float:
        """By 5 to 40%, up or down."""
        return usual * math.pow(self._random.uniform(1.05, 1.4), self._random.choice([-1, 1]))

    def _length(self, usual: float) -> float:
        return round(self._moved(usual) * float(self._detector["length_scale"]), 2)

    def _signs(self) -> tuple[str, str]:
        return self._random.choice([("<=", "<="), ("<", "<"), ("<=", "<")])

    def _wordings(self) -> tuple[str, ...]:
        return tuple(wording for wording in WORDINGS if self._chance(0.2))

    def _by_run(self, name: str, key: str, unit: str = "") -> ByRun:
        """As this analyst has measured it."""
        runs = self._detector["corrections"]
        error = Random(f"{self._checked} {self._muon} {name}")
        values = tuple(round(run[key] + error.gauss(0, 1 if unit else 0.002), 5) for run in runs)
        each = runs[1]["run"] - runs[0]["run"] if runs[1:] else 1
        return ByRun(name, values, runs[0]["run"], self._detector["run_seconds"], unit, each)

    @cached_property
    def _corrected(self) -> tuple[tuple[Definition, ...], float, float, float]:
        """What defines `e`. It is a power of the measured size, times a factor between two limits."""
        column, radius = "hits" if self._per_mev else "energy", round(self._detector["radius"])
        scale = self._by_run("scale", "scale")
        power = self._random.choice([1, 1, round(self._random.uniform(0.98, 1.02), 4)])
        text = f"{column}{f'**{power}' * (power != 1)} * scale"
        if power != 1 and not self._per_mev:
            text = f"(energy / 1 MeV)**{power} * scale"
        uses: list[Definition] = [scale]
        least, most = min(scale.values), max(scale.values)
        if self._chance(0.4):
            values = tuple(round(self._random.uniform(0.97, 1.03), 4) for _ in range(self._modules or 12))
            bins = ("module", 1, "") if self._modules else ("r", radius // 10, "mm")
            uses.append(ByBin("uniformity", values, *bins))
            text, least, most = f"{text} * uniformity", 0.97 * least, 1.03 * most
        elif not self._modules and self._chance(0.5):
            text, least = f"{text} / (1 + {self._moved(0.03):.4f} * (r / {radius} mm)**2)", 1e-20
        return (*uses, Quantity("e", text)), power, least, most

    def _size(self, low: float, high: float) -> Term:
        plain = self._plain_size(low, high)
        if not self._corrects:
            return plain
        uses, power, least, most = self._corrected
        low, high = 0.999 * (plain.low / most) ** (1 / power), 1.001 * (plain.high / least) ** (1 / power)
        loose = Range("hits", int(low), math.ceil(high)) if self._per_mev else Range("energy", low, high)
        return Formula(str(replace(plain, column="e")), uses, loose)

    def _plain_size(self, low: float, high: float) -> Range:
        """A range of energies, or of the hits that they give."""
        if self._per_mev:
            return Range("hits", round(low * self._per_mev), round(high * self._per_mev), self._signs())
        return Range("energy", round(low, 4), round(high, 4), self._signs())

    def _peak(self, energy: float) -> Term:
        return self._size(energy * self._random.uniform(0.72, 0.92), energy * self._random.uniform(1.08, 1.4))

    def _capture(self) -> list[Term]:
        peak = self._peak(self._detector["capture_energy"])
        return [
            Either((peak, self._size(4.4, self._moved(6.3)))) if self._chance(0.3) else peak,
            *self._heavy(),
        ]

    def _heavy(self) -> list[Term]:
        """A box or a curve around the pulse shapes of alphas and captures."""
        if not self._shaped:
            return []
        shape, rise, slope = (round(self._moved(usual), 4) for usual in (0.07, 1.6, 0.02))
        corner = round(0.3 - shape, 4), round(7 - rise, 4)
        forms: list[list[Term]] = [
            [
                Range("shape", corner[0], 0.3 + 2 * shape, self._signs()),
                Range("rise", corner[1], 7 + 2 * rise),
            ],
            [Curve("no corner", corner)],
            [Curve("ellipse", (0.3, round(0.7 / shape**2, 2), 7, round(0.7 / rise**2, 4)))],
            [Curve("line", (slope, round(0.3 - shape + 6.5 * slope, 4)))],
        ]
        return self._random.choice(forms)

    def _volume(self) -> list[Term]:
        """It keeps away from the wall, where the radioactivity is."""
        if self._modules:
            return []
        radius = round(self._detector["radius"] - self._length(self._random.choice([500, 1200])), 2)
        sphere = Curve("sphere", (radius,))
        plugs = Curve(
            "no plugs", (round(self._moved(0.15) * radius), round(self._random.uniform(0.8, 0.95) * radius))
        )
        angle = self._random.uniform(0.5, 0.9)
        cylinder = Curve("cylinder", (round(radius * math.cos(angle)), round(radius * math.sin(angle))))
        forms: list[list[Term]] = [[sphere], [sphere], [sphere], [sphere, plugs], [cylinder]]
        if self._corrects and self._chance(0.75):
            centre = tuple(self._by_run(f"{axis}0", axis, "mm") for axis in "xyz")
            if self._steady or self._chance(0.4):
                squares = (
                    f"({axis} - {table.values[0]:.1f} mm)**2"
                    for axis, table in zip("xyz", centre, strict=True)
                )
                return [Formula(f"sqrt({' + '.join(squares).replace('- -', '+ ')}) < {radius} mm")]
            centred = Quantity("centred", "sqrt((x - x0)**2 + (y - y0)**2 + (z - z0)**2)")
            return [Formula(f"centred < {radius} mm", (*centre, centred))]
        return self._random.choice(forms)

    def _unwanted(self) -> list[Bits]:
        return [_SOURCE, *self._checked]

    def _member(self, *terms: Term) -> Cut:
        """Also no muon, source, or flag that this analyst checks."""
        masks = merged(self._unwanted() + [_MUON] * (self._muon == _MUON))
        clean: list[Term] = [Not(bits, as_word=self._chance(0.3)) for bits in masks]
        if len(masks) > 1 and self._chance(0.3):
            clean = [Not(Either(tuple(masks)))]
        all_terms = [*terms, *clean, *[Not(self._muon)] * (self._muon != _MUON)]
        if self._chance(0.5):
            self._random.shuffle(all_terms)
        return Cut(*all_terms)

    def _within(self, distance: float, selection: Selection) -> Selection:
        selection = replace(selection, wordings=self._wordings())
        if self._modules:
            return replace(selection, same_module=True)
        if selection.delayed and not self._steady and self._chance(0.15):
            middle = " + ".join(f"((prompt.{axis} + delayed.{axis}) / 2)**2" for axis in "xyz")
            where = Formula(f"sqrt({middle}) < {self._detector['radius'] - self._length(1200):.2f} mm")
            prompt, delayed = (
                Cut(*(term for term in cut.terms if not is_volume(term)))
                for cut in (selection.prompt, selection.delayed)
            )
            selection = replace(selection, prompt=prompt, delayed=delayed, where=where)
        return replace(selection, distance=self._length(distance))

    def _around(self) -> Around:
        arounds: list[Around] = ["either", "either", "prompt", "delayed"]
        return self._random.choice(arounds)

    def _isolated(self) -> Selection:
        """With isolation around each member, without which a burst has billions of accidentals."""
        selection = self.standard()
        vetoes = [veto for veto in selection.vetoes if veto.name != "isolation"]
        isolation = replace(self._isolation(selection.window[1]), around="either")
        vetoes.insert(self._random.randint(0, len(vetoes)), isolation)
        return replace(selection, vetoes=tuple(vetoes))

    def _isolation(self, usual: int) -> Veto:
        events = self._member(
            self._size(self._random.choice([self._moved(0.8), self._moved(2)]), self._moved(12))
        )
        before, after = (round(self._moved(usual)) for _ in range(2))
        return Veto("isolation", events, (-before, after), "span" if self._chance(0.7) else "either")

    def _after_muon(self) -> Veto:
        usual = min(1.5 * MILLISECOND, 0.15 * SECOND / (_CROSSING_HZ + self._detector["outer_hz"]))
        window = -round(self._moved(usual)), self._random.choice([0, 0, 2000])
        veto = Veto("after a muon", Cut(self._muon), window, self._around())
        return self._random.choice(
            [
                veto,
                veto,
                veto,
                replace(veto, around="span"),
                replace(veto, written="class"),
                replace(veto, written="near"),
            ]
        )

    def _flag_vetoes(self) -> list[Veto]:
        """One for each flag but the muon's, with a window that costs up to a tenth of the live time."""
        rates = {
            _BAD_TRACK: 0.01 * _CROSSING_HZ,
            _SHOWERING: self._detector["showering_share"] * _CROSSING_HZ,
        }
        rates = rates if self._detector["flags_muons"] else {}
        vetoes = []
        for flag, hz in (rates | {flag: self._flag_hz[flag] for flag in self._checked}).items():
            before = round(min(self._moved(14), self._log_uniform(0.002, 0.1) / hz) * SECOND)
            after = self._random.choice([0, min(before, 2000), min(before, MILLISECOND)])
            vetoes.append(Veto(f"{flag.column} {flag.mask:#x}", Cut(flag), (-before, after), self._around()))
        return vetoes

    def _near_tracks(self) -> list[Veto]:
        """One cylinder, or two of which the wider lasts less long."""
        vetoes = []
        for name, usual, longest in self._random.choice(
            [[("", 3000, 1.2)], [("", 1000, 0.6), (", wide", 4000, 0.1)]]
        ):
            distance = self._length(usual)
            seconds = min(longest, 0.1 / _CROSSING_HZ * (self._detector["radius"] / distance) ** 2)
            window = -round(self._moved(seconds) * SECOND), 0
            vetoes.append(
                Veto(
                    f"near a track{name}",
                    self._tracks,
                    window,
                    self._around(),
                    "near its track",
                    distance,
                )
            )
        return vetoes

    def _near_neutron(self) -> Veto:
        sizes = self._capture() if self._shaped else [self._size(self._moved(1.5), self._moved(20))]
        roomy = self._detector["radius"] > 10_000 and not self._modules
        window = -round(self._moved(1.2 if roomy else 0.4) * SECOND), 0
        after = After(self._parent, (-round(self._moved(2 * MILLISECOND)), -round(self._moved(20_000))))
        veto = Veto("near a neutron", Cut(*sizes, Not(self._muon)), window, self._around(), after=after)
        if self._modules:
            return replace(veto, where="same module")
        return replace(veto, where="near", distance=self._length(3000))


class _SourceAnalyst(Analyst):
    """Wants the events of a calibration source."""

    def _unwanted(self) -> list[Bits]:
        return list(self._checked)


def flag_bits(detector: Description, flag: Description) -> Bits:
    """The test for one of the detector's quality flags."""
    column, applied = flag["column"], f"{flag['column']}_applied"
    clear = detector["set_means_passed"] and column != "flags"
    return Bits(column, 1 << flag["bit"], clear, applied * (applied in detector["columns"]))


def is_volume(term: Term) -> bool:
    return Cut(term).columns() == {"r"}


def merged(flags: Iterable[Bits]) -> list[Bits]:
    masks: dict[str, Bits] = {}
    for flag in flags:
        masks[flag.column] = replace(flag, mask=masks.get(flag.column, flag).mask | flag.mask)
    return list(masks.values())


KINDS: dict[str, Callable[[Analyst], Selection | None]] = {
    "standard": Analyst.standard,
    "low-threshold": Analyst.low_threshold,
    "bi-po": Analyst.bi_po,
    "singles": Analyst.singles,
    "muon-followers": Analyst.muon_followers,
    "li-9": Analyst.lithium,
    "off-time": Analyst.off_time,
    "shifts": Analyst.shifts,
    "fast": Analyst.fast,
    "slow": Analyst.slow,
    "hours": Analyst.carbon,
    "dense": Analyst.dense,
    "burst": Analyst.in_burst,
    "burst-vetoes": partial(Analyst.in_burst, draw=Analyst.standard),
    "burst-off-time": partial(Analyst.in_burst, draw=Analyst.off_time),
    "burst-shifts": partial(Analyst.in_burst, draw=Analyst.shifts),
}
