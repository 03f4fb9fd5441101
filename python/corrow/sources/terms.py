"""What a load's steps do to a file's columns: each value as a sum of terms, with their factors and units."""

import ast
import operator
import re
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from fractions import Fraction
from functools import lru_cache, reduce
from itertools import pairwise, product
from math import floor, log, prod, trunc
from typing import Any

from corrow.sources.units import NUMBER, unit_of_expression

TOKEN = re.compile(
    rf"(?P<number>0[xXbB]\w+|{NUMBER})(?:\s*(?!(?:and|or|not|in)\b)(?P<unit>[^\W\d]\w*))?"
    r"|(?P<word>(?:and|or|not|[tT]rue|[fF]alse)\b|[^\W\d]\w*(?=\s*[(\[]))"
    r"|(?P<name>`[^`]*`|[^\W\d][\w.]*)|&&|\|\||!(?!=)|[^\x21-\x7e]"
)
_SYNONYMS = {"&&": "and", "||": "or", "!": "not", "true": "True", "false": "False"}
_SYNONYMS |= {"\u2264": "<=", "\u2265": ">=", "\u2212": "-"}
_ON_CONSTANTS: dict[Any, Callable[..., Any]] = {
    **{ast.Lt: operator.lt, ast.LtE: operator.le, ast.Gt: operator.gt, ast.GtE: operator.ge},
    **{ast.Eq: operator.eq, ast.NotEq: operator.ne, ast.Mod: operator.mod, ast.FloorDiv: operator.floordiv},
    **{"abs": abs, "min": min, "max": max, "int": trunc, "floor": floor},
}
_MOST_TERMS = 256  # A product of more is not multiplied out.
_LARGEST_POWER = 64


@dataclass(frozen=True)
class Factor:
    """A number as a step writes it, with its unit if it has one."""

    number: Fraction
    kind: str = ""
    unit: Fraction = Fraction(1)  # Its size, raised to `power`.
    power: Fraction = Fraction(0)


@dataclass(frozen=True)
class Term:
    factors: tuple[Factor, ...] = ()  # In the order in which they met its columns.
    columns: tuple[tuple[str, Fraction], ...] = ()  # Those that are followed, each with its power.
    varies: bool = False  # It has a further factor, which is no constant.
    inner: bool = False  # It went into an operation that is not followed, which may give it back.
    # The columns without a unit that scale it, each with the logarithm of its typical factor.
    gains: tuple[tuple[str, float], ...] = field(default=(), compare=False)

    @property
    def scale(self) -> Fraction:
        return prod((each.number * each.unit for each in self.factors), start=Fraction(1))

    @property
    def is_constant(self) -> bool:
        return not (self.columns or self.varies)

    def power_of(self, kind: str) -> Fraction:
        return sum((each.power for each in self.factors if each.kind == kind), Fraction(0))


Sum = tuple[Term, ...]
Value = tuple[Sum, ...]  # In each row it is one of these, as after `where` or `min`.
_UNKNOWN: Value = ((Term(varies=True),),)


def follow(
    names: Collection[str],
    steps: Sequence[tuple[str, str]],
    source: int | None,
    typical: Mapping[str, float] = {},
) -> dict[str, Value]:
    """Each of these columns, and each that the steps make, after all steps. `source` is that name's value."""
    made: dict[str, Value] = {name: ((Term(columns=((name, Fraction(1)),)),),) for name in names}
    for name, size in typical.items():
        made[name] = ((replace(made.get(name, _UNKNOWN)[0][0], gains=((name, log(size)),)),),)
    if source is not None:
        made["source"] = _number(source)
    for name, text in steps:
        try:
            made[name] = _value(_parsed(text), made)
        except (SyntaxError, ValueError, TypeError, KeyError, ArithmeticError, RecursionError):
            made[name] = _opaque(made.get(word, ()) for word in names_in(text))
    return made


def names_in(text: str) -> set[str]:
    """The columns that an expression reads. Its units and functions are none."""
    return {found["name"].strip("`") for found in TOKEN.finditer(text) if found["name"]}


def by_ranges(name: str, values: Sequence[tuple[int, str]]) -> str:
    """An expression that has each value from where `name` reaches the number beside it. Those ascend."""
    if not (changes := [at for at in range(1, len(values)) if values[at][1] != values[at - 1][1]]):
        return values[0][1]
    half = changes[len(changes) // 2]
    before, after = by_ranges(name, values[:half]), by_ranges(name, values[half:])
    return f"where({name} < {values[half][0]}, {before}, {after})"


@lru_cache(maxsize=1024)
def _parsed(text: str) -> ast.expr:
    """With its names and numbers in quotes, an expression is Python's."""

    def rewritten(found: re.Match[str]) -> str:
        if found["number"]:
            return f" number({found['number']!r}, {found['unit']!r}) "
        if found["name"]:
            return f" {found['name'].strip('`')!r} "
        return f" {_SYNONYMS.get(found[0], found[0].strip())} "

    return ast.parse(f"({TOKEN.sub(rewritten, text)})", mode="eval").body


def _value(node: ast.expr, made: Mapping[str, Value]) -> Value:
    def of(*nodes: ast.expr) -> list[Value]:
        return [_value(each, made) for each in nodes]

    match node:
        case ast.Constant(str(name)):
            return made.get(name, _UNKNOWN)
        case ast.Call(ast.Name("number"), [ast.Constant(str(digits)), ast.Constant(str() | None as unit)]):
            return ((Term((factor_of(digits, unit),)),),)
        case ast.Call(ast.Name("where"), [test, yes, no]):
            holds = _truth(test, made)
            return _either(of(yes, no) if holds is None else of(yes if holds else no))
        case ast.Call(ast.Name(function), arguments):
            return _applied(function, of(*arguments))
        case ast.BinOp(left, sign, right):
            return _applied(type(sign), of(left, right))
        case ast.UnaryOp(ast.UAdd() | ast.USub() | ast.Invert() as sign, operand):
            return _applied(type(sign), of(operand))
        case ast.Constant() | ast.Compare() | ast.BoolOp() | ast.UnaryOp():
            holds = _truth(node, made)
            return _UNKNOWN if holds is None else _number(holds)
    raise SyntaxError


def _truth(node: ast.expr, made: Mapping[str, Value]) -> bool | None:
    """None unless it is the same in all rows."""
    match node:
        case ast.Constant(bool(holds)):
            return holds
        case ast.UnaryOp(ast.Not(), operand):
            return None if (own := _truth(operand, made)) is None else not own
        case ast.BoolOp(word, operands):
            truths, decides = {_truth(each, made) for each in operands}, isinstance(word, ast.Or)
            return decides if decides in truths else None if None in truths else not decides
        case ast.Compare(left, [ast.In() | ast.NotIn() as word], [right]):
            sides = [_constant(_value(each, made)) for each in (left, *getattr(right, "elts", [right]))]
            return None if None in sides else (sides[0] in sides[1:]) == isinstance(word, ast.In)
        case ast.Compare(left, signs, others):
            if None in (sides := [_constant(_value(each, made)) for each in (left, *others)]):
                return None
            links = zip(signs, pairwise(sides), strict=True)
            return all(_ON_CONSTANTS[type(sign)](*pair) for sign, pair in links)
    return None if (number := _constant(_value(node, made))) is None else number != 0


def _applied(operation: Any, operands: list[Value]) -> Value:
    constants = [*map(_constant, operands)]
    if operation in _ON_CONSTANTS and None not in constants:
        return _number(_ON_CONSTANTS[operation](*constants))
    match operation, operands:
        case ast.Add | ast.BitOr, [left, right]:
            return _combined(left, right, operator.add)
        case ast.Sub, [left, right]:
            return _combined(left, _applied(ast.USub, [right]), operator.add)
        case ast.USub, [operand]:
            return _combined(operand, _number(-1), _product)
        case ast.Mult, [left, right]:
            return _combined(left, right, _product)
        case ast.Div | ast.FloorDiv, [left, right]:
            return _combined(left, _raised(right, Fraction(-1)), _product)
        case ast.Pow | "pow", [base, _] if constants[1] is not None:
            return _raised(base, constants[1])
        case "sqrt", [base]:
            return _raised(base, Fraction(1, 2))
        case ast.BitAnd | ast.LShift | ast.RShift, [left, right]:
            return _combined(_combined(left, right, operator.add), _UNKNOWN, _product)
        case "min" | "max", _:
            return _either(operands)
        case ast.UAdd | "abs" | "int" | "floor" | ast.Mod, [operand, *_]:
            return operand
    return _opaque(operands)


def factor_of(digits: str, unit: str | None) -> Factor:
    digits = digits.replace("_", "")
    if re.search(r"^[^xX]*[eE][-+]?[0-9]{4}", digits):
        raise OverflowError
    number = Fraction(int(digits, 0) if re.match("0[xXbB]", digits) else digits)
    if unit is None:
        return Factor(number)
    kind, size, power = unit_of_expression(unit)
    return Factor(number, kind, size, Fraction(power))


def _number(value: Fraction | int) -> Value:
    return ((Term((Factor(Fraction(value)),)),),)


def _constant(value: Value) -> Fraction | None:
    """If it is one bare number."""
    is_one = len(value) == 1 and all(
        term.is_constant and not any(each.kind for each in term.factors) for term in value[0]
    )
    return sum((term.scale for term in value[0]), Fraction(0)) if is_one else None


def _either(values: Iterable[Value]) -> Value:
    return tuple(dict.fromkeys(terms for value in values for terms in value))


def _opaque(values: Iterable[Value]) -> Value:
    """Anything could come of these. One term of each column is enough to hold it to its unit."""
    terms = {term.columns: term for value in values for each in value for term in each if term.columns}
    kept = sorted(terms.values(), key=lambda term: len(term.columns))[:_MOST_TERMS]
    return ((Term(varies=True), *(replace(term, varies=True, inner=True) for term in kept)),)


def _combined(left: Value, right: Value, join: Callable[[Sum, Sum], Sum]) -> Value:
    sizes = [len(side) if join is operator.add else sum(map(len, side)) for side in (left, right)]
    if min(sizes) > 1 and prod(sizes) > _MOST_TERMS:
        return _opaque([left, right])
    sums = tuple(dict.fromkeys(join(*pair) for pair in product(left, right)))
    lengths = (
        max(len(terms) // 4, len(term.factors), len(term.columns), len(term.gains))
        for terms in sums
        for term in terms
    )
    return _opaque([left, right]) if max(lengths) > _MOST_TERMS else sums


def _product(left: Sum, right: Sum) -> Sum:
    return tuple(
        Term(
            one.factors + other.factors if one.columns else other.factors + one.factors,
            one.columns + other.columns,
            one.varies or other.varies,
            one.inner or other.inner,
            one.gains + other.gains,
        )
        for one, other in product(left, right)
    )


def _raised(base: Value, power: Fraction) -> Value:
    """A sum is about as large as one of its terms, which is all that a root or a quotient keeps of it."""

    def raised(number: Fraction) -> Fraction:
        if max(number.numerator.bit_length(), number.denominator.bit_length()) * abs(power) > 1 << 12:
            raise OverflowError
        return number ** int(power) if power.denominator == 1 else Fraction(f"{abs(number) ** power:.15g}")

    if abs(power) > _LARGEST_POWER:
        return _opaque([base])
    if power.denominator == 1 and power > 0 and any(len(terms) > 1 for terms in base):
        return reduce(lambda left, right: _combined(left, right, _product), [base] * int(power))
    if (number := _constant(base)) is not None:
        return _number(raised(number))
    return tuple(
        tuple(
            Term(
                tuple(
                    Factor(raised(f.number), f.kind, raised(f.unit), f.power * power) for f in term.factors
                ),
                tuple((name, own * power) for name, own in term.columns),
                term.varies or sum(each.scale != 0 for each in terms) > 1,
                term.inner,
                tuple((name, own * power) for name, own in term.gains if len(terms) == 1),
            )
            for term in terms
            if term.scale
        )
        or _UNKNOWN[0]
        for terms in base
    )
