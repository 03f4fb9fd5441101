"""Analysts who repeat a search of a harsh detector with moving cut values, so that they share skims."""

import re
from contextlib import ExitStack, suppress
from itertools import islice

import corrow
import numpy as np

from tests.declarations import STEADY, efficiency_in

from . import long_scopes, traffic
from .traffic import MUON

SECOND = 10**9
REACH = 8 * SECOND
AXIS = {"of": "prompt.energy", "edges": np.linspace(0.5, 8, 31).tolist()}
KNOBS = ["low", "high", "capture", "radius", "distance", "window", "blind", "track", "apart", "gain"]


def mm(value):
    return f"{value:.0f} mm"


def us(value):
    return f"{value:.0f} us"


def pairs(k):
    inside = f"r < {mm(13_000 + 4000 * k['radius'])} and not {MUON}"
    return {
        "prompt": f"{0.8 * k['low']:.3f} <= energy <= {8 * k['high']:.3f} and {inside}",
        "delayed": f"{1.3 * k['capture']:.3f} <= energy <= {2.6 * k['high']:.3f} and {inside}",
        "window": ["0 ns", us(1000 * k["window"])],
        "where": f"distance <= {mm(6000 * k['distance'])}",
    }


def after_muons(k):
    cut = f"{MUON} and energy >= {500 * k['low']:.0f}"
    return {"events": cut, "around": "either", "window": [us(-40_000 * k["blind"]), "0 ns"]}


def muon_vetoes(k):
    track = {
        "events": "(flags & 2) != 0",
        "window": [f"prompt - {us(1_200_000 * k['blind'])}", "prompt"],
        "where": f"line_distance(prompt, x, y, z, ux, uy, uz) <= {mm(4000 * k['track'])}",
    }
    return [after_muons(k), track]


def reactor(k):
    return pairs(k) | {"vetoes": muon_vetoes(k)}


def isolated(k):
    third = f"energy > {1.5 * k['capture']:.3f}"
    window = [f"prompt - {us(700 * k['apart'])}", f"delayed + {us(700 * k['apart'])}"]
    return pairs(k) | {"vetoes": [{"events": third, "window": window}, *muon_vetoes(k)]}


def off_time(k):
    start = 2_000_000 * k["apart"]
    return pairs(k) | {"window": [us(start), us(start + 1000 * k["window"])], "vetoes": [after_muons(k)]}


def shifted(k):
    return reactor(k) | {"shifts": {"from": us(2_000_000 * k["apart"]), "step": "3 ms", "count": 4}}


def low_threshold(k):
    return reactor(k) | {"prompt": f"energy > {0.45 * k['low']:.3f}"}


def singles(k):
    return {"prompt": pairs(k)["prompt"], "vetoes": muon_vetoes(k)}


def neutrons(k):
    neutron = {"events": f"energy > {1.5 * k['capture']:.3f}", "with": MUON}
    neutron["window"] = [us(-2000 * k["apart"]), "-20 us"]
    veto = {"events": "neutron", "window": [f"prompt - {us(300_000 * k['blind'])}", "prompt"]}
    veto["where"] = f"distance(prompt) < {mm(6000 * k['track'])}"
    return pairs(k) | {"classes": {"neutron": neutron}, "vetoes": [veto]}


def since_muon(k):
    near = {"events": MUON, "window": [f"prompt - {us(2_000_000 * k['blind'])}", "prompt"]}
    near |= {"pick": "closest", "columns": {"gap": "dt(prompt)"}, "sums": {"total": "energy"}}
    spec = pairs(k) | {"near": {"mu": near}}
    return spec | {"where": f"{spec['where']} and not mu_gap <= {us(100_000 * k['apart'])}"}


def multiplicity(k):
    many = {"events": "energy > 0.7", "with": f"energy > {1.5 * k['capture']:.3f}"}
    many |= {"window": [us(-5000 * k["apart"]), us(5000 * k["apart"])], "at_least": 1 + int(k["gain"])}
    return {"classes": {"many": many}, "prompt": f"many and {pairs(k)['prompt']}"}


def calibrated(k):
    """The names and the cuts stay, and the table's content moves."""
    gain = {"by": "z", "edges": ["-30 m", "0 m", "30 m"], "values": [round(k["gain"], 2), 1]}
    spec = reactor(k) | {"tables": {"gain": gain}, "define": {"e": "energy * gain"}}
    return spec | {member: spec[member].replace("energy", "e") for member in ["prompt", "delayed"]}


KINDS = [reactor, reactor, isolated, off_time, low_threshold, singles, neutrons, since_muon]
KINDS += [multiplicity, calibrated, shifted]


def tunings(rng, kind):
    """Most steps stay within a list's margins. Some leave them, or drop a veto or a cut on flags."""
    knobs = dict.fromkeys(KNOBS, 1.0)
    while True:
        for name in rng.choice(KNOBS, rng.integers(1, 5)):
            step = rng.normal(0, rng.choice([0.02, 0.02, 0.08, 0.3]))
            knobs[name] = float(np.clip(knobs[name] * np.exp(step), 0.6, 1.7))
        spec = kind(knobs)
        if "vetoes" in spec and rng.random() < 0.15:
            spec["vetoes"] = [veto for veto in spec["vetoes"] if rng.random() < 0.5]
        if rng.random() < 0.15:
            spec["prompt"] = spec["prompt"].replace(f" and not {MUON}", "")
        elif rng.random() < 0.3:
            spec["prompt"] += f" and (flags & {1 << rng.integers(5, 12)}) == 0"
        yield spec


def columns(rng, spec):
    """Enough to tell every row, and one more that a list has to read."""
    members = ["prompt", "delayed"] if "window" in spec else ["prompt"]
    extra = f"{rng.choice(members)}_{rng.choice(['energy', 'z', 'edition', 'address'])}"
    return [*(f"{member}_{name}" for member in members for name in ["run", "event"]), extra]


def shows_uneven_pairs(error):
    found = re.search(r"volume evenly.* leave ([\d.]+)% of the time there, but ([\d.]+)% where", str(error))
    return found and found[1] != found[2]


def live_time(snapshot, spec, skims):
    """A veto may have no event, or the pairs not fill the volume. Both are refused, with skims as without."""
    options = {"skims": skims, "probes": 2000, "volume": "r < 17 m", "scope_of": "prompt", "quality": STEADY}
    options["dt"], named = spec.get("window", [0])[0], []
    while True:
        try:
            return [*snapshot.live_time(**spec, **options, efficiency=named).to_pylist(), {"named": named}]
        except corrow.InputError as error:
            new = [name for name in efficiency_in(error) or () if name not in named]
            lacks_events = "has no event" in str(error) and all(n.endswith(".events") for n in new)
            if not new or not (lacks_events or (new == ["volume"] and shows_uneven_pairs(error))):
                raise
            named += new


def ask(workload, rng, snapshot, spec):
    request = {"snapshot": snapshot.id, "search": spec, "reach": REACH}
    match rng.integers(10):
        case 0 | 1 | 2 | 3 | 4:
            workload.search(snapshot, spec | {"columns": columns(rng, spec)}, REACH)
        case 5:
            with workload.record.call("cut_flow", **request) as answer:
                answer["left"] = list(snapshot.cut_flow(**spec).values())
        case 6 if "vetoes" in spec and "delayed" not in str(spec["vetoes"]):
            with workload.record.call("live_time_both_ways", **request) as answer:
                for name, skims in [("listed", True), ("plain", False)]:
                    answer[name] = live_time(snapshot, spec, skims)
        case _:
            long_scopes.ask(workload, rng, snapshot, spec, request, ["count", "histogram"], AXIS)


def ask_at_once(workload, rng, snapshot, specs):
    """One sweep, recorded as the single calls whose answers it must give."""
    op, request = (
        str(rng.choice(["count", "cut_flow"])),
        {"snapshot": snapshot.id, "reach": REACH, "swept": True},
    )
    with ExitStack() as calls:
        answers = [calls.enter_context(workload.record.call(op, search=spec, **request)) for spec in specs]
        for answer, found in zip(answers, snapshot.sweep(specs, output=op), strict=True):
            answer |= {"count": found} if op == "count" else {"left": list(found.values())}


def read(workload, rng):
    """Each series of searches stays on one stretch of history, or follows the watermark."""
    db = workload.connect(traffic.READER_TIMEOUT)
    while not workload.stopping.is_set():
        place, follows, end = rng.random(), rng.random() < 0.4, None
        specs = tunings(rng, KINDS[rng.integers(len(KINDS))])
        while not workload.stopping.wait(0.3) and rng.random() > 0.05:
            with suppress(corrow.Error):
                snapshot = workload.some_snapshot(rng, db)
                if follows:
                    end = snapshot.watermark
                end = end or workload.start + int(place**2 * (snapshot.watermark - workload.start))
                scope = {"times": [[end - 60 * SECOND, end + SECOND]]}
                if rng.random() < 0.1:
                    ask_at_once(workload, rng, snapshot, [spec | scope for spec in islice(specs, 6)])
                else:
                    ask(workload, rng, snapshot, next(specs) | scope)
