"""The times and addresses that a fetch needs, from the index."""

from collections.abc import Callable, Iterable, Iterator, Sequence

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from corrow import event_numbers, members
from corrow.connection import Connection
from corrow.errors import InputError
from corrow.fetch import ADDRESS, same_records
from corrow.members import Members, Reach
from corrow.query import Query
from corrow.saved import no_rows
from corrow.times import as_scope
from corrow.wire import Json

EVENTS = event_numbers.SCHEMA.append(pa.field("time", pa.int64())).append(pa.field("address", ADDRESS))
_WINDOWS_PER_SEARCH = 20_000
_EVENTS_PER_SEARCH = 200_000
_MOST_NAMED = 3
TRUST = "If the numbers are right, say trust_numbers=True (--trust-numbers)"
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

    def stored(self, events: pa.Table) -> pa.Table:
        """Each of them that the snapshot has, once, with its time and address here."""
        return members.distinct(self._found(_picks(members.distinct(events))))

    def located(self, events: pa.Table, stored: pa.Table) -> pa.Table:
        """Fails unless what is `stored` of the events is all of them."""
        if len(missing := members.distinct(events, but_not=stored)):
            raise self._lacking(missing, len(missing) + len(stored))
        return stored

    def at(self, times: NDArray[np.int64]) -> pa.Table:
        """All events that have one of these times."""
        return self._within(members.windows(times, times[:0], (0, 0)))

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
                f"A column of the events' times would settle it. {TRUST}"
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
        return (
            distinct if "address" in distinct.column_names else self.located(distinct, self.stored(distinct))
        )

    def _within(self, windows: NDArray[np.int64]) -> pa.Table:
        starts = range(0, len(windows), _WINDOWS_PER_SEARCH)
        some = (windows[start : start + _WINDOWS_PER_SEARCH].tolist() for start in starts)
        return self._found({"times": as_scope(each)} for each in some)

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


def _picks(distinct: pa.Table) -> Iterator[Json]:
    """Scopes that pick these events between them."""
    for start in range(0, len(distinct), _EVENTS_PER_SEARCH):
        some = distinct.slice(start, _EVENTS_PER_SEARCH)
        runs, firsts = np.unique(some["run"].to_numpy(), return_index=True)
        yield {
            "events": dict(zip(runs.tolist(), np.split(some["event"].to_numpy(), firsts[1:]), strict=True))
        }
