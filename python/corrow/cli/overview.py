"""Commands that show what there is, and how it came about."""

import json
import time
from collections.abc import Iterable
from itertools import groupby
from typing import Any

from corrow.cli.commands import Commands, Options, connect, instant

_MOST_RANGES = 5


def register(commands: Commands) -> None:
    for name, handler in ("datasets", datasets), ("log", log):
        commands.add(name, handler).add_argument("--json", action="store_true")
    parser = commands.add("requests", requests)
    parser.add_argument("--user", metavar="U", help="default: all whose requests you may see")
    parser.add_argument("--since", metavar="T", help='a time, or how long ago, as "2 h"')
    parser.add_argument("--json", action="store_true")
    parser = commands.add("describe", describe)
    parser.add_argument("--snapshot", metavar="S", help="an id or a tag (default: the latest)")
    parser.add_argument("--json", action="store_true")


def datasets(options: Options) -> None:
    """List the datasets, with their runs, entries, times and bytes."""
    from corrow.display import size

    shown = {
        "name": str,
        "runs": int,
        "entries": int,
        "start": to_the_second,
        "end": to_the_second,
        "bytes": size,
        "of": str,
    }
    show(options, connect(options).datasets(), shown)


def describe(options: Options) -> None:
    """List the columns of a snapshot, with their types and ranges, and the runs that lack them."""
    columns = connect(options).snapshot(options.snapshot).describe()
    for column in () if options.json else columns:
        if column["name"] == "time":
            column |= {end: to_the_second(column[end]) for end in ("min", "max")}
    ends = dict.fromkeys(["min", "max"], lambda value: value)
    show(options, columns, {"name": str, "type": str, **ends, "missing_in": _ranges})


def log(options: Options) -> None:
    """List each change and tag of the dataset: who made it, when and why."""
    shown = {"time": to_the_second, "user": str, "action": str, "runs": _ranges, "snapshot": str}
    show(options, connect(options).log(), shown | {"tag": str, "message": str})


def requests(options: Options) -> None:
    """List finished searches, fetches and administrators' actions: whose, how they ended, what they cost."""
    from corrow.display import request_text, size, text_table

    entries = connect(options).requests(options.user, options.since and _moment(options.since))
    headings = ["time", "user", "dataset", "outcome", "seconds", "CPU [s]", "sent", "slowest node", "request"]
    rows = (
        [
            to_the_second(entry["time"]),
            *(entry[key] for key in ("user", "dataset", "outcome")),
            *(f"{entry[key]:7.3f}" for key in ("seconds", "cpu_seconds")),
            size(entry["bytes"]),
            entry["slowest_node"],
            request_text(entry["operation"], entry["request"]),
        ]
        for entry in entries
    )
    print(json.dumps(entries, indent=2) if options.json else text_table(headings, rows))


def _moment(text: str) -> int | str:
    """Only a duration ends in a small letter."""
    from corrow.times import duration

    return time.time_ns() - duration(text, "--since") if text[-1:].islower() else instant(text)


def show(options: Options, rows: list[dict[str, Any]], shown: dict[str, Any]) -> None:
    """`shown` has the function that makes each key's cell."""
    from corrow.display import text_table

    cells = ([None if row[key] is None else cell(row[key]) for key, cell in shown.items()] for row in rows)
    print(json.dumps(rows, indent=2) if options.json else text_table([*shown], cells))


def to_the_second(nanos: int) -> str:
    from corrow.times import iso

    return iso(nanos).partition(".")[0] + "Z"


def _ranges(runs: Iterable[int]) -> str:
    spans = [
        [run for _, run in some] for _, some in groupby(enumerate(sorted(runs)), lambda at: at[1] - at[0])
    ]
    texts = [f"{span[0]}-{span[-1]}" if len(span) > 1 else str(span[0]) for span in spans]
    return ",".join(texts[:_MOST_RANGES]) + ",..." * (len(texts) > _MOST_RANGES)
