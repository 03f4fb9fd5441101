"""Lists of runs in text, as people type them and spreadsheets save them. No remark is understood."""

import csv
import re
from collections.abc import Callable, Collection, Iterable
from functools import cache
from itertools import pairwise
from typing import Any, NamedTuple

from corrow.atomic import PathLike
from corrow.errors import InputError
from corrow.spans import Span

_COMMENT = re.compile(r"#(?!N/A|[A-Z/0]+[!?]).*")  # But not a spreadsheet's #N/A or #REF! in place of a run.
_SIGNED = re.compile(r"(?i)\s*runs?[\s:]*(?=#?[0-9])")  # As in `Runs #4100, #4101`.
_CELL = re.compile(r'[^\s,;|"]+')
_DASH = re.compile(r"(?<=[0-9])[ \t]*[-\N{EN DASH}][ \t]*(?=[0-9])")
_SPACED_RANGE = re.compile(
    r"\W*[0-9]+(?=.?\s)\s*[-\N{EN DASH}]\s*[0-9]"
)  # Or a run and a count, after a dash.
_ENTRY = re.compile(r"([0-9]+)(?:-([0-9]+))?")
_HEADING = re.compile(r"(?i)\W*(good\W?_?)?run(s?)(\W?_?(numbers?|no|nr|id))?\W*")
_WHOLE_FLOAT = re.compile(r"[0-9]+\.00?|[0-9]\.([0-9]+)[eE]\+0([0-9])")  # Not 4.000, which may be 4000.
_DATE = re.compile(r"[0-9]+([-/.])[0-9]+\1[0-9]+|[0-9]+(:[0-9]{2})+\b")
_RULE = re.compile(r'[\s,;|"#=*-]*')  # Or an empty row.
_SEPARATORS = ",;\t|"
_IGNORE = "give --ignore-remarks (in Python or a search file, the key `ignore_remarks`)"


class _Row(NamedTuple):
    number: int  # Of its line, from 1.
    line: str
    entries: list[str]
    has_remark: bool
    rest: str  # What follows its runs, outside any comment or further column.


def entries_of(
    text: str, path: PathLike, ignore_remarks: bool, runs: Callable[[], Collection[int]]
) -> list[str]:
    """Its runs and ranges, as text. `runs` gives those that exist, which no passed-over line may name."""
    lines, runs = [*map(_without_signs, text.splitlines())], cache(runs)
    first, heading = _start(lines)
    numbered = [(number, line) for number, line in enumerate(lines, 1) if not _RULE.fullmatch(line)]
    titles = [(number, line) for number, line in numbered if number <= first]
    rows = [_row(number, line, heading, path) for number, line in numbered if number > first]
    for number, line in titles:
        if not heading or any(_leading(cell)[0] for cell in line.split(heading[0])[heading[1] :][:1]):
            _refuse_named_run(number, line, path, runs)
    listed = [row for row in rows if row.entries]
    has_columns = heading is not None and heading[0] != "\n"
    free = [row for row in listed if not has_columns or len(row.entries) > 1]
    is_table = _is_table([line for _, line in titles], free, path, ignore_remarks)
    for row in rows:
        if row.has_remark and not ignore_remarks:
            raise InputError(
                f"{path}, line {row.number}: {row.line[:200]!r} has a remark or a further column, which may "
                f"mark a run as bad. Delete it, or if all the listed runs are good, {_IGNORE}"
            )
        _refuse_named_run(row.number, row.rest, path, runs)
    return [entry for row in listed for entry in row.entries[: 1 if is_table else None]]


def without_point(entry: Any) -> Any:
    """Run 4100.0 is run 4100. With an exponent it needs all its digits."""
    found = _WHOLE_FLOAT.fullmatch(str(entry))
    is_whole = found and len(found[1] or "") >= int(found[2] or 0) and float(entry).is_integer()
    return str(int(float(entry))) if is_whole else entry


def run_spans(entries: Iterable[Any], where: str) -> list[Span]:
    spans = []
    for entry in entries:
        match = re.fullmatch(r"\s*([0-9]+)(?:\s*-\s*([0-9]+))?\s*", str(entry))
        if not match or int(match[2] or match[1]) < int(match[1]):
            raise InputError(f"{where}: {entry!r} is neither a run, as 4100, nor a range, as 4200-4250")
        spans.append((int(match[1]), int(match[2] or match[1]) + 1))
    return spans


def _without_signs(line: str) -> str:
    """A line of runs may start with the word for them."""
    rest = re.sub("#(?=[0-9])", "", line[found.end() :]) if (found := _SIGNED.match(line)) else ""
    return rest if rest and not _leading(rest)[1] else line


def _leading(line: str) -> tuple[list[str], list[str]]:
    """The runs and ranges that it starts with, and its other cells before any comment."""
    cells = [*map(without_point, _CELL.findall(_DASH.sub("-", _COMMENT.sub("", line))))]
    count = next((at for at, cell in enumerate(cells) if not _ENTRY.fullmatch(cell)), len(cells))
    return cells[:count], cells[count:]


def _start(lines: list[str]) -> tuple[int, tuple[str, int] | None]:
    """How many lines are titles; and if the last heads a column `run`, its separator and that place."""
    first, heading = len(lines), None
    for at, line in enumerate(lines):
        entries, others = _leading(line)
        if entries and not others:
            return min(first, at), heading
        if not line.lstrip().startswith("#") and (found := _heading(line)):
            first, heading = at + 1, found
        elif re.match(r'[\s,;|"]*([0-9]|#N/A|#[A-Z/0]+[!?])', _DATE.sub("_", line)):
            first = min(first, at)
    return first, heading


def _heading(line: str) -> tuple[str, int] | None:
    """Beside other words it is `run`, so that `Good runs, phase II` is a title."""
    separator = max(_SEPARATORS, key=line.count)
    cells = line.split(separator)
    is_alone = sum(bool(cell.strip()) for cell in cells) == 1
    own = [
        at
        for at, cell in enumerate(cells)
        if (found := _HEADING.fullmatch(cell)) and (is_alone or not found[2])
    ]
    if len(own) != 1:
        return None
    is_indented = own[0] > 0 and "runs" not in line.lower()  # As beside pandas' index, which has no heading.
    return ("\n", 0) if is_alone and not is_indented else (separator, own[0])


def _row(number: int, line: str, heading: tuple[str, int] | None, path: PathLike) -> _Row:
    where, own, beside = f"{path}, line {number}", line, ""
    if heading and heading[0] in line and (heading[1] or not line.lstrip().startswith("#")):
        cells = next(csv.reader([line], delimiter=heading[0], skipinitialspace=True))
        own = cells.pop(heading[1]) if heading[1] < len(cells) else ""
        beside = "".join(cells).strip()
        if line.count('"') % 2 or line.lstrip().startswith("#"):
            raise InputError(f"{where}: {line[:200]!r} may or may not be a row: mend its quotes, or its #")
    entries, others = _leading(own)
    if beside and len(entries) != 1:
        raise InputError(f"{where}: {line[:200]!r} must have one run or range under the heading `run`")
    if others and not entries and re.match(r"[\d#]", _DATE.sub("_", others[0])):
        run_spans(others, where)
    if others and entries and (len(entries) > 1 or _SPACED_RANGE.match(own)):
        raise InputError(
            f"{where}: in {line[:200]!r}, the last number before the remark may be a run or part of the "
            f"remark: put # where the remark starts, and if all the listed runs are good, {_IGNORE}"
        )
    comment = "".join(_COMMENT.findall(own)).strip("# \t")
    return _Row(number, line, entries, bool(beside or others or comment), " ".join(others))


def _refuse_named_run(number: int, line: str, path: PathLike, runs: Callable[[], Collection[int]]) -> None:
    """Passing over `Good runs: 4099` would drop that run."""
    text = _DASH.sub("-", _DATE.sub("", _COMMENT.sub("", line)))
    for first, last in re.findall(r"(?i)(?<![^\W_])(?:r|runs?)?([0-9]+)(?:-([0-9]+))?", text):
        if found := [run for run in runs() if int(first) <= run <= int(last or first)]:
            raise InputError(
                f"{path}, line {number}: {line[:200]!r} may list run {min(found)}. "
                "If it does, give its runs a line of their own. If not, start it with #"
            )


def _is_table(titles: list[str], rows: list[_Row], path: PathLike, ignore_remarks: bool) -> bool:
    """Whether only its first column is runs. Flags or counts beside a run must not pass for more runs."""
    if not rows:
        return False
    texts = [_COMMENT.sub("", row.line) for row in rows]
    separator = max(_SEPARATORS, key=(whole := "".join(texts)).count)
    is_spaced = separator not in whole

    def cells(text: str) -> list[str]:
        return _DASH.sub("-", text).split() if is_spaced else text.split(separator)

    # A row that starts further right than another has two columns too.
    starts = [next(at for at, cell in enumerate(cells(text)) if cell.strip()) for text in texts]
    odd = [row for row, start in zip(rows, starts, strict=True) if start != starts[0]]
    if not (wide := next((row for row in rows if len(row.entries) > 1), None) or next(iter(odd), None)):
        return False
    headings, widths = cells("".join(titles[-1:]).lstrip("# ")), {len(cells(text)) for text in texts}
    spans = run_spans((entry for row in rows for entry in row.entries), str(path))
    any_order = len(rows) == 1 and all(
        "-" in each for each in wide.entries[1:]
    )  # No flag or count is a range.
    falls = any(after[0] < before[1] for before, after in pairwise(sorted(spans) if any_order else spans))
    is_headed = sum(bool(each.strip()) for each in headings) > 1 and len(headings) == max(widths)
    are_twos = all(len(row.entries) == 2 and "".join(row.entries).isdecimal() for row in rows)
    if not (falls or odd or are_twos or (is_headed and len(widths) == 1)):
        for title in () if ignore_remarks else (each.strip(f"# {_SEPARATORS}") for each in titles):
            if re.search(f"[{_SEPARATORS}]|  ", title) or (is_spaced and len(cells(title)) >= max(widths)):
                raise InputError(
                    f"{path}, line {wide.number}: {title[:200]!r} may head columns in {wide.line[:200]!r}. "
                    f"Put each run on a line of its own, or if every number is a good run, {_IGNORE}"
                )
        return False
    is_table = is_headed and bool(_HEADING.fullmatch(headings[0])) and falls and len(widths) == 1 and not odd
    if is_table and ignore_remarks:
        return True
    raise InputError(
        f"{path}, line {wide.number}: {wide.line[:200]!r} may have other columns than runs. Put each run, or "
        "range like 4200-4250, on a line of its own. If only one column has runs, and all are good, "
        + "head it `run` and name the others, part them by commas, and " * (not is_table)
        + _IGNORE
    )
