"""The search language by brute force. It shares no code with the engine, and is what tests compare it with.

    expected = reference.search(events, spec)          # events: an Arrow table of a snapshot's rows
    reference.assert_same(result.table, expected)

It takes valid searches only, and makes none of the engine's refusals.
"""

from .compare import assert_same, difference
from .pairs import Pairs, search

__all__ = ["Pairs", "assert_same", "difference", "search"]
