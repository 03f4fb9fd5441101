"""Units that a file states, and whether a load's steps convert them to those of the index."""

import ast
import re
from collections.abc import Collection, Iterable, Mapping, Sequence
from fractions import Fraction

from corrow.times import UNITS as _TIMES

# Each unit's kind, and its size in the index's own unit.
_UNITS: dict[str, tuple[str, Fraction]] = {name: ("time", Fraction(size)) for name, size in _TIMES.items()}
_UNITS["ps"] = ("time", Fraction(1, 1000))
for _kind, _powers in {
    "length": {"um": -3, "mm": 0, "cm": 1, "m": 3, "km": 6},
    "energy": {"meV": -9, "eV": -6, "keV": -3, "MeV": 0, "GeV": 3, "TeV": 6},
}.items():
    _UNITS |= {name: (_kind, Fraction(10) ** power) for name, power in _powers.items()}
_WORDS = {"pico": "p", "nano": "n", "micro": "u", "milli": "m", "centi": "c", "kilo": "k", "[µμ]": "u"}
_WORDS |= {"met(er|re)s?$": "m", "sec(ond)?s?$": "s", "minutes?$": "min", "hours?$": "h", "days?$": "d"}
_WORDS |= {"^mega": "m", "^giga": "g", "^tera": "t", "electronvolts?$": "ev"}
_KINDS = {"time": "time", "energy": "energy", **dict.fromkeys("xyz", "length")}
_QUANTITY = re.compile(r"(?<![\w.])((?:[0-9][0-9_]*\.?[0-9_]*|\.[0-9]+)(?:[eE][-+]?[0-9]+)?+) *([^\W\d]\w*)")
_TERM = re.compile(rf"(?:^|[+(])\s*(-?)\s*{_QUANTITY.pattern}(?=\s*(?:$|[-+)]))")
_UNIT = "__unit__"
# Columns that enter a value unconverted, with their own unit's size and their factor, if known.
Bare = set[tuple[str, Fraction | None, Fraction | None]]


def known_unit(stated: str) -> str | None:
    """As an expression spells it. Only the case of `meV` matters."""
    if stated in _UNITS:
        return stated
    short = stated.lower()
    if re.fullmatch("millie(v|lectronvolts?)", short):
        return "meV"
    for word, sign in _WORDS.items():
        short = re.sub(word, sign, short)
    return next((name for name in _UNITS if name.lower() == short and name != "meV"), None)


def is_of_the_index(unit: str) -> bool:
    return _UNITS[unit][1] == 1


def kind_of(unit: str) -> str:
    return _UNITS[unit][0]


def may_measure(unit: str, column: str) -> bool:
    """Unless it is of another kind than that standard column."""
    return _KINDS.get(column) in (None, kind_of(unit))


def may_need_converting(stated: str, column: str) -> bool:
    """Unless it is the index's own unit, or of another kind than that standard column."""
    if not (unit := known_unit(stated)):
        return bool(stated)
    return not is_of_the_index(unit) and may_measure(unit, column)


def one_of(stated: str, kind: str) -> str:
    """The quantity that converts from that unit, or an example if it is none of that kind."""
    if (unit := known_unit(stated)) and kind_of(unit) == kind:
        return "1e-3 eV" if unit == "meV" else f"1 {unit}"
    return {"time": "4 ns", "energy": "0.5 keV", "length": "2 cm"}[kind]


def unconverted(stated: Mapping[str, str], steps: Sequence[tuple[str, str]]) -> dict[str, str]:
    """For each column whose stated unit would pass for ns, MeV or mm, the cause.

    `steps` are names and values.

    A step converts a column if it multiplies it by a quantity with a unit, or by exactly the unit's size.
    Any factor converts what is no unit of that kind, such as `ADC`.
    """
    made = _made({name: _size_of(unit) for name, unit in stated.items()}, steps)
    causes = {}
    for target, kind in _KINDS.items():
        for name, size, factor in made.get(target, ()):
            unit = known_unit(stated[name])
            if size != 1 if unit and kind_of(unit) == kind else factor == 1:
                causes[name] = (
                    f"the file gives its unit as {stated[name]!r}: multiply it by that, "
                    f"as in --set '{target} = {name} * {one_of(stated[name], kind)}'"
                )
    return causes


def unstated(
    names: Collection[str], steps: Sequence[tuple[str, str]], kind: str, units: Iterable[str]
) -> dict[str, str]:
    """For each standard column of that kind, one of `names` that enters it as a bare number.

    It doesn't if a step multiplies it by a quantity with a unit, or by exactly the size of one of `units`.
    """
    tries = [_made(dict.fromkeys(names, _size_of(unit)), steps) for unit in units]
    bare = {
        target: set(names).intersection(*({name for name, _, _ in made.get(target, ())} for made in tries))
        for target in _KINDS
        if _KINDS[target] == kind
    }
    return {target: min(own) for target, own in bare.items() if own}


def added_times(value: str) -> set[Fraction]:
    """In nanoseconds, the constant times that are terms of a step's sums."""
    return {
        Fraction(sign + number.replace("_", "")) * _UNITS[unit][1]
        for sign, number, unit in _TERM.findall(value)
        if unit in _UNITS and kind_of(unit) == "time"
    }


def _made(sizes: Mapping[str, Fraction | None], steps: Sequence[tuple[str, str]]) -> dict[str, Bare]:
    made: dict[str, Bare] = {name: {(name, size, Fraction(1))} for name, size in sizes.items()}
    for name, value in steps:
        made[name] = _bare_in(value, made)
    return made


def _size_of(stated: str) -> Fraction | None:
    return _UNITS[unit][1] if (unit := known_unit(stated)) else None


def _bare_in(value: str, made: Mapping[str, Bare]) -> Bare:
    """With its quantities replaced, an expression is Python's. The cluster refuses one that is not."""

    def replaced(found: re.Match[str]) -> str:
        return _UNIT if found[2] in _UNITS or found[2].endswith("Hz") else found[0]

    try:
        tree = ast.parse(f"({_QUANTITY.sub(replaced, value).replace('`', ' ')})", mode="eval").body
    except SyntaxError:
        return {(*each[:2], None) for word in re.findall(r"\w+", value) for each in made.get(word, ())}
    return _bare(tree, made)


def _bare(node: ast.AST, made: Mapping[str, Bare]) -> Bare:
    match node:
        case ast.Name(name):
            return made.get(name, set())
        case ast.Compare():
            return set()
        case ast.BinOp(left, ast.Add() | ast.Sub(), right):
            return _bare(left, made) | _bare(right, made)
        case ast.UnaryOp(_, operand):
            return _bare(operand, made)
        case ast.BinOp(left, ast.Mult(), right):
            return _scaled(left, right, 1, made) | _scaled(right, left, 1, made)
        case ast.BinOp(left, ast.Div() | ast.FloorDiv(), right):
            return _scaled(left, right, -1, made)
    return {(*each[:2], None) for child in ast.iter_child_nodes(node) for each in _bare(child, made)}


def _scaled(node: ast.AST, by: ast.AST, power: int, made: Mapping[str, Bare]) -> Bare:
    if _has_unit(by):
        return set()
    step = abs(number**power) if (number := _number(by)) else None
    scaled = {(name, size, factor and step and factor * step) for name, size, factor in _bare(node, made)}
    return {(name, size, factor) for name, size, factor in scaled if not size or size not in (step, factor)}


def _has_unit(node: ast.AST) -> bool:
    """A call, such as `exp(z / 1 m)`, gives a bare number."""
    if isinstance(node, ast.Call):
        return False
    return getattr(node, "id", "") == _UNIT or any(map(_has_unit, ast.iter_child_nodes(node)))


def _number(node: ast.AST) -> Fraction | None:
    match node:
        case ast.Constant(int() | float() as value):
            return Fraction(str(value + 0))
        case ast.UnaryOp(ast.USub(), operand) if number := _number(operand):
            return -number
        case ast.BinOp(ast.Constant(10), ast.Pow(), right) if (power := _number(right)) in range(-64, 64):
            return Fraction(10) ** int(power or 0)
    return None
