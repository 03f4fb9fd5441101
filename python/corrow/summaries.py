"""Cut flows, live times, rates and histograms, from the cluster's report to a table."""

import json
from math import nan

import pyarrow as pa

from corrow import histograms
from corrow.errors import InputError
from corrow.wire import Json

OUTPUTS = ("cut_flow", "live_time", "histogram", "rates")
_OF_LIVE_TIME = ("probes", "seed", "dt", "volume", "per", "efficiency")
_REMOVED = {
    "max_silence": "`corrow quality scan --longest-gap TIME --off -o dq.toml` lists the longer gaps as off",
    "parts": "list the parts in it, as in parts = { module = [1, 2, 3, 4] }",
}
_IN_HERTZ = ("rate", "error", "low", "high")
_OPTIONS = {
    "rates": (*_OF_LIVE_TIME, "by"),
    "live_time": _OF_LIVE_TIME,
    "histogram": ("axes", "weight", "per", "by"),
}


def split_options(arguments: Json, output: str) -> tuple[Json, Json]:
    """The keys of the search, and the options of this output."""
    names = _OPTIONS.get(output, ())
    for key, step in _REMOVED.items():
        if arguments.get(key) is not None:
            raise InputError(f"`{key}` is gone: give a `quality` (--quality FILE) instead; {step}")
    options = {key: arguments[key] for key in names if arguments.get(key) is not None}
    if isinstance(options.get("axes"), dict):
        options["axes"] = [options["axes"]]
    if isinstance(options.get("efficiency"), str):
        options["efficiency"] = [options["efficiency"]]
    if output != "histogram" and isinstance(options.get("per"), str) and options["per"] == "run":
        del options["per"]
    return {key: value for key, value in arguments.items() if key not in (*names, *_REMOVED)}, options


def options_for(output: str, options: Json) -> Json:
    """Those of another output's options that this one takes too."""
    if output == "histogram" and "axes" not in options:
        return {}
    return {key: value for key, value in options.items() if key in _OPTIONS.get(output, ())}


def steps(report: Json) -> dict[str, int]:
    return {row["step"]: row["count"] for row in report["cut_flow"]}


def table(report: Json, output: str, arguments: Json) -> pa.Table:
    if output == "histogram":
        return histograms.to_table(report[output])
    rows = report[output]
    if output == "cut_flow":
        return pa.Table.from_pylist(rows, pa.schema({"step": pa.string(), "count": pa.int64()}))
    by_run = "per" not in split_options(arguments, output)[1]
    # The time under many shifts soon passes 64 bits of nanoseconds.
    time = pa.int64() if arguments.get("shifts") is None else pa.float64()
    types = {"run": pa.uint32()} if by_run else {"start": pa.int64(), "end": pa.int64()}
    if output == "rates":
        types |= {} if arguments.get("by") is None else {arguments["by"]: pa.int64()}
        types |= {"count": pa.int64(), "live": time} | dict.fromkeys(_IN_HERTZ, pa.float64())
        rows = [row | dict.fromkeys(_IN_HERTZ, nan) if row["rate"] is None else row for row in rows]
    else:
        types |= {"recorded": time, "live": time, "error": pa.float64()}
    return pa.Table.from_pylist(rows, pa.schema(types, {"clauses": json.dumps(report.get("clauses", []))}))


def intervals(columns: Json) -> pa.Table:
    names = [*sorted(columns.keys() - {"start", "end"}), "start", "end"]
    return pa.table({name: pa.array(columns[name], pa.int64()) for name in names})


def clause_lines(table: pa.Table) -> list[str]:
    """How the clauses behind a table of live times or rates were taken, with a line for each way."""
    ways: dict[str, list[str]] = {}
    for each in json.loads(table.schema.metadata[b"clauses"]):
        ways.setdefault(each["taken_as"], []).append(each["clause"])
    return [f"taken as {way}: {'; '.join(dict.fromkeys(clauses))}" for way, clauses in ways.items()]
