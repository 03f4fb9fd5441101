"""The settings that a node takes. `corrow init` must judge them without a `corrowd` to ask."""

from collections.abc import Mapping
from typing import Any

from corrow.errors import InputError

_ANY = 1e15
_SECONDS = (0.001, 1e9)
# The least and the most, as in src/corrowd/settings.cc. All but times are whole numbers.
RANGES: dict[str, tuple[float, float]] = {
    "abandon_after_seconds": _SECONDS,
    "append_bytes": (16 << 20, _ANY),
    "cache_bytes": (0, _ANY),
    "cores": (1, 1024),
    "disk_timeout_seconds": _SECONDS,
    "down_after_seconds": _SECONDS,
    "election_timeout_seconds": (0.1, 3),
    "load_bytes": (768 << 20, _ANY),
    "raw_data_fragments": (1, 20),
    "raw_parity_fragments": (2, 8),
    "rebalance_pause_seconds": _SECONDS,
    "repair_bytes_per_second": (1, _ANY),
    "repair_delay_seconds": _SECONDS,
    "request_bytes": (16 << 20, _ANY),
    "scrub_bytes_per_second": (1, _ANY),
    "scrub_pause_seconds": _SECONDS,
    "segment_rows": (1, 1 << 24),
    "sort_rows": (1, 1 << 26),
    "sweep_grace_seconds": _SECONDS,
}


def check_settings(settings: Mapping[str, Any]) -> None:
    """None, which goes back to the default, suits any name: it is how a wrong one is taken out."""
    for name, value in settings.items():
        if value is None:
            continue
        if name not in RANGES:
            raise InputError(f"there is no setting {name!r}; there are {', '.join(RANGES)}")
        least, most = RANGES[name]
        if isinstance(value, bool) or not (isinstance(value, int | float) and least <= value <= most):
            raise InputError(
                f"the setting {name!r} must be a number from {least:.10g} to {most:.10g}, not {value!r}"
            )
        if value % 1 and not name.endswith("_seconds"):
            raise InputError(f"the setting {name!r} must be a whole number, not {value!r}")
