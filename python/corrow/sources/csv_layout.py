"""Where a CSV file's table starts, what separates its cells, and what its columns are called."""

import csv
import re
from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from itertools import pairwise, takewhile

from corrow.errors import InputError
from corrow.sources.columns import STANDARD
from corrow.sources.source import identifier
from corrow.sources.units import known_unit, name_and_unit

_SEPARATORS = "\t;,| "
_NUMERIC = re.compile(r"\s*[-+]?([.,]?[0-9]|nan\s*$|inf\s*$)", re.IGNORECASE)

_NUMBER = re.compile(r"\s*[-+]?([0-9]+[.,]?[0-9]*|[.,][0-9]+)([eE][-+]?[0-9]+)?\s*")
# Not the sign in `Run #`, `PMT #1` or `n#hits`, or one in quotes.
_COMMENT = re.compile(
    r'"[^"]*"|(?<=[^\s#])([,;|]?\s*)(?:(?<=[\s,;|])#++(?!\d* *(?:$|[,;|\t]))|#+ +(?=[^\s,;|]))'
)
_MOST_SIGNS = 8  # In the headings before a comment.


@dataclass(frozen=True)
class Layout:
    separator: str
    headings: list[str]  # As the file spells them.
    lines_before_data: int
    commented: bool = False  # The header starts with #, as NumPy writes it.
    comment: str = ""  # At the end of the header.
    names: Sequence[str] = ()  # A column without a heading is `column_N`, or "" if it is pandas' index.
    blank: Sequence[str] = ()  # Those without a heading that start with no values either.
    remarks: Sequence[str] = ()  # The comments between the header and the first row.
    aligned: bool = False  # Any number of spaces lies between cells, and may lie before the first.


def find_layout(lines: list[str], inputs: set[str]) -> Layout:
    """From the file's first lines. `inputs` are the names that the load's `set` reads."""
    if any("\0" in line for line in lines):
        raise InputError("it is not UTF-8 text: save it as CSV in UTF-8")
    starts = [
        [each.start() for each in _COMMENT.finditer(line) if each[1] is not None] if "#" in line else []
        for line in lines
    ]

    def cut_at(sign: int) -> Layout:
        cut = [
            line[: own[sign]] if sign < len(own) else line for line, own in zip(lines, starts, strict=True)
        ]
        return _layout_of(cut, lines, inputs)

    # A sign may start a comment if the header is complete without it. Else it is in a heading, as `#hits`.
    layouts = []
    for sign in range(min(max(map(len, starts), default=0), _MOST_SIGNS) + 1):
        with suppress(InputError):
            layouts.append(cut_at(sign))
    cut_short = [cut for cut, longer in pairwise(layouts) if _cuts_a_heading(cut, longer, inputs)]
    layouts = [each for each in layouts if each not in cut_short]
    return max(
        layouts or [cut_at(_MOST_SIGNS)], key=lambda each: (_known(each.headings), each.lines_before_data)
    )


def _cuts_a_heading(cut: Layout, longer: Layout, inputs: set[str]) -> bool:
    """Where both fit, a sign is part of the last heading, as in `Total # of hits`, unless something tells."""
    start, whole = cut.headings[-1], longer.headings[-1]
    if cut.headings[:-1] != longer.headings[:-1] or "#" not in (rest := whole.removeprefix(start)):
        return False
    read = {name.lower() for name in inputs}
    if identifier(whole.strip()).lower() in read or re.search(r"[(\[][^)\]]*$", start):
        return True
    is_complete = identifier(start.strip()).lower() in read | ({*STANDARD} - {"run", "event"})
    is_set_off = rest.startswith(("  ", "\t"))
    gives_a_unit = name_and_unit(rest.lstrip("# "))[1].isalpha() and not re.match(r"[# ]*of |.*/", rest)
    return not (is_complete or is_set_off or gives_a_unit)


def _layout_of(lines: list[str], whole: list[str], inputs: set[str]) -> Layout:
    """`whole` are the same lines with any comments at their ends."""
    layouts = [layout for separator in _SEPARATORS if (layout := _with_separator(lines, separator, inputs))]
    if aligned := _with_separator([_squeezed(line) for line in lines], " ", inputs):
        layouts.append(replace(aligned, aligned=True))
    if not layouts:
        raise InputError(
            "found no header: a row with a name for every column must stand above the numbers, "
            f"both separated by commas, semicolons, tabs, bars or spaces{_widths(lines)}"
        )
    layouts = [each for each in layouts if not any(_takes_a_row_of(other, each, lines) for other in layouts)]
    layout = layouts[0]
    if layout.separator.isspace() and not layout.aligned and layouts[-1].aligned:
        layout = _single_or_aligned(layout, layouts[-1], lines)
    _refuse_table_above(layout, lines)
    commented = lines[layout.lines_before_data - 1].startswith("#")
    below = lines[layout.lines_before_data :]
    layout = replace(layout, remarks=[*takewhile(lambda line: line[:1] in ("#", ""), below)])
    layout = _with_unheaded(
        replace(layout, names=_names(layout.headings, inputs), commented=commented), lines
    )
    *titles, header = whole[: layout.lines_before_data]
    comment = header.removeprefix(lines[len(titles)]).lstrip(_SEPARATORS)
    return replace(layout, comment=comment)


def may_head_another_table(comment: str, layout: Layout) -> bool:
    """NumPy writes each header as a comment, also when it appends to a file."""
    [row] = _cells([comment.lstrip("# ")], layout)
    own, other = (
        [identifier(cell).lower() for cell in each if cell.strip("# ")] for each in (layout.headings, row)
    )
    if len(own) != len(other) or own == other:
        return False
    return 2 * len({*own} & {*other}) >= len(own) or (layout.commented and comment not in layout.remarks)


def _rows(lines: list[str], separator: str) -> list[list[str]]:
    return [next(csv.reader([line], delimiter=separator), []) for line in lines]


def _cells(lines: list[str], layout: Layout) -> list[list[str]]:
    return _rows([*map(_squeezed, lines)] if layout.aligned else lines, layout.separator)


def _takes_a_row_of(layout: Layout, rival: Layout, lines: list[str]) -> bool:
    """Whether the rival's header is a row of this table, whose text happens to hold the rival's separator."""
    [row] = _cells([lines[rival.lines_before_data - 1]], layout)
    return (
        layout.lines_before_data < rival.lines_before_data
        and len(row) == len(layout.headings)
        and any(map(_NUMBER.fullmatch, row))
    )


def _single_or_aligned(single: Layout, aligned: Layout, lines: list[str]) -> Layout:
    """Two spaces or tabs in a row may enclose an empty cell, or be padding. Both fit most of these rows."""

    def body(layout: Layout) -> list[list[str]]:
        rest = lines[layout.lines_before_data :]
        return _cells([line for line in rest if line.strip() and not line.startswith("#")], layout)

    def merit(layout: Layout) -> tuple[int, int, int]:
        misfits = sum(len(row) != len(layout.headings) for row in body(layout))
        return -misfits, _known(layout.headings), _words([*filter("#".__ne__, layout.headings)])

    if single.separator == " " and merit(single) != merit(aligned):
        return max(single, aligned, key=merit)
    named = [index for index, heading in enumerate(single.headings) if heading.strip() not in ("", "#")]
    rows = [row for row in body(single) if len(row) == len(single.headings)]
    if merit(single) != merit(aligned):
        return single
    if single.headings[0] == "#":
        return aligned
    if not any(_is_shifted(row, named) for row in rows):
        return single
    has_row_labels = not single.headings[0] and any(row[0] for row in rows)
    if single.separator == " " and not has_row_labels:
        return aligned
    raise InputError(
        "its values stand under other headings if repeated spaces or tabs enclose empty cells "
        "than if they are padding: separate the cells by commas"
    )


def _is_shifted(row: list[str], named: list[int]) -> bool:
    """It has as many values as there are headings, but not under them."""
    filled = [index for index, cell in enumerate(row) if cell.strip()]
    return len(filled) == len(named) and filled != named


def _refuse_table_above(layout: Layout, lines: list[str]) -> None:
    """Files that were joined. The first one's rows must not pass for titles, whatever separates its cells."""
    titles = lines[: layout.lines_before_data - 1]
    own = {identifier(heading).lower() for heading in layout.headings} - {""}
    for rows in [*(_rows(titles, each) for each in _SEPARATORS), _rows([*map(_squeezed, titles)], " ")]:
        heading: list[str] = []
        for title, row in zip(titles, rows, strict=True):
            if 2 * len(own & {identifier(cell).lower() for cell in row}) > len(row) > 1:
                heading = row
            elif not _is_data(row):
                continue
            elif len(row) == len(heading):
                raise InputError(
                    f"it has two tables, with the columns {', '.join(heading)} and "
                    f"{', '.join(layout.headings)}: save each in a file of its own"
                )
            elif not _words(row) and sum(bool(_NUMBER.fullmatch(cell)) for cell in row) > 1:
                raise InputError(
                    f"it has the row of numbers {title[:200]!r} above its header. If it has two tables, "
                    "save each in a file of its own; if that is a title, start it with #"
                )


def _widths(lines: list[str]) -> str:
    """For a file whose first row of numbers is not as wide as the row above it."""
    for separator in _SEPARATORS:
        for above, row in pairwise(filter(any, _rows(lines, separator))):
            if len(row) > 1 and _is_data(row):
                if len(above) == len(row) or _is_data(above):
                    break
                return f". The first numbers have {len(row)} cells, and the row above them has {len(above)}"
    return ""


def _with_unheaded(layout: Layout, lines: list[str]) -> Layout:
    rows = _cells(lines[layout.lines_before_data :], layout)
    names, blank = list(layout.names), []
    for index in (index for index, name in enumerate(layout.names) if not name):
        cells = [row[index].strip() for row in rows if len(row) == len(names)]
        if index > 0 or not any(cells) or not _are_row_numbers(cells):
            names[index] = f"column_{index + 1}"
        if not any(cells):
            blank.append(names[index])
    return replace(layout, names=names, blank=blank)


def _are_row_numbers(cells: list[str]) -> bool:
    """As pandas writes them: all different, or counting from 0 again in each frame that was joined."""
    if not all(cell.isdecimal() for cell in cells):
        return False
    numbers = [*map(int, cells)]
    return len(set(numbers)) == len(numbers) or all(
        after in (0, before + 1) for before, after in pairwise(numbers)
    )


def _squeezed(line: str) -> str:
    """With single spaces. A header's `#`, as NumPy writes it, is no cell."""
    cells = line.split()
    return " ".join(cells[1:] if cells[:1] == ["#"] and not _is_data(cells[1:]) else cells)


def _with_separator(lines: list[str], separator: str, inputs: set[str]) -> Layout | None:
    """The header is the fullest row of words before the first row of numbers, and as wide as most rows."""
    rows = _rows(lines, separator)
    # A cell in quotes may go on over several lines, and then no one of them is a row.
    whole = [row for row, line in zip(rows, lines, strict=True) if line.count('"') % 2 == 0]
    if len(whole) < len(rows):
        whole += csv.reader(lines, delimiter=separator)
    widths = Counter(len(row) for row in whole[::-1] if _is_data(row)) or Counter(
        map(len, filter(any, rows[::-1]))
    )
    if not widths or (width := widths.most_common(1)[0][0]) < 2:
        return None
    first_data = next(
        (index for index, row in enumerate(rows) if len(row) == width and _is_data(row)), len(rows)
    )
    read = {name.lower() for name in inputs}

    def may_head(row: list[str]) -> bool:
        """With few headings, all must be names that the load reads. Spaces may only be padding."""
        names = {identifier(cell.strip()).lower() for cell in row if cell.strip()}
        return _words(row) > width // 2 or (
            not separator.isspace() and bool(names) and names <= {*STANDARD, *read}
        )

    above = [index for index in range(first_data) if len(rows[index]) == width and may_head(rows[index])]
    if not above:
        return None
    # A comment is the header only if the rows below it hold no more than units.
    has_plain_header = any(
        not lines[index].startswith("#") and not any(known_unit(cell.strip(" ()[]")) for cell in rows[index])
        for index in above
    )

    def merit(index: int) -> tuple[int, bool, int, int]:
        row = rows[index]
        known = _known(row) + sum(identifier(cell).lower() in read for cell in row)
        return _words(row), not (has_plain_header and lines[index].startswith("#")), known, -index

    header = max(above, key=merit)
    return Layout(separator, rows[header], header + 1)


def _is_data(row: list[str]) -> bool:
    numbers = sum(bool(_NUMERIC.match(cell)) for cell in row)
    return numbers > 0 and 2 * numbers >= len(row) and not row[0].startswith("#")


def _words(row: list[str]) -> int:
    return sum(bool(cell.strip()) and not _NUMERIC.match(cell) for cell in row)


def _known(row: list[str]) -> int:
    return sum(identifier(cell).lower() in STANDARD for cell in row)


def _names(headings: list[str], inputs: set[str]) -> list[str]:
    """Standard names and `inputs` match in any case. A header like TIME or Time is lowered throughout."""
    names = [identifier(heading.strip()) for heading in headings]
    spelling = {name.lower(): name for name in (*STANDARD, *inputs)}
    respelt = [
        name if name in inputs or spelling.get(name.lower()) in names else spelling.get(name.lower(), name)
        for name in names
    ]
    styled = any(
        all(name == style(name) for name in names) for style in (str.upper, str.title, str.capitalize)
    )
    if respelt != names and styled:
        return [name if name in inputs else name.lower() for name in respelt]
    return respelt
