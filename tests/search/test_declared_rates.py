"""Only declarations change a live time. Events can only cause a refusal, which says what to declare."""

import json
from dataclasses import dataclass

import numpy as np
import pytest
from corrow import InputError

from tests.declarations import STEADY, always, efficiency_in, entries_in, never, scanned, settled

from .harness import seeds
from .known_detectors import EPOCH, nanoseconds, within
from .random_events import MS, SECOND, US

pytestmark = pytest.mark.filterwarnings("ignore:In some rows")

RECORDED = {1: [(0, 100)], 2: [(100, 150), (160, 200)], 3: [(230, 330)]}  # In seconds.
MODULES, PAIRS, MUONS, DT = [1, 2, 3], 40, 10, 30 * US  # The rates are each module's, in Hz.
PROMPT, DELAYED, MUON = range(3)


@dataclass
class Loss:
    """A module, or the whole detector, has no event for a while."""

    start: int
    end: int
    module: int | None
    is_off: bool  # Otherwise it was live.

    def entry(self):
        return {"times": [self.start, self.end]} | ({"module": self.module} if self.module else {})


def draw_losses(rng):
    """They lie apart, so that a person can tell each from the others."""
    starts = rng.choice([5, 30, 55, 90, 125, 145, 175, 225, 260, 290, 320], 5, replace=False)
    return [
        Loss(*nanoseconds([start, start + rng.uniform(8, 15)]).tolist(), rng.choice([None, *MODULES]), is_off)
        for start, is_off in zip(starts, [True, True, True, False, rng.random() < 0.5], strict=True)
    ]


def draw_events(rng, losses):
    groups = []
    for module in MODULES:
        prompts, muons = (nanoseconds(rng.uniform(0, 330, rate * 330)) for rate in (PAIRS, MUONS))
        for kind, time in enumerate([prompts, prompts + DT, muons]):
            lost = [(each.start, each.end) for each in losses if each.module in (None, module)]
            time = time[~within(time, lost)]
            groups.append([time, 0 * time + module, 0 * time + kind])
    time, module, kind = np.hstack(groups)
    run = sum(run * within(time, nanoseconds(spans)) for run, spans in RECORDED.items())
    events = {"time": time, "run": run, "event": np.arange(len(time)), "module": module, "kind": kind}
    return {name: values[run > 0] for name, values in events.items()}


def load_runs(db, events, recorded):
    for run, spans in recorded.items():
        own = {name: values[events["run"] == run] for name, values in events.items()}
        snapshot = db.load(own, live=nanoseconds(spans).tolist())
    return snapshot


def covers(intervals, time):
    starts, ends = np.sort(np.array(intervals, np.int64).reshape(-1, 2), axis=0).T
    return np.searchsorted(starts, time, "right") > np.searchsorted(ends, time, "right")


@dataclass
class Drawn:
    is_pair: bool
    margin: int
    gate: str
    veto: int  # Its length, or 0.
    own_muons: bool

    def search(self):
        gate = {"none": "true", "run": "run != 2", "time": f"(time - {EPOCH} ns) % 10 s < 7 s"}[self.gate]
        search = {"prompt": f"kind == {PROMPT} and {gate}", "gap_margin": self.margin, "by": "module"}
        if self.is_pair:
            search |= {"delayed": f"kind == {DELAYED}", "window": [DT, DT]}
            search |= {"where": "prompt.module == delayed.module"}
        veto = {"events": f"kind == {MUON}", "window": [f"prompt - {self.veto} ns", "prompt"]}
        veto |= {"where": "module == prompt.module"} if self.own_muons else {}
        return search | {"vetoes": [veto] if self.veto else []}

    def expected(self, events, off, run, module):
        """The count and the live time, from the rule in the manual."""

        def off_in(modules):
            return [each["times"] for each in off if "module" not in each or each["module"] in modules]

        recorded = nanoseconds([(0, 150), (160, 200), (230, 330)])
        needed = off_in(MODULES if self.veto and not self.own_muons else [module])
        dead = [(start, start + self.margin) for start, _ in recorded]
        dead += [(start, end + self.margin) for start, end in needed]
        if self.is_pair:
            dead += [(start - DT, end - DT) for start, end in needed]
            dead += [(end - DT, end) for _, end in recorded]
        if self.gate == "run":
            dead += nanoseconds(RECORDED[2]).tolist()
        if self.gate == "time":
            dead += nanoseconds([(start + 7, start + 10) for start in range(0, 330, 10)]).tolist()
        is_own = events["module"] == module
        muons = events["time"][(events["kind"] == MUON) & (is_own | (not self.own_muons))]
        dead += [(time, time + self.veto + 1) for time in muons] if self.veto else []

        def is_live(time):
            return covers(nanoseconds(RECORDED[run]), time) & ~covers(dead, time)

        edges = np.unique(np.r_[np.ravel(dead), nanoseconds(RECORDED[run]).ravel()])
        prompts = events["time"][is_own & (events["kind"] == PROMPT)]
        if self.is_pair:
            prompts = prompts[np.isin(prompts + DT, events["time"][is_own & (events["kind"] == DELAYED)])]
        return is_live(prompts).sum(), np.diff(edges)[is_live(edges[:-1])].sum()


@pytest.mark.parametrize("seed", seeds(6))
def test_drawn_outages_give_the_arithmetic_of_intervals_or_a_refusal_that_leads_there(db, seed):
    rng = np.random.default_rng(seed)
    losses = draw_losses(rng)
    events = draw_events(rng, losses)
    snapshot = load_runs(db, events, RECORDED)

    def was_off(entry, _):
        start, end = entry["times"]
        (loss,) = (each for each in losses if min(end, each.end) - max(start, each.start) > 0)
        return loss.is_off

    for number in range(8):
        drawn = Drawn(
            rng.random() < 0.6,
            int(rng.choice([0, 0, 1200 * MS])),
            str(rng.choice(["none", "run", "time"])),
            int(rng.choice([0, 3 * MS, 20 * MS])),
            rng.random() < 0.5,
        )
        known = [each for each in losses if number == 0 or rng.random() < 0.5]
        quality = {"longest_gap": "1 s", "parts": {"module": MODULES}}
        quality["off"] = [each.entry() for each in known if each.is_off]
        quality["quiet"] = [each.entry() for each in known if not each.is_off]
        search = drawn.search() | {"quality": quality}
        rates, final = settled(snapshot.rates, search, was_off)
        context = f"{losses}\n{json.dumps(final)}"
        assert final.keys() == search.keys() and (number > 0 or final == search), context

        found = {(row["run"], row["module"]): (row["count"], row["live"]) for row in rates.to_pylist()}
        assert [*found] == [(run, module) for run in RECORDED for module in MODULES], context
        true_off = [each.entry() for each in losses if each.is_off]
        for (run, module), answer in found.items():
            assert answer == drawn.expected(events, final["quality"]["off"], run, module), context
            # An outage's edges are known only to within a few gaps between events.
            truth = drawn.expected(events, true_off, run, module)[1]
            assert answer[1] == pytest.approx(truth, abs=SECOND + 2 * drawn.margin), context


def load(db, seconds, end, **columns):
    """One run, which is declared as recorded until `end`."""
    events = {"time": nanoseconds(seconds), "run": [1] * len(seconds), "event": np.arange(len(seconds))}
    return db.load(events | columns, live=nanoseconds([[0, end]]).tolist())


def poisson(rate, start, end, seed=0):
    rng = np.random.default_rng([seed, int(rate), int(start)])
    return rng.uniform(start, end, rng.poisson(rate * (end - start)))


def rate_of(table):
    (rate,) = table["rate"].to_pylist()
    return rate


def test_live_time_and_rates_need_a_longest_gap(db):
    snapshot = load(db, poisson(10, 0, 10), 10)
    for call in snapshot.live_time, snapshot.rates:
        for quality in None, {"off": [{"runs": [7]}]}:
            with pytest.raises(InputError, match=r"(?s)`quality`.*longest_gap = "):
                call(quality=quality)


def test_short_outages_are_seen_by_a_gap_that_is_shorter(db):
    t = poisson(100, 0, 300)
    snapshot, quality = load(db, t[t % 1 < 0.7], 300), {"longest_gap": "200 ms"}
    with pytest.raises(InputError, match="corrow quality scan"):
        snapshot.rates(quality=quality)
    assert rate_of(snapshot.rates(quality=scanned(snapshot, quality))) == pytest.approx(100, rel=0.025)
    # An outage under the longest gap is live.
    assert rate_of(snapshot.rates(quality={"longest_gap": "1 s"})) == pytest.approx(70, rel=0.025)


def test_a_listed_part_without_any_event_is_asked_about(db):
    t = poisson(75, 0, 100)
    snapshot = load(db, t, 100, module=np.arange(len(t)) % 3)
    quality = {"longest_gap": "2 s", "parts": {"module": [0, 1, 2, 3]}}
    with pytest.raises(InputError, match="has no event for") as refusal:
        snapshot.rates(quality=quality)
    assert entries_in(refusal.value) == [{"times": [EPOCH, EPOCH + 100 * SECOND], "module": 3}]
    with pytest.warns(UserWarning, match="module 3 is never live"):
        snapshot.rates(quality=quality | {"off": entries_in(refusal.value)})
    rates = snapshot.rates(quality=quality | {"off": [{"module": 3}]}, by="module").to_pydict()
    assert rates["rate"] == pytest.approx([25, 25, 25, np.nan], rel=0.05, nan_ok=True)


def test_a_part_that_is_not_listed_is_refused(db):
    t = poisson(75, 0, 10)
    snapshot = load(db, t, 10, module=np.arange(len(t)) % 3)
    with pytest.raises(InputError, match=r"parts = \{ module = \[0, 1, 2\] \}"):
        snapshot.rates(quality=STEADY | {"parts": {"module": [0, 1]}})


def test_a_stretch_with_only_noise_is_asked_about(db):
    noise, signal = poisson(200, 0, 100), poisson(50, 0, 100)
    signal = signal[~within(signal, [(40, 70)])]
    snapshot = load(db, np.r_[noise, signal], 100, energy=np.repeat([0.2, 4], [len(noise), len(signal)]))
    search = {"prompt": "energy > 3", "quality": {"longest_gap": "1 s"}}
    with pytest.raises(InputError, match="fall silent"):
        snapshot.rates(**search)
    assert rate_of(settled(snapshot.rates, search, always)[0]) == pytest.approx(50, rel=0.05)
    for was_off in never, None:
        assert rate_of(settled(snapshot.rates, search, was_off)[0]) == len(signal) / 100


@pytest.mark.parametrize("dead", [(0, 100), (40, 70)])
def test_a_dead_tagger_is_asked_about(db, dead):
    """Each muon makes a false event, which its veto drops."""
    muons, signal = poisson(8, 0, 99.9), poisson(20, 0, 100)
    tagged = muons[~within(muons, [dead])]
    kinds = [signal, muons + 1e-4, tagged]
    snapshot = load(db, np.concatenate(kinds), 100, energy=np.repeat([4, 4, 200], [*map(len, kinds)]))
    search = {"prompt": "energy < 9", "vetoes": [{"events": "energy > 100", "window": ["-1 ms", 0]}]}
    search["quality"] = {"longest_gap": "2 s"}
    with pytest.raises(InputError, match=r"has no event|fall silent"):
        snapshot.rates(**search)
    rate = rate_of(settled(snapshot.rates, search, always)[0])
    assert rate == pytest.approx(20 if len(tagged) else np.nan, rel=0.07, nan_ok=True)
    assert settled(snapshot.rates, search)[0]["live"][0].as_py() > 99 * SECOND


@pytest.mark.parametrize("dead", [(0, 100), (40, 70)])
@pytest.mark.parametrize(
    "events",
    [
        "energy == 200 or energy == 300",
        "energy > 9 and (energy > 250 or energy < 201)",
        "top + side > 50",
        "max(top, 2 * side) >= 50",
    ],
)
def test_so_is_one_of_two_taggers(db, dead, events):
    muons, others, signal = poisson(8, 0, 99.9), poisson(9, 0, 100), poisson(20, 0, 100)
    kinds = [signal, muons + 1e-4, muons[~within(muons, [dead])], others]
    energy = np.repeat([4, 4, 200, 300], [*map(len, kinds)])
    taggers = {"top": 99.0 * (energy == 200), "side": 99.0 * (energy == 300)}
    snapshot = load(db, np.concatenate(kinds), 100, energy=energy, **taggers)
    search = {"prompt": "energy < 9", "vetoes": [{"events": events, "window": ["-1 ms", 0]}]}
    rates, _ = settled(snapshot.rates, search | {"quality": {"longest_gap": "2 s"}}, always)
    assert rate_of(rates) == pytest.approx(20 if dead[0] else np.nan, rel=0.07, nan_ok=True)


@pytest.mark.parametrize("alive", [[(0, 4)], [(96, 100)], [(0, 2), (98, 100)]])
def test_a_kind_with_few_events_may_fall_silent_too(db, alive):
    noise, signal = poisson(200, 0, 100), np.arange(0.1, 100, 0.4)
    signal = signal[within(signal, alive)]
    snapshot = load(db, np.r_[noise, signal], 100, energy=np.repeat([0.2, 4], [len(noise), len(signal)]))
    rates, _ = settled(snapshot.rates, {"prompt": "energy > 3", "quality": {"longest_gap": "1 s"}}, always)
    assert len(signal) == 10 and rate_of(rates) == pytest.approx(2.5, rel=0.15)


@pytest.mark.parametrize(
    "where", ["prompt.volts + delayed.volts > 1000", "prompt.volts > 1 or delayed.volts > 1"]
)
def test_a_cut_on_both_members_may_not_read_what_could_stand_for_the_time(db, where):
    t = poisson(20, 0, 99.9)
    t = np.r_[t, t + 1e-5]
    snapshot = load(db, t, 100, volts=np.where(within(t, [(40, 70)]), 0.0, 900.0))
    search = {"window": ["10 us", "10001 ns"], "quality": {"longest_gap": "2 s"}}
    assert rate_of(snapshot.rates(**search, where="abs(prompt.volts - delayed.volts) < 1")) > 18
    search["where"] = where
    with pytest.raises(InputError, match=r"(?s)stands for the time.*\[\[off\]\]") as refusal:
        snapshot.rates(**search)
    search["quality"]["off"] = [{"times": nanoseconds([40, 70])}]
    on = snapshot.rates(**search, efficiency=efficiency_in(refusal.value))
    assert on["live"][0].as_py() == pytest.approx(70 * SECOND, rel=1e-6) and rate_of(on) > 18


def test_delayed_events_may_not_fall_silent_where_shifts_take_them_from(db):
    prompts, delayed = poisson(300, 0, 100), poisson(301, 0, 100)
    kinds = [prompts, delayed[~within(delayed, [(60, 70)])]]
    snapshot = load(db, np.concatenate(kinds), 100, kind=np.repeat([PROMPT, DELAYED], [*map(len, kinds)]))
    search = {"prompt": f"kind == {PROMPT}", "delayed": f"kind == {DELAYED}", "window": [0, "1 ms"], "dt": 0}
    search |= {"times": nanoseconds([[0, 30]]).tolist(), "shifts": ["50 s"], "scope_of": "prompt"}
    rates, _ = settled(snapshot.rates, search | {"quality": {"longest_gap": "1 s"}}, always)
    assert rate_of(rates) == pytest.approx(90, rel=0.1)


def test_a_count_covers_no_more_time_than_a_rate(db):
    t = poisson(200, 0, 100)
    snapshot = load(db, t, 100, module=np.arange(len(t)) % 2)
    off = [{"times": nanoseconds([40, 70]), "module": 1}]
    search = {"window": [0, "1 ms"], "quality": STEADY | {"parts": {"module": [0, 1]}, "off": off}}
    assert snapshot.live_time(**search)["live"].to_pylist() == pytest.approx([70 * SECOND])
    assert snapshot.rates(**search)["count"][0].as_py() == snapshot.count(**search)


def in_bunches(starts, lasts, rate):
    return np.concatenate([poisson(rate, start, start + lasts, seed) for seed, start in enumerate(starts)])


@pytest.mark.parametrize(
    ("starts", "lasts", "rate", "longest"),
    [
        (np.arange(0, 1000, 13), 3, 30, "1 s"),
        (np.cumsum(np.random.default_rng(0).uniform(0.5, 3, 500)), 0.05, 1000, "30 ms"),
        (np.arange(0, 1000, 10.5), 0.5, 30, "2 s"),
    ],
    ids=["regular", "close and random", "filling the run"],
)
def test_a_person_says_whether_they_are_bunches_or_trips(db, starts, lasts, rate, longest):
    t = in_bunches(starts, lasts, rate)
    snapshot, quality = load(db, t, 1010), {"longest_gap": longest}
    with pytest.raises(InputError, match=r"(?s)has no event for.*\[\[quiet\]\]"):
        snapshot.rates(quality=quality)
    off = scanned(snapshot, quality)["off"]
    assert rate_of(snapshot.rates(quality=quality | {"off": off})) == pytest.approx(rate, rel=0.07)
    assert rate_of(snapshot.rates(quality=quality | {"quiet": off})) == pytest.approx(len(t) / 1010)


def test_a_quiet_stretch_stays_live_beside_trips(db):
    t = np.r_[poisson(100, 0, 100), poisson(100, 120, 300), poisson(0.1, 300, 700), poisson(100, 700, 800)]
    quality = {"longest_gap": "1 s", "quiet": [{"times": nanoseconds([300, 700])}]}
    snapshot = load(db, t, 800)
    live = snapshot.live_time(quality=scanned(snapshot, quality), per=nanoseconds([[0, 300], [300, 700]]))
    assert live["live"].to_numpy() / SECOND == pytest.approx([280, 400], abs=0.1)


def test_a_small_part_among_very_many_is_asked_about(db):
    """Channel 9999 has one event in 10,000, and none after the first half."""
    tick = np.arange(200_000)
    tick = tick[(tick % 10_000 < 9999) | (tick < 100_000)]
    snapshot = load(db, tick / 1000, 200, channel=tick % 10_000)
    quality = {"longest_gap": "11 s", "parts": {"channel": range(10_000)}}
    with pytest.raises(InputError, match="has no event for") as refusal:
        snapshot.rates(quality=quality)
    assert [each["channel"] for each in entries_in(refusal.value)] == [9999]
    with pytest.raises(InputError, match="limit is 16384"):
        snapshot.rates(quality=quality | {"parts": {"channel": range(20_000)}})


def test_without_dt_the_error_covers_the_whole_window(db):
    t = poisson(300, 0, 100)
    search = {"window": [0, "1 ms"], "vetoes": [{"window": ["prompt - 1 ms", "delayed + 1 ms"]}]}
    snapshot = load(db, t, 100)
    (row,) = snapshot.live_time(**search, quality=STEADY).to_pylist()
    for dt in 0, 200 * US, MS:
        (given,) = snapshot.live_time(**search, dt=dt, quality=STEADY).to_pylist()
        assert given["error"] < (0.1 * SECOND if 0 < dt < MS else 1)
        assert abs(given["live"] - row["live"]) <= row["error"] + 1
    assert row["error"] == pytest.approx(row["live"] - given["live"], rel=0.2) and row["error"] > 5 * SECOND


def test_shifted_rates_take_no_delayed_event_from_outside_a_good_run_list(db):
    t = np.r_[poisson(100, 0, 100), poisson(400, 100, 200), poisson(100, 200, 300)]
    events = {"time": nanoseconds(t), "run": 1 + (t // 100).astype(int), "event": np.arange(len(t))}
    snapshot = load_runs(db, events, {run: [(100 * run - 100, 100 * run)] for run in (1, 2, 3)})
    search = {"window": [0, "1 ms"], "shifts": ["30 s", "60 s"], "dt": 0}
    bad_run = STEADY | {"off": [{"runs": [2]}]}
    for scope in {"good_runs": {"1": None, "3": None}, "quality": STEADY}, {"quality": bad_run}:
        rates = snapshot.rates(**search, **scope).to_pandas().query("run != 2")
        assert list(rates["live"] / SECOND) == [70 + 40] * 2
        assert list(rates["rate"]) == pytest.approx([10, 10], rel=0.1)


def test_members_may_have_different_values_of_one_flag(db):
    t = poisson(20, 0, 99.9)
    snapshot = load(db, np.r_[t, t + 1e-5], 100, flags=np.repeat([0, 32], len(t)))
    search = {"prompt": "flags == 0", "delayed": "flags == 32", "window": [0, "20 us"]}
    assert rate_of(snapshot.rates(**search, quality={"longest_gap": "2 s"})) == pytest.approx(
        len(t) / 100, 0.01
    )


def test_naming_an_efficiency_changes_no_number(db):
    t = poisson(100, 0, 100)
    snapshot = load(db, t, 100, energy=1.0 + (t > 50))
    search = {"prompt": "energy > 1.5", "quality": {"longest_gap": "1 s"}}
    with pytest.raises(InputError) as refusal:
        snapshot.live_time(**search)
    named = snapshot.live_time(**search, efficiency=efficiency_in(refusal.value))
    assert named["live"].to_pylist() == [100 * SECOND]


def test_each_advice_keeps_the_names_already_given(db):
    snapshot = load(db, poisson(100, 0, 100), 100)
    with pytest.raises(InputError, match="changes too often") as refusal:
        snapshot.live_time(prompt="time % 2 ns == 0", efficiency=["prompt"], quality=STEADY)
    assert efficiency_in(refusal.value) == ["prompt", "time"]
