"""The C++ loop of bench/event_loop.h, compiled for each form of search and run on events in memory."""

import ctypes
import math
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from bench.harness import setup
from bench.harness.answers import Times
from bench.harness.detector import Detector
from bench.harness.searches import CHECKOUT
from bench.harness.selection import MUON, Cut, Selection, Veto
from bench.harness.sql_cuts import float32_limit

Columns = dict[str, NDArray[Any]]

WAYS = range(2)  # By lists of both members; or by walking back from each delayed event.
_NEVER = 2**62
_COMPILER = (
    "g++ -std=c++23 -O3 -march=native -ffp-contract=off -fno-math-errno -shared -fPIC -pthread -x c++ -"
)
_Take = ctypes.CFUNCTYPE(None, ctypes.POINTER(ctypes.c_uint32), ctypes.c_size_t)


class _Job(ctypes.Structure):
    _fields_ = (
        ("columns", ctypes.POINTER(ctypes.c_void_p)),
        ("values", ctypes.POINTER(ctypes.c_double)),
        ("time", ctypes.c_void_p),
        ("rows", ctypes.c_size_t),
        ("first", ctypes.c_int64),
        ("last", ctypes.c_int64),
        ("threads", ctypes.c_int),
        ("by_lists", ctypes.c_bool),
        ("take", _Take),
    )


def columns_of(batches: Iterable[pa.RecordBatch]) -> Columns:
    table = pa.Table.from_batches(batches)
    names = (name for name in table.column_names if name not in ("run", "event", "raw"))
    return {name: np.concatenate(table[name].chunks) for name in names}


def generated(detector: Detector, parts: Sequence[range]) -> Columns:
    """The events of each range of runs, one range after another."""
    with ThreadPoolExecutor(setup.cores()) as pool:
        made = list(pool.map(lambda runs: columns_of(detector.batches(runs)), parts))
    return {name: np.concatenate([part.pop(name) for part in made]) for name in list(made[0])}


class EventLoop:
    """It can search in two `WAYS`. Which is faster depends on the data."""

    name = "C++ loop"

    def __init__(self, columns: Columns) -> None:
        if len(columns["time"]) >= 2**32:
            raise SystemExit("the C++ loop holds at most 4 billion events: give fewer --entries")
        self.columns = columns
        self._types = {name: values.dtype for name, values in columns.items()}

    def compile(self, selections: Iterable[Selection]) -> None:
        """Ahead of time, and several at once."""
        with ThreadPoolExecutor(setup.cores()) as pool:
            list(pool.map(_compiled, {_Source(selection, self._types).text for selection in selections}))

    def faster_way(self, selection: Selection) -> int:
        def cost(way: int) -> float:
            start = time.process_time()
            self.count(selection, way)
            return time.process_time() - start

        self.compile([selection])
        return min(WAYS, key=cost)

    def count(self, selection: Selection, way: int = 0) -> int:
        return self._run(selection, way, _Take())

    def times(self, selection: Selection, way: int = 0) -> Times:
        parts = [np.empty(0, np.uint32)]
        self._run(
            selection,
            way,
            _Take(lambda rows, size: parts.append(np.ctypeslib.as_array(rows, (size,)).copy())),
        )
        pairs = np.concatenate(parts).reshape(-1, 2)
        pairs = pairs[np.lexsort(pairs.T[::-1])]
        times: Times = self.columns["time"][pairs if selection.delayed else pairs[:, :1]]
        return times

    def _run(self, selection: Selection, way: int, take: object) -> int:
        source = _Source(selection, self._types)
        times = self.columns["time"]
        start, end = selection.times or (0, _NEVER)
        job = _Job(
            (ctypes.c_void_p * len(self.columns))(*(values.ctypes.data for values in self.columns.values())),
            (ctypes.c_double * len(source.values))(*source.values),
            times.ctypes.data,
            len(times),
            start,
            min(end, _NEVER) - 1,
            setup.cores(),
            way == 0,
            take,
        )
        return _compiled(source.text)(ctypes.byref(job))


@cache
def _compiled(source: str) -> Callable[[object], int]:
    with tempfile.TemporaryDirectory() as folder:
        command = [*_COMPILER.split(), f"-I{CHECKOUT}", "-o", f"{folder}/loop.so"]
        subprocess.run(command, input=source, text=True, check=True)
        function = ctypes.CDLL(f"{folder}/loop.so").search
    function.restype = ctypes.c_uint64
    return function


class _Source:
    """The limits are in `values`, so that searches of one form have the same `text`."""

    def __init__(self, selection: Selection, types: Mapping[str, np.dtype[Any]]) -> None:
        self.values: list[float] = []
        self._types = types
        self._lines = [
            f"const auto* {name} = static_cast<const {self._type(name)}*>(job.columns[{i}]);"
            for i, name in enumerate(types)
        ]
        vetoes = sorted(selection.vetoes, key=lambda veto: (veto.after_muon is not None, veto.where))
        early = [veto for veto in vetoes if _may_go_first(veto, selection)]
        axes = "xyz" if selection.distance else ["module"] * selection.same_module
        place = ", ".join(f"double({axis}[i])" for axis in axes)
        parts = [
            self._cut(selection.prompt),
            self._cut(selection.delayed or selection.prompt),
            "false" if selection.delayed else "true",
            *(self._value("int64_t", limit) for limit in selection.window),
            f"[=](size_t i) {{ return std::array<double, {len(axes)}>{{{place}}}; }}",
            self._value("double", _most_squared(selection.distance or 0)),
            f"std::make_tuple({', '.join(map(self._veto, early))})",
            f"std::make_tuple({', '.join(self._veto(veto) for veto in vetoes if veto not in early)})",
        ]
        body = "\n".join([*self._lines, f"return loop::run(loop::Search{{job, {', '.join(parts)}}});"])
        self.text = (
            f'#include "bench/event_loop.h"\nextern "C" uint64_t search(const loop::Job& job) {{\n{body}\n}}'
        )

    def _type(self, column: str) -> str:
        return "float" if self._types[column] == np.float32 else f"{self._types[column]}_t"

    def _value(self, kind: str, value: float) -> str:
        self._lines.append(f"const {kind} v{len(self.values)} = job.values[{len(self.values)}];")
        self.values.append(value)
        return f"v{len(self.values) - 1}"

    def _cut(self, cut: Cut, after_muon: tuple[int, int] | None = None) -> str:
        tests = []
        for part in cut.ranges:
            kind = self._type(part.column)
            limits = (
                (float32_limit(part.low, True), float32_limit(part.high, False))
                if kind == "float"
                else (part.low, part.high)
            )
            low, high = (self._value(kind, limit) for limit in limits)
            tests.append(f"({part.column}[i] >= {low}) & ({part.column}[i] <= {high})")
        tests += [f"({column}[i] & {mask:#x}U) != 0" for column, mask in filter(None, [cut.any_of])]
        tests += [f"({column}[i] & {mask:#x}U) == 0" for column, mask in cut.none_of]
        if cut.radius:
            inside = self._value("double", _most_squared(math.nextafter(cut.radius, 0)))
            tests.append(f"{_squares(f'double({axis}[i])' for axis in 'xyz')} <= {inside}")
        rest = " & ".join(f"({test})" for test in tests[1:]) or "true"
        state = ""
        if after_muon:
            state = f", muons = loop::Cursor(job, {self._cut(MUON)})"
            rest = f"({rest}) && muons.beside(i, {-after_muon[1]}, {-after_muon[0]})"
        lead = f"[=](size_t i) -> bool {{ return {tests[0]}; }}"
        return f"loop::Cut{{{lead}, [={state}](size_t i) mutable -> bool {{ return {rest}; }}}}"

    def _veto(self, veto: Veto) -> str:
        offset = {axis: f"(double({axis}[m]) - {axis}[i])" for axis in "xyz"}
        cross = (f"({offset[a]} * u{b}[i] - {offset[b]} * u{a}[i])" for a, b in ("yz", "zx", "xy"))
        length = _squares(f"double(u{axis}[i])" for axis in "xyz")
        distance = self._value("double", veto.distance)
        where = {
            "anywhere": "true",
            "same module": "module[m] == module[i]",
            "near": f"{_squares(offset.values())} <= {self._value('double', _most_squared(veto.distance))}",
            "near its track": f"std::sqrt({_squares(cross)}) / std::sqrt({length}) <= {distance}",
        }[veto.where]
        start, end = (self._value("int64_t", limit) for limit in veto.window)
        cursor = f"loop::Cursor(job, {self._cut(veto.events, veto.after_muon)})"
        test = f"[=](size_t m, size_t i) {{ return {where}; }}"
        return f"loop::Veto{{{cursor}, loop::Around::k{veto.around.title()}, {start}, {end}, {test}}}"


def _may_go_first(veto: Veto, selection: Selection) -> bool:
    """It must not matter that a veto passes over the pair's other member."""
    if not selection.delayed or veto.around == "span":
        return False
    out_of_reach = max(map(abs, veto.window)) < selection.window[0]
    return out_of_reach or all(
        cut.excludes(veto.events) for cut in (selection.prompt, selection.delayed) if cut
    )


def _squares(parts: Iterable[str]) -> str:
    return " + ".join(f"{part} * {part}" for part in parts)


def _most_squared(length: float) -> float:
    """The largest number whose root is at most `length`, which spares the loop the root."""
    squared = length * length
    while math.sqrt(squared) <= length:
        squared = math.nextafter(squared, math.inf)
    while math.sqrt(squared) > length:
        squared = math.nextafter(squared, 0)
    return squared
