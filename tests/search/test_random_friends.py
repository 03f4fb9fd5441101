"""Random searches give the reference's answer when some of the columns come from friends."""

import json
import re
from types import SimpleNamespace

import numpy as np
import pyarrow as pa
import pytest

from . import random_events
from .harness import check_search, ingest, seeds
from .random_searches import Searches

KEYS = ["run", "event"]
SPARSE = ["quality", "module", "good"]  # The reference has NaN for their nulls.
MOVED = {axis: f"{axis}2" for axis in "xyz"}


class Befriended:
    """A snapshot that answers as if it stored the friends' columns."""

    def __init__(self, snapshot, friends, renamed):
        self.snapshot, self.watermark, self.renamed = snapshot, snapshot.watermark, renamed
        self.keys = {"friends": friends, "position": [renamed.get(axis, axis) for axis in "xyz"]}

    def spec(self, spec):
        text = re.sub(r"\b[xyz]\b", lambda name: self.renamed.get(name[0], name[0]), json.dumps(spec))
        return json.loads(text) | self.keys

    def search(self, **spec):
        table = self.snapshot.search(**self.spec(spec)).table
        columns = dict(zip(table.column_names, table.columns, strict=True))
        for member in ["prompt", "delayed"] if "window" in spec else ["prompt"]:
            for name in SPARSE:
                columns[f"{member}_{name}"] = table[f"{member}_{name}"].cast(pa.float64()).fill_null(np.nan)
            for axis, name in self.renamed.items():
                columns[f"{member}_{axis}"] = table[f"{member}_{name}"].fill_null(np.nan)
        return SimpleNamespace(table=pa.table(columns))

    def count(self, **spec):
        return self.snapshot.count(**self.spec(spec))

    def cut_flow(self, **spec):
        return self.snapshot.cut_flow(**self.spec(spec))

    def histogram(self, axes, **spec):
        return self.snapshot.histogram(axes, **self.spec(spec))


def add_in_pieces(friend, rng, table, of):
    """As batch jobs would: in any order, some twice, and some first with wrong values."""
    jobs = rng.integers(3, size=len(table)) if rng.random() < 0.5 else np.arange(len(table)) * 3 // len(table)
    pieces = [table.filter(jobs == job) for job in np.unique(jobs)]
    wrong = pieces[0].take(rng.permutation(len(pieces[0])))
    friend.add_columns(
        pa.table({name: (pieces[0] if name in KEYS else wrong)[name] for name in table.column_names}), of=of
    )
    for number, piece in enumerate([*pieces, pieces[-1]]):
        friend.add_columns(piece.take(rng.permutation(len(piece))), of=of, replace=number == 0)


def befriend(cluster, name, rng, table):
    """Returns the snapshots, the last of which has all events, and the table that the reference sees."""
    db, sparse, dense = (cluster.connect(name + ending) for ending in ("", ".sparse", ".dense"))
    renamed = [{}, MOVED, {"z": "z2"}][rng.integers(3)]
    if rng.random() < 0.5:  # Numbers that rise with time are looked up in another way.
        table = table.set_column(
            2, "event", [np.arange(len(table), dtype=np.uint64) * rng.choice([1, 3]).astype(np.uint64)]
        )
    stored = table.drop_columns([*SPARSE, "mask", "ux"])
    for axis in renamed:
        stored = stored.set_column(
            stored.column_names.index(axis), axis, stored[axis].take(rng.permutation(len(table)))
        )
    snapshots = ingest(db, rng, stored)
    whole = table.select([*KEYS, "mask", "ux", *renamed])
    add_in_pieces(
        dense,
        rng,
        whole.rename_columns([renamed.get(each, each) for each in whole.column_names]),
        snapshots[-1],
    )
    for column in SPARSE:
        has = rng.random(len(table)) < rng.choice([0.05, 0.7, 1])
        has[-1] = True
        values = table[column].to_numpy()
        given = table.select(KEYS).append_column(column, pa.array(values, mask=~has))
        add_in_pieces(sparse, rng, given if rng.random() < 0.3 else given.filter(has), snapshots[-1])
        table = table.set_column(table.column_names.index(column), column, [np.where(has, values, np.nan)])
    friends = [sparse.dataset, dense.snapshot()]
    return [Befriended(snapshot, friends, renamed) for snapshot in snapshots], table


def check_sample(cluster, seed, rng, sample, count):
    snapshots, table = befriend(cluster, f"seed-{seed[1]}", rng, sample.table)
    found = 0
    for number in range(count):
        snapshot = snapshots[-1] if number % 2 else snapshots[rng.integers(len(snapshots))]
        spec = Searches(f"{seed} {number}", sample).draw()
        if "mask - " not in json.dumps(spec):  # With NaN for null, the reference would round it.
            found += bool(check_search(snapshot, table, spec, f"seed {seed}, search {number}"))
    return found


@pytest.mark.parametrize("segment_rows", [1, 7, 4_194_304])
def test_dense_events(make_cluster, segment_rows):
    cluster = make_cluster(segment_rows=segment_rows)
    for seed in seeds(3):
        rng = np.random.default_rng([segment_rows, seed])
        sample = random_events.dense(rng, min(400, 100 * segment_rows))
        assert check_sample(cluster, (segment_rows, seed), rng, sample, 40) >= 8


@pytest.mark.parametrize("segment_rows", [9_000, 4_194_304])
def test_sparse_events(make_cluster, segment_rows):
    cluster = make_cluster(segment_rows=segment_rows)
    for seed in seeds(3):
        rng = np.random.default_rng([segment_rows, seed])
        assert check_sample(cluster, (segment_rows, seed), rng, random_events.sparse(rng, 60_000), 30) >= 5
