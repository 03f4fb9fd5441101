"""What is published comes back from the disks."""

import json
import re
import shutil

import corrow
import pytest
from corrow.wire import Call

from tests.catalog import probes
from tests.catalog.test_recovery import agree_to_doubts, lose_the_catalog, restore
from tests.friends.events import PAIRS, events
from tests.ingest.test_late_tries import first_try_fails
from tests.waiting import eventually


def names(db):
    return [f"{each['name']}@{each['version']}" for each in db.published()]


def test_a_try_whose_answer_was_lost_makes_one_version_even_across_a_restore(make_cluster, file):
    cluster = make_cluster(5)

    def meanwhile():
        lose_the_catalog(cluster)
        restore(cluster, has_backup=False)

    with cluster.connect() as db:
        for version, between in (1, lambda: None), (2, meanwhile):
            with first_try_fails(between, after_its_commit=True):
                assert db.publish("good", file("good.txt", "1\n")) == f"good@{version}"
        assert names(db) == ["good@1", "good@2"]


def test_an_unpublish_whose_answer_was_lost_succeeds_across_a_restore(make_cluster, file, monkeypatch):
    cluster, real, tries = make_cluster(5), Call.action, []

    def action(call, name, request):
        answer = real(call, name, request)
        if name == "unpublish":
            tries.append(request)
        return answer

    monkeypatch.setattr(Call, "action", action)
    with cluster.connect() as db:
        for _ in range(3):
            db.publish("good", file("good.txt", "1\n"))
        for version in 1, 2, 3:  # With the last, the name goes too.
            db.unpublish(f"good@{version}")
    lose_the_catalog(cluster)
    restore(cluster, has_backup=False)
    with cluster.connect() as db:
        assert db.publish("good", file("good.txt", "1\n")) == "good@4"
        for request in [*tries]:
            db.action("unpublish", **json.loads(request))
        assert names(db) == ["good@4"]
        with pytest.raises(corrow.InputError, match="has been unpublished"):
            db.unpublish("good@1")


def test_a_result_of_the_live_run_is_cited_after_a_restore(make_cluster):
    cluster = make_cluster(5)
    with cluster.connect() as db:
        run, rows = db.open_run(1), events(1, raw=True)
        result = run.append(rows[:50], until=rows["time"][50].as_py()).search(**PAIRS)
        db.publish("ibd", result)
        run.append(rows[50:], until=rows["time"][99].as_py() + 1)
        run.close()
        db.delete(1, yes=True)
        db.expire(0, yes=True)
    lose_the_catalog(cluster)
    restore(cluster, has_backup=False)
    with cluster.connect() as db:
        cited = corrow.read_result("corrow://ibd", db)
        assert cited.snapshot.search(**cited.search).table == cited.table == result.table
        assert sum(map(len, cited.fetch())) == 10


def test_versions_on_disks_that_turn_up_late_keep_their_numbers_under_another_name(make_cluster):
    cluster = make_cluster(5)
    with cluster.connect() as db:
        result = db.load(events(1)).search(**PAIRS)
        db.publish("ibd", result)
        for node in cluster.nodes:
            probes.keep_disk(node)
        for part in range(2):
            db.publish("ibd", result.part(part, 2), message=f"part {part}")
    lose_the_catalog(cluster)
    for node in cluster.nodes:
        node.data.rename(node.folder / "shelf")
        (node.folder / "old").rename(node.data)
        probes.erase_catalog(node)
    restore(cluster, has_backup=False, agrees=False)
    with cluster.connect() as db:
        eventually(lambda: agree_to_doubts(db))

    cluster.down()
    for node in cluster.nodes:
        (node.data / "etcd").rename(node.folder / "shelf/etcd")
        shutil.rmtree(node.data)
        (node.folder / "shelf").rename(node.data)
    cluster.start()
    with cluster.connect() as db:

        def review():
            shown = db.status()["restore"]
            return shown and shown["progress"] is None and "ibd.late-" in str(shown["doubts"]) and shown

        shown = eventually(review)
        late = re.search(r"ibd\.late-\w+", str(shown["doubts"]))[0]
        db.action("agree_to_restore", id=shown["id"], doubts=shown["doubts"])
        eventually(lambda: names(db) == ["ibd@1", f"{late}@2", f"{late}@3"])
        assert db.published(late)[1]["message"] == "part 1"
        assert corrow.read_result(f"corrow://{late}", db).table == result.table[5:]
