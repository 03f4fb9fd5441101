"""Clocks that count leap seconds, as Unix time doesn't, and the steps that convert from them."""

import re
from collections.abc import Sequence
from datetime import UTC, datetime

from corrow.errors import InputError
from corrow.sources.terms import by_ranges

# Each clock's epoch in Unix seconds, as if it showed UTC; and how many seconds it is behind TAI.
CLOCKS = {"gps": (315964800, 19), "tai1958": (-378691200, 0), "tai1970": (0, 0)}
# From IERS Bulletin C. TAI was 10 s ahead of UTC in 1972, and gained a second before each of these months.
_LEAPS = re.findall(
    r"\S+",
    "1972-07 1973-01 1974-01 1975-01 1976-01 1977-01 1978-01 1979-01 1980-01 1981-07 1982-07 1983-07 1985-07 "
    "1988-01 1990-01 1991-01 1992-07 1993-07 1994-07 1996-01 1997-07 1999-01 2006-01 2009-01 2012-07 2015-07 "
    "2017-01",
)
MOST_LEAD = 10 + len(_LEAPS)
_OUT_OF_RANGE = 18 * 10**9  # As the lead within a leap second, it makes the cluster refuse the row.
_CALL = rf"(?<![\w`])({'|'.join(CLOCKS)})\s*\("


def in_unix_time(target: str, value: str) -> list[str] | None:
    """The steps that `time = gps(...)` stands for: one adds the epoch, and one takes the lead off."""
    if not re.search(_CALL, value):
        return None
    found = re.fullmatch(rf"\s*{_CALL}(.*)\)\s*", value, re.S)
    if target not in ("time", "saved_time") or not found or not _is_one_argument(found[2]):
        raise InputError(
            f"set `{target}`: a clock must enclose the whole of `time`, as in 'time = gps(t * 1 s - 40 ns)'"
        )
    epoch, behind = CLOCKS[found[1]]
    leads = [(start, lead - behind) for lead, start in enumerate(_starts(), 10) if lead >= behind]
    ranges = [(start + lead, lead) for start, lead in leads]
    ranges += [(start - 1, _OUT_OF_RANGE) for start, _ in ranges[1:]]
    lead = by_ranges(target, [(f"{start} s", f"{lead} s") for start, lead in sorted(ranges)])
    return [f"{target} = {epoch} s + ({found[2]})", f"{target} = {target} - {lead}"]


def _starts() -> list[int]:
    """The Unix seconds from which each of TAI's leads has held."""
    months = (datetime.strptime(month, "%Y-%m").replace(tzinfo=UTC) for month in ("1972-01", *_LEAPS))
    return [int(month.timestamp()) for month in months]


def leap_seconds_in(steps: Sequence[str]) -> dict[str, object]:
    """The keys of a load whose `time` has the leap seconds taken out. Nodes of 0.9.0 pass over them."""
    if not any(step.startswith("time = ") and f"{_OUT_OF_RANGE} s" in step for step in steps):
        return {}
    return {"leap_seconds": [start * 10**9 for start in _starts()[1:]], "ignorable": ["leap_seconds"]}


def refuse_leap_second(error: InputError) -> None:
    """If that is why the cluster refused a row or a run."""
    if found := re.match(r"(run \d+ has events on both sides of the leap second before) (\d+)", str(error)):
        start = int(found[2]) // 10**9
        lead = 9 + _starts().index(start)
        fixed = ", ".join(
            f"`{epoch + behind - lead} s + X` for {clock}(X)" for clock, (epoch, behind) in CLOCKS.items()
        )
        raise InputError(
            f"{found[1]} {datetime.fromtimestamp(start, UTC):%Y-%m-%d}, which Unix time lacks, so `dt` would "
            f"be a second short there. Load this run by itself, on the clock as it stood before: {fixed}"
        ) from None
    if found := re.match(r"(set `(\w+)`).* in (row [0-9,]*[0-9]).* int64.*\s+\2 - where\(\2 < ", str(error)):
        raise InputError(
            f"{found[1]}: {found[3]} lies in a leap second, which Unix time lacks: leave its events out"
        ) from None


def _is_one_argument(text: str) -> bool:
    while (shorter := re.sub(r"\([^()]*\)", "", text)) != text:
        text = shorter
    return not re.search("[(),]", text)
