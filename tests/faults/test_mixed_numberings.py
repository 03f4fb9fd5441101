"""Reprocessings and friends while only some nodes have been upgraded."""

import numpy as np
import pytest

from tests.formats.make_numberings import ALL, APART, PAIRED, version
from tests.friends.test_following import copy_energy, followed

from .test_mixed_releases import mixed, old_program  # noqa: F401

pytestmark = pytest.mark.timeout(900, func_only=True)  # The build has no limit.
NEW, OLD = 0, 4
# The times, the second version's events, and whether they keep their numbers.
CHANGES = {
    "calibrated": (APART, ALL, True),
    "shortened": (APART, ALL[:30], True),
    "grown": (APART, np.arange(41), True),
    "slipped": (APART, ALL[1:], False),
    "traded": (PAIRED, ALL ^ 1, False),
}


def test_both_releases_agree_on_what_either_has_reprocessed(mixed):  # noqa: F811
    for writer in NEW, OLD:
        for name, (times, who, keeps) in CHANGES.items():
            with (
                mixed.cluster.connect(f"{name}.{writer}") as db,
                mixed.cluster.connect(f"{db.dataset}.mine") as mine,
            ):
                copy_energy(mine, db.load(version(times, raw=41)))
                with db.through(writer) as one:
                    one.reprocess(version(times, who, raw=41, fit=1))
                for reader in NEW, OLD:
                    with db.through(reader) as one:
                        assert followed(one.snapshot(), mine.dataset) == ({*who} & {*ALL} if keeps else None)

    with mixed.cluster.connect("keyed") as db, mixed.cluster.connect("keyed.mine") as mine:
        copy_energy(mine, db.load(version(PAIRED, raw=40)))
        with db.through(NEW) as new, db.through(OLD) as old:
            new.load(version(PAIRED, raw=40), key="module")
            for writer, fit in (new, 1), (old, 2):
                writer.reprocess(version(PAIRED, fit=fit))
                assert (
                    followed(new.snapshot(), mine.dataset) == followed(old.snapshot(), mine.dataset) == {*ALL}
                )

    with mixed.cluster.connect("vouched") as db, mixed.cluster.connect("vouched.mine") as mine:
        copy_energy(mine, db.load(version(PAIRED, raw=40)))
        with db.through(NEW) as new, db.through(OLD) as old:
            assert followed(new.reprocess(version(PAIRED, fit=1), trust_numbers=True), mine.dataset) is None
            assert old.vouch(1, key="module") == []
            assert followed(new.snapshot(), mine.dataset) == {*ALL}
