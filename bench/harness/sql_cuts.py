"""Cuts of the search language as SQL that both DuckDB and Polars take."""

import ast
import re
from collections.abc import Mapping
from dataclasses import dataclass, field
from decimal import Decimal

from bench.harness.cuts import float32_limit

_UNITS = {"ns": 1, "us": 10**3, "ms": 10**6, "s": 10**9, "mm": 1, "m": 1000, "MeV": 1, "GeV": 1000}
_QUANTITY = re.compile(rf"([\d.]+) ({'|'.join(_UNITS)})\b")
_FLOAT32 = {"energy", "x", "y", "z", "ux", "uy", "uz"}
_SIGNS: dict[type, str] = {
    ast.Lt: "<",
    ast.LtE: "<=",
    ast.Gt: ">",
    ast.GtE: ">=",
    ast.Eq: "=",
    ast.NotEq: "<>",
    ast.Add: "+",
    ast.Sub: "-",
    ast.Mult: "*",
    ast.BitAnd: "&",
    ast.And: " AND ",
    ast.Or: " OR ",
}


def parse(text: str | int) -> ast.expr:
    """The syntax is Python's, once quantities have become numbers of ns, mm and MeV."""

    def convert(match: re.Match[str]) -> str:
        value = Decimal(match[1]) * _UNITS[match[2]]
        return str(int(value) if value == int(value) else value)

    return ast.parse(_QUANTITY.sub(convert, str(text)), mode="eval").body


def conjuncts(node: ast.expr) -> list[ast.expr]:
    if isinstance(node, ast.BoolOp) and isinstance(node.op, ast.And):
        return [part for value in node.values for part in conjuncts(value)]
    return [node]


def names_in(node: ast.expr) -> set[str]:
    return {part.id for part in ast.walk(node) if isinstance(part, ast.Name)}


def rough_distance(where: list[ast.expr]) -> list[str]:
    """A cheap test in float32, if there is one, that no pair within the distance limit fails."""
    squares = " + ".join(
        f"(delayed_{axis} - prompt_{axis}) * (delayed_{axis} - prompt_{axis})" for axis in "xyz"
    )
    for part in where:
        match part:
            case ast.Compare(ast.Name("distance"), [ast.LtE()], [ast.Constant(int() | float() as limit)]):
                return [f"{squares} <= {_as_float32(1.001 * limit**2, round_up=True)}"]
    return []


@dataclass(frozen=True)
class Translator:
    """A member's columns are named like `prompt_x`, and those of the event under test have no prefix."""

    classes: Mapping[str, ast.expr] = field(default_factory=dict)
    member: str = "prompt"

    def __call__(self, node: ast.expr) -> str:
        match node:
            case ast.Constant(value):
                return f"{value:.17e}" if isinstance(value, float) else repr(value)
            case ast.Name(name):
                return self._name(name)
            case ast.Attribute(ast.Name(owner), name):
                return _value(self._prefix(owner), name)
            case ast.BoolOp(operator, values):
                return f"({_SIGNS[type(operator)].join(map(self, values))})"
            case ast.UnaryOp(ast.Not(), operand):
                return f"(NOT {self(operand)})"
            case ast.BinOp(left, ast.Div(), right):
                return f"(CAST({self(left)} AS DOUBLE) / {self(right)})"
            case ast.BinOp(left, operator, right):
                return f"({self(left)} {_SIGNS[type(operator)]} {self(right)})"
            case ast.Compare(left, operators, rights):
                tests = list(map(self._comparison, [left, *rights], operators, rights))
                greatest = left if isinstance(operators[0], ast.Gt | ast.GtE) else rights[-1]
                if not isinstance(greatest, ast.Constant) and not isinstance(
                    operators[0], ast.Eq | ast.NotEq
                ):
                    # Both engines rank NaN above every number, where the search language has it fail.
                    tests.append(self._comparison(greatest, ast.Lt(), ast.Constant(3e38)))
                return f"({' AND '.join(tests)})"
            case ast.Call(ast.Name("abs"), [argument]):
                return f"abs({self(argument)})"
            case ast.Call(ast.Name("distance"), [ast.Name(member)]):
                return _length(_offsets(self._prefix(member), ""))
            case ast.Call(ast.Name("dt"), [ast.Name(member)]):
                return f"({self._prefix(member)}time - time)"
            case ast.Call(ast.Name("line_distance"), [ast.Name(member), *track]):
                return self._line_distance(member, [self(part) for part in track])
        raise NotImplementedError(f"no SQL for {ast.unparse(node)}")

    def _prefix(self, owner: str) -> str:
        return f"{self.member if owner == 'member' else owner}_"

    def _name(self, name: str) -> str:
        match name:
            case "r" | "rho":
                return _length([_value("", axis) for axis in ("xyz" if name == "r" else "xy")])
            case "distance":
                return _length(_offsets("delayed_", "prompt_"))
            case "dt":
                return "(delayed_time - prompt_time)"
        return self(self.classes[name]) if name in self.classes else _value("", name)

    def _comparison(self, left: ast.expr, operator: ast.cmpop, right: ast.expr) -> str:
        sign = _SIGNS[type(operator)]
        match left, right:
            case ast.Name(name), ast.Constant(int() | float() as limit) if name in _FLOAT32:
                return f"{name} {sign} {_as_float32(limit, round_up=sign in ('<', '>='))}"
            case ast.Constant(int() | float() as limit), ast.Name(name) if name in _FLOAT32:
                return f"{_as_float32(limit, round_up=sign in ('<=', '>'))} {sign} {name}"
        return f"{self(left)} {sign} {self(right)}"

    def _line_distance(self, member: str, track: list[str]) -> str:
        d = [f"({_value(self._prefix(member), axis)} - {at})" for axis, at in zip("xyz", track, strict=False)]
        u = track[3:]
        cross = [f"({d[i]} * {u[j]} - {d[j]} * {u[i]})" for i, j in ((1, 2), (2, 0), (0, 1))]
        return f"({_length(cross)} / {_length(u)})"


def _value(prefix: str, name: str) -> str:
    return f"CAST({prefix}{name} AS DOUBLE)" if name in _FLOAT32 else prefix + name


def _offsets(to: str, origin: str) -> list[str]:
    return [f"({_value(to, axis)} - {_value(origin, axis)})" for axis in "xyz"]


def _length(parts: list[str]) -> str:
    return f"sqrt({' + '.join(f'{part} * {part}' for part in parts)})"


def _as_float32(limit: float, round_up: bool) -> str:
    return f"CAST({float32_limit(limit, round_up):.17e} AS REAL)"
