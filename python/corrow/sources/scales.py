"""Whether a step scales a column as its stated unit demands."""

from collections.abc import Mapping
from fractions import Fraction
from itertools import accumulate
from math import log, prod
from operator import mul

from corrow.sources.terms import Sum, Term
from corrow.sources.units import sizes_of

_MOST_DRIFT = Fraction(1, 100)  # A clock is not calibrated by more: such a factor is the length of a tick.


def misscaled(terms: Sum, kind: str, sizes: Mapping[str, Fraction], are_own: bool = False) -> set[str]:
    """Those columns, with units of these sizes, that this sum does not bring to the index's unit."""

    def degree(term: Term) -> Fraction:
        return sum((power for name, power in term.columns if name in sizes), Fraction(0))

    def size(term: Term) -> Fraction:
        return Fraction(f"{prod(float(sizes.get(name, 1)) ** power for name, power in term.columns):.14g}")

    # Beside these, other powers and functions of a column are corrections.
    if linear := [(term, size(term)) for term in terms if degree(term) == 1 and not term.inner]:
        wrong = [term for term, own in linear if term.scale and not _converts(term, own, kind, linear)]
        wrong = [term for term in wrong if not _is_undone_by_gains(term, size(term), sizes)]
        weighted = [term for term in wrong if kind == "time" and _is_weighted(term, size(term), terms)]
        wrong = [
            term for term in wrong if term not in weighted or (are_own and _names_tick(term, size(term)))
        ]
        return {name for term in wrong for name, _ in term.columns if name in sizes}
    return {
        name
        for term in terms
        for name, _ in term.columns
        if name in sizes and (term.inner or degree(term) > 0) and not _may_convert(term, sizes[name], kind)
    }


def doubted_weights(terms: Sum, column: str, size: Fraction) -> list[Fraction]:
    """Those of a time in a unit of that size that are refused only for being written like a tick."""
    own = (term for term in terms if dict(term.columns) == {column: 1} and _names_tick(term, size))
    return [abs(term.scale) / size for term in own if _is_weighted(term, size, terms)]


def is_taken_amiss(term: Term, kind: str, size: Fraction) -> bool:
    """Of a column that makes another kind of value: it is given another unit, or divided by one as it is."""
    first = term.factors[0] if term.factors else None
    if first and first.kind == kind and first.number == first.power == 1:
        return first.unit != size and not has_factor(term, size)
    return term.power_of(kind) == -1 and size != 1 and not has_factor(term, size)


def has_factor(term: Term, size: Fraction) -> bool:
    return size in _partial_scales(term)


def _partial_scales(term: Term) -> set[Fraction]:
    scales = [abs(each.number * each.unit) for each in term.factors]
    return {*scales, *accumulate(scales, mul)}


def _is_weighted(term: Term, size: Fraction, terms: Sum) -> bool:
    """A time in its own unit, with a weight, beside another: as in a mean, or in `time - delay * 2 ns`."""
    if term.varies or size not in (prod(each.unit for each in term.factors), _quantity(term)):
        return False
    weight = abs(term.scale) / size
    if any(abs(weight / rival - 1) < _MOST_DRIFT for rival in _conversions("time", size)):
        return False
    others = [each for each in terms if not each.is_constant and each.columns != term.columns]
    # A multiple of the coarsest column is the length of the clock's tick.
    return any(weight < 1 or term.scale < 0 or not each.factors or each.scale > term.scale for each in others)


def _names_tick(term: Term, size: Fraction) -> bool:
    """As `c * 4 ns` does, and `4 * c * 1 ns` doesn't. A share of a time is no tick, nor is a round trip."""
    return abs(term.scale) > size and _quantity(term) > 2 * size


def _quantity(term: Term) -> Fraction:
    """Its scale without the bare numbers."""
    return prod((abs(each.number) * each.unit for each in term.factors if each.kind), start=Fraction(1))


def _is_undone_by_gains(term: Term, size: Fraction, sizes: Mapping[str, Fraction]) -> bool:
    """As in `e * gain / 1000`, where the gain's values show that it is in thousandths."""
    gains = [own for name, own in term.gains if name not in sizes]
    is_converted = prod(each.unit for each in term.factors) == size or has_factor(term, size)
    names_another = any(each.kind and each.unit != size for each in term.factors)
    ratio = abs(term.scale) / size
    left = log(ratio.numerator) - log(ratio.denominator) + sum(gains)
    return bool(gains) and is_converted and not names_another and abs(left) < abs(sum(gains)) / 2


def _conversions(kind: str, size: Fraction) -> set[Fraction]:
    """By which a step is off if it takes a column of that unit, or the index, to have another."""
    return ({unit / size for unit in sizes_of(kind)} | {Fraction(1000), Fraction(1, 1000)}) - {Fraction(1)}


def _converts(term: Term, size: Fraction, kind: str, linear: list[tuple[Term, Fraction]]) -> bool:
    """It names the unit or has its factor, and the rest is a calibration, not a second conversion."""

    def is_near(ratio: Fraction) -> bool:
        if kind == "time" or not ratio:
            return abs(abs(ratio) - 1) < _MOST_DRIFT
        rivals = _conversions(kind, size) | {Fraction(1)}
        return min(rivals, key=lambda rival: max(abs(ratio) / rival, rival / abs(ratio))) == 1

    ratio, power = abs(term.scale) / size, term.power_of(kind)
    alike = (each.scale for each, _ in linear if each.columns == term.columns and not each.varies)
    fits = is_near(ratio) or is_near(sum(alike) / size)
    if ratio == 1 or (power == 1 and fits):
        return True
    # A step of `4 ns` names a tick, and one of `4 keV` a gain.
    units = (each.unit * abs(each.number) ** (kind == "time") for each in term.factors if each.kind == kind)
    is_named = power == 1 and prod(units) == size
    if not (is_named or (power == 0 and (size == 1 or has_factor(term, size)))):
        return False
    is_mean = is_near(Fraction(sum(abs(each.scale) / own for each, own in linear)))
    if fits or (is_mean and kind != "time"):
        return True
    further = [abs(each.number) for each in term.factors]
    if not is_named and size in further:
        further.remove(size)
    converts_again = any(each != 1 and each * size in sizes_of(kind) for each in (ratio, *further))
    converts_again |= size != 1 and size in further
    if any(is_near(each.scale / own) for each, own in linear):  # As in `x + 0.001 * z`.
        return not converts_again or (ratio < 1 and kind != "time")
    if is_named and term.varies:
        return True
    # A sampling fraction, say, is a tenfold or more from every conversion.
    is_apart = kind != "time" and all(
        max(ratio / each, each / ratio) >= 10 for each in _conversions(kind, size)
    )
    return not converts_again and (is_named or term.varies or is_mean or is_apart)


def _may_convert(term: Term, size: Fraction, kind: str) -> bool:
    """Its scale is not known, so only what it writes counts."""
    if has_factor(term, size):
        return True
    named = [each for each in term.factors if each.kind == kind and each.power > 0]
    if any(each.number == 1 for each in named):
        return False
    return size == 1 or term.power_of(kind) > 0
