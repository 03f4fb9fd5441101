"""`plant` is too slow for the suite, but must keep up with the sources."""

from . import planted


def test_every_bug_still_has_its_place():
    for name, bug in planted.BUGS.items():
        assert bug.code in planted.with_bug(bug), name
