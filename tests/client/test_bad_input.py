"""Bad input gets an error that names the cause, and changes nothing."""

import subprocess
import sys
from dataclasses import replace

import corrow
import numpy as np
import pyarrow.parquet as pq
import pytest
from corrow.config import Config
from corrow.deploy.authority import new_authority

from tests.client.samples import SEARCH, SEARCH_TOML, T0, events, with_column


@pytest.fixture(autouse=True)
def snapshot(db):
    before = db.load(events())
    yield before
    assert (db.snapshot().runs, db.snapshot().watermark) == (before.runs, before.watermark)


@pytest.mark.parametrize(
    ("table", "error", "cause"),
    [
        (with_column(events(2), "time", events(1)["time"]), corrow.Error, "overlap"),
        (with_column(events(2), "event", np.zeros(30, np.uint64)), corrow.InputError, "event 0"),
        (with_column(events(1), "flags", np.ones(30, np.uint32)), corrow.ConflictError, "run 1"),
        (with_column(events(2), "flags", [None, *range(29)]), corrow.InputError, "flags"),
        (with_column(events(2), "flags", ["a"] * 30), corrow.InputError, "flags"),
        (events(2).drop_columns("time"), corrow.InputError, "time"),
        ([], corrow.InputError, "nothing to load"),
        (7, corrow.InputError, "must be a path"),
        ("absent.parquet", corrow.InputError, "no file absent.parquet"),
    ],
)
def test_loads(db, table, error, cause):
    with pytest.raises(error, match=cause):
        db.load(table)


def test_a_refusal_reaches_a_client_that_is_still_sending(db):
    with pytest.raises(corrow.InputError, match="nothing"):
        db.load(events(2, pairs=40, raw_bytes=1 << 20), set="x = nothing")


@pytest.mark.parametrize(
    ("search", "cause"),
    [
        ({"prompt": "energy >"}, "prompt"),
        ({"prompt": "enregy > 1"}, "energy"),
        ({"prompt": "r < 17.2"}, "17.2 m"),
        ({"promt": "energy > 1"}, "promt"),
        ({"self": 1}, "self"),
        ({"runs": [9]}, "9"),
        ({"times": [[float("nan"), 1]]}, "can't be sent"),
        ({"prompt": object()}, "can't be sent"),
        ({"max_rows": "many"}, "max_rows"),
    ],
)
def test_searches(snapshot, search, cause):
    with pytest.raises(corrow.InputError, match=cause):
        snapshot.search(**search)


def test_forged_snapshot_ids(db, snapshot):
    altered = snapshot.id[:-1] + ("0" if snapshot.id[-1] != "0" else "1")
    for name in (altered, "no-such-tag", ""):
        with pytest.raises(corrow.InputError, match=r"snapshot|tag"):
            db.snapshot(name)


def test_forged_addresses(db, snapshot):
    address = snapshot.search().table["prompt_address"][0].as_py()
    for forged in [
        *(address[:at] + bytes([address[at] ^ 1]) + address[at + 1 :] for at in range(32)),
        b"short",
    ]:
        with pytest.raises(corrow.InputError, match="address"):
            list(db.fetch([address, forged]))


def test_times_and_durations_need_to_be_exact(db, snapshot):
    with pytest.raises(corrow.InputError, match="unit"):
        snapshot.search(**SEARCH).fetch(around="1")
    with pytest.raises(corrow.InputError, match="integer nanoseconds"):
        db.load(events(2), live=[[float(T0), 2e18]])


@pytest.mark.parametrize(
    ("change", "cause"),
    [
        ({"token": "0" * 64}, "token|credential"),
        ({"authority": new_authority("other").certificate}, "authority"),
    ],
)
def test_wrong_credentials(cluster, dataset, tmp_path, change, cause):
    config = replace(Config.read(cluster.config), **change)
    config.write(tmp_path / "wrong.toml")
    with corrow.connect(tmp_path / "wrong.toml", dataset) as db:
        for call in (db.snapshot, lambda: db.load(events(2))):
            with pytest.raises(corrow.DeniedError, match=cause) as raised:
                call()
            assert config.token not in str(raised.value) + repr(config) + repr(db)


def test_the_commands_exit_status(cluster, cli, tmp_path):
    (tmp_path / "search.toml").write_text(SEARCH_TOML)
    (tmp_path / "broken.parquet").write_text("PAR1")
    pq.write_table(with_column(events(), "flags", np.ones(30, np.uint32)), tmp_path / "other.parquet")
    replace(Config.read(cluster.config), nodes=[]).write(tmp_path / "empty.toml")
    for status, cause, *arguments in [
        (2, "broken.parquet", "load", "broken.parquet"),
        (1, "run 1", "load", "other.parquet"),
        (2, "absent.toml", "search", "absent.toml"),
        (2, "pairs.xls", "search", "search.toml", "-o", "pairs.xls"),
        (2, "can't write", "search", "search.toml", "-o", "absent/pairs.csv"),
        (2, "not a result", "fetch", "other.parquet", "-o", "raw.parquet"),
        (2, "save its result first", "fetch", "search.toml", "-o", "raw.parquet"),
        (2, "only with --live-time", "search", "search.toml", "--volume", "r < 1 m"),
        (2, "not a client.toml", "status", "--config", "empty.toml"),
    ]:
        done = cli(*arguments, status=status)
        assert cause in done.stderr and "Traceback" not in done.stderr and not done.stdout


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ('runs = [1]\nprompt =\u00a0"true"', "no-break space"),
        ("prompt = \u201ctrue\u201d", "straight quotes"),
        ('[classes]\nmuon = "flags != 0"\nwhere = "distance < 1 m"', "`where` stands below"),
        ('prompt = "muon"\n[classes]\nmuon = "flags != 0"\n\nDelayed = "not muon"', "`Delayed` stands below"),
        ('[classes]\nmuon = "flags != 0"\nwindow = ["0 ns", "1 ms"]', "`window` stands below"),
        ('[vetoes]\nevents = "flags != 0"', "two pairs of brackets"),
        ("times = [[2026-01-01T00:00:00.000001999, 2027-01-01]]", "in quotes"),
    ],
)
def test_search_files(tmp_path, text, cause):
    (tmp_path / "search.toml").write_text(text)
    with pytest.raises(corrow.InputError, match=cause):
        corrow.read_search(tmp_path / "search.toml")


def test_a_forked_process_is_told_why_it_cannot_connect(cluster):
    program = f"""
import corrow, multiprocessing
def users():
    return corrow.connect({str(cluster.config)!r}).users()
users()
with multiprocessing.get_context("fork").Pool(1) as pool:
    pool.apply_async(users).get(60)
"""
    assert (
        "was forked" in subprocess.run([sys.executable, "-c", program], capture_output=True, text=True).stderr
    )
