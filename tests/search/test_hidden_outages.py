"""Time is lost though the detector has events throughout. The rate must allow for that, or be refused."""

import json
import re

import corrow
import numpy as np
import pyarrow as pa
import pytest

from .known_detectors import EPOCH, THREE_RUNS, Detector
from .ordinary_rates import CLOSE, IN_WINDOW, PAIRS, PROMPT, by_run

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


def modules_that_are_numbered_within_halls():
    events = Detector(12, THREE_RUNS, dict.fromkeys(range(4), 1), off={3: [OUTAGE]}).events
    where = "prompt.hall == delayed.hall and prompt.module == delayed.module"
    return events.assign(hall=events.part // 2, module=events.part % 2), cut("hall == 1") | {"where": where}


def three_hundred_stations():
    rates, off = dict.fromkeys(range(300), 2 / 300), {part: [(1400, 3300)] for part in range(150)}
    events = Detector(13, THREE_RUNS, rates, off=off).events
    return events.assign(station=events.part), PAIRS | {"where": "prompt.station == delayed.station"}


def many_short_outages():
    events = Detector(14, THREE_RUNS, {1: 1, 2: 1}, off={2: [(t, t + 4) for t in range(0, 3600, 10)]}).events
    return events.assign(module=events.part), PAIRS | {"where": "prompt.module == delayed.module"}


def load(db, events):
    return db.load(pa.Table.from_pandas(events.drop(columns=["t", "part"])))


def assert_true(rates):
    rates = rates.to_pandas().query("live > 100e9")
    assert len(rates) > 0
    assert list(rates.rate) == pytest.approx([2 * IN_WINDOW] * len(rates), rel=0.1)


@pytest.mark.parametrize(
    "case",
    [an_integer_that_marks_good_time, a_bool_that_marks_good_time, modules_that_are_numbered_within_halls],
)
def test_a_silent_value_is_refused(case, db):
    events, search = case()
    with pytest.raises(corrow.InputError, match="has no event"):
        load(db, events).rates(**search)


@pytest.mark.parametrize(
    "case",
    [
        one_bit_of_many_that_marks_bad_time,
        a_float_that_stands_for_the_time,
        a_counter_that_stands_for_the_time,
        a_cut_on_subruns,
        energies_that_fail_for_a_while,
        energies_that_fail_in_one_module,
        positions_that_fail_for_a_run,
        heights_that_fail_under_a_cut_on_the_radius,
    ],
)
def test_a_silent_clause_is_refused_with_the_times_that_settle_it(case, db):
    events, search = case()
    snapshot = load(db, events)
    with pytest.raises(corrow.InputError, match=r"no event of run.* passes") as refusal:
        snapshot.rates(**search)
    times, names = (
        json.loads(re.search(rf"{key}=(\S*\])", str(refusal.value))[1]) for key in ("times", "efficiency")
    )
    assert_true(snapshot.rates(**search, times=times))
    assert snapshot.live_time(**search, efficiency=names)["live"] == snapshot.live_time()["live"]


def test_nan_that_a_cut_lets_pass_costs_no_time(db):
    events = WHOLE.events.assign(z=lambda e: e.z.mask(in_outage(e)))
    assert_true(load(db, events).rates(**cut("not r > 11 m")))


def test_a_column_that_pairs_share_is_asked_about_however_many_values_it_has(db):
    events, search = three_hundred_stations()
    snapshot = load(db, events)
    with pytest.raises(corrow.InputError, match='parts="station"') as refusal:
        snapshot.rates(**search)
    longest = re.search('max_silence="(.*?)"', str(refusal.value))[1]
    assert_true(snapshot.rates(**search, parts="station", max_silence=longest, per="1 h"))
    assert_true(snapshot.rates(prompt=PROMPT, parts="station", max_silence=longest, per="1 h"))


def test_a_gate_declares_outages_that_are_too_short_to_show(db):
    events, search = many_short_outages()
    assert_true(load(db, events).rates(**search | cut("not (module == 2 and time % 10 s < 4 s)")))


def test_subruns_need_no_option_and_are_no_parts(db):
    snapshot = load(db, a_cut_on_subruns()[0])
    assert_true(snapshot.rates(**PAIRS))
    with pytest.raises(corrow.InputError, match="`subrun` follow each other"):
        snapshot.rates(prompt=PROMPT, parts="subrun", max_silence="5 s")


def test_the_event_that_ends_a_silence_is_not_counted(db):
    """Module 1 has one event more, 2 ms before the end of the row."""
    ms = np.r_[np.arange(0, 200_000, 100), np.arange(99_998, 200_000, 100)]
    events = {
        "time": EPOCH + ms * 10**6,
        "run": 0 * ms + 1,
        "event": np.arange(len(ms)),
        "module": 1 * (ms % 100 > 0),
    }
    with pytest.warns(UserWarning, match="module 1 is never live"):
        rates = db.load(events).rates(per="50 s", max_silence="5 s")
    assert rates["rate"].to_pylist() == pytest.approx([10, 10, 20, 20], rel=0.01)


def test_a_gain_that_leaves_a_run_without_pairs_is_refused(db):
    search = PAIRS | {"delayed": "1.9 <= energy * gain <= 2.5"}
    with pytest.raises(corrow.InputError, match=r'efficiency=\["gain"\]'):
        load(db, WHOLE.events).rates(**search, tables={"gain": by_run({1: 1, 2: 2, 3: 1})})
