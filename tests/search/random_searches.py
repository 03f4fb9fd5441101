"""Seeded searches in the whole language, with limits that fall exactly on a sample's values."""

import random
import re

from .random_events import ENERGIES, MASKS

COMPARISONS = ["<", "<=", ">", ">=", "==", "!="]
NAME = re.compile(r"(?<![\d] )\b(?!prompt|delayed|member)[a-z]\w*")  # Any word but a unit or a member.


def duration(ns):
    unit, size = next(
        each for each in [("s", 10**9), ("ms", 10**6), ("us", 10**3), ("ns", 1)] if ns % each[1] == 0
    )
    return f"{ns // size} {unit}"


def anchored(anchor, ns):
    return f"{anchor} {'-' if ns < 0 else '+'} {duration(abs(ns))}" if ns else anchor


class Searches:
    def __init__(self, seed, sample):
        self.random = random.Random(seed)
        self.sample = sample
        self.classes = []  # Those of the search being drawn.
        self.members = []

    def draw(self):
        self.classes, self.members = [], ["prompt"] if self.chance(0.15) else ["prompt", "delayed"]
        spec = {}
        for number in range(self.pick(0, 0, 0, 1, 2, 3)):
            spec.setdefault("classes", {})[f"class{number}"] = self.event_class()
            self.classes.append(f"class{number}")
        spec |= {member: self.cut() for member in self.members if self.chance(0.85)}
        if self.chance(0.25):
            spec["near"] = {name: self.near() for name in ["one", "two"][: self.pick(1, 1, 2)]}
        if "delayed" in self.members:
            start = self.pick(0, 0, 0, *self.sample.spans)
            end = self.pick(*(span for span in self.sample.spans if span >= start))
            spec["window"] = [self.pick(edge, duration(edge)) for edge in [start, end]]
            if self.chance(0.8):
                spec["where"] = self.combine(lambda: self.pair_test(list(spec.get("near", []))))
        if self.chance(0.5):
            spec["vetoes"] = [self.veto() | {"name": f"veto {n + 1}"} for n in range(self.pick(1, 1, 2, 3))]
        return spec | self.scope()

    def pick(self, *choices):
        return self.random.choice(choices)

    def chance(self, probability):
        return self.random.random() < probability

    def combine(self, test, depth=2):
        if depth == 0 or self.chance(0.5):
            return test()
        left, right = self.combine(test, depth - 1), self.combine(test, depth - 1)
        if self.chance(0.2):
            return f"{self.pick('not ', '!')}({left})"
        # Written side by side, two limits on one value may be refused as a slip.
        join = self.pick("and", "&&", "and", "or", "||")
        may_slip = join in ("or", "||") or ("==" in left and "==" in right)
        if may_slip and set(NAME.findall(left)) == set(NAME.findall(right)):
            left = f"not not ({left})"
        return f"({left}) {join} ({right})"

    def cut(self):
        return self.combine(self.event_test)

    def energy(self):
        value = self.pick(*ENERGIES)
        return self.pick(f"{value}", f"{value} MeV", f"{round(value * 1000)} keV")

    def length(self):
        value = self.pick(*self.sample.lengths)
        return self.pick(f"{value} mm", f"{value / 10} cm", f"{value / 1000} m")

    def stored(self, column):
        return self.sample.table[column][self.random.randrange(len(self.sample.table))].as_py()

    def event_test(self, of=""):
        """A test of one event; `of` is "" or a prefix such as "prompt."."""
        op, less = self.pick(*COMPARISONS), self.pick("<", "<=")
        if self.classes and self.chance(0.35):
            return f"{self.pick('', '', 'not ')}{of}{self.pick(*self.classes)}"
        if self.chance(0.5):
            low, high = sorted(self.random.sample(ENERGIES, 2))
            return self.pick(
                f"{low} {less} {of}energy <= {high}",
                f"{of}energy {self.pick('>', '>=')} {self.energy()}",
                f"{self.energy()} {op} {of}energy",
            )
        return self.pick(
            f"({of}flags & {self.pick(1, 2, 3, 4)}) {self.pick('!=', '!=', '==')} 0",
            f"(({of}flags >> 1) | (1 << {self.pick(0, 1)})) {op} 3",
            f"{of}flags {op} {self.pick(0, 1, 1.5, 2)}",
            f"{of}mask {op} {self.pick(*MASKS)}",
            f"({of}mask & {hex(self.pick(*MASKS))}) {self.pick('==', '!=')} 0",
            f"{of}{self.pick('r', 'rho', 'x', 'z')} {op} {self.length()}",
            f"abs({of}y) {op} {self.length()}",
            f"{of}module {op} {self.pick(-200, -1, 0, 0.5, 200)}",
            f"{of}module / 2 {op} 0.5",
            f"-{of}module * 3 + {of}flags {op} 1",
            f"{of}quality {op} {self.pick(0, 0.1, 0.5)}",
            f"{of}energy * {of}quality {op} {self.pick(0.2, 1, 2)}",
            f"{of}energy ** 2 {op} {self.pick(4, 16)}",
            f"{self.pick('min', 'max')}({of}module, 1) {op} {of}flags",
            f"{of}module {self.pick('//', '%')} {self.pick(2, -2)} {op} {self.pick(-1, 0, 1)}",
            f"(~{of}flags & 3) {op} 2",
            f"{of}mask - {of}module {op} {self.pick(*MASKS, 2.0**63)}",
            f"sqrt({of}quality) {op} 1",
            f"{self.pick('', 'not ')}isnan({of}{self.pick('energy', 'x', 'quality')})",
            f"{self.pick('', 'not ')}{of}good",
            f"{of}time {op} {self.stored('time')} ns",
            f"{of}event {op} {self.stored('event')}",
            f"{of}run {op} {self.stored('run')}",
        )

    def closeness(self, distance):
        """Most of these bound the distance; the rest only look as if they did."""
        return self.pick(
            *[f"{distance} {self.pick('<', '<=')} {self.length()}"] * 4,
            f"{self.length()} >= {distance}",
            f"not ({distance} > {self.length()})",
            f"{distance} {self.pick(*COMPARISONS)} {self.length()}",
        )

    def pair_test(self, near):
        op = self.pick(*COMPARISONS)
        if near and self.chance(0.4):
            name = self.pick(*near)
            return self.pick(f"{name}_count {op} 1", f"{name}_gap {op} {duration(self.offset())}")
        if self.chance(0.6):
            return self.closeness("distance")
        return self.pick(
            f"dt {op} {duration(self.pick(*self.sample.spans))}",
            f"prompt.energy {op} delayed.energy",
            f"prompt.module {op} delayed.module",
            f"delayed.z - prompt.z {op} {self.length()}",
            "distance + dt * (1 m / 600 us) < 2.9 m",
            self.event_test("prompt."),
            self.event_test("delayed."),
        )

    def offset(self):
        return self.pick(-1, -1, 1) * self.pick(*self.sample.reaches)

    def offsets(self):
        return sorted([self.offset(), self.offset()])

    def event_class(self):
        definition = {"events": self.cut()}
        if self.chance(0.7):
            definition |= {"with": self.cut(), "window": [duration(edge) for edge in self.offsets()]}
            if self.chance(0.5):
                tests = [
                    self.closeness("distance"),
                    self.event_test("other."),
                    "other.energy > energy",
                    "dt != 0",
                ]
                definition["where"] = self.pick(*tests)
        return definition

    def third_event_test(self, members):
        member, op = self.pick(*members), self.pick(*COMPARISONS)
        return self.pick(
            *[self.closeness(f"distance({member})")] * 3,
            f"dt({member}) {op} {duration(self.offset())}",
            f"line_distance({member}, x, y, z, ux, uy, uz) <= {self.length()}",
            f"module {op} {member}.module",
            self.event_test(),
            self.event_test(f"{member}."),
        )

    def veto(self):
        veto, members = {"events": self.pick(self.cut(), self.cut(), "(flags & 1) != 0")}, self.members
        if self.chance(0.35):
            veto |= {
                "around": self.pick("either", "both", self.pick(*members)),
                "window": [duration(e) for e in self.offsets()],
            }
            members = ["member", "member", *members]
        else:  # With two anchors, the window may be empty for some pairs.
            ends = [(edge, self.pick(*members)) for edge in self.offsets()]
            ends.sort(key=lambda end: (end[0], end[1] == "delayed"))
            veto["window"] = [anchored(member, edge) for edge, member in ends]
        if self.chance(0.5):
            veto["where"] = self.combine(lambda: self.third_event_test(members), depth=1)
        return veto

    def near(self):
        member = self.pick(*self.members)
        columns = {"gap": f"dt({member})", "far": f"distance({member})", "id": "event", "charge": "energy"}
        return self.veto() | {"pick": self.pick("first", "last"), "columns": columns}

    def shifts(self):
        """Their windows may overlap, touch or lie apart, and they come in any order."""
        unit = self.pick(*self.sample.spans[1:])
        if self.chance(0.3):
            return {"from": self.pick(0, unit, 7 * unit), "step": duration(unit), "count": self.pick(1, 3, 8)}
        return [
            self.pick(n * unit, duration(n * unit)) for n in self.random.sample(range(40), self.pick(1, 2, 6))
        ]

    def scope(self):
        scope = {}
        if self.chance(0.15):
            run = self.stored("run")
            scope["runs"] = [self.pick(run, f"{run}-{run + 2}"), self.stored("run")]
        if self.chance(0.2):
            edges = [sorted([self.stored("time"), self.stored("time")]) for _ in range(self.pick(1, 2, 3))]
            scope["times"] = [[start, end + (start == end)] for start, end in edges]
        return scope
