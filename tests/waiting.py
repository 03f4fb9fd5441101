"""Waiting for what a cluster does in the background."""

import time


def eventually(condition, seconds=60):
    """Returns the first true value of `condition()`, and fails if none comes in time."""
    deadline = time.monotonic() + seconds
    while not (found := condition()):
        assert time.monotonic() < deadline, f"it did not happen within {seconds} s"
        time.sleep(0.02)
    return found
