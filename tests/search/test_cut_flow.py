"""A cut flow has a line for every step."""

from .random_events import EPOCH


def test_steps_that_share_a_name_are_numbered(db):
    snapshot = db.load({"time": [EPOCH + i for i in range(10)], "run": [1] * 10, "event": list(range(10))})
    names = ["muon", "muon", "where", None, "veto 4", "prompt"]
    vetoes = [{"name": name, "events": "event == 0", "window": [-i, 0]} for i, name in enumerate(names, 1)]
    flow = snapshot.cut_flow(where="prompt.event < 9", vetoes=vetoes)
    steps = ["prompt", "where", "muon", "muon (2)", "where (2)", "veto 4", "veto 4 (2)", "prompt (2)"]
    assert list(flow.items()) == list(zip(steps, range(10, 2, -1), strict=True))
