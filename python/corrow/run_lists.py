"""Lists of runs in text, as people type them and spreadsheets save them."""

import csv
import re
from collections.abc import Iterable
from itertools import pairwise, takewhile
from typing import Any

from corrow.atomic import PathLike
from corrow.errors import InputError
from corrow.spans import Span

_COMMENT = re.compile(r"#(?!N/A|[A-Z/0]+[!?]).*")  # But not a spreadsheet's #N/A or #REF! in place of a run.
_RUN_SIGN = re.compile(r'(?i)\b(runs?) ?#(?=\s*(?:$|[,;|"]|(?:remark|comment|note|description)s?\b)|[0-9])')
_LATER_SIGN = re.compile(r"#(?=[0-9])|(?<=,)\s*#(?= [0-9]+\s*(?:,|$))")
_CELL = re.compile(r'[^\s,;|"]+')
_DASH = re.compile(r"[ \t]*[-\N{EN DASH}][ \t]*")
_RUNS = re.compile(r"\W*(good\W?_?)?runs?(\W?_?(numbers?|no|id))?\W*", re.IGNORECASE)
_REMARKS = re.compile(r"\W*(remark|comment|note|description)s?\W*", re.IGNORECASE)
_TITLE = re.compile(r'[\s,;"=*~-]*[^\W\d]')
_YEAR = r"(?:19|20)[0-9]{2}\b"
_RUN_FIRST = re.compile(rf'(?i)[\s"]*(?!{_YEAR}|.*runs)[0-9]')  # No year, and no count of runs.
_WHOLE_FLOAT = re.compile(r"[0-9]+\.00?|[0-9]\.([0-9]+)[eE]\+0([0-9])")  # Not 4.000, which may be 4000.
_DATE = re.compile(r"[0-9]+([-/.])[0-9]+\1[0-9]+|[0-9]+(:[0-9]{2})+\b")
_BAD = "(?:bad|excluded?|rejected|vetoed|junk|unusable|failed)"
# What a list calls itself, and not a sentence that speaks of bad runs.
_OF_BAD_RUNS = re.compile(
    rf"(?i)\W*(?:(?:{_YEAR}|a|the|all|known|list of|these are|this is) )*"
    rf"(?:{_BAD}[ _-]?run(?:s?[ _-]?(?:list|numbers?|ids?)|s)|{_BAD}_run|(?:run )?black ?list(?:ed runs)?"
    r"|runs to (?:be )?(?:skip|exclude|reject|drop|veto|ignore|remove)\w*)"
    r"(?=\W*$|\s*[-,:(0-9]| (?:below|in|of|for|from|at|after|before|since|during|with|without|due)\b)"
)
_OF_GOOD_RUNS = re.compile(
    rf"(?i)(?<!not )good|golden|^\s*#[\s*-]*(?:run )?(?!{_YEAR})[0-9]"
)  # Or one is commented out.
_LEFT_OUT = re.compile(
    rf"(?i)^\W*(?!{_YEAR})[0-9]|[:=]\s*[0-9]"
    r"|(?<![,(-])(?<![,-] )\b(?:removed|excluded|dropped|skipped|omitted|out|commented)\b"
    r"|\b(?:were|been) (?:taken off|deleted)\b"
)
_ARE_GONE = re.compile(r"(?i)\s*#.*\((?:all |already )?(?:removed|deleted|omitted)\)\.?\s*")
_SPACED_RANGE = re.compile(r"\s*([0-9]+)(?=.?[ \t])[ \t]*[-\N{EN DASH}][ \t]*([0-9]+) +(.*)")
# What a number before it may count or measure: a plural, as in `good events`, or a unit.
_COUNTED = re.compile(
    r"(?i)(?:(?!(?:all|both|was|were|no|the|after|before|during"
    r"|with|without|for|from|in|on|at|of)\b)[\w-]+ ){0,3}"
    r"(?!(?:runs|physics|was|has|looks|seems)\b)\w{2,}(?<![su])s\b"
    r"|(?:[nu\N{MICRO SIGN}mckgt]?(?:s|sec|m|v|hz|b|bar|g|w|bq|pa|pe|evt?)"
    r"|[numk]a|[dhkl]|min|p\.e|adc|pot|(?:in )?total|ereignisse|eventi|событи\w)\b|个?事[例件]|イベント"
)
_VERDICT = re.compile(
    rf"(?i)\W*(?:{_BAD}|not good|do not use|don't use)"
    r"(?:(?: run|(?<=bad) \w+)?(?!-\w)\s*(?:$|[-:,;.!(])|(?: run)? (?:for|from|in|by|due|because|this|it)\b"
    r"|(?-i:(?<=BAD)) )"
)
# Whatever follows these, they judge the run, unless they name a part or say that it was mended.
_FAULT = re.compile(r"(?i)\W*(?:bad|junk|unusable|failed|not good|do not use|don't use) ")
_ON_A_PART = re.compile(
    r"(?i)\W*(?:bad|junk|unusable|failed|do not use|don't use) "
    r"(?:(?:run )?[0-9]|(?:(?!run |in |for )\w+ )?(?:runs|ones"
    r"|(?:pmt|sipm|tube|ch|chan|channel|pixel|cell|wire|strip|string|dom|module|sensor|board|card|crate"
    r"|cable|fib(?:er|re)|fan|disk)s?)(?![a-z])|(?:f?adc|[tq]dc|fe[bem]|om|asic|fpga)s?[\W\d]*$)"
)
_IS_MENDED = re.compile(
    r"(?i)(?<!not )(?<!no )(?<!be )(?<!yet )(?<!never )(?<!until )(?<!n't )(?<![0-9] is )"
    r"\b(?:masked|fixed|repaired|replaced|swapped"
    r"|corrected|recalibrated|recovered|reprocessed|ok(?:ay)?|fine|good|usable|harmless|unaffected|keep|kept"
    r"|no (?:effect|impact)|(?<=\w )(?<!run )"
    r"(?:removed|excluded|rejected|skipped|dropped|cut|trimmed|vetoed|filtered|flagged))\b"
)
_NOT_GOOD = "(?:bad(?: run| data)?|not good|do not use|don't use)"
# As in `HV trip - bad` and `# Calibration runs (do not use)`.
_LAST_VERDICT = re.compile(rf"(?i).*(?: -|[,;(]) *{_NOT_GOOD}\W*")
_COMMENTED_RUN = re.compile(r"\s*[0-9-]+[\s,;]*#(.*)")
_MARKED_HEADING = re.compile(rf"(?i)\W*(?:[^\W\d]+ ){{0,2}}runs\W+{_NOT_GOOD}\W*")
_ADVICE = "keep just the good runs' numbers, one a line"


def entries_of(text: str, path: PathLike) -> list[str]:
    """Its runs and ranges, as text."""
    lines = [*_without_signs(text.splitlines())]
    _refuse_bad_runs(lines, path)
    lines = _below_headings(lines, path)
    rows = [[*map(without_point, cells)] for line in lines if (cells := _cells(line))]
    if rows and rows[0][0].lower() in ("run", "runs"):
        rows[0] = rows[0][1:]
    _refuse_table([row for row in rows if row], path)
    return [cell for row in rows for cell in row]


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


def _without_signs(lines: list[str]) -> Iterable[str]:
    """After `Runs #4100`, a further `#` before a number is no comment either, also below a last comma."""
    goes_on = False
    for line in lines:
        has_signs = goes_on or bool(re.match(r"(?i)[^#]*\bruns? ?#[0-9]", line))
        goes_on = has_signs and line.rstrip().endswith(",")
        yield _LATER_SIGN.sub(" ", line) if has_signs else _RUN_SIGN.sub(r"\1 ", line)


def _cells(line: str) -> list[str]:
    return _CELL.findall(_DASH.sub("-", _COMMENT.sub("", line)))


def _may_name_a_run(text: str) -> bool:
    return bool(re.search(r"(?<![\w.])[0-9]", _DATE.sub("", text)))


def _holds_only_runs(text: str) -> bool:
    cells = [*map(without_point, _cells(text))]
    return bool(cells) and all(re.fullmatch("[0-9]+(-[0-9]+)?", cell) for cell in cells)


def _refuse_bad_runs(lines: list[str], path: PathLike) -> None:
    """By its titles and later headings. One that names the bad runs itself only says what is left out."""
    titles = [*takewhile(lambda line: not _holds_only_runs(line) and not _headings(line), lines)]
    is_good = any(_OF_GOOD_RUNS.search(title) and not _heads_bad_runs(title) for title in titles)
    # Above another heading, `# Bad runs (removed)` heads them.
    comments = (line for line in lines[len(titles) :] if re.search(r"\w", line) and not _cells(line))
    has_parts = any(not re.match(rf"\W*(?!{_YEAR})[0-9]", line) for line in comments)
    for title in () if is_good else titles:
        if _heads_bad_runs(title) and (has_parts or not _ARE_GONE.fullmatch(title)):
            raise InputError(
                f"{path} is titled {title.strip()!r}, but a good-run list names the runs to keep: "
                "list those, or if it does, change the title"
            )
    heading = ""
    for line in lines[len(titles) :]:
        if (commented := _COMMENTED_RUN.fullmatch(line)) and _is_verdict_on_its_run(commented[1]):
            raise _marked_as_bad(line, path)
        if _heads_bad_runs(line) or re.fullmatch(rf"(?i)\W*(?:{_BAD}|not good|do not use)\W*", line):
            heading = line
        elif _OF_GOOD_RUNS.search(line) and not _RUN_FIRST.match(line):
            heading = ""
        elif heading and _cells(line):
            raise InputError(
                f"{path} has {line.strip()!r} below {heading.strip()!r}, but a good-run list names the runs "
                "to keep: delete the bad ones, or if these are good, that heading"
            )


def _is_verdict_on_its_run(comment: str) -> bool:
    """Not one on another run, or on a part, as `bad PMT` is."""
    if _LAST_VERDICT.fullmatch(comment):
        return True
    if re.match(r"(?i)\W*bad (?!run)\w+\s*(?:$|\W\s|[0-9(])", comment):
        return _is_fault(comment)
    return not re.match(r"(?i)\W*[a-z ]+[:(]\s*[0-9]", comment) and _is_verdict(comment)


def _is_verdict(remark: str) -> bool:
    return bool(_VERDICT.match(remark) or _LAST_VERDICT.fullmatch(remark)) or _is_fault(remark)


def _is_fault(remark: str) -> bool:
    return bool(_FAULT.match(remark)) and not (_ON_A_PART.match(remark) or _IS_MENDED.search(remark))


def _marked_as_bad(line: str, path: PathLike) -> InputError:
    return InputError(f"{path}: the row {line!r} marks its run as bad: delete it, or change the remark")


def _heads_bad_runs(line: str) -> bool:
    found = _OF_BAD_RUNS.match(line)
    return bool((found and not _LEFT_OUT.search(line[found.end() :])) or _MARKED_HEADING.fullmatch(line))


def _headings(line: str) -> tuple[str, int, list[int]] | None:
    """If it heads runs and nothing but remarks: its separator, and the places of those."""
    for separator in ",;\t| " if "run" in line.lower() else "":
        [headings] = csv.reader([_COMMENT.sub("", line).strip(" ")], delimiter=separator)
        own = [index for index, cell in enumerate(headings) if _RUNS.fullmatch(cell)]
        remarks = [index for index, cell in enumerate(headings) if _REMARKS.fullmatch(cell)]
        if len(own) == 1 and 1 + len(remarks) == sum(bool(cell.strip()) for cell in headings):
            return separator, own[0], remarks
    return None


def _below_headings(lines: list[str], path: PathLike) -> list[str]:
    """All above a heading `run` is titles. Without one, a title has no number that could be a run."""
    start = None
    for at, line in enumerate(lines):
        if headings := _headings(line):
            start = at, *headings
        elif (
            _holds_only_runs(line)
            or _RUN_FIRST.match(_DATE.sub("", line))
            or (start and start[3] and _may_name_a_run(_COMMENT.sub("", line)))
        ):
            break
    if start:
        at, separator, own, remarks = start
        for title in lines[:at] if remarks else ():
            cells = _COMMENT.sub("", title).strip(" ").split(separator)
            is_of_runs = separator == " " and "runs" in title.lower()
            if _holds_only_runs("".join(cells[own : own + 1])) and not is_of_runs:
                raise InputError(
                    f"{path} has {title!r} above its heading: move a run below it, or start a title with #"
                )
        below = lines[at + 1 :]
        return _without_remarks(below, separator, own, remarks, path) if remarks else below
    lines = [line for line in lines if _cells(line)]
    first = next((at for at, line in enumerate(lines) if not _TITLE.match(_DATE.sub("", line))), len(lines))
    are_titles = all(re.search(r"\b[^\W\d]+\b", line) and not _may_name_a_run(line) for line in lines[:first])
    heads_columns = 0 < first < len(lines) and _heads_columns(lines[first - 1], lines[first:])
    return lines[first:] if are_titles and not heads_columns else lines


def _heads_columns(title: str, rows: list[str]) -> bool:
    """It has a word for each number of the first row, or a cell for each column, of which some are empty."""
    if len(_cells(title)) == len(_cells(rows[0])) > 1:
        return True
    for separator in ",;\t|":
        own, *below = (
            _COMMENT.sub("", line).rstrip(f'{separator} "').count(separator) for line in (title, *rows)
        )
        if own == max(below) and sum(bool(_cells(cell)) for cell in title.split(separator)) > 1:
            return True
    return False


def _without_remarks(
    lines: list[str], separator: str, own: int, remarks: list[int], path: PathLike
) -> list[str]:
    """The cell of runs in each row. A remark that spills over into further cells may not name a run."""
    comments = [line for line in lines if _COMMENT.match(line.lstrip(" "))]
    for line in comments if own else ():
        if any(map(_holds_only_runs, line.split(separator)[1:])):
            raise InputError(
                f"{path}: {line!r} may be a comment, or a row whose remark starts with #: "
                "delete the line, or put the remark in quotes"
            )
    skipped = set(comments)
    lines = [line for line in lines if line not in skipped and (_CELL.search(line) if own else _cells(line))]
    if separator == " ":
        if own != 0:
            return lines
        _refuse_counts(lines, path)
        remarks = [1]  # However many spaces there are.
        lines = [
            " ".join(re.sub(f"{_DASH.pattern}(?=[0-9])", "-", _COMMENT.sub("", line)).split())
            for line in lines
        ]
    try:
        rows = list(csv.reader(lines, delimiter=separator, skipinitialspace=True, strict=True))
    except csv.Error:
        rows = []
    if len(rows) != len(lines):
        raise InputError(f"{path} has a stray quote, or a remark of several lines: mend it, or {_ADVICE}")
    for line, row in zip(lines, rows, strict=True):
        others = "".join(
            cell for index, cell in enumerate(row[: max(remarks)]) if index not in (own, *remarks)
        )
        if others.strip() or not "".join(row[own : own + 1]).strip():
            raise InputError(f"{path}: the row {line!r} lacks its run, or has a cell without a heading")
        remark = " ".join(cell for index, cell in enumerate(row) if index != own)
        if _is_verdict(remark):
            raise _marked_as_bad(line, path)
        if "".join(row[max(own, *remarks) + 1 :]).strip() and _may_name_a_run(" ".join(row[own + 1 :])):
            raise InputError(
                f"{path}: the row {line!r} has a number that may be a run or part of a remark: "
                f"put the remark in quotes, or {_ADVICE}"
            )
    return [row[own] for row in rows]


def _refuse_counts(lines: list[str], path: PathLike) -> None:
    """`4100 - 5000 events` has the form of `4100 - 4102 all fine`. A range would not hold the next row."""
    for line, below in pairwise([*lines, ""]):
        found, after = _SPACED_RANGE.match(line), re.match(r"\s*[0-9]+", below)
        if not found or (first := int(found[1])) >= (last := int(found[2])):
            continue
        if _COUNTED.match(found[3]) or (found[3][:1].isalpha() and after and first < int(after[0]) < last):
            raise InputError(
                f"{path}: in the row {line!r}, {found[2]} may end a range or start a remark: "
                f"write a range as {found[1]}-{found[2]}, or a remark in quotes and without the dash"
            )


def _refuse_table(rows: list[list[str]], path: PathLike) -> None:
    """The flags, counts or dates beside a run must not pass for runs. They fall out of the runs' order."""
    if rows and all(len(row) == 2 and "".join(row).isdecimal() for row in rows):
        raise InputError(
            f"{path} has two columns, which may not both be runs: "
            f"{_ADVICE}, or write a range as {rows[0][0]}-{rows[0][1]}"
        )
    if all(len(row) == 1 for row in rows):
        return
    cells = [cell for row in rows for cell in row]
    try:
        spans = run_spans(cells, str(path))
    except InputError as error:
        raise InputError(
            f"{error}. If it is a table with other columns, {_ADVICE}. "
            "Start a title or a remark with #, or head the columns `run` and `remark`"
        ) from None
    any_order = len(rows) == 1 and all("-" in cell for cell in cells[1:])  # No flag or count is a range.
    for before, after in pairwise(sorted(spans) if any_order else spans):
        if after[0] < before[1]:
            raise InputError(
                f"{path} has {after[0]} after {before[1] - 1}, so it may be a table whose other columns are "
                f"not runs: {_ADVICE}. Runs that share a line must rise through the file"
            )
