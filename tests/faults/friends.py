"""Batch jobs that add columns to the same runs, analysts who search with them, and the check of both."""

from contextlib import suppress

import corrow
import numpy as np
import pyarrow as pa

from .traffic import MS, ORIGIN, READER_TIMEOUT

JOBS, RUNS, EVENTS = 2, [1, 2, 3], 120
DURABLE, EXACT, ATOMIC = 1, 2, 4


def events():
    run, event = np.repeat(RUNS, EVENTS), np.tile(np.arange(EVENTS), len(RUNS))
    return pa.table({"time": ORIGIN + np.arange(len(run)) * MS, "run": run, "event": event})


def connect(workload, ending, timeout):
    return corrow.connect(workload.config, dataset=f"{workload.dataset}.{ending}", timeout=timeout)


def add(job, workload, rng):
    """Each job has its own events of every run. Its calls number their values, and replace earlier ones."""
    of = connect(workload, "of", workload.patience).load(events())
    mine = connect(workload, "friend", workload.patience)
    for edition in range(1, 1000):
        if workload.stopping.wait(0.2):
            return
        chosen = (
            events()
            .select(["run", "event"])
            .take(rng.permutation(len(RUNS) * EVENTS)[: rng.integers(20, 200)])
        )
        chosen = chosen.filter(chosen["event"].to_numpy() % JOBS == job)
        table = chosen.append_column("edition", [np.full(len(chosen), edition)])
        with workload.record.call("add_columns", job=job, table=workload.record.table(table)) as answer:
            answer["friend"] = mine.add_columns(table, of=of, replace=True).id


def search(workload, of, mine, name=None, cut="true"):
    with workload.record.call("search_friend", name=name, cut=cut) as answer:
        friend = mine.dataset if name is None else f"{mine.dataset}@{name}"
        result = of.snapshot().search(prompt=cut, friends=[friend])
        answer["friend"] = result.search["friends"][0].partition("@")[2]
        answer["cells"] = [
            [row[f"prompt_{name}"] for name in ("run", "event", "edition")]
            for row in result.table.to_pylist()
            if row["prompt_edition"] is not None
        ]
    return answer["friend"]


def read(workload, rng):
    of, mine = (connect(workload, ending, READER_TIMEOUT) for ending in ("of", "friend"))
    names = []
    while not workload.stopping.wait(0.1):
        with suppress(corrow.Error):
            if names or mine.snapshot():
                name = str(rng.choice(names)) if names and rng.random() < 0.4 else None
                names.append(search(workload, of, mine, name, str(rng.choice(["true", "edition > 0"]))))
    of, mine = (connect(workload, ending, workload.patience) for ending in ("of", "friend"))
    for name in [None, *names[:3]]:
        search(workload, of, mine, name)


CLIENTS = [*(lambda workload, rng, job=job: add(job, workload, rng) for job in range(JOBS)), read]


def violations(record):
    """Yields the promise, the call and the problem.

    A snapshot holds each job's first so many calls, whole: at least all that were acknowledged by then.
    """
    seen = {}
    for call in record.answered("search_friend"):
        cells = {(run, event): edition for run, event, edition in call["answer"]["cells"]}
        name = call["answer"]["friend"]
        if seen.setdefault(name, cells) != cells or call["request"]["name"] not in (None, name):
            yield EXACT, call, f"the friend's snapshot {name} has changed"
        for job in range(JOBS):
            own = {key: edition for key, edition in cells.items() if key[1] % JOBS == job}
            writes = [each for each in record.sent("add_columns") if each["request"]["job"] == job]
            shown, expected = max(own.values(), default=0), {}
            for write in writes[:shown]:
                rows = record.table(write["request"]["table"]).to_pylist()
                expected |= {(row["run"], row["event"]): row["edition"] for row in rows}
            if own != expected:
                yield ATOMIC, call, f"the values of job {job} are not those of its first {shown} calls"
            for write in writes[shown:]:
                is_due = write["end"] < call["start"] and call["request"]["name"] is None
                if "answer" in write and (is_due or write["answer"]["friend"] == name):
                    yield DURABLE, call, f"it lacks the values of line {write['line']}"
