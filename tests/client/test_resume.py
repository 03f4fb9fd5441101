"""A file of raw records that was interrupted is finished without fetching everything again."""

import os
import resource
import subprocess
import sys
import zlib

import corrow
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import uproot
from corrow import fetch

from tests.client.samples import events

FORMATS = ["parquet", "arrow", "root"]
KILLED = """
import os, sys, corrow
from corrow import fetch
whole = fetch.fetch_batches
def killed(db, addresses):
    yield from whole(db, addresses[:80])
    os._exit(9)
fetch.fetch_batches = killed
corrow.connect(sys.argv[1], sys.argv[2]).snapshot().search().save_records(sys.argv[3])
"""
pytestmark = pytest.mark.filterwarnings("ignore:.* have no raw record")


def large_events():
    """Ninety records of 1 MiB, but for a missing one and an empty one."""
    raw = [os.urandom(1 << 20) for _ in range(90)]
    raw[3], raw[5] = None, b""
    return events(pairs=30).drop_columns("raw").append_column("raw", pa.array(raw, pa.binary()))


def holds(path, table):
    expected = table["raw"].to_pylist()
    if path.suffix == ".root":
        with uproot.open(path) as file:
            return list(map(bytes, file["records/raw"].array(library="np"))) == [r or b"" for r in expected]
    found = pq.read_table(path) if path.suffix == ".parquet" else pa.ipc.open_file(path).read_all()
    return found["raw"].to_pylist() == expected


@pytest.fixture
def asked(monkeypatch):
    """How many records each fetch asks for. The first is interrupted after 80."""
    asked, whole = [], fetch.fetch_batches

    def interrupted(db, addresses):
        asked.append(len(addresses))
        if len(asked) == 1:
            yield from whole(db, addresses[:80])
            raise KeyboardInterrupt
        yield from whole(db, addresses)

    monkeypatch.setattr(fetch, "fetch_batches", interrupted)
    return asked


def interrupt(result, path):
    with pytest.raises(KeyboardInterrupt):
        result.save_records(path)
    (leftover,) = path.parent.iterdir()
    assert leftover.name == f".{path.name}.resume"
    return leftover


@pytest.mark.parametrize("suffix", FORMATS)
def test_a_big_fetch_resumes_before_any_damage(db, tmp_path, asked, suffix):
    table, path = large_events(), tmp_path / f"raw.{suffix}"
    result = db.load(table).search()
    with interrupt(result, path).open("r+b") as file:
        file.seek(50 << 20)
        file.write(bytes(8192))  # What a crash may leave.
    result.save_records(path)
    assert asked[0] == 90 and 38 <= asked[1] <= 50
    assert holds(path, table)
    assert list(tmp_path.iterdir()) == [path]


@pytest.mark.parametrize("suffix", FORMATS)
def test_a_killed_fetch_resumes(db, cluster, tmp_path, asked, suffix):
    table, path = large_events(), tmp_path / f"raw[1].{suffix}"
    result = db.load(table).search()
    assert subprocess.run([sys.executable, "-c", KILLED, cluster.config, db.dataset, path]).returncode == 9
    asked.append(90)
    result.save_records(path)
    assert 10 <= asked[1] <= 30
    assert holds(path, table)
    assert list(tmp_path.iterdir()) == [path]


@pytest.mark.parametrize("suffix", FORMATS)
def test_what_another_fetch_left_is_not_used(db, tmp_path, asked, suffix):
    table, path = large_events(), tmp_path / f"raw.{suffix}"
    interrupt(db.load(large_events()).search(), path)
    db.reprocess(table).search().save_records(path)
    assert asked == [90, 90]
    assert holds(path, table)
    assert list(tmp_path.iterdir()) == [path]


def framed_events():
    """Records of one length that end in their own CRC-32, so that all have the same checksum."""
    bodies = [os.urandom((1 << 20) - 4) for _ in range(90)]
    raw = [body + zlib.crc32(body).to_bytes(4, "little") for body in bodies]
    return events(pairs=30).drop_columns("raw").append_column("raw", pa.array(raw))


@pytest.mark.parametrize("suffix", FORMATS)
def test_equal_checksums_do_not_pass_for_the_same_records(db, tmp_path, asked, suffix):
    table, path = framed_events(), tmp_path / f"raw.{suffix}"
    snapshot = db.load(table)
    interrupt(snapshot.search(), path)
    snapshot.search(prompt="event > 0").save_records(path)
    assert holds(path, table[1:])


@pytest.mark.parametrize("suffix", FORMATS)
def test_no_record_takes_the_place_of_a_damaged_one(db, tmp_path, asked, suffix):
    table, path = framed_events(), tmp_path / f"raw.{suffix}"
    result = db.load(table).search()
    with interrupt(result, path).open("r+b") as file:
        file.seek(50 << 20)
        file.write(bytes(8192))
    result.save_records(path)
    assert asked[1] < 90
    assert holds(path, table)


def test_a_fetch_resumes_though_later_events_have_come(db, tmp_path, asked):
    table, later, path = large_events(), events(run=2), tmp_path / "raw.parquet"
    interrupt(db.load(table).search(), path)
    db.load(later).search().save_records(path)
    assert asked[1] < 90
    assert holds(path, pa.concat_tables([table.select(["raw"]), later.select(["raw"])]))


def test_a_fetch_that_fills_the_disk_says_so_and_resumes(db, tmp_path, asked):
    table, path = large_events(), tmp_path / "raw.parquet"
    result, limits = db.load(table).search(), resource.getrlimit(resource.RLIMIT_FSIZE)
    asked.append(90)
    resource.setrlimit(resource.RLIMIT_FSIZE, (60 << 20, limits[1]))
    try:
        with pytest.raises(corrow.Error, match=r"can't write .*raw\.parquet"):
            result.save_records(path)
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    result.save_records(path)
    assert asked[-1] < 60
    assert holds(path, table)
