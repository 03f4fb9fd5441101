"""Histograms that can be added, subtracted, multiplied and divided, with a weight or without.

The library does that only between two of one storage, and for weighted ones only adds. Between two storages
it changes nothing, without a word, and between two without a weight it forgets the variances.
"""

from collections.abc import Callable
from typing import Any

import hist
import numpy as np

from corrow.errors import InputError

# The value and the variance, from those of two independent operands.
_RULES: dict[str, Callable[[Any, Any, Any, Any], tuple[Any, Any]]] = {
    "add": lambda a, da, b, db: (a + b, da + db),
    "sub": lambda a, da, b, db: (a - b, da + db),
    "mul": lambda a, da, b, db: (a * b, da * b**2 + db * a**2),
    "truediv": lambda a, da, b, db: (a / b, (da + db * (a / b) ** 2) / b**2),
}


class Hist(hist.Hist, family=None):
    """The variances of two operands are carried along. Only a sum of plain counts is plain counts again."""

    __array_priority__ = 1  # Or a NumPy operand on the left would make it an array, without its flow bins.


class _BinsError(InputError, ValueError):
    """The library's own error for this is a ValueError."""


def _combined(operation: str, left: Any, right: Any) -> Hist:
    axes = _common_axes(*(each.axes for each in (left, right) if _is_histogram(each)))
    moments = [
        _moments(each, axes) if _is_histogram(each) else (_constant(each, axes, operation), 0.0)
        for each in (left, right)
    ]
    with np.errstate(divide="ignore", invalid="ignore"):
        values, variances = _RULES[operation](*moments[0], *moments[1])
    counts = operation == "add" and all(map(_holds_counts, (left, right)))
    result = Hist(*axes, storage=hist.storage.Double() if counts else hist.storage.Weight())
    view: Any = result.view(flow=True)
    if counts:
        view[...] = values
    else:
        view.value, view.variance = values, variances
    return result


def _is_histogram(operand: Any) -> bool:
    return hasattr(operand, "storage_type")


def _common_axes(these: Any, those: Any = None) -> list[Any]:
    if those is not None and len(these) != len(those):
        raise _BinsError("these histograms have different bins")
    return list(these if those is None else map(_common_axis, these, those))


def _common_axis(one: Any, other: Any) -> Any:
    """`by` gives only the values that have pairs, so one that a histogram lacks is empty there."""
    if _bins(one) == _bins(other) and one.extent == other.extent:
        return one
    are_values = not any(axis.traits.ordered or axis.traits.overflow for axis in (one, other))
    if not are_values or one.name != other.name or one.name == "time":
        raise _BinsError("these histograms have different bins")
    if not any(isinstance(value, str) for value in (*one, *other)):
        return hist.axis.IntCategory(sorted({*one, *other}), name=one.name, overflow=False)
    values = sorted({*map(int, one), *map(int, other)})
    return hist.axis.StrCategory([*map(str, values)], name=one.name, overflow=False)


def _constant(operand: Any, axes: list[Any], operation: str) -> Any:
    """A number or array for each bin. One without flow bins leaves those as they are."""
    spread: Any = hist.Hist(*axes)
    return (spread + operand if operation in ("add", "sub") else (spread + 1) * operand).values(flow=True)


def _bins(axis: Any) -> Any:
    return axis.edges.tolist() if axis.traits.ordered else list(axis)


def _holds_counts(operand: Any) -> bool:
    if not _is_histogram(operand):
        return not np.any(operand)  # `sum` starts with 0.
    return operand.storage_type is not hist.storage.Weight and operand.variances() is not None


def _moments(histogram: Any, axes: list[Any]) -> tuple[Any, Any]:
    """Along `axes`. Counts that the library scaled no longer know their variance."""
    places = np.ix_(*map(_places, histogram.axes, axes))
    values, variances = (np.zeros([axis.extent for axis in axes]) for _ in range(2))
    known = histogram.variances(flow=True)
    values[places] = histogram.values(flow=True)
    variances[places] = np.nan if known is None else known
    return values, variances


def _places(own: Any, common: Any) -> list[int]:
    if _bins(own) == _bins(common):
        return list(range(own.extent))
    places = {str(value): place for place, value in enumerate(common)}
    return [places[str(value)] for value in own]


def _operator(form: str, operation: str) -> Callable[[Any, Any], Any]:
    def apply(self: Any, other: Any) -> Any:
        result = _combined(operation, other, self) if form == "r" else _combined(operation, self, other)
        if form != "i":
            result.name, result.label = self.name, self.label
            return result
        # In place, which the library allows only within one storage. It keeps the axes beside the bins.
        self._hist, self.axes = result._hist, result.axes
        return self

    return apply


for _operation in _RULES:
    for _form in ("", "r", "i"):
        setattr(Hist, f"__{_form}{_operation}__", _operator(_form, _operation))
