"""The C++ loop of bench/event_loop.h, compiled for each form of search and run on events in memory."""

import ctypes
import fcntl
import hashlib
import math
import platform
import subprocess
import time
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from bench.harness import setup
from bench.harness.answers import Times
from bench.harness.cuts import Cut
from bench.harness.detector import Detector
from bench.harness.loop_source import GeneralSource, SearchSource, Source, TermSource
from bench.harness.searches import CHECKOUT
from bench.harness.selection import MUON, Selection, Span

Columns = dict[str, NDArray[Any]]

WAYS = range(3)  # As `loop::Way`.
_NEVER = 2**62
_COMPILER = (
    "g++ -std=c++23 -O3 -march=native -ffp-contract=off -fno-math-errno -shared -fPIC -pthread -x c++ -"
)
_Take = ctypes.CFUNCTYPE(None, ctypes.POINTER(ctypes.c_uint32), ctypes.c_size_t)


class _Job(ctypes.Structure):
    _fields_ = (
        ("columns", ctypes.POINTER(ctypes.c_void_p)),
        ("values", ctypes.POINTER(ctypes.c_uint64)),
        ("time", ctypes.c_void_p),
        ("rows", ctypes.c_size_t),
        ("first", ctypes.c_int64),
        ("last", ctypes.c_int64),
        ("threads", ctypes.c_int),
        ("way", ctypes.c_int),
        ("take", _Take),
        ("patience", ctypes.c_double),
    )


def columns_of(batches: Iterable[pa.RecordBatch]) -> Columns:
    table = pa.Table.from_batches(batches)
    names = (name for name in table.column_names if name not in ("run", "event", "raw"))
    return {name: np.concatenate(table[name].chunks) for name in names}


def generated(detector: Detector, parts: Sequence[range]) -> Columns:
    """The events of each range of runs, one range after another."""
    with ThreadPoolExecutor(setup.cores()) as pool:
        made = list(pool.map(lambda runs: columns_of(detector.batches(runs)), parts))
        names = list(made[0])
        joined = pool.map(lambda name: np.concatenate([part.pop(name) for part in made]), names)
        return dict(zip(names, joined, strict=True))


class Timed(NamedTuple):
    cpu_seconds: float
    way: int
    pairs: int


class EventLoop:
    """It can search in several `WAYS`. Which is faster depends on the data."""

    name = "C++ loop"

    def __init__(self, columns: Columns, patience: float = math.inf) -> None:
        """A search that takes more seconds than `patience` raises TimeoutError."""
        if len(columns["time"]) >= 2**32:
            raise SystemExit("the C++ loop holds at most 4 billion events: give fewer --entries")
        self.columns = columns
        self._patience = patience
        self._types = {name: values.dtype for name, values in columns.items()}

    def compile(self, selections: Iterable[Selection]) -> None:
        """Ahead of time, and several at once."""
        with ThreadPoolExecutor(setup.cores()) as pool:
            list(pool.map(_compiled, {SearchSource(selection, self._types).text for selection in selections}))

    def fastest(self, selection: Selection, ways: Iterable[int] = WAYS) -> Timed:
        source = SearchSource(selection, self._types)

        def timed(way: int) -> Timed:
            call = self._call(source, selection.times, way, _Take())
            start = time.process_time()
            count = call()
            return Timed(time.process_time() - start, way, count)

        return min(map(timed, ways))

    def count(self, selection: Selection, way: int = 0) -> int:
        return self._search(selection, way, _Take())

    def rows(self, selection: Selection, way: int = 0) -> NDArray[np.uint32]:
        """The row of each result's prompt, and of its delayed event if it has one."""
        parts = [np.empty(0, np.uint32)]
        take = _Take(lambda rows, size: parts.append(np.ctypeslib.as_array(rows, (size,)).copy()))
        self._search(selection, way, take)
        pairs = np.concatenate(parts).reshape(-1, 2)
        return pairs[np.lexsort(pairs.T[::-1]), : 2 if selection.delayed else 1]

    def times(self, selection: Selection, way: int = 0) -> Times:
        times: Times = self.columns["time"][self.rows(selection, way)]
        return times

    def _search(self, selection: Selection, way: int, take: object) -> int:
        return self._call(SearchSource(selection, self._types), selection.times, way, take)()

    def _call(self, source: Source, scope: Span | None, way: int, take: object) -> Callable[[], int]:
        times = self.columns["time"]
        start, end = scope or (0, _NEVER)
        job = _Job(
            (ctypes.c_void_p * len(self.columns))(*(values.ctypes.data for values in self.columns.values())),
            (ctypes.c_uint64 * len(source.values))(*source.values),
            times.ctypes.data,
            len(times),
            start,
            min(end, _NEVER) - 1,
            setup.cores(),
            way,
            take,
            self._patience,
        )
        function = _compiled(source.text)

        def call() -> int:
            if (count := function(ctypes.byref(job))) < 0:
                raise TimeoutError(f"the loop was cut off after {self._patience:g} s")
            return count

        return call


class GeneralLoop(EventLoop):
    """Gives the same answers without being compiled for each form of search, to check thousands of them."""

    def compile(self, selections: Iterable[Selection]) -> None:
        one_event = GeneralLoop({name: values[:1] for name, values in self.columns.items()})
        with ThreadPoolExecutor(setup.cores()) as pool:
            list(pool.map(one_event.count, selections))

    def _search(self, selection: Selection, way: int, take: object) -> int:
        masks = {cut: self._mask(cut) for cut in {MUON, *selection.cuts()}}
        source = GeneralSource(selection, self._types, lambda cut: masks[cut].ctypes.data)
        return self._call(source, selection.times, way, take)()

    def _mask(self, cut: Cut) -> NDArray[np.bool_]:
        mask = np.ones(len(self.columns["time"]), np.bool_)
        for term in cut.terms:
            self._call(TermSource(term, mask.ctypes.data, self._types), None, 0, _Take())()
        return mask


@cache
def _compiled(source: str) -> Callable[[object], int]:
    """Kept in .cache/, so that a run with the same seed need not wait for the compiler."""
    whole = [platform.node(), _COMPILER, (CHECKOUT / "bench/event_loop.h").read_text(), source]
    library = CHECKOUT / ".cache/loops" / f"{hashlib.sha256(repr(whole).encode()).hexdigest()[:32]}.so"
    library.parent.mkdir(parents=True, exist_ok=True)
    with open(library.with_suffix(".lock"), "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not library.exists():
            partly = library.with_suffix(".part")
            command = [*_COMPILER.split(), f"-I{CHECKOUT}", "-o", str(partly)]
            subprocess.run(command, input=source, text=True, check=True)
            partly.rename(library)
    function = ctypes.CDLL(str(library)).search
    function.restype = ctypes.c_int64
    return function
