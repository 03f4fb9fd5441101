"""Histograms that can be added, subtracted, multiplied and divided, with a weight or without.

The library does that only between two of one storage, and for weighted ones only adds. Between two storages
it changes nothing, without a word, and between two without a weight it forgets the variances.
"""

from collections.abc import Callable
from typing import Any

import hist
import numpy as np

# The value and the variance, from those of two independent operands.
_RULES: dict[str, Callable[[Any, Any, Any, Any], tuple[Any, Any]]] = {
    "add": lambda a, da, b, db: (a + b, da + db),
    "sub": lambda a, da, b, db: (a - b, da + db),
    "mul": lambda a, da, b, db: (a * b, da * b**2 + db * a**2),
    "truediv": lambda a, da, b, db: (a / b, (da + db * (a / b) ** 2) / b**2),
}


class Hist(hist.Hist, family=None):
    """The variances of two operands are carried along. Only a sum of plain counts is plain counts again."""


def _combined(operation: str, left: Any, right: Any) -> Hist:
    if [*map(_bins, left.axes)] != [*map(_bins, right.axes)]:
        raise ValueError("these histograms have different bins")
    with np.errstate(divide="ignore", invalid="ignore"):
        values, variances = _RULES[operation](*_moments(left), *_moments(right))
    counts = operation == "add" and all(map(_holds_counts, (left, right)))
    result = Hist(*left.axes, storage=hist.storage.Double() if counts else hist.storage.Weight())
    view: Any = result.view(flow=True)
    if counts:
        view[...] = values
    else:
        view.value, view.variance = values, variances
    return result


def _bins(axis: Any) -> Any:
    return axis.edges.tolist() if axis.traits.ordered else list(axis)


def _holds_counts(histogram: Any) -> bool:
    return histogram.storage_type is not hist.storage.Weight and histogram.variances() is not None


def _moments(histogram: Any) -> tuple[Any, Any]:
    """Counts that were scaled no longer know their variance."""
    variances = histogram.variances(flow=True)
    return histogram.values(flow=True).astype(float), np.nan if variances is None else variances


def _operator(form: str, operation: str) -> Callable[[Any, Any], Any]:
    name = f"__{form}{operation}__"

    def apply(self: Any, other: Any) -> Any:
        if not hasattr(other, "storage_type"):
            return getattr(hist.Hist, name, lambda *_: NotImplemented)(self, other)
        result = _combined(operation, other, self) if form == "r" else _combined(operation, self, other)
        if form != "i":
            return result
        self._hist = result._hist  # In place, which the library allows only within one storage.
        return self

    return apply


for _operation in _RULES:
    for _form in ("", "r", "i"):
        setattr(Hist, f"__{_form}{_operation}__", _operator(_form, _operation))
