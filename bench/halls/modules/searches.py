"""Forty searches, each by another analyst. The official values follow Daya Bay's; generate.py calls `write`."""

import json
import random
from pathlib import Path
from typing import Any

Search = dict[str, Any]
KINDS = {"ibd_gd": 14, "ibd_h": 4, "accidental": 4, "singles": 3, "muon_neutron": 3}
KINDS |= {"boron12": 2, "lithium9": 3, "bipo": 3, "fast_neutron": 2, "flasher": 2}
SAME, MINE = "prompt.module == delayed.module", "module == prompt.module"


class Analyst:
    """Has habits of their own, and a method for each kind, whose `n` picks the style. The first is official."""

    def __init__(self, rng: random.Random, official: bool, runs: list[int], good: list[int]) -> None:
        self.rng, self.official, self.runs, self.good = rng, official, runs, good
        v = self.vary
        ellipse = f"quadrant**2 + (max_q / {v(0.45, 0.2)})**2"
        box = f"max_q < {v(0.35)} and quadrant < {v(0.9, 0.2)}"
        clean = self.pick(
            f"log10({ellipse}) < 0", f"{ellipse} < 1", box, f"{ellipse} < 1 and not psd > {v(0.36, 0.1)}"
        )
        by_charge = self.pick(False, False, True)
        self.classes: Search = {
            "clean": clean + self.pick("", " and (trigger & 4) == 0"),
            "pool_muon": self.pick("module >= 5", "(module == 5 or module == 6)")
            + f" and nhit > {round(v(12))}",
            "muon": f"charge > {v(3000)} and module <= 4" if by_charge else f"energy > {v(20)}",
            "shower": f"charge > {v(3e5)} and module <= 4" if by_charge else f"energy > {v(2.5)} GeV",
        }

    def vary(self, value: float, most: float = 0.4) -> float:
        """The official value, or one 5-40% off. Edges near a peak move less."""
        if not self.official and self.rng.random() < 0.65:
            value = float(f"{value * (1 + self.rng.choice([-1, 1]) * self.rng.uniform(0.05, most)):.2g}")
        return int(value) if value == int(value) else value

    def pick(self, *choices: Any) -> Any:
        return choices[0] if self.official else self.rng.choice(choices)

    def band(self, low: float, high: float, most: float = 0.2) -> str:
        return f"{self.vary(low, most)} < energy < {self.vary(high, most)} and clean"

    def muon_vetoes(self, around: str, shower: bool = True) -> list[Search]:
        vetoes: list[Search] = [
            {"events": "pool_muon", "window": [f"-{self.vary(600)} us", "2 us"]},
            {"events": "muon", "window": [f"-{self.vary(1)} ms", "2 us"], "where": MINE},
            {"events": "shower", "window": [f"-{self.vary(self.pick(1, 0.4))} s", "0 ns"], "where": MINE},
        ]
        return [veto | {"around": around} for veto in vetoes[: self.pick(3, 3, 3, 3, 2) if shower else 2]]

    def ibd(self, prompt: str, delayed: str, end: float, style: int, shower: bool = True) -> Search:
        end = self.vary(end)
        like: Search = {"events": self.band(0.7, 20), "where": MINE}
        multiplicity: list[list[Search]] = [
            [
                like | {"window": [f"delayed - {2 * end} us", "delayed"]},
                like | {"events": delayed, "window": ["delayed", f"delayed + {end} us"]},
            ],
            [like | {"window": [f"prompt - {end} us", f"delayed + {end} us"]}],
            [like | {"window": [f"-{end} us", f"{end} us"], "around": "either"}],
            [],
        ]
        vetoes = self.muon_vetoes(self.pick("delayed", "delayed", "either"), shower) + multiplicity[style]
        return {
            "prompt": prompt,
            "delayed": delayed,
            "window": ["1 us", f"{end} us"],
            "where": SAME,
            "vetoes": vetoes,
        }

    def ibd_gd(self, n: int, shower: bool = True) -> Search:
        search = self.ibd(self.band(0.7, 12), self.band(6, 12), 200, (0, 1, 0, 2, 0, 1, 3)[n % 7], shower)
        search["where"] += self.pick("", "", "", f" and distance < {self.vary(1.5)} m")
        search["prompt"] += self.pick("", "", "", f" and not psd > {self.vary(0.27, 0.1)}")
        if n in (5, 11):
            search["delayed"] += f" and rho < {self.vary(1.4, 0.2)} m and abs(z) < {self.vary(1.4, 0.2)} m"
        if n == 8:
            search["prompt"] += f" and module == {self.pick(1, 2, 3, 4)}"
        if n == 10:  # energy from the charge, with a scale of their own
            search["define"] = {"e": f"charge / {self.vary(170, 0.1)}"}
            search["delayed"] = "6 < e < 12 and clean"
        return search | ({"runs": self.good} if n % 4 == 3 else {})

    def ibd_h(self, n: int) -> Search:
        search = self.ibd(self.band(1.5, 12), self.band(1.9, 2.8, 0.1), 1500 if n % 2 else 400, n % 3)
        near = (
            f"distance + dt * (1 m / 600 us) < {self.vary(800)} mm"
            if n % 2
            else f"distance < {self.vary(50)} cm"
        )
        return search | {"where": f"{SAME} and {near}"}

    def accidental(self, n: int) -> Search:
        if n < 2:
            shifts = {"from": f"{self.vary(2)} s", "step": "2 ms", "count": (50, 10)[n]}
            return (self.ibd_gd, self.ibd_h)[n](0) | {"shifts": shifts}
        search = self.ibd(self.band(0.7, 12), self.band(6, 12), 200, 2)
        search["vetoes"] = self.muon_vetoes("either") + search["vetoes"][-1:]
        return search | {
            "window": [["1 ms", f"{self.vary(20)} ms"], ["1 s", f"{1000 + self.vary(5)} ms"]][n - 2]
        }

    def singles(self, n: int) -> Search:
        alone = {"events": self.band(0.7, 20), "window": [f"-{self.vary(400)} us", "200 us"], "where": MINE}
        cut = [
            self.band(6, 12),
            self.band(0.7, 12),
            f"{self.band(2.4, 3, 0.1)} and rho < {self.vary(1.3, 0.2)} m",
        ][n]
        search = {"prompt": cut, "vetoes": [*self.muon_vetoes("prompt"), alone]}
        return search | ({"runs": [self.rng.choice(self.good)]} if n == 1 else {})

    def muon_neutron(self, n: int) -> Search:
        prompt, delayed = "shower" if n == 1 else "muon", self.band(1.8, 12) if n == 1 else self.band(6, 12)
        window = [
            f"{self.vary(20) + 1000 * (n == 2)} us",
            f"{self.vary(200) + 1000 * (n == 2)} us",
        ]  # 2 is a sideband
        others = {"events": "muon", "window": [f"prompt - {self.vary(500)} us", "delayed"], "where": MINE}
        return {
            "prompt": prompt,
            "delayed": delayed,
            "window": window,
            "where": SAME,
            "vetoes": [others][: n != 1],
        }

    def boron12(self, n: int) -> Search:
        prompt = f"energy > {self.vary(1)} GeV" if n else "shower"
        where = SAME + (f" and distance < {self.vary(1.5)} m" if n else "")
        search = {"prompt": prompt, "delayed": self.band(5, 15), "window": ["2 ms", f"{self.vary(100)} ms"]}
        return search | {"where": where, "vetoes": self.muon_vetoes("delayed", shower=False)}

    def lithium9(self, n: int) -> Search:
        """Candidates soon after a shower, or after a muon that made one or two neutrons."""
        tagged = {
            "events": f"energy > {self.vary(500)}",
            "with": self.band(1.8, 12),
            "window": ["20 us", "200 us"],
        }
        self.classes["tagged"] = tagged | {"where": "other.module == module", "at_least": max(n, 1)}
        parent = {
            "events": "tagged" if n else "shower",
            "window": ["prompt - 5 s", "prompt - 1 ms"],
            "where": MINE,
        }
        search = self.ibd(self.band(3.5, 12), self.band(6, 12), 200, n, shower=False)
        near = {"mu": parent | {"pick": "last", "columns": {"gap": "dt(prompt)"}}}
        return search | {"near": near, "where": f"{SAME} and mu_gap < {self.vary(1)} s"}

    def bipo(self, n: int) -> Search:
        alpha = f" and psd > {self.vary(0.25, 0.1)}"
        prompt, delayed, start, end = [
            (self.band(1.5, 3.5), self.band(0.7, 1.3) + alpha, "10 us", f"{self.vary(700)} us"),  # Po-214
            (self.band(0.7, 2.5), self.band(0.95, 1.7) + alpha, "1 us", f"{self.vary(3)} us"),  # Po-212
            (
                self.band(0.6, 1.1) + alpha,
                self.band(0.7, 1.2) + alpha,
                "1 ms",
                f"{self.vary(6)} ms",
            ),  # Po-215
        ][n]
        search = {"prompt": prompt, "delayed": delayed, "window": [start, end]}
        vetoes = self.muon_vetoes("prompt", shower=False)[self.pick(0, 1) :]
        return search | {"where": f"{SAME} and distance < {self.vary(700)} mm", "vetoes": vetoes}

    def fast_neutron(self, n: int) -> Search:
        search = self.ibd(
            self.band(0.7, 100) + f" and psd > {self.vary(0.25, 0.1)}" * n, self.band(6, 12), 200, 3
        )
        if n == 0:  # only the outer pool saw the muon
            search["near"] = {
                "outer": {"events": "module == 6 and nhit > 12", "window": ["prompt - 300 ns", "prompt"]}
            }
            search["where"] += " and outer_count > 0"
        inner = {
            "events": f"module == 5 and nhit > {round(self.vary(12))}",
            "window": ["prompt - 600 us", "delayed"],
        }
        return search | {"vetoes": search["vetoes"][1:] + [inner][n:]}

    def flasher(self, n: int) -> Search:
        flash = f"energy > {self.vary(5)} and max_q > {self.vary(0.45, 0.2)}"
        if n:  # does a tube flash twice?
            return {
                "prompt": flash,
                "delayed": flash,
                "window": ["1 us", f"{self.vary(100)} us"],
                "where": SAME,
            }
        return {
            "prompt": f"{flash} and module == 3 and not muon",
            "runs": [f"{self.runs[-5]}-{self.runs[-1]}"],
        }


def write(folder: Path, seed: int, runs: list[int], good: list[int]) -> None:
    rng, found = random.Random(seed), list[Search]()
    for kind, count in KINDS.items():
        for n in range(count):
            analyst = Analyst(rng, not found, runs, good)
            arguments = getattr(analyst, kind)(n)
            used = {name: cut for name, cut in analyst.classes.items() if name in json.dumps(arguments)}
            found.append({"id": f"{kind}_{n}", "kind": kind, "arguments": arguments | {"classes": used}})
    (folder / "searches.json").write_text(json.dumps(found, indent=1) + "\n")
