"""A connection to one dataset of a cluster."""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal, Self, overload

from corrow import published, removal, request_log, rights, saved, times
from corrow.atomic import PathLike
from corrow.config import Config, new_token
from corrow.connection import Connection, for_log
from corrow.errors import ConflictError, InputError
from corrow.named_files import is_url
from corrow.raw_roots import checked_roots
from corrow.snapshot import Result, Snapshot
from corrow.streams import Stream
from corrow.watch import Watch
from corrow.wire import Json

if TYPE_CHECKING:
    from corrow.live_run import LiveRun

DEFAULT_TIMEOUT = 60.0
_STATUS_TRIES = 3


def connect(
    config: PathLike | None = None,
    dataset: str = "main",
    *,
    timeout: float = DEFAULT_TIMEOUT,
    raw_roots: Mapping[str, PathLike] | None = None,
) -> "Database":
    """Opens `dataset` on the cluster that `config` describes: a client.toml, by default $CORROW_CONFIG.

    Each call then retries by itself until `timeout` seconds pass without progress.
    `raw_roots` adds to the file's: the folder or URL of each root of raw files that lie in place.
    """
    if not timeout > 0:
        raise InputError(f"timeout must be a positive number of seconds, not {timeout}")
    read, own = Config.read(config), checked_roots({} if raw_roots is None else raw_roots, Path())
    db = Database(
        replace(read, raw_roots=read.raw_roots | own), dataset, timeout, Config.find(config).absolute()
    )
    db._own_roots = own
    return db


def _reconnect(
    config: Path | None, dataset: str, timeout: float, raw_roots: dict[str, str] | None = None
) -> "Database":
    """On a machine that lacks the file, $CORROW_CONFIG names the cluster."""
    return connect(
        config if config and config.exists() else None, dataset, timeout=timeout, raw_roots=raw_roots
    )


def read_result(path: PathLike, db: "Database | None" = None) -> Result:
    """Reads a saved or published result. To reach the cluster it uses `db`, or else $CORROW_CONFIG."""
    if is_url(path):
        db = db or connect()
        with published.brief_copy_of(db, path, ["result"]) as copy:
            return read_result(copy.path, db._for_dataset(saved.read_origin(copy.path).dataset))
    origin = published.read_origin(path)
    if origin.output != "rows":
        raise InputError(f"{path} holds a {origin.output.replace('_', ' ')}, not pairs")
    opener = (lambda: db) if db else partial(connect, dataset=origin.dataset)
    return Result(saved.read_table(path), origin, {}, opener)


def read_search(path: PathLike, db: "Database | None" = None) -> Json:
    """The arguments in a TOML or JSON search file: `snapshot.search(**read_search(path))`.

    For a published one it uses `db`, or else $CORROW_CONFIG.
    """
    file = published.copy_of(db or connect(), path, ["search"]).path if is_url(path) else path
    return published.search_in(file)


class Database(Connection):
    """Safe to share between threads."""

    def __init__(self, config: Config, dataset: str, timeout: float, path: Path | None = None) -> None:
        super().__init__(config, dataset, timeout)
        self._path = path
        self._own_roots: dict[str, str] = {}  # Those that client.toml does not give.
        self._all_nodes = config.nodes  # Also those that `through` has left out.

    def __repr__(self) -> str:
        return f"<corrow.Database {self.dataset!r} on {len(self.gateways)} nodes>"

    def __reduce__(self) -> tuple[Any, ...]:
        """A pickle names client.toml, and holds no token."""
        return _reconnect, (self._path, self.dataset, self._timeout, self._own_roots)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self.gateways.close()
        self.raw_roots.close()

    def through(self, node: int) -> "Database":
        """A connection that asks only this node."""
        if not 0 <= node < len(self._config.nodes):
            raise InputError(f"client.toml lists nodes 0 to {len(self._config.nodes) - 1}, and not {node}")
        single = Database(
            replace(self._config, nodes=[self._config.nodes[node]]), self.dataset, self._timeout, self._path
        )
        single._all_nodes, single._own_roots = self._all_nodes, self._own_roots
        return single

    def snapshot(self, id_or_tag: "str | Snapshot | None" = None) -> Snapshot:
        """The named snapshot, or the latest."""
        return Snapshot.named(self, "latest" if id_or_tag is None else id_or_tag)

    def watch(self, /, since: Any = None, **search: Any) -> Watch:
        """Yields a result whenever more pairs may have become final: each pair once, in order, without end.

        It starts now, or at `since`, so `since=result.final_until` resumes. It waits through failures, and
        warns if a `trim` takes time back. The search's files and published names are read once, now.
        """
        return Watch(self, search, since)

    def runs(self) -> list[Json]:
        """Each run of the latest snapshot: its version, rows, times and columns."""
        return list(self.read("runs")["runs"])

    def datasets(self) -> list[Json]:
        """Each one's `name`, `runs`, `entries`, `start`, `end` and `bytes`. A friend has `of` too."""
        return list(self.read("datasets")["datasets"])

    def log(self) -> list[Json]:
        """Each change and tag, oldest first: `action`, `user`, `time`, `runs`, `snapshot`, `tag`, `message`.

        Every call that makes one takes a `message`.
        """
        return list(self.read("log")["log"])

    def tags(self) -> dict[str, str]:
        """The snapshot id of each tag."""
        return dict(self.read("tags")["tags"])

    def fetch(self, addresses: Any) -> Stream:
        """Batches of `address` and `raw`, verified, in the order asked. A null address gives a null."""
        from corrow.fetch import SCHEMA, as_addresses, fetch_batches

        wanted = as_addresses(addresses)
        return Stream.of_rows(lambda first: fetch_batches(self, wanted[first:]), SCHEMA)

    @overload
    def load(self, events: Any, *, dry_run: Literal[True], **options: Any) -> Json: ...
    @overload
    def load(self, events: Any, **options: Any) -> Snapshot: ...
    def load(self, events: Any, *, dry_run: bool = False, **options: Any) -> Snapshot | Json:
        """Saves whole runs, each atomically, and returns a snapshot that holds them.

        `events` is a path (`FILE[:TREE]`), an Arrow, pandas or awkward table, or a list of them.
        `set` derives columns ("time = sec * 1 s + nsec * 1 ns"); `live` lists the `[start, end]` when the
        detector was on; `columns` and `skip` choose what to read; `decimal` is a CSV's decimal mark.
        `time_step` ("239 ns") accepts times that are rounded to that step. `standard_units` says that a
        file's bare numbers are in ns, MeV and mm, whatever units its comments and attributes name.
        `future` allows times that are still to come, which shut out any live run until then.
        `key` names the columns that tell events of one time apart. The dataset remembers it, for `reprocess`.
        A `dry_run` saves nothing, and returns the `runs` and `columns` that it found.
        """
        return self._upload("load", events, dry_run, options)

    @overload
    def reprocess(self, events: Any, *, dry_run: Literal[True], **options: Any) -> Json: ...
    @overload
    def reprocess(self, events: Any, **options: Any) -> Snapshot: ...
    def reprocess(self, events: Any, *, dry_run: bool = False, **options: Any) -> Snapshot | Json:
        """As `load`, but swaps in a new version of each run. Without `raw`, events keep their records.

        A run loses no column unless `drop_columns` names it, nor over half of its events without
        `drop_events`. An event keeps its record if its number, saved time and `key` match. The saved time is
        `time`, also before `set`, or a column `saved_time`. With `trust_numbers`, the number alone decides.
        A `dry_run` gives each run's `changes`, and its `refusal` if it would drop more than it may.
        """
        return self._upload("reprocess", events, dry_run, options)

    def add_columns(
        self, events: Any, *, of: Snapshot | str, replace: bool = False, **options: Any
    ) -> Snapshot:
        """Adds columns to events of the snapshot `of`, atomically. This dataset is then a friend of its.

        `events` has `run`, `event` and the new columns, in anything that `load` takes, with its options
        for reading. `of` may also be "DATASET" or "DATASET@TAG". Calls merge by event and column. Only with
        `replace` may a value change, and a null then erases one.
        """
        from corrow.loading import add_columns

        events = published.local_events(self, events)
        return Snapshot.after(self, add_columns(self, events, of, replace, **options))

    def revert(self, run: int, version: int, *, message: str | None = None) -> Snapshot:
        """Makes an earlier version of a run the current one."""
        began = self.read("revision", of_dataset=True).get("dataset_revision")
        with self.new_request() as request:
            answer = self.action(
                "revert",
                run=run,
                version=version,
                request=request,
                dataset_revision=began,
                **for_log(message),
            )
            return Snapshot.after(self, answer)

    def vouch(
        self, run: int, *, since: int | None = None, key: str | Iterable[str] | None = None
    ) -> list[int]:
        """Says that each number of a run has meant the same event from version `since` on.

        With `key` instead, the versions are compared by those columns. Friends and results then hold for all
        that agree. Returns the versions that are still numbered otherwise than the current one.
        """
        from corrow.loading import names

        seen = self.read("revision", of_dataset=True).get("dataset_revision")
        answer = self.action(
            "vouch",
            run=run,
            since=since,
            key=None if key is None else names(key),
            dataset_revision=seen,
            ignorable=["dataset_revision"],
        )
        return list(answer["numbered_otherwise"])

    def trim(self, run: int, until: Any, *, message: str | None = None) -> Snapshot:
        """Makes a new version of a run that ends at `until`, without the events and recorded time after it.

        That undoes a batch with a wrong time. A live run is closed first, which stops its writer.
        """
        from corrow.loading import trim_run

        end, said = times.instant(until, "until"), for_log(message)
        live = next((each for each in self.runs() if each["run"] == run and each["live"]), None)
        if not (live and live["rows"] and live["start"] < end < live["end"]):
            return Snapshot.after(self, trim_run(self, run, end, said))
        # The cluster would refuse these too, but only once the run is closed for good.
        if not self.snapshot().count(runs=[run], times=[[live["start"], end]]):
            raise InputError(f"run {run} has recorded no event before {end}, so nothing would be left of it")
        if (usage := self.usage())["quota"] and usage["owned_bytes"] >= usage["quota"]:
            raise ConflictError(
                f"your quota of {usage['quota']} bytes is used up, and a trim stores a new index;"
                " `corrow delete` and `corrow expire` make room"
            )
        try:
            if usage["quota"]:  # The cluster measures the new index before it asks for the run to be closed.
                return Snapshot.after(self, trim_run(self, run, end, said))
        except ConflictError as error:
            if f"run {run} is live" not in str(error):
                raise
        self.open_run(run).close()
        try:
            return Snapshot.after(self, trim_run(self, run, end, said))
        except ConflictError as error:
            raise ConflictError(f"run {run} is now closed, but not trimmed: {error}") from None

    def delete(
        self,
        runs: int | Iterable[int] | None = None,
        *,
        all: bool = False,
        yes: bool = False,
        message: str | None = None,
    ) -> Json:
        """Reports which `runs` would leave the latest snapshot, and their bytes. With `yes` they do.

        Older snapshots keep them until those expire. `all` removes the dataset, with all its snapshots.
        """
        if (runs is None) != all:
            raise InputError("name either the runs to delete, or all (--all)")
        if runs is None:
            return removal.remove(self, "delete", yes, message, all=True)
        listed = list(runs) if isinstance(runs, Iterable) and not isinstance(runs, str | bytes) else [runs]
        return removal.remove(self, "delete", yes, message, runs=listed)

    def expire(self, older_than: Any, *, yes: bool = False, message: str | None = None) -> Json:
        """Reports the untagged snapshots that were superseded that long ago, and what only they hold.

        With `yes` they expire for good, and that is freed.
        """
        if times.lacks_unit(older_than) and older_than != 0:
            raise InputError(f'older_than needs a unit, as in "90 d"; not {older_than!r}')
        return removal.remove(
            self, "expire", yes, message, older_than=times.duration(older_than, "older_than")
        )

    def untag(self, name: str, *, message: str | None = None) -> None:
        """Removes a tag, so that its snapshot can expire. Its name is never used again."""
        self.action("untag", name=name, **for_log(message))

    def publish(self, name: str, what: Any, message: str | None = None) -> str:
        """Saves the next version of `name`, and returns it as "NAME@VERSION". That never changes.

        `what` is a result, or the path of a search, quality, good-run list, table or saved result. Everyone
        can then give "corrow://NAME@VERSION" for such a file. A result keeps its snapshots from expiring.
        """
        from corrow.publishing import publish

        return publish(self, name, what, message)

    def published(self, pattern: str = "*") -> list[Json]:
        """Each version's `name`, `version`, `kind`, `user`, `time`, `message` and `bytes`."""
        return published.listed(self, pattern)

    def unpublish(self, name: str) -> None:
        """Removes "NAME@VERSION" for good, so that its snapshots can expire. The number is not used again."""
        own, version = published.name_and_version(name)
        if version is None:
            raise InputError(f"name the version to unpublish, as in {own}@1")
        with self.new_request(own) as request:
            seen = self.read("revision", dataset=own, of_dataset=True).get("dataset_revision")
            self.action("unpublish", dataset=own, version=version, request=request, dataset_revision=seen)

    def export(self, folder: PathLike, *, part: Sequence[int] | None = None) -> Json:
        """Adds what is new of the latest and tagged snapshots to a folder or URL, as Parquet files.

        `part=(3, 200)` is one job's share. Returns the `files` and `bytes` that it wrote, and whether the
        export is `complete`, as it is once the last job has ended. If interrupted, the same call resumes.
        """
        from corrow.second_site.exporting import export

        return export(self, folder, part)

    def import_from(
        self, folder: PathLike, *, part: Sequence[int] | None = None, name: str | None = None
    ) -> Json:
        """Makes this dataset's latest snapshot and tags those of an export. It loads only what is new.

        `name` chooses among several datasets in the folder. The rest is as for `export`.
        """
        from corrow.second_site.importing import import_from

        return import_from(self, folder, part, name)

    def usage(self) -> Json:
        """The dataset's `index_bytes` and `raw_bytes`, and this user's `owned_bytes` and `quota`."""
        return self.read("usage")

    def open_run(self, run: int, *, future: bool = False) -> "LiveRun":
        """Starts or resumes the live run, fencing any earlier writer. `future` is as for `load`."""
        from corrow.live_run import LiveRun

        return LiveRun(self, run, future)

    def status(self, *, counters: bool = True) -> Json:
        """The cluster's state, as docs/protocol.md describes it."""
        answers = []
        for _ in range(min(len(self.gateways), _STATUS_TRIES)):
            status = self.gateways.read("status", {"counters": counters}, least_patience=0.5)
            # A node that is starting or kept out knows little. One of 0.3.0 or earlier lacks the key.
            if status["ready"] and "kept_out" in status:
                return status
            answers.append(status)
            self.gateways.move_on()
        return max(reversed(answers), key=lambda answer: "kept_out" in answer and "nodes" in answer)

    def requests(self, user: str | None = None, since: Any = None) -> list[Json]:
        """Finished searches, fetches and administrators' actions, in all datasets, oldest first.

        A user sees their own. Without `since` it gives up to the last 1,000. It warns if any may be missing.
        Each try has its `time`, `user`, `node`, `operation`, `dataset`, `request` (cut to 3 kB), `outcome`
        ("ok", "abandoned", "overloaded" or a kind of error), `error`, `seconds`, `cpu_seconds`
        (for a search, of all nodes), `bytes` sent, `slowest_node` and `slowest_seconds`.
        """
        return request_log.finished(self, user, since)

    def cancel(self, search_id: str) -> None:
        """Ends a running search, named as in `status()["searches"]`."""
        self.action("cancel", id=search_id)

    def hold(self, node: int, duration: Any = None, *, undo: bool = False) -> None:
        """Keeps the node's absence from starting a repair, for up to a `duration` such as "30 min".

        The node still counts as one failure, and the hold ends if another fails.
        """
        if undo == (duration is not None):
            raise InputError('give either the duration of the hold, such as "30 min", or undo=True')
        length = {} if undo else {"for": times.duration(duration, "the duration of a hold")}
        self.action("hold", node=node, undo=undo, **length)

    def users(self) -> dict[str, str]:
        """The role of each user."""
        return dict(self.read("users")["users"])

    def add_user(
        self,
        name: str,
        role: str = "read",
        *,
        write: str | Iterable[str] = (),
        quota: str | int | None = None,
        expires: Any = None,
    ) -> Config:
        """Returns the user's credentials, which the cluster does not keep: `write` them to a file.

        The user may load, tag, delete and expire in the datasets that `write` names, such as "ana.*".
        A `quota` ("1 TB") bounds what those hold together. The account ends at the time `expires`.
        """
        given = rights.of_user(write=write, quota=quota, expires=expires)
        given = {key: value for key, value in given.items() if value not in (None, [])}
        token = new_token()
        self.action("add_user", name=name, role=role, token=token, **given)
        return Config(self._all_nodes, token, self._config.authority)

    def set_user(
        self, name: str, role: Any = ..., *, write: Any = ..., quota: Any = ..., expires: Any = ...
    ) -> None:
        """Changes those of the rights of `add_user` that are given. None clears one. The token stays."""
        if not (given := rights.of_user(role=role, write=write, quota=quota, expires=expires)):
            raise InputError("name what is to change: role, write, quota or expires")
        self.action("set_user", name=name, account=self._account_of(name), **given)

    def remove_user(self, name: str) -> None:
        self.action("remove_user", name=name, account=self._account_of(name))

    def restrict(self, readers: str | Iterable[str] | None) -> None:
        """Hides the dataset, its friends and its published results from all but these and administrators.

        It may come before the first write. Only they can write to it, too. None lifts the restriction.
        """
        listed = None if readers is None else rights.names(readers, "readers")
        self.action("restrict", readers=listed)

    def readers(self) -> list[str] | None:
        """Those that `restrict` was given, or None if the dataset has no restriction of its own."""
        readers = self.read("readers")["readers"]
        return None if readers is None else list(readers)

    def _account_of(self, name: str) -> str:
        """Names the very account, so that a try which is repeated or late meets no later one."""
        found = self.read("users")
        if name not in found["users"]:
            raise InputError(f"there is no user {name!r}")
        return str(found["accounts"].get(name, ""))

    def _upload(self, operation: str, events: Any, dry_run: bool, options: dict[str, Any]) -> Snapshot | Json:
        from corrow.loading import load_runs

        answer = load_runs(self, operation, published.local_events(self, events), dry_run=dry_run, **options)
        return answer if dry_run else Snapshot.after(self, answer)
