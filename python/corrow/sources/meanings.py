"""Refuses a load whose steps disagree with what its inputs say that their numbers mean."""

from collections.abc import Iterator, Sequence
from contextlib import suppress
from dataclasses import replace
from fractions import Fraction

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from corrow.errors import InputError
from corrow.sources import origins
from corrow.sources.arrow_units import stated_of_all, units_in
from corrow.sources.faults import refusal
from corrow.sources.mending import advice, advice_by_epoch
from corrow.sources.scales import doubted_weights
from corrow.sources.source import ReadOptions, Source, identifier
from corrow.sources.statements import Assignments, Fault, Input, faults_of
from corrow.sources.terms import follow
from corrow.sources.time_scales import clock_of, is_gps_count, may_imply_gps_epoch, sizes_of_unit
from corrow.sources.units import KINDS, Stated, measure_of, one_of
from corrow.times import SECOND, iso

_TEMPORAL = Stated("ns", is_typed=True)  # As they are after `to_events`.


def objection(sources: Sequence[Source], options: ReadOptions) -> tuple[int, InputError] | None:
    """The first source that would load as wrong numbers, and why."""
    inputs = [_input(source, index, options) for index, source in enumerate(sources)]
    if not faults_of(inputs, options.assignments()):
        return None
    inputs = [_with_values(own, source, options) for own, source in zip(inputs, sources, strict=True)]
    if not (faults := faults_of(inputs, options.assignments())):
        return None
    place = faults[0].place
    faults = [fault for fault in faults if fault.place == place]
    for fault in faults:
        if fault.about == "origin" and (undated := inputs[place].columns[fault.column].undated):
            return place, refusal(
                {_whole(fault, inputs): _both_epochs(undated, fault, inputs, options.assignments())}
            )
    way = f", as in {steps}" if (steps := advice(inputs, options.assignments())) else ""
    if doubted := [fault for fault in faults if fault.about == "mention"]:
        doubts = (
            sources[at].mentions.doubt(KINDS[fault.target]) + f" in {sources[at].name}" * (at != place)
            for fault in doubted
            for at in (place, fault.rival)
            if at >= 0 and sources[at].mentions.doubt(KINDS[fault.target])
        )
        names = ", ".join(dict.fromkeys(f"`{fault.column}`" for fault in doubted))
        each = " for each file" * any(fault.rival >= 0 for fault in doubted)
        return place, InputError(
            f"{', and '.join(dict.fromkeys(doubts))}, so state the unit of {names}{each}"
            f"{way or ': multiply by it in a --set'}.\nIf the numbers are in ns, MeV and mm already, "
            "give --standard-units (in Python, standard_units=True)"
        )
    causes: dict[str, dict[str, None]] = {}
    for fault in faults:
        causes.setdefault(_whole(fault, inputs), {})[_cause(fault, inputs)] = None
    hints = "".join(
        f". {hint}" for hint in dict.fromkeys(_hints(faults, inputs[place], options.assignments()))
    )
    *others, last = causes
    return place, refusal(
        {name: "; and ".join(causes[name]) for name in others}
        | {last: "; and ".join(causes[last]) + way + hints}
    )


def _whole(fault: Fault, inputs: Sequence[Input]) -> str:
    return inputs[fault.place].columns[fault.column].part_of or fault.column


def _both_epochs(nanos: int, fault: Fault, inputs: Sequence[Input], steps: Assignments) -> str:
    stated = inputs[fault.place].columns[fault.column]
    said = ", ".join(filter(None, [*stated.units_of("time"), stated.time_scale]))
    gps, unix = (each and f", as in {each}" for each in advice_by_epoch(inputs, steps))
    hint = f" {clock.hint()}." if (clock := clock_of(stated)) else ""
    apart = ". Files that differ in this need a load each" if len(inputs) > 1 else ""
    return (
        f"the file gives it as {said!r}, but doesn't say what it counts from. "
        f"If that is the GPS epoch, so that it starts in {iso(origins.GPS_EPOCH * SECOND + nanos)[:4]}, "
        f"add {origins.GPS_EPOCH} s{gps}.{hint} "
        f"If it is Unix time, and starts in {iso(nanos)[:4]}, or no offset is meant, add `0 s`{unix}{apart}"
    )


def _with_values(own: Input, source: Source, options: ReadOptions) -> Input:
    read, timed = options.inputs(), options.time_inputs()
    sizes = _first_sizes(source, read | timed)
    return replace(
        own,
        typical={name: float(np.median(each)) for name, each in sizes.items() if name in read},
        least={name: float(each.min()) for name, each in sizes.items() if name in timed},
    )


def _first_sizes(source: Source, wanted: set[str]) -> dict[str, NDArray[np.float64]]:
    """Of the numbers in the first rows of these columns, but for 0."""
    names = [
        field.name
        for field in source.schema
        if identifier(field.name) in wanted
        and (
            pa.types.is_integer(field.type)
            or pa.types.is_floating(field.type)
            or pa.types.is_decimal(field.type)
        )
    ]
    found = {}
    with suppress(InputError, OSError, ValueError, StopIteration):  # Its load says what is wrong with it.
        batch = next(source.batches() if names else iter(()))
        for name in names:
            sizes = np.abs(batch[name].cast(pa.float64(), safe=False).to_numpy(zero_copy_only=False))
            if len(sizes := sizes[np.isfinite(sizes) & (sizes > 0)]):
                found[identifier(name)] = sizes
    return found


def _hints(faults: Sequence[Fault], own: Input, steps: Assignments) -> Iterator[str]:
    for fault in (each for each in faults if KINDS.get(each.target) == "time"):
        if clock := clock_of(own.columns[fault.column]):
            yield clock.hint()
        elif fault.about == "unit" and (measure := measure_of(unit := own.columns[fault.column].unit)):
            for terms in follow(own.columns, steps, own.source)[fault.target]:
                for weight in doubted_weights(terms, fault.column, measure[1]):
                    spelt = f"{float(weight):.15g} * {fault.column} * {one_of(unit, 'time')}"
                    yield f"If its factor is a weight, and not the length of a tick, write `{spelt}`"
    if any(fault.about == "origin" for fault in faults):
        yield "If that offset is not meant, add `0 s`"


def _cause(fault: Fault, inputs: Sequence[Input]) -> str:
    def said(place: int) -> str:
        own = inputs[place].columns[fault.column]
        units = [own.unit] if own.unit else own.units_of(KINDS.get(fault.target, ""))
        return own.origin if fault.about == "origin" else ", ".join(units)

    own = said(fault.place)
    rival = f", and {inputs[fault.rival].name} has {said(fault.rival)!r}" if fault.rival >= 0 else ""
    if fault.about == "origin":
        return f"the file counts it from the offset {own!r}{rival}: add that"
    if inputs[fault.place].columns[fault.column].is_typed:
        return f"a step sees dates and durations in ns, whatever unit their type has{rival}: give it no other"
    factor = "that, and by no other unit" if measure_of(own) else "the size that you know it to have"
    return f"the file gives its unit as {own!r}{rival}: multiply it by {factor}"


def _input(source: Source, index: int, options: ReadOptions) -> Input:
    mentions = None if options.standard_units else source.mentions
    mentioned = mentions.by_kind() if mentions else {}
    needed, typed = {*KINDS, *options.inputs()}, units_in(source.schema, source.all_names)
    timed = options.time_inputs() if options.are_events else set()
    columns, of_all = {}, stated_of_all(source.schema, source.all_names)
    for field in source.schema:
        if not (source.stated or typed or of_all.shared or of_all.spare) and (
            pa.types.is_integer(field.type) or pa.types.is_floating(field.type)
        ):
            continue
        whole = identifier(field.name)
        stated = source.stated.get(whole, replace(of_all, may_be_others=False) if whole in KINDS else of_all)
        stated = stated.in_unit(typed.get(whole, ""))
        if mentions and field.type != pa.string():  # Dates have no unit.
            stated = stated if stated.unit else stated.in_unit(mentions.of_column.get(whole, ""))
            stated = replace(stated, mentioned=mentioned) if mentioned else stated
        for name, own in _parts(whole, field.type, stated, needed):
            own = own if own.is_typed else own.in_unit(typed.get(name, ""))
            own = _with_implied_origin(own, name, source, options) if name in timed else own
            options.stated[name] = own
            if name in needed and own != Stated():
                columns[name] = replace(own, part_of=whole)
    is_free = "source" not in map(identifier, source.schema.names)
    return Input(source.name, index if is_free else None, columns)


def _with_implied_origin(stated: Stated, name: str, source: Source, options: ReadOptions) -> Stated:
    """A unit like `GPS seconds` implies that epoch, unless the steps add a date, or the values don't fit."""
    if may_imply_gps_epoch(stated):
        sums = follow([name], options.assignments(), None).get("time", ())
        scales = [term.scale for terms in sums for term in terms if dict(term.columns) == {name: 1}]
        is_dated = any(origins.is_origin(sum(origins.offsets(terms))) for terms in sums)
        sizes = {} if is_dated else _first_sizes(source, {name})
        if not sizes or (not sizes_of_unit(stated) and _others_add_a_date(name, source, options)):
            return stated
        for unit in sizes_of_unit(stated) or scales:
            if is_gps_count(nanos := round(float(np.median(sizes[name])) * unit)):
                return replace(stated, origin="the GPS epoch", origin_is_inherited=False, undated=nanos)
    return stated


def _others_add_a_date(name: str, source: Source, options: ReadOptions) -> bool:
    """By the first values of the time's other columns."""
    sizes = _first_sizes(source, options.time_inputs() - {name})
    added = (
        sum(
            term.scale * Fraction(np.median(values))
            for term in terms
            for column, values in sizes.items()
            if dict(term.columns) == {column: 1} and not (term.varies or term.inner)
        )
        for terms in follow(sizes, options.assignments(), None).get("time", [()])
    )
    return all(map(origins.is_origin, added))


def _parts(name: str, kind: pa.DataType, stated: Stated, needed: set[str]) -> Iterator[tuple[str, Stated]]:
    """What holds for an array or a record does so for its elements, unless it lists a unit for each."""
    kind = getattr(kind, "storage_type", kind)
    kind = kind.value_type if pa.types.is_dictionary(kind) else kind
    if not pa.types.is_nested(kind):
        yield name, _TEMPORAL if pa.types.is_temporal(kind) else stated
    elif any(each.startswith(f"{name}_") for each in needed):
        members = [(identifier(each.name), each.type) for each in kind] if pa.types.is_struct(kind) else []
        members += [(str(index), kind.value_type) for index in range(getattr(kind, "list_size", 0))]
        for index, (member, own) in enumerate(members):
            is_listed = len(stated.shared) == len(members) and not stated.may_be_others
            part = replace(stated, shared=()).in_unit(stated.shared[index]) if is_listed else stated
            yield from _parts(f"{name}_{member}", own, part, needed)
