"""The command that lists a detector's silences, for a person to decide."""

import sys
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, Any

from corrow.atomic import replacing
from corrow.cli.commands import Commands, Options, comma_list, connect, instant, local_file
from corrow.errors import InputError

if TYPE_CHECKING:
    from corrow.snapshot import Snapshot

_TAKEN_OUT = "; taken out by --off"


def register(commands: Commands) -> None:
    parser = commands.group("quality", "Declare when the detector was live.").add("scan", scan)
    parser.add_argument(
        "--longest-gap", metavar="TIME", help='the longest that a live part goes without an event, as "2 s"'
    )
    parser.add_argument(
        "--parts",
        action="extend",
        type=comma_list,
        metavar="A,B",
        help="the integer columns that name the detector's parts (default: it is one part)",
    )
    parser.add_argument("--quality", metavar="OLD", help="keep this file's entries, and add what is new")
    parser.add_argument(
        "--off", action="store_true", help="declare every silence off, and leave none undecided"
    )
    parser.add_argument("--runs", action="extend", type=comma_list, metavar="A,B-C", help="scan these runs")
    parser.add_argument(
        "--times", action="append", nargs=2, type=instant, metavar=("START", "END"), help="scan these times"
    )
    parser.add_argument("--snapshot", metavar="S", help="an id or a tag (default: the latest)")
    parser.add_argument("-o", "--output", metavar="FILE", required=True, help="a .toml or .json file")


def scan(options: Options) -> None:
    """Write each gap in the events that is over a limit into a quality file, as [[undecided]]."""
    from corrow import lineage, quality

    options.quality = options.quality and local_file(options, options.quality, "quality")
    old = quality.prepared(options.quality)[0] if options.quality else {}
    made = old | ({} if options.longest_gap is None else {"longest_gap": options.longest_gap})
    if "longest_gap" not in made:
        raise InputError('give the longest that a live part goes without an event, as --longest-gap "2 s"')
    is_in_place = options.quality and Path(options.quality).resolve() == Path(options.output).resolve()
    if not is_in_place:
        _refuse_to_lose_decisions(Path(options.output))
    snapshot = connect(options).snapshot(options.snapshot)
    scope = {"runs": options.runs, "times": options.times}
    if options.parts:
        made["parts"] = _parts(snapshot, old.get("parts", {}), options.parts, scope)

    undecided = made.pop("undecided", [])
    silences = snapshot.silences(quality=made | {"quiet": made.get("quiet", []) + undecided}, **scope)
    found = [_entry(row, _TAKEN_OUT * options.off) for row in silences.to_pylist()]
    name = "off" if options.off else "undecided"
    made[name] = made.get(name, []) + undecided + found
    text = _text(made, {name: found}, options)
    if is_in_place and _comments(Path(options.output).read_text("utf-8-sig")) - _comments(text):
        raise InputError(f"this would rewrite {options.output} without its comments: give -o another name")
    with replacing(options.output) as draft:
        draft.write_text(text, encoding="utf-8")
        lineage.note_sources(options.output, [snapshot.db.dataset, *lineage.sources_of(options.quality)])
    print(f"new silences in {options.output}, as [[{name}]]: {len(found):,}", file=sys.stderr)
    if name == "undecided" and made[name]:
        print("rename each [[undecided]] to [[off]], or to [[quiet]] if it was live", file=sys.stderr)


def _refuse_to_lose_decisions(path: Path) -> None:
    from corrow import quality

    there = quality.prepared(path)[0] if path.is_file() and path.stat().st_size else {}
    if there.get("quiet") or not all(
        str(each.get("why")).endswith(_TAKEN_OUT) for each in there.get("off", ())
    ):
        raise InputError(
            f"{path} holds decisions: add --quality {path} to keep them, or give -o another name"
        )


def _parts(
    snapshot: "Snapshot", listed: Any, columns: list[str], scope: dict[str, Any]
) -> dict[str, list[int]]:
    """The values that are listed already, and those that the events have."""
    from corrow.query import Query

    if not isinstance(listed, dict):
        raise InputError("parts must list each column's values, as in parts = { module = [1, 2, 3, 4] }")
    known = {name: values if isinstance(values, list) else [values] for name, values in listed.items()}
    asked = {"longest_gap": 2**60, "parts": {name: [0] for name in [*known, *columns]}}
    seen = Query(snapshot.db, snapshot.id, scope | {"quality": asked}, "silences").finish()["parts_seen"]
    if not all(seen.get(name) or known.get(name) for name in columns):
        raise InputError("no event is in scope, so --parts finds no part")
    return known | {name: list(dict.fromkeys(known.get(name, []) + sorted(seen[name]))) for name in columns}


def _entry(row: dict[str, int], remark: str) -> dict[str, Any]:
    from corrow.times import SECOND, iso

    start, end = row.pop("start"), row.pop("end")
    return {
        "times": [iso(start), iso(end)],
        **row,
        "why": f"no event for {(end - start) / SECOND:.6g} s{remark}",
    }


def _text(made: dict[str, Any], added: dict[str, Any], options: Options) -> str:
    """OLD stays as it was written, if adding entries at its end says the same."""
    from corrow.quality import is_json
    from corrow.quality_text import as_json, as_toml
    from corrow.text_files import parse_toml, read_text

    if is_json(options.output):
        return as_json(made)
    with suppress(InputError):
        longer = read_text(options.quality).rstrip("\n") + "\n" + as_toml(added) if options.quality else ""
        if parse_toml(longer, "") == {key: value for key, value in made.items() if value != []}:
            return longer
    return as_toml(made)


def _comments(text: str) -> set[str]:
    """And whatever else follows a `#`."""
    return {line.partition("#")[2].strip() for line in text.splitlines()} - {""}
