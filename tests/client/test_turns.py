"""A fetch's requests go to the gateways that answer soonest."""

from collections import Counter
from contextlib import ExitStack
from heapq import heappop, heappush

from corrow.turns import Turns


def play(seconds_at, requests=800):
    """Sixteen requests at once, read in order. Gives each one's gateway, and the seconds in all."""
    now, running, ends, chosen = 0.0, [], [], []
    turns = Turns(lambda: now)
    for number in range(requests):
        start = max(now, ends[number - 16]) if number >= 16 else 0
        while running and running[0][0] <= start:
            now, _, ended = heappop(running)
            ended.close()
        now, request = start, ExitStack()
        chosen.append(request.enter_context(turns.take(range(8))))
        ends.append(now + seconds_at(chosen[-1], number))
        heappush(running, (ends[-1], number, request))
    return chosen, max(ends)


def test_gateways_that_are_alike_share_the_requests_from_the_first():
    chosen, _ = play(lambda *_: 1)
    assert Counter(chosen[:16]) == dict.fromkeys(range(8), 2)
    assert all(80 <= count <= 120 for count in Counter(chosen).values())


def test_a_slow_gateway_does_not_set_the_pace():
    chosen, seconds = play(lambda gateway, _: 10 if gateway == 3 else 1)
    assert chosen.count(3) <= 12
    assert seconds < 150  # In turn they would take 500.


def test_one_that_has_recovered_gets_its_share_again():
    chosen, _ = play(lambda gateway, number: 10 if gateway == 3 and number < 16 else 1)
    assert chosen[400:].count(3) >= 40
