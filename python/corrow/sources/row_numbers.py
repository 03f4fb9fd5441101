"""Keeps `row` counting through all of a load's tables, though each upload's starts at 0."""

import re
from collections.abc import Sequence
from itertools import accumulate

from corrow.errors import InputError
from corrow.sources.source import ReadOptions, Source
from corrow.sources.terms import TOKEN, by_ranges


def steps_of_groups(
    steps: list[str], sources: list[Source], groups: Sequence[list[Source]]
) -> list[list[str]]:
    """For each group of the `sources`, the steps that give its rows what one upload of all would."""
    options = ReadOptions.of(steps)
    if "row" not in options.inputs():
        return [steps for _ in groups]
    counts = {id(each): sum(map(len, each.batches())) if each.rows is None else each.rows for each in sources}
    firsts = dict(zip(counts, accumulate(counts.values(), initial=0), strict=False))

    def of_group(group: list[Source]) -> list[str]:
        starts = accumulate((counts[id(each)] for each in group), initial=0)
        skipped = {start: str(firsts[id(each)] - start) for each, start in zip(group, starts, strict=False)}
        offset = by_ranges("row", [*skipped.items()])
        return steps if offset == "0" else _shifted(options, f"(row + {offset})", group[0])

    return [*map(of_group, groups)]


def _shifted(options: ReadOptions, row: str, source: Source) -> list[str]:
    def replaced(found: re.Match[str]) -> str:
        return row if found["name"] in ("row", "`row`") else found[0]

    steps, is_hidden = [], "row" in source.schema.names
    for name, value in options.assignments():
        if is_hidden and (name, value) == ("event", "row"):
            raise InputError(
                f"{source.name} has other columns than a file before it, and one is called `row`, "
                "so `event = row` can't count through both: give --skip row, or load them one by one"
            )
        steps.append(f"`{name}` = {value if is_hidden else TOKEN.sub(replaced, value)}")
        is_hidden |= name == "row"
    return steps
