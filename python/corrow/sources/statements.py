"""Compares what each input states of its units and origin of time with what the load's steps do."""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from fractions import Fraction
from math import prod
from typing import Literal, NamedTuple

from corrow.sources import origins
from corrow.sources.scales import has_factor, is_taken_amiss, misscaled
from corrow.sources.terms import Sum, Term, Value, follow
from corrow.sources.time_scales import clock_of
from corrow.sources.units import KINDS, Stated, measure_of

Assignments = Sequence[tuple[str, str]]  # Each step's name and value.
_MOST_CALIBRATION = Fraction(1, 10)


@dataclass(frozen=True)
class Input:
    name: str
    source: int | None  # What `source` stands for in its rows, unless it has such a column.
    columns: Mapping[str, Stated]  # By the names that steps use.
    typical: Mapping[str, float] = field(default_factory=dict)  # How large some columns' values are.
    least: Mapping[str, float] = field(default_factory=dict)  # Of the first values that make a time.


class Fault(NamedTuple):
    place: int  # Of the input.
    column: str
    target: str  # The column that would come out wrong.
    about: Literal["unit", "mention", "origin"]
    rival: int = -1  # The place of an input that states something else, and is treated alike.


def faults_of(inputs: Sequence[Input], steps: Assignments) -> list[Fault]:
    faults: list[Fault] = []
    first: dict[object, tuple[object, int]] = {}  # For each treatment of a column, who stated what.
    outputs = {name for name, _ in steps}
    for place, each in enumerate(inputs):
        gains = {
            name: size
            for name, size in each.typical.items()
            if not measure_of(each.columns.get(name, Stated()).unit)
        }
        made = follow(each.columns, steps, each.source, gains) if each.columns else {}
        for target in (name for name in dict.fromkeys([*KINDS, *sorted(outputs)]) if name in made):
            for column, about, is_wrong, said, treatment in _verdicts(each, target, made[target], steps):
                other, rival = first.setdefault((column, target, about == "origin", treatment), (said, place))
                if is_wrong or other != said:
                    faults.append(Fault(place, column, target, about, -1 if is_wrong else rival))
    return list(dict.fromkeys(faults))


def _verdicts(
    each: Input, target: str, value: Value, steps: Assignments
) -> Iterator[tuple[str, Literal["unit", "mention", "origin"], bool, object, object]]:
    """For each statement that bears on it: whether it is broken, what it says, and what the steps do."""
    kind = KINDS.get(target, "")
    has_origin = kind == "time" and any(stated.origin for stated in each.columns.values())
    of_any_file = follow((), steps, None).get(target, ()) if has_origin else ()
    for terms in value:
        used = {name: each.columns[name] for term in terms for name, _ in term.columns}
        used = {name: _with_spare_units(stated, name, terms, kind) for name, stated in used.items()}
        wrong = _against_own_units(terms, kind, used) | _against_shared_units(terms, kind, used)
        for name, stated in used.items():
            own = tuple(term for term in terms if name in dict(term.columns))
            units = stated.units_of(kind)
            said = {measure_of(unit) or unit.casefold() for unit in units}
            if any(_is_bare(term, kind, stated.mentioned.get(kind, ())) for term in own):
                yield name, "mention", True, said, own
            if name in wrong or (kind and (stated.unit or stated.shared_of(kind))):
                yield name, "unit" if stated.unit or stated.shared else "mention", name in wrong, said, own
            counts = kind == "time" and (target in dict(steps) or not stated.origin_is_inherited)
            if stated.origin_is_inherited and not origins.is_origin(sum(origins.offsets(terms))):
                size = Fraction(each.typical.get(name, 0))  # The start of a run says nothing against dates.
                counts &= not any(origins.is_date(term.scale * size) for term in own)
            if stated.origin and counts and not origins.is_waived(terms, of_any_file):
                date, is_added = origins.date_of(stated.origin), origins.is_added(stated.origin, terms)
                is_added |= (clock := clock_of(stated)) is not None and clock.is_converted(terms)
                offset = sum(origins.offsets(terms))
                yield name, "origin", not is_added, stated.origin if date is None else date, offset


def _with_spare_units(stated: Stated, name: str, terms: Sum, kind: str) -> Stated:
    """`z = depth` shows that it is a length like the table's others, as `z = drift * 1.6` doesn't."""
    spare = stated.spare_of(kind)
    if not spare or stated.units_of(kind) != spare or stated.unit or stated.shared_of(kind):
        return stated
    if "_" in name and measure_of(name.rpartition("_")[2]) not in (None, *map(measure_of, spare)):
        return stated
    weights = [
        (term.columns[0][0], abs(prod((each.number for each in term.factors), start=Fraction(1))))
        for term in terms
        if [power for _, power in term.columns] == [1] and not term.inner
    ]
    own = [weight for of, weight in weights if of == name]
    of_a_mean = sum((weight for _, weight in weights), Fraction(0))
    is_unscaled = own and any(abs(weight - 1) <= _MOST_CALIBRATION for weight in (*own, of_a_mean))
    return replace(stated, shared=spare, may_be_others=True) if is_unscaled else stated


def _against_own_units(terms: Sum, kind: str, used: Mapping[str, Stated]) -> set[str]:
    measures = {name: measure for name, stated in used.items() if (measure := measure_of(stated.unit))}
    wrong: set[str] = set()
    for own in {own for own, _ in measures.values()}:
        sizes = {name: size for name, (of, size) in measures.items() if of == own}
        # A column of the user's own may stay in its unit.
        judged = tuple(term for term in terms if own == kind or (not kind and term.power_of(own) > 0))
        wrong |= misscaled(judged, own, sizes, are_own=True)
        for term in (term for term in terms if term not in judged):
            of_kind = [(name, power) for name, power in term.columns if name in sizes]
            if [power for _, power in of_kind] == [1] and is_taken_amiss(term, own, sizes[of_kind[0][0]]):
                wrong.add(of_kind[0][0])
    for term in terms:  # Any factor converts what is no unit of that kind, such as `ADC`.
        if kind and len(term.columns) == abs(term.scale) == 1 and not (term.varies or term.power_of(kind)):
            [(name, _)] = term.columns
            if used[name].unit and measures.get(name, ("",))[0] != kind:
                wrong.add(name)
    return wrong


def _against_shared_units(terms: Sum, kind: str, used: Mapping[str, Stated]) -> set[str]:
    """No member may be bare, and one must be in such a unit: of `sec` and `nsec`, only one is in seconds."""
    shared = {name: own.units_of(kind) for name, own in used.items() if kind and own.shared_of(kind)}
    bare = {name for term in terms for name, _ in term.columns if _is_bare(term, kind, shared.get(name, ()))}
    tries = [(name, measure_of(unit)) for name, units in shared.items() for unit in units]
    suits = any(not measure or not misscaled(terms, kind, {name: measure[1]}) for name, measure in tries)
    return bare if suits or any(own.unit or own.may_be_others for own in used.values()) else set(shared)


def _is_bare(term: Term, kind: str, units: Sequence[str]) -> bool:
    """One of these units is not the index's, and the term has neither a unit nor the factor of one."""
    foreign = [measure for measure in map(measure_of, units) if not measure or measure[1] != 1]
    is_converted = term.power_of(kind) > 0 or any(each and has_factor(term, each[1]) for each in foreign)
    return bool(foreign) and not is_converted
