"""Someone who knows what befell the detector does as each refusal says, and then has the true rate."""

import json
from dataclasses import dataclass, field

import numpy as np
import pandas as pd
import pytest
from corrow import InputError

from tests.declarations import Declared, scanned, settled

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
        return self.declared(db.load(self.events().drop(columns=["t", *without])))

    def declared(self, snapshot):
        parts = {self.column: [*range(len(self.sizes)), *[LAMP] * bool(self.lamp)]}
        return Declared(snapshot, longest_gap=int(2e9 / min(self.sizes)), parts=parts)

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


def advised(snapshot, search):
    """The lamp's part was live though it had no event. All else that is asked about was off."""

    def was_off(entry, _):
        return LAMP not in entry.values()

    return settled(snapshot.rates, {"quality": snapshot.quality} | search, was_off)[0]


def drawn(rng):
    parts = int(rng.choice([3, 8, 12]))

    def spans(most):
        """The start of each run is spared, so that every row has some live time."""
        starts = rng.choice(range(0, END, RUN), rng.integers(1, most + 1)) + rng.uniform(50, 120)
        return [(start, start + rng.uniform(25, 75)) for start in starts]

    def sometimes(value):
        return value if rng.random() < 0.5 else type(value)()

    detector = Detector(
        [*rng.uniform(1, 2, parts)],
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
        )
        print(detector, search)
        detector.assert_true(advised(snapshot, search))


@pytest.mark.parametrize(("form", "name"), [("class", "flags"), ("veto", "module"), ("near", "module")])
def test_naming_a_column_does_not_make_a_veto_free(db, form, name):
    detector = Detector()
    rates = detector.load(db).rates(**detector.search(length="50 ms", form=form), efficiency=[name])
    detector.assert_true(rates)
    taken_as = {each["clause"]: each["taken_as"] for each in json.loads(rates.schema.metadata[b"clauses"])}
    assert form != "class" or taken_as["not after"] == "gate"


@pytest.mark.parametrize(("column", "by"), [("module", "tower"), ("station", "four")])
def test_one_part_of_many_is_held_against_its_own_row(db, column, by):
    detector = Detector([0.4] * 40, column, trips={5: [(20, 195)]}, muons=0)
    search = detector.search(vetoes=[], by=by, define={"four": f"{column} // 4"})
    snapshot = detector.load(db)
    rates = advised(snapshot, search)
    detector.assert_true(rates.rename_columns({by: "tower"}))
    assert rates["live"][1].as_py() / 1e9 == pytest.approx(RUN - 175 / 4, rel=0.1)


@pytest.mark.parametrize("parts", [[0, 1, 2, 3], [1]])
@pytest.mark.parametrize("muon", ["flags == 1", "charge > 50", "energy > 100"])
def test_a_silent_tagger_is_noticed_while_another_module_is_off(db, muon, parts):
    detector = Detector([3] * 4, trips={3: [(100, END)]}, untagged={part: [(220, 390)] for part in parts})
    search = detector.search(muon, prompt=f"{PROMPT} and module != 3")
    snapshot = detector.load(db, without=[] if "flags" in muon else ["flags"])
    detector.assert_true(advised(snapshot, search), left_out=[3])


def test_the_tagger_of_a_module_that_is_left_out_may_be_silent(db):
    detector = Detector(untagged={3: [(220, 390)]})
    search = detector.search("charge > 50", prompt=f"{PROMPT} and module != 3")
    detector.assert_true(detector.load(db, without=["flags"]).rates(**search), left_out=[3])


def test_a_veto_whose_events_truly_come_and_go_keeps_its_cost(db):
    detector = Detector(untagged={part: [(0, RUN)] for part in range(4)})
    snapshot, search = detector.load(db, without=["flags"]), detector.search("charge > 50", "50 ms")
    with pytest.raises(InputError, match="fall silent"):
        snapshot.live_time(**search)
    live = settled(snapshot.live_time, search)[0]["live"]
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


@pytest.mark.parametrize("pauses", [[], [(50, 80)]])
def test_a_module_that_gives_only_noise_is_noticed(db, pauses):
    detector = Detector(noisy={2: [(220, 390)]}, pauses=pauses)
    detector.assert_true(advised(detector.load(db), detector.search()))


def test_a_signal_may_come_and_go_in_all_modules(db):
    detector = Detector(noisy={part: [(RUN, 2 * RUN)] for part in range(4)})
    rates, _ = settled(detector.load(db).rates, detector.search())
    assert rates["rate"].to_pylist() == pytest.approx([20, 0, 20], rel=0.1)


@pytest.mark.parametrize("fault", ["null", "off"])
def test_a_friends_integer_column_has_silences(cluster, db, dataset, fault):
    detector = Detector(column="station", trips={2: [(220, 390)]} if fault == "off" else {})
    events = detector.events()
    snapshot = detector.load(db, without=["station", "tower"])
    known = events[~events.t.between(220, 390)] if fault == "null" else events
    friend = cluster.connect(f"{dataset}.mine").add_columns(known[["run", "event", "station"]], of=snapshot)
    search = detector.search(form="class", friends=[friend])
    search["prompt"] += " and not isnan(station)"
    search["delayed"] += " and not isnan(station)"
    detector.assert_true(advised(snapshot, search))


def test_a_margin_follows_a_silence_that_is_taken_out(db):
    snapshot = Detector(trips={2: [(250, 300)]}, pauses=[(450, 500)]).load(db)
    quality = scanned(snapshot, snapshot.quality)
    live = snapshot.live_time(prompt="module == 2", quality=quality, gap_margin="20 s")["live"]
    assert live.to_numpy() / 1e9 == pytest.approx([180, 110, 110], abs=0.5)


def steady(t, run, **more):
    return {"time": nanoseconds(t), "run": run, "event": np.arange(len(t)), **more}


def test_sparse_runs_are_held_against_their_own_interval(db):
    t = np.r_[np.arange(0, 10_000, 0.5), 10_005 + np.arange(9) * 10]
    snapshot = Declared(db.load(steady(t, np.r_[[1] * 20_000, 2 + np.arange(9) // 3])))
    with pytest.raises(InputError, match="how long the runs 2, 3, 4 recorded"):
        snapshot.rates(per=nanoseconds([[0, 10_000], [10_000, 10_090]]).tolist())


def test_a_tagger_that_is_off_in_all_of_the_scope_is_noticed(db):
    detector = Detector(untagged={part: [(RUN, 2 * RUN)] for part in range(4)}, source=[(0, RUN)])
    snapshot = detector.load(db)
    with pytest.raises(InputError, match="has no event"):
        snapshot.rates(**detector.search(runs=[2]))


@pytest.mark.parametrize("delayed", ["7 <= energy <= 9", "energy < 2", "energy < 5"])
def test_the_error_in_a_long_window_is_the_spread_of_the_rate(db, delayed):
    rng = np.random.default_rng(0)
    t = np.sort(rng.uniform(0, 20_000, 200_000))
    snapshot = Declared(db.load(steady(t, [1] * len(t), energy=rng.uniform(0, 10, len(t)))))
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
    snapshot = Declared(db.load(steady(t, [1] * len(t), energy=energy, module=module)))
    per = nanoseconds([[start, start + 100] for start in range(100, 19_900, 100)]).tolist()
    rates = snapshot.rates(prompt=PROMPT, delayed="energy > 7", window=[0, "2 s"], where=where, per=per)
    assert np.std(rates["rate"]) == pytest.approx(np.mean(rates["error"]), rel=0.2)


@pytest.mark.parametrize("pairs", [{}, {"window": ["999 ns", "1001 ns"]}])
def test_the_events_that_bound_a_trip_do_not_raise_the_rate(db, pairs):
    t = np.random.default_rng(1).uniform(0, 1000, 300_000)
    t = t[(t < 100) | (t > 500) | (t % 0.5 < 0.2)]
    t = np.r_[t, t + 1e-6] if pairs else t
    per = nanoseconds([[100, 500]]).tolist()
    snapshot = db.load(steady(t, [1] * len(t)))
    rates = snapshot.rates(**pairs, per=per, quality=scanned(snapshot, {"longest_gap": "0.2 s"}))
    assert rates["rate"].to_pylist() == pytest.approx([300], rel=0.009)


def test_the_advice_for_a_source_hides_no_modules_tagger(db):
    detector = Detector([3] * 4, source=[(0, RUN)], untagged={1: [(205, 395)]})
    detector.assert_true(advised(detector.load(db), detector.search(by="module")))


@pytest.mark.parametrize("form", ["veto", "near"])
@pytest.mark.parametrize("untagged", [(RUN, 2 * RUN), (0, END)])
def test_one_modules_tagger_that_is_off_in_all_of_the_scope_is_noticed(db, untagged, form):
    detector = Detector(untagged={1: [untagged]})
    snapshot, search = detector.load(db, without=["flags"]), detector.search("charge > 50", form=form)
    for runs in [2], [2, 3]:
        with pytest.raises(InputError, match="module = 1"):
            snapshot.rates(**search, runs=runs)
    detector.assert_true(snapshot.rates(**search | {"prompt": f"{PROMPT} and module != 1"}), left_out=[1])


def test_a_tagger_that_dies_after_its_first_few_events_in_scope_is_noticed(db):
    detector = Detector(untagged={1: [(RUN + 0.5, END)]})
    snapshot = detector.load(db)
    search = detector.search() | {"runs": [2], "by": "module", "quality": snapshot.quality}
    rates, _ = settled(snapshot.rates, search, lambda entry, _: entry["module"] == 1)
    assert list(rates["live"].to_numpy() / 1e9) == pytest.approx([RUN, 0, RUN, RUN], abs=2)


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


@pytest.mark.parametrize(("fakes", "source"), [(0, 0), (1, 0), (1, 10)])
def test_a_veto_whose_events_are_truly_gone_needs_only_to_be_named(db, fakes, source):
    detector = Detector()
    snapshot, search = (
        detector.declared(db.load(with_beam(detector, fakes, source))),
        detector.search("energy > 100"),
    )
    search["vetoes"].append({"events": "energy < 0", "window": ["prompt - 1 ms", "prompt"]})
    for runs in [2], None:
        row = next(
            row for row in settled(snapshot.rates, search | {"runs": runs})[0].to_pylist() if row["run"] == 2
        )
        assert row["rate"] == pytest.approx(20 + source, abs=4 * row["error"])


def test_two_vetoes_do_not_vouch_for_each_other(db):
    detector = Detector(untagged={part: [(RUN, 2 * RUN)] for part in range(4)})
    vetoes = [detector.search(muon)["vetoes"][0] for muon in ("charge > 50", "energy > 100")]
    with pytest.raises(InputError, match="has no event"):
        detector.load(db, without=["flags"]).rates(**detector.search(vetoes=vetoes, runs=[2]))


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
