"""Numberings that release 0.9.0 stored, after an upgrade."""

import os

import corrow
import pytest
from corrow import InputError, catalog
from corrow.local import LocalCluster

from tests.catalog import probes
from tests.friends.events import MS, START
from tests.friends.test_following import TIMES, copy_energy, each_its_own, followed, in_order
from tests.friends.test_other_events import frames
from tests.waiting import eventually

from .test_mixed_releases import old_program  # noqa: F401

pytestmark = pytest.mark.timeout(900, func_only=True)  # The build has no limit.


def expire(db):
    db.expire(0, yes=True)
    eventually(lambda: db.usage()["to_free"] == 0)


def test_what_the_last_release_stored_is_read_rightly_and_outlasts_a_restore(
    old_program,  # noqa: F811
    tmp_path,
    monkeypatch,
):
    """It took the two editions of frames for the same, and kept its vouch only in the catalog."""
    with monkeypatch.context() as p:
        p.setenv("PATH", os.path.dirname(old_program), prepend=os.pathsep)
        cluster = LocalCluster.up(tmp_path / "c", nodes=5, settings={"cores": 1})
    with cluster:
        catalog.backup(cluster.connect(), tmp_path / "b")
        for name, first in ("same", 1), ("slip", 0):
            db = cluster.connect(name)
            cluster.connect(name + ".f").add_columns(
                {"run": [1], "event": [5], "psd": [1]}, of=db.load(frames(1, 50, lambda _: b""))
            )
            assert (
                db.reprocess(frames(first, 50, lambda _: b"", fit=range(50))).count(friends=[name + ".f"])
                == 50
            )
        for name, first in ("same_expired", 1), ("slip_expired", 0):
            db = cluster.connect(name)
            db.load(frames(1, 50, lambda _: b"")).tag("paper")
            cluster.connect(name + ".f").add_columns({"run": [1], "event": [5], "psd": [1]}, of=name)
            db.reprocess(later := frames(first, 50, lambda _: b"", fit=range(50)))
            db.reprocess(later.drop_columns("raw"), set="fit = fit + 1")
            expire(db)
        lone = cluster.connect("no_friend")
        lone.load(frames(1, 50, lambda _: b"")).search(prompt="event == 5").save(tmp_path / "5.parquet")
        lone.reprocess(frames(0, 50, lambda _: b"", fit=range(50)))
        v = cluster.connect("v")
        copy_energy(cluster.connect("v.1"), v.load(in_order(TIMES, each_its_own)))
        copy_energy(cluster.connect("v.2"), v.trim(1, START + 300 * MS))
        v.reprocess(in_order([*TIMES[:30], 501], each_its_own, shift=5))
        v.vouch(1, since=2)
        before = v.read("revision", of_dataset=True)["dataset_revision"]
        cluster.down()
        cluster.start()

        expire(lone)

        def check():
            for name in "same", "same_expired":
                assert cluster.connect(name).snapshot().count(friends=[name + ".f"], prompt="psd == 1") == 1
            for name in "slip", "slip_expired":
                with pytest.raises(InputError, match="renumbered"):
                    cluster.connect(name).snapshot().count(friends=[name + ".f"])
            with pytest.raises(InputError, match="renumbered"):
                lone.snapshot().search(events=tmp_path / "5.parquet")
            assert followed(v.snapshot(), "v.1") is None and len(followed(v.snapshot(), "v.2")) == 30

        check()
        v.action("finalise", release=corrow.__version__)
        eventually(lambda: v.read("revision", of_dataset=True)["dataset_revision"] == before + 1)
        v.snapshot().tag("x")
        cluster.down()
        catalog.restore(cluster, tmp_path / "b")
        probes.agree(cluster)
        check()
