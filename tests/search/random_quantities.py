"""Seeded searches with tables, defined quantities, multiplicities, sums and closest picks."""

import numpy as np

from .random_events import ENERGIES
from .random_searches import COMPARISONS, Searches, duration

FORMS = [
    "energy * scale",
    "energy * scale * shape",
    "energy / shape",
    "(energy + offset) * scale",
    "offset - energy * -2",
    "energy * drift",
    "energy * curve * scale",
    "energy * 1.25",
    "energy * scale + 0.125 * energy ** 2",
    "max(energy * shape, 0.5)",
    "energy * quality * scale",
    "curve * 1 MeV",
    "(isnan(energy) * scale + shape) * 1 MeV",
]


class QuantitySearches(Searches):
    """Factors are mostly powers of two, so that calibrated values fall exactly on the limits too."""

    def draw(self):
        self.factors = self.pick([1, 1, 0.5, 2], [0.99, 1, 1.02], [1, 2, None], [0, 1, 2], [-1, 0.5, 1])
        defined = {"e": self.pick(*FORMS), "twice": "2 * e", "height": "z + lift", "low": "e < 2"}
        return super().draw() | {"tables": self.tables(), "define": defined}

    def values(self, *shape):
        return [self.values(*shape[1:]) for _ in range(shape[0])] if shape else self.pick(*self.factors)

    def tables(self):
        runs = sorted(set(self.sample.table["run"].to_pylist()))
        times = sorted({self.stored("time") + self.pick(0, 1) for _ in range(6)})
        radii = ["0 m", "1.5 m", "2500 mm", self.pick("3 m", "30 m")]
        return {
            "scale": {"by": "run", "values": {run: self.values() for run in runs}},
            "offset": {
                "by": "run",
                "values": {str(run): self.pick(0, 250, -500) for run in runs},
                "unit": "keV",
            },
            "shape": {
                "by": ["r", "z"],
                "edges": [radii, [-15000, 0, self.pick(2000, 15000)]],
                "values": self.values(3, 2),
            },
            "curve": {"by": "energy", "edges": [0.25, "700 keV", 2, 20], "values": self.values(3)},
            "lift": {
                "by": ["module"],
                "edges": [[-2, 0, 3]],
                "values": [0, self.pick(0.5, -1.5)],
                "unit": "m",
            },
            "drift": {
                "by": self.pick("time", "time + 1 ns"),
                "edges": [self.pick(time, str(np.datetime64(time, "ns"))) for time in [times[0] - 9, *times]],
                "values": self.values(len(times)),
            },
        }

    def event_test(self, of=""):
        if self.chance(0.5):
            return super().event_test(of)
        op, (low, high) = self.pick(*COMPARISONS), sorted(self.random.sample(ENERGIES, 2))
        return self.pick(
            *[
                f"{low} <= {of}e {self.pick('<', '<=')} {high}",
                f"{of}e {self.pick('>', '>=')} {self.energy()}",
            ]
            * 2,
            f"{of}twice {op} {self.energy()}",
            f"not ({of}e {op} {self.energy()})",
            f"{of}height {op} {self.length()}",
            f"{of}r * {of}scale {op} {self.length()}",
            f"{of}shape {op} 1",
            f"{self.pick('', 'not ')}{of}low",
        )

    def pair_test(self, near):
        if near and self.chance(0.3):
            return f"{self.pick(*near)}_total {self.pick(*COMPARISONS)} {self.energy()}"
        return "prompt.e < delayed.e" if self.chance(0.1) else super().pair_test(near)

    def event_class(self):
        definition = super().event_class()
        return definition | {"at_least": self.pick(1, 2, 2, 3, 5)} if "with" in definition else definition

    def near(self):
        near, member = super().near(), self.pick(*self.members)
        near["sums"] = {"total": "e", "plain": "quality - 0.1", "tracks": "ux", "away": f"distance({member})"}
        if self.chance(0.7):
            near["pick"] = "closest"
            by = [
                f"distance({member})",
                f"abs(dt({member}))",
                f"line_distance({member}, x, y, z, ux, uy, uz)",
                "-e",
            ]
            near |= {"by": self.pick(*by)} if self.chance(0.5) else {}
        return near

    def histogram(self):
        """Its axes, and a weight."""
        times = sorted({self.stored("time") // 1024 * 1024 + self.pick(0, 0, 1) * 1024 + 1 for _ in range(4)})
        dates = [str(np.datetime64(time, "ns")) for time in [times[0] - 10**9, *times]]
        axes = [{"of": "prompt.e", "edges": [0.25, 1, 2.5, 12]}, {"of": "prompt.time", "edges": dates}]
        weights = ["prompt.scale / 3", "prompt.event * 1e-30 - prompt.ux * 1e30", "prompt.e", "prompt.good"]
        weights += [f"prompt.time / {duration(10**9)}"]
        return axes[: self.pick(1, 2)], self.pick(*weights)
