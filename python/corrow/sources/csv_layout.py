"""Where a CSV file's table starts, what separates its cells, and what its columns are called."""

import csv
import re
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, replace
from itertools import pairwise

from corrow.errors import InputError
from corrow.sources.columns import STANDARD
from corrow.sources.source import identifier

_SEPARATORS = "\t;,| "
_NUMERIC = re.compile(r"\s*[-+]?([.,]?[0-9]|nan\s*$|inf\s*$)", re.IGNORECASE)


@dataclass(frozen=True)
class Layout:
    separator: str
    names: list[str]  # A column without a heading is `column_N`, or "" if it is pandas' index.
    lines_before_data: int
    blank: Sequence[str] = ()  # Those without a heading that start with no values either.
    aligned: bool = False  # Any number of spaces lies between cells, and may lie before the first.


def find_layout(lines: list[str], inputs: set[str]) -> Layout:
    """From the file's first lines. `inputs` are the names that the load's `set` reads."""
    if any("\0" in line for line in lines):
        raise InputError("it is not UTF-8 text: save it as CSV in UTF-8")
    layouts = [layout for separator in _SEPARATORS if (layout := _with_separator(lines, separator))]
    if aligned := _with_separator([_squeezed(line) for line in lines], " "):
        layouts.append(replace(aligned, aligned=True))
    if not layouts:
        raise InputError(
            "found no header: a row with a name for every column must stand above the numbers, "
            f"both separated by commas, semicolons, tabs, bars or spaces{_widths(lines)}"
        )
    layout = layouts[0]
    if layout.separator == " ":
        layout = max(layouts, key=lambda candidate: (_known(candidate.names), _words(candidate.names)))
    _refuse_table_above(layout, lines)
    return _with_unheaded(replace(layout, names=_names(layout.names, inputs)), lines)


def _rows(lines: list[str], separator: str) -> list[list[str]]:
    return [next(csv.reader([line], delimiter=separator), []) for line in lines]


def _refuse_table_above(layout: Layout, lines: list[str]) -> None:
    """Files with different columns that were joined. The first one's rows must not pass for titles."""
    titles = lines[: layout.lines_before_data - 1]
    rows = _rows([*map(_squeezed, titles)] if layout.aligned else titles, layout.separator)
    for above, row in pairwise(filter(any, rows)):
        shared = set(filter(None, above)) & set(layout.names)
        if 2 * len(shared) > len(above) == len(row) and _is_data(row):
            raise InputError(
                f"it has two tables, with the columns {', '.join(above)} and {', '.join(layout.names)}: "
                "save each in a file of its own"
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
    rows = _rows(lines[layout.lines_before_data :], layout.separator)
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


def _with_separator(lines: list[str], separator: str) -> Layout | None:
    """The header is the fullest row of words before the first row of numbers, and as wide as most rows."""
    rows = _rows(lines, separator)
    # A cell in quotes may go on over several lines, and then no one of them is a row.
    whole = [row for row, line in zip(rows, lines, strict=True) if line.count('"') % 2 == 0]
    if len(whole) < len(rows):
        whole += csv.reader(lines, delimiter=separator)
    widths = Counter(len(row) for row in whole if _is_data(row)) or Counter(map(len, filter(any, rows[::-1])))
    if not widths or (width := widths.most_common(1)[0][0]) < 2:
        return None
    first_data = next(
        (index for index, row in enumerate(rows) if len(row) == width and _is_data(row)), len(rows)
    )
    above = [
        index for index in range(first_data) if len(rows[index]) == width and _words(rows[index]) > width // 2
    ]
    if not above:
        return None
    header = max(above, key=lambda index: (_words(rows[index]), _known(rows[index]), -index))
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
