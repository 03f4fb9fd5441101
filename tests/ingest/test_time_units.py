"""However events are written, times of unknown unit and times from coarse floats are refused alike."""

import itertools
import re

import corrow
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


@pytest.mark.filterwarnings("ignore:`time` was rounded")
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
