"""Sending whole runs to the cluster."""

import dataclasses
import time
import warnings
from collections.abc import Generator, Iterable, Iterator
from contextlib import closing, contextmanager, suppress
from itertools import count
from typing import Any

import pyarrow as pa

from corrow import friends, times, workers
from corrow.connection import Connection, for_log
from corrow.errors import DeniedError, Error, InputError, consent
from corrow.gateways import Patience
from corrow.progress import Progress
from corrow.same_events import require_events_of
from corrow.sources import (
    ReadOptions,
    Source,
    Steps,
    WidenedError,
    common_schema,
    fit,
    open_events,
)
from corrow.sources.clocks import leap_seconds_in, refuse_leap_second
from corrow.sources.faults import ColumnsError
from corrow.sources.narrow_floats import with_widths
from corrow.sources.null_columns import with_null_inputs_narrowed, with_nulls_retyped
from corrow.sources.row_numbers import steps_of_groups
from corrow.sources.survey import give_warnings, open_loadable, with_other_columns
from corrow.spent import read_once
from corrow.wire import Call, Json, encode

_LANE_TIMEOUT_SECONDS = 5  # A node would take over a minute to notice a lane that drops its packets.
_LEAST_PATIENCE_SECONDS = 6  # A node waits 5 s for a free slot. A second try takes the place of the first.
_TRIES_WITH_LANES = 2  # After those, the lanes may be what fails.
_ROW_LABELS = "__index_level_0__"  # As pandas saves them. They would clash between jobs, and between friends.


def load_runs(
    db: Connection,
    operation: str,
    events: Any,
    *,
    dry_run: bool,
    set: Steps = (),
    live: Any = None,
    future: bool = False,
    time_step: Any = None,
    drop_columns: str | Iterable[str] = (),
    drop_events: bool = False,
    trust_numbers: bool = False,
    key: str | Iterable[str] | None = None,
    message: str | None = None,
    **reading: Any,
) -> Json:
    """Loads or reprocesses, and returns the cluster's answer."""
    options = ReadOptions.of(set, **reading, roots=db.raw_roots)
    request = {"op": operation, "dataset": db.dataset, "set": options.steps, "dry_run": dry_run}
    request |= {
        "future": consent(future, "future"),
        "clock": time.time_ns(),
        "drop_columns": names(drop_columns),
        "drop_events": consent(drop_events, "drop_events"),
        "trust_numbers": consent(trust_numbers, "trust_numbers"),
    }
    request |= accepting(time_step) | for_log(message) | leap_seconds_in(options.steps)
    if key is not None:
        request["key"] = names(key)
    if live is not None:
        request["live"] = times.intervals(live, "live")
    events = read_once(events)
    if operation == "reprocess" and not dry_run:
        request |= _revision(db)
    while True:
        try:
            answer = _upload_groups(db, request, open_loadable(events, options))
        except WidenedError:
            continue
        except ColumnsError as error:
            raise with_other_columns(error, events, options) from None
        return _with_notes_told(answer)


def names(columns: str | Iterable[str]) -> list[str]:
    return [columns] if isinstance(columns, str) else list(columns)


def _with_notes_told(answer: Json) -> Json:
    for note in answer.get("notes", ()):
        warnings.warn(note, stacklevel=5)
    return answer


def add_columns(
    db: Connection,
    events: Any,
    of: Any,
    replace: bool,
    set: Steps = (),
    message: str | None = None,
    **reading: Any,
) -> Json:
    """One upload, so that the call is atomic."""
    options = ReadOptions.of(set, **reading)
    if _ROW_LABELS not in options.inputs():
        options = dataclasses.replace(options, skip=[*options.skip, _ROW_LABELS])
    name = friends.pinned_name(db, of, "of")
    request: Json = {"op": "add_columns", "dataset": db.dataset, "of": name, "set": options.steps}
    request |= {"replace": consent(replace, "replace"), **for_log(message)}
    events = read_once(events)
    dataset, _, snapshot_id = name.partition("@")
    is_stated = not isinstance(of, str) or of.partition("@")[2] not in ("", "latest")
    may_read = not {"run", "event"} & options.outputs()
    for source in events:
        require_events_of(db._for_dataset(dataset), snapshot_id, is_stated, source, may_read)
    while True:
        with suppress(WidenedError):
            if not (sources := open_events(events, options)):
                raise InputError("there is nothing to add: the list of files is empty")
            give_warnings(sources, stacklevel=4)
            sources = with_null_inputs_narrowed(with_nulls_retyped(sources), options)
            return _with_notes_told(send(db, request, common_schema(sources), sources))


def accepting(time_step: Any) -> Json:
    """The keys of a write whose times may be rounded to steps of so much."""
    return {} if time_step is None else {"time_step": times.duration(time_step, "time_step")}


def pointing(sources: list[Source]) -> Json:
    """The key of a write that has pointers, and only of such a one: nodes of earlier releases refuse it."""
    return {"pointers": True} if any(source.has_pointers for source in sources) else {}


def trim_run(db: Connection, run: int, until: int, said: Json) -> Json:
    """An upload without rows, since only an upload hears that the work goes on."""
    request = {
        "op": "trim",
        "dataset": db.dataset,
        "run": run,
        "until": until,
        **_revision(db),
        **said,
    }
    return send(db, request, pa.schema([]), [])


def _revision(db: Connection) -> Json:
    """For all tries, so that none replaces what was saved after the first."""
    return db.read("revision", of_dataset=True)


def _upload_groups(db: Connection, request: Json, sources: list[Source], by_type: bool = True) -> Json:
    """One upload has one schema. Files with others go apart, unless that would publish part of a run.

    Each upload is told of the others' runs, and none is saved until all have passed a dry run.
    """
    if not sources:
        raise InputError("there is nothing to load: the list of files is empty")
    groups: dict[frozenset[tuple[str, pa.DataType | None]], list[Source]] = {}
    for source in sources:
        columns = frozenset((field.name, field.type if by_type else None) for field in source.schema)
        groups.setdefault(columns, []).append(source)
    if len(groups) == 1:
        return _upload(db, request, sources)
    dry = {"dry_run": True}
    steps = steps_of_groups(request["set"], sources, [*groups.values()])
    uploads = [(request | {"set": own}, group) for own, group in zip(steps, groups.values(), strict=True)]
    surveys = [_upload(db, own | dry | {"survey": True}, group)["runs"] for own, group in uploads]
    holders: dict[int, list[Source]] = {}
    for survey, group in zip(surveys, groups.values(), strict=True):
        for run in survey:
            if (other := holders.setdefault(run["run"], group)) is not group:
                common_schema([other[0], group[0]])  # Only their types may differ.
                return _upload_groups(db, request, sources, by_type=False)
    uploads = [
        (own | {"beside": [run for other in surveys if other is not survey for run in other]}, group)
        for survey, (own, group) in zip(surveys, uploads, strict=True)
    ]
    answers = [_upload(db, own | dry, group) for own, group in uploads]
    if not request["dry_run"]:
        if refusals := [run["refusal"] for answer in answers for run in answer["runs"] if "refusal" in run]:
            raise InputError(refusals[0])
        answers = []
        for own, group in uploads:
            saved = [run["run"] for answer in answers for run in answer["runs"] if run["changed"]]
            with owning_up(saved, ", from other files, had been saved"):
                answers.append(_upload(db, own, group))
    lists = [key for key, value in answers[-1].items() if isinstance(value, list)]
    return answers[-1] | {key: [item for answer in answers for item in answer.get(key, ())] for key in lists}


@contextmanager
def owning_up(runs: list[int], done: str) -> Iterator[None]:
    """An error names the runs that earlier writes changed. It is then no InputError, which says "nothing"."""
    try:
        yield
    except Error as error:
        if not runs:
            raise
        kind = Error if isinstance(error, InputError) else type(error)
        raise kind(f"{error}\nThese runs{done}: {', '.join(map(str, runs))}") from None


def _upload(db: Connection, request: Json, sources: list[Source]) -> Json:
    request, schema = with_widths(request | pointing(sources), common_schema(sources), sources)
    with _hinting(sources[0], request):
        return send(db, request, schema, sources)


def send(db: Connection, request: Json, schema: pa.Schema, sources: list[Source], of: str = "events") -> Json:
    """One upload, which has its effect once however many tries it takes."""
    tries = count()
    counts = [source.rows for source in sources]
    furthest = 0

    def work(call: Call) -> Generator[int | Json, None, None]:
        """Yields the rows sent so far after each batch or sign of life, and then the answer."""
        sent = 0

        def batches(read: Iterator[pa.RecordBatch]) -> Iterator[pa.RecordBatch]:
            nonlocal sent
            for batch in read:
                sent += batch.num_rows
                yield batch

        reading = workers.read_ahead(
            fit(batch, schema, request.get("set", ())) for source in sources for batch in source.batches()
        )
        lanes = next(tries) < _TRIES_WITH_LANES
        with closing(reading), closing(call.upload(command, schema, batches(reading), lanes)) as upload:
            for answer in upload:
                yield sent if answer is None else answer

    def is_progress(message: int | Json) -> bool:
        """A try starts again from the first row, so it gains only past the furthest of the others."""
        return isinstance(message, int) and message > furthest

    patience = Patience(max(db.gateways.timeout / 3, _LEAST_PATIENCE_SECONDS))
    total = None if None in counts or not sources else sum(filter(None, counts))
    with db.new_request(request.get("dataset")) as name, Progress("loading", f" {of}", total) as progress:
        command = encode(request | {"request": name, "progress": True, "lane_timeout": _LANE_TIMEOUT_SECONDS})
        stream = db.gateways.stream(
            lambda: work, patience, is_progress, db.gateways.responsive(), watched=True
        )
        with closing(stream):
            while isinstance(message := next(stream), int):
                progress.add(max(message - furthest, 0))
                furthest = max(furthest, message)
    return message


@contextmanager
def _hinting(source: Source, request: Json) -> Iterator[None]:
    """A first dry run fails for want of `set`, whose author needs to know what the file has."""
    try:
        yield
    except InputError as error:
        refuse_leap_second(error)
        if not request["dry_run"] or isinstance(error, DeniedError | ColumnsError):
            raise
        columns = ", ".join(f"{field.name} ({field.type})" for field in source.schema)
        raise InputError(f"{error}\n{source.name} has {columns}") from None
