"""Evaluates cuts over arrays, using Python's own parser.

Floats are float64 arrays. Integers are arrays of Python ints, so they are exact at any size.
"""

import ast
import math
import operator
import re
from fractions import Fraction
from functools import cache, reduce

import numpy as np

ENERGY = {"eV": Fraction(1, 10**6), "keV": Fraction(1, 1000), "MeV": 1, "GeV": 1000, "TeV": 10**6}
LENGTH = {"mm": 1, "cm": 10, "m": 1000, "km": 10**6}
TIME = {"ps": Fraction(1, 1000), "ns": 1, "us": 10**3, "ms": 10**6, "s": 10**9}
TIME |= {"min": 60 * 10**9, "h": 3600 * 10**9}
UNITS = ENERGY | LENGTH | TIME
QUANTITY = re.compile(rf"(?<![\w.])((?:\d+\.?\d*|\.\d+)(?:[eE][-+]?\d+)?)\s*({'|'.join(UNITS)})\b")

ARITHMETIC = {ast.Add: operator.add, ast.Sub: operator.sub, ast.Mult: operator.mul}
ARITHMETIC |= {ast.FloorDiv: operator.floordiv, ast.Mod: operator.mod}
BITS = {
    ast.BitAnd: operator.and_,
    ast.BitOr: operator.or_,
    ast.LShift: operator.lshift,
    ast.RShift: operator.rshift,
}
COMPARISONS = {
    ast.Lt: operator.lt,
    ast.LtE: operator.le,
    ast.Gt: operator.gt,
    ast.GtE: operator.ge,
    ast.Eq: operator.eq,
    ast.NotEq: operator.ne,
}
FUNCTIONS = {
    name: getattr(np, name) for name in ["sqrt", "exp", "log", "log10", "sin", "cos", "tanh", "isnan"]
}
FUNCTIONS |= {"asin": np.arcsin, "acos": np.arccos, "atan": np.arctan, "atan2": np.arctan2}


def _in_base_units(match):
    value = Fraction(match[1]) * UNITS[match[2]]
    return repr(int(value) if match[2] in TIME and value.denominator == 1 else float(value))


@cache
def _parse(text):
    text = QUANTITY.sub(_in_base_units, text).replace("&&", " and ").replace("||", " or ")
    return ast.parse(f"({re.sub('!(?!=)', ' not ', text)}\n)", mode="eval").body


def exact(values):
    """Stored values as the language sees them: floats widen, and integers lose their width."""
    values = np.asarray(values)
    if values.dtype.kind == "f":
        return values.astype(np.float64, copy=False)
    return (values.astype(np.int64) if values.dtype.kind == "b" else values).astype(object, copy=False)


def real(values):
    return np.asarray(values).astype(np.float64, copy=False)


def _truth(values):
    """A null, which is NaN here, is false."""
    return np.asarray(abs(exact(values)) > 0, dtype=bool)


def _alike(*operands):
    """All integers, or else all floats."""
    operands = [exact(each) for each in operands]
    return [real(each) for each in operands] if any(each.dtype.kind == "f" for each in operands) else operands


def _binary(op, left, right):
    if op is ast.Div:
        return real(left) / real(right)
    if op is ast.Pow:
        base, power = _alike(left, right)
        return base**power if base.dtype == object and (power >= 0).all() else real(base) ** real(power)
    return (ARITHMETIC | BITS)[op](*_alike(left, right))


def _compare(op, left, right):
    """Python compares an integer with a float exactly, but slowly. Small integers are exact as floats."""
    left, right = exact(left), exact(right)
    if all(each.dtype != object or (abs(real(each)) < 2**53).all() for each in [left, right]):
        left, right = real(left), real(right)
    return COMPARISONS[op](left, right)


def _call(name, arguments):
    if name in FUNCTIONS:
        return FUNCTIONS[name](*map(real, arguments))
    if name == "abs":
        return abs(exact(*arguments))
    if name == "floor":
        values = exact(*arguments)
        return values if values.dtype == object else np.floor(values)
    if name == "int":  # As floats, which can be null.
        return np.where(abs(real(*arguments)) < 2**63, np.trunc(real(*arguments)), np.nan)
    return reduce({"min": np.minimum, "max": np.maximum}[name], _alike(*arguments))


def _holds(node, scope):
    """As a condition `a | b` is `a or b`, also where `where` passes it on."""
    match node:
        case ast.BinOp(left, ast.BitOr(), right):
            return _holds(left, scope) | _holds(right, scope)
        case ast.Call(ast.Name("where"), arguments):
            return np.where(*(_holds(each, scope) for each in arguments))
    return _truth(_value(node, scope))


def _value(node, scope):
    match node:
        case ast.Constant(value):
            return np.array([value], dtype=float if isinstance(value, float) else object)
        case ast.Name("true" | "false" as word):
            return np.array([word == "true"])
        case ast.Name(name):
            return scope.name(name)
        case ast.Attribute(ast.Name(member), name):
            return scope.member(member).name(name)
        case ast.Call(ast.Name("distance" | "dt" | "line_distance" as name), [ast.Name(member), *rest]):
            return getattr(scope, name)(scope.member(member), *(real(_value(each, scope)) for each in rest))
        case ast.Call(ast.Name("where"), [test, *sides]):
            return np.where(_holds(test, scope), *_alike(*(_value(each, scope) for each in sides)))
        case ast.Call(ast.Name(name), arguments):
            return _call(name, [_value(each, scope) for each in arguments])
        case ast.UnaryOp(ast.Not(), operand):
            return ~_holds(operand, scope)
        case ast.UnaryOp(ast.USub(), operand):
            return -exact(_value(operand, scope))
        case ast.UnaryOp(ast.Invert(), operand):
            return ~exact(_value(operand, scope))
        case ast.UnaryOp(ast.UAdd(), operand):
            return _value(operand, scope)
        case ast.BinOp(left, op, right):
            return _binary(type(op), _value(left, scope), _value(right, scope))
        case ast.BoolOp(op, operands):
            join = operator.and_ if isinstance(op, ast.And) else operator.or_
            return reduce(join, (_holds(each, scope) for each in operands))
        case ast.Compare(first, [ast.In() | ast.NotIn() as op], [ast.Tuple(items) | ast.List(items)]):
            tests = (_compare(ast.Eq, _value(first, scope), _value(item, scope)) for item in items)
            return reduce(np.logical_or, tests, np.array([False])).astype(bool) ^ isinstance(op, ast.NotIn)
        case ast.Compare(first, ops, rest):
            values = [_value(each, scope) for each in [first, *rest]]
            links = (_compare(type(op), *values[i : i + 2]) for i, op in enumerate(ops))
            return reduce(operator.and_, (np.asarray(link, dtype=bool) for link in links))
    raise ValueError(f"not in the language: {ast.unparse(node)}")


def evaluate(text, scope):
    """One value for each row of `scope`, which has a length and gives the names their values."""
    with np.errstate(all="ignore"):
        return np.broadcast_to(_value(_parse(str(text)), scope), len(scope))


def passes(cut, scope):
    """A missing cut passes everything."""
    with np.errstate(all="ignore"):
        return np.full(len(scope), _holds(_parse(str(cut)), scope) if cut else True)


def instant(value):
    return value if isinstance(value, int) else int(np.datetime64(value.removesuffix("Z"), "ns").astype(int))


def exact_sum(terms):
    """Rounded once. `math.fsum` would refuse to add the two infinities."""
    odd = terms[~np.isfinite(terms)]
    return sum(odd.tolist()) if len(odd) else math.fsum(terms)


def constant(text):
    with np.errstate(all="ignore"):
        return _value(_parse(str(text)), None).tolist()[0]
