"""Records that end in their own CRC-32 all have the same checksum, though they are different records."""

import zlib

import corrow
import pyarrow as pa
import pytest

from tests.ingest.events import assert_holds, make_run, time_at


def sealed(body):
    return body + zlib.crc32(body).to_bytes(4, "little")


def framed(edition, rows=50, run=1):
    raw = [sealed(b"%d: %06d" % (edition, row)) for row in range(rows)]
    return make_run(run, rows, raw=False).append_column("raw", pa.array(raw))


@pytest.mark.parametrize("rows", [50, 10_000], ids=["packed at once", "held with their rows"])
def test_other_records_are_other_content(db, rows):
    first = db.load([framed(1, rows), framed(1, rows, run=2)])
    for dry_run in (True, False):
        with pytest.raises(corrow.ConflictError, match="different content"):
            db.load(framed(2, rows), dry_run=dry_run)
    assert db.load([framed(1, rows, run=2), framed(1, rows)]) == first
    corrected = [framed(1, rows), pa.concat_tables([framed(1, rows, 2)[:-1], framed(2, rows, 2)[-1:]])]
    assert [run["changed"] for run in db.reprocess(corrected, dry_run=True)["runs"]] == [False, True]
    assert_holds(db.reprocess(corrected), *corrected)
    assert db.reprocess(corrected).runs == {1: 1, 2: 2}


def test_a_batch_that_is_sent_again_with_other_records_is_a_conflict(db):
    run, until = db.open_run(1), time_at(framed(1), -1) + 1
    run.append(framed(1)[:20], until=time_at(framed(1), 20))
    with pytest.raises(corrow.ConflictError, match="raw records differ"):
        run.append(framed(2), until=until)
    assert_holds(run.append(framed(1), until=until), framed(1))


def test_a_fetch_from_a_later_snapshot_tells_them_apart(db):
    events = framed(1)
    wanted = db.load(events).search(prompt="event == 5")

    def reprocessed(name, change):
        return db.reprocess(events.drop_columns(name).append_column(name, [change(events[name].to_numpy())]))

    with pytest.raises(corrow.InputError, match="other events"):
        reprocessed("event", lambda numbers: numbers + 3).fetch(wanted)
    db.revert(1, 1)
    (batch,) = db.reprocess(events, set="time = time + 3 us").fetch(wanted)
    assert batch["raw"].to_pylist() == [events["raw"][5].as_py()]


def test_a_comparison_tells_them_apart(db):
    earlier = db.load(framed(1))
    later = db.reprocess(pa.concat_tables([framed(1)[:47], framed(2)[47:]]))
    with pytest.raises(corrow.InputError, match="renumbered"):
        earlier.compare(later)
    assert earlier.compare(later, trust_numbers=True).changed["prompt_event"].to_pylist() == [47, 48, 49]
