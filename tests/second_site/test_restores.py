"""Exports and imports, where a restore has lost the last writes."""

import re
import shutil

import corrow
import pytest

from tests.catalog import probes
from tests.catalog.test_recovery import agree_to_doubts, lose_the_catalog, restore
from tests.second_site.test_second_site import SPAN, T0, assert_same, events, second  # noqa: F401
from tests.waiting import eventually

ROWS = 20


def restore_on_old_disks(cluster):
    """The true ones go on the shelf."""
    lose_the_catalog(cluster)
    for node in cluster.nodes:
        node.data.rename(node.folder / "shelf")
        (node.folder / "old").rename(node.data)
        probes.erase_catalog(node)
    restore(cluster, has_backup=False, agrees=False)
    with cluster.connect() as db:
        eventually(lambda: agree_to_doubts(db))


def append(db, place, seed):
    since = T0 + place * SPAN
    db.open_run(1).append(
        events(1, ROWS, since, first=place * ROWS, seed=seed), until=since + SPAN, since=since
    )


def add_twin(site, ending):
    """Each event gets its own energy once more."""
    rows = site.snapshot().search().table
    values = {"run": rows["prompt_run"], "event": rows["prompt_event"], "twin": rows["prompt_energy"]}
    site._for_dataset(site.dataset + ending).add_columns(values, of=site.snapshot(), replace=True)


def twins(snapshot, friend):
    return snapshot.count(prompt="twin == energy", friends=[friend])


def test_a_live_run_goes_on_with_other_events_than_were_exported(make_cluster, second, tmp_path):  # noqa: F811
    cluster = make_cluster(5)
    saved = {"some": 1, "none": 0}  # The batches that the old disks have.

    def move(*names):
        for name in names:
            db._for_dataset(name).export(tmp_path)
            there._for_dataset(name).import_from(tmp_path)

    with cluster.connect() as db, second.connect() as there:
        sites = {name: (db._for_dataset(name), there._for_dataset(name)) for name in saved}
        for first, _ in sites.values():
            first.open_run(1)
        append(sites["some"][0], 0, seed=0)
        for node in cluster.nodes:
            probes.keep_disk(node)
        for name, (first, copy) in sites.items():
            append(first, saved[name], seed=1)
            add_twin(first, ".f")
            move(name, f"{name}.f")
            add_twin(copy, ".own")
        restore_on_old_disks(cluster)

        for name, (first, copy) in sites.items():
            lost = copy.snapshot()
            append(first, saved[name], seed=2)  # It ends where the lost one did.
            move(name)
            assert_same(first, copy)
            for friend in f"{name}.f", f"{name}.own":
                with pytest.raises(corrow.InputError, match="renumbered"):
                    twins(copy.snapshot(), friend)

            add_twin(copy, ".own")
            add_twin(first, ".new")
            append(first, saved[name] + 1, seed=3)
            first.open_run(1).close()
            move(name, f"{name}.new")
            assert_same(first, copy)
            for friend in f"{name}.new", f"{name}.own":
                assert twins(copy.snapshot(), friend) == (saved[name] + 1) * ROWS
            with pytest.raises(corrow.InputError, match="renumbered"):
                twins(lost, f"{name}.new")


def test_an_import_on_disks_that_turn_up_late_is_kept_apart(make_cluster, tmp_path):
    cluster = make_cluster(5)
    with cluster.connect() as db:
        db.load(events(1)).tag("first")
        result = db.load(events(2)).search()
        db.publish("p", result)
        for name in "main", "p":
            db._for_dataset(name).export(tmp_path)
        for node in cluster.nodes:
            probes.keep_disk(node)
        for name in "main", "p":
            db._for_dataset(f"copy.{name}").import_from(tmp_path, name=name)
    restore_on_old_disks(cluster)

    cluster.down()
    for node in cluster.nodes:
        (node.data / "etcd").rename(node.folder / "shelf/etcd")
        shutil.rmtree(node.data)
        (node.folder / "shelf").rename(node.data)
    cluster.start()
    with cluster.connect() as db:

        def review():
            shown = db.status()["restore"]
            return shown and shown["progress"] is None and "copy.p.late-" in str(shown["doubts"]) and shown

        shown = eventually(review)
        text = str(shown["doubts"])
        assert "ended an import" in text and "deleted" not in text
        db.action("agree_to_restore", id=shown["id"], doubts=shown["doubts"])
        late = re.search(r"copy\.p\.late-\w+", text)[0]
        assert [each["version"] for each in eventually(lambda: db.published(late))] == [1]
