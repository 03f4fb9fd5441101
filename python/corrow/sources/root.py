"""ROOT TTrees and RNTuples, through uproot."""

from collections import deque
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pyarrow as pa

from corrow.extras import require
from corrow.sources.memory import from_awkward
from corrow.sources.source import ReadOptions, Source, choose_parts, rows_per_batch

_CLASSES = ["TTree", "TNtuple", "TNtupleD", "ROOT::RNTuple"]
_THREADS = 4  # Reading is mostly decompressing, which needs no lock of Python's.
_MOST_BYTES_AHEAD = 256 << 20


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
        pieces = _clusters(path, name, chosen, schema) if is_ntuple else _steps(path, name, chosen)
        for piece in pieces:
            yield from from_awkward(piece).to_batches()

    schema = from_awkward(tree.arrays(**chosen, entry_stop=min(tree.num_entries, 1))).schema
    return Source(f"{path}:{name}", schema, tree.num_entries, batches)


def _steps(path: Path, name: str, chosen: dict[str, Any]) -> Iterator[Any]:
    with open_root(path) as file, ThreadPoolExecutor(_THREADS) as threads:
        tree = file[name]
        size = sum(branch.uncompressed_bytes for branch in tree.itervalues(**chosen))
        step = 2 * rows_per_batch(size, tree.num_entries)
        yield from tree.iterate(**chosen, step_size=step, decompression_executor=threads)


def _clusters(path: Path, name: str, chosen: dict[str, Any], schema: pa.Schema) -> Iterator[Any]:
    """A cluster is decompressed whole, so it is read whole. Small ones go side by side, a reader for each."""
    with ExitStack() as stack:
        readers = [stack.enter_context(open_root(path))[name]]
        clusters = readers[0].cluster_summaries
        if all(pa.types.is_primitive(kind) for kind in schema.types):
            largest = max((cluster.num_entries for cluster in clusters), default=0) * 8 * len(schema)
            at_once = min(_THREADS, len(clusters), _MOST_BYTES_AHEAD // max(largest, 1))
            readers += [stack.enter_context(open_root(path))[name] for _ in range(1, at_once)]
        threads = stack.enter_context(ThreadPoolExecutor(len(readers)))
        reading: deque[Future[Any]] = deque()
        for index, cluster in enumerate(clusters):
            start, stop = cluster.num_first_entry, cluster.num_first_entry + cluster.num_entries
            reader = readers[index % len(readers)]
            reading.append(threads.submit(reader.arrays, **chosen, entry_start=start, entry_stop=stop))
            if len(reading) == len(readers):
                yield reading.popleft().result()
        while reading:
            yield reading.popleft().result()
