"""What each operator gives for single values: a bool, an int, a float, or None for null.

An operator's `kind` is the type of its result, which its operands' types decide even if they are null.
"""

import math
import operator

import numpy as np

from .expression import FUNCTIONS

COMPARISONS = {"<": operator.lt, "<=": operator.le, "==": operator.eq, "!=": operator.ne, ">": operator.gt}
ON_INTEGERS = {"+": operator.add, "-": operator.sub, "*": operator.mul, "min": min, "max": max}
ON_INTEGERS |= {"&": operator.and_, "|": operator.or_, "~": operator.inv, "neg": operator.neg, "abs": abs}
ON_INTEGERS |= {
    "//": lambda a, b: a // b if b else None,
    "%": lambda a, b: a % b if b else None,
    "<<": lambda a, b: a << b if 0 <= b < 64 else None,
    ">>": lambda a, b: a >> b if 0 <= b < 64 else None,
    "floor": int,
    "int": int,
}
ON_FLOATS = FUNCTIONS | {"+": np.add, "-": np.subtract, "*": np.multiply, "/": np.divide, "**": np.power}
ON_FLOATS |= {"//": np.floor_divide, "%": np.remainder, "neg": np.negative, "abs": np.abs, "floor": np.floor}
ON_FLOATS |= {
    "min": lambda a, b: a if a < b or a != a else b,
    "max": lambda a, b: a if a > b or a != a else b,
}
ON_FLOATS["**"] = lambda a, b: np.power([a, a], [b, 1])[0]  # NumPy takes a lone exponent of 0.5 for `sqrt`.
ON_BOOLS = {"&": operator.and_, "|": operator.or_, "~": operator.not_}


def or_nan(value):
    return math.nan if value is None else value


def kind_of(name, kinds):
    if name in COMPARISONS or name == "isnan" or (name in ON_BOOLS and set(kinds) == {bool}):
        return bool
    return int if name == "int" or (name in ON_INTEGERS and float not in kinds) else float


def apply(name, kind, *values):
    if name in COMPARISONS:
        return COMPARISONS[name](*map(or_nan, values))
    if name == "isnan":
        return math.isnan(or_nan(*values))
    if kind is bool:
        return ON_BOOLS[name](*map(bool, values))
    if kind is float:
        with np.errstate(all="ignore"):
            return float(ON_FLOATS[name](*(float(or_nan(each)) for each in values)))
    if None in values or (isinstance(values[0], float) and not abs(values[0]) < 2**63):
        return None
    return ON_INTEGERS[name](*map(int, values))
