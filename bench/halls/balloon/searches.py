"""Sixty searches, each by another analyst, after KamLAND, SNO+ and Borexino. generate.py calls `write`."""

import json
import random
import re
from itertools import cycle, pairwise
from pathlib import Path
from typing import Any

Search = dict[str, Any]
CENTRE = (-35, 60, 185)  # of the balloon, in mm. Its height moves by run
KINDS = {"bipo214": 5, "bipo212": 3, "alpha_n": 3, "krypton85": 2, "accidental": 5}
KINDS |= {"muon_follower": 4, "carbon11": 3, "lithium9": 2, "singles": 3}
FORMS = [
    "official",
    "kamland_first",
    "kamland_second",
    "kamland_likelihood",
    "borexino_first",
    "borexino_last",
    "hits_only",
    "posterior",
    "by_classes",
    "by_gap",
    "by_counts",
    "all_in_where",
    "negated",
    "unchecked",
    "by_hand",
    "ellipse",
    "sliding_volume",
    "geoneutrino",
    "relic",
    "on_carbon",
    "graded_veto",
    "neutron_spheres",
    "spallation_score",
    "two_periods",
    "by_dates",
    "instrumental",
    "preselection",
    "shift_crew",
    "outer_shell",
    "flagged_runs",
]  # the thirty of kind `ibd`
TRACK = "x, y, z, sin(trk_theta) * cos(trk_phi), sin(trk_theta) * sin(trk_phi), cos(trk_theta)"
RETRIGGER = 1 << 16


def pair(prompt: str, delayed: str, start: str, end: str, where: str, *vetoes: Search, **more: Any) -> Search:
    search = {
        "prompt": prompt,
        "delayed": delayed,
        "window": [start, end],
        "where": where,
        "vetoes": list(vetoes),
    }
    return {key: value for key, value in search.items() if value} | more


def before(events: str, length: str, **more: Any) -> Search:
    return {"events": events, "window": [f"prompt - {length}", "prompt"]} | more


class Analyst:
    """Has their own cleaning, energy (`self.e`), radius and muons. The first is official."""

    def __init__(self, rng: random.Random, official: bool, runs: list[Any]) -> None:
        self.rng, self.official, self.runs = rng, official, runs
        self.good = [run.number for run in runs if not run.burst]
        v, pick = self.vary, self.pick
        radii, heights = (
            [0, 3000, 4000, 4800, 5400, 5900, 6300, 7500],
            [-7500, -4000, -1500, 1500, 4000, 7500],
        )
        shape = [
            [
                round(1 - 0.07 * min((a + b) / 13000, 1) ** 3 - 0.015 * (c + d) / 13000, 4)
                for c, d in pairwise(heights)
            ]
            for a, b in pairwise(radii)
        ]
        errors = cycle(
            [rng.gauss(1, 0.002) for _ in range(6)]
        )  # a fixed number of draws keeps the cuts the same at any size
        self.tables: Search = {
            "escale": self.by_run(lambda run: round(next(errors) / run.scale, 4)),
            "hits_per_mev": self.by_run(lambda run: round(280 * run.scale, 1)),
            "av_offset": self.by_run(lambda run: round(run.lift, 1)) | {"unit": "mm"},
            "uniformity": {
                "by": ["r_av", "z_av"],
                "edges": [[f"{e} mm" for e in es] for es in (radii, heights)],
                "values": shape,
            },
        }
        across = pick("(x + 35 mm)**2 + (y - 60 mm)**2", "(x + 3.5 cm)**2 + (y - 6 cm)**2", "x*x + y*y")
        self.define: Search = {
            "z_av": pick("z - av_offset", "z - av_offset", "z - 185 mm", "z - 18.4 cm"),
            "rho_av": f"sqrt({across})",
            "r_av": f"sqrt({across} + z_av**2)",
            "e_corr": pick(
                *["energy * escale"] * 3,
                "energy * escale / uniformity",
                "escale * energy / (1 - 0.07 * (r_av / 6.5 m)**3)",
            ),
            "n_corr": "nhits_cleaned * 280 / hits_per_mev",
        }
        self.e = pick("e_corr", "e_corr", "energy")
        hits = pick("nhits", "nhits_cleaned")
        self.classes: Search = {
            "muon": f"{hits} > {round(v(3400, 0.12))}",
            "ls_muon": pick("nhits > 8500", f"muon and q_total > {v(6)}e4"),
            "shower": f"muon and q_total > {v(1.6, 0.25)}e6",
            "neutron": {
                "events": f"nhits > {round(v(420, 0.2))} and not muon",
                "with": "muon",
                "window": [f"-{v(1.2)} ms", f"-{v(30)} us"],
            },
            "parent": {
                "events": "muon",
                "with": "fit_valid and 1.7 < energy < 2.7 and itr > 0.2",
                "window": ["20 us", f"{v(1.2)} ms"],
            },
        }
        self.cleaning(pick(0x8098_2100_0001_2256, 0x8008_2100_0001_2256, 0x0000_2100_0001_2256, 0x12256))

    def cleaning(self, mask: int) -> None:
        """A set bit means passed. Bits 52 and 55 need `dc_applied`, because the first runs lack them."""
        self.mask, m = mask, f"0x{mask:X}"
        forms = [
            f"((dc_applied & {m}) & dc_flagged) == (dc_applied & {m})",
            f"(dc_applied & ~dc_flagged & {m}) == 0",
        ]
        if not mask >> 52 & 1:
            forms += [f"(dc_flagged & {m}) == {m}"] * 3 + [f"(~dc_flagged & {m}) == 0"]
        trigger = self.pick(
            "trig_word != 0 and (trig_word & 0x8400) == 0",
            "not trig_word & 0x8400",
            "(trig_word & 0x8401) == 1",
        )
        self.classes["clean"] = f"{self.pick(*forms)} and {trigger}"
        self.classes["good"] = self.pick(
            "fit_valid and clean", "clean and fit_valid == 1", "fit_valid and clean and itr > 0.19"
        )

    def by_run(self, value: Any) -> Search:
        return {"by": "run", "values": {str(run.number): float(value(run)) for run in self.runs}}

    def vary(self, value: float, most: float = 0.35) -> float:
        """The usual value, or one up to 35% off. Edges near a peak or the balloon move less."""
        if not self.official and self.rng.random() < 0.7:
            value = float(f"{value * (1 + self.rng.uniform(-most, most)):.{2 if most > 0.1 else 3}g}")
        return int(value) if value == int(value) else value

    def pick(self, *choices: Any) -> Any:
        return choices[0] if self.official else self.rng.choice(choices)

    def band(self, low: float, high: float, metres: float = 0) -> str:
        low, high = self.vary(low, 0.06), self.vary(high, 0.06)
        terms = [
            "good",
            self.pick(f"{low} < {self.e} < {high}", f"{self.e} >= {low} MeV and {self.e} <= {high} MeV"),
        ]
        terms += [f"r_av < {self.vary(metres, 0.04)} m"] if metres else []
        return " and ".join(self.pick(terms, terms[::-1], terms[1:] + terms[:1]))

    def after(self, events: str, length: str, where: str = "") -> Search:
        """A veto, in one of three spellings. `where` says MEMBER for the one in question."""
        veto, member = self.pick(
            ({"around": "either", "window": [f"-{length}", "0 ns"]}, "member"),
            ({"window": [f"prompt - {length}", "delayed"]}, "prompt"),
            ({"around": "delayed", "window": [f"-{length}", "0 ns"]}, "member"),
        )
        return {"events": events} | veto | ({"where": where.replace("MEMBER", member)} if where else {})

    def muon_vetoes(self) -> list[Search]:
        return [self.after("muon", f"{self.vary(3)} ms"), self.after("shower", f"{self.vary(2)} s")]

    def cylinder(self) -> Search:
        near = f"line_distance(MEMBER, {TRACK}) < {self.vary(3)} m"
        return self.after("ls_muon and trk_theta > -9000", f"{self.vary(2)} s", near)

    def alone(self) -> Search:
        length = self.vary(2)
        veto = {"events": f"fit_valid and {self.e} > {self.vary(0.4)}", "around": "either"}
        return veto | {
            "window": [f"-{length} ms", f"{length} ms"],
            "where": f"distance(member) < {self.vary(2)} m",
        }

    def usual(self, *vetoes: Search, **more: Any) -> Search:
        members = self.band(0.9, 8.5, 5.6), self.band(1.8, 2.6, 5.6)
        return pair(
            *members, "500 ns", f"{self.vary(1000)} us", f"distance < {self.vary(1.8)} m", *vetoes, **more
        )

    # The antineutrino selection, in thirty forms.

    def ibd_official(self) -> Search:
        members = self.band(0.9, 8, 5.7), self.band(1.85, 2.5, 5.7)
        return pair(
            *members, "400 ns", "2 ms", "distance < 2.5 m", *self.muon_vetoes(), self.alone(), runs=self.good
        )

    def ibd_kamland_first(self) -> Search:
        prompt = f"good and {self.e} > {self.vary(2.6, 0.1)} and r_av < 5 m"
        delayed = f"{self.band(1.8, 2.6, 5)} and rho_av > {self.vary(1.2)} m"
        return pair(
            prompt, delayed, "0.5 us", "660 us", "distance < 1.6 m", *self.muon_vetoes(), self.cylinder()
        )

    def ibd_kamland_second(self) -> Search:
        whole = self.after("shower or (ls_muon and trk_theta == -9999)", "2 s")
        return self.usual(self.after("muon", "2 ms"), whole, self.cylinder()) | {
            "prompt": self.band(2.6, 8.5, 5.5)
        }

    def ibd_kamland_likelihood(self) -> Search:
        """A ratio of signal to accidentals, whose limit depends on the prompt's energy."""
        limits = [self.vary(limit) for limit in (0.6, 0.9, 0.5, 0.3, 0.02, 0.001)]
        self.tables["l_cut"] = {
            "by": [self.e],
            "edges": [[0.8, 1.2, 1.6, 2.2, 2.8, 3.5, 9.5]],
            "values": limits,
        }
        self.define["wall"] = "0.02 + exp((r_av - 5.7 m) / 25 cm)"
        ratio = "20 * exp(-dt / 207 us - (distance / 70 cm)**2) / (prompt.wall * delayed.wall) > prompt.l_cut"
        delayed = f"good and r_av < 6 m and (1.8 < {self.e} < 2.6 or 4.4 < {self.e} < 5.6)"
        vetoes = *self.muon_vetoes(), self.cylinder()
        return pair(
            self.band(0.9, 8.5, 6), delayed, "0.5 us", "1000 us", f"distance < 2 m and {ratio}", *vetoes
        )

    def ibd_borexino_first(self) -> Search:
        v = self.vary
        self.define["npe"] = "q_total * escale"
        prompt, delayed = (
            f"good and npe > {v(260, 0.1)} and r_av < 5.9 m",
            f"good and 540 < npe < {v(800, 0.1)} and alpha_beta < {v(1.5)}",
        )
        vetoes = self.after("ls_muon", "2 s"), self.after("muon", "2 ms")
        return pair(prompt, delayed, "20 us", "1280 us", f"distance < {v(1.1, 0.2)} m", *vetoes)

    def ibd_borexino_last(self) -> Search:
        """Two time windows, a distance from the balloon's measured shape, and vetoes by the kind of muon."""
        self.tables["vessel"] = {
            "by": ["z_av / r_av"],
            "edges": [[-1.01, -0.6, 0, 0.6, 0.9, 1.01]],
            "unit": "m",
        }
        self.tables["vessel"]["values"] = [6.52, 6.5, 6.49, 6.45, 6.1]
        prompt = f"good and n_corr > {self.vary(240, 0.1)} and vessel - r_av > {self.vary(50)} cm"
        delayed = "good and 480 < n_corr < 1500 and not alpha_beta > 1"
        others = {"events": "clean and n_corr > 480", "window": ["prompt - 2 ms", "delayed + 2 ms"]}
        vetoes = (
            self.after("muon", "2 ms"),
            self.after("parent", "2 s"),
            self.after("shower", "1.6 s"),
            self.cylinder(),
            others,
        )
        return pair(
            prompt,
            delayed,
            "2.5 us",
            "1280 us",
            "(dt <= 12.5 us or dt >= 20 us) and distance < 1.3 m",
            *vetoes,
        )

    def ibd_hits_only(self) -> Search:
        v, rest = self.vary, "and good and r_av < 5500 mm"
        members = (
            f"{v(250)} <= n_corr <= {v(2100, 0.15)} {rest}",
            f"{v(500, 0.06)} <= n_corr <= {v(700, 0.06)} {rest}",
        )
        vetoes = self.after("nhits > 3000", f"{v(20)} ms"), self.after("nhits > 8800", f"{v(500)} ms")
        return pair(*members, "1000 ns", "1000000 ns", f"distance < {v(1500)} mm", *vetoes, runs=self.good)

    def ibd_posterior(self) -> Search:
        """Wide cuts, and then a log-likelihood with each run's rate of accidentals as its prior."""
        errors = cycle([self.rng.gauss(0, 0.05) for _ in range(6)])
        self.tables["prior"] = self.by_run(lambda run: round(-0.6 * run.radon + next(errors), 3))
        score = f"prompt.prior - dt / 207 us - 3 * log(0.3 + distance / 1 m) - 0.5 * ((delayed.{self.e} - 2.17 MeV) / 0.16 MeV)**2"
        members = self.band(0.9, 8, 5.8), self.band(1.5, 3, 5.8)
        return pair(
            *members, "400 ns", "2 ms", f"{score} > -{self.vary(6, 0.2)}", *self.muon_vetoes(), self.alone()
        )

    def ibd_by_classes(self) -> Search:
        self.classes["ringing"] = {
            "events": "nhits > 0",
            "with": "muon",
            "window": [f"-{self.vary(2)} ms", "0 ns"],
        }
        self.classes["spalled"] = {
            "events": "nhits > 0",
            "with": "shower",
            "window": [f"-{self.vary(2)} s", "0 ns"],
        }
        search = self.usual()
        return search | {
            member: f"{search[member]} and not ringing and not spalled" for member in ("prompt", "delayed")
        }

    def ibd_by_gap(self) -> Search:
        """Keeps the times since the last muon and shower, to plot them later."""
        columns = {"gap": "dt(prompt)", "charge": "q_total"}
        search = self.usual(
            near={
                "mu": before("muon", "10 s", columns=columns),
                "sh": before("shower", "60 s", columns=columns),
            }
        )
        search["where"] += f" and not mu_gap <= {self.vary(5)} ms and not sh_gap <= {self.vary(1.5)} s"
        return search

    def ibd_by_counts(self) -> Search:
        """Lets a little carbon-14 lie near the pair, but no more."""
        extra = {
            "events": "(trig_word & 0x400) == 0",
            "window": ["prompt - 1 ms", "delayed + 1 ms"],
            "sums": {"hits": "nhits"},
        }
        search = self.usual(near={"extra": extra, "sh": before("shower", f"{self.vary(2)} s")})
        search["where"] += f" and extra_count <= 7 and extra_hits < {self.vary(600)} and sh_count == 0"
        return search

    def ibd_all_in_where(self) -> Search:
        """One long string, as for TTree::Draw on a tree of pairs."""
        e, v = self.e, self.vary
        where = f"prompt.{e} > {v(0.9, 0.1)} && prompt.{e} < 8 && delayed.{e} > 1.8 && delayed.{e} < {v(2.6, 0.06)}"
        where += f" && max(prompt.r_av, delayed.r_av) < {v(5.6, 0.04)} m && distance < {v(1.5)} m"
        return pair("good", "good", "500 ns", "1 ms", where, *self.muon_vetoes())

    def ibd_negated(self) -> Search:
        """From a macro's `if (...) continue;`, so NaN passes."""
        rest = f"!(r_av > {self.vary(5700, 0.04)} mm) && good"
        prompt, delayed = (
            f"!({self.e} < {low} || {self.e} > {high}) && {rest}" for low, high in ((0.9, 8.0), (1.85, 2.5))
        )
        return pair(
            prompt,
            delayed,
            "400 ns",
            f"{self.vary(800)} us",
            f"!(distance > {self.vary(1500)} mm)",
            *self.muon_vetoes(),
        )

    def ibd_unchecked(self) -> Search:
        """A student's first: the origin for a centre, no `fit_valid`, no calibration, and two cleaning bits."""
        rest = f"r < {self.vary(5.5, 0.04)} m and (dc_flagged >> 4) & 1 and (dc_flagged >> 9) & 1"
        veto = before("nhits > 3000", f"{self.vary(100)} ms")
        return pair(
            f"energy > 1 and {rest}",
            f"abs(energy - 2.2) < 0.4 and {rest}",
            "0 ns",
            "1 ms",
            "distance < 2 m",
            veto,
            runs=self.good,
        )

    def ibd_by_hand(self) -> Search:
        """Squares, and the volume cut on the pair's midpoint."""
        apart = " + ".join(f"(prompt.{c} - delayed.{c})**2" for c in "xyz")
        middle = " + ".join(f"((prompt.{c} + delayed.{c}) / 2)**2" for c in ("x", "y", "z_av"))
        where = f"{apart} < ({self.vary(1.5)} m)**2 and {middle} < ({self.vary(5.5, 0.04)} m)**2"
        return pair(
            self.band(1, 9), self.band(1.9, 2.5), "1 us", f"{self.vary(900)} us", where, *self.muon_vetoes()
        )

    def ibd_ellipse(self) -> Search:
        self.define["pull"] = "(e_corr / 1 MeV - 2.18) / (0.07 * sqrt(e_corr / 1 MeV))"
        where = f"(dt / {self.vary(1.1, 0.2)} ms)**2 + (distance / {self.vary(1.8)} m)**2 < 1"
        delayed = f"abs(pull) < {self.vary(3.2, 0.2)} and good"
        return pair(
            self.band(0.9, 10, 5.7), delayed, "1 us", "1.5 ms", where, *self.muon_vetoes(), self.alone()
        )

    def ibd_sliding_volume(self) -> Search:
        prompt = f"{self.band(0.9, 9)} and r_av < min(6.3 m, {self.vary(4.8, 0.06)} m + {self.e} * (35 cm / 1 MeV))"
        return self.usual(*self.muon_vetoes()) | {"prompt": prompt, "delayed": self.band(1.8, 2.6, 6.3)}

    def ibd_geoneutrino(self) -> Search:
        search = self.usual(*self.muon_vetoes(), self.cylinder(), self.alone(), runs=self.good)
        search["prompt"] = (
            f"{self.band(0.9, 2.7, 5.7)} and alpha_beta < {self.vary(0.5)} and not (z_av > 4 m and rho_av < 1.5 m)"
        )
        search["delayed"] += " and -100 < alpha_beta < 1"
        return search

    def ibd_relic(self) -> Search:
        """The reactor's tail and above. A prompt may be as bright as a muon, so muons go by their charge."""
        vetoes = (
            self.after("q_total > 1e4", "2 ms"),
            self.after("q_total > 1e6", f"{self.vary(5)} s"),
            self.cylinder(),
        )
        second = {"events": self.band(1.8, 2.6), "window": ["prompt", "prompt + 1.5 ms"]}
        return self.usual(*vetoes, second) | {"prompt": self.band(5.5, 30, 6)}

    def ibd_on_carbon(self) -> Search:
        """Captures on carbon have few accidentals, so they get looser cuts."""
        self.classes |= {"on_h": self.band(1.9, 2.5, 5.5), "on_c": self.band(4.4, 5.5, 6.2)}
        where = f"(delayed.on_h and distance < {self.vary(1.2)} m and dt < 800 us) or (delayed.on_c and distance < 2 m)"
        return pair(self.band(0.9, 8.5, 6.2), "on_h or on_c", "3 us", "1.5 ms", where, *self.muon_vetoes())

    def ibd_graded_veto(self) -> Search:
        """One veto, which lasts the longer the brighter the muon."""
        return self.usual(
            before("muon", "10 s", where=f"dt(prompt) < 3 ms + q_total / 1e6 * {self.vary(400)} ms")
        )

    def ibd_neutron_spheres(self) -> Search:
        sphere = self.after(
            "neutron and fit_valid", f"{self.vary(1.2)} s", f"distance(MEMBER) < {self.vary(3)} m"
        )
        self.classes["spray"] = self.classes["parent"] | {"at_least": self.pick(3, 2, 5)}
        return self.usual(
            self.after("muon", f"{self.vary(5)} ms"),
            sphere,
            self.after("spray", f"{self.vary(10)} s"),
            self.alone(),
        )

    def ibd_spallation_score(self) -> Search:
        term = f"q_total / 1e6 * exp(-dt(prompt) / 257 ms - line_distance(prompt, {TRACK}) / 80 cm)"
        near = {"li": before("muon and trk_theta >= 0", f"{self.vary(3)} s", sums={"score": term})}
        search = self.usual(self.after("muon", "2 ms"), near=near)
        return search | {"where": f"li_score < {self.vary(0.01)} and {search['where']}"}

    def ibd_two_periods(self) -> Search:
        """Limits on hits for before and after the fluor was added."""
        first, rest = self.runs[len(self.runs) * 2 // 3].number, f"good and r_av < {self.vary(5.6, 0.04)} m"
        prompt = f"((run < {first} and nhits > 235) or (run >= {first} and nhits > 260)) and nhits < 2400 and {rest}"
        delayed = (
            f"((run < {first} and 500 < nhits < 710) or (run >= {first} and 550 < nhits < 770)) and {rest}"
        )
        return self.usual(*self.muon_vetoes()) | {"prompt": prompt, "delayed": delayed}

    def ibd_by_dates(self) -> Search:
        """A gain by time, not by run, and only the stretches in which the reactors were at full power."""
        runs, end = self.runs[::2], self.runs[-1].start + self.runs[-1].length
        self.tables["gain"] = {"by": ["time"], "edges": [[run.start for run in runs] + [end]]}
        self.tables["gain"]["values"] = [round(float(run.scale), 3) for run in runs]
        self.define["e_corr"], self.e = "energy / gain", "e_corr"
        times = [
            [runs[0].start + (end - runs[0].start) * part // 100 for part in parts]
            for parts in ((0, 35), (45, 90))
        ]
        return self.usual(*self.muon_vetoes(), times=times, gap_margin="2 s")

    def ibd_instrumental(self) -> Search:
        """Distrusts the electronics: bursts, light in the neck, orphans, flashers, and any trigger just before."""
        self.classes["burst"] = {
            "events": "nhits > 300",
            "with": "nhits > 300",
            "window": ["-1 ms", "1 ms"],
            "at_least": 5,
        }
        vetoes = [{"events": "burst", "window": [f"prompt - {self.vary(200)} ms", "delayed + 100 ms"]}]
        vetoes += [{"events": "neck_hits >= 3 and not muon", "around": "prompt", "window": ["-1 s", "1 s"]}]
        vetoes += [
            self.after("trig_word == 0", "10 ms"),
            self.after("(dc_flagged & 0x10) == 0 and nhits > 100", "3 ms"),
        ]
        return self.usual(*self.muon_vetoes(), *vetoes, before("nhits > 0", f"{self.vary(20)} us"))

    def ibd_preselection(self) -> Search:
        """Loose, to train a classifier on."""
        prompt, delayed = (
            "fit_valid and energy > 0.7 and r_av < 6.2 m",
            "fit_valid and 1.4 < energy < 6 and r_av < 6.2 m",
        )
        return pair(
            prompt,
            delayed,
            "0 ns",
            f"{self.vary(2.5)} ms",
            "distance < 3 m",
            self.after("muon", "1 ms"),
            runs=self.good,
        )

    def ibd_shift_crew(self) -> Search:
        latest = self.runs[-max(3, len(self.runs) // 8) :]
        return self.usual(
            self.after("muon", f"{self.vary(200)} ms"), runs=[f"{latest[0].number}-{latest[-1].number}"]
        )

    def ibd_outer_shell(self) -> Search:
        """Out to the film, above the gammas, and without the cone below the neck."""
        prompt = f"{self.band(3.1, 8.5)} and {self.vary(0.3)} < (r_av / 6.5 m)**3 < 1 and atan2(rho_av, z_av) > {self.vary(0.3)}"
        return pair(
            prompt,
            self.band(1.6, 2.6),
            "3 us",
            f"{self.vary(600)} us",
            "distance < 1.1 m",
            *self.muon_vetoes(),
        )

    def ibd_flagged_runs(self) -> Search:
        """Run quality as a table, and SNO+'s 20 s, which at this depth only the largest showers can have."""
        self.tables["quality"] = self.by_run(lambda run: not run.burst)
        search = self.usual(
            self.after("muon", "10 ms"), self.after(f"q_total > {self.vary(5)}e6", "20 s"), gap_margin="20 s"
        )
        search["vetoes"].append(
            {"events": "good and nhits > 200", "around": "both", "window": ["-1.5 ms", "1.5 ms"]}
        )
        return search | {"prompt": f"quality > 0 and {search['prompt']}"}

    # The backgrounds. `n` picks the form.

    def bipo214(self, n: int) -> Search:
        v, veto = self.vary, self.after("muon", f"{self.vary(3)} ms")
        close, alpha = f"distance < {v(1)} m", self.band(0.62, 1.1)
        if n == 0:
            return pair(
                self.band(1.25, 3.5, 4),
                self.band(0.65, 1.1, 4),
                "3.7 us",
                "1 ms",
                close,
                *self.muon_vetoes(),
                runs=self.good,
            )
        if n == 1:  # in hits, without `fit_valid`: two sentinels are 0 mm apart
            return pair(
                f"clean and {v(330)} < nhits_cleaned < 1050",
                "clean and 170 < nhits_cleaned < 320",
                "4 us",
                f"{v(1000)} us",
                close,
            )
        if n == 2:  # the radon that came down the neck
            latest = [run.number for run in self.runs[len(self.runs) // 2 :][:24]]
            return pair(
                f"{self.band(1, 3.5)} and z_av > {v(3)} m and rho_av < {v(2)} m",
                alpha,
                "4 us",
                "1.2 ms",
                close,
                veto,
                runs=latest,
            )
        if n == 3:  # on the film, with a long window for a fit of the lifetime
            return pair(
                f"{self.band(1.6, 3.3)} and r_av > 6.1 m",
                f"{alpha} and alpha_beta > {v(2)}",
                "20 us",
                f"{v(4)} ms",
                close,
                veto,
            )
        # Polonium-214's rare gamma, which leaks towards the neutron's peak.
        return pair(
            self.band(1.25, 3.5, 5.8),
            f"{self.band(0.95, 1.9, 5.8)} and alpha_beta > 0",
            "4 us",
            "1 ms",
            close,
            veto,
            self.alone(),
        )

    def bipo212(self, n: int) -> Search:
        self.cleaning(self.mask & ~RETRIGGER)
        if n == 2:  # what is a retrigger, and what an alpha?
            return pair(
                "nhits > 150 and not muon",
                "nhits > 20",
                "400 ns",
                "1 us",
                f"delayed.nhits > {self.vary(0.2)} * prompt.nhits",
            )
        members = (
            (self.band(0.4, 2.4, 5.7), self.band(0.85, 1.35, 5.7))
            if n
            else (self.band(0.3, 2.4), f"{self.band(0.8, 1.4)} and alpha_beta > 0")
        )
        return pair(
            *members,
            "400 ns",
            f"{self.vary((2000, 3000)[n])} ns",
            f"distance < {self.vary(1)} m",
            self.after("muon", "2 ms"),
        )

    def alpha_n(self, n: int) -> Search:
        if n == 0:  # recoiling protons
            return self.usual(*self.muon_vetoes()) | {
                "prompt": f"{self.band(0.7, 3.6, 6)} and alpha_beta > -{self.vary(1.5)}"
            }
        if n == 1:  # on the film: protons, or oxygen's 6 MeV
            prompt = f"good and r_av > 5.9 m and (5.3 < {self.e} < 6.8 or (1.3 < {self.e} < 3.5 and alpha_beta > {self.vary(1)}))"
            return pair(
                prompt,
                self.band(1.7, 2.5),
                "3 us",
                f"{self.vary(700)} us",
                "distance < 1.2 m",
                *self.muon_vetoes(),
            )
        source = [
            run.number for run in self.runs if run.burst == "source"
        ]  # beryllium's, to calibrate the pulse shape
        prompt = (
            "fit_valid and trig_word & 0x8000 and e_corr > 0.7 and sqrt(rho_av**2 + (z_av + 1.5 m)**2) < 1 m"
        )
        return pair(
            prompt,
            "fit_valid and 1.8 < e_corr < 2.6",
            "3 us",
            "1 ms",
            f"distance < {self.vary(1.5)} m",
            runs=source,
        )

    def krypton85(self, n: int) -> Search:
        self.cleaning(self.mask & ~RETRIGGER)
        gamma, veto = (
            f"{self.band(0.36, 0.58, 5.5)} and alpha_beta < {self.vary(2)}",
            self.after("muon", f"{self.vary(300)} ms"),
        )
        if n:  # the beta is often too faint to fit
            return pair(
                f"clean and 10 <= nhits <= {round(self.vary(60, 0.2))}",
                gamma,
                "500 ns",
                f"{self.vary(6)} us",
                "",
                veto,
            )
        return pair(
            f"good and {self.e} < {self.vary(200, 0.2)} keV",
            gamma,
            "420 ns",
            "5840 ns",
            f"distance < {self.vary(1.5)} m",
            veto,
        )

    def accidental(self, n: int) -> Search:
        v = self.vary
        if n == 0:
            return self.ibd_official() | {"shifts": {"from": f"{v(5)} s", "step": "2 ms", "count": 200}}
        if n == 1:
            return self.ibd_kamland_likelihood() | {
                "shifts": [f"{seconds} s" for seconds in (1, 2, 5, 10, 20, 30, 45, 60)]
            }
        if n == 2:
            return self.ibd_by_hand() | {"shifts": {"from": "100 ms", "step": f"{v(50)} ms", "count": 20}}
        vetoes = [
            {"events": e, "around": "either", "window": [f"-{t}", "0 ns"]}
            for e, t in (("muon", "2 ms"), ("shower", "2 s"))
        ]
        return self.usual(*vetoes, runs=self.good) | {
            "window": [["10 ms", "20 s"], ["0.2 s", f"{v(1.2)} s"]][n - 3]
        }  # KamLAND's

    def muon_follower(self, n: int) -> Search:
        v = self.vary
        if n == 0:  # the yield of neutrons, once the electronics have recovered
            return pair(
                "ls_muon",
                f"fit_valid and 1.7 < {self.e} < 2.7 and itr > 0.2",
                f"{v(150)} us",
                f"{v(1300)} us",
                "",
                before("muon", "5 ms"),
            )
        if n == 1:  # everything, to study afterpulses
            return pair("muon", "(trig_word & 0x400) == 0", "0 ns", f"{v(500)} us", "", runs=self.good)
        if n == 2:  # boron-12
            return pair(
                "ls_muon",
                self.band(4, 14, 6),
                "2 ms",
                f"{v(120)} ms",
                "",
                {"events": "muon", "around": "delayed", "window": ["-2 ms", "0 ns"]},
            )
        self.classes["cluster"] = {
            "events": "good and 1.7 < energy < 2.7",
            "with": "good and 1.7 < energy < 2.7",
            "at_least": 2,
        }
        self.classes["cluster"] |= {"window": ["-1 ms", "1 ms"], "where": f"distance < {v(2.5)} m"}
        return {"prompt": "cluster"}  # neutrons in clusters, whether or not the muon was seen

    def carbon11(self, n: int) -> Search:
        """The threefold coincidence of a muon, its neutron, and a positron up to hours later."""
        v, positron = self.vary, self.band(1, 2, 5)
        self.classes["captured"] = self.classes["neutron"] | {
            "events": "fit_valid and 1.8 < energy < 2.7 and itr > 0.2"
        }
        if n == 0:  # the tagged sample
            near = before(
                "captured",
                f"{v(2)} h",
                where=f"distance(prompt) < {v(1.2)} m",
                pick="closest",
                columns={"age": "dt(prompt)"},
            )
            return {"prompt": positron, "near": {"tag": near}, "where": "tag_count > 0 and tag_age > 1 s"}
        if n == 1:  # what is left for the pep and CNO neutrinos
            sphere = before("captured", f"{v(150)} min", where=f"distance(prompt) < {v(1)} m")
            tube = before(
                "parent and trk_theta >= 0",
                f"{v(90)} min",
                where=f"line_distance(prompt, {TRACK}) < {v(50)} cm",
            )
            return {"prompt": positron, "vetoes": [before("muon", "300 ms"), sphere, tube], "runs": self.good}
        return pair(
            "captured", positron, "10 s", f"{v(90)} min", f"distance < {v(1)} m"
        )  # as pairs, for the lifetime

    def lithium9(self, n: int) -> Search:
        search = self.usual(self.after("muon", "2 ms")) | {
            "prompt": self.band(1.5, 12, 6.2),
            "delayed": self.band(1.8, 2.6, 6.2),
        }
        if n:
            near = before(
                "ls_muon and trk_theta >= 0",
                f"{self.vary(5)} s",
                pick="closest",
                by=f"line_distance(prompt, {TRACK})",
            )
            near["columns"] = {"miss": near["by"], "gap": "dt(prompt)"}
            return search | {
                "near": {"mu": near},
                "where": f"{search['where']} and mu_miss < {self.vary(3)} m",
            }
        near = before(
            "shower or parent", f"{self.vary(10)} s", pick="all", columns={"gap": "dt(prompt)"}
        )  # a row for each
        return search | {"near": {"mu": near}, "where": f"{search['where']} and mu_gap > 2 ms"}

    def singles(self, n: int) -> Search:
        v = self.vary
        if n == 0:  # solar boron-8
            return {
                "prompt": self.band(3.2, 15, 5.5),
                "vetoes": [before("muon", f"{v(200)} ms"), before("shower", f"{v(6.5)} s")],
            }
        if n == 1:  # where polonium-210 is lowest
            prompt = f"{self.band(0.33, 0.57)} and alpha_beta > {v(3)} and rho_av < {v(2)} m and abs(z_av - 80 cm) < {v(1)} m"
            return {"prompt": prompt, "vetoes": [before("muon", "300 ms")]}
        prompt = f"fit_valid and 50 < n_corr < {v(90, 0.15)} and r_av < {v(4.5, 0.1)} m and (itr < 0.22 or isnan(alpha_beta))"
        return {
            "prompt": prompt,
            "vetoes": [before("nhits > 200", f"{v(500)} us")],
            "runs": self.good[-3:],
        }  # carbon-14 piled up

    def complete(self, search: Search) -> Search:
        """Adds the classes, quantities and tables that the search uses."""
        own = {"classes": self.classes, "define": self.define, "tables": self.tables}
        while True:
            words = set(re.findall(r"\w+", json.dumps(search)))
            used = {
                key: {name: value for name, value in known.items() if name in words}
                for key, known in own.items()
            }
            if search == (search := search | {key: value for key, value in used.items() if value}):
                return search


def write(folder: Path, seed: int, runs: list[Any]) -> None:
    rng, found = random.Random(seed), list[Search]()
    for kind, count in ({"ibd": len(FORMS)} | KINDS).items():
        for n in range(count):
            analyst = Analyst(rng, not found, runs)
            search = getattr(analyst, f"ibd_{FORMS[n]}")() if kind == "ibd" else getattr(analyst, kind)(n)
            found.append({"id": f"{kind}_{n}", "kind": kind, "arguments": analyst.complete(search)})
    (folder / "searches.json").write_text(json.dumps(found, indent=1) + "\n")
