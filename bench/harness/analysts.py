"""Sends requests on time, from several processes, whether or not the earlier ones have been answered."""

import multiprocessing
import os
import time
from collections.abc import Callable, Generator, Sequence
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import AbstractContextManager
from dataclasses import dataclass, replace
from threading import Barrier

import corrow
import numpy as np
import pyarrow as pa
from corrow.config import Config
from corrow.gateways import Gateways, T, Work
from corrow.wire import Call

from bench.harness import report
from bench.harness.answers import Times, check_records, require, times_of
from bench.harness.audit import Stretches
from bench.harness.history import History
from bench.harness.mix import Request
from bench.harness.selection import Search

_MOST_IN_FLIGHT = 512  # For each process. A request that waits here still counts from when it was due.
_MOST_ROWS = 3_000_000
_RECORDS_COMPARED = 100  # Of a fetch. The client itself verifies the checksums of all.


@dataclass
class Outcome:
    request: Request
    seconds: float  # From when the request was due to its last row, or to its refusal.
    pairs: int = 0
    times: Times | None = None  # None if refused. Just those in the stretches, unless the truth judges all.
    counts: list[int] | None = None  # In each span of the stretches, if they were asked for in place of rows.
    fetch_seconds: float | None = None
    digest: str | None = None  # In place of `times`, for a later audit.

    @property
    def refused(self) -> bool:
        return self.times is None and self.counts is None and self.digest is None


class _SingleTries(Gateways):
    """Shows the refusals that the client would wait out."""

    def stream(self, resume: Callable[[], Work[T]], *_: object, **__: object) -> Generator[T, None, None]:
        node = self.pick([])
        assert node is not None
        return resume()(Call(node))


def send(
    history: History,
    stretches: Stretches,
    users: Sequence[Config],
    requests: Sequence[Request],
    processes: int,
    meanwhile: Callable[[], AbstractContextManager[object]],
    retry: bool = True,
    patience: float | None = None,
) -> list[Outcome]:
    """`meanwhile` is entered as the first request is due, and left after the last answer.

    Those that have no answer `patience` seconds after their process sent its last count as refused.
    """
    # Or a process that `meanwhile` starts would keep every core busy for 0.1 s, as it imports NumPy.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    context = multiprocessing.get_context("spawn")
    # A big fetch keeps its interpreter busy for 0.1 s, which other users would not share with it.
    shares: list[list[Request]] = [[] for _ in range(processes + 1)]
    for request in requests:
        shares[processes if request.kind == "big fetch" else request.user % processes].append(request)
    with context.Manager() as manager, context.Pool(len(shares)) as pool:
        ready = manager.Barrier(len(shares) + 1, timeout=300)

        def fail(error: BaseException) -> None:
            print(f"a process of analysts has failed: {error!r}", flush=True)
            ready.abort()

        futures = [
            pool.apply_async(
                _send_share, (history, stretches, users, share, ready, retry, patience), error_callback=fail
            )
            for share in shares
        ]
        ready.wait()
        with meanwhile():
            return [outcome for future in futures for outcome in future.get()]


def _send_share(
    history: History,
    stretches: Stretches,
    users: Sequence[Config],
    requests: Sequence[Request],
    ready: Barrier,
    retry: bool,
    patience: float | None,
) -> list[Outcome]:
    dbs = {
        user: corrow.Database(users[user], history.dataset, timeout=60)
        for user in {request.user for request in requests}
    }
    snapshots = {user: db.snapshot() for user, db in dbs.items()}
    if not retry:
        for db in dbs.values():
            db.gateways.__class__ = _SingleTries
    # The first check imports pandas, which would hold up this process's other users for 0.2 s.
    times_of(pa.table({"prompt_time": [0]}))
    ready.wait()
    start = time.monotonic()
    pool, futures = ThreadPoolExecutor(_MOST_IN_FLIGHT), []  # Its threads end with the process.
    for request in requests:
        due = start + request.at
        time.sleep(max(0, due - time.monotonic()))
        db, named = dbs[request.user], snapshots[request.user]
        futures.append(pool.submit(ask, history, stretches, db, named, request, due))
    wait(futures, patience)
    return [
        future.result() if future.done() else Outcome(request, time.monotonic() - start - request.at)
        for request, future in zip(requests, futures, strict=True)
    ]


def ask(
    history: History,
    stretches: Stretches,
    db: corrow.Database,
    named: corrow.Snapshot,
    request: Request,
    due: float,
) -> Outcome:
    try:
        snapshot = db.snapshot() if request.latest else named
        if request.counted:
            bins = counts(snapshot, request.search, stretches)
            return Outcome(request, time.monotonic() - due, sum(bins), counts=bins[1::2])
        times, wanted = first_rows(
            snapshot, request.search, request.records or len(request.search.get("events", ()))
        )
        outcome = Outcome(request, time.monotonic() - due, len(times))
        if request.records and outcome.pairs:
            outcome.fetch_seconds, fetched = report.timed(lambda: list(db.fetch(wanted["prompt_address"])))
            head = wanted.slice(0, min(_RECORDS_COMPARED, len(fetched[0])))
            if head["prompt_time"][-1].as_py() < history.end:
                records = [fetched[0].slice(0, len(head))]
                check_records(records, head["prompt_run"], head["prompt_event"], history.detector)
    except corrow.RetryableError:
        return Outcome(request, time.monotonic() - due)

    if request.kind == "picks":
        found = [[row["prompt_run"], row["prompt_event"]] for row in wanted.to_pylist()]
        is_right = found == request.search["events"] and len(found) == outcome.pairs
        require(is_right, f"{request} returns the events picked")
    prompts = times[:, 0]
    in_scope = (prompts >= request.scope[0]) & (prompts < request.scope[1])
    require(in_scope.all() and (np.diff(prompts) >= 0).all(), f"{request} returns rows in scope and in order")
    if outcome.pairs > _MOST_ROWS:
        outcome.request = replace(request, scope=(request.scope[0], int(prompts[-1])))
        times = times[prompts < prompts[-1]]
    outcome.times = times if request.cuts else stretches.within(times)
    return outcome


def counts(snapshot: corrow.Snapshot, search: Search, stretches: Stretches) -> list[int]:
    """Before the first span of the stretches, in it, between it and the next, and so on."""
    axis = {"of": "prompt.time", "edges": [edge for span in stretches.spans() for edge in span]}
    return list(snapshot.histogram_table(axis, **search)["count"].to_pylist())


def first_rows(snapshot: corrow.Snapshot, search: Search, whole: int) -> tuple[Times, pa.Table]:
    """The members' times, and so many `whole` rows. An analyst who is sent millions of rows stops the search.

    A process stands for fifty analysts, and could not hold all the rows of their unfinished searches.
    """
    times, rows = [np.empty((0, 2 if "window" in search else 1), np.int64)], 0
    batches = list[pa.RecordBatch]()
    for batch in snapshot.stream(**search):
        times.append(times_of(batch))
        if rows < whole:
            batches.append(batch.slice(0, whole - rows))
        if (rows := rows + len(batch)) > _MOST_ROWS:
            break
    return np.concatenate(times), pa.Table.from_batches(batches) if batches else pa.table({})
