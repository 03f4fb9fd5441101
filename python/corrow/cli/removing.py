"""Commands that take runs, snapshots and tags away, and that show what is left."""

import json
from typing import TYPE_CHECKING

from corrow.cli.commands import Commands, Options, add_message, connect

if TYPE_CHECKING:
    from corrow.wire import Json


def register(commands: Commands) -> None:
    deleting = commands.add("delete", delete)
    deleting.add_argument("runs", nargs="*", type=int, metavar="RUN")
    deleting.add_argument("--all", action="store_true", help="the dataset, with all its snapshots")
    expiring = commands.add("expire", expire)
    expiring.add_argument(
        "--older-than", required=True, metavar="AGE", help='since it was superseded, such as "90 d"'
    )
    for parser in (deleting, expiring):
        parser.add_argument("--yes", action="store_true", help="do it; otherwise only show what would go")
        parser.add_argument("--json", action="store_true")
    untagging = commands.add("untag", untag)
    untagging.add_argument("name", metavar="NAME")
    for parser in (deleting, expiring, untagging):
        add_message(parser)
    commands.add("usage", usage).add_argument("--json", action="store_true")


def delete(options: Options) -> None:
    """Take runs out of the latest snapshot, or remove the dataset."""
    report = connect(options).delete(
        options.runs or None, all=options.all, yes=options.yes, message=options.message
    )
    if options.all:
        _show(options, report, f"The dataset, with {report['snapshots']:,} snapshots: {_bytes(report)}.")
    else:
        _show(options, report, f"{_bytes(report)}. Older snapshots keep that until `corrow expire`.")


def expire(options: Options) -> None:
    """Free what only older snapshots hold, but for those that a tag or a published result keeps."""
    report = connect(options).expire(options.older_than, yes=options.yes, message=options.message)
    lines = [f"{report['snapshots']:,} snapshots, which alone hold {_bytes(report)}."]
    lines += [f"What {holder} holds stays." for holder in report.get("held_by", [])]
    _show(options, report, "\n".join(lines))


def untag(options: Options) -> None:
    """Remove a tag, so that its snapshot can expire. Its name is never used again."""
    connect(options).untag(options.name, message=options.message)


def usage(options: Options) -> None:
    """Show how much the dataset takes, and how much of your quota is in use."""
    from corrow.display import size

    answer = connect(options).usage()
    if options.json:
        return print(json.dumps(answer, indent=2))
    print(f"{answer['versions']:,} versions of runs, with {_bytes(answer)}.")
    if answer["to_free"]:
        print(f"{answer['to_free']:,} more have expired, and are being freed.")
    if answer["quota"]:
        print(f"Your datasets take {size(answer['owned_bytes'])} of your quota of {size(answer['quota'])}.")


def _bytes(sizes: "Json") -> str:
    from corrow.display import size

    text = f"{size(sizes['index_bytes'])} of index and {size(sizes['raw_bytes'])} of raw records"
    if count := sizes["unmeasured"]:
        text += f", beside the records of {count:,} runs that were stored before 0.7.0, without their size"
    return text


def _show(options: Options, report: "Json", summary: str) -> None:
    from corrow.display import text_table

    if options.json:
        return print(json.dumps(report, indent=2))
    if report["runs"]:
        rows = ([run["run"], run["version"], run["rows"]] for run in report["runs"])
        print(f"{text_table(['run', 'version', 'events'], rows)}\n")
    print(summary)
    print("Done." if report["done"] else "Nothing was changed. To do it, add --yes.")
