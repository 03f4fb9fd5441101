"""What 400 analysts ask, and when. docs/benchmarks.md describes the mix."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from random import Random

from bench.harness.detector import SECOND
from bench.harness.history import History
from bench.harness.searches import MILLISECOND, OFF_TIME, VETOED, Cuts
from bench.harness.selection import Search

Span = tuple[int, int]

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
_LOW_THRESHOLD = Cuts(prompt=(0.5, 3.5), delayed=(0.65, 1.1), distance=500, radius=16_000)


@dataclass(frozen=True)
class Request:
    at: float  # Seconds from the start.
    user: int
    kind: str
    search: Search
    scope: Span
    stretch: Span  # Where the answer is compared with an independent engine's.
    cuts: Cuts | None  # If the generator's truth can judge the whole answer.
    latest: bool  # Otherwise on a named snapshot.
    records: int  # How many to fetch afterwards.


class Mix:
    def __init__(self, history: History, stretches: Sequence[Span], seed: int, users: int) -> None:
        self._history = history
        self._stretches = stretches
        self._random = Random(seed)
        self._users = users

    def requests(self, rate: float, seconds: float, kinds: Sequence[str], whole: bool) -> list[Request]:
        """Poisson arrivals, never the same twice. With `whole`, every search covers the whole history."""
        random = self._random
        requests: list[Request] = []
        at = 0.0
        while (at := at + random.expovariate(rate)) < seconds:
            if requests and random.random() < 0.1:
                requests.append(replace(random.choice(requests), at=at))
            else:
                kind = random.choices(kinds, [SHARES[kind] for kind in kinds])[0]
                requests.append(self._request(at, kind, whole))
        return requests

    def _request(self, at: float, kind: str, whole: bool) -> Request:
        random = self._random
        user = random.randrange(min(_SCRIPTED_USERS, self._users) if random.random() < 0.5 else self._users)
        stretch, scope, restriction = self._scope(kind, whole)
        cuts = VETOED.varied(random) if kind == "reactor" else None
        search = (cuts.search() if cuts else self._search(kind)) | restriction
        records = 200_000 if kind == "big fetch" else random.randint(10, 90) * (random.random() < 1 / 15)
        fetches = records if self._history.detector.raw_bytes else 0
        return Request(at, user, kind, search, scope, stretch, cuts, random.random() < 0.5, fetches)

    def _scope(self, kind: str, whole: bool) -> tuple[Span, Span, Search]:
        """A stretch to check, a scope that overlaps it, and the search's keys for that scope."""
        history, random = self._history, self._random
        stretch = random.choice(self._stretches)
        run = 1 + (stretch[0] - history.start) // (history.detector.run_seconds * SECOND)
        reach = random.choice(["whole", "last days", "some runs"])
        if kind == "big fetch":
            scope = stretch[0], stretch[0] + 200 * SECOND
            return stretch, scope, {"times": [scope]}
        if kind == "calibration":
            first, last = run, run
        elif whole or reach == "whole" or kind == "picks":
            return stretch, (history.start, 2**63 - 1), {}
        elif reach == "last days":
            stretch = self._stretches[-1]
            days = min(3 * 86_400 * SECOND, (history.end - history.start) // 10)
            scope = min(history.end - days, stretch[0]), history.end
            return stretch, scope, {"times": [scope]}
        else:
            first, last = random.randint(1, run), random.randint(run, history.runs[-1])
        scope = history.detector.start(first), history.detector.start(last + 1)
        return stretch, scope, {"runs": [f"{first}-{last}"]}

    def _search(self, kind: str) -> Search:
        random = self._random
        shift = round(random.uniform(0, 0.1), 4)
        match kind:
            case "low-threshold":
                return _LOW_THRESHOLD.varied(random).search()
            case "off-time":
                return replace(OFF_TIME, radius=17_200).varied(random).search()
            case "muon followers":
                delayed = f"{4.4 + shift} <= energy <= 5.5"
                return {"prompt": "(flags & 1) != 0", "delayed": delayed, "window": [20_000, 2 * MILLISECOND]}
            case "singles":
                return {"prompt": f"{5.5 + shift} <= energy <= 12 and r < 16 m"}
            case "picks":
                events = range(900 * self._history.detector.run_seconds)
                picks = {(random.choice(self._history.runs), random.choice(events)) for _ in range(20)}
                return {"events": [list(pick) for pick in sorted(picks)]}
            case "calibration":
                return {"prompt": f"{2 + shift} <= energy <= 2.5 and r < 17.2 m"}
        return {"prompt": "energy >= 0"}
