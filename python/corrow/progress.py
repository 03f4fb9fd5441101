"""A progress bar that appears only for long work, and only where someone is watching."""

import sys
import time
from typing import Any, Self

_DELAY_SECONDS = 1.0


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
