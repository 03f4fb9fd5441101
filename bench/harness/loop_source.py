"""C++ source for bench/event_loop.h, written from a search.

Limits and masks are in `values`, not in the text, so that searches of one form are compiled once.
"""

import ast
import math
from collections.abc import Callable, Iterable, Mapping
from typing import Any, get_args

import numpy as np

from bench.harness.cuts import (
    CURVES,
    Bits,
    ByBin,
    ByRun,
    Curve,
    Cut,
    Definition,
    Either,
    Formula,
    Named,
    Not,
    Quantity,
    Range,
    Term,
)
from bench.harness.detector import SECOND, START
from bench.harness.selection import MUON, After, Around, Selection, Veto, Where

Types = Mapping[str, np.dtype[Any]]

_OFFSET = {axis: f"(double({axis}[m]) - {axis}[i])" for axis in "xyz"}  # Between two rows.
_MOST_VETOES = 8
_LONGEST_CURSOR = 5 * SECOND  # A veto by place that looks back further has an atlas.
_SIGNS = {ast.Add: "+", ast.Sub: "-", ast.Mult: "*", ast.Div: "/", ast.Lt: "<", ast.LtE: "<="}
_ROWS = {"prompt": "m", "delayed": "i"}
_NO_VETO = Veto("none", MUON, (0, 0), on=False)


class Source:
    def __init__(self, types: Types) -> None:
        self.values: list[int] = []
        self._types = types
        self._lines = [
            f"const auto* {name} = static_cast<const {self._type(name)}*>(job.columns[{i}]);"
            for i, name in enumerate(types)
        ] + ["const uint64_t* cells = job.values;"]

    @property
    def text(self) -> str:
        head = '#include "bench/event_loop.h"\nextern "C" int64_t search(const loop::Job& job) {'
        return "\n".join([head, *self._lines, "}"])

    def _type(self, column: str) -> str:
        return "float" if self._types[column] == np.float32 else f"{self._types[column]}_t"

    def _value(self, kind: str, value: float) -> str:
        name, bits = f"v{len(self.values)}", f"job.values[{len(self.values)}]"
        floating = kind in ("float", "double")
        self._lines.append(f"const auto {name} = ({kind})({'std::bit_cast<double>' * floating}({bits}));")
        self.values.append(int(np.float64(value).view(np.uint64)) if floating else int(value) % 2**64)
        return name

    def _times(self, *times: int) -> str:
        return ", ".join(self._value("int64_t", time) for time in times)

    def _test(self, term: Term) -> str:
        match term:
            case Range(column):
                low, high = (self._value(self._type(column), end) for end in term.ends(self._types[column]))
                return f"(({column}[i] >= {low}) & ({column}[i] <= {high}))"
            case Formula(text, uses):
                return self._formula(text, {use.name: use for use in uses}, "i")
            case Bits(column, mask):
                return f"(({term.word('[i]')} & {self._value(self._type(column), mask)}) != 0)"
            case Curve(form, values):
                return f"({CURVES[form].cpp.format(*(self._value('double', value) for value in values))})"
            case Either(terms):
                return f"({' | '.join(map(self._test, terms))})"
            case Not(inner):
                return f"(!{self._test(inner)})"
            case Named(_, inner):
                return self._test(inner)

    def _formula(self, text: str, uses: Mapping[str, Definition], row: str) -> str:
        def cpp(node: ast.expr) -> str:
            match node:
                case ast.Constant(float() | int() as value):
                    return self._value("double", value)
                case ast.Name(name):
                    return self._named(name, uses, row)
                case ast.Attribute(ast.Name(member), name):
                    return self._named(name, uses, _ROWS[member])
                case ast.BinOp(base, ast.Pow(), ast.Constant(2)):
                    return f"std::pow({cpp(base)}, 2)"  # Compiled to a product.
                case ast.BinOp(base, ast.Pow(), power):
                    return f"std::pow({cpp(base)}, {cpp(power)})"
                case ast.BinOp(left, sign, right):
                    return f"({cpp(left)} {_SIGNS[type(sign)]} {cpp(right)})"
                case ast.Call(ast.Name(function), [argument]):
                    return f"std::{function}({cpp(argument)})"
                case ast.Compare(left, signs, others):
                    sides = ", ".join(f"s{k} = {cpp(side)}" for k, side in enumerate([left, *others]))
                    tests = " & ".join(
                        f"(s{k} {_SIGNS[type(each)]} s{k + 1})" for k, each in enumerate(signs)
                    )
                    return f"[&] {{ const double {sides}; return {tests}; }}()"
            raise ValueError(f"the loop can't work out {ast.unparse(node)}")

        return cpp(ast.parse(text.replace(" mm", "").replace(" MeV", ""), mode="eval").body)

    def _named(self, name: str, uses: Mapping[str, Definition], row: str) -> str:
        match uses.get(name):
            case Quantity(_, text):
                return self._formula(text, uses, row)
            case ByRun(_, values, first, seconds, _, each):
                run = f"((time[{row}] - {START}) / {seconds * SECOND} + 1 - {first}) / {each}"
                return self._cell(values, f"std::clamp<int64_t>({run}, 0, {len(values) - 1})")
            case ByBin(_, values, by, width):
                place = f"{self._formula(by, uses, row)} / {self._value('double', width)}"
                return self._cell((*values, math.nan), f"int(std::min({len(values)}.0, {place}))")
        return self._formula("sqrt(x*x + y*y + z*z)", uses, row) if name == "r" else f"double({name}[{row}])"

    def _cell(self, table: tuple[float, ...], index: str) -> str:
        self.values += np.array(table, np.float64).view(np.uint64).tolist()
        return f"std::bit_cast<double>(cells[{len(self.values) - len(table)} + {index}])"


class TermSource(Source):
    """Clears the byte at `address` of each event that fails the term."""

    def __init__(self, term: Term, address: int, types: Types) -> None:
        super().__init__(types)
        passes, test = self._value("bool*", address), self._test(term)
        self._lines += [f"for (size_t i = 0, n = job.rows; i < n; ++i) {passes}[i] &= {test};", "return 0;"]


class SearchSource(Source):
    """As an analyst would write it, for this form of search alone."""

    def __init__(self, selection: Selection, types: Types) -> None:
        super().__init__(types)
        self._lines += self._preamble()
        # The cheapest first.
        vetoes = sorted(selection.vetoes, key=lambda veto: (bool(veto.after), veto.where, -veto.window[0]))
        early = [veto for veto in vetoes if _may_go_first(veto, selection)]
        late = [veto for veto in vetoes if veto not in early]
        first, step, _ = selection.shifts or (0, 0, 1)
        axes = self._axes(selection)
        parts = [
            self._cut(selection.prompt),
            self._cut(selection.delayed or selection.prompt),
            self._value("bool", not selection.delayed),
            self._times(*selection.reach),
            f"{{{self._times(first, step, selection.window[1])}}}",
            f"[=](size_t i) {{ return std::array<double, {len(axes)}>{{{', '.join(axes)}}}; }}",
            self._value("double", _most_squared(selection.distance)),
            f"std::make_tuple({', '.join(self._vetoes(early))})",
            f"std::make_tuple({', '.join([*self._filters(selection), *self._vetoes(late)])})",
        ]
        self._lines.append(f"return loop::run(loop::Search{{job, {', '.join(parts)}}});")

    def _preamble(self) -> list[str]:
        return []

    def _axes(self, selection: Selection) -> list[str]:
        return [
            f"double({axis}[i])"
            for axis in ("xyz" if selection.distance else ["module"] * selection.same_module)
        ]

    def _cut(self, cut: Cut, after: After | None = None) -> str:
        leading = [term for term in cut.terms if _leads(_loose(term))] or cut.terms[:1]
        lead = " & ".join(self._test(_loose(term)) for term in leading)
        others = " & ".join(self._test(term) for term in cut.terms if term not in leading) or "true"
        rest = " && ".join([f"({others})", *(self._test(term) for term in leading if _loose(term) != term)])
        if not after:
            return _cut(lead, rest)
        return _cut(
            lead, f"({rest}) && others.beside(i, {self._times(*after.window)})", self._cut(after.events)
        )

    def _where(self, veto: Veto) -> str:
        return _where(_WHERE[veto.where].format(self._value("double", _most_squared(veto.distance))))

    def _vetoes(self, vetoes: list[Veto]) -> list[str]:
        def written(veto: Veto) -> str:
            around = self._value("loop::Around", get_args(Around).index(veto.around))
            text = f"loop::Veto{{{self._looks(veto)}, {around}, {self._times(*veto.window)}}}"
            return f"loop::Wanted{{{text}}}" if veto.wanted else text

        return list(map(written, vetoes))

    def _looks(self, veto: Veto) -> str:
        events = self._cut(veto.events, veto.after)
        cursor = f"loop::Cursor(job, {events})"
        if veto.distance and -veto.window[0] > _LONGEST_CURSOR:
            vectors = "x[i], y[i], z[i]", "ux[i], uy[i], uz[i]" * (veto.where == "near its track")
            parts = [f"[=](size_t i) {{ return std::array<double, 3>{{{each}}}; }}" for each in vectors]
            parts += [self._value("double", length) for length in (veto.distance, veto.radius)]
            cursor = f"loop::Atlas(job, {events}, {', '.join(parts)}, {self._times(-veto.window[0])})"
        return f"{self._value('bool', veto.on)}, {cursor}, {self._where(veto)}"

    def _filters(self, selection: Selection) -> list[str]:
        return [
            *map(self._last, filter(None, [selection.last])),
            *(self._drift(selection) for _ in filter(None, [selection.drift])),
            *(_filter(self._test(where)) for where in filter(None, [selection.where])),
        ]

    def _last(self, last: Veto) -> str:
        return f"loop::Last{{{self._looks(last)}, {self._times(-last.window[0])}}}"

    def _drift(self, selection: Selection) -> str:
        drift, most = (self._value("double", limit) for limit in (selection.drift, selection.distance))
        return _filter(f"{drift} == 0 || std::sqrt({_squares(_OFFSET.values())}) + dt / {drift} <= {most}")


class GeneralSource(SearchSource):
    """A few texts for all of a detector's traffic. It is slower, and needs a byte for each event and cut."""

    def __init__(self, selection: Selection, types: Types, address_of: Callable[[Cut], int]) -> None:
        self._address_of = address_of
        super().__init__(selection, types)

    def _axes(self, selection: Selection) -> list[str]:
        placed = self._value("bool", bool(selection.distance or selection.same_module))
        return [f"{placed} ? double({axis}[i]) : 0" for axis in ("xyz" if "x" in self._types else ["module"])]

    def _preamble(self) -> list[str]:
        """One function makes all cuts, so that they have one type, which is much quicker to compile."""
        cut = _cut("passes[i]", "alone || others.beside(i, start, end)", _cut("beside[i]", "true"))
        kinds: list[Where] = ["near", "near its track"] if "x" in self._types else ["same module"]
        tests = (f"(kind != {list(_WHERE).index(kind)} || {_WHERE[kind].format('most')})" for kind in kinds)
        return [
            "const auto cut = [&](const bool* passes, const bool* beside, int64_t start, int64_t end) {",
            f"const bool alone = beside == nullptr; return {cut}; }};",
            f"const auto where = [=](int kind, double most) {{ return {_where(' && '.join(tests))}; }};",
        ]

    def _cut(self, cut: Cut, after: After | None = None) -> str:
        addresses = self._address_of(cut), self._address_of(after.events) if after else 0
        masks = ", ".join(self._value("const bool*", address) for address in addresses)
        return f"cut({masks}, {self._times(*after.window if after else (0, 0))})"

    def _where(self, veto: Veto) -> str:
        kind = self._value("int", list(_WHERE).index(veto.where))
        return f"where({kind}, {self._value('double', _most_squared(veto.distance))})"

    def _vetoes(self, vetoes: list[Veto]) -> list[str]:
        return super()._vetoes(vetoes + [_NO_VETO] * (_MOST_VETOES - len(vetoes)))

    def _filters(self, selection: Selection) -> list[str]:
        return [
            self._last(selection.last or _NO_VETO),
            *([self._drift(selection)] if "x" in self._types else []),
            *(_filter(self._test(where)) for where in filter(None, [selection.where])),
        ]


def _cut(lead: str, rest: str, others: str = "") -> str:
    state = others and f", others = loop::Cursor(job, {others})"
    first = f"[=](size_t i) -> bool {{ return {lead}; }}"
    return f"loop::Cut{{{first}, [={state}](size_t i) mutable -> bool {{ return {rest}; }}}}"


def _where(test: str) -> str:
    return f"[=](size_t m, size_t i) -> bool {{ return {test}; }}"


def _filter(test: str) -> str:
    return f"loop::Filter{{[=](size_t m, size_t i, int64_t dt) {{ return {test}; }}}}"


def _loose(term: Term) -> Term:
    """A plain cut that all events pass which pass this one."""
    match term:
        case Either(terms):
            return Either(tuple(map(_loose, terms)))
        case Formula(loose=Range() as loose):
            return loose
    return term


def _leads(term: Term) -> bool:
    """Whether few events pass it, so that it is worth trying on all."""
    match term:
        case Either(terms):
            return all(map(_leads, terms))
        case Named(_, inner):
            return _leads(inner)
    return isinstance(term, Bits) or (isinstance(term, Range) and term.column not in ("rise", "uz"))


def _may_go_first(veto: Veto, selection: Selection) -> bool:
    """It must not matter that a veto passes over the pair's other member."""
    if not selection.delayed or veto.around == "span" or veto.wanted:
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


_CROSS = [f"({_OFFSET[a]} * u{b}[i] - {_OFFSET[b]} * u{a}[i])" for a, b in ("yz", "zx", "xy")]
_WHERE: dict[Where, str] = {  # Of a member m and an event i, given the square of the distance.
    "anywhere": "true",
    "same module": "module[m] == module[i]",
    "near": f"{_squares(_OFFSET.values())} <= {{}}",
    "near its track": f"({_squares(_CROSS)}) / ({_squares(f'double(u{axis}[i])' for axis in 'xyz')}) <= {{}}",
}
