"""A progress bar that appears only for long work, and only where someone is watching."""

import sys
import time
from typing import Any, Self

_DELAY_SECONDS = 1.0
_PARTS = 1000


class Progress:
    def __init__(self, label: str, unit: str, total: int | None = None) -> None:
        self._settings = {"desc": label, "unit": unit, "total": total, "unit_scale": True, "leave": False}
        self._due = time.monotonic() + _DELAY_SECONDS
        self._bar: Any = None
        self._done = 0

    def add(self, amount: int) -> None:
        self._done += amount
        if self._bar is not None:
            self._bar.update(amount)
        elif time.monotonic() >= self._due and (sys.stderr.isatty() or "ipykernel" in sys.modules):
            from tqdm import tqdm

            self._bar = tqdm(initial=self._done, miniters=0, **self._settings)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        if self._bar is not None:
            self._bar.close()


class SearchProgress(Progress):
    """By the share of its scope that is done. Live time and rates take several steps, each with its own."""

    def __init__(self) -> None:
        super().__init__("searching", "", _PARTS)
        self._settings["bar_format"] = "{l_bar}{bar}| {elapsed}{postfix}"
        self._step: int | None = None

    def reach(self, share: float, rows: int, step: int | None) -> None:
        """A search that goes on through another gateway counts anew, so the bar waits for it."""
        done = round(share * _PARTS)
        if step == self._step:
            done = max(done, self._done)
        self._step = step
        if self._bar is not None:
            self._bar.set_postfix_str(
                f"step {step}" if step else f"{rows:,} rows" * bool(rows), refresh=False
            )
        self.add(done - self._done)
