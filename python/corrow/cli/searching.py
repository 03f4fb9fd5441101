"""Commands that search, and that work on saved results."""

import argparse
import json
import re
import signal
import sys
from collections.abc import Iterator, Mapping
from contextlib import ExitStack, contextmanager
from math import isfinite
from pathlib import Path
from typing import TYPE_CHECKING, Any

from corrow.cli.commands import (
    Commands,
    Options,
    comma_list,
    connect,
    import_arrow_without_numpy,
    instant,
    local_file,
    part_of,
)
from corrow.digits import read_number
from corrow.errors import InputError
from corrow.named_files import SCHEME, is_url

if TYPE_CHECKING:
    from corrow.snapshot import Snapshot

_HOW_TO_NAME_EVENTS = "name each event as RUN:EVENT, such as 4100:17, or give one file that lists them"


class _Once(argparse.Action):
    """For an option whose second use could be meant to add to the first."""

    def __call__(self, parser: argparse.ArgumentParser, options: Options, value: Any, _: Any = None) -> None:
        if getattr(options, self.dest) not in (None, value):
            raise argparse.ArgumentError(self, "give it only once")
        setattr(options, self.dest, value)


def register(commands: Commands) -> None:
    parser = commands.add("search", search)
    _add_search(parser)
    answers = _add_answers(parser)
    answers.add_argument("--explain", action="store_true", help="print how the search would run")

    parser = commands.add("sweep", sweep)
    _add_search(parser)
    _add_answers(parser)
    parser.add_argument(
        "--vary",
        action="append",
        type=_named,
        metavar="NAME=VALUES",
        help="what to put for {NAME} in the search, as A,B,C or FROM:STEP:COUNT; repeat it for a grid",
    )

    parser = commands.add("compare", compare)
    _add_search(parser)
    parser.add_argument(
        "before",
        metavar="OLD",
        nargs="?",
        help="a snapshot's id or tag, left out for a saved result's own; or a second saved result",
    )
    parser.add_argument("after", metavar="NEW", nargs="?", help="default: the latest")
    parser.add_argument(
        "-o", "--output", metavar="FILE", help="save the pairs that differ, with a column `change`"
    )
    parser.add_argument("--trust-numbers", action="store_true", help="match pairs across a renumbering too")

    parser = commands.add("why", why)
    _add_search(parser)
    parser.add_argument(
        "events", metavar="EVENT", nargs="+", help="RUN:EVENT; or one file of runs and events"
    )
    parser.add_argument(
        "--snapshot", metavar="S", help="an id or a tag (default: a saved result's own, or the latest)"
    )
    parser.add_argument("-o", "--output", metavar="FILE", help="save the table")

    parser = commands.add("watch", watch)
    _add_search(parser)
    parser.add_argument(
        "--since", type=instant, metavar="TIME", help="where to start or resume (default: now)"
    )

    parser = commands.add("fetch", fetch)
    parser.add_argument(
        "names",
        metavar="FILE",
        nargs="*",
        help="a saved result; RUN:EVENT ...; or with --snapshot, any file of runs and events",
    )
    parser.add_argument(
        "--snapshot",
        metavar="S",
        help="an id or a tag (default: a saved result's own, or for RUN:EVENT the latest)",
    )
    parser.add_argument(
        "--around",
        nargs="+",
        metavar="TIME",
        help='also every event this near a member, as "1 ms"; or from one time to another, as "-1 ms" "5 ms"',
    )
    parser.add_argument(
        "--part",
        type=part_of,
        metavar="K/N",
        help="one job's share of N, counted from 0; no record is in two",
    )
    parser.add_argument(
        "--trust-numbers",
        action="store_true",
        help="go by `run` and `event`, even if they seem to be others'",
    )
    parser.add_argument(
        "-o", "--output", metavar="FILE", required=True, help="a .parquet, .root or .arrow file"
    )

    parser = commands.add("plot", plot)
    parser.add_argument("result", metavar="RESULT", help="a file that `corrow search -o` wrote")
    parser.add_argument(
        "-o", "--output", metavar="FILE", help="a .png, .pdf or .svg file (default: RESULT.png)"
    )


def search(options: Options) -> None:
    """Find the pairs that a search file describes, or repeat a saved result's search."""
    if options.output and options.explain:
        raise InputError(
            "-o saves pairs, a cut flow, live time, rates or a histogram, so it does not go with --explain"
        )
    summary, given = _read_options(options)
    is_in_place = options.output and _is_same_file(options.file, options.output)
    if is_in_place and (summary or not _can_be_made_again(options)):
        _refuse_to_overwrite(options.file, options.output)
    if not options.output:
        _import_arrow(options)
    arguments, own_snapshot = _read_search(options, summary, given)
    snapshot = connect(options).snapshot(own_snapshot if options.snapshot is None else options.snapshot)
    if options.output:
        rows = snapshot.save(options.output, summary or "rows", **arguments)
        print(f"{rows:,} rows from snapshot {snapshot.id} are in {options.output}", file=sys.stderr)
        if options.count:
            print(rows)
    else:
        print(snapshot.count(**arguments) if options.count else _answer(snapshot, arguments, options))
        if options.count or summary:
            print(f"from snapshot {snapshot.id}", file=sys.stderr)


def sweep(options: Options) -> None:
    """Run a search with each of many values, and show or save all the answers in one table."""
    summary, given = _read_options(options)
    if options.output:
        _refuse_to_overwrite(options.file, options.output)
    else:
        _import_arrow(options)
    from corrow.display import summary_cells, text_table
    from corrow.placeholders import is_in_a_name

    arguments, own_snapshot = _read_search(options, summary, given)
    if options.vary:
        own = arguments.get("sweep") or {}
        if not isinstance(own, dict):
            raise InputError(f"{options.file} lists its searches under [[sweep]], which --vary would replace")
        varied = {name: _values(text, is_in_a_name(name, arguments)) for name, text in options.vary}
        if len(varied) < len(options.vary):
            raise InputError("--vary has one name twice: give all its values at once, as A,B,C")
        arguments["sweep"] = own | varied
    if not arguments.get("sweep"):
        raise InputError(f"{options.file} has no [sweep]: add one, or give --vary")
    snapshot = connect(options).snapshot(own_snapshot if options.snapshot is None else options.snapshot)
    if options.output:
        rows = snapshot.save(options.output, summary or "count", **arguments)
        print(f"{rows:,} rows from snapshot {snapshot.id} are in {options.output}", file=sys.stderr)
    else:
        table = snapshot.sweep_table(arguments, summary or "count")
        print(text_table(*summary_cells(table, labels=arguments["sweep"])))


def compare(options: Options) -> None:
    """Show the pairs that a search gains, loses and changes between two snapshots, or two results."""
    from corrow.saved import is_saved_result

    options.before = options.before and local_file(options, options.before, "result")
    if options.before is not None and is_saved_result(options.before) and Path(options.before).is_file():
        options.file = local_file(options, options.file, "result")
        return _compare_results(options)
    arguments, own_snapshot = _read_search(options)
    if own_snapshot is None and options.before is None:
        raise InputError(f"name the snapshot to start from, as in `corrow compare {options.file} OLD`")
    if options.output:
        _refuse_to_overwrite(options.file, options.output)
    db = connect(options)
    snapshots = [db.snapshot(name) for name in (options.before, options.after) if name is not None]
    if own_snapshot is not None and len(snapshots) < 2:
        snapshots = [db.snapshot(own_snapshot), *(each for each in snapshots if each.id != own_snapshot)]
    later: Snapshot | str = snapshots[1] if len(snapshots) == 2 else "latest"
    comparison = snapshots[0].compare(later, trust_numbers=options.trust_numbers, **arguments)
    if options.output:
        comparison.save(options.output)
    print(comparison.heading, file=sys.stderr)
    print(comparison.counts)


def _compare_results(options: Options) -> None:
    from collections import Counter

    from corrow.database import read_result
    from corrow.display import text_table
    from corrow.saved import read_origin

    if options.after is not None or _with_options({}, options, {}):
        raise InputError("two saved results are compared as they are: leave out what follows them")
    results = []
    for file in (options.file, options.before):
        if options.output:
            _refuse_to_overwrite(file, options.output)
        own = Options(**vars(options) | {"dataset": options.dataset or read_origin(file).dataset})
        results.append(read_result(file, connect(own)))
    comparison = results[0].compare(results[1], trust_numbers=options.trust_numbers)
    if options.output:
        comparison.save(options.output)
    print(comparison.counts)
    reasons = [
        [file, count, row[0], row[1] or ""]
        for file, pairs in [(options.file, comparison.lost), (options.before, comparison.gained)]
        for row, count in Counter(
            zip(*pairs.select(["step", "clause"]).to_pydict().values(), strict=True)
        ).most_common()
    ]
    if reasons:
        print(text_table(["only in", "pairs", "the other's step", "clause"], reasons))


def why(options: Options) -> None:
    """Show what drops each of some events from a search."""
    from corrow.display import text_table
    from corrow.saved import file_of, save_table

    events = _events_or_file(options.events)
    if isinstance(events, str) and not (is_url(events) or file_of(events).is_file()):
        raise InputError(_HOW_TO_NAME_EVENTS)
    for file in (options.file, options.events[0]) if options.output else ():
        _refuse_to_overwrite(file, options.output)
    arguments, own_snapshot = _read_search(options)
    snapshot = connect(options).snapshot(own_snapshot if options.snapshot is None else options.snapshot)
    events = local_file(options, events, "result", "table") if isinstance(events, str) else events
    table = snapshot.why(events, **arguments)
    if options.output:
        return save_table(options.output, table, snapshot.origin_of(arguments, "why", events))
    rows = [["" if cell is None else cell for cell in row.values()] for row in table.to_pylist()]
    print(text_table(table.column_names, rows))


def watch(options: Options) -> None:
    """Print each pair of the live run once it is final, as a line of JSON."""
    arguments, own_snapshot = _read_search(options)
    if own_snapshot is not None and arguments.get("friends") and not options.friends:
        # Like its own snapshot, those of a result's friends have no new events.
        arguments["friends"] = [name.partition("@")[0] for name in arguments["friends"]]
    results = connect(options).watch(options.since, **arguments)
    printed_until = results.since
    try:
        print(f"watching from {printed_until}", file=sys.stderr, flush=True)
        for result in results:
            with _finishing():  # Or resuming would repeat some of them.
                for row in result.table.to_pylist():
                    finite = {
                        key: None if isinstance(value, float) and not isfinite(value) else value
                        for key, value in row.items()
                    }
                    print(json.dumps(finite, default=bytes.hex))
                sys.stdout.flush()
                printed_until = results.since
    finally:
        print(f"to resume, give --since {printed_until.to_text()}", file=sys.stderr)


@contextmanager
def _finishing() -> Iterator[None]:
    """One interrupt waits for the end of the block. A second does not."""
    is_interrupted = False

    def hold(*_: object) -> None:
        nonlocal is_interrupted
        if is_interrupted:
            raise KeyboardInterrupt
        is_interrupted = True

    with ExitStack() as handlers:
        for number in signal.SIGINT, signal.SIGTERM:
            if signal.getsignal(number) is signal.default_int_handler:
                handlers.callback(signal.signal, number, signal.signal(number, hold))
        yield
    if is_interrupted:
        raise KeyboardInterrupt


def fetch(options: Options) -> None:
    """Save the raw records of some events, or of a file's. Run it again to resume."""
    from corrow.database import read_result
    from corrow.saved import names_its_origin, read_origin

    names, around = _names_and_around(options)
    if not isinstance(file := _events_or_file(names), str):
        snapshot = connect(options).snapshot(options.snapshot)
        events = {"run": [run for run, _ in file], "event": [event for _, event in file]}
        records = snapshot.save_records(options.output, events, around, part=options.part, trust_numbers=True)
        return print(
            f"{records:,} records from snapshot {snapshot.id} are in {options.output}", file=sys.stderr
        )
    file = local_file(options, file, "result", "table")
    _refuse_a_search(file)
    _refuse_to_overwrite(file, options.output)
    if is_result := Path(file).is_file() and names_its_origin(file):
        options.dataset = options.dataset or read_origin(file).dataset
    if options.snapshot is not None:
        snapshot = connect(options).snapshot(options.snapshot)
        records = snapshot.save_records(
            options.output, file, around, part=options.part, trust_numbers=options.trust_numbers
        )
    elif is_result:
        result = read_result(file, connect(options))
        records = (result.part(*options.part) if options.part else result).save_records(
            options.output, around
        )
    elif Path(file).is_file() or Path(file.rpartition(":")[0]).is_file():
        raise InputError(
            f"{file} is not a result that Corrow saved, so name its events' snapshot with --snapshot"
        )
    else:
        raise InputError(f"there is no file {file}")
    print(f"{records:,} records are in {options.output}", file=sys.stderr)


def plot(options: Options) -> None:
    """Draw a saved result's energies, dt and distance."""
    from corrow.database import read_result

    _refuse_a_search(options.result)
    file = local_file(options, options.result, "result")
    output = options.output or Path(Path(file).name if is_url(options.result) else file).with_suffix(".png")
    read_result(file).plot(output)
    print(f"the plot is in {output}", file=sys.stderr)


def _add_search(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "file", metavar="FILE", help="a search in TOML, a saved result, or corrow://NAME[@VERSION]"
    )
    parser.add_argument(
        "--columns",
        action="extend",
        type=comma_list,
        metavar="A,B",
        help="the result's columns (default: all)",
    )
    parser.add_argument(
        "--runs", action="extend", type=comma_list, metavar="A,B-C", help="keep to these runs"
    )
    parser.add_argument(
        "--times",
        action="append",
        nargs=2,
        type=instant,
        metavar=("START", "END"),
        help="keep to these times, in ISO 8601 or nanoseconds; repeatable",
    )
    parser.add_argument(
        "--define", action="append", type=_named, metavar="NAME=EXPRESSION", help="add or replace a quantity"
    )
    parser.add_argument(
        "--table", action="append", type=_named, metavar="NAME=FILE", help="add or replace a table"
    )
    parser.add_argument(
        "--include", action="append", metavar="FILE", help="add the definitions of this search; repeatable"
    )
    parser.add_argument(
        "--friends",
        action="extend",
        type=comma_list,
        metavar="A,B@TAG",
        help="the datasets whose added columns it sees",
    )
    parser.add_argument(
        "--position", action=_Once, type=comma_list, metavar="X,Y,Z", help="the columns behind r and distance"
    )
    parser.add_argument(
        "--shifts",
        action=_Once,
        nargs=3,
        metavar=("FROM", "STEP", "COUNT"),
        help='look for the delayed event that much later, as "2 s" "2 ms" 1000',
    )
    parser.add_argument(
        "--good-runs",
        action="append",
        metavar="LIST",
        help="keep to the runs and times in this file; repeatable",
    )
    parser.add_argument(
        "--ignore-remarks",
        action="store_true",
        default=None,
        help="all runs in the good-run lists are good, whatever stands beside them",
    )
    parser.add_argument(
        "--quality", action=_Once, metavar="FILE", help="when the detector was off or quiet, in TOML or JSON"
    )
    parser.add_argument(
        "--max-rows",
        type=int,
        metavar="N",
        help="fail beyond this many (default: 100 million, or none with -o)",
    )
    parser.add_argument(
        "--no-skims",
        dest="skims",
        action="store_false",
        default=None,
        help="read exact values only; slower, same answer",
    )


def _add_answers(parser: argparse.ArgumentParser) -> "argparse._MutuallyExclusiveGroup":
    parser.add_argument(
        "--snapshot", metavar="S", help="an id or a tag (default: a saved result's own, or the latest)"
    )
    parser.add_argument("-o", "--output", metavar="FILE", help="a .parquet, .root, .csv or .arrow file")
    answer = parser.add_mutually_exclusive_group()
    answer.add_argument("--count", action="store_true", help="print just the number")
    answer.add_argument("--cut-flow", action="store_true", help="print what is left after each step")
    answer.add_argument("--live-time", action="store_true", help="print the live time of each run")
    answer.add_argument(
        "--rates", action="store_true", help="print the count, live time and rate of each run"
    )
    answer.add_argument(
        "--histogram",
        action="append",
        nargs=4,
        metavar=("OF", "BINS", "LOW", "HIGH"),
        help='print a histogram, as of dt 50 "0 ns" "1 ms"; once for each axis, up to four',
    )
    parser.add_argument(
        "--weight", action=_Once, metavar="EXPRESSION", help="for --histogram: what each pair adds"
    )
    parser.add_argument(
        "--volume",
        action=_Once,
        metavar="CUT",
        help="for --live-time and --rates: where pairs occur, if no cut says so",
    )
    parser.add_argument(
        "--per",
        metavar="TIME",
        help='for --live-time, --rates and --histogram: rows for each such time, as "1 h", or for each "run"',
    )
    parser.add_argument(
        "--dt",
        metavar="TIME",
        help="for --live-time and --rates: the pairs' mean dt, if a veto depends on it",
    )
    for removed in "--max-silence", "--parts":  # They are refused with what replaces them.
        parser.add_argument(removed, help=argparse.SUPPRESS)
    parser.add_argument(
        "--efficiency",
        action="extend",
        type=comma_list,
        metavar="NAMES",
        help="for --live-time and --rates: clauses that read these, as A,B, cost no live time",
    )
    parser.add_argument(
        "--by",
        action=_Once,
        metavar="COLUMN",
        help="for --rates and --histogram: rows for each value of this integer column",
    )
    return answer


def _import_arrow(options: Options) -> None:
    """The readers of a table's file and of what is published need NumPy."""
    path = Path(options.file)
    is_text = path.suffix.lower() not in (".parquet", ".arrow", ".root", ".csv") and path.is_file()
    said = path.read_bytes().lower() if is_text else b""
    is_published = SCHEME in repr(vars(options))
    if not (options.table or options.include or is_published or re.search(b"tables|include|corrow:", said)):
        import_arrow_without_numpy()


def _read_options(options: Options) -> tuple[str | None, dict[str, Any]]:
    """The summary that is asked for, if any, and its options."""
    if options.volume is not None and not (options.live_time or options.rates):
        raise InputError(
            "--volume goes only with --live-time or --rates; to cut on position, add it to the search"
        )
    if options.weight is not None and not options.histogram:
        raise InputError("--weight goes only with --histogram")
    keys = ("volume", "dt", "max_silence", "parts", "efficiency")
    given = {key: value for key in keys if (value := getattr(options, key)) is not None}
    if given and not (options.live_time or options.rates):
        raise InputError(f"--{next(iter(given)).replace('_', '-')} goes only with --live-time or --rates")
    if options.per is not None:
        if not (options.live_time or options.rates or options.histogram):
            raise InputError("--per goes only with --live-time or --rates, or with --histogram")
        given["per"] = options.per
    if options.by is not None:
        if not (options.rates or options.histogram):
            raise InputError("--by goes only with --rates or --histogram")
        given["by"] = options.by
    if options.histogram:
        given["axes"] = [_axis(*words) for words in options.histogram]
    if options.weight is not None:
        given["weight"] = options.weight
    return next(
        (kind for kind in ("cut_flow", "live_time", "rates", "histogram") if getattr(options, kind)), None
    ), given


def _read_search(
    options: Options, summary: str | None = None, for_summary: Mapping[str, Any] = {}
) -> tuple[dict[str, Any], str | None]:
    """The search's arguments, and a saved result's snapshot. Its dataset becomes the default."""
    from corrow.published import read_origin, search_in
    from corrow.saved import is_saved_result
    from corrow.summaries import options_for

    if not is_saved_result(file := local_file(options, options.file, "search", "result")):
        return _with_options(search_in(file), options, for_summary), None
    origin = read_origin(file)
    options.dataset = options.dataset or origin.dataset
    if origin.steps and origin.steps[0] == "table":
        raise InputError(f"{options.file} was fetched from a table, and names no search")
    if origin.steps:
        print(f"this is the search as it was before {' and '.join(origin.steps)}", file=sys.stderr)
    saved = origin.to_repeat() | options_for(summary or "rows", origin.options or {})
    return _with_options(saved, options, for_summary), origin.snapshot


def _with_options(search: dict[str, Any], options: Options, more: Mapping[str, Any]) -> dict[str, Any]:
    """They hold for each search of a sweep too, whose own keys replace those that all share."""
    from corrow.good_runs import narrowed

    keys = ("columns", "max_rows", "skims", "friends", "position", "ignore_remarks", "quality")
    given = {key: value for key in keys if (value := getattr(options, key)) is not None} | dict(more)
    if options.shifts:
        first, step, count = options.shifts
        given["shifts"] = {"from": first, "step": step, "count": int(count) if count.isdecimal() else count}

    def changed(keys: dict[str, Any]) -> dict[str, Any]:
        return narrowed(_redefined(keys, options), options.runs, options.times, options.good_runs) | given

    def own_keys(own: Any) -> Any:
        return (
            {key: value for key, value in changed(own).items() if key in own}
            if isinstance(own, dict)
            else own
        )

    if isinstance(search.get("sweep"), list):
        search = search | {"sweep": [*map(own_keys, search["sweep"])]}
    return changed(search)


def _redefined(search: dict[str, Any], options: Options) -> dict[str, Any]:
    from corrow.tables import with_files

    if options.define and isinstance(defined := search.get("define", {}), dict):
        search = search | {"define": defined | dict(options.define)}
    if options.table and isinstance(tables := search.get("tables", {}), dict):
        search = search | {"tables": with_files(tables, dict(options.table))}
    if options.include:
        own = search.get("include", [])
        search = search | {"include": [*(own if isinstance(own, list) else [own]), *options.include]}
    return search


def _named(text: str) -> tuple[str, str]:
    if not (match := re.fullmatch(r"\s*(\w+)\s*=(?!=)\s*(.+)", text, re.S)):
        raise argparse.ArgumentTypeError(f"write a name, `=` and its value, not {text!r}")
    return match[1], match[2]


def _number(word: str) -> Any:
    """Or the text, if it is none."""
    if re.fullmatch(r"[-+]?[0-9]+", word):
        return int(word)
    return (
        read_number(word) if re.fullmatch(r"[-+]?([0-9]+\.?|[0-9]*\.[0-9]+)(e[-+]?[0-9]+)?", word) else word
    )


def _values(text: str, are_names: bool) -> Any:
    if are_names and (padded := re.fullmatch(r"(0[0-9]+):([0-9]+):([0-9]{1,6})", text)):
        first, step, count = map(int, padded.groups())
        return [str(first + step * index).zfill(len(padded[1])) for index in range(count)]
    if text.count(":") == 2 and "," not in text:
        return dict(
            zip(("from", "step", "count"), (_number(word.strip()) for word in text.split(":")), strict=True)
        )
    words = comma_list(text)
    numbers = [*map(_number, words)]
    return words if are_names and [*map(str, numbers)] != words else numbers  # Version 1.10 is not 1.1.


def _axis(of: str, bins: str, *limits: str) -> dict[str, Any]:
    return {"of": of, "bins": int(bins) if bins.isdecimal() else bins, "range": [*map(_number, limits)]}


def _events_or_file(words: list[str]) -> list[list[int]] | str:
    if all(re.fullmatch(r"[0-9]+:[0-9]+", word) for word in words):
        return [[*map(int, word.split(":"))] for word in words]
    if len(words) > 1:
        raise InputError(_HOW_TO_NAME_EVENTS)
    return words[0]


def _names_and_around(options: Options) -> tuple[list[str], str | list[str] | None]:
    """--around takes one word or two, so argparse gives it the names that follow them too."""
    names, around = list(options.names), options.around or []
    while not options.names and len(around) > 1 and not re.match(r"[-+]?[0-9.]+ *[a-zµ]*$", around[-1]):
        *around, last = around
        names.insert(0, last)
    if not names:
        raise InputError("name the FILE whose events to fetch, or each as RUN:EVENT")
    return names, around[0] if len(around) == 1 else around or None


def _refuse_a_search(path: str) -> None:
    if Path(path).suffix.lower() == ".toml":
        raise InputError(f"{path} is a search: save its result first, by `corrow search {path} -o FILE`")


def _can_be_made_again(options: Options) -> bool:
    """Whether the file has just the rows and columns of its search, whose snapshot is still there."""
    from corrow.saved import names_its_origin, read_origin, read_table

    if not names_its_origin(options.file):
        return False
    if (origin := read_origin(options.file)).steps or origin.output != "rows":
        return False
    table = read_table(options.file)
    try:
        snapshot = connect(Options(**vars(options) | {"dataset": origin.dataset})).snapshot(origin.snapshot)
        first = next(snapshot.stream(**origin.search), table)
        return first.column_names == table.column_names and snapshot.count(**origin.search) == len(table)
    except InputError:
        return False


def _is_same_file(source: str, output: str) -> bool:
    from corrow.saved import file_of

    return file_of(source).resolve() == Path(output).resolve()


def _refuse_to_overwrite(source: str, output: str) -> None:
    if _is_same_file(source, output):
        raise InputError(f"the output would replace {source}: give it another name")


def _answer(snapshot: "Snapshot", arguments: dict[str, Any], options: Options) -> str:
    from corrow.display import summary_cells, text_table
    from corrow.summaries import clause_lines

    if options.cut_flow:
        return text_table(["step", "left"], snapshot.cut_flow(**arguments).items())
    if options.live_time or options.rates:
        table = (snapshot.rates if options.rates else snapshot.live_time)(**arguments)
        for line in clause_lines(table):
            print(line, file=sys.stderr)
        return text_table(*summary_cells(table))
    if options.histogram:
        bins = snapshot.histogram_table(arguments.pop("axes"), **arguments).to_pydict()
        return text_table(list(bins), zip(*bins.values(), strict=True))
    if options.explain:
        keys = ["role", "rows", "leaves", "why"]
        return text_table(
            keys, ([role[key] for key in keys] for role in snapshot.explain(**arguments)["roles"])
        )
    return snapshot.as_text(arguments)
