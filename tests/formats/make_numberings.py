"""Saves a cluster with reprocessed runs, their friends and saved results, in the layout of make_fixture.py.

Release 0.8.0 ran this: ./dev run python -m tests.formats.make_numberings tests/formats/numberings-N.tar.xz
"""

import sys

import numpy as np
import pyarrow as pa
from corrow import catalog

from tests.formats.make_fixture import copy_disks, make
from tests.friends.events import MS, START
from tests.friends.test_following import copy_energy
from tests.waiting import eventually

ALL = np.arange(40)
APART = np.cumsum(np.random.default_rng(0).integers(MS, 9 * MS, 41))
PAIRED = APART[np.arange(41) // 2]


def version(times, who=ALL, *, raw=0, fit=0):
    """Numbered by row. `energy` is the event's true id, and the record of the first `raw` events."""
    rows = np.arange(len(who))
    columns = {"run": 0 * rows + 1, "event": rows, "time": START + times[who], "energy": 1.0 * who}
    columns |= {"module": who % 2, "fit": np.random.default_rng(fit).random(len(who))}
    records = pa.array([b"%d" % each if each < raw else None for each in who], pa.binary())
    return columns | ({"raw": records} if raw else {})


def later(times, who=ALL, raw=0, **options):
    return lambda db: db.reprocess(version(times, who, raw=raw, fit=db.snapshot().runs[1]), **options)


def expire(db):
    db.expire(0, yes=True)
    eventually(lambda: db.usage()["to_free"] == 0)


SHIFT = {"set": "time = time + 18 s"}
# The first version's times, and what became of the run.
HISTORIES = {
    "calibrated": (APART, later(APART), later(APART)),
    "shifted": (APART, later(APART, **SHIFT)),
    "trusted": (APART, later(APART, trust_numbers=True)),
    "grown": (APART, later(APART, np.arange(41))),
    "with_records": (PAIRED, later(PAIRED, raw=40)),
    "trimmed": (PAIRED, lambda db: db.trim(1, START + int(PAIRED[30]))),
    "tied": (PAIRED, later(PAIRED)),
    "shifted_with_records": (APART, later(APART, raw=40, **SHIFT)),
    "expired": (APART, later(APART), expire),
    "traded": (PAIRED, later(PAIRED, ALL ^ 1, trust_numbers=True)),
    "slipped": (APART, later(APART, np.delete(np.arange(41), 20), raw=40, drop_columns=["raw"])),
}


def fill(cluster, folder):
    (folder / "results").mkdir(parents=True)
    for name, (times, *steps) in HISTORIES.items():
        db = cluster.connect(name)
        first = db.load(version(times, raw=40))
        copy_energy(cluster.connect(f"{name}.mine"), first)
        first.save(folder / "results" / f"{name}.parquet", prompt="energy == 24 or energy == 27")
        for step in steps:
            step(db)
    catalog.backup(cluster.connect(), folder / "catalog.db")
    copy_disks(cluster, folder)
    return {}


if __name__ == "__main__":
    make(sys.argv[1], fill)
