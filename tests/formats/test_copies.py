"""The export folders and the copies of release 0.9.0."""

from pathlib import Path

import corrow
import pytest

from tests.formats.make_copies import ENDINGS, SPAN, T0, events
from tests.formats.stored import Stored
from tests.second_site.test_second_site import answers

ARCHIVE = Path(__file__).with_name("copies-7.tar.xz")


def test_they_go_on_working(tmp_path):
    with Stored(ARCHIVE, tmp_path).running() as stored:
        stored.cluster.connect().action("finalise", release=corrow.__version__)
        db, folder = stored.cluster.connect("first"), tmp_path / "export"

        def import_as(name):
            copy = db._for_dataset(name)
            for ending in ENDINGS:
                db._for_dataset(name + ending).import_from(folder, name=f"first{ending}")
            for tag in [None, *db.tags()]:
                assert answers(copy.snapshot(tag)) == answers(db.snapshot(tag))
            assert copy.snapshot("trimmed").count(prompt="psd > 0", friends=[f"{name}.f@paper"]) == 60
            assert corrow.read_result(f"corrow://{name}.p", db).snapshot.count(prompt="energy == 2") == 100
            return copy

        tags = db._for_dataset("copy").tags()
        with pytest.raises(corrow.ConflictError, match="older export"):
            db._for_dataset("copy").import_from(tmp_path / "older", name="first")
        for path in folder.glob("first/runs/[12]/records-*"):  # These may move only once.
            path.rename(path.with_name(f"_{path.name}"))
        copy = import_as("copy")
        assert copy.tags().keys() == tags.keys()
        assert copy.tags()["trimmed"] == tags["trimmed"]
        for path in folder.rglob("_records-*"):
            path.rename(path.with_name(path.name[1:]))

        db.snapshot(stored.contents["scored"]).tag("scored")
        db.open_run(3).append(events(3, 100), T0 + 4 * SPAN, since=T0 + 3 * SPAN + 100_000)
        db._for_dataset("fresh").import_from(folder, name="first")
        assert db._for_dataset("fresh").snapshot().runs == {1: 2, 2: 3, 3: 1}
        for ending in ENDINGS:
            db._for_dataset(f"first{ending}").export(folder)
        import_as("copy")
        assert copy.snapshot("scored").count(prompt="psd > 0", friends=["copy.f@paper"]) == 100
