"""A refusal's advice turns GPS time, TAI and the like into Unix time, or gives no step."""

import re

import corrow
import h5py
import pytest

UNIX, GPS, SECOND = 1_767_225_600, 1_451_260_818, 10**9
IDS = ["run = 1", "event = row"]


def write(path, values, name="t", **attributes):
    with h5py.File(path, "w") as file:
        file.create_dataset(name, data=values).attrs.update(attributes)
    return path


def refusal(db, path, *steps):
    with pytest.raises(corrow.InputError) as error:
        db.load(path, set=[*IDS, *steps])
    return str(error.value), re.findall("--set '([^']+)'", str(error.value))


def loaded(db, path, *steps):
    return db.load(path, set=[*IDS, *steps]).search().table["prompt_time"].to_pylist()


def by_each_epoch(db, path, gps, unix):
    """What the two steps give, each as a run of its own."""
    for run, step in enumerate([unix, gps], 1):
        snapshot = db.load(path, set=[f"run = {run}", "event = row", step])
    return [snapshot.search(runs=[run]).table["prompt_time"].to_pylist() for run in (2, 1)]


@pytest.mark.parametrize(
    ("units", "count"),
    [
        ("s since GPS epoch", GPS),
        ("s since the GPS epoch (1980-01-06 00:00:00 UTC)", GPS),
        ("GPS seconds since 1980-01-06", GPS),
        ("s since GPS epoch (not UTC)", GPS),
        ("s since 2026-01-01 00:00:00 GPS", 18),
        ("s since 1970-01-01 TAI", UNIX + 37),
        ("s since the PTP epoch", UNIX + 37),
        ("TAI seconds since 1958-01-01", UNIX + 378_691_237),
    ],
)
def test_the_advised_step_takes_out_the_leap_seconds(db, tmp_path, units, count):
    path = write(tmp_path / "a.h5", [count], units=units)
    assert loaded(db, path, *refusal(db, path, "time = t * 1 s")[1]) == [UNIX * SECOND]


@pytest.mark.parametrize(
    ("origin", "count"),
    [("GPS epoch", GPS * SECOND), ("J2000", 820_497_669_184_000_000), ("1970 TAI", (UNIX + 37) * SECOND)],
)
def test_so_it_does_without_a_step(db, tmp_path, origin, count):
    path = write(tmp_path / "a.h5", [count], "time", units=f"ns since {origin}")
    assert loaded(db, path, *refusal(db, path)[1]) == [UNIX * SECOND]


def test_each_file_is_advised_by_its_own_scale(db, tmp_path):
    paths = [
        write(tmp_path / "a.h5", [GPS], units="s since 1980-01-06", timesys="GPS"),
        write(tmp_path / "b.h5", [1], units="s since 2026-01-01"),
    ]
    assert loaded(db, paths, *refusal(db, paths, "time = t")[1]) == [UNIX * SECOND, (UNIX + 1) * SECOND]


@pytest.mark.parametrize(
    ("units", "counts", "value"),
    [
        ("s since GPS epoch", [1_167_264_000, 1_167_265_000, 1_167_266_000], "t * 1 s"),
        ("s since GPS epoch", [GPS], "t * 1 s - 18 s"),
        ("s since GPS epoch", [GPS], "315964800 s + t * 1 ms"),
        ("s since 1980-01-06", [GPS], "t * 1 s"),
        ("s since 1958-01-01", [UNIX + 378_691_237], "t * 1 s"),
        ("s since 1100000000", [1], "t * 1 s"),
        ("UTC seconds since GPS epoch", [GPS - 18], "t * 1 s"),
        ("GPS seconds since J2000", [820_497_618], "t * 1 s"),
        ("s since the TAI epoch", [UNIX + 37], "t * 1 s"),
        ("TAI seconds since 1993-01-01", [1_041_379_210], "t * 1 s"),
        ("ns (TAI)", [(UNIX + 37) * SECOND], "t"),
    ],
)
def test_leap_seconds_that_need_a_guess_are_only_named(db, tmp_path, units, counts, value):
    message, advised = refusal(db, write(tmp_path / "a.h5", counts, units=units), f"time = {value}")
    assert "leap seconds" in message
    assert not advised


@pytest.mark.parametrize(
    ("units", "count", "value"),
    [
        ("s since 1970-01-01 TAI", UNIX + 37, "t * 1 s - 37 s"),
        ("s since 1958-01-01", UNIX + 378_691_237, "t * 1 s - 378691237 s"),
        ("s since 1980-01-06", GPS - 18, "t * 1 s + 315964800 s"),
        ("GPS seconds", GPS, "t * 1 s + 315964782 s"),
        ("GPS seconds", 2 * UNIX, f"t * 1 s - {UNIX} s"),
        ("GPS time", SECOND, f"{UNIX - 16} s + t * 16 ns"),
        ("GPS ns", SECOND, f"{UNIX - 1} s + t * 1 ns"),
    ],
)
def test_right_steps_are_taken(db, tmp_path, units, count, value):
    assert loaded(db, write(tmp_path / "a.h5", [count], units=units), f"time = {value}") == [UNIX * SECOND]


@pytest.mark.parametrize(
    ("attributes", "step"),
    [
        ({"units": "s (GPS)"}, "time * 1 s"),
        ({"units": "s (GPS)"}, "time * 1 ms"),
        ({"units": "GPS seconds"}, "time * 1 s"),
        ({"units": "GPS seconds"}, None),
        ({"units": "GPS seconds (not UTC)"}, "time * 1 s"),
        ({"units": "GPS seconds, not Unix time"}, "time * 1 s"),
        ({"units": "GPS seconds since epoch"}, "time * 1 s"),
        ({"units": "s (GPS clock)"}, "time * 1 s"),
        ({"units": "s", "timesys": "GPS"}, None),
        ({"timesys": "GPS"}, "time * 1 s"),
    ],
)
def test_a_count_that_fits_both_epochs_gets_a_step_for_each(db, tmp_path, attributes, step):
    path = write(tmp_path / "a.h5", [GPS], "time", **attributes)
    message, advised = refusal(db, path, *([f"time = {step}"] if step else []))
    assert re.search("GPS epoch.* 2026.*--set.*Unix time.* 2015.*--set", message)
    assert by_each_epoch(db, path, *advised) == [[UNIX * SECOND], [GPS * SECOND]]


def test_so_does_one_that_needs_no_factor(db, tmp_path):
    path = write(tmp_path / "a.h5", [GPS * SECOND + 1], "time", units="ns (gps)")
    times = by_each_epoch(db, path, *refusal(db, path)[1])
    assert times == [[UNIX * SECOND + 1], [GPS * SECOND + 1]]


@pytest.mark.parametrize(
    ("units", "count"), [("GPS seconds (ahead of UTC)", GPS), ("GPS seconds", 1_100_000_000)]
)
def test_neither_epoch_gets_a_step_if_the_lead_needs_a_guess(db, tmp_path, units, count):
    message, advised = refusal(db, write(tmp_path / "a.h5", [count], units=units), "time = t * 1 s")
    assert re.search("add 315964800 s.*leap seconds.*Unix time.*add `0 s`", message)
    assert not advised


@pytest.mark.parametrize(
    "units",
    [
        "Unix seconds (GPS)",
        "GPS-disciplined Unix seconds",
        "s (GPS, Unix epoch)",
        "s (not GPS)",
        "UTC seconds (not GPS)",
    ],
)
def test_an_old_unix_time_may_come_from_a_gps_receiver(db, tmp_path, units):
    path = write(tmp_path / "a.h5", [1_400_000_000], units=units)
    assert loaded(db, path, "time = t * 1 s") == [1_400_000_000 * SECOND]


@pytest.mark.xfail(strict=True, reason="a group's unit is read only if it is a plain one")
def test_a_group_may_say_that_its_times_are_gps_seconds(db, tmp_path):
    with h5py.File(path := write(tmp_path / "a.h5", [GPS]), "a") as file:
        file.attrs["time_unit"] = "GPS seconds"
    assert "GPS epoch" in refusal(db, path, "time = t * 1 s")[0]


@pytest.mark.parametrize("value", ["t * 1 s + off * 1 s", "start * 1 s + (t - t0) * 1 s"])
def test_a_column_may_add_the_epoch_but_a_correction_does_not(db, tmp_path, value):
    with h5py.File(path := write(tmp_path / "a.h5", [GPS], timesys="GPS"), "a") as file:
        file.update(t0=[GPS], off=[UNIX - GPS], start=[UNIX], stop=[UNIX + 5], sub=[999_999_999], drift=[1])
        file["t0"].attrs["timesys"] = "GPS"
    for undated in ["t * 1 s + sub * 1 ns", "t * 1 s + (stop - start) * 1 s", "t * drift * 1 s"]:
        assert "GPS epoch" in refusal(db, path, f"time = {undated}")[0]
    assert loaded(db, path, f"time = {value}") == [UNIX * SECOND]
