"""`include` adds the definitions of other searches."""

import corrow
import pytest
from corrow import InputError

from tests.friends.events import PAIRS

SHARED = """
prompt = "false"

[classes]
quiet = "e < 2"

[define]
e = "energy * scale"

[tables]
scale = "scale.csv"

[near.last]
events = "quiet"
window = ["prompt - 1 s", "prompt"]
columns = { gap = "dt(prompt)" }

[[vetoes]]
name = "early"
events = "quiet and event < 30"
window = ["prompt - 1 s", "prompt"]
"""
VETO = {"events": "event == 99", "window": ["prompt", "prompt + 1 s"]}


@pytest.fixture
def shared(file):
    file("scale.csv", "run,scale\n1,1.0\n2,0.5\n3,1.0\n")
    return file("shared.toml", SHARED)


def test_it_gives_what_the_same_keys_in_one_search_give(snapshot, shared, url):
    own = PAIRS | {"prompt": "e > 3 and twice > 0", "define": {"twice": "2 * e"}, "vetoes": [VETO]}
    keys = corrow.read_search(shared)
    whole = keys | own | {"define": keys["define"] | own["define"], "vetoes": [*keys["vetoes"], VETO]}
    expected = snapshot.search(**whole)
    assert len(expected) == 12
    published = url("shared.toml", SHARED)
    for include in [shared], str(shared), [published], [published, shared]:
        result = snapshot.search(**own, include=include)
        assert result.table == expected.table == snapshot.search(**result.search).table
        assert list(snapshot.cut_flow(**own, include=include))[-2:] == ["early", "veto 2"]
    assert "include" not in result.search and result.search["published"] == [f"{published}@1"]


def test_vetoes_keep_their_order(snapshot, shared):
    own = [VETO | {"name": name} for name in "aba"]
    steps = snapshot.cut_flow(**PAIRS, vetoes=own, include=[shared, shared])
    assert [*steps][-4:] == ["early", "a", "b", "a (2)"]


def test_two_files_may_include_a_third(snapshot, shared, file, cli):
    file("a.toml", 'include = "shared.toml"\n[classes]\na = "e > 3"\n')
    file("b.toml", 'include = ["shared.toml"]\n[classes]\nb = "e > 0"\n')
    file("both.toml", 'prompt = "a and b"\ninclude = ["a.toml"]\n')
    assert cli("search", "both.toml", "--include", "b.toml", "--count").stdout == "14\n"


def test_each_search_of_a_sweep_has_them(snapshot, shared):
    assert snapshot.sweep([{}, {"vetoes": [VETO]}], prompt="e > 3", include=[shared]) == [14, 12]
    assert snapshot.sweep({"prompt": "e > {e}", "include": [shared], "sweep": {"e": [3, 6]}}) == [14, 0]


@pytest.mark.parametrize(
    ("own", "name"),
    [
        ({"classes": {"quiet": "e < 1"}}, "class `quiet`"),
        ({"define": {"e": "energy"}}, "quantity `e`"),
        ({"tables": {"scale": {"by": "run", "values": {1: 1.0, 2: 1.0, 3: 1.0}}}}, "table `scale`"),
        ({"near": {"last": VETO}}, "near `last`"),
        ({"vetoes": [VETO | {"name": "early"}]}, "veto `early`"),
    ],
)
def test_a_name_that_is_defined_twice_differently_is_refused(snapshot, shared, own, name):
    with pytest.raises(
        InputError, match=f"the {name} is defined in shared.toml, and differently in the search"
    ):
        snapshot.count(**own, include=[shared])


def test_other_mistakes(snapshot, file):
    for include, cause in [
        (file("circle.toml", 'include = "circle.toml"\n'), "includes itself"),
        (file("bare.toml", 'prompt = "true"\n'), "has no classes"),
        ("none.toml", "can't read none.toml"),
        ([3], "name a search's file"),
    ]:
        with pytest.raises(InputError, match=cause):
            snapshot.count(include=include)
    with pytest.raises(InputError, match="`include` stands below"):
        corrow.read_search(file("below.toml", '[classes]\na = "true"\ninclude = "bare.toml"\n'))
