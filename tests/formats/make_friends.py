"""Saves a cluster with friends and their tags, in the layout of make_fixture.py.

./dev run python -m tests.formats.make_friends tests/formats/friends-N.tar.xz
"""

import sys

import numpy as np
from corrow import catalog

from tests.formats.make_fixture import copy_disks, make
from tests.friends.events import MS, START, events, scores
from tests.friends.test_following import TIMES, copy_energy, each_its_own, in_order, only_the_first
from tests.waiting import eventually


def add_types(cluster):
    snapshot = cluster.connect("types").load([events(1), events(2)])
    mine = cluster.connect("types.mine")
    first = {"psd": np.float32([0.5] * 4), "ticks": START + 1, "label": np.uint64([1] * 4)}
    mine.add_columns(scores(1, range(4), **first, broken=np.uint64([2**63, 1, 1, 1])), of=snapshot)
    mine.add_columns(scores(1, [3], psd=0.1, ticks=None), of=snapshot, replace=True)
    mine.add_columns(scores(2, [0], label=-1, ticks=None, broken=-1), of=snapshot)


def add_tag(cluster, name, repeats):
    db, mine = cluster.connect(name), cluster.connect(f"{name}.mine")
    first = db.load(events(1))
    if repeats:
        mine.add_columns(scores(1, [1], psd=0.5), of=first)
    paper = db.load(events(2))
    mine.add_columns(scores(1, [1], psd=0.5), of=paper).tag("paper")
    mine.add_columns(scores(1, [2], psd=0.5), of=db.load(events(3)))
    db.load(events(4))
    return paper.id


def add_histories(cluster):
    def begin(name, record=None):
        db = cluster.connect(name)
        copy_energy(cluster.connect(f"{name}.mine"), db.load(in_order(TIMES, record)))
        return db

    for name, record, last in ("reused", None, [*TIMES[:30], 55]), ("restored", each_its_own, TIMES[:35]):
        db = begin(name, record)
        db.trim(1, START + 300 * MS)
        db.reprocess(in_order(last))
    begin("sparse", only_the_first(None)).reprocess(in_order(TIMES[:20] + TIMES[21:], only_the_first(None)))
    begin("slipped", only_the_first(None)).reprocess(
        in_order([*TIMES[:20], *TIMES[21:], 400], only_the_first(None))
    )
    calibrated, trimmed, forgotten = begin("calibrated"), begin("trimmed"), begin("forgotten")
    for weight in 1, 2:
        calibrated.reprocess(in_order(TIMES, weight=[weight] * len(TIMES)))
    for db, last in (trimmed, TIMES[:30]), (forgotten, [*TIMES[:30], 55]):
        db.trim(1, START + 300 * MS)
        db.reprocess(in_order(last, weight=last))
    for db in calibrated, trimmed, forgotten:
        db.expire(0, yes=True)
        eventually(lambda db=db: db.usage()["to_free"] == 0)


def fill(cluster, folder):
    folder.mkdir()
    add_types(cluster)
    papers = {name: add_tag(cluster, name, name == "twice") for name in ("once", "twice")}
    add_histories(cluster)
    catalog.backup(cluster.connect(), folder / "catalog.db")
    copy_disks(cluster, folder)
    return {"papers": papers}


if __name__ == "__main__":
    make(sys.argv[1], fill)
