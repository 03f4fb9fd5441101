"""However events are written, times of unknown unit and times from coarse floats are refused alike."""

import itertools
import re

import corrow
import h5py
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.ingest.events import EPOCH, SECOND
from tests.ingest.test_plain_flight import load as plain_upload

OLD_DATES = [541_555_200 * SECOND, 541_555_202 * SECOND]  # In 1987.


@pytest.fixture(params=["load", "append", "submit", "command", "plain load", "plain append"])
def write(request, db, cluster, dataset, cli, tmp_path):
    """`write(columns, *steps, **options)` saves two events, and returns the dataset's times."""

    def send(events, **options):
        span = {"since": OLD_DATES[0], "until": EPOCH + 1000 * SECOND}
        match request.param:
            case "load":
                db.load(events, **options)
            case "append":
                db.open_run(1).append(events, **span, **options)
            case "submit":
                db.open_run(1).submit(events, **span, **options).result()
            case "command":
                pq.write_table(events, tmp_path / "a.parquet")
                words = [f"--set={step}" for step in options.pop("set")]
                cli("load", "a.parquet", *words, *(f"--time-step={step} ns" for step in options.values()))
            case "plain load":
                plain_upload(cluster, dataset, events, **options)
            case "plain append":
                db.action("open_run", run=1, writer="w")
                plain_upload(cluster, dataset, events, op="append", run=1, writer="w", **span, **options)

    def write(columns, *steps, **options):
        send(pa.table(columns | {"run": [1, 1], "event": [0, 1]}), set=list(steps), **options)
        return db.snapshot().search().table["prompt_time"].to_pylist()

    return write


def refused(cause):
    """The fixture `cli` asserts that its command succeeds."""
    return pytest.raises((corrow.InputError, pa.ArrowException, AssertionError), match=re.escape(cause))


def test_coarse_floats_are_refused_until_their_step_is_accepted(write):
    seconds = {"t": [1_700_000_000, 1_700_000_000 + 200e-9]}
    for too_fine in ({}, {"time_step": 238}):
        with refused("time_step=239"):
            write(seconds, "time = t * 1 s", **too_fine)
    assert write(seconds, "time = t * 1 s", time_step=239) == [EPOCH, EPOCH + 238]


def test_a_bare_number_is_refused_until_it_has_a_unit(write):
    with refused("may count clock ticks"):
        write({"time": [3, 4]})
    with refused("`t * 1 s`"):
        write({"t": [0.25, 36.125]}, "time = 1700000000 s + t")
    found = write({"t": [0.25, 36.125]}, "time = 1700000000 s + t * 1 s")
    assert found == [EPOCH + 250_000_000, EPOCH + 36_125_000_000]


def test_old_dates_have_their_unit_under_any_name(write):
    assert write({"origin": pa.array(OLD_DATES, pa.timestamp("ns"))}, "time = origin") == OLD_DATES


def test_a_duration_has_its_unit(db):
    start = np.array([EPOCH, EPOCH], "M8[ns]")
    events = {"start": start, "t": [3, 4], "run": [1, 1], "event": [0, 1]}
    with pytest.raises(corrow.InputError, match="bare number beside a time"):
        db.load(events, set="time = start + t")
    snapshot = db.load(events | {"t": np.array([3, 4], "m8[s]")}, set="time = start + t")
    assert snapshot.watermark == EPOCH + 4 * SECOND + 1


def test_an_earlier_write_gives_no_later_one_its_unit(db):
    stated, ticks = {"set": "time = time * 4 ns"}, itertools.count(100, 1000)

    def events(run):
        tick = next(ticks)
        return {"time": [tick], "run": [run], "event": [tick]}

    db.load(events(1), **stated)
    for write, run in [(db.load, 2), (db.reprocess, 1)]:
        with pytest.raises(corrow.InputError, match="may count clock ticks"):
            write(events(run))
    live = db.open_run(2)
    live.append(events(2), 20_000, **stated)
    with pytest.raises(corrow.InputError, match="may count clock ticks"):
        live.append({"time": [30_000], "event": [0]}, 40_000)
    assert db.trim(1, 401).count() == 2


@pytest.mark.parametrize("step", ["time = t0 + t", "time = t0 + t + 0 ns", f"time = {EPOCH} + t"])
def test_a_date_in_bare_nanoseconds_gives_no_unit_to_what_is_added(db, step):
    events = {"t0": [EPOCH] * 2, "t": [3, 3600], "run": [1, 1], "event": [0, 1]}
    with refused("`t * 1 s`"):
        db.load(events, set=step)
    assert db.load(events, set="time = (t0 + t) * 1 ns").watermark == EPOCH + 3601


@pytest.mark.parametrize("kind", ["M8[ns]", "m8[ns]"])
def test_a_column_that_has_its_unit_may_be_given_it_again(db, kind):
    events = {"time": np.array([3, 4], kind), "run": [1, 1], "event": [0, 1]}
    with refused("bare number beside a time"):
        db.load(events, set="time = time * 1 ns + event")
    assert db.load(events, set="time = time * 1 ns").watermark == 5


@pytest.mark.parametrize(
    ("text", "step", "size"),
    [
        ("1.700000000123456717e+09", "t * 1 s", 239),  # From NumPy.
        ("1.7000000001234568e+18", "t * 1 ns", 256),  # From pandas.
    ],
)
def test_a_float_is_no_finer_for_being_printed(db, tmp_path, text, step, size):
    (tmp_path / "a.csv").write_text(f"run,event,t\n1,0,{text}\n")
    with refused(f"time_step={size})"):
        db.load(tmp_path / "a.csv", set=f"time = {step}")
    assert db.load(tmp_path / "a.csv", set=f"time = {step}", time_step=size).count() == 1


def test_a_rounded_print_has_a_sound_file_s_bytes_and_loads_as_written(db, tmp_path):
    def loaded(text, run, **options):
        (tmp_path / "a.csv").write_text(f"run,event,t\n{run},0,{text}\n")
        return db.load(tmp_path / "a.csv", set="time = t * 1 s", **options).watermark - 1

    ticks = f"{EPOCH // SECOND}.{1_234_567:07}"  # Of a clock of 10 MHz.
    assert ticks == repr(1_700_000_000.123456789)
    assert loaded(ticks, 1) == EPOCH + 123_456_700
    shortest = np.format_float_scientific(1_700_010_000.0)
    assert shortest == f"{1_700_012_345.0:g}"
    with refused("time_step=239"):
        loaded(shortest, 2)
    assert loaded(shortest, 2, time_step=239) == 1_700_010_000 * SECOND


@pytest.mark.parametrize("value", ["abs(t)", "t**1", "sqrt(t)**2", "exp(log(t))"])
def test_a_function_makes_a_float32_no_finer(db, value):
    with refused("time_step=244141"):
        db.load({"t": np.float32([3000.1]), "run": [1], "event": [0]}, set=f"time = {value} * 1 s")


@pytest.mark.parametrize("holder", ["t", "/"])
def test_the_start_that_a_file_gives_must_be_added(db, tmp_path, holder):
    with h5py.File(tmp_path / "a.h5", "w") as file:
        file["t"], file["event"] = [3, 4], [0, 1]
        file[holder].attrs["start_time"] = "2026-01-01T00:00:00"
    with refused("1767225600 s"):
        db.load(tmp_path / "a.h5", set=["run = 1", "time = t * 1 s"])
    assert db.load(tmp_path / "a.h5", set=["run = 1", "time = 1767225600 s + t * 1 s"]).count() == 2


def test_a_table_has_the_start_of_a_group_above_unless_its_times_are_dates(db, tmp_path):
    with h5py.File(tmp_path / "a.h5", "w") as file:
        file["entry/data/events"] = np.rec.fromarrays([[1], [0], [3], [EPOCH]], names="run,event,t,time")
        file["entry"].attrs["start_time"] = "2026-01-01T00:00:00"
    with refused("1767225600 s"):
        db.load(tmp_path / "a.h5", set="time = t * 1 s")
    assert db.load(tmp_path / "a.h5").watermark == EPOCH + 1
