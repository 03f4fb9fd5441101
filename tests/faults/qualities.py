"""An analyst who searches and takes rates under a published quality list, and the check of her answers."""

from contextlib import suppress

import corrow
import numpy as np

from tests import reference
from tests.declarations import STEADY

from . import analysts, traffic
from .checker import EXACT, Violation, is_within
from .live_times import DEAD_TIME, VETO
from .traffic import FIRST_LIVE_RUN, MS, ORIGIN, REACH

SINGLES = {"prompt": f"energy > 1 and not {traffic.MUON}", "vetoes": [VETO]}
LONGEST_GAP = 2 * MS


def search(workload, rng, snapshot, url):
    spec = traffic.SEARCHES[rng.integers(len(traffic.SEARCHES))] | workload.scope(rng, snapshot)
    with workload.record.call(
        "search_with_quality", snapshot=snapshot.id, search=spec, reach=REACH
    ) as answer:
        result = snapshot.search(**spec, quality=url)
        answer |= {"table": workload.record.table(result.table), "used": [*result.search["published"]]}


def rates(workload, snapshot, run, quality):
    with workload.record.call("rates", snapshot=snapshot.id, run=run, quality=quality) as answer:
        found = snapshot.rates(**SINGLES, runs=[run], quality=quality).to_pydict()
        answer |= {"count": sum(found["count"]), "live": sum(found["live"])}
        intervals = snapshot.live_intervals(runs=[run], quality=quality).to_pylist()
        answer["on"] = sum(each["end"] - each["start"] for each in intervals)
        gaps = snapshot.silences(runs=[run], quality={"longest_gap": f"{LONGEST_GAP} ns"}).to_pylist()
        answer["gaps"] = [[each["start"], each["end"]] for each in gaps]


def read(workload, rng):
    db, name = workload.connect(traffic.READER_TIMEOUT), f"{workload.dataset}.dq"
    while not workload.stopping.wait(0.3):
        with suppress(corrow.Error):
            snapshot = workload.some_snapshot(rng, db)
            if any(each == name for each, _ in workload.published[-15:]):
                search(workload, rng, snapshot, f"corrow://{name}")
            if loaded := [run for run in snapshot.runs if run < FIRST_LIVE_RUN]:
                run = int(rng.choice(loaded))
                ticks = np.sort(rng.choice(traffic.RUN_SPAN // traffic.TICK, 12, replace=False))
                times = (ORIGIN - run * traffic.RUN_SPAN + ticks * traffic.TICK).reshape(-1, 2).tolist()
                rates(workload, snapshot, run, {"longest_gap": "1 s", "off": [{"times": times}]})


def read_skims(workload, rng):
    """For the harsh workload. The list is part of the search."""
    db = workload.connect(traffic.READER_TIMEOUT)
    while not workload.stopping.wait(0.5):
        with suppress(corrow.Error):
            snapshot = workload.some_snapshot(rng, db)
            end = int(rng.integers(workload.start, snapshot.watermark)) + analysts.SECOND
            spec = next(analysts.tunings(rng, analysts.KINDS[rng.integers(len(analysts.KINDS))]))
            spec["times"] = [[start := end - 60 * analysts.SECOND, end]]
            times = np.sort(rng.integers(start, end, (300, 2)), axis=None).reshape(-1, 2).tolist()
            request = {"search": spec, "reach": analysts.REACH, "off_times": times, "off_runs": []}
            with workload.record.call("search_with_quality", snapshot=snapshot.id, **request) as answer:
                result = snapshot.search(**spec, quality=STEADY | {"off": [{"times": times}]})
                answer["table"] = workload.record.table(result.table)


CLIENTS = [read]


def wrong_pairs(record, model, call, listed):
    """No member lies in what is off. Events there still veto."""
    request = call["request"]
    ((start, end),) = request["search"]["times"]
    table = reference.search(
        model.events(request["snapshot"], start - request["reach"], end + request["reach"]), request["search"]
    )
    is_off = np.zeros(len(table), bool)
    for member in ["prompt", "delayed"] if "window" in request["search"] else ["prompt"]:
        is_off |= is_within(table[f"{member}_time"].to_numpy(), np.array(listed["off_times"]))
        is_off |= np.isin(table[f"{member}_run"].to_numpy(), listed["off_runs"])
    return reference.difference(record.table(call["answer"]["table"]), table.filter(~is_off))


def true_rates(model, request):
    """A loaded run is recorded from its first event to its last."""
    span = model.spans[request["run"], model.snapshots[request["snapshot"]]["runs"][request["run"]]]
    start, end, off = span["min"], span["max"] + 1, np.array(request["quality"]["off"][0]["times"])
    events = model.events(request["snapshot"], start - DEAD_TIME, end).sort_by("time")
    time, is_muon = events["time"].to_numpy(), events["flags"].to_numpy() & 1 == 1
    blind = np.stack([time[is_muon], time[is_muon] + DEAD_TIME + 1], axis=1)
    edges = np.unique(np.concatenate([[[start, end]], off, blind]).clip(start, end))
    on = np.diff(edges) * ~is_within(edges[:-1], off)
    is_counted = (events["energy"].to_numpy() > 1) & ~is_within(time, np.concatenate([off, blind]))
    own = time[time >= start]
    return {
        "count": int((is_counted & (time >= start)).sum()),
        "live": int(on[~is_within(edges[:-1], blind)].sum()),
        "on": int(on.sum()),
        "gaps": np.stack([own[:-1], own[1:] + 1], axis=1)[np.diff(own) > LONGEST_GAP].tolist(),
    }


def violations(record, model):
    lists = {
        f"corrow://{call['request']['name']}@{call['answer']['version']}": call["request"]
        for call in record.answered("publish")
    }
    for call in record.answered("search_with_quality"):
        used = call["answer"].get("used")
        if not (listed := call["request"] if used is None else lists.get(" ".join(used))):
            yield Violation(EXACT, call, f"it names the lists {used}")
        elif problem := wrong_pairs(record, model, call, listed):
            yield Violation(EXACT, call, problem)
    for call in record.answered("rates"):
        if call["answer"] != (expected := true_rates(model, call["request"])):
            yield Violation(EXACT, call, f"got {call['answer']}, not {expected}")
