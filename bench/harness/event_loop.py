"""The C++ loop of bench/event_loop.h, compiled for each form of search and run on events in memory."""

import ctypes
import math
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import cache, partial
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from bench.harness import setup
from bench.harness.answers import Times, require
from bench.harness.cuts import CURVES, Bits, Curve, Cut, Either, Named, Not, Range, Term
from bench.harness.detector import Detector
from bench.harness.searches import CHECKOUT
from bench.harness.selection import After, Selection, Veto

Columns = dict[str, NDArray[Any]]

WAYS = range(2)  # By lists of both members; or by walking back from each delayed event.
_NEVER = 2**62
_OFFSET = {axis: f"(double({axis}[m]) - {axis}[i])" for axis in "xyz"}  # Between two rows.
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
        names = list(made[0])
        joined = pool.map(lambda name: np.concatenate([part.pop(name) for part in made]), names)
        return dict(zip(names, joined, strict=True))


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

    def timed(self, selection: Selection) -> tuple[float, int]:
        """The CPU seconds of the faster way, and the count."""
        seconds, counts = [], set()
        for way in WAYS:
            call = self._call(selection, way, _Take())
            start = time.process_time()
            counts.add(call())
            seconds.append(time.process_time() - start)
        require(len(counts) == 1, f"the loop's ways agree on {selection.search()}")
        return min(seconds), counts.pop()

    def faster_way(self, selection: Selection) -> int:
        def cost(way: int) -> float:
            start = time.process_time()
            self.count(selection, way)
            return time.process_time() - start

        self.compile([selection])
        return min(WAYS, key=cost)

    def count(self, selection: Selection, way: int = 0) -> int:
        return self._call(selection, way, _Take())()

    def times(self, selection: Selection, way: int = 0) -> Times:
        parts = [np.empty(0, np.uint32)]
        self._call(
            selection,
            way,
            _Take(lambda rows, size: parts.append(np.ctypeslib.as_array(rows, (size,)).copy())),
        )()
        pairs = np.concatenate(parts).reshape(-1, 2)
        pairs = pairs[np.lexsort(pairs.T[::-1])]
        times: Times = self.columns["time"][pairs if selection.delayed else pairs[:, :1]]
        return times

    def _call(self, selection: Selection, way: int, take: object) -> Callable[[], int]:
        source = _Source(selection, self._types)
        times = self.columns["time"]
        start, end = selection.times or (0, _NEVER)
        job = _Job(
            (ctypes.c_void_p * len(self.columns))(*(values.ctypes.data for values in self.columns.values())),
            (ctypes.c_uint64 * len(source.values))(*source.values),
            times.ctypes.data,
            len(times),
            start,
            min(end, _NEVER) - 1,
            setup.cores(),
            way == 0,
            take,
        )
        return partial(_compiled(source.text), ctypes.byref(job))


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
        self.values: list[int] = []
        self._types = types
        self._lines = [
            f"const auto* {name} = static_cast<const {self._type(name)}*>(job.columns[{i}]);"
            for i, name in enumerate(types)
        ]
        vetoes = sorted(
            selection.vetoes, key=lambda veto: (veto.after is not None, veto.where, -veto.window[0])
        )
        early = [veto for veto in vetoes if _may_go_first(veto, selection)]
        late = [self._veto(veto) for veto in vetoes if veto not in early]
        if selection.drift:
            drift, distance = (
                self._value("double", limit) for limit in (selection.drift, selection.distance)
            )
            passes = f"std::sqrt({_squares(_OFFSET.values())}) + dt / {drift} <= {distance}"
            late.insert(0, f"loop::Filter{{[=](size_t m, size_t i, int64_t dt) {{ return {passes}; }}}}")
        if last := selection.last:
            before = self._value("int64_t", -last.window[0])
            late.insert(0, f"loop::Last{{{self._cursor(last)}, {before}, {self._where(last)}}}")
        axes = "xyz" if selection.distance else ["module"] * selection.same_module
        place = ", ".join(f"double({axis}[i])" for axis in axes)
        first, step, _ = selection.shifts or (0, 0, 1)
        parts = [
            self._cut(selection.prompt),
            self._cut(selection.delayed or selection.prompt),
            "false" if selection.delayed else "true",
            *(self._value("int64_t", limit) for limit in selection.reach),
            f"{{{', '.join(self._value('int64_t', limit) for limit in (first, step, selection.window[1]))}}}",
            f"[=](size_t i) {{ return std::array<double, {len(axes)}>{{{place}}}; }}",
            self._value("double", _most_squared(selection.distance)),
            f"std::make_tuple({', '.join(map(self._veto, early))})",
            f"std::make_tuple({', '.join(late)})",
        ]
        body = "\n".join([*self._lines, f"return loop::run(loop::Search{{job, {', '.join(parts)}}});"])
        self.text = (
            f'#include "bench/event_loop.h"\nextern "C" uint64_t search(const loop::Job& job) {{\n{body}\n}}'
        )

    def _type(self, column: str) -> str:
        return "float" if self._types[column] == np.float32 else f"{self._types[column]}_t"

    def _value(self, kind: str, value: float) -> str:
        name, bits = f"v{len(self.values)}", f"job.values[{len(self.values)}]"
        floating = kind in ("float", "double")
        self._lines.append(f"const {kind} {name} = {f'std::bit_cast<double>({bits})' if floating else bits};")
        self.values.append(int(np.float64(value).view(np.uint64)) if floating else int(value) % 2**64)
        return name

    def _test(self, term: Term) -> str:
        match term:
            case Range(column):
                low, high = (
                    self._value(self._type(column), limit) for limit in term.ends(self._types[column])
                )
                return f"(({column}[i] >= {low}) & ({column}[i] <= {high}))"
            case Bits(column, mask):
                return f"(({column}[i] & {self._value(self._type(column), mask)}) != 0)"
            case Curve(form, values):
                return f"({CURVES[form].cpp.format(*(self._value('double', value) for value in values))})"
            case Either(terms):
                return f"({' | '.join(map(self._test, terms))})"
            case Not(inner):
                return f"(!{self._test(inner)})"
            case Named(_, inner):
                return self._test(inner)

    def _cut(self, cut: Cut, after: After | None = None) -> str:
        leading = [term for term in cut.terms if _leads(term)] or cut.terms[:1]
        lead = " & ".join(map(self._test, leading))
        rest = " & ".join(self._test(term) for term in cut.terms if term not in leading) or "true"
        state = ""
        if after:
            state = f", muons = loop::Cursor(job, {self._cut(after.events)})"
            start, end = (self._value("int64_t", limit) for limit in after.window)
            rest = f"({rest}) && muons.beside(i, {start}, {end})"
        lead = f"[=](size_t i) -> bool {{ return {lead}; }}"
        return f"loop::Cut{{{lead}, [={state}](size_t i) mutable -> bool {{ return {rest}; }}}}"

    def _cursor(self, veto: Veto) -> str:
        return f"loop::Cursor(job, {self._cut(veto.events, veto.after)})"

    def _where(self, veto: Veto) -> str:
        cross = (f"({_OFFSET[a]} * u{b}[i] - {_OFFSET[b]} * u{a}[i])" for a, b in ("yz", "zx", "xy"))
        length = _squares(f"double(u{axis}[i])" for axis in "xyz")
        squared = self._value("double", _most_squared(veto.distance))
        where = {
            "anywhere": "true",
            "same module": "module[m] == module[i]",
            "near": f"{_squares(_OFFSET.values())} <= {squared}",
            "near its track": f"({_squares(cross)}) / ({length}) <= {squared}",
        }[veto.where]
        return f"[=](size_t m, size_t i) {{ return {where}; }}"

    def _veto(self, veto: Veto) -> str:
        start, end = (self._value("int64_t", limit) for limit in veto.window)
        around = f"loop::Around::k{veto.around.title()}"
        return f"loop::Veto{{{self._cursor(veto)}, {around}, {start}, {end}, {self._where(veto)}}}"


def _leads(term: Term) -> bool:
    """Whether few events pass it, so that it is worth trying on all."""
    match term:
        case Either(terms):
            return all(map(_leads, terms))
        case Named(_, inner):
            return _leads(inner)
    return isinstance(term, Bits) or (isinstance(term, Range) and term.column != "rise")


def _may_go_first(veto: Veto, selection: Selection) -> bool:
    """It must not matter that a veto passes over the pair's other member."""
    if not selection.delayed or veto.around == "span":
        return False
    out_of_reach = max(map(abs, veto.window)) < selection.reach[0]
    return out_of_reach or all(cut.excludes(veto.events) for cut in (selection.prompt, selection.delayed))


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
