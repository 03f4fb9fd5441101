"""Commands that write runs, and that list what there is."""

import argparse
import json
import math
import sys
from collections.abc import Callable
from typing import Any

from corrow.cli.commands import Commands, Options, add_message, comma_list, connect, instant
from corrow.errors import InputError

_OF_UPLOADS = ("set", "columns", "skip", "decimal", "standard_units", "message")


def register(commands: Commands) -> None:
    for name, handler in (("load", load), ("reprocess", reprocess)):
        parser = commands.add(name, handler)
        _add_reading(parser)
        parser.add_argument(
            "--dry-run", action="store_true", help="show columns, ranges and units; save nothing"
        )
        parser.add_argument(
            "--live",
            action="append",
            nargs=2,
            type=instant,
            metavar=("START", "END"),
            help="when the detector was on",
        )
        parser.add_argument("--future", action="store_true", help="times in the future are meant")
        parser.add_argument(
            "--time-step", metavar="DURATION", help="accept times from floats that step by this much"
        )
        _add_key(parser)
        if handler is reprocess:
            _add_consent(parser)

    parser = commands.add("add-columns", add_columns)
    _add_reading(parser)
    parser.add_argument(
        "--of", required=True, metavar="DATASET[@SNAPSHOT]", help="whose events get the columns"
    )
    parser.add_argument("--replace", action="store_true", help="values may change")

    parser = commands.add("revert", revert)
    add_message(parser)
    parser.add_argument("run", type=int)
    parser.add_argument("version", type=int)

    parser = commands.add("vouch", vouch)
    parser.add_argument("runs", nargs="+", type=int, metavar="RUN")
    parser.add_argument("--since", type=int, metavar="VERSION", help="no number has changed its event since")
    _add_key(parser)

    parser = commands.add("trim", trim)
    add_message(parser)
    parser.add_argument("run", type=int)
    parser.add_argument("until", type=instant, metavar="TIME", help="ISO 8601, or nanoseconds")

    parser = commands.add("snapshot", snapshot)
    add_message(parser)
    parser.add_argument("--snapshot", metavar="S", help="an id or a tag (default: the latest)")
    parser.add_argument("--tag", metavar="NAME", help="name it, and keep it from expiring")
    parser.add_argument("--json", action="store_true")

    parser = commands.add("runs", runs)
    parser.add_argument("--snapshot", metavar="S", help="an id or a tag (default: the latest)")
    parser.add_argument("--lost", action="store_true", help="those that a write-off hit, and what they lost")
    parser.add_argument("--json", action="store_true")

    commands.add("tags", tags)


def _add_reading(parser: argparse.ArgumentParser) -> None:
    add_message(parser)
    parser.add_argument("files", nargs="+", metavar="FILE[:TREE]", help="Parquet, Arrow, ROOT, HDF5 or CSV")
    parser.add_argument(
        "--set",
        action="append",
        default=[],
        metavar="'NAME = EXPRESSION'",
        help="derive a column; repeatable",
    )
    parser.add_argument("--columns", action="extend", type=comma_list, metavar="A,B", help="read only these")
    parser.add_argument(
        "--skip", action="extend", type=comma_list, default=[], metavar="A,B", help="leave these out"
    )
    parser.add_argument("--decimal", choices=[".", ","], metavar="MARK", help="a CSV file's decimal mark")
    parser.add_argument(
        "--standard-units",
        action="store_true",
        help="bare numbers are in ns, MeV and mm, whatever a comment or attribute says",
    )


def _add_key(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--key",
        action="extend",
        type=lambda text: comma_list(text) if text else [],
        metavar="A,B",
        help="the columns that tell events of one time apart",
    )


def _add_consent(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--drop-columns",
        action="extend",
        type=comma_list,
        default=[],
        metavar="A,B",
        help="runs may lose these",
    )
    parser.add_argument("--drop-events", action="store_true", help="runs may lose over half of their events")
    parser.add_argument(
        "--trust-numbers", action="store_true", help="events keep their records by number alone"
    )


def load(options: Options) -> None:
    """Save whole runs from files."""
    _write(connect(options).load, options)


def reprocess(options: Options) -> None:
    """Swap in new versions of runs."""
    _write(connect(options).reprocess, options, "drop_columns", "drop_events", "trust_numbers")


def add_columns(options: Options) -> None:
    """Add columns of your own to another dataset's events."""
    chosen = {key: getattr(options, key) for key in ("of", "replace", *_OF_UPLOADS)}
    _print_written(connect(options).add_columns(options.files, **chosen))


def revert(options: Options) -> None:
    """Make an earlier version of a run the current one."""
    print(connect(options).revert(options.run, options.version, message=options.message).id)


def vouch(options: Options) -> None:
    """Say that versions of runs number their events alike."""
    from corrow.loading import owning_up

    db = connect(options)
    for done, run in enumerate(options.runs):
        with owning_up(options.runs[:done], " had been vouched for"):
            others = ", ".join(map(str, db.vouch(run, since=options.since, key=options.key)))
        print(f"run {run}: " + (f"still numbered otherwise: version {others}" if others else "one numbering"))


def trim(options: Options) -> None:
    """End a run at an earlier time, as a new version."""
    print(connect(options).trim(options.run, options.until, message=options.message).id)


def snapshot(options: Options) -> None:
    """Print the latest snapshot's id."""
    found = connect(options).snapshot(options.snapshot)
    if options.tag is not None:
        found.tag(options.tag, message=options.message)
    print(
        json.dumps({"id": found.id, "watermark": found.watermark, "runs": found.runs})
        if options.json
        else found.id
    )


def runs(options: Options) -> None:
    """List the runs of a snapshot."""
    from corrow import times
    from corrow.display import text_table

    found = connect(options).snapshot(options.snapshot)
    if options.lost:
        losses = list(found.losses())
        table = text_table(["run", "events lost", "records lost"], (list(run.values()) for run in losses))
        print(json.dumps(losses, indent=2) if options.json else table)
        return
    described = found.describe_runs()
    rows = [
        [
            *(run[key] for key in ("run", "version", "rows")),
            *("" if run[key] is None else times.iso(run[key]) for key in ("start", "end")),
            sum(end - start for start, end in run["recorded"]) / times.SECOND,
            "live" if run["live"] else "",
        ]
        for run in described
    ]
    headings = ["run", "version", "events", "start", "end", "recorded [s]", ""]
    print(json.dumps(described, indent=2) if options.json else text_table(headings, rows))


def tags(options: Options) -> None:
    """List the tags and their snapshots."""
    from corrow.display import text_table

    print(text_table(["tag", "snapshot"], sorted(connect(options).tags().items())))


def _write(write: Callable[..., Any], options: Options, *more: str) -> None:
    from corrow.display import text_table

    chosen = {
        key: getattr(options, key)
        for key in ("live", "future", "time_step", "key", "dry_run", *_OF_UPLOADS, *more)
    }
    answer = write(options.files, **chosen)
    if options.dry_run:
        print(
            text_table(["column", "type", "unit", "min", "max", "NaNs"], map(_column_row, answer["columns"]))
        )
        rows = ([run["run"], run["rows"], _changes(run)] for run in answer["runs"])
        print(f"\n{text_table(['run', 'events', 'change'], rows)}")
        print("\nNothing was saved.")
        if refusals := [run["refusal"] for run in answer["runs"] if "refusal" in run]:
            raise InputError(refusals[0])
        return
    _print_written(answer)


def _print_written(answer: Any) -> None:
    for run in answer.written:
        outcome = "saved as" if run["changed"] else "already saved as"
        print(f"run {run['run']}: {run['rows']:,} events {outcome} version {run['version']}", file=sys.stderr)
    print(answer.id)


def _changes(run: dict[str, Any]) -> str:
    if "changes" not in run:
        return "new" if run["changed"] else "none"
    changes = run["changes"]
    parts = [f"replaces {changes['rows_before']:,} events"]
    for verb, key in (("adds", "added_columns"), ("drops", "dropped_columns")):
        if changes[key]:
            parts.append(f"{verb} {', '.join(changes[key])}")
    parts += [f"{name} from {old} to {new}" for name, (old, new) in changes["retyped_columns"].items()]
    for what, key in (("change their time", "moved_events"), ("get no record", "unknown_events")):
        if changes.get(key):
            parts.append(f"{changes[key]:,} {what}")
    return "; ".join([*parts, *(["starts a new numbering"] if changes.get("renumbered") else [])])


def _column_row(column: dict[str, Any]) -> list[Any]:
    from corrow import times

    limits = [column.get("min"), column.get("max")]
    if limits.count(None) == 1:  # JSON has no infinity.
        limits = [-math.inf, limits[1]] if limits[0] is None else [limits[0], math.inf]
    if column["name"] == "time":
        limits = [limit if limit is None else times.iso(limit) for limit in limits]
    return [column["name"], column["type"], column.get("unit") or "", *limits, column.get("nans")]
