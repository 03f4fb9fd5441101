"""The times and addresses that a fetch needs, from the index."""

from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import closing, suppress

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from corrow import event_numbers, members
from corrow.connection import Connection
from corrow.errors import ConflictError, InputError
from corrow.fetch import ADDRESS, same_records
from corrow.members import Members, Reach
from corrow.query import Query
from corrow.run_versions import RunVersions
from corrow.saved import no_rows
from corrow.wire import Json

EVENTS = event_numbers.SCHEMA.append(pa.field("time", pa.int64())).append(pa.field("address", ADDRESS))
_WINDOWS_PER_SEARCH = 20_000
_EVENTS_PER_SEARCH = 200_000
_MOST_NAMED = 3
_FARTHEST = 2**59  # Nanoseconds between a table's time and the snapshot's, beyond which all are alike.
_TRUST = "If the numbers are right, say trust_numbers=True (--trust-numbers)"
_LIST = "If the numbers are right, give them as a list of [run, event]"
_PICK = f"Or pick them by `times`. {_LIST}"
_IF_JOINED = (
    "If the table was joined from the results of several snapshots, fetch each by itself, "
    "or name one that has all its events with --snapshot or Snapshot.fetch"
)


class Lookup:
    """In one snapshot. It asks the cluster, and so calls `connect`, only for what the tables lack."""

    def __init__(self, connect: Callable[[], Connection], snapshot_id: str) -> None:
        self._connect = connect
        self._snapshot_id = snapshot_id

    def to_fetch(self, wanted: Members, reach: Reach | None) -> pa.Table:
        """In event order: the members and all events within `reach` of one, but for an earlier part's."""
        if reach is None:
            return members.by_time(self._located(members.distinct(wanted.own, but_not=wanted.earlier)))
        own = self._times(wanted.own)
        if not len(own):
            return self._found([])
        earlier = self._with_times(wanted.earlier, times=[members.overlapping(own, reach)])
        windows = members.windows(own, earlier["time"].to_numpy(), reach)
        found = self._within(windows)
        if "time" in wanted.own.column_names:
            self._refuse_strangers(wanted.own, found)
        return found

    def neighbours(self, wanted: Members) -> pa.Table:
        """The `run`, `event` and `time` of as few earlier members as give the same fetch."""
        nearest = members.neighbours(self._times(wanted.own), self._with_times(wanted.earlier))
        return nearest.select(["run", "event", "time"])

    def verified(self, events: pa.Table) -> pa.Table:
        """Each of them once, with its time and address here. Fails if a number may be another event's.

        `events` say by their `time`, which may be null, and any `address`, which events they mean.
        """
        named, places = members.versions(events)
        timed = named["time"].is_valid().to_numpy()
        if not timed.all():
            self.refuse_rounded(named.filter(~timed))
        found = self._located(members.distinct(named.select(["run", "event"])))
        if timed.any():
            self._refuse_renumbered(named.filter(timed), members.take(found, places[timed]), _TRUST)
        return found

    def refuse_renumbered_picks(self, events: pa.Table, versions: RunVersions | None) -> None:
        """As `verified`, for a search's `events`, which skips those that the snapshot lacks.

        One without a record is the one meant if it moved with its shifted run, unless another has its time.
        With `versions`, the events must have their `address`.
        """
        shifts = versions.shifts if versions else {}
        events = members.distinct(events.filter(events["time"].is_valid()))
        found = members.distinct(self._found(_picks(events)))
        missing = members.distinct(events, but_not=found)
        named = members.distinct(events, but_not=missing)
        given, expected = named["time"].to_numpy(), _shifted_times(named, shifts)
        moved = (found["time"].to_numpy() == expected) & (expected != given)
        if versions:
            bare, runs = named["address"].is_null().to_numpy(), named["run"].to_numpy()
            there = self._at(found.filter(bare)["time"].to_numpy())
            times, counts = np.unique(there["time"].to_numpy(), return_counts=True)
            tied = bare & np.isin(found["time"], times[counts > 1])
            self._refuse_traded(found.filter(tied), versions)
            moved &= bare & ~tied
            moved &= np.isin(runs, [*filter(versions.is_shifted, np.unique(runs[moved]).tolist())])
        named = named.drop_columns("time").append_column("time", [np.where(moved, expected, given)])
        self._refuse_renumbered(named, found, _PICK)
        stored = self._at(np.union1d(missing["time"].to_numpy(), _shifted_times(missing, shifts)))
        if len(others := members.distinct(stored, but_not=found)):
            other = others.slice(0, 1).to_pylist()[0]
            raise InputError(
                f"the table's events may have other numbers in snapshot {self._snapshot_id}: it lacks the "
                f"one at {other['time']} ns, but has run {other['run']}, event {other['event']} there. "
                f"Name the snapshot that the table came from. {_PICK}"
            )

    def confirmed(self, parts: Sequence[pa.Table]) -> pa.Table:
        """Each of their events once, with its time and address here. Fails if a table gives it others."""
        events = pa.concat_tables(each.select(["run", "event"]) for each in parts)
        places, firsts = members.places(events)
        found = self._located(members.take(events, firsts))
        for each in parts:
            self._refuse_others(each, members.take(found, places[: len(each)]))
            places = places[len(each) :]
        return found

    def with_two_records(self, wanted: Members) -> Json | None:
        """An event to which the rows, with those of earlier parts, give different records."""
        events = wanted.own
        if "address" in wanted.earlier.column_names:
            events = pa.concat_tables([events, members.within_span(wanted.earlier, events)])
        named, places = members.versions(events)
        first = int(places.max(initial=-1)) + 1
        if first == len(named):
            return None
        others = named[first:]
        same = same_records(
            self._connect(), others["address"], members.take(named, places[first:])["address"]
        )
        return None if same.all() else dict(others.slice(int(np.argmin(same)), 1).to_pylist()[0])

    def refuse_two_records(self, wanted: Members) -> None:
        """A fetch gives each event once, and so would leave one of them out."""
        if event := self.with_two_records(wanted):
            raise InputError(
                f"the table gives run {event['run']}, event {event['event']} two records. {_IF_JOINED}"
            )

    def refuse_lost_addresses(self, events: pa.Table) -> None:
        """A null means that an event has no record, unless its row came from a table without addresses."""
        bare = members.distinct(events.filter(events["address"].is_null()))
        try:
            stored = self._found(_picks(bare))
        except InputError as error:  # Addresses outlast their snapshot.
            return self._require_still_bare(bare, error)
        stored = members.distinct(stored.filter(stored["address"].is_valid()))
        named = members.distinct(bare, but_not=members.distinct(bare, but_not=stored))
        if (same := named["time"].to_numpy() == stored["time"].to_numpy()).any():
            event = named.slice(int(np.argmax(same)), 1).to_pylist()[0]
            raise InputError(
                f"the table has no address for run {event['run']}, event {event['event']}, which has a "
                f"record in snapshot {self._snapshot_id}, as when results with different `columns` are "
                "joined or compared. Fetch each by itself, or name their snapshot with --snapshot or "
                "Snapshot.fetch"
            )

    def refuse_rounded(self, events: pa.Table) -> None:
        """Round integers may have been floats on the way, unless the events beside them are as round."""
        numbers = events["event"].to_numpy()
        if not (how := event_numbers.rounded_by(numbers)):
            return
        step = event_numbers.sample_step(len(numbers))
        runs, sample = events["run"].to_numpy()[::step], numbers[::step]
        picks = [
            (run, min(max(int(event) + sign * 2**bit, 0), 2**64 - 1))
            for run, event in zip(runs, sample, strict=True)
            for bit in range(16)
            for sign in (-1, 1)
        ]
        beside = self._found([{"events": picks}])["event"].to_numpy()
        if not event_numbers.rounded_by(np.concatenate([sample, beside])):
            raise InputError(
                f"the event numbers may have lost digits: the table has only numbers that {how} gives, "
                f"and the snapshot has others between them. {event_numbers.ADVICE}. "
                f"A column of the events' times would settle it. {_TRUST}"
            )

    def _require_still_bare(self, bare: pa.Table, expired: InputError) -> None:
        """An event keeps its record, so one that has none in the latest snapshot has none to fetch."""
        latest = self._connect().read("snapshot", brief=True)["id"]
        stored = Lookup(self._connect, latest)._found(_picks(bare))
        if len(left := members.distinct(bare, but_not=stored.filter(stored["address"].is_null()))):
            event = left.slice(0, 1).to_pylist()[0]
            raise InputError(
                f"the table has no address for run {event['run']}, event {event['event']}, and only its "
                f"snapshot could show that it had no record: {expired}. Filter out the rows without an "
                "address, or name a snapshot that has their events with --snapshot or Snapshot.fetch"
            )

    def _refuse_strangers(self, events: pa.Table, found: pa.Table) -> None:
        """Results of several snapshots may have been joined under the first one's name."""
        versions, places = members.versions(events)
        named = versions[: int(places.max()) + 1]
        stored = members.distinct(found.filter(np.isin(found["time"], named["time"])))
        stored = members.distinct(stored, but_not=members.distinct(stored, but_not=named))
        if len(stored) < len(named):  # The others are an earlier part's, or not there.
            rest = members.distinct(named, but_not=stored).select(["run", "event"])
            try:
                stored = members.distinct(pa.concat_tables([stored, self._located(rest)]))
            except InputError as error:
                raise InputError(
                    f"snapshot {self._snapshot_id} lacks some of the events. {_IF_JOINED}"
                ) from error
        self._refuse_others(versions, members.take(stored, places))

    def _refuse_others(self, named: pa.Table, stored: pa.Table) -> None:
        """Row for row, by whichever of `time` and `address` the table has."""
        same = np.ones(len(named), bool)
        if "time" in named.column_names:
            same &= stored["time"].to_numpy() == named["time"].to_numpy()
        if "address" in named.column_names:
            same &= same_records(self._connect(), named["address"], stored["address"])
        if not same.all():
            other = named.slice(int(np.argmin(same)), 1).to_pylist()[0]
            raise InputError(
                f"run {other['run']}, event {other['event']} has another time or record in snapshot "
                f"{self._snapshot_id}. {_IF_JOINED}"
            )

    def _refuse_renumbered(self, named: pa.Table, found: pa.Table, advice: str) -> None:
        """A reprocessing may correct times, or replace records. But it may number the events afresh too.

        So an event is the one meant if it has the same record, or else if no other is nearer to the time.
        Where the record is known to differ, none may be as near.
        """
        stored = found["time"].to_numpy()
        given = np.clip(named["time"].to_numpy(), stored - _FARTHEST, stored + _FARTHEST)
        differs = kept = np.zeros(len(named), bool)
        if "address" in named.column_names:
            had, same = named["address"].is_valid().to_numpy(), np.zeros(len(named), bool)
            with suppress(ConflictError):  # Records that were written off vouch for nothing.
                same = same_records(self._connect(), named["address"], found["address"])
            differs, kept = had & ~same, had & same
        reach = np.abs(stored - given) - ~differs
        doubtful = np.flatnonzero(~kept & (reach >= 0))
        for first in range(0, len(doubtful), _WINDOWS_PER_SEARCH):
            rows = doubtful[first : first + _WINDOWS_PER_SEARCH]
            windows = np.stack([given[rows] - reach[rows], given[rows] + reach[rows] + 1], axis=1)
            rivals = -differs[rows].astype(np.int64)  # Such a window holds the event itself.
            query = Query(self._connect(), self._snapshot_id, {"times": windows, "columns": ["prompt_time"]})
            with closing(query.batches(limited=False, hints=False)) as batches:
                for batch in batches:
                    rivals += np.diff(np.searchsorted(batch[0].to_numpy(), windows))[:, 0]
                    if (rivals > 0).any():
                        raise self._renumbered(named, found, int(rows[np.argmax(rivals > 0)]), advice)

    def _refuse_traded(self, picks: pa.Table, versions: RunVersions) -> None:
        """Only their values tell events of one time apart."""
        for run in np.unique(picks["run"]).tolist():
            own = picks.filter(picks["run"].to_numpy() == run)
            for some in own.combine_chunks().to_batches(_WINDOWS_PER_SEARCH):
                if traded := versions.traded(run, some["event"].to_numpy()):
                    raise InputError(
                        f"the table's events may have other numbers in snapshot {self._snapshot_id}: there "
                        f"the values of run {run}, event {traded[0]} fit event {traded[1]} better, which has "
                        f"the same time. Name the snapshot that the table came from. {_LIST}"
                    )

    def _renumbered(self, named: pa.Table, found: pa.Table, row: int, advice: str) -> InputError:
        meant, there = named.slice(row, 1).to_pylist()[0], found["time"][row].as_py()
        how = "has another record" if there == meant["time"] else f"is at {there} ns"
        return InputError(
            f"the table's numbers may be those of other events in snapshot {self._snapshot_id}: run "
            f"{meant['run']}, event {meant['event']} was at {meant['time']} ns, but there it {how}, "
            "and another event fits that time as well or better. "
            f"Name the snapshot that the table came from. {advice}"
        )

    def _times(self, events: pa.Table) -> NDArray[np.int64]:
        timed = events if "time" in events.column_names else self._located(members.distinct(events))
        return np.asarray(timed["time"])

    def _with_times(self, events: pa.Table, **scope: object) -> pa.Table:
        """It may leave out those that are not in `scope`."""
        if "time" in events.column_names:
            return events
        return self._found(picks | scope for picks in _picks(members.distinct(events)))

    def _located(self, distinct: pa.Table) -> pa.Table:
        """In the same order. Fails if the snapshot lacks any."""
        if "address" in distinct.column_names:
            return distinct
        found = members.distinct(self._found(_picks(distinct)))
        if len(found) < len(distinct):
            raise self._lacking(members.distinct(distinct, but_not=found), len(distinct))
        return found

    def _at(self, times: NDArray[np.int64]) -> pa.Table:
        return self._within(members.windows(times, times[:0], (0, 0)))

    def _within(self, windows: NDArray[np.int64]) -> pa.Table:
        starts = range(0, len(windows), _WINDOWS_PER_SEARCH)
        return self._found({"times": windows[start : start + _WINDOWS_PER_SEARCH]} for start in starts)

    def _found(self, scopes: Iterable[Json]) -> pa.Table:
        columns = {"columns": [f"prompt_{name}" for name in EVENTS.names]}
        batches = [
            pa.RecordBatch.from_arrays(batch.columns, schema=EVENTS)
            for scope in scopes
            for batch in Query(self._connect(), self._snapshot_id, scope | columns).batches(
                limited=False, hints=False
            )
        ]
        return pa.Table.from_batches(batches or [no_rows(EVENTS)])

    def _lacking(self, missing: pa.Table, of: int) -> InputError:
        named = [f"run {row['run']}, event {row['event']}" for row in missing[:_MOST_NAMED].to_pylist()]
        more = "; and more" if len(missing) > _MOST_NAMED else ""
        return InputError(
            f"snapshot {self._snapshot_id} of {self._connect().dataset!r} lacks {len(missing):,} of the "
            f"{of:,} events: {'; '.join(named)}{more}. "
            "Name the dataset and the snapshot that the table came from."
            + event_numbers.rounding_hint(missing["event"].to_numpy())
        )


def _shifted_times(events: pa.Table, shifts: Mapping[int, int]) -> NDArray[np.int64]:
    runs, places = np.unique(events["run"].to_numpy(), return_inverse=True)
    by_run = np.array([shifts.get(run, 0) for run in runs.tolist()], np.int64)
    return np.asarray(events["time"].to_numpy() + by_run[places])


def _picks(distinct: pa.Table) -> Iterator[Json]:
    """Scopes that pick these events between them."""
    for start in range(0, len(distinct), _EVENTS_PER_SEARCH):
        some = distinct.slice(start, _EVENTS_PER_SEARCH)
        runs, firsts = np.unique(some["run"].to_numpy(), return_index=True)
        yield {
            "events": dict(zip(runs.tolist(), np.split(some["event"].to_numpy(), firsts[1:]), strict=True))
        }
