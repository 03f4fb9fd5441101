"""Time is lost though the detector has events throughout. The rate must allow for that, or be refused."""

import corrow
import numpy as np
import pyarrow as pa
import pytest

from tests.counters import total
from tests.declarations import STEADY, Declared, always, scanned, settled

from .known_detectors import EPOCH, THREE_RUNS, Detector
from .ordinary_rates import CLOSE, IN_WINDOW, PAIRS, PROMPT, by_run

PARTS = ("module", "hall", "crate", "slot", "a", "b", "c", "station")
OUTAGE = (1500, 2000)
WHOLE = Detector(11, THREE_RUNS, {1: 2})


def in_outage(events):
    return events.t.between(*OUTAGE)


def cut(clause):
    return PAIRS | {"prompt": f"{PROMPT} and {clause}"}


def an_integer_that_marks_good_time():
    return WHOLE.events.assign(good=1 - in_outage(WHOLE.events)), cut("good")


def a_bool_that_marks_good_time():
    return WHOLE.events.assign(good=~in_outage(WHOLE.events)), cut("good")


def one_bit_of_many_that_marks_bad_time():
    return WHOLE.events.assign(flags=lambda e: e.hits % 1024 * 2 + in_outage(e)), cut("(flags & 1) == 0")


def one_bit_among_values_that_are_each_too_rare_to_show():
    events = WHOLE.events.assign(flags=lambda e: e.hits % 120 * 2 + e.t.between(1500, 1800))
    return events, cut("(flags & 1) == 0")


def a_float_that_stands_for_the_time():
    return WHOLE.events.assign(sun=lambda e: np.sin(e.t / 200)), cut("sun > 0")


def a_counter_that_stands_for_the_time():
    return WHOLE.events.assign(spill=lambda e: e.t.astype(int)), cut("not 1500 <= spill < 2000")


def a_cut_on_subruns():
    return WHOLE.events.assign(subrun=lambda e: (e.t % 1200 // 60).astype(int)), cut("subrun > 8")


def energies_that_fail_in_one_module():
    events = Detector(15, THREE_RUNS, {1: 1, 2: 1}).events
    return events.assign(
        module=events.part, energy=lambda e: e.energy.mask(in_outage(e) & (e.part == 2))
    ), PAIRS


def heights_that_fail_under_a_cut_on_the_radius():
    return WHOLE.events.assign(z=lambda e: e.z.mask(in_outage(e))), cut("r < 11 m")


def energies_that_fail_for_a_while():
    return WHOLE.events.assign(energy=lambda e: e.energy.mask(in_outage(e))), PAIRS


def positions_that_fail_for_a_run():
    return WHOLE.events.assign(x=lambda e: e.x.mask(e.run == 2)), CLOSE


def crates_and_slots():
    events = Detector(12, THREE_RUNS, dict.fromkeys(range(4), 0.5), off={3: [OUTAGE]}).events
    return events.assign(crate=events.part // 2, slot=events.part % 2), {"prompt": PROMPT}


def crates_and_slots_of_pairs():
    where = "prompt.crate == delayed.crate and prompt.slot == delayed.slot"
    return crates_and_slots()[0], PAIRS | {"where": where}


def three_columns_that_name_a_part():
    events = Detector(12, THREE_RUNS, dict.fromkeys(range(8), 0.25), off={5: [OUTAGE]}).events
    events = events.drop(columns="quadrant")
    return events.assign(a=events.part // 4, b=events.part // 2 % 2, c=events.part % 2), {"prompt": PROMPT}


def a_clause_that_only_muons_pass_for_a_while():
    return a_float_that_stands_for_the_time()[0], cut("(sun > 0 or energy > 100)")


def a_class_that_finds_no_partner_for_a_while():
    paired = {"events": PROMPT, "with": "1.9 <= energy <= 2.5 and sun > 0", "window": PAIRS["window"]}
    return a_float_that_stands_for_the_time()[0], {"prompt": "paired", "classes": {"paired": paired}}


def a_near_that_finds_nothing_for_a_while():
    near = {"capture": {"events": "1.9 <= energy <= 2.5 and sun > 0", "window": ["prompt", "prompt + 1 ms"]}}
    search = {"prompt": PROMPT, "near": near, "where": "capture_count > 0"}
    return a_float_that_stands_for_the_time()[0], search


def a_cut_on_the_parts_before_the_silent_clause():
    events = Detector(15, THREE_RUNS, {1: 1, 2: 1}).events
    return events.assign(module=events.part, sun=np.sin(events.t / 200)), cut("module > 0 and sun > 0")


def three_hundred_stations():
    rates, off = dict.fromkeys(range(300), 2 / 300), {part: [(1400, 3300)] for part in range(150)}
    events = Detector(13, THREE_RUNS, rates, off=off).events
    return events.assign(station=events.part), PAIRS | {"where": "prompt.station == delayed.station"}


def many_short_outages():
    events = Detector(14, THREE_RUNS, {1: 1, 2: 1}, off={2: [(t, t + 4) for t in range(0, 3600, 10)]}).events
    return events.assign(module=events.part), PAIRS | {"where": "prompt.module == delayed.module"}


def load(db, events):
    snapshot = db.load(pa.Table.from_pandas(events.drop(columns=["t", "part"])))
    parts = {name: sorted(set(events[name])) for name in events if name in PARTS}
    return Declared(snapshot, longest_gap="20 min" if "station" in parts else "10 s", parts=parts)


def assert_true(rates):
    rates = rates.to_pandas().query("live > 100e9")
    assert len(rates) > 0
    assert list(rates.rate) == pytest.approx([2 * IN_WINDOW] * len(rates), rel=0.1)


@pytest.mark.parametrize(
    "case",
    [
        an_integer_that_marks_good_time,
        a_bool_that_marks_good_time,
        one_bit_of_many_that_marks_bad_time,
        one_bit_among_values_that_are_each_too_rare_to_show,
        a_float_that_stands_for_the_time,
        a_counter_that_stands_for_the_time,
        a_cut_on_subruns,
        energies_that_fail_for_a_while,
        energies_that_fail_in_one_module,
        positions_that_fail_for_a_run,
        heights_that_fail_under_a_cut_on_the_radius,
        a_clause_that_only_muons_pass_for_a_while,
        a_class_that_finds_no_partner_for_a_while,
        a_near_that_finds_nothing_for_a_while,
        a_cut_on_the_parts_before_the_silent_clause,
    ],
)
def test_a_silent_clause_is_refused_with_what_settles_it(case, db):
    events, search = case()
    snapshot = load(db, events)
    search = search | {"quality": snapshot.quality}
    with pytest.raises(corrow.InputError, match="fall silent"):
        snapshot.rates(**search)
    assert_true(settled(snapshot.rates, search | {"per": "1 h"}, always)[0])
    live = settled(snapshot.live_time, search)[0]["live"]
    assert live.to_pylist() == pytest.approx(snapshot.live_time()["live"].to_pylist())


@pytest.mark.parametrize(
    "case",
    [crates_and_slots, crates_and_slots_of_pairs, three_columns_that_name_a_part, three_hundred_stations],
)
def test_a_scan_finds_a_silent_part(case, db):
    events, search = case()
    snapshot = load(db, events)
    with pytest.raises(corrow.InputError, match="has no event for"):
        snapshot.rates(**search)
    assert_true(snapshot.rates(**search, quality=scanned(snapshot, snapshot.quality), per="1 h"))


@pytest.mark.parametrize("share", [0.99, 0.3, 0.02])
@pytest.mark.parametrize("modules", [1, 3])
def test_a_short_silence_among_many_events_shows_on_the_sketch_as_it_does_exactly(db, share, modules):
    rng, rows = np.random.default_rng(modules), 3_000_000
    events = {"time": EPOCH + np.cumsum(rng.exponential(1e6, rows).astype(int)), "event": np.arange(rows)}
    events |= {"module": rng.integers(modules, size=rows), "psd": rng.random(rows, np.float32)}
    events["run"] = np.ones(rows, int)
    own = np.flatnonzero((events["psd"] < share) & (events["module"] == 0))
    events["shut"] = events["psd"].copy()
    events["shut"][own[rng.integers(len(own) - 120) :][:120]] = 1
    snapshot = Declared(db.load(events), longest_gap="70 ms", parts={"module": range(modules)})
    assert snapshot.live_time(prompt=f"psd < {share}")["live"] == snapshot.live_time()["live"]
    refusals = []
    for skims in [True, False]:
        with pytest.raises(corrow.InputError, match="fall silent") as refusal:
            snapshot.live_time(prompt=f"shut < {share}", skims=skims)
        refusals.append(str(refusal.value))
    assert refusals[0] == refusals[1]


def test_live_time_does_not_read_every_event_each_time(db):
    rng, rows = np.random.default_rng(0), 300_000
    events = {"time": EPOCH + np.cumsum(rng.exponential(1e6, rows).astype(int)), "event": np.arange(rows)}
    events |= {"run": np.ones(rows, int), "module": rng.integers(3, size=rows), "psd": rng.random(rows)}
    snapshot = Declared(db.load(events), longest_gap="1 s", parts={"module": range(3)})

    def exact_rows(**search):
        before = total(db, "exact_rows_searched")
        snapshot.live_time(**search)
        return total(db, "exact_rows_searched") - before

    assert exact_rows(prompt="psd < 0.5") >= rows
    # Each node remembers for itself, and a call may go to another holder.
    assert any(exact_rows(prompt="psd < 0.5") == 0 for _ in range(12))


def test_the_outage_of_a_part_that_a_cut_leaves_out_costs_no_time(db):
    events, search = crates_and_slots_of_pairs()
    snapshot = load(db, events)
    for clause in ("crate == 0", "not (crate == 1 and slot == 1)"):
        live = snapshot.live_time(**search | cut(clause), quality=scanned(snapshot, snapshot.quality))["live"]
        assert live == snapshot.live_time(quality=STEADY)["live"]


def test_nan_that_a_cut_lets_pass_costs_no_time(db):
    events = WHOLE.events.assign(z=lambda e: e.z.mask(in_outage(e)))
    assert_true(load(db, events).rates(**cut("not r > 11 m")))


def test_a_gate_declares_outages_that_are_too_short_to_show(db):
    events, search = many_short_outages()
    assert_true(load(db, events).rates(**search | cut("not (module == 2 and time % 10 s < 4 s)")))


def test_the_event_that_ends_a_silence_is_not_counted(db):
    """Module 1 has one event more, 2 ms before the end of the row."""
    ms = np.r_[np.arange(0, 200_000, 100), np.arange(99_998, 200_000, 100)]
    events = {
        "time": EPOCH + ms * 10**6,
        "run": 0 * ms + 1,
        "event": np.arange(len(ms)),
        "module": 1 * (ms % 100 > 0),
    }
    snapshot = db.load(events)
    quality = scanned(snapshot, {"longest_gap": "5 s", "parts": {"module": [0, 1]}})
    with pytest.warns(UserWarning, match="module 1 is never live"):
        rates = snapshot.rates(per="50 s", quality=quality)
    assert rates["rate"].to_pylist() == pytest.approx([10, 10, 20, 20], rel=0.01)


def test_a_gain_that_leaves_a_run_without_members_is_refused(db):
    search = PAIRS | {"delayed": "1.9 <= energy * gain <= 2.5"}
    with pytest.raises(corrow.InputError, match="`delayed` fall silent"):
        load(db, WHOLE.events).rates(**search, tables={"gain": by_run({1: 1, 2: 1000, 3: 1})})


def test_a_gain_that_leaves_members_is_answered_as_it_is_counted(db):
    search = PAIRS | {
        "delayed": "1.9 <= energy * gain <= 2.5",
        "tables": {"gain": by_run({1: 1, 2: 2, 3: 1})},
    }
    snapshot = load(db, WHOLE.events)
    assert snapshot.rates(**search)["count"].to_pylist() == [
        snapshot.count(**search, runs=[run]) for run in (1, 2, 3)
    ]


def test_what_a_node_remembers_of_one_friend_is_not_taken_for_another(cluster, db, dataset):
    events = WHOLE.events
    snapshot = load(db, events)
    for name, lost in [("sound", 0 * events.t), ("holed", np.where(in_outage(events), np.nan, 0))]:
        columns = events[["run", "event"]].assign(
            score=events.psd + lost, x2=events.x + lost, y2=events.y, z2=events.z
        )
        cluster.connect(f"{dataset}.{name}").add_columns(columns, of=snapshot)
    snapshot.rates(**CLOSE)
    for search in [cut("score < 0.5"), CLOSE | {"position": ["x2", "y2", "z2"]}]:
        snapshot.rates(**search, friends=[f"{dataset}.sound"])
        with pytest.raises(corrow.InputError, match="fall silent"):
            snapshot.rates(**search, friends=[f"{dataset}.holed"])
