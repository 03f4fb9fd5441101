"""From a search to the reactor rate per live day and the neutron's capture time.

corrow up days
export CORROW_CONFIG=days/client.toml
corrow-sim --config $CORROW_CONFIG --runs 216 --low-energy-hz 0    # ten days
corrow quality scan --longest-gap "20 s" --off -o dq.toml
python examples/reactor_rate.py dq.toml
"""

import math
import sys
from dataclasses import dataclass
from typing import Any

import corrow
import numpy as np

MICROSECOND = 1000
DAY = 86_400 * 10**9
ON_TIME = (0, 1000 * MICROSECOND)
CAPTURE = 200 * MICROSECOND  # Roughly the true pairs' mean dt, for their live time.
OFF_TIME = (2 * 10**9, 4 * 10**9)
VOLUME_SHARE = (17.2 / 17.7) ** 3
HYDROGEN_SHARE = 0.99  # The other captures fail the delayed energy cut.

# Each veto looks around one member at a time, so that the selection also works off time.
SELECTION: dict[str, Any] = {
    "prompt": "0.7 <= energy <= 12 and r < 17.2 m and not muon",
    "delayed": "1.9 <= energy <= 2.5 and not muon",
    "where": "distance <= 1.5 m",
    "classes": {"muon": {"events": "(flags & 1) != 0"}},
    "vetoes": [
        {"name": "after a muon", "events": "muon", "around": "either", "window": ["-3 ms", "0 ns"]},
        {
            "name": "near a good track",
            "events": "(flags & 2) != 0",
            "window": ["prompt - 1.2 s", "prompt"],
            "where": "line_distance(prompt, x, y, z, ux, uy, uz) <= 3 m",
        },
        {"name": "after a bad track", "events": "(flags & 4) != 0", "window": ["prompt - 1.2 s", "prompt"]},
    ],
}


@dataclass(frozen=True)
class Measurement:
    value: float
    error: float  # Statistical.

    def __str__(self) -> str:
        return f"{self.value:.1f} +- {self.error:.1f}"


@dataclass(frozen=True)
class Analysis:
    pairs: int
    accidentals: float
    live_days: float
    capture_microseconds: Measurement
    reactor_per_day: Measurement  # In the whole detector, before any cut.


def fit_capture_time(dt: Any, accidentals: float) -> Measurement:
    """Maximum likelihood, on a histogram, for an exponential over a known flat background."""
    counts, edges = dt.to_numpy()
    lifetimes = np.arange(50, 600, 0.1)
    shares = -np.diff(np.exp(-np.outer(1 / lifetimes, edges / MICROSECOND)))
    expected = (counts.sum() - accidentals) * shares / shares.sum(axis=1, keepdims=True) + accidentals / len(
        counts
    )
    likelihood = (counts * np.log(expected)).sum(axis=1)
    within_one_sigma = lifetimes[likelihood >= likelihood.max() - 0.5]
    return Measurement(lifetimes[likelihood.argmax()], np.ptp(within_one_sigma) / 2)


def pairs_and_live_time(snapshot: corrow.Snapshot, **search: Any) -> tuple[int, int]:
    """`count` would also have the pairs that the other modules saw while one was off."""
    runs = snapshot.rates(**search)
    return sum(runs["count"].to_pylist()), sum(runs["live"].to_pylist())


def analyse(snapshot: corrow.Snapshot, quality: str | dict[str, Any]) -> Analysis:
    selection = SELECTION | {"quality": quality}
    pairs, live = pairs_and_live_time(snapshot, window=ON_TIME, dt=ON_TIME[1] // 2, **selection)
    off_time, off_live = pairs_and_live_time(snapshot, window=OFF_TIME, dt=sum(OFF_TIME) // 2, **selection)
    # Off time, the members are vetoed apart, so less time is live.
    scale = (ON_TIME[1] - ON_TIME[0]) * live / ((OFF_TIME[1] - OFF_TIME[0]) * off_live)
    accidentals = scale * off_time
    if pairs <= accidentals:
        raise SystemExit(f"{pairs} pairs, and {accidentals:.1f} expected by chance: load more runs")
    live_days = pairs_and_live_time(snapshot, window=ON_TIME, dt=CAPTURE, **selection)[1] / DAY
    dt = snapshot.histogram({"of": "dt", "bins": 50, "range": ["0 ns", "1 ms"]}, window=ON_TIME, **selection)
    capture = fit_capture_time(dt, accidentals / pairs * dt.sum())

    fitted = snapshot.count(prompt="flags == 0 and not isnan(x)", quality=quality)
    fitted_share = fitted / snapshot.count(prompt="flags == 0", quality=quality)
    window_share = 1 - math.exp(-ON_TIME[1] / MICROSECOND / capture.value)
    exposure = live_days * VOLUME_SHARE * HYDROGEN_SHARE * window_share * fitted_share**2
    rate = Measurement((pairs - accidentals) / exposure, math.sqrt(pairs + scale**2 * off_time) / exposure)
    return Analysis(pairs, accidentals, live_days, capture, rate)


if __name__ == "__main__":
    if len(sys.argv) != 2:
        raise SystemExit(__doc__)
    with corrow.connect() as db:
        found = analyse(db.snapshot(), sys.argv[1])
    print(
        f"{found.pairs} pairs in {found.live_days:.2f} live days, {found.accidentals:.1f} of them by chance"
    )
    print(f"reactor rate: {found.reactor_per_day} a day")
    print(f"capture time: {found.capture_microseconds} us")
