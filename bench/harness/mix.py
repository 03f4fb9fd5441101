"""What 400 analysts ask, and when. docs/benchmarks.md describes the mix."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from random import Random

from bench.harness.cuts import Cut, Range
from bench.harness.detector import SECOND
from bench.harness.drawn import Analyst
from bench.harness.history import History
from bench.harness.searches import VETOED, Cuts
from bench.harness.selection import Search, Selection, Span

SHARES = {
    "reactor": 50,
    "low-threshold": 12,
    "off-time": 10,
    "muon followers": 8,
    "singles": 8,
    "picks": 7,
    "calibration": 4.9,
    "big fetch": 0.1,
}
_SCRIPTED_USERS = 10
_SURE_HZ = 500  # No detector's rate drifts below it.
_SWEEP_STEPS = 12, 48

Draw = Callable[[Analyst], Selection]
DRAWS: dict[str, list[Draw]] = {
    "reactor": [Analyst.standard],
    "low-threshold": [Analyst.low_threshold, Analyst.bi_po, Analyst.bi_po, Analyst.bi_po],
    "off-time": [Analyst.off_time, Analyst.shifts],
    "muon followers": [Analyst.muon_followers, Analyst.muon_followers, Analyst.lithium],
    "singles": [Analyst.singles],
    "calibration": [Analyst.capture_peak],
    "big fetch": [lambda _: Selection(Cut(Range("energy", 0, 10**6)))],
}


@dataclass(frozen=True)
class Request:
    at: float  # Seconds from the start.
    user: int
    kind: str
    search: Search
    scope: Span
    selection: Selection | None  # None for picks.
    cuts: Cuts | None  # If the generator's truth can judge the whole answer.
    latest: bool  # Otherwise on a named snapshot.
    records: int  # How many to fetch afterwards.
    counted: bool = False  # Otherwise it asks for the rows.


class Mix:
    def __init__(self, history: History, stretches: Sequence[Span], seed: int, users: int) -> None:
        self._history = history
        self._stretches = stretches
        self._random = Random(seed)
        self._users = users
        self._scripts: dict[tuple[int, str], list[Selection]] = {}  # What a user has yet to ask, of a kind.

    def requests(
        self, rate: float, seconds: float, kinds: Sequence[str], whole: bool, fresh: bool
    ) -> list[Request]:
        """Poisson arrivals. With `whole`, all cover the whole history. With `fresh`, none is like another."""
        random = self._random
        requests: list[Request] = []
        at = 0.0
        while (at := at + random.expovariate(rate)) < seconds:
            if requests and not fresh and random.random() < 0.1:
                requests.append(replace(random.choice(requests), at=at))
            else:
                kind = random.choices(kinds, [SHARES[kind] for kind in kinds])[0]
                requests.append(self.request(kind, whole, fresh, at))
        return requests

    def request(self, kind: str, whole: bool = True, fresh: bool = True, at: float = 0) -> Request:
        random, history = self._random, self._history
        busy = random.random() < 0.5
        user = random.randrange(min(_SCRIPTED_USERS, self._users) if busy else self._users)
        cuts, selection = None, None
        if kind == "reactor" and history.detector.detector == "juno" and random.random() < 0.1:
            cuts = VETOED.varied(random)
            selection = cuts.selection()
        elif kind in DRAWS:
            selection = self._scripted(user, kind) if busy and not fresh else self._drawn(kind)
        scope, restriction = self._scope(kind, whole)
        search = (selection.search() if selection else self._picks()) | restriction
        records = 200_000 if kind == "big fetch" else random.randint(10, 90) * (random.random() < 1 / 15)
        fetches = records if history.detector.raw_bytes else 0
        return Request(at, user, kind, search, scope, selection, cuts, random.random() < 0.5, fetches)

    def _analyst(self) -> Analyst:
        return Analyst(self._history.described, self._random)

    def _drawn(self, kind: str) -> Selection:
        return self._random.choice(DRAWS[kind])(self._analyst())

    def _scripted(self, user: int, kind: str) -> Selection:
        if not self._scripts.get((user, kind)):
            base = self._drawn(kind)
            steps = self._random.randint(*_SWEEP_STEPS)
            self._scripts[user, kind] = self._analyst().sweep(base, steps) if base.delayed else [base]
        return self._scripts[user, kind].pop(0)

    def _scope(self, kind: str, whole: bool) -> tuple[Span, Search]:
        """A scope that overlaps a stretch which is checked, and the search's keys for it."""
        history, random = self._history, self._random
        stretch = random.choice(self._stretches)
        run = 1 + (stretch[0] - history.start) // (history.detector.run_seconds * SECOND)
        reach = random.choice(["whole", "last days", "some runs"])
        if kind == "big fetch":
            scope = stretch[0], stretch[0] + 200 * SECOND
            return scope, {"times": [scope]}
        if kind == "calibration":
            first, last = run, run
        elif whole or reach == "whole" or kind == "picks":
            return (history.start, 2**63 - 1), {}
        elif reach == "last days":
            stretch = self._stretches[-1]
            days = min(3 * 86_400 * SECOND, (history.end - history.start) // 10)
            scope = min(history.end - days, stretch[0]), history.end
            return scope, {"times": [scope]}
        else:
            first, last = random.randint(1, run), random.randint(run, history.runs[-1])
        scope = history.detector.start(first), history.detector.start(last + 1)
        return scope, {"runs": [f"{first}-{last}"]}

    def _picks(self) -> Search:
        random, history = self._random, self._history
        events = range(_SURE_HZ * history.detector.run_seconds)
        picks = {(random.choice(history.runs), random.choice(events)) for _ in range(20)}
        return {"events": [list(pick) for pick in sorted(picks)]}
