"""Whether a table's numbers mean the same events in a snapshot. For every look-up by number."""

from contextlib import suppress
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from corrow import event_numbers, members, saved, seal
from corrow.connection import Connection
from corrow.errors import InputError
from corrow.lookup import Lookup
from corrow.origin import Origin
from corrow.wire import Json


def renumbering(db: Connection, snapshot_id: str, other_id: str, runs: list[int]) -> str | None:
    """Names the first of the runs that has another numbering in each of the snapshots."""
    for run in _numberings(db, snapshot_id, other_id, runs)["renumbered"]:
        if run["differs"]:
            between = f"between the snapshots {other_id} and {snapshot_id}"
            return f"run {run['run']} may have been renumbered {between}.{run['advice']}"
    return None


def with_misleading_times(db: Connection, snapshot_id: str, events: pa.Table) -> list[int]:
    """Their runs in which one number and time may have meant two events."""
    answer = _numberings(db, snapshot_id, None, np.unique(events["run"].to_numpy()).tolist())
    return [run["run"] for run in answer["renumbered"] if run["times_mislead"]]


def require_same_events(
    db: Connection, snapshot_id: str, events: pa.Table, source: Any, advice: str
) -> pa.Table:
    """`events` is `source` as `run`, `event`, and `time` or nulls. Returns them as `Lookup.stored` does.

    A row of the snapshot that the table names holds wherever its run has the same numbering. Any other row
    must have its event's time, or else be of a run that has only ever had one numbering.
    """

    def refusal(why: str) -> InputError:
        return InputError(
            f"the table's numbers may be those of other events in snapshot {snapshot_id}: {why} "
            f"Name the snapshot that the table came from{advice and '. '}{advice}"
        )

    def refuse_any(rows: pa.Table, why: str) -> None:
        for row in rows[:1].to_pylist():
            raise refusal("run {run}, event {event} ".format(**row) + why.format(**row))

    origin = saved.origin_of(source)
    own_id = origin.snapshot if origin and origin.dataset == db.dataset else None
    runs = np.unique(events["run"].to_numpy()).tolist()
    answer = _numberings(db, snapshot_id, own_id, runs)
    renumbered = [run["run"] for run in answer["renumbered"]]
    for run in answer["renumbered"]:
        if run["differs"]:
            raise refusal(f"run {run['run']} may have been renumbered between the two.{run['advice']}")
    doubted = [
        run["run"] for run in answer["renumbered"] if run["times_mislead"] or events["time"].null_count
    ]
    if origin and own_id and doubted and not _is_intact(origin, source):
        raise refusal(
            f"run {doubted[0]} may have been renumbered, and the table is not as snapshot {own_id} gave it. "
            "If it was joined from several results, give each by itself. To choose rows, use Result.filter."
        )

    lookup = Lookup(lambda: db, snapshot_id)
    stored = lookup.stored(events)
    left = _without_own_times(events, stored)
    unnamed = events.filter(_in(events["run"], answer["foreign"]))
    timed = unnamed["time"].is_valid().to_numpy()
    if origin and not own_id:
        refuse_any(unnamed.filter(~timed), "comes from another dataset, and has no time.")
        times, counts = np.unique(lookup.at(unnamed["time"].to_numpy())["time"], return_counts=True)
        tied = unnamed.filter(_in(unnamed["time"], times[counts > 1]))
        refuse_any(tied, "comes from another dataset, and several events have its time.")
    for run in answer["renumbered"]:
        if (_in(unnamed["run"], [run["run"]]) & (~timed | run["times_mislead"])).any():
            raise refusal(
                f"run {run['run']} may have been renumbered, and the table does not show by which numbering "
                f"it goes, as a result and its saved file do.{run['advice']}"
            )

    # Times may have been corrected since. But a joined table names only its first part's snapshot.
    named = ~_in(left["run"], answer["foreign"])
    if own_id and named.any():
        left = pa.concat_tables([left.filter(~named), _not_of(db, own_id, left.filter(named), renumbered)])
    missing = members.distinct(left, but_not=stored)
    refuse_any(members.distinct(left, but_not=missing), "was at {time} ns, but has another time there.")
    refuse_any(missing.filter(_in(missing["run"], renumbered)), "was at {time} ns, but is not there.")
    others = members.distinct(lookup.at(missing["time"].to_numpy()), but_not=stored)
    refuse_any(others, "is there at {time} ns, where the table has another number.")
    return stored


def require_events_of(db: Connection, snapshot_id: str, is_stated: bool, source: Any, may_read: bool) -> None:
    """For a table or file whose values are to be added to the snapshot's events.

    If the caller has stated that the numbers are this snapshot's, only what the table shows counts against
    that. Without `may_read`, the table's own columns are not its numbers, so it may be of any run.
    """
    origin = saved.origin_of(source)
    own_id = origin.snapshot if origin and origin.dataset == db.dataset else None
    events = None
    with suppress(InputError):  # The upload has its own words for that.
        events = pa.concat_tables(event_numbers.read(source)) if may_read or origin else None
    if events is not None:
        runs = np.unique(events["run"].to_numpy()).tolist()
    elif own_id or not is_stated:
        runs = [run["run"] for run in db.read("runs", snapshot=snapshot_id, brief=True)["runs"]]
    else:
        return
    advice = f"If the numbers are those of the latest, give of='{db.dataset}@{snapshot_id}' (--of)"
    may_differ = own_id or not is_stated or (events is not None and events["time"].null_count < len(events))
    renumbered = _numberings(db, snapshot_id, own_id, runs)["renumbered"] if may_differ else []
    for run in renumbered:
        if run["differs"]:
            raise InputError(
                f"the table's numbers are those of snapshot {own_id}, and run {run['run']} may have been "
                f"renumbered between that and {snapshot_id}. Add to '{db.dataset}@{own_id}'.{run['advice']}"
            )
        if events is None and not is_stated:
            raise InputError(
                f"run {run['run']} may have been renumbered, so name the snapshot that the table's numbers "
                f"came from. {advice}"
            )
    if events is None:
        return
    doubted = events.filter(_in(events["run"], [run["run"] for run in renumbered]))
    if renumbered and not is_stated:
        require_same_events(db, snapshot_id, doubted, source, advice)
    # A run that has only ever had one numbering needs no times, which may be others' by chance.
    timed = events if origin and not own_id else doubted
    if not len(timed := timed.filter(timed["time"].is_valid())):
        return
    # The table's times may be in any unit, or from before a correction. But they must not be other events'.
    lookup = Lookup(lambda: db, snapshot_id)
    left = _without_own_times(timed, lookup.stored(timed))
    if own_id and len(left):
        left = _not_of(db, own_id, left, [run["run"] for run in renumbered])
    starts = [run["start"] for run in db.read("runs", snapshot=snapshot_id)["runs"]] if len(left) else []
    times = left["time"].to_numpy()
    times = times[times >= min((start for start in starts if start is not None), default=0)]
    for other in lookup.at(times)[:1].to_pylist():
        row = left.filter(pc.equal(left["time"], other["time"])).to_pylist()[0]
        raise InputError(
            f"the table's numbers may be those of other events in snapshot {snapshot_id}: its run "
            f"{row['run']}, event {row['event']} has the time of event {other['event']} there. Name the "
            "snapshot that the table came from. If its numbers are right, take its times out of it"
        )


def located_anew(db: Connection, snapshot_id: str, events: pa.Table) -> pa.Table:
    """For rows of several snapshots, which must all be in this one. The very same `address` settles a row."""
    lookup = Lookup(lambda: db, snapshot_id)
    stored = lookup.located(events, lookup.stored(events))
    if "address" in events.column_names:
        theirs = members.take(stored, members.places(events)[0])["address"]
        events = events.filter(pc.not_equal(events["address"], theirs).fill_null(True))
    require_same_events(db, snapshot_id, events.select(["run", "event", "time"]), None, "")
    return stored


def _numberings(db: Connection, snapshot_id: str, other_id: str | None, runs: list[int]) -> Json:
    return db.read("renumbered", snapshot=snapshot_id, of=other_id, runs=runs)


def _is_intact(origin: Origin, source: Any) -> bool:
    """Addresses could not show that: two numberings may give one number the same record."""
    found = event_numbers.by_prefix(source, origin.named)
    numbers = {prefix + name: found[prefix][name] for prefix in found for name in ("run", "event")}
    return seal.is_intact(origin, pa.table(numbers))


def _not_of(db: Connection, snapshot_id: str, events: pa.Table, renumbered: list[int]) -> pa.Table:
    """Those that don't come from that snapshot. Once it has expired, those for which that could matter."""
    try:
        return _without_own_times(events, Lookup(lambda: db, snapshot_id).stored(events))
    except InputError:
        return events.filter(_in(events["run"], renumbered))


def _without_own_times(events: pa.Table, stored: pa.Table) -> pa.Table:
    """The rows with a time, unless `stored` has their event at it."""
    events = events.filter(events["time"].is_valid())
    both = pa.concat_tables([stored.select(events.column_names), events])
    places, firsts = members.places(both)
    first, times = firsts[places[len(stored) :]], both["time"].to_numpy()
    return events.filter((first >= len(stored)) | (times[first] != times[len(stored) :]))


def _in(column: pa.ChunkedArray, values: Any) -> NDArray[np.bool_]:
    return np.isin(column.to_numpy(), values)
