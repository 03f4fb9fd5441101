"""A hundred requests for rates as an analyst words them, each with its true answer.

The list was fixed before any was run. Don't reword a request to get it answered.
"""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from .known_detectors import DAY, DETECTORS, FLAGGED, MUONS, SINGLES, in_sphere, nanoseconds, within


@dataclass
class Request:
    detector: str
    search: dict
    share: (
        float | Callable
    )  # The true rate over a part's rate of pairs, or a function of the row that gives it.
    gate: (
        Callable | None
    )  # Given the detector, times and a part: which of those times the search leaves live.
    parts: tuple | None  # The parts that it selects.
    command: bool  # It goes through the command line.


REQUESTS = {}


def asker(detector, base):
    def ask(name, share=None, gate=None, only=None, command=False, base=base, **changes):
        share = IN_WINDOW if share is None else share
        REQUESTS[f"{detector}: {name}"] = Request(detector, base | changes, share, gate, only, command)

    return ask


def after(query, seconds, radius=None, volume=1.0):
    """Dead after each event that passes `query`: everywhere, or within `radius` in a shrunken sphere."""

    def gate(detector, t, part):
        events = detector.events.query(query.format(part=part))
        places = in_sphere(np.random.default_rng(0), len(t)) * volume if radius else None
        live = np.ones(len(t), bool)
        ends = np.searchsorted(t, [events.t, events.t + seconds]).T
        for (first, last), place in zip(ends, events[list("xyz")].to_numpy(), strict=True):
            live[first:last] &= bool(radius) and np.linalg.norm(places[first:last] - place, axis=1) > radius
        return live

    return gate


def during(*intervals):
    return lambda detector, t, part: within(t, intervals)


def both(first, second):
    return lambda *arguments: first(*arguments) & second(*arguments)


def veto(events, length, **more):
    return {"events": events, "window": [f"prompt - {length}", "prompt"], **more}


def by_run(values, **more):
    return {"by": "run", "values": values, **more}


IN_WINDOW = 1 - np.exp(-5)
PROMPT, DELAYED = "2.8 <= energy <= 12", "1.9 <= energy <= 2.5"
MUON = {"muon": "(flags & 1) != 0"}
NEUTRON = MUON | {"neutron": {"events": DELAYED, "with": "muon", "window": ["-2 ms", "-20 us"]}}
LAST_MUON = {
    "mu": {"events": "muon", "window": ["prompt - 10 s", "prompt"], "columns": {"gap": "dt(prompt)"}}
}
PAIRS = {"prompt": PROMPT, "delayed": DELAYED, "window": ["0 ns", "1 ms"], "classes": MUON}
CLOSE = PAIRS | {"where": "distance <= 1.5 m"}
SINGLE = {"prompt": "0.7 <= energy <= 1.5", "classes": MUON}
HALF_SINGLES = SINGLES / 2
ANY_MUON, OWN_MUON = "energy >= 100", "energy >= 100 and part == {part}"
INNER = 0.8**3


def after_neutrons(detector, t, part):
    events = detector.events
    gap = events.t - events.t.where(events.energy >= 100).ffill()
    rows = events.index[gap.between(20e-6, 2e-3) & events.energy.between(1.9, 2.5)]
    return after(f"index in {list(rows)}", 1.2, 3000, 0.8)(detector, t, part)


ask = asker("sphere", CLOSE)
ask("pairs", command=True)
ask("a fiducial volume", IN_WINDOW * INNER, prompt=f"{PROMPT} and r < 8 m")
ask("a cylinder", IN_WINDOW * 0.27, prompt=f"{PROMPT} and rho < 6 m and abs(z) < 5 m")
ask("the upper half", IN_WINDOW / 2, prompt=f"{PROMPT} and z > 0 m")
ask(
    "clean flags",
    IN_WINDOW * (1 - FLAGGED) ** 2,
    prompt=f"{PROMPT} and flags == 0",
    delayed=f"{DELAYED} and (flags & 3) == 0",
)
ask("pulse shape", IN_WINDOW * 0.3, prompt=f"{PROMPT} and psd < 0.3 and not muon")
ask("a curve in pulse shape", IN_WINDOW * 0.55, prompt=f"{PROMPT} and psd < energy / 10 MeV")
ask("hits for energy", prompt="2750 < hits < 12000", delayed="1950 < hits < 2500")
ask("a late window", np.exp(-0.5) - np.exp(-3), window=["100 us", "600 us"])
ask(
    "a muon veto around either",
    gate=after(ANY_MUON, 0.1),
    vetoes=[{"events": "muon", "around": "either", "window": ["-100 ms", "0 ns"]}],
    command=True,
)
ask(
    "vetoes by muon energy",
    gate=both(after(ANY_MUON, 0.002), after("energy > 2500", 2)),
    vetoes=[veto("muon", "2 ms"), veto("muon and energy > 2.5 GeV", "2 s")],
)
ask(
    "a sphere around neutrons",
    IN_WINDOW * INNER,
    after_neutrons,
    prompt=f"{PROMPT} and r < 8 m",
    classes=NEUTRON,
    vetoes=[veto("neutron", "1.2 s", where="distance(prompt) <= 3 m")],
)
ask(
    "isolation",
    gate=after("0.7 < energy < 1.8 or energy > 2.8", 0.0022),
    vetoes=[{"events": "energy > 0.7", "window": ["prompt - 1 ms", "delayed + 1 ms"]}],
)
ask("not neutron", classes=NEUTRON, delayed=f"{DELAYED} and not neutron")
ask(
    "neither is a neutron",
    classes=MUON | {"neutron": NEUTRON["neutron"] | {"events": "1.5 <= energy <= 20"}},
    prompt=f"{PROMPT} and not neutron",
    delayed=f"{DELAYED} and not neutron",
    gate=after(ANY_MUON, 0.002),
)
ask(
    "mu_gap > 2 ms",
    gate=both(after(ANY_MUON, 0.002), lambda *arguments: ~after(ANY_MUON, 10)(*arguments)),
    near=LAST_MUON,
    where="distance <= 1.5 m and mu_gap > 2 ms",
)
ask("not mu_gap <= 0.5 s", gate=after(ANY_MUON, 0.5), near=LAST_MUON, where="not mu_gap <= 0.5 s")
ask("no muon counted", gate=after(ANY_MUON, 0.2), near={"mu": veto("muon", "200 ms")}, where="mu_count == 0")
ask("a near that only adds columns", near=LAST_MUON)
ask("a tenth of the events", IN_WINDOW / 10, prompt=f"{PROMPT} and event % 10 == 0")
ask(
    "a volume by energy",
    IN_WINDOW * (0.4 * 0.7**3 + 0.6 * 0.9**3),
    prompt=f"{PROMPT} and ((energy < 5 and r < 7 m) or (energy >= 5 and r < 9 m))",
)
ask(
    "a radius that grows with energy",
    IN_WINDOW * (0.9**4 - 0.65**4) / (4 * 0.25),
    prompt=f"{PROMPT} and r < 5 m + 0.5 m * energy / 1 MeV",
)
SPOT = "sqrt((x - 3 m)**2 + y**2 + z**2) < 1 m"
ask("a hot spot cut from one run", prompt=f"{PROMPT} and not (run == 2 and {SPOT})")
ask("singles less the hot spot", HALF_SINGLES, base=SINGLE, prompt=f"0.7 <= energy <= 1.5 and not {SPOT}")
ask("singles", lambda row: HALF_SINGLES + (row["run"] == 2), base=SINGLE)
ask("by quadrant", IN_WINDOW / 4, by="quadrant", command=True)
ask("one quadrant by place", IN_WINDOW / 4, prompt=f"{PROMPT} and x > 0 m and y > 0 m")
ask("muons every five minutes", MUONS, base=SINGLE, prompt="muon", per="5 min", command=True)
ask("good runs", gate=during((0, 1200), (2460, 3600)), runs=[1, 3])
ask("a run cut out", gate=during((0, 1200), (2460, 3600)), prompt=f"{PROMPT} and run != 2")
ask("between two dates", gate=during((600, 3300)), times=[["2026-01-01T00:10", "2026-01-01T00:55"]])
ask(
    "a margin after gaps",
    gate=both(after(ANY_MUON, 0.1), during((20, 1200), (1280, 2400), (2480, 2900), (3120, 3600))),
    gap_margin="20 s",
    vetoes=[veto("muon", "100 ms")],
)
ask(
    "a volume on the midpoint",
    IN_WINDOW * INNER,
    where="(prompt.x + delayed.x)**2 + (prompt.y + delayed.y)**2 + (prompt.z + delayed.z)**2 < (16 m)**2",
)
ask("distance and dt together", where="distance + dt * (1 m / 600 us) < 2.5 m")
ALERTS = [(100, 300), (1100, 1400), (2800, 3200)]
ask("around alerts", gate=during(*ALERTS), per=nanoseconds(ALERTS).tolist())

ask = asker("calibrated", CLOSE)
SCALE = {"scale": by_run(DETECTORS["calibrated"].energy_scale)}
VERTEX = {"stretch": by_run(DETECTORS["calibrated"].vertex_scale)}
CORRECTED = CLOSE | {
    "prompt": "4 <= e <= 12",
    "delayed": "1.9 <= e <= 2.5",
    "define": {"e": "energy * scale"},
    "tables": SCALE,
}
ask("an energy scale by run", IN_WINDOW * 0.8, base=CORRECTED, command=True)
ask("a narrow peak", IN_WINDOW * 0.8 * 0.9545, base=CORRECTED, delayed="2.1 <= e <= 2.3")
ask("scaled singles", HALF_SINGLES, base=SINGLE, prompt="0.7 <= energy * scale <= 1.5", tables=SCALE)
ask("a scale every ten minutes", IN_WINDOW * 0.8, base=CORRECTED, per="10 min")
ask(
    "a scale and a veto",
    IN_WINDOW * 0.8,
    after("hits > 50000", 0.2),
    base=CORRECTED,
    vetoes=[veto("e > 50", "200 ms")],
)
STRETCHED = CORRECTED | {"prompt": "4 <= e <= 12 and r * stretch < 8 m", "tables": SCALE | VERTEX}
ask("a vertex scale by run", IN_WINDOW * 0.8 * INNER, base=STRETCHED)
ask(
    "a vertex scale and a veto by distance",
    IN_WINDOW * 0.8 * INNER,
    after("hits > 50000", 0.5, 3000, 0.8),
    base=STRETCHED,
    vetoes=[veto("muon", "500 ms", where="distance(prompt) < 3 m")],
)
ask(
    "a centre by run",
    IN_WINDOW * 0.8 * INNER,
    base=STRETCHED,
    prompt="4 <= e <= 12 and sqrt(x**2 + y**2 + (z - z0)**2) * stretch < 8 m",
    tables=SCALE | VERTEX | {"z0": by_run({1: 0, 2: 40, 3: -25}, unit="mm")},
)
ask(
    "a map by radius",
    IN_WINDOW * (0.125 * 0.8 + 0.875 * (8 - 4 / 1.02) / 5),
    base=CORRECTED,
    define={"e": "energy * scale * shape"},
    tables=SCALE | {"shape": {"by": ["r"], "edges": [["0 m", "5 m", "15 m"]], "values": [1.0, 1.02]}},
)
ask(
    "a drift by time",
    IN_WINDOW * 0.8,
    base=CORRECTED,
    tables={
        "scale": {
            "by": ["time"],
            "edges": [nanoseconds([0, 1230, 2430, 3700]).tolist()],
            "values": [1.0, 1.04, 0.95],
        }
    },
)
ask(
    "a run without a calibration",
    IN_WINDOW * 0.8,
    during((0, 2400)),
    base=CORRECTED,
    tables={"scale": by_run({1: 1.0, 2: 1.04, 3: float("nan")})},
)
ask(
    "a table of good runs",
    IN_WINDOW * 0.8,
    during((1260, 3600)),
    base=CORRECTED,
    prompt="4 <= e <= 12 and good == 1",
    tables=SCALE | {"good": by_run({1: 0, 2: 1, 3: 1})},
)
ask(
    "a threshold by run",
    IN_WINDOW * 0.8,
    base=CORRECTED,
    prompt="threshold <= energy <= 12",
    tables=SCALE | {"threshold": by_run({1: 4.0, 2: 3.846, 3: 4.211}, unit="MeV")},
)
ask("a sum of scaled energies", IN_WINDOW * 0.6, base=CORRECTED, where="prompt.e + delayed.e > 7.2")

SAME = PAIRS | {"where": "prompt.module == delayed.module"}
OWN_VETO = veto("muon", "300 ms", where="module == prompt.module")
ask = asker("modules", SAME)
ask("the sum", command=True)
ask("each", by="module")
ask("one", only=(3,), prompt=f"{PROMPT} and module == 3")
ask(
    "one, named twice",
    only=(2,),
    base=PAIRS,
    prompt=f"{PROMPT} and module == 2",
    delayed=f"{DELAYED} and module == 2",
)
ask("the near hall", only=(1, 2), prompt=f"{PROMPT} and (module == 1 or module == 2)")
ask("all but one", only=(0, 1, 2, 3), prompt=f"{PROMPT} and module != 4", by="module")
ask("each with its own muons", gate=after(OWN_MUON, 0.3), by="module", vetoes=[OWN_VETO])
ask("the sum with their own muons", gate=after(OWN_MUON, 0.3), vetoes=[OWN_VETO])
ask(
    "pool and module vetoes on the delayed",
    gate=both(after("part == 0", 0.0006), after("energy > 2500 and part == {part}", 1)),
    by="module",
    vetoes=[
        {"events": "module == 0", "around": "delayed", "window": ["-600 us", "2 us"]},
        {
            "events": "energy > 2.5 GeV",
            "around": "delayed",
            "window": ["-1 s", "2 us"],
            "where": "module == member.module",
        },
    ],
)
ask("the sum with a pool veto", gate=after("part == 0", 0.02), vetoes=[veto("module == 0", "20 ms")])
ask("each one's singles", HALF_SINGLES, base=SINGLE, by="module", per="10 min")
ask("all singles", HALF_SINGLES, base=SINGLE)
GAINS = {0: 1.0, 1: 1.0, 2: 1.02, 3: 0.98, 4: 1.01}
ask(
    "a gain by module",
    lambda row: IN_WINDOW * (8 - 4 / GAINS[row["module"]]) / 5,
    prompt="4 <= energy * gain <= 12",
    tables={"gain": {"by": "module", "values": GAINS}},
    by="module",
)
ask(
    "a module cut from one run",
    gate=lambda detector, t, part: (part != 3) | (detector.run_at(t) != 2),
    prompt=f"{PROMPT} and not (run == 2 and module == 3)",
    by="module",
)
ask(
    "the gap to a module's own muon",
    gate=after(OWN_MUON, 0.1),
    near={"mu": LAST_MUON["mu"] | {"where": "module == prompt.module"}},
    where="prompt.module == delayed.module and not mu_gap < 100 ms",
    by="module",
)

ask = asker("tripped", SAME)
ask("each", by="module", command=True)
ask("the sum")
ask("each every five minutes", by="module", per="5 min")
ask("the sum every half hour", per="30 min")
ask("the one that tripped", only=(2,), prompt=f"{PROMPT} and module == 2")
ask("a sound one", only=(1,), prompt=f"{PROMPT} and module == 1")
ask("the late one", only=(4,), prompt=f"{PROMPT} and module == 4")
ask("each in the runs without a trip", gate=during((0, 1200), (2460, 3600)), by="module", runs=[1, 3])
ask("the sum in the last run", gate=during((2460, 3600)), runs=[3])
ask("each with its own muons", gate=after(OWN_MUON, 0.3), by="module", vetoes=[OWN_VETO])
ask("singles", HALF_SINGLES, base=SINGLE, by="module")
ask(
    "times around the trip",
    gate=during((1260, 1490), (2010, 3600)),
    times=nanoseconds([[1260, 1490], [2010, 3600]]).tolist(),
    by="module",
)

ask = asker("stations", PAIRS | {"where": "prompt.station == delayed.station"})
ask("each before the trip", gate=during((0, 2400)), by="station", runs=["1-2"])
ask("the sum before the trip", gate=during((0, 2400)), runs=["1-2"])
ask("each", by="station")
ask("the sum", command=True)
ask("a sound one", only=(11,), prompt=f"{PROMPT} and station == 11")
ask(
    "the sum with their own muons",
    gate=after(OWN_MUON, 0.3),
    vetoes=[veto("muon", "300 ms", where="station == prompt.station")],
)
ask("muons", MUONS, base=SINGLE, prompt="muon", by="station")

ask = asker("days", CLOSE)
ask("daily", per="1 d")
ask("by day", gate=lambda detector, t, part: t % DAY < DAY / 2, prompt=f"{PROMPT} and time % 1 d < 12 h")
ask(
    "by night, as a class",
    gate=lambda detector, t, part: ~within(t % DAY / 3600, [(6, 18)]),
    define={"hour": "(time % 1 d) / 1 h"},
    classes={"night": "hour < 6 or hour >= 18"},
    prompt=f"{PROMPT} and night",
    command=True,
)
ask(
    "by local day, with a veto",
    gate=both(lambda detector, t, part: (t + 8 * 3600) % DAY >= DAY / 2, after(ANY_MUON, 10)),
    prompt=f"{PROMPT} and (time + 8 h) % 1 d >= 12 h",
    vetoes=[veto("muon", "10 s")],
)
ask("singles every six hours", HALF_SINGLES, base=SINGLE, per="6 h")
ask("odd runs", gate=during((0, DAY), (2 * DAY, 3 * DAY)), prompt=f"{PROMPT} and run % 2 == 1")

ask = asker("short", CLOSE)
ask("pairs")
ask(
    "a volume and a veto",
    IN_WINDOW * INNER,
    after(ANY_MUON, 0.1),
    prompt=f"{PROMPT} and r < 8 m",
    vetoes=[veto("muon", "100 ms")],
)
ask("all in one row", per="1 h")
ask("rare muons", MUONS / 30, base=SINGLE, prompt="energy > 3 GeV")

ask = asker("sparse", CLOSE)
ask("pairs", command=True)
ask("a small volume", IN_WINDOW / 8, prompt=f"{PROMPT} and r < 5 m")
ask("a long veto", gate=after(ANY_MUON, 20), vetoes=[veto("muon", "20 s")])
ask("all in one row", per="1 d")
ask(
    "a scale by run",
    prompt="2.8 <= energy * scale <= 12",
    tables={"scale": by_run({"1-6": 1.01, "7-12": 0.99})},
)
ask("singles by quadrant", HALF_SINGLES / 4, base=SINGLE, by="quadrant")
