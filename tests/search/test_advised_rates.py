"""Someone who knows what befell the detector does as each refusal says, and then has the true rate."""

import json
import re
from contextlib import nullcontext
from dataclasses import dataclass, field

import numpy as np
import pandas as pd
import pytest
from corrow import InputError

from .harness import seeds
from .known_detectors import nanoseconds, within

pytestmark = pytest.mark.filterwarnings("ignore:In some rows", "ignore:There is no pair")

RUN, END = 200, 600  # In seconds, as all times here.
LAMP, SOURCE = 999, 4  # A part and a flag that truly come and go.
PROMPT = "3 <= energy <= 5"


@dataclass
class Detector:
    """Each part has singles, pairs and muons. A third of the muons make a false pair, 300 us later."""

    sizes: list = field(default_factory=lambda: [1.0] * 4)  # Of each part. Four make a tower.
    column: str = "module"
    trips: dict = field(default_factory=dict)  # By part: when it is off.
    untagged: dict = field(default_factory=dict)  # When its muons are not seen.
    noisy: dict = field(default_factory=dict)  # When it gives only singles.
    pauses: list = field(default_factory=list)
    source: list = field(default_factory=list)  # When flagged events pass the prompt's cut.
    lamp: list = field(default_factory=list)  # Likewise, for events of a part of their own.
    muons: float = 6  # In Hz, for a size of 1.
    pairs = 5

    def events(self):
        rng, groups = np.random.default_rng(len(self.sizes)), []

        def poisson(rate):
            return rng.uniform(0, END - 0.01, rng.poisson(rate * END))

        def add(t, part, energy, flags=0):
            t = t[~within(t, self.trips.get(part, []) + self.pauses)]
            groups.append(pd.DataFrame({"t": t, self.column: part, "energy": energy, "flags": flags}))

        for part, size in enumerate(self.sizes):
            muons, source = poisson(self.muons * size), poisson(3 * size)
            pairs = np.r_[poisson(self.pairs * size), muons[::3] + 300e-6]
            pairs = pairs[~within(pairs, self.noisy.get(part, []))]
            add(poisson(10 * size), part, 1.0)
            add(pairs, part, 4.0)
            add(pairs + 30e-6, part, 8.0)
            add(muons[~within(muons, self.untagged.get(part, []))], part, 200.0, 1)
            add(source[within(source, self.source)], part, 4.0, SOURCE)
        lamp = poisson(10)
        add(lamp[within(lamp, self.lamp)], LAMP, 4.0)
        events = pd.concat(groups).sort_values("t", ignore_index=True)
        return events.assign(
            time=nanoseconds(events.t),
            run=1 + (events.t // RUN).astype(int),
            event=events.index,
            tower=events[self.column] // 4,
            charge=500.0 * (events["flags"] == 1),
        )

    def load(self, db, without=()):
        return db.load(self.events().drop(columns=["t", *without]))

    def search(self, muon="flags == 1", length="1 ms", form="veto", **more):
        part = self.column
        search = {"prompt": PROMPT, "delayed": "7 <= energy <= 9", "window": ["1 us", "100 us"]}
        search["where"] = f"prompt.{part} == delayed.{part}"
        look = {
            "events": muon,
            "window": [f"prompt - {length}", "prompt"],
            "where": f"{part} == prompt.{part}",
        }
        if form == "veto":
            search["vetoes"] = [look]
        elif form == "near":
            search |= {"near": {"mu": look}, "where": search["where"] + " and mu_count == 0"}
        else:
            after = {"events": "not muon", "with": "muon", "window": [f"-{length}", "0 ns"]}
            search |= {
                "classes": {"muon": muon, "after": after},
                "prompt": f"{PROMPT} and not muon and not after",
            }
        return search | more

    def assert_true(self, rates, left_out=()):
        assert {1, 2, 3} <= set(rates["run"].to_pylist())
        pulls = []
        for row in rates.to_pylist():
            truth = self.pairs * sum(
                size
                for part, size in enumerate(self.sizes)
                if row.get(self.column, part) == part
                and row.get("tower", part // 4) == part // 4
                and part not in left_out
            )
            if truth:
                spread = max(row["error"], (truth / row["live"] * 1e9) ** 0.5)
                pulls.append((row["rate"] - truth) / np.hypot(spread, 0.003 * truth))
                assert abs(pulls[-1]) < 4.5, (truth, row)
        assert abs(np.mean(pulls)) < 4 / len(pulls) ** 0.5


def options_in(text):
    found = re.finditer(r'\b(parts|max_silence|times|efficiency)=(?=[\["])', text)
    return {each[1]: json.JSONDecoder().raw_decode(text[each.end() :])[0] for each in found}


def advised(snapshot, search):
    for _ in range(8):
        try:
            return snapshot.rates(**search)
        except InputError as error:
            cause, *cures = str(error).split(". If ")
            is_sound = bool(
                re.search(rf"(flags {SOURCE}|(module|station) {LAMP}|tower {LAMP // 4})\b", cause)
            )
            cures = [
                cure
                for cure in cures
                if bool(re.match("it was on|such events|.* to cost no", cure)) == is_sound
            ]
            assert cures, error
            options = options_in(cures[0])
            if "max_silence" in options:
                options.pop("times", None)
            assert search | options != search, error
            search = search | options
    pytest.fail(f"the refusals have no end: {search}")


def drawn(rng):
    parts = int(rng.choice([3, 8, 12]))

    def spans(most):
        """The start of each run is spared, so that every row has some live time."""
        starts = rng.choice(range(0, END, RUN), rng.integers(1, most + 1)) + rng.uniform(50, 120)
        return [(start, start + rng.uniform(25, 75)) for start in starts]

    def sometimes(value):
        return value if rng.random() < 0.5 else type(value)()

    detector = Detector(
        [*rng.uniform(1, 2, parts), *sometimes([0.02])],
        str(rng.choice(["module", "station"])),
        trips={int(part): spans(3) for part in rng.choice(parts, rng.integers(3))},
        untagged=sometimes(dict.fromkeys(range(rng.choice([1, parts + 1])), spans(2))),
        pauses=sometimes(spans(1)),
        source=sometimes([(RUN, 2 * RUN)]),
        lamp=sometimes([(10, 100)]),
    )
    return detector


@pytest.mark.parametrize("seed", seeds(8))
def test_the_advice_leads_to_the_true_rate_on_drawn_detectors(db, seed):
    rng = np.random.default_rng(seed)
    detector = drawn(rng)
    snapshot = detector.load(db)
    for _ in range(6):
        search = detector.search(
            str(rng.choice(["flags == 1", "(flags & 1) != 0", "charge > 50", "energy > 100"])),
            "10 ms",
            rng.choice(["veto", "near", "class"]),
            by=rng.choice([None, detector.column, "tower"]),
            max_silence=rng.choice([None, None, "1 min"]),
        )
        print(detector, search)
        detector.assert_true(advised(snapshot, search))


SHORT = [(start, start + 30) for start in range(150, END, 100)]


@pytest.mark.parametrize("faults", [{"trips": {2: [(10, 130), *SHORT]}}, {"pauses": [(10, 130), *SHORT]}])
def test_a_max_silence_that_suits_a_slow_module_takes_out_shorter_outages(db, faults):
    detector = Detector([0.02, 2, 2, 2], **faults)
    detector.assert_true(advised(detector.load(db), detector.search(by="module")))


@pytest.mark.parametrize(("form", "name"), [("class", "flags"), ("veto", "module"), ("near", "module")])
def test_naming_a_column_does_not_make_a_veto_free(db, form, name):
    detector = Detector()
    rates = detector.load(db).rates(**detector.search(length="50 ms", form=form), efficiency=[name])
    detector.assert_true(rates)
    taken_as = {each["clause"]: each["taken_as"] for each in json.loads(rates.schema.metadata[b"clauses"])}
    assert form != "class" or taken_as["not after"] == "gate"


@pytest.mark.parametrize("by", ["tower", "four"])
@pytest.mark.parametrize("column", ["module", "station"])
def test_one_part_of_many_is_held_against_its_own_row(db, column, by):
    detector = Detector([0.4] * 120, column, trips={5: [(20, 195)]}, muons=0)
    search = detector.search(vetoes=[], by=by, define={"four": f"{column} // 4"}, max_silence="10 s")
    snapshot = detector.load(db)
    rates = snapshot.rates(**search) if column == "module" else advised(snapshot, search)
    detector.assert_true(rates.rename_columns({by: "tower"}))
    assert rates["live"][1].as_py() / 1e9 == pytest.approx(RUN - 175 / 4, rel=0.1)


def test_a_cut_on_one_part_in_one_run_is_held_against_its_own_row(db):
    detector = Detector([0.2] * 160)
    search = detector.search(form="class", by="tower")
    search["prompt"] += " and not (run == 2 and module == 5)"
    with pytest.raises(InputError, match='parts="module"'):
        detector.load(db).rates(**search)


@pytest.mark.parametrize("parts", [[0, 1, 2, 3], [1]])
@pytest.mark.parametrize("muon", ["flags == 1", "charge > 50", "energy > 100"])
def test_a_silent_tagger_is_noticed_while_another_module_is_off(db, muon, parts):
    detector = Detector([3] * 4, trips={3: [(100, END)]}, untagged={part: [(220, 390)] for part in parts})
    search = detector.search(muon, prompt=f"{PROMPT} and module != 3", parts="module")
    snapshot = detector.load(db, without=[] if "flags" in muon else ["flags"])
    detector.assert_true(advised(snapshot, search), left_out=[3])


def test_the_tagger_of_a_module_that_is_left_out_may_be_silent(db):
    detector = Detector(untagged={3: [(220, 390)]})
    search = detector.search("charge > 50", prompt=f"{PROMPT} and module != 3")
    detector.assert_true(detector.load(db, without=["flags"]).rates(**search), left_out=[3])


def test_a_veto_whose_events_truly_come_and_go_keeps_its_cost(db):
    detector = Detector(untagged={part: [(0, RUN)] for part in range(4)})
    snapshot, search = detector.load(db, without=["flags"]), detector.search("charge > 50", "50 ms")
    with pytest.raises(InputError, match="passes `charge > 50`") as refusal:
        snapshot.live_time(**search)
    live = snapshot.live_time(**search, efficiency=options_in(str(refusal.value))["efficiency"])["live"]
    assert live.to_numpy() / 1e9 == pytest.approx(RUN * np.exp([0, -0.3, -0.3]), rel=0.02)


@pytest.mark.parametrize(
    "faults",
    [
        {"lamp": [(10, 100)], "trips": {2: [(220, 390)]}},
        {"source": [(0, RUN)], "untagged": {part: [(220, 390)] for part in range(4)}},
    ],
)
def test_what_truly_comes_and_goes_hides_no_outage_in_the_same_column(db, faults):
    detector = Detector(**faults)
    detector.assert_true(advised(detector.load(db), detector.search()))


def test_a_source_may_come_and_go_in_one_module(db):
    rng = np.random.default_rng(0)
    t, module = np.sort(rng.uniform(0, END, 100_000)), rng.integers(20, size=100_000)
    high = rng.random(len(t)) < np.where((module == 2) & within(t, [(220, 390)]), 0.9, 0.01)
    snapshot = db.load(steady(t, [1] * len(t), module=module, energy=1.0 + 3 * high))
    assert snapshot.rates(prompt=PROMPT)["live"][0].as_py() / 1e9 == pytest.approx(END, rel=0.001)


@pytest.mark.parametrize("pauses", [[], [(50, 80)]])
def test_a_module_that_gives_only_noise_is_noticed(db, pauses):
    detector = Detector(noisy={2: [(220, 390)]}, pauses=pauses)
    detector.assert_true(advised(detector.load(db), detector.search()))


def test_a_signal_may_come_and_go_in_all_modules(db):
    detector = Detector(noisy={part: [(RUN, 2 * RUN)] for part in range(4)})
    rates = detector.load(db).rates(**detector.search())
    assert rates["rate"].to_pylist() == pytest.approx([20, 0, 20], rel=0.1)


@pytest.mark.parametrize("fault", ["null", "off"])
def test_a_friends_integer_column_has_silences(cluster, db, dataset, fault):
    detector = Detector(column="station", trips={2: [(220, 390)]} if fault == "off" else {})
    events = detector.events()
    snapshot = detector.load(db, without=["station", "tower"])
    known = events[~events.t.between(220, 390)] if fault == "null" else events
    friend = cluster.connect(f"{dataset}.mine").add_columns(known[["run", "event", "station"]], of=snapshot)
    detector.assert_true(advised(snapshot, detector.search(form="class", friends=[friend])))


def test_a_margin_follows_a_silence_that_is_taken_out(db):
    snapshot = Detector(trips={2: [(250, 300)]}, pauses=[(450, 500)]).load(db)
    live = snapshot.live_time(prompt="module == 2", max_silence="5 s", gap_margin="20 s")["live"]
    assert live.to_numpy() / 1e9 == pytest.approx([180, 110, 110], abs=0.5)


def steady(t, run, **more):
    return {"time": nanoseconds(t), "run": run, "event": np.arange(len(t)), **more}


@pytest.mark.parametrize(("stations", "runs"), [(20, 10), (3, 100)])
def test_a_part_that_dies_early_is_missed_however_many_runs_follow(db, stations, runs):
    rng = np.random.default_rng(0)
    t, station = np.sort(rng.uniform(0, runs * 100, 200_000)), rng.integers(stations, size=200_000)
    t, station = (each[(station > 0) | (t < 50)] for each in (t, station))
    with pytest.raises(InputError, match="station 0 has no event"):
        db.load(steady(t, (t // 100).astype(int), station=station)).rates()


def test_the_end_of_a_silence_is_held_against_its_own_row(db):
    snapshot = Detector(trips={2: [(250, 300)]}).load(db)
    with pytest.raises(InputError, match="module 2 has no event"):
        snapshot.rates(per=nanoseconds([[0, 200], [299, 302]]).tolist())


def test_sparse_runs_are_held_against_their_own_interval(db):
    t = np.r_[np.arange(0, 10_000, 0.5), 10_005 + np.arange(9) * 10]
    snapshot = db.load(steady(t, np.r_[[1] * 20_000, 2 + np.arange(9) // 3]))
    with pytest.raises(InputError, match="how long the runs 2, 3, 4 recorded"):
        snapshot.rates(per=nanoseconds([[0, 10_000], [10_000, 10_090]]).tolist())


def test_a_class_that_drops_some_pairs_is_held_against_each_interval(db):
    t = np.arange(50_000)
    snapshot = db.load(steady(t, 0 * t + 1, energy=1.0 * (t < 300)))
    classes = {"noisy": {"with": "energy > 0", "window": ["-2 s", 0], "at_least": 2}}
    assert len(snapshot.rates(prompt="not noisy", classes=classes)) == 1
    with pytest.raises(InputError, match=r'efficiency=\["noisy"\]'):
        snapshot.rates(prompt="not noisy", classes=classes, per="10 min")


def test_a_tagger_that_is_off_in_all_of_the_scope_is_noticed(db):
    detector = Detector(untagged={part: [(RUN, 2 * RUN)] for part in range(4)}, source=[(0, RUN)])
    snapshot = detector.load(db)
    with pytest.raises(InputError, match="no event of run 2 passes `flags == 1`"):
        snapshot.rates(**detector.search(runs=[2]))
    assert len(snapshot.rates(**detector.search(f"flags == {SOURCE}", runs=[2]))) == 1


@pytest.mark.parametrize("delayed", ["7 <= energy <= 9", "energy < 2", "energy < 5"])
def test_the_error_in_a_long_window_is_the_spread_of_the_rate(db, delayed):
    rng = np.random.default_rng(0)
    t = np.sort(rng.uniform(0, 20_000, 200_000))
    snapshot = db.load(steady(t, [1] * len(t), energy=rng.uniform(0, 10, len(t))))
    per = nanoseconds([[start, start + 100] for start in range(100, 19_900, 100)]).tolist()
    rates = snapshot.rates(prompt=PROMPT, delayed=delayed, window=["1 s", "3 s"], per=per)
    assert np.std(rates["rate"]) == pytest.approx(np.mean(rates["error"]), rel=0.2)


@pytest.mark.parametrize("milliseconds", [2, 5, 10])
def test_the_error_of_true_pairs_in_a_long_window_grows_only_by_their_accidentals(db, milliseconds):
    """With `a` accidental pairs to each of n true ones, the variance is n ((1 + 2a)^2 + a)."""
    detector = Detector([1] * 40, muons=0)
    a = detector.pairs * milliseconds / 1000
    variance_per_count = ((1 + 2 * a) ** 2 + a) / (1 + a)
    search = detector.search(vetoes=[], window=[0, f"{milliseconds} ms"])
    rates = detector.load(db).rates(**search).to_pandas()
    expected = rates["rate"] * np.sqrt(variance_per_count / rates["count"])
    assert len(rates) == 3 and list(rates["error"]) == pytest.approx(list(expected), rel=0.01)


@pytest.mark.parametrize("where", ["prompt.module == delayed.module", "dt < 1 s", "prompt.energy > 1"])
@pytest.mark.parametrize("true_pairs", [0, 40_000])
def test_the_error_on_time_under_a_where_is_the_spread_of_the_rate(db, where, true_pairs):
    rng = np.random.default_rng(0)
    t, module = rng.uniform(0, 19_999, 200_000), rng.integers(2, size=200_000)
    energy = np.repeat([4.0, 8.0], [40_000, 160_000 + true_pairs])
    t, module = np.r_[t, t[:true_pairs] + 1e-4], np.r_[module, module[:true_pairs]]
    snapshot = db.load(steady(t, [1] * len(t), energy=energy, module=module))
    per = nanoseconds([[start, start + 100] for start in range(100, 19_900, 100)]).tolist()
    rates = snapshot.rates(prompt=PROMPT, delayed="energy > 7", window=[0, "2 s"], where=where, per=per)
    assert np.std(rates["rate"]) == pytest.approx(np.mean(rates["error"]), rel=0.2)


@pytest.mark.parametrize("source", [200, 2000])
@pytest.mark.parametrize("modules", [1, 2])
@pytest.mark.parametrize("pauses", [[], [(50, 55), (95, 96), (392, 397)]])
def test_a_quiet_stretch_is_live_but_for_its_outages(db, source, modules, pauses):
    rng = np.random.default_rng(1)
    own = np.r_[rng.uniform(0, 400, 4000), rng.uniform(0, 380, 380 * source)]
    own = own[~within(own, pauses)]
    t = np.r_[own, rng.uniform(0, 400, 40_000 * (modules - 1))]
    snapshot = db.load(steady(t, [1] * len(t), module=1 * (np.arange(len(t)) >= len(own))))
    search = {"prompt": "module == 0", "per": nanoseconds([[0, 380], [380, 400]]).tolist()}
    live = snapshot.rates(**search, max_silence="30 s")["live"].to_numpy() / 1e9
    assert live == pytest.approx([374, 15] if pauses else [380, 20], abs=0.5)


def test_a_quiet_stretch_that_max_silence_does_not_suit_is_taken_out_whole(db):
    rng = np.random.default_rng(1)
    t = np.r_[rng.uniform(0, 400, 4000), rng.uniform(0, 380, 190_000)]
    per = nanoseconds([[381, 399]]).tolist()
    assert db.load(steady(t, [1] * len(t))).rates(per=per, max_silence="50 ms")["live"].to_pylist() == [0]


def as_told(db, events, was, **search):
    """The rates for someone who knows that the detector `was` "on" or "off" in its silences."""
    snapshot = db.load(events)
    for _ in range(4):
        try:
            return snapshot.rates(**search)["rate"].to_pylist()
        except InputError as error:
            (cure,) = (
                each
                for each in str(error).split(". If ")[1:]
                if each.startswith("it was on") == (was == "on")
            )
            options = options_in(cure)
            if "max_silence" in options:
                options.pop("times", None)
            if "`live`" in cure:
                snapshot = db.reprocess(
                    events, live=[[int(min(events["time"])), int(max(events["time"])) + 1]]
                )
            search |= options
    pytest.fail(f"the refusals have no end: {search}")


def tripping(on, off, others, until=500):
    """Module 0 has 30 Hz, and trips again and again. The `others` are the rates of more modules."""
    rng = np.random.default_rng(1)
    t = [rng.uniform(0, 1000, int(1000 * rate)) for rate in (30, *others)]
    t[0] = t[0][~within(t[0], [(start, start + off) for start in np.arange(100, until, on + off)])]
    module = np.repeat(range(len(t)), [len(each) for each in t])
    return steady(np.concatenate(t), [1] * len(module), module=module)


@pytest.mark.parametrize(("on", "longest"), [(3, "30 s"), (0.5, "5 s")])
@pytest.mark.parametrize("others", [[], [30]])
def test_trips_that_follow_each_other_closely_are_not_live(db, on, longest, others):
    rates = db.load(tripping(on, 10, others)).rates(prompt="module == 0", max_silence=longest)
    assert rates["rate"].to_pylist() == pytest.approx([30], rel=0.025)


@pytest.mark.parametrize(
    ("others", "longest"), [([], "30 s"), ([], "5 min"), ([30], "30 s"), ([30, 0.3], None), ([0.3], None)]
)
@pytest.mark.parametrize("until", [160, 500, 700])
def test_the_advice_takes_out_trips_that_look_like_bunches(db, others, longest, until):
    rates = as_told(db, tripping(0.5, 10, others, until), "off", by="module", max_silence=longest)
    assert rates[0] == pytest.approx(30, rel=0.025)


@pytest.mark.parametrize("others", [[], [30]])
@pytest.mark.parametrize("longest", [None, "30 s"])
def test_the_advice_keeps_bunches_that_look_like_trips(db, others, longest):
    events = tripping(0.5, 10, others)
    rates = as_told(db, events, "on", by="module", max_silence=longest)
    assert rates[0] == pytest.approx(sum(events["module"] == 0) / 1000, rel=0.001)


def test_the_advice_for_a_modules_bunches_hides_none_of_its_outages(db):
    events = pd.DataFrame(tripping(0.5, 10, [30]))
    events = events[(events.module == 1) | ~events.time.between(*nanoseconds([700, 900]))]
    per = nanoseconds([[100, 499], [600, 1000]]).tolist()
    rates = as_told(db, events, "on", prompt="module == 0", per=per, max_silence="30 s")
    assert rates == pytest.approx([30 * 0.5 / 10.5, 30], rel=0.1)


def test_close_trips_in_a_quiet_stretch_do_not_pass_for_its_usual_gaps(db):
    rng = np.random.default_rng(1)
    t = np.r_[rng.uniform(0, 1000, 10_000), rng.uniform(0, 400, 100_000)]
    t = t[~within(t, [(start, start + rng.uniform(5, 15)) for start in range(420, 980, 20)])]
    per = nanoseconds([[410, 990]]).tolist()
    (rate,) = as_told(db, steady(t, [1] * len(t)), "off", per=per, max_silence="60 s")
    assert rate == pytest.approx(10, rel=0.1) or np.isnan(rate)


def test_a_gate_settles_trips_that_look_like_bunches(db):
    start, end = nanoseconds([100, 509])
    gate = f"not ({start} ns <= time < {end} ns and (time - {start} ns) % 10500 ms < 10 s)"
    rates = db.load(tripping(0.5, 10, [])).rates(prompt=gate, max_silence="30 s")
    assert rates["rate"].to_pylist() == pytest.approx([30], rel=0.025)


@pytest.mark.parametrize("pairs", [{}, {"window": ["999 ns", "1001 ns"]}])
def test_the_events_that_bound_a_trip_do_not_raise_the_rate(db, pairs):
    t = np.random.default_rng(1).uniform(0, 1000, 300_000)
    t = t[(t < 100) | (t > 500) | (t % 0.5 < 0.2)]
    t = np.r_[t, t + 1e-6] if pairs else t
    per = nanoseconds([[100, 500]]).tolist()
    rates = db.load(steady(t, [1] * len(t))).rates(**pairs, per=per, max_silence="0.2 s")
    assert rates["rate"].to_pylist() == pytest.approx([300], rel=0.009)


@pytest.mark.parametrize(("bunch", "lasts"), [(5, 5e-3), (10, 1e-2), (30, 1e-3), (60, 1e-4)])
def test_bunches_in_a_quiet_stretch_do_not_pass_for_trips(db, bunch, lasts):
    rng = np.random.default_rng(1)
    bunches = rng.uniform(0, 1000, (1000, 1)) + rng.uniform(0, lasts, (1000, bunch))
    t = np.r_[rng.uniform(0, 300, 300_000), bunches.ravel()]
    rates = db.load(steady(t, [1] * len(t))).rates(per=nanoseconds([[600, 990]]).tolist(), max_silence="60 s")
    assert rates["rate"].to_pylist() == pytest.approx([bunch], rel=0.2)


def bunches_after_a_source(bunch, lasts, singles=0):
    rng = np.random.default_rng(2)
    source = rng.uniform(0, 200, 200_000)
    bunches = rng.uniform(0, 500, (500, 1)) + rng.uniform(0, lasts, (500, bunch))
    t = np.r_[source, bunches.ravel(), rng.uniform(0, 500, 500 * singles)]
    return steady(t, [1] * len(t))


QUIET = nanoseconds([[250, 490]]).tolist()


@pytest.mark.parametrize("bunches", [(30, 0.03), (20, 0.02), (30, 0.2), (30, 0.03, 1)])
def test_nor_do_long_bunches(db, bunches):
    rates = db.load(bunches_after_a_source(*bunches)).rates(per=QUIET, max_silence="60 s")
    assert rates["live"].to_pylist() == pytest.approx([240e9], rel=0.01)


@pytest.mark.parametrize(("bunch", "longest"), [(100, "60 s"), (20, "2 s")])
def test_the_advice_keeps_bunches_that_come_at_random(db, bunch, longest):
    events = bunches_after_a_source(bunch, bunch / 1000)
    rates = as_told(db, events, "on", per=QUIET, max_silence=longest)
    assert rates == pytest.approx([within(events["time"], QUIET).sum() / 240], rel=0.01)


@pytest.mark.xfail(reason="they give the same events as trips", strict=True, raises=AssertionError)
def test_long_bunches_that_come_regularly_are_live(db):
    events = tripping(3, 10, [])
    assert as_told(db, events, "on", max_silence="30 s") == pytest.approx(
        [len(events["time"]) / 1000], rel=0.01
    )


@pytest.mark.xfail(reason="they give the same events as bunches", strict=True, raises=AssertionError)
def test_close_trips_of_random_lengths_are_not_live(db):
    rates = as_told(db, bunches_after_a_source(10, 0.01), "off", max_silence="60 s")
    assert rates == pytest.approx([1000], rel=0.05)


def in_stretches(*stretches, beside=0):
    """Module 0 has events at random in each (start, end, rate). Module 1 has the steady rate `beside`."""
    rng = np.random.default_rng(1)
    own = np.concatenate(
        [rng.uniform(start, end, int(rate * (end - start))) for start, end, rate in stretches]
    )
    t = np.r_[own, rng.uniform(0, own.max(), int(beside * own.max()))]
    return steady(t, [1] * len(t), module=1 * (np.arange(len(t)) >= len(own)))


def count_between(events, start, end):
    return within(events["time"][events["module"] == 0], nanoseconds([[start, end]])).sum()


def told_between(db, events, was, start, end, longest):
    per = nanoseconds([[start, end]]).tolist()
    return as_told(db, events, was, prompt="module == 0", per=per, max_silence=longest)[0]


@pytest.mark.parametrize("beside", [0, 30])
@pytest.mark.parametrize(("end", "longest"), [(460, "1 h"), (460, "10 s"), (700, "10 s")])
def test_a_short_or_slow_quiet_stretch_is_not_taken_out_unasked(db, end, longest, beside):
    events = in_stretches((0, 400, 100), (400, end, 0.5), (end, 1000, 100), beside=beside)
    rate = told_between(db, events, "on", 400, end + 40, longest)
    assert rate == pytest.approx(count_between(events, 400, end + 40) / (end + 40 - 400), rel=0.01)


@pytest.mark.parametrize("beside", [0, 30])
def test_the_advice_takes_out_an_outage_with_strays(db, beside):
    events = in_stretches((0, 400, 100), (400, 460, 0.2), (460, 1000, 100), beside=beside)
    rate = told_between(db, events, "off", 400, 500, "1 h")
    assert rate == pytest.approx(count_between(events, 460, 500) / 40, rel=0.01)


def test_two_close_trips_are_taken_out_unasked(db):
    rates = db.load(tripping(0.5, 10, [], until=120)).rates(max_silence="30 s")
    assert rates["live"].to_pylist() == pytest.approx([980e9], abs=1e9)


@pytest.mark.parametrize("background", [0.2, 0.5])
def test_a_background_after_a_strong_and_a_weak_source_keeps_its_long_gaps(db, background):
    events = in_stretches((0, 400, 300), (400, 800, 5), (800, 900, background), (900, 1100, 300))
    assert told_between(db, events, "on", 800, 900, "1 h") == pytest.approx(background, rel=0.01)


def test_trips_right_after_a_quiet_stretch_are_not_live(db):
    events = in_stretches((0, 300, 100), (300, 600, 1), (600, 601, 100), (621, 622, 100), (642, 1000, 100))
    rates = db.load(events).rates(per=nanoseconds([[300, 600], [600, 700]]).tolist(), max_silence="60 s")
    assert rates["rate"].to_pylist() == pytest.approx([1, 100], rel=0.01)


@pytest.mark.xfail(reason="they are the run's usual gap", strict=True, raises=AssertionError)
def test_trips_that_fill_a_run_are_not_live(db):
    events = in_stretches(*[(start, start + 0.5, 30) for start in np.arange(0, 1000, 10.5)])
    assert as_told(db, events, "off", max_silence="5 min") == pytest.approx([30], rel=0.1)


def test_the_advice_for_a_source_hides_no_modules_tagger(db):
    detector = Detector([3] * 4, source=[(0, RUN)], untagged={1: [(205, 395)]})
    detector.assert_true(advised(detector.load(db), detector.search(by="module")))


@pytest.mark.parametrize("form", ["veto", "near"])
@pytest.mark.parametrize("untagged", [(RUN, 2 * RUN), (RUN + 0.5, END), (0, END)])
def test_one_modules_tagger_that_is_off_in_all_of_the_scope_is_noticed(db, untagged, form):
    detector = Detector(untagged={1: [untagged]})
    snapshot, search = detector.load(db, without=["flags"]), detector.search("charge > 50", form=form)
    for runs in [2], [2, 3]:
        with pytest.raises(InputError, match="module 1"):
            snapshot.rates(**search, runs=runs)
    detector.assert_true(snapshot.rates(**search | {"prompt": f"{PROMPT} and module != 1"}), left_out=[1])


def with_beam(detector, fakes, source):
    """The beam is off in run 2, where a `source` may give pairs. Each spill may make a false pair."""
    rng, events = np.random.default_rng(0), detector.events()
    spills = rng.uniform(0, END - 1, 10 * END)
    spills = spills[~within(spills, [(RUN, 2 * RUN)])]
    pairs = np.r_[spills[: int(fakes * len(spills))] + 300e-6, rng.uniform(RUN, 2 * RUN - 1, source * RUN)]
    more = [pd.DataFrame({"t": t, "energy": e}) for t, e in [(spills, -1.0), (pairs, 4), (pairs + 30e-6, 8)]]
    events = pd.concat([events[["t", "energy", "module"]], *more]).fillna(0)
    return steady(
        events.t.values,
        1 + (events.t.values // RUN).astype(int),
        energy=events.energy.values,
        module=events.module.values.astype(int),
    )


@pytest.mark.parametrize(("fakes", "source"), [(0, 0), (0, 10), (0.02, 0), (1, 0)])
def test_a_veto_whose_events_are_truly_gone_refuses_nothing(db, fakes, source):
    detector = Detector()
    snapshot, search = db.load(with_beam(detector, fakes, source)), detector.search("energy > 100")
    search["vetoes"].append({"events": "energy < 0", "window": ["prompt - 1 ms", "prompt"]})
    for runs in [2], None:
        row = next(row for row in snapshot.rates(**search, runs=runs).to_pylist() if row["run"] == 2)
        assert row["rate"] == pytest.approx(20 + source, abs=4 * row["error"])


@pytest.mark.parametrize("cut", ["run == 2", "score > 0", "energy * gain > 1"])
@pytest.mark.parametrize("dead", [False, True])
def test_a_cut_that_suits_only_the_scope_still_tells_a_dead_tagger(cluster, db, dataset, cut, dead):
    detector = Detector(untagged={1: [(RUN, 2 * RUN)] * dead})
    events = with_beam(detector, 1, 0)
    snapshot, own = db.load(events), pd.DataFrame(events).query("run == 2")[["run", "event"]]
    search = detector.search("energy > 100", prompt=f"{PROMPT} and {cut}", runs=[2])
    search["vetoes"].append({"events": "energy < 0", "window": ["prompt - 1 ms", "prompt"]})
    search["friends"] = [cluster.connect(f"{dataset}.mine").add_columns(own.assign(score=1.0), of=snapshot)]
    search["tables"] = {"gain": {"by": "run", "values": {2: 1.0}}}
    with pytest.raises(InputError, match="module 1") if dead else nullcontext():
        assert snapshot.rates(**search)["rate"].to_pylist() == pytest.approx([20], rel=0.05)


@pytest.mark.parametrize("muon", ["charge > 50 or top > 50", "max(charge, top) > 50", "charge + top > 50"])
def test_one_of_two_taggers_that_dies_is_noticed(db, muon):
    detector = Detector([3] * 4)
    events = detector.events()
    events["top"] = events.charge * (events.event % 2)
    events["charge"] -= events.top
    events = events[(events.top == 0) | ~events.t.between(210, 390)]
    snapshot, search = db.load(events.drop(columns=["t", "flags"])), detector.search(muon)
    with pytest.raises(InputError, match="passes `top"):
        snapshot.rates(**search, efficiency=["charge > 50"])
    detector.assert_true(advised(snapshot, search))


def test_two_vetoes_do_not_vouch_for_each_other(db):
    detector = Detector(untagged={part: [(RUN, 2 * RUN)] for part in range(4)})
    vetoes = [detector.search(muon)["vetoes"][0] for muon in ("charge > 50", "energy > 100")]
    with pytest.raises(InputError, match="no event of run 2"):
        detector.load(db, without=["flags"]).rates(**detector.search(vetoes=vetoes, runs=[2]))


def test_an_interval_with_a_very_short_run_has_its_rate(db):
    rng = np.random.default_rng(0)
    t = np.sort(np.r_[rng.uniform(0, 100, 20_000), rng.uniform(110, 110.5, 100)])
    snapshot = db.load(steady(t, 1 + (t > 105)))
    row = snapshot.rates(per=nanoseconds([[0, 105], [105, 115]]).tolist()).to_pylist()[1]
    assert row["rate"] == pytest.approx(200, abs=row["error"])


def test_the_advice_for_a_gap_in_a_friends_tag_has_an_end(cluster, db, dataset):
    detector = Detector()
    events, snapshot = detector.events(), detector.load(db)
    known = events.assign(tag=events["flags"] == 1)[~events.t.between(250, 390)]
    friend = cluster.connect(f"{dataset}.mine").add_columns(known[["run", "event", "tag"]], of=snapshot)
    detector.assert_true(advised(snapshot, detector.search("tag", friends=[friend])))


def test_rates_by_a_class_are_those_of_its_two_cuts(db):
    snapshot = Detector().load(db)
    search = {"classes": {"after": {"with": "energy > 100", "window": ["-10 ms", "0 ns"]}}, "runs": [2]}
    apart = [snapshot.rates(**search, prompt=f"{PROMPT} and {cut}") for cut in ("not after", "after")]
    together = snapshot.rates(**search, prompt=PROMPT, by="after").drop_columns("after")
    assert together.to_pylist() == [each.to_pylist()[0] for each in apart]
