"""ROOT TTrees and RNTuples, through uproot."""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pyarrow as pa

from corrow.extras import require
from corrow.sources.memory import from_awkward
from corrow.sources.source import ReadOptions, Source, choose_parts, rows_per_batch

_CLASSES = ["TTree", "TNtuple", "TNtupleD", "ROOT::RNTuple"]


def open_root(path: Path) -> Any:
    uproot = require("uproot", "root")
    return uproot.open({path: None}, array_cache=None, handler=uproot.MultithreadedFileSource)


def open_file(path: Path, part: str, options: ReadOptions) -> list[Source]:
    with open_root(path) as file:
        found = file.keys(filter_classname=_CLASSES, cycle=False)
        return [
            _source(path, name, file[name], options) for name in choose_parts(found, part, "TTree or RNTuple")
        ]


def _source(path: Path, name: str, tree: Any, options: ReadOptions) -> Source:
    is_ntuple = hasattr(tree, "cluster_summaries")
    if is_ntuple:
        columns = options.choose(tree.keys(recursive=False))
        chosen = {"filter_field": lambda field: field.path.partition(".")[0] in columns}
    else:
        columns = options.choose(branch.name for branch in tree.itervalues() if not branch.branches)
        chosen = {"filter_branch": lambda branch: branch.name in columns and not branch.branches}

    def batches() -> Iterator[pa.RecordBatch]:
        with open_root(path) as file:
            for piece in (_clusters if is_ntuple else _steps)(file[name], chosen):
                yield from from_awkward(piece).to_batches()

    schema = from_awkward(tree.arrays(**chosen, entry_stop=min(tree.num_entries, 1))).schema
    return Source(f"{path}:{name}", schema, tree.num_entries, batches)


def _steps(tree: Any, chosen: dict[str, Any]) -> Iterator[Any]:
    size = sum(branch.uncompressed_bytes for branch in tree.itervalues(**chosen))
    yield from tree.iterate(**chosen, step_size=2 * rows_per_batch(size, tree.num_entries))


def _clusters(ntuple: Any, chosen: dict[str, Any]) -> Iterator[Any]:
    """A cluster is decompressed whole, so it is read whole."""
    for cluster in ntuple.cluster_summaries:
        start = cluster.num_first_entry
        yield ntuple.arrays(**chosen, entry_start=start, entry_stop=start + cluster.num_entries)
