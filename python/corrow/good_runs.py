"""Good-run lists, which become a search's `runs` and `times`."""

import os
import re
from collections.abc import Callable, Iterable
from numbers import Number
from typing import Any

from corrow import times
from corrow.atomic import PathLike
from corrow.errors import InputError
from corrow.text_files import read_json, read_text
from corrow.wire import Json

_Span = tuple[int, int]  # Of runs or of times; the end is excluded.
_COMMENT = re.compile(r"#(?!N/A|[A-Z/0]+[!?]).*")  # But not a spreadsheet's #N/A or #REF! in place of a run.


def restrict(search: Json, describe_runs: Callable[[], list[Json]]) -> Json:
    """`search` without its key `good_runs`, and within both that list and its own scope."""
    path, search = search["good_runs"], {key: value for key, value in search.items() if key != "good_runs"}
    if not isinstance(path, str | os.PathLike):
        raise InputError("good_runs must be the path of a list; to name the runs themselves, use `runs`")
    text = read_text(path)
    content = read_json(path) if text.lstrip().startswith(("{", "[")) else _entries(text, path)
    if not content:
        raise InputError(f"{path} lists no runs")
    runs = _run_spans(content, str(path))
    if (own := search.get("runs")) is not None:
        runs = _intersection(runs, _run_spans([own] if isinstance(own, str | Number) else own, "runs"))
    search["runs"] = [start if end == start + 1 else f"{start}-{end - 1}" for start, end in runs]
    if isinstance(content, dict):
        spans = _time_spans(content, path, describe_runs())
        if search.get("times") is not None:
            spans = _intersection(spans, times.intervals(search["times"], "times"))
        search["times"] = spans
    return search


def _entries(text: str, path: PathLike) -> list[str]:
    text = re.sub(r"[ \t]*[-\N{EN DASH}][ \t]*", "-", _COMMENT.sub("", text))
    rows = [cells for line in text.splitlines() if (cells := re.findall(r'[^\s,;"]+', line))]
    if len(rows) > 1 and all(len(row) == 2 and "".join(row).isdecimal() for row in rows):
        raise InputError(
            f"{path} has two columns, which may not both be runs: "
            f"give one run a line, or write a range as {rows[0][0]}-{rows[0][1]}"
        )
    entries = [cell for row in rows for cell in row]
    return entries[1:] if entries and entries[0].lower() in ("run", "runs") else entries


def _run_spans(entries: Iterable[Any], where: str) -> list[_Span]:
    spans = []
    for entry in entries:
        match = re.fullmatch(r"\s*([0-9]+)(?:\s*-\s*([0-9]+))?\s*", str(entry))
        if not match or int(match[2] or match[1]) < int(match[1]):
            raise InputError(f"{where}: {entry!r} is neither a run, as 4100, nor a range, as 4200-4250")
        spans.append((int(match[1]), int(match[2] or match[1]) + 1))
    return spans


def _time_spans(ranges_by_run: Json, path: PathLike, runs: list[Json]) -> list[_Span]:
    """A run's ranges count only within that run; null stands for all of it."""
    extents = {run["run"]: (run["start"], run["end"]) for run in runs}
    spans = []
    for key, ranges in ranges_by_run.items():
        ((first, end),) = _run_spans([key], str(path))
        within = [
            extents[run] for run in range(first, min(end, max(extents, default=0) + 1)) if run in extents
        ]
        if ranges is None or not within:
            spans += within
            continue
        for span in times.intervals(ranges, f"{path}: a range of run {key}"):
            if not (inside := _intersection([span], within)):
                raise InputError(
                    f"{path}: {list(span)} is outside run {key}, which lasts from "
                    f"{times.iso(within[0][0])} to {times.iso(within[-1][1])}; "
                    "a range is [start, end), in ISO 8601 or nanoseconds since 1970"
                )
            spans += inside
    return spans


def _intersection(these: list[_Span], those: list[_Span]) -> list[_Span]:
    overlaps = ((max(this[0], that[0]), min(this[1], that[1])) for this in these for that in those)
    return [(start, end) for start, end in overlaps if start < end]
