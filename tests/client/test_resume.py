"""A file of raw records that was interrupted is finished without fetching everything again."""

import os
import subprocess
import sys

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
