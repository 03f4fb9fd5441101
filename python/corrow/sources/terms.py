"""How a load's steps use a file's columns: with which unit beside each, and which times added."""

import ast
import operator
import re
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, replace
from fractions import Fraction
from functools import lru_cache
from itertools import pairwise
from math import prod
from typing import Any

from corrow.sources.units import STANDARD_UNITS, unit_of_expression

_NUMBER = r"(?:[0-9][0-9_]*\.?[0-9_]*|\.[0-9]+)(?:[eE][-+]?[0-9]+)?+"
TOKEN = re.compile(
    rf"(?P<number>0[xXbB]\w+|{_NUMBER})(?:\s*(?!(?:and|or|not|in)\b)(?P<unit>[^\W\d]\w*))?"
    r"|(?P<word>(?:and|or|not|[tT]rue|[fF]alse)\b|[^\W\d]\w*(?=\s*[(\[]))"
    r"|(?P<name>`[^`]*`|[^\W\d][\w.]*)|&&|\|\||!(?!=)|[^\x21-\x7e]"
)
_SYNONYMS = {"&&": "and", "||": "or", "!": "not", "true": "True", "false": "False"}
_SYNONYMS |= {"\u2264": "<=", "\u2265": ">=", "\u2212": "-"}
_ON_CONSTANTS: dict[Any, Callable[..., Any]] = {
    **{ast.Lt: operator.lt, ast.LtE: operator.le, ast.Gt: operator.gt, ast.GtE: operator.ge},
    **{ast.Eq: operator.eq, ast.NotEq: operator.ne, ast.Mod: operator.mod, ast.FloorDiv: operator.floordiv},
    **{ast.And: lambda *each: all(each), ast.Or: lambda *each: any(each), ast.Not: operator.not_},
    **{ast.Add: lambda *each: sum(each), ast.USub: operator.neg, ast.UAdd: operator.pos},
}
_KEEP_THE_UNIT = (
    ast.Add,
    ast.USub,
    ast.UAdd,
    ast.Mod,
    ast.BitAnd,
    "where",
    "min",
    "max",
    "abs",
    "int",
    "floor",
)
Powers = tuple[int, ...]  # Of each kind of unit.
_BARE = (0,) * len(STANDARD_UNITS)
_KIND_OF = {tuple(int(each == kind) for each in STANDARD_UNITS): kind for kind in STANDARD_UNITS}


@dataclass(frozen=True)
class Use:
    """One place where a column stands."""

    column: str
    unit: tuple[str, Fraction] | None = None  # The kind and size of the quantity beside it, as in `* 1 keV`.
    is_scaled: bool = False  # Something else changed its size first.
    kinds: frozenset[str] = frozenset()  # Those of the units in the products around it.
    is_tested: bool = False  # It stands in a condition, and gives the value nothing.

    @property
    def is_plain(self) -> bool:
        return not (self.unit or self.is_scaled)


@dataclass(frozen=True)
class Value:
    uses: frozenset[Use] = frozenset()
    powers: Powers = _BARE
    constant: Fraction | None = None
    added: frozenset[Fraction] = frozenset()  # The constants of its sum, in ns. Only `0 s` puts a 0 there.


def follow(steps: Sequence[tuple[str, str]], source: int | None) -> dict[str, Value]:
    """What each name is after all steps. `source` is that name's value, unless the file has such a column."""
    made = {} if source is None else {"source": _constant(source)}
    for name, text in steps:
        try:
            made[name] = _value(_parsed(text), made)
        except (SyntaxError, ValueError, TypeError, KeyError, ArithmeticError, RecursionError):
            made[name] = _applied(None, [value_of(each, made) for each in names_in(text)])
    return made


def value_of(name: str, made: Mapping[str, Value]) -> Value:
    return made.get(name) or Value(frozenset({Use(name)}))


def names_in(text: str) -> set[str]:
    """The columns that an expression reads. Its units and functions are none."""
    return {found["name"].strip("`") for found in TOKEN.finditer(text) if found["name"]}


def by_ranges(name: str, values: Sequence[tuple[object, str]]) -> str:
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
            return value_of(name, made)
        case ast.Constant(bool(holds)):
            return _constant(holds)
        case ast.Call(ast.Name("number"), [ast.Constant(str(digits)), ast.Constant(str() | None as unit)]):
            return _number(digits.replace("_", ""), unit)
        case ast.Call(ast.Name("where"), [test, yes, no]):
            return _where(*of(test, yes, no))
        case ast.Call(ast.Name(function), arguments):
            return _applied(function, of(*arguments))
        case ast.BinOp(_, ast.Mult() | ast.Div(), _):
            factors: list[tuple[Value, int]] = []
            while isinstance(node, ast.BinOp) and isinstance(node.op, ast.Mult | ast.Div):
                factors.insert(0, (_value(node.right, made), 1 if isinstance(node.op, ast.Mult) else -1))
                node = node.left
            return _product([(_value(node, made), 1), *factors])
        case ast.BinOp(left, ast.Sub(), right):
            return _applied(ast.Add, [*of(left), _applied(ast.USub, of(right))])
        case ast.BinOp(left, sign, right):
            return _applied(type(sign), of(left, right))
        case ast.UnaryOp(word, operand):
            return _applied(type(word), of(operand))
        case ast.BoolOp(joint, operands):
            return _applied(type(joint), of(*operands))
        case ast.Compare(left, signs, others):
            return _compared(
                signs, of(left, *(each for own in others for each in getattr(own, "elts", [own])))
            )
    raise SyntaxError


def _constant(number: Fraction | int, powers: Powers = _BARE) -> Value:
    is_added = _KIND_OF.get(powers) == "time" or (powers == _BARE and number)
    return Value(frozenset(), powers, Fraction(number), frozenset([Fraction(number)] if is_added else []))


def _number(digits: str, unit: str | None) -> Value:
    if re.search(r"^[^xX]*[eE][-+]?[0-9]{4}", digits):
        raise OverflowError
    number = Fraction(int(digits, 0) if re.match("0[xXbB]", digits) else digits)
    kind, size, power = unit_of_expression(unit) if unit else ("", Fraction(1), 0)
    return _constant(number * size, tuple(power * (each == kind) for each in STANDARD_UNITS))


def _where(test: Value, *branches: Value) -> Value:
    """A `0 s` that is only one of several shifts says nothing of an origin."""
    own = [each if each.constant is None else replace(each, added=each.added - {0}) for each in branches]
    if test.constant is not None:
        return own[not test.constant]
    either = _applied("where", own)
    return replace(either, uses=either.uses | {use for use in test.uses if use.is_tested})


def _compared(signs: Sequence[ast.cmpop], sides: Sequence[Value]) -> Value:
    """Against a bare number, a column may stay in the file's unit."""
    constants = [each.constant for each in sides]
    if None not in constants:
        if isinstance(signs[0], ast.In | ast.NotIn):
            return _constant((constants[0] in constants[1:]) == isinstance(signs[0], ast.In))
        links = zip(signs, pairwise(constants), strict=True)
        return _constant(all(_ON_CONSTANTS[type(sign)](*pair) for sign, pair in links))
    uses = [use for each in sides for use in each.uses if any(side.powers != _BARE for side in sides)]
    return Value(frozenset(replace(use, is_tested=True) for use in uses))


def _applied(operation: Any, operands: Sequence[Value]) -> Value:
    uses = frozenset(use for each in operands for use in each.uses)
    powers = next((each.powers for each in operands if each.powers != _BARE), _BARE)
    constants = [each.constant for each in operands]
    is_constant = operation in _ON_CONSTANTS and None not in constants
    constant = Fraction(_ON_CONSTANTS[operation](*constants)) if is_constant else None
    if operation not in _KEEP_THE_UNIT:
        return Value(
            frozenset(map(_scaled, uses)), powers if operation in ("sqrt", ast.Pow) else _BARE, constant
        )
    added = {-each if operation is ast.USub else each for own in operands for each in own.added}
    return Value(uses, powers, constant, frozenset(added | ({constant} if constant else set())))


def _scaled(use: Use) -> Use:
    return replace(use, is_scaled=True) if use.is_plain and not use.is_tested else use


def _product(factors: Sequence[tuple[Value, int]]) -> Value:
    """A column takes its unit from the quantity right after it, or else from a free one right before."""
    powers = tuple(
        map(sum, zip(*([sign * each for each in own.powers] for own, sign in factors), strict=True))
    )
    constants = [own.constant**sign for own, sign in factors if own.constant is not None]
    if len(constants) == len(factors):
        return _constant(prod(constants), powers)

    def unit_at(place: int) -> tuple[str, Fraction] | None:
        own, sign = factors[place] if 0 <= place < len(factors) else (Value(), 1)
        kind = _KIND_OF.get(tuple(sign * each for each in own.powers))
        return (kind, own.constant**sign) if kind and own.constant is not None else None

    kinds = {kind for kind, power in zip(STANDARD_UNITS, powers, strict=True) if power > 0}
    uses = set()
    for place, (own, sign) in enumerate(factors):
        is_taken = place > 1 and any(use.is_plain for use in factors[place - 2][0].uses)
        unit = (unit_at(place + 1) or (None if is_taken else unit_at(place - 1))) if sign > 0 else None
        for use in own.uses:
            given = replace(use, unit=unit) if unit and use.is_plain and not use.is_tested else _scaled(use)
            uses.add(replace(given, kinds=use.kinds | kinds))
    return Value(frozenset(uses), powers)
