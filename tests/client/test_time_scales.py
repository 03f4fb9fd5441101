"""If a file names GPS time or TAI, the step names its origin, and one table takes out the leap seconds."""

import re
from datetime import UTC, datetime

import corrow
import h5py
import pytest

from tests.client.test_sources import read

UNIX, GPS, SECOND = 1_767_225_600, 1_451_260_818, 10**9
IDS = ["run = 1", "event = row"]


def write(path, values, name="t", holder=None, **attributes):
    with h5py.File(path, "w") as file:
        file[name] = values
        file[holder or name].attrs.update(attributes)
    return path


def advised(path, *steps):
    """The steps, by what the refusal says that each is for."""
    with pytest.raises(corrow.InputError, match="must name its origin") as error:
        read(path, steps)
    return dict(re.findall(r"If it is (GPS|TAI since \d+|Unix).*--set '([^']+)'", str(error.value)))


def loaded(db, events, *steps, **options):
    return db.load(events, set=[*IDS, *steps], **options).search().table["prompt_time"].to_pylist()


@pytest.mark.parametrize(
    ("clock", "count"),
    [("GPS", GPS), ("TAI since 1970", UNIX + 37), ("TAI since 1958", UNIX + 378_691_237), ("Unix", UNIX)],
)
def test_each_advised_step_gives_unix_time(db, tmp_path, clock, count):
    path = write(tmp_path / "a.h5", [count], units="s", comment="by a GPS receiver")
    assert loaded(db, path, advised(path, "time = t * 1 s")[clock]) == [UNIX * SECOND]


@pytest.mark.parametrize(
    "attributes",
    [
        {"units": "GPS seconds"},
        {"units": "s (GPS)"},
        {"units": "s (not GPS)"},
        {"units": "s since the GPS epoch"},
        {"units": "s since 1980-01-06"},
        {"units": "TAI seconds since 1958-01-01"},
        {"timesys": "TT"},
        {"holder": "/", "time_unit": "GPS seconds"},
        {"holder": "/", "gps_locked": True},
    ],
)
def test_a_clock_counts_wherever_it_is_named(tmp_path, attributes):
    path = write(tmp_path / "a.h5", [GPS], **attributes)
    assert advised(path, "time = t * 1 s")["GPS"] == "time = gps(t * 1 s)"
    with pytest.raises(corrow.InputError, match="must name its origin"):
        read(path, "time = t * 1 s - 18 s", standard_units=True)


def test_so_it_does_without_a_step_and_for_a_mean(db, tmp_path):
    with h5py.File(path := write(tmp_path / "a.h5", [GPS * SECOND], "time", timesys="GPS"), "a") as file:
        file["other"] = [GPS * SECOND + 2]
    assert advised(path)["GPS"] == "time = gps(time * 1 ns)"
    mean = advised(path, "time = (time + other) / 2 * 1 ns")["GPS"]
    assert loaded(db, path, mean) == [UNIX * SECOND + 1]


@pytest.mark.parametrize("value", ["315964800 s - 18 s + t * 1 s", "t * 1 s + 315964782 s"])
@pytest.mark.parametrize("units", ["GPS seconds", "s since 1980-01-06"])
def test_a_step_may_write_the_origin_out(db, tmp_path, units, value):
    assert loaded(db, write(tmp_path / "a.h5", [GPS], units=units), f"time = {value}") == [UNIX * SECOND]


def test_the_lead_is_that_of_each_events_own_date(db):
    leads = {"1980-01-07": 0, "1981-07-01": 1, "1999-01-01": 13, "2005-12-31 23:59:59": 13, "2006-01-01": 14}
    leads |= {"2012-07-01": 16, "2016-12-31 23:59:59": 17, "2017-01-01": 18, "2026-01-01": 18}
    unix = [int(datetime.fromisoformat(date).replace(tzinfo=UTC).timestamp()) for date in leads]
    counts = [each - 315_964_800 + lead for each, lead in zip(unix, leads.values(), strict=True)]
    events = {"sec": counts, "nsec": [7] * len(unix)}
    found = loaded(db, events, "run = row", "time = gps(sec * 1 s + nsec * 1 ns)")
    assert found == [each * SECOND + 7 for each in unix]


def test_a_clock_makes_no_float_finer(db):
    with pytest.raises(corrow.InputError, match="time_step=239"):
        loaded(db, {"t": [GPS + 0.5]}, "time = gps(t * 1 s)")
    assert loaded(db, {"t": [GPS + 0.5]}, "time = gps(t * 1 s)", time_step=239) == [
        UNIX * SECOND + SECOND // 2
    ]


@pytest.mark.parametrize("step", ["time = gps(t * 1 s) + (5 ns)", "time = 1 s + gps(t * 1 s)", "u = gps(t)"])
def test_a_clock_encloses_the_whole_time(step):
    with pytest.raises(corrow.InputError, match="must enclose the whole"):
        read({"t": [GPS]}, step)


def test_dates_on_such_a_clock_get_no_epoch(db, tmp_path):
    (path := tmp_path / "a.csv").write_text("# GPS\ntime,energy\n2015-01-01T00:00:16,1\n")
    assert loaded(db, path, advised(path)["GPS"]) == [1_420_070_400 * SECOND]


@pytest.mark.parametrize("nanos", [0, SECOND - 1])
def test_an_event_in_a_leap_second_is_refused(db, nanos):
    leap = 1_483_228_800 - 315_964_800 + 17  # 2016-12-31T23:59:60
    events = {"t": [leap * SECOND - 1, leap * SECOND + nanos, (leap + 1) * SECOND]}
    with pytest.raises(corrow.InputError, match="row 1 lies in a leap second"):
        loaded(db, events, "time = gps(t * 1 ns)")


def test_no_pair_is_a_leap_second_closer_than_it_was(db):
    leap = (1_483_228_800 - 315_964_800 + 17) * SECOND
    events = {"t": [leap - 100_000, leap + SECOND + 100_000]}
    with pytest.raises(corrow.InputError, match="both sides of the leap second before 2017-01-01") as error:
        loaded(db, events, "time = gps(t * 1 ns)")
    cure = re.search("`([^`]+)X` for gps", str(error.value))[1]
    first, second = loaded(db, events, f"time = {cure} t * 1 ns")
    assert (first, second - first) == (1_483_228_800 * SECOND - 100_000, SECOND + 200_000)
