"""In each case no pair can be counted for 500 s or more. The rate must allow for that, or be refused."""

import corrow
import numpy as np
import pyarrow as pa
import pytest

from .known_detectors import THREE_RUNS, Detector
from .ordinary_rates import CLOSE, IN_WINDOW, PAIRS, PROMPT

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


def unseen(case, reason):
    return pytest.param(case, marks=pytest.mark.xfail(reason=reason, raises=AssertionError, strict=True))


@pytest.mark.parametrize(
    "case",
    [
        an_integer_that_marks_good_time,
        a_bool_that_marks_good_time,
        unseen(one_bit_of_many_that_marks_bad_time, "a column of over 255 values has no silences"),
        unseen(a_float_that_stands_for_the_time, "a cut on a measured column is an efficiency"),
        unseen(energies_that_fail_for_a_while, "only whole runs are checked for NaN"),
        positions_that_fail_for_a_run,
        modules_that_are_numbered_within_halls,
        unseen(many_short_outages, "each lasts under 40 mean gaps"),
        unseen(three_hundred_stations, "a column of over 255 values must be named in `parts`"),
    ],
)
def test_an_outage_is_taken_out_or_refused(case, db):
    events, search = case()
    snapshot = db.load(pa.Table.from_pandas(events.drop(columns=["t", "part"])))
    try:
        rows = snapshot.rates(**search).to_pylist()
    except corrow.InputError as refusal:
        assert "no event" in str(refusal)
    else:
        assert [row["rate"] for row in rows] == pytest.approx([2 * IN_WINDOW] * 3, rel=0.1)
