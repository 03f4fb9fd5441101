"""On a stream of known steady rate, a count over its live time gives that rate, or the live time is refused.

Each seed draws a flaw of the data, and searches made of a selection, a way to shut a run out, and a veto.
What is refused must name its cause, and give the rate once its way on is taken. Nothing else may be refused.
"""

import itertools
import json
import re
from dataclasses import dataclass, field

import numpy as np
import pyarrow as pa
import pytest
from corrow import InputError

from .harness import seeds
from .random_events import EPOCH, MS, SECOND

RUNS = [1, 2, 3]
SECONDS = 100  # Of each run.
RADIUS = 3000
SINGLES, PAIRS, MUONS = 200, 100, 2  # A second. The first two are for each of the modules 1 and 2.
LATEST = 2 * MS  # A pair's dt is spread evenly up to this.
SINGLE, PROMPT, DELAYED, MUON = (f"energy == {kind}" for kind in (1, 2, 3, 4))
BAD = 2  # The run that has the flaw.
QUALITY = {"longest_gap": "1 s", "parts": {"module": [1, 2]}}


def start(run):
    return EPOCH + run * SECONDS * SECOND


def steady_run(rng, run):
    def kind(energy, hertz):
        count = rng.poisson(hertz * SECONDS)
        place = rng.normal(size=(3, count))
        place *= RADIUS * rng.random(count) ** (1 / 3) / np.linalg.norm(place, axis=0)
        columns = {"time": start(run) + rng.integers(SECONDS * SECOND, size=count), "psd": rng.random(count)}
        columns |= {"energy": np.full(count, float(energy)), "module": rng.integers(1, 3, count)}
        return columns | dict(zip("xyz", place, strict=True)) | {"rfit": np.linalg.norm(place, axis=0)}

    prompts = kind(2, 2 * PAIRS)
    later = prompts["time"] + rng.integers(1, LATEST, len(prompts["time"]))
    kinds = [kind(1, 2 * SINGLES), prompts, prompts | {"time": later, "energy": prompts["energy"] + 1}]
    kinds.append(kind(4, MUONS))
    events = {name: np.concatenate([each[name] for each in kinds]) for name in prompts}
    events = rows(events, np.argsort(events["time"]))
    events |= {"run": np.full(len(events["time"]), run), "event": np.arange(len(events["time"]))}
    return rows(events, events["time"] < start(run + 1))


def rows(events, keep):
    return {name: values[keep] for name, values in events.items()}


@dataclass
class Part:
    """Of a search. Its `refusal` is a pattern, and comes with the part to use in its place."""

    keys: dict = field(default_factory=dict)
    cuts: tuple = ()  # On each member.
    share: float = 1  # Of the rate.
    refusal: str | None = None
    way_on: "Part | None" = None


def store(db, rng, flaw):
    """Returns the snapshot, and the flaw as a part of each search."""
    first, events, last = (steady_run(rng, run) for run in RUNS)
    db.load(pa.table(first))
    since, until = start(BAD) + np.sort(rng.choice(np.arange(10, 100, 20), 2, replace=False)) * SECOND
    since, until = int(since), int(until if flaw != "lacks its end" else start(BAD + 1))
    since = max(since, until - 40 * SECOND)
    kept = (events["time"] < since) | (events["time"] >= until)
    around = {"times": [[start(1), since], [until, start(4)]], "scope_of": "both"}
    off = {"quality": QUALITY | {"off": [{"times": [since, until]}]}}
    silent = Part(refusal="no event for", way_on=Part(around if rng.random() < 0.5 else off))
    without_run = Part(refusal="fall silent", way_on=Part({"runs": [1, 3], "scope_of": "both"}))
    part = Part()
    if flaw in ["none", "stray time"]:
        db.load(pa.table(events))
    elif flaw == "declared pause":
        db.load(pa.table(rows(events, kept)), live=[[start(BAD), since], [until, start(BAD + 1)]])
    elif flaw == "undeclared pause":
        db.load(pa.table(rows(events, kept)))
        part = silent
    elif flaw == "writer's pause":
        with db.open_run(BAD) as writer:
            for batch_start in range(start(BAD), start(BAD + 1), 10 * SECOND):
                batch = kept & ((events["time"] - batch_start) // (10 * SECOND) == 0)
                writer.append(pa.table(rows(events, batch)), until=batch_start + 10 * SECOND)
        part = silent
    elif flaw in ["lacks its middle", "lacks its end"]:
        db.load(pa.table(events), live=[[start(BAD), start(BAD + 1)]])
        db.reprocess(pa.table(rows(events, kept)))
        part = silent
    elif flaw == "events outside":
        db.load(pa.table(events), live=[[start(BAD), since], [until, start(BAD + 1)]])
        part = Part(refusal="outside the run's recorded time", way_on=Part(around))
    elif flaw == "NaN column":
        db.load(pa.table(events | {"psd": events["psd"] * np.nan}))
        part = without_run
    elif flaw == "module off":
        db.load(pa.table(rows(events, events["module"] == 1)))
        part = Part(refusal="(?s)has no event for.*module = 2", way_on=without_run.way_on)
    if flaw == "stray time":
        last["time"][-1] += 1000 * SECOND
        part = Part(
            refusal="no event for", way_on=Part({"times": [[start(1), start(4)]], "scope_of": "both"})
        )
    return db.load(pa.table(last)), part


FLAWS = ["none", "declared pause", "undeclared pause", "writer's pause", "lacks its middle", "lacks its end"]
FLAWS += ["events outside", "NaN column", "module off", "stray time"]


def by_run_and_module(bad, good=1.0):
    edges = [[1, 2, 3, 4], [1, 2, 3]]
    table = {"by": ["run", "module"], "edges": edges, "values": [[good, bad], *[[good] * 2] * 2]}
    return {"tables": {"k": table}, "efficiency": ["k"]}


def by_run(bad):
    return {"tables": {"k": {"by": "run", "values": {1: bad, 2: 1.0, 3: 1.0}}}, "efficiency": ["k"]}


# Each shuts run 1 out for module 2, and so must give what the others give.
WITHOUT_RUN_1 = [
    Part(cuts=("run != 1",)),
    Part(cuts=("not (module == 2 and run == 1)",)),
    Part(cuts=("module != 2 or run > 1",)),
    Part(cuts=("run * 10 + module != 12",)),
    Part(cuts=(f"module == 1 or time >= {start(2)} ns",)),
    Part(by_run_and_module(0) | {"efficiency": []}, ("k > 0",)),
    Part(by_run_and_module(0), ("energy * k > 0.5",)),
    Part(by_run_and_module(None), ("energy * k > 0.5",)),
    Part(by_run(0), ("energy * k > 0.5",)),
    Part(by_run(None), ("energy * k > 0.5",)),
]

INSIDE = "r < 3 m"
AFTER_MUON = {"events": MUON, "window": ["prompt - 0.2 s", "prompt"]}
NEAR_MUON = {"vetoes": [AFTER_MUON | {"where": "distance(prompt) < 3 m"}]}
VETO = Part({"vetoes": [AFTER_MUON]})
AS_NEAR = {"near": {"mu": AFTER_MUON}, "where": "mu_count == 0"}
VETOES = [
    Part(),
    VETO,
    Part({"vetoes": [{"events": MUON, "around": "either", "window": ["-0.2 s", "0 s"]}]}),
    Part({"classes": {"after": {"with": MUON, "window": ["-0.2 s", "0 s"]}}}, ("not after",)),
    Part(AS_NEAR),
    Part(NEAR_MUON, (INSIDE,)),
    Part(NEAR_MUON, ("r < 2.5 m",), (2.5 / 3) ** 3),
    Part(NEAR_MUON, refusal="`volume`", way_on=Part(NEAR_MUON | {"volume": INSIDE})),
    Part(NEAR_MUON | {"volume": INSIDE}, ("rho < 3 m and abs(z) < 3 m",)),
    Part(NEAR_MUON | {"volume": "r < 2.5 m"}, (INSIDE, "rfit < 2.5 m"), (2.5 / 3) ** 3),
]


def search_of(members, *parts):
    """`members` are the cuts that say which kinds of event pair."""
    search = {"where": " and ".join(part.keys["where"] for part in parts if "where" in part.keys)}
    for part in parts:
        search = part.keys | search
    search = {"quality": QUALITY} | search
    search["efficiency"] = [name for part in parts for name in part.keys.get("efficiency", [])]
    cuts = [f"({cut})" for part in parts for cut in part.cuts]
    return search | {member: " and ".join([kind, *cuts]) for member, kind in members.items()}


def assert_closes(snapshot, members, rate, *parts):
    """A part with a refusal is replaced by its way on, once it has been the cause of one."""
    search = search_of(members, *parts)
    context = json.dumps(search)
    try:
        runs = snapshot.live_time(**search).to_pydict()
    except InputError as error:
        blamed = [part for part in parts if part.refusal and re.search(part.refusal, str(error))]
        assert blamed, f"{error}\n{context}"
        return assert_closes(
            snapshot, members, rate, *(part.way_on if part is blamed[0] else part for part in parts)
        )
    assert not any(part.refusal for part in parts), context
    count = snapshot.count(**{key: search[key] for key in search.keys() - {"volume", "dt", "efficiency"}})
    expected = rate * np.prod(
        [part.share ** len(members) if "shifts" in search else part.share for part in parts]
    )
    assert count > 1000, context
    # Shifted pairs share their events, so their number varies as that of the events does.
    spread = max(count**-0.5, 0.015 if "shifts" in search else 0)
    assert count / sum(runs["live"]) * SECOND == pytest.approx(expected, rel=0.01 + 4 * spread), context
    return count, sum(runs["live"])


def pick(rng, options):
    return options[rng.integers(len(options))]


SINGLES_ONLY = {"prompt": SINGLE}
TRUE_PAIRS = {"prompt": PROMPT, "delayed": DELAYED}
SELECTED = Part(cuts=("module == 2", "psd < 0.8"))
SAME_POINT = "distance < 1 um"


@pytest.mark.parametrize("flaw", FLAWS)
def test_count_over_live_time_is_the_rate(make_cluster, flaw):
    cluster = make_cluster(segment_rows=30_000)
    for seed in seeds(1):
        rng = np.random.default_rng([seed, FLAWS.index(flaw)])
        snapshot, flawed = store(cluster.connect(f"seed-{seed}"), rng, flaw)
        for veto in VETOES:
            shut_out = pick(rng, [Part(), *WITHOUT_RUN_1])
            assert_closes(snapshot, SINGLES_ONLY, 0.8 * SINGLES, SELECTED, flawed, shut_out, veto)
            pairs = Part({"window": [0, LATEST], "where": SAME_POINT})
            assert_closes(snapshot, TRUE_PAIRS, 0.8 * PAIRS, SELECTED, pairs, flawed, shut_out, veto)


def by_radius(inner, outer):
    return {"tables": {"m": {"by": "r", "edges": ["0 m", "2 m", "4 m"], "values": [inner, outer]}}}


CORE = (2 / 3) ** 3
MIDPOINT = " + ".join(f"(prompt.{axis} + delayed.{axis})**2" for axis in "xyz")


def in_core(table, cut):
    """A cut that mixes the position with a measured value does not place the probes."""
    return Part(table, (cut,), refusal="`volume`", way_on=Part(table | {"volume": "r < 2 m"}, (cut,), CORE))


PLACES = [
    Part(),
    Part({"where": "max(prompt.r, delayed.r) < 2 m"}, share=CORE),
    Part({"where": f"sqrt({MIDPOINT}) / 2 < 2 m"}, share=CORE),
    Part({"where": "prompt.r + delayed.r < 4 m"}, share=CORE),
    in_core(by_radius(1, 0), "energy * m > 0.5"),
    in_core(by_radius(1, None), "0.5 < energy / m < 9"),
    in_core(by_radius(1, -1), "not energy * m < 0.5"),
    in_core(by_radius(0, 9), "energy > m"),
]
SELECTIONS = [Part(), Part(cuts=("psd < 0.8",), share=0.8), Part(cuts=("psd < 0.1",), share=0.1)]
MOMENTS = [start(1) + second * SECOND for second in range(0, 301, 20)]
TIMES = [
    Part(),
    Part(
        {"tables": {"t": {"by": "run", "values": {1: 0, "2-3": 1.01}}}, "efficiency": ["t"]},
        ("energy * t > 0.5",),
    ),
    Part(
        {"tables": {"t": {"by": "time", "edges": MOMENTS, "values": [1, None, 1] * 5}}, "efficiency": ["t"]},
        ("energy * t > 0.5",),
    ),
]
INTERVALS = [None, "500 ms", "7 s", [MOMENTS[k : k + 3 : 2] for k in range(14)]]


def assert_rates_close(snapshot, options, parts):
    """For each value of `by`, the rows add up to the rate, and each lies within its error of that."""
    search = search_of(TRUE_PAIRS, *parts)
    search["tables"] = {name: table for part in parts for name, table in part.keys.get("tables", {}).items()}
    context = json.dumps(search | options)
    try:
        found = snapshot.rates(**search, **options).to_pandas()
    except InputError as error:
        blamed = [part for part in parts if part.refusal and re.search(part.refusal, str(error))]
        assert blamed, f"{error}\n{context}"
        parts = [part.way_on if part is blamed[0] else part for part in parts]
        return assert_rates_close(snapshot, options, parts)
    assert not any(part.refusal for part in parts), context
    rate = PAIRS * np.prod([part.share for part in parts]) * (1 if options["by"] in ("module", "side") else 2)
    groups = found.groupby(options["by"] or (lambda _: 0))[["count", "live"]].sum()
    groups = groups[(groups["count"] > 0) | (groups["live"] > SECOND)]
    assert len(groups) >= (2 if options["by"] in ("module", "side") else 1), context
    counted_twice = 2 if isinstance(options["per"], list) else 1
    for rows_, spread in [(groups, counted_twice**0.5), (found[found["live"] > 5 * SECOND], 1)]:
        if options["by"] == "run" and rows_ is not groups:
            rows_ = rows_[rows_["count"] > 0]
        due = rate * rows_["live"] / SECOND
        slack = 0.01 if rows_ is groups else 0.04
        assert (abs(rows_["count"] - due) <= slack * due + 4.5 * spread * due**0.5).all(), context


@pytest.mark.parametrize("flaw", ["none", "NaN column", "module off"])
def test_drawn_rates_are_true_in_every_row(db, flaw):
    snapshot, flawed = store(db, np.random.default_rng(FLAWS.index(flaw)), flaw)
    veto = {"events": MUON, "window": ["prompt - 0.5 s", "prompt"], "where": "distance(prompt) < 3 m"}
    keys = {"window": [0, LATEST], "where": f"{SAME_POINT} and prompt.module == delayed.module"}
    pairs = Part(keys | {"vetoes": [veto], "define": {"side": "module % 2"}}, (INSIDE, "psd >= 0"))
    # By run, each is asked for apart, which is the way to say that its rate is truly another.
    by = [None, "module", "side", "run" if flaw == "none" else None]
    for seed in seeds(2):
        rng = np.random.default_rng([seed, FLAWS.index(flaw)])
        for place in PLACES:
            options = {"by": pick(rng, by)}
            options["per"] = pick(rng, INTERVALS[options["by"] == "run" :])
            parts = [pairs, flawed, place, pick(rng, SELECTIONS), pick(rng, TIMES)]
            assert_rates_close(snapshot, options, parts)


@pytest.fixture
def sound(db):
    return store(db, np.random.default_rng(0), "none")[0]


def test_every_way_to_shut_a_modules_run_out_gives_the_same(sound):
    for veto in VETOES[:6]:
        found = {
            assert_closes(sound, SINGLES_ONLY, 0.8 * SINGLES, SELECTED, way, veto) for way in WITHOUT_RUN_1
        }
        assert len(found) == 1


def test_modules_with_different_runs_give_the_sum_of_their_rates(sound):
    vast = Part(by_run_and_module(9999, 0.5) | {"efficiency": []}, ("energy > k",))
    for parts in [[vast], [SELECTED, vast]]:
        with pytest.raises(InputError, match=r'efficiency=\["k"\]'):
            sound.live_time(**search_of(SINGLES_ONLY, *parts))
    for way in WITHOUT_RUN_1[1:-2]:
        with pytest.warns(UserWarning, match="module 2 is never live"):
            rates = sound.rates(**search_of(SINGLES_ONLY, way))["rate"].to_pylist()
        assert rates == pytest.approx([SINGLES, 2 * SINGLES, 2 * SINGLES], rel=0.03)
        whole = sound.rates(**search_of(SINGLES_ONLY, way), per=[[start(1), start(4)]])
        assert whole["rate"].to_pylist() == pytest.approx([2 * SINGLES], rel=0.01)
    assert_closes(sound, SINGLES_ONLY, 2 * SINGLES, WITHOUT_RUN_1[1], Part({"runs": [2, 3]}))
    assert_closes(sound, SINGLES_ONLY, 2 * SINGLES, Part(by_run_and_module(1.1), ("energy * k > 0.5",)))


def test_the_probes_dt_is_the_pairs(sound):
    """Of singles, which pair only by chance. A muon between the members drops the pair."""
    members = {"prompt": SINGLE, "delayed": SINGLE}
    between = {"vetoes": [{"events": MUON, "window": ["prompt", "delayed"]}]}
    late = [
        {"window": [0, 202 * MS], "where": cut}
        for cut in ["dt >= 0.2 s", "delayed.time - prompt.time >= 0.2 s"]
    ]
    with pytest.warns(UserWarning, match="spans both"):
        found = {
            assert_closes(sound, members, (2 * SINGLES) ** 2 * 0.002, Part(between | window))
            for window in [{"window": [200 * MS, 202 * MS]}, *late]
        }
    assert len(found) == 1
    wide = between | {"window": [0, 100 * MS]}
    spanned = Part(wide | {"dt": "50 ms"})
    assert_closes(sound, members, (2 * SINGLES) ** 2 * 0.1 / 10**2, spanned, Part(cuts=("psd < 0.1",)))
    with pytest.raises(InputError, match="pass its cuts"):
        sound.live_time(**late[0], dt="1 ms", quality=QUALITY)


def test_shifts_give_the_rate_of_accidentals(db):
    """Run 2 is bad: it has five times the singles. After each muon there are more of them too."""
    rng = np.random.default_rng(0)
    for run in RUNS:
        events = steady_run(rng, run)
        muons = events["time"][events["energy"] == 4]
        extra = np.repeat(muons, 100) + rng.integers(100 * MS, size=100 * len(muons))
        if run == BAD:
            extra = np.append(extra, start(run) + rng.integers(SECONDS * SECOND, size=8 * SINGLES * SECONDS))
        extra = extra[extra < start(run + 1)]
        more = rows(events, rng.choice(np.flatnonzero(events["energy"] == 1), len(extra))) | {"time": extra}
        events = {name: np.append(events[name], more[name]) for name in events}
        snapshot = db.load(pa.table(events | {"event": np.arange(len(events["time"]))}))
    members = {"prompt": SINGLE, "delayed": SINGLE}
    shifted = Part({"window": [0, MS], "shifts": {"from": "2 s", "step": "2 s", "count": 20}})
    scopes = [{"runs": [1, 3]}, {"times": [[start(1), start(2)], [start(3), start(4)]]}]
    scopes = [Part(scope, refusal="scope_of", way_on=Part(scope | {"scope_of": "both"})) for scope in scopes]
    vetoes = [*VETOES[1:4], Part(AS_NEAR, refusal="one member only", way_on=VETO)]
    for scope, veto in itertools.product([*scopes, Part(cuts=("run != 2",))], vetoes):
        assert_closes(snapshot, members, (2 * SINGLES) ** 2 / 1000, shifted, scope, veto)
    with pytest.raises(InputError, match="one member only"):
        snapshot.live_time(**shifted.keys, **VETOES[3].keys, prompt="not after", quality=QUALITY)


def test_a_burst_makes_no_silences_of_the_usual_gaps(db):
    rng = np.random.default_rng(0)
    time = np.append(
        rng.integers(1000 * SECOND, size=1000), 500 * SECOND + rng.integers(SECOND, size=100_000)
    )
    snapshot = db.load({"time": EPOCH + time, "run": [1] * len(time), "event": range(len(time))})
    assert snapshot.live_time(quality={"longest_gap": "20 s"})["live"].to_pylist() == [np.ptp(time) + 1]
