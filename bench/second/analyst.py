"""The searches of a detector's analysts. Each call of a kind gives new cut values."""

from collections.abc import Callable
from dataclasses import replace

from bench.second.detector import Detector, Dice
from bench.second.physics import Array, Cause
from bench.second.readout import TRIGGER_CODES, Columns
from bench.second.search import Search, Veto, Window, all_of

US, MS, S = 10**3, 10**6, 10**9
WITH_VETOES, WITHOUT_VETOES = "reactor", "reactor, no vetoes"
_SKIM_MEV = 0.6


class Analyst:
    def __init__(self, detector: Detector, history: Window) -> None:
        self._detector = detector
        self._history = history
        self._dice = dice = Dice(detector.seed, 3)
        self._isolation_mev = dice.pick(0.7, 1.7)
        self._off_time = dice.pick((2 * S, 4 * S), (200 * MS, 1200 * MS))
        self._slow_has_distance = not detector.modules and dice.chance(0.7)
        self._slow_window = dice.spread(50 * MS, 20 * S if self._slow_has_distance else S)
        self._low_has_distance = dice.chance(0.7)
        self._studied_flag = dice.pick(*detector.flags)
        self._classes = _classes(detector)

    def kinds(self) -> dict[str, Callable[[], Search]]:
        return {
            WITH_VETOES: self._reactor,
            WITHOUT_VETOES: self._bare_reactor,
            "reactor, last runs": self._recent_reactor,
            "off-time": self._accidentals,
            "long window": self._slow_pairs,
            "low threshold": self._low_pairs,
            "Bi-Po": self._bismuth,
            "muon followers": self._followers,
            "Li-9": self._lithium,
            "singles": self._singles,
            "low singles": self._low_singles,
            "pulse shape pairs": self._shape_pairs,
            "flagged events": self._flagged,
        }

    def skim(self, columns: Columns) -> Array:
        """Which events are in the skim: the muons, and all that are not far below the usual threshold."""
        name, threshold = self._size(_SKIM_MEV)
        return (columns[name] >= threshold) | (columns["trigger"] > TRIGGER_CODES[Cause.ELECTRON])

    def _bare_reactor(self) -> Search:
        good = all_of(self._inside(), "clean and not muon")
        return Search(
            self._classes,
            prompt=all_of(self._band(self._about(0.8), 12), good),
            delayed=all_of(self._capture(), good),
            window=(self._dice.whole(0, 5) * US, self._ns(5 * self._detector.capture_time * S)),
            where=self._together(1500),
        )

    def _reactor(self) -> Search:
        isolation = replace(self._isolation(), around="span")
        after_muon = Veto("muon", (-self._ns(1.5 * MS), 0), "span")
        return self._with_cosmic_vetoes(replace(self._bare_reactor(), vetoes=(after_muon, isolation)))

    def _recent_reactor(self) -> Search:
        start, end = self._history
        return replace(self._reactor(), times=(end - self._ns((end - start) / 6), end + 1))

    def _accidentals(self) -> Search:
        vetoes = (Veto("muon", (-self._ns(1.5 * MS), 0), "either"), self._isolation())
        search = self._with_cosmic_vetoes(replace(self._bare_reactor(), window=self._off_time))
        return replace(
            search, vetoes=vetoes + tuple(replace(veto, around="either") for veto in search.vetoes)
        )

    def _slow_pairs(self) -> Search:
        return Search(
            self._classes,
            prompt=all_of(self._band(self._about(4), 12), self._inside(), "clean and not muon"),
            delayed=all_of(
                self._band(self._about(1.1), self._about(2.8)), self._inside(), "clean and not muon"
            ),
            window=(2 * MS, self._ns(self._slow_window)),
            where=self._together(1000) if self._slow_has_distance or self._detector.modules else "",
            vetoes=(Veto("muon", (-self._ns(2 * MS), 0), "either"), self._isolation()),
            rare_prompts=True,
        )

    def _low_pairs(self) -> Search:
        return Search(
            self._classes,
            prompt=all_of(self._band(self._about(0.13), self._about(0.45)), self._inside(), "clean"),
            delayed=all_of(self._band(self._about(0.23), self._about(0.38)), "clean"),
            window=(0, self._ns(4 * self._detector.isomer_lifetime * S)),
            where=self._together(1500) if self._low_has_distance else "",
            skimmed=False,
        )

    def _bismuth(self) -> Search:
        alpha = f"tail_ratio > {self._about(0.25):.4f}"
        return Search(
            self._classes,
            prompt=all_of(self._band(self._about(1.25), 3.5), self._inside(), "clean and not muon"),
            delayed=all_of(self._band(self._about(0.72), self._about(1.15)), alpha, "clean and not muon"),
            window=(400, self._ns(MS)),
            where=self._together(1000),
            vetoes=(Veto("shower", (-self._ns(min(20, 0.1 / self._shower_rate()) * S), 0)),),
        )

    def _followers(self) -> Search:
        return Search(
            self._classes,
            prompt="muon",
            delayed=all_of(self._capture(), self._inside(), "not muon"),
            window=(self._ns(20 * US), self._ns(10 * self._detector.capture_time * S)),
            rare_prompts=True,
        )

    def _lithium(self) -> Search:
        parent = Veto("shower", (-self._ns(S), 0), where=self._near_track(3000), wanted=True)
        vetoes = (Veto("muon", (-self._ns(2 * MS), 0), "span"), self._isolation(), parent)
        return replace(self._bare_reactor(), vetoes=vetoes)

    def _singles(self) -> Search:
        cut = all_of(self._band(self._about(3.5), 16), self._inside(), "clean and not muon")
        after_muon = Veto("muon", (-self._ns(2 * MS), 0))
        return self._with_cosmic_vetoes(Search(self._classes, cut, vetoes=(after_muon,)))

    def _low_singles(self) -> Search:
        cut = all_of(self._band(self._about(0.25), self._about(0.6)), self._inside(), "clean")
        return Search(self._classes, cut, skimmed=False)

    def _shape_pairs(self) -> Search:
        hits = self._detector.hits_per_mev
        return Search(
            self._classes,
            prompt=f"n_hits > {self._about(0.4) * hits:.0f} and tail_ratio < {self._about(0.25):.4f}",
            delayed=f"tail_ratio > {self._about(0.32):.4f} and n_hits > {self._about(0.3) * hits:.0f}",
            window=(0, self._ns(500 * US)),
            where=f"prompt.n_hits > {self._about(0.8):.3f} * delayed.n_hits",
            skimmed=False,
        )

    def _flagged(self) -> Search:
        flag, hits = self._studied_flag, self._about(0.2) * self._detector.hits_per_mev
        cut = f"({flag.column} & {flag.mask:#x}) != 0 and n_hits < {hits:.1f}"
        return Search(self._classes, cut, skimmed=False)

    def _with_cosmic_vetoes(self, search: Search) -> Search:
        vetoes = (*search.vetoes, Veto("bad_track or shower", (-self._ns(1.2 * S), 0)))
        if self._detector.modules:
            return replace(search, vetoes=vetoes)
        cylinder = Veto("good_track", (-self._ns(1.2 * S), 0), where=self._near_track(2500))
        ball = Veto("neutron", (-self._ns(1.2 * S), 0), where=f"distance(member) < {self._mm(3000)}")
        neutron = all_of(self._band(self._about(1.5), 20), "not muon"), (20 * US, 2 * MS)
        return replace(search, vetoes=(*vetoes, cylinder, ball), neutron=neutron)

    def _isolation(self) -> Veto:
        reach = self._ns(4 * self._detector.capture_time * S)
        events = self._band(self._isolation_mev * self._dice.between(0.95, 1.05), 12)
        return Veto(all_of(events, "clean"), (-reach, reach), "either")

    def _capture(self) -> str:
        if self._detector.gadolinium:
            return self._band(self._about(6), 12)
        hydrogen = self._band(self._dice.between(1.8, 2.05), self._dice.between(2.4, 2.65))
        return f"({hydrogen} or {self._band(4.4, 5.5)})"

    def _inside(self) -> str:
        if self._detector.modules:
            return f"module_id != {self._dice.whole(0, self._detector.modules - 1)}"
        margin = self._detector.wall_depth * self._dice.between(1.5, 3.5)
        return f"r < {self._detector.radius * (1 - margin):.0f} mm"

    def _together(self, mm: float) -> str:
        return (
            "prompt.module_id == delayed.module_id"
            if self._detector.modules
            else f"distance < {self._mm(mm)}"
        )

    def _near_track(self, mm: float) -> str:
        if self._detector.modules:
            return "module_id == member.module_id"
        reach = self._mm(mm * min(1, self._detector.radius / 15_000) / self._detector.scale)
        return f"line_distance(member, x, y, z, track_u, track_v, track_w) < {reach}"

    def _shower_rate(self) -> float:
        return self._detector.muon_rate * self._detector.shower_share

    def _band(self, low: float, high: float) -> str:
        (name, least), (_, most) = self._size(low), self._size(high)
        return f"{name} >= {least} and {name} <= {most}"

    def _size(self, mev: float) -> tuple[str, float]:
        if self._detector.cuts_on_hits:
            return "n_hits", round(mev * self._detector.hits_per_mev)
        return "energy", round(mev, 3)

    def _about(self, value: float) -> float:
        return value * self._dice.between(0.87, 1.15)

    def _mm(self, length: float) -> str:
        return f"{self._about(length) * self._detector.scale:.0f} mm"

    def _ns(self, time: float) -> int:
        return round(self._about(time))


def _classes(detector: Detector) -> dict[str, str]:
    masks = {
        column: sum(flag.mask for flag in detector.flags if flag.column == column and flag.rejected)
        for column in detector.flag_types
    }
    clean = all_of(*(f"({column} & {mask:#x}) == 0" for column, mask in masks.items() if mask))
    muons = (
        ("(trigger & 0x10) != 0", "(trigger & 0x20) != 0", "(trigger & 0x40) != 0", "(trigger & 0x80) != 0")
        if detector.trigger_bits
        else ("trigger >= 20", "trigger == 21 or trigger == 23", "trigger == 22", "trigger == 23")
    )
    return {"clean": clean} | dict(zip(("muon", "good_track", "bad_track", "shower"), muons, strict=True))
