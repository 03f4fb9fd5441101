"""A short, valid search of two events is never answered, and keeps a core of every node busy after its
client left.

Cause: `estimate` (src/expr/estimate.cc) works out a sum's operands, and then again the centres among
`SquaredLength::parts`, once for `x**2 + y**2` and once for the whole sum. `take_sphere`
(src/search/pipeline/condition.cc) calls it through `can_fail`, with a limit on the distance assumed.
"""

import corrow
from corrow.local import LocalCluster

from tests.limits.too_dear import KNOWN

pytestmark = KNOWN
T0 = 1_700_000_000 * 10**9
EVENTS = {
    "run": [1, 1],
    "event": [0, 1],
    "time": [T0, T0 + 1000],
    "x": [0.0, 1.0],
    "y": [0.0, 0.0],
    "z": [0.0, 0.0],
}


def count(tmp_path, limit):
    length = "1 m"
    for _ in range(22):
        length = f"sqrt((prompt.x - {length})**2 + prompt.y**2 + prompt.z**2)"
    with LocalCluster.up(tmp_path / "cluster", nodes=5) as cluster:
        cluster.connect().load(EVENTS)
        snapshot = cluster.connect(timeout=30).snapshot()
        return snapshot.count(window=["0 ns", "1 ms"], where=f"{length} < 2 km and {limit}")


def test_it_is_answered_or_refused(tmp_path):
    try:
        assert count(tmp_path, "distance * 2 < 8 m") == 1
    except corrow.InputError as error:
        assert "limit" in str(error)
