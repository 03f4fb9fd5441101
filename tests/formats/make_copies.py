"""Saves a cluster with a dataset, its export and a copy from that, in the layout of make_fixture.py.

Release 0.9.0 ran this: ./dev run python -m tests.formats.make_copies tests/formats/copies-N.tar.xz
"""

import sys

import numpy as np
from corrow import catalog

from tests.formats.make_fixture import copy_disks, make

T0, SPAN = 1_700_000_000 * 10**9, 10**6
ENDINGS = ["", ".f", ".p"]


def events(run, first=0, energy=1.0):
    numbers = np.arange(first, first + 100)
    columns = {"run": [run] * 100, "event": numbers, "time": T0 + run * SPAN + 1000 * numbers}
    return columns | {"energy": [energy] * 100, "raw": [b"%d of %d" % (each, run) for each in numbers]}


def fill(cluster, folder):
    """The friend's tag has 100 values of run 1, and its copy the 60 that an exported snapshot has."""
    db, friend = cluster.connect("first"), cluster.connect("first.f")
    scored = db.load([events(1), events(2)])
    friend.add_columns({"run": [1] * 100, "event": np.arange(100), "psd": np.ones(100)}, of=scored).tag(
        "paper"
    )
    db.trim(1, T0 + SPAN + 60_000).tag("trimmed")
    db.publish("first.p", db.reprocess(events(2, energy=2.0)).search(prompt="energy > 1"))
    db.reprocess(events(2, energy=3.0))
    db.export(folder / "older")
    db.open_run(3).append(events(3), T0 + 3 * SPAN + 100_000).tag("live")
    for ending in ENDINGS:
        cluster.connect(f"first{ending}").export(folder / "export")
        cluster.connect(f"copy{ending}").import_from(folder / "export", name=f"first{ending}")
    catalog.backup(db, folder / "catalog.db")
    copy_disks(cluster, folder)
    return {"scored": scored.id}


if __name__ == "__main__":
    make(sys.argv[1], fill)
