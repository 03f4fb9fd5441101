"""What a quality's entries and its `longest_gap` mean, and that the advice on them leads to the true rate."""

import numpy as np
import pytest
from corrow import InputError

from tests.declarations import always, scanned, settled

from .known_detectors import EPOCH, nanoseconds, within
from .random_events import SECOND

TRIPS = [(50, 170), *((start, start + 40) for start in range(200, 1000, 100))]
ADVISED = {"longest_gap": "130 s", "parts": {"module": [0, 1, 2]}}  # 40 mean gaps of module 0.


def uneven_modules(db, is_lost):
    """Module 0 has 0.3 Hz and the others 50 Hz. Module 2 loses the events that `is_lost` in its trips."""
    rng = np.random.default_rng(2)
    module = np.repeat([0, 1, 2], [300, 50_000, 50_000])
    t, psd = rng.uniform(0, 1000, len(module)), rng.random(len(module))
    kept = ~((module == 2) & within(t, TRIPS) & is_lost(psd))
    events = {"time": nanoseconds(t), "run": 0 * module + 1, "event": np.arange(len(t))}
    events |= {"module": module, "psd": psd}
    return db.load({name: values[kept] for name, values in events.items()})


def test_a_scan_finds_a_busy_parts_trips_beside_a_slow_part(db):
    snapshot = uneven_modules(db, lambda psd: psd >= 0)
    with pytest.raises(InputError, match="module 2 has no event"):
        snapshot.rates(by="module", quality=ADVISED, times=nanoseconds([[180, 1000]]))
    quality = scanned(snapshot, ADVISED)
    assert [entry["module"] for entry in quality["off"]] == [2] * len(TRIPS)
    rates = snapshot.rates(by="module", quality=quality)["rate"].to_pylist()
    assert rates == pytest.approx([0.3, 50, 50], rel=0.02)


def test_a_busy_parts_members_may_not_fall_silent_beside_a_slow_part(db):
    snapshot = uneven_modules(db, lambda psd: psd > 0.5)
    rates, _ = settled(snapshot.rates, {"prompt": "psd > 0.5", "by": "module", "quality": ADVISED}, always)
    assert rates["rate"].to_pylist()[1:] == pytest.approx([25, 25], rel=0.03)


def two_runs(db, start):
    event = np.arange(2000)
    events = {"run": 4100 + event // 1000, "event": event, "time": start + event * SECOND // 10}
    return db.load(events, set="time = time * 1 ns")


@pytest.mark.parametrize(
    ("start", "entry"),
    [
        (EPOCH, {"runs": [4101], "times": [20, 50]}),
        (EPOCH, {"times": [0, 50]}),
        (EPOCH, {"runs": [4101], "times": [EPOCH + 3720 * SECOND, EPOCH + 3750 * SECOND]}),
        (EPOCH, {"runs": ["4101-4200"], "times": [EPOCH + 20 * SECOND, EPOCH + 50 * SECOND]}),
        (EPOCH, {"times": [EPOCH + SECOND, EPOCH + SECOND]}),
        (0, {"runs": [4101], "times": [20 * SECOND, 50 * SECOND]}),
    ],
    ids=["seconds of the run", "no run", "local time", "another run's", "empty", "a clock from 0"],
)
def test_an_entry_that_can_never_hold_is_refused(db, start, entry):
    snapshot = two_runs(db, start)
    with pytest.raises(InputError, match="quality"):
        snapshot.count(quality={"off": [entry]})
    cured = {"runs": [4101], "times": [start + 120 * SECOND, start + 150 * SECOND]}
    assert snapshot.count(quality={"off": [cured]}) == 1700


def test_an_entry_may_be_about_time_that_is_yet_to_come(db):
    two_runs(db, EPOCH)
    later = [EPOCH + 400 * SECOND, EPOCH + 500 * SECOND]
    run = db.open_run(4102)
    run.append({"event": [0], "time": [EPOCH + 300 * SECOND]}, until=EPOCH + 301 * SECOND)
    off = [{"runs": runs, "times": later} for runs in ([4102], [4103], [4100, 4103])]
    assert db.snapshot().count(quality={"off": off}) == 2001
