"""ROOT TTrees and RNTuples, through uproot."""

import re
from collections import Counter, deque
from collections.abc import Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import replace
from pathlib import Path
from typing import Any

import pyarrow as pa

from corrow.errors import InputError
from corrow.extras import require
from corrow.sources.faults import reading_column, reading_together, try_each
from corrow.sources.joined import refuse_joined_root
from corrow.sources.metadata import Metadata, is_of_others
from corrow.sources.rntuple_pages import refuse_late_array, verify_pages
from corrow.sources.source import ReadOptions, Source, choose_parts, rows_per_batch, schema_of
from corrow.sources.values import from_awkward

_CLASSES = ["TTree", "TNtuple", "TNtupleD", "ROOT::RNTuple"]
_FRIENDS = "friend_trees"  # They count as one column, which can only be skipped.
_THREADS = 4  # Reading is mostly decompressing, which needs no lock of Python's.
_MOST_BYTES_AHEAD = 256 << 20
_TEXTS = ("TObjString", "TNamed", "TParameter<", "TMacro", "TList", "THashList", "TObjArray", "string")
Texts = list[tuple[str, str, str]]  # The folder, name and content of each.


def open_root(path: Path) -> Any:
    uproot = require("uproot", "root")
    return uproot.open({path: None}, array_cache=None, handler=uproot.MultithreadedFileSource)


def open_file(path: Path, part: str, options: ReadOptions) -> list[Source]:
    with open_root(path) as file:
        refuse_joined_root(path, file.file.fEND)
        found = file.keys(filter_classname=_CLASSES, cycle=False)
        trees = {name: file[name] for name in choose_parts(found, part, "TTree or RNTuple")}
        texts = [*_texts_beside(file)]

        def texts_of(name: str) -> Texts:
            """Without those of other events, which have a tree of the same name."""
            twins = (each for each in found if each.rpartition("/")[2] == name.rpartition("/")[2])
            of_events = {each[:index] for each in twins for index, sign in enumerate(each) if sign == "/"}
            return [each for each in texts if not is_of_others(each[0], name, of_events)]

        return [
            _ntuple(path, name, tree, options, texts_of(name))
            if hasattr(tree, "cluster_summaries")
            else _tree(path, name, file, options, texts_of(name))
            for name, tree in trees.items()
        ]


def _tree(path: Path, tree_name: str, opened: Any, options: ReadOptions, texts: Texts) -> Source:
    tree = opened[tree_name]
    rows = int(tree.num_entries)  # Geant4 writes its counts as floats.
    branches = _chosen_branches(tree, options)

    def sample(name: str) -> pa.Array:
        if (entries := int(branches[name].num_entries)) != rows:
            raise InputError(f"it has {entries:,} entries, and the tree {rows:,}")
        return from_awkward(branches[name].array(entry_stop=min(rows, 1)))

    samples, unreadable = try_each(branches, sample)
    if _has_friends(opened, tree_name) and options.wants(_FRIENDS):
        unreadable[_FRIENDS] = "the tree has friends, whose branches are not read: join the trees first"
    step = 2 * rows_per_batch(sum(int(branch.uncompressed_bytes) for branch in branches.values()), rows)

    def batches() -> Iterator[pa.RecordBatch]:
        with open_root(path) as file, ThreadPoolExecutor(_THREADS) as threads:
            chosen = _chosen_branches(file[tree_name], options)
            columns = [_steps(name, branch, step) for name, branch in chosen.items()]
            for _ in range(0, rows, step):
                yield from pa.table(list(threads.map(next, columns)), list(chosen)).to_batches()

    titles = (branch.title for branch in branches.values() if not _lists_its_leaves(branch))
    source = Source(f"{path}:{tree_name}", schema_of(samples), rows, batches, unreadable)
    return _described(source, tree_name, [tree.title, *titles], texts)


def _texts_beside(file: Any) -> Iterator[tuple[str, str, str]]:
    """The folder, name and content of each text in the file, also within lists."""

    def texts(name: str, held: Any) -> Iterator[tuple[str, str]]:
        if isinstance(held, str):
            yield name, str(held)
        elif isinstance(held, Sequence):
            for each in held:
                yield from texts(name, each)
        elif getattr(held, "classname", "").startswith(_TEXTS):
            own = held.member("fName", none_if_missing=True) or name
            yield (
                own,
                str(
                    held.member("fVal", none_if_missing=True)
                    or held.member("fTitle", none_if_missing=True)
                    or ""
                ),
            )
            yield from texts(own, held.member("fLines", none_if_missing=True))

    for path, kind in file.classnames(cycle=False).items():
        if kind.startswith(_TEXTS):
            with suppress(Exception):  # A list may hold any class, also one that uproot can't read.
                folder, _, name = path.rpartition("/")
                yield from ((folder, *each) for each in texts(name, file[path]))


def _described(source: Source, tree_name: str, titles: list[str], texts: Texts) -> Source:
    metadata = Metadata()
    for title in titles:
        metadata.remarks.add(title)
    aside = []
    for folder, name, text in texts:
        if not folder or tree_name.startswith(f"{folder}/"):
            metadata.add(name, text)
        else:
            aside.append((name, text))
    metadata.add_aside(aside, source.schema.names)
    return replace(source, remarks=metadata.remarks, stated=metadata.stated())


def _lists_its_leaves(branch: Any) -> bool:
    """As a branch's usual title does, such as `adc[8]/s`."""
    leaves = (leaf.member(key) for leaf in branch.member("fLeaves") for key in ("fName", "fTitle"))
    words = re.findall(r"\w+", re.sub(r"/[BbCDdFfGgIiLlOSs]\b", "", branch.title))
    return {*words} <= {*re.findall(r"\w+", " ".join([branch.name, *leaves]))}


def _has_friends(file: Any, tree_name: str) -> bool:
    """uproot skips the end of a tree, which may hold any class. A class is named where it is first stored."""
    chunk, _ = file.key(tree_name).get_uncompressed_chunk_cursor()
    return b"\xff\xff\xff\xffTFriendElement\0" in chunk.raw_data.tobytes()


def _chosen_branches(tree: Any, options: ReadOptions) -> dict[str, Any]:
    """Each goes by its own name, unless another branch has that too: then by its path."""
    leaves = list(_leaves(tree, []))
    uses = Counter(own for own, _, _ in leaves)
    names = [own if uses[own] == 1 else paths[-1] for own, paths, _ in leaves]
    chosen = set(options.choose(names, {name: leaf[1] for name, leaf in zip(names, leaves, strict=True)}))
    return {name: leaf[2] for name, leaf in zip(names, leaves, strict=True) if name in chosen}


def _leaves(parent: Any, above: list[str]) -> Iterator[tuple[str, list[str], Any]]:
    """Each branch that holds values: its name without `[3]`, its parents' paths and its own, and itself."""
    for branch in parent.branches:
        own = re.sub(r"\[.*\]$", "", branch.name) if _is_array(branch) else branch.name.removesuffix(".")
        paths = [*above, f"{above[-1]}/{own}" if above else own]
        if branch.branches:
            yield from _leaves(branch, paths)
        else:
            yield own, paths, branch


def _is_array(branch: Any) -> bool:
    """A branch of single values may have brackets in its name too, as `charge[0]` beside `charge[1]`."""
    leaves = branch.member("fLeaves")
    return any(leaf.member("fLen") > 1 or leaf.member("fLeafCount") is not None for leaf in leaves)


def _steps(name: str, branch: Any, step: int) -> Iterator[pa.Array]:
    """`step` entries at a time. Baskets are read whole, so that none is decompressed twice.

    uproot's own `iterate` would do this, but it tells branches apart by their last names alone.
    """
    with reading_column(name):
        ends = [int(end) for end in branch.entry_offsets]
        held = from_awkward(branch.array(entry_stop=0))
        start = 0
        for end in ends:
            if len(held) + end - start >= step or start < end == ends[-1]:
                more = from_awkward(branch.array(entry_start=start, entry_stop=end))
                held, start = pa.concat_arrays([held, more]) if len(held) else more, end
            while len(held) >= step:
                yield held[:step]
                held = held[step:]
        yield held


def _ntuple(path: Path, ntuple_name: str, ntuple: Any, options: ReadOptions, texts: Texts) -> Source:
    names = options.choose(ntuple.keys(recursive=False))
    rows = ntuple.num_entries

    def sample(name: str) -> pa.ChunkedArray:
        refuse_late_array(ntuple, name)
        return _fields(ntuple, [name], 0, min(rows, 1))[name]

    samples, unreadable = try_each(names, sample)
    schema = schema_of(samples)

    def batches() -> Iterator[pa.RecordBatch]:
        for cluster in _clusters(path, ntuple_name, schema):
            yield from cluster.to_batches()

    titles = [ntuple.header.ntuple_description, *(each.field_desc for each in ntuple.field_records)]
    return _described(
        Source(f"{path}:{ntuple_name}", schema, rows, batches, unreadable), ntuple_name, titles, texts
    )


def _fields(ntuple: Any, names: list[str], start: int, stop: int) -> pa.Table:
    def is_chosen(field: Any) -> bool:
        """Not by its path, which the parts of a variant lack."""
        return field.name in names if field.top_level else is_chosen(field.parent)

    array = ntuple.arrays(filter_field=is_chosen, entry_start=start, entry_stop=stop)
    return pa.table({name: from_awkward(array[name]) for name in names})


def _clusters(path: Path, name: str, schema: pa.Schema) -> Iterator[pa.Table]:
    """A cluster is decompressed whole, so it is read whole. Small ones go side by side, a reader for each."""

    def read(reader: Any, index: int, start: int, stop: int) -> pa.Table:
        for field in schema.names:
            with reading_column(field):
                verify_pages(reader, field, index)
        with reading_together(schema.names, lambda name: _fields(reader, [name], start, stop)):
            return _fields(reader, schema.names, start, stop)

    with ExitStack() as stack:
        readers = [stack.enter_context(open_root(path))[name]]
        clusters = readers[0].cluster_summaries
        if all(pa.types.is_primitive(kind) for kind in schema.types):
            largest = max((cluster.num_entries for cluster in clusters), default=0) * 8 * len(schema)
            at_once = min(_THREADS, len(clusters), _MOST_BYTES_AHEAD // max(largest, 1))
            readers += [stack.enter_context(open_root(path))[name] for _ in range(1, at_once)]
        threads = stack.enter_context(ThreadPoolExecutor(len(readers)))
        reading: deque[Future[pa.Table]] = deque()
        for index, cluster in enumerate(clusters):
            start, stop = cluster.num_first_entry, cluster.num_first_entry + cluster.num_entries
            reading.append(threads.submit(read, readers[index % len(readers)], index, start, stop))
            if len(reading) == len(readers):
                yield reading.popleft().result()
        while reading:
            yield reading.popleft().result()
