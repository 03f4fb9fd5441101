"""Tables for people to read, in a terminal or a notebook."""

import html
import json
from collections.abc import Container, Iterable, Sequence
from typing import Any

import pyarrow as pa

from corrow import times
from corrow.origin import Origin

SHOWN_ROWS = 20
_SHOWN_LETTERS = 150  # Of a request.
# The columns of a result that are shown, and their headings.
_SUMMARY = {
    "prompt_time": "prompt time",
    "prompt_run": "run",
    "prompt_event": "event",
    "prompt_energy": "energy [MeV]",
    "delayed_event": "delayed event",
    "delayed_energy": "energy [MeV]",
    "dt": "dt [ns]",
    "distance": "distance [mm]",
}


def text_table(headings: Sequence[str], rows: Iterable[Sequence[Any]]) -> str:
    """Numbers are aligned right, and text left."""
    rows = list(rows)
    cells = [list(headings), *([_cell(value) for value in row] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*cells, strict=True)]
    sides = [
        ">" if any(type(row[index]) in (int, float) for row in rows) else "<" for index in range(len(widths))
    ]
    return "\n".join(
        "  ".join(
            f"{cell:{side}{width}}" for cell, side, width in zip(line, sides, widths, strict=True)
        ).rstrip()
        for line in cells
    )


def summary_cells(table: pa.Table, labels: Container[str] = ()) -> tuple[list[str], list[list[Any]]]:
    """Headings and rows, with live times in seconds and moments in ISO 8601. `labels` are shown as given."""
    headings, columns = [], []
    for name, values in table.to_pydict().items():
        if name in labels:
            values = list(map(str, values))
        elif name in ("start", "end"):
            values = list(map(times.iso, values))
        elif (
            name in ("rate", "error", "low", "high") and "rate" in table.column_names and "rate" not in labels
        ):
            name = f"{name} [Hz]"
        elif name in ("recorded", "live", "error"):
            name, values = f"{name} [s]", [value / times.SECOND for value in values]
        headings.append(name)
        columns.append(values)
    return headings, [list(row) for row in zip(*columns, strict=True)]


def size(count: float) -> str:
    for unit in ("B", "kB", "MB", "GB", "TB"):
        if count < 999.5:
            return f"{count:.3g} {unit}"
        count /= 1000
    return f"{count:.3g} PB"


def request_text(operation: str, request: dict[str, Any]) -> str:
    """On one line. Of a search, its output and its keys."""
    if isinstance(request.get("search"), dict):
        operation, request = f"search ({request.get('output', 'rows')})", request["search"]
    text = " ".join([operation, *(f"{key}={json.dumps(value)}" for key, value in request.items())])
    return text if len(text) <= _SHOWN_LETTERS else text[:_SHOWN_LETTERS] + "..."


def caption(table: pa.Table, origin: Origin) -> str:
    noun = "pair" if "delayed" in origin.members else "event"
    chosen = f" ({', '.join(origin.steps)})" if origin.steps else ""
    return f"{len(table):,} {noun}{'' if len(table) == 1 else 's'} in snapshot {origin.snapshot}{chosen}"


def result_text(table: pa.Table, origin: Origin) -> str:
    lines = [text_table(*_summary(table, origin))] if len(table) else []
    return "\n".join([*lines, *(["..."] if len(table) > SHOWN_ROWS else []), caption(table, origin)])


def result_html(table: pa.Table, origin: Origin) -> str:
    headings, rows = _summary(table, origin)
    lines = [f"<table><caption>{html.escape(caption(table, origin))}</caption>"]
    for tag, row in [("th", headings), *(("td", row) for row in rows)]:
        lines.append(
            "".join(["<tr>", *(f"<{tag}>{html.escape(_cell(value))}</{tag}>" for value in row), "</tr>"])
        )
    if len(table) > SHOWN_ROWS:
        lines.append(f'<tr><td colspan="{len(headings)}">...</td></tr>')
    return "\n".join([*lines, "</table>"])


def _summary(table: pa.Table, origin: Origin) -> tuple[list[str], list[list[Any]]]:
    all_names = table.column_names
    near = [
        name for name in all_names if name not in _SUMMARY and not name.startswith(("prompt_", "delayed_"))
    ]
    names = [name for name in _SUMMARY if name in all_names] + near
    if "columns" in origin.search:
        names = [name for name in all_names if not name.endswith("_address")] or all_names
    rows = table.select(names).slice(0, SHOWN_ROWS).to_pylist()
    shown = [
        [times.iso(value) if name == "prompt_time" else value for name, value in row.items()] for row in rows
    ]
    return names if "columns" in origin.search else [_SUMMARY.get(name) or name for name in names], shown


def _cell(value: Any) -> str:
    if isinstance(value, float):
        return f"{value:.3f}" if value == 0 or 0.01 <= abs(value) < 1e9 else f"{value:.3e}"
    # Names come from other users, and must not drive the terminal.
    return "-" if value is None else "".join(letter if letter.isprintable() else "?" for letter in str(value))
