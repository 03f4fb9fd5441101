"""Cut flows, live times, rates and histograms, from the cluster's report to a table."""

from math import nan

import pyarrow as pa

from corrow import histograms
from corrow.wire import Json

OUTPUTS = ("cut_flow", "live_time", "histogram", "rates")
_OF_LIVE_TIME = ("probes", "seed", "dt", "volume", "per", "max_silence")
_OPTIONS = {
    "rates": (*_OF_LIVE_TIME, "by"),
    "live_time": _OF_LIVE_TIME,
    "histogram": ("axes", "weight"),
}


def split_options(arguments: Json, output: str) -> tuple[Json, Json]:
    """The keys of the search, and the options of this output."""
    names = _OPTIONS.get(output, ())
    options = {key: arguments[key] for key in names if arguments.get(key) is not None}
    if isinstance(options.get("axes"), dict):
        options["axes"] = [options["axes"]]
    if isinstance(options.get("per"), str) and options["per"] == "run":
        del options["per"]
    return {key: value for key, value in arguments.items() if key not in names}, options


def options_for(output: str, options: Json) -> Json:
    """Those of another output's options that this one takes too."""
    return {key: value for key, value in options.items() if key in _OPTIONS.get(output, ())}


def steps(report: Json) -> dict[str, int]:
    return {row["step"]: row["count"] for row in report["cut_flow"]}


def table(report: Json, output: str, arguments: Json) -> pa.Table:
    if output == "histogram":
        return pa.table(histograms.to_columns(report[output]))
    if output == "cut_flow":
        types = {"step": pa.string(), "count": pa.int64()}
    else:
        by_run = "per" not in split_options(arguments, output)[1]
        # The time under many shifts soon passes 64 bits of nanoseconds.
        time = pa.int64() if arguments.get("shifts") is None else pa.float64()
        types = {"run": pa.uint32()} if by_run else {"start": pa.int64(), "end": pa.int64()}
        if output == "rates":
            types |= {} if arguments.get("by") is None else {arguments["by"]: pa.int64()}
            types |= {"count": pa.int64(), "live": time, "rate": pa.float64(), "error": pa.float64()}
            rows = [
                row | {"rate": nan, "error": nan} if row["rate"] is None else row for row in report[output]
            ]
            return pa.Table.from_pylist(rows, pa.schema(types))
        types |= {"recorded": time, "live": time, "error": pa.float64()}
    return pa.Table.from_pylist(report[output], pa.schema(types))
