"""Commands that take a dataset to another cluster, by way of plain files."""

import sys
from typing import Any

from corrow.cli.commands import Commands, Options, connect, part_of


def register(commands: Commands) -> None:
    for name, handler in ("export", export), ("import", import_from):
        parser = commands.add(name, handler)
        parser.add_argument("folder", metavar="FOLDER", help="or a URL")
        parser.add_argument("--part", type=part_of, metavar="K/N", help="one job's share, counted from 0")
    parser.add_argument("--name", metavar="NAME", help="which of the folder's datasets")


def export(options: Options) -> None:
    """Add what is new of the latest and tagged snapshots to a folder, as Parquet files with a manifest."""
    _tell("wrote", connect(options).export(options.folder, part=options.part))


def import_from(options: Options) -> None:
    """Load what is new of an export, with its tags."""
    _tell("read", connect(options).import_from(options.folder, part=options.part, name=options.name))


def _tell(verb: str, report: dict[str, Any]) -> None:
    from corrow.display import size

    state = "complete" if report["complete"] else "waiting for the other parts"
    print(f"{verb} {report['files']:,} files, {size(report['bytes'])}; {state}", file=sys.stderr)
