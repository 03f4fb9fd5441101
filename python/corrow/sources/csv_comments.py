"""Units that a CSV file's titles and comments give in words, as in `# x, y and z in cm`."""

import re
from collections.abc import Iterable, Mapping
from itertools import takewhile

from corrow.sources.units import any_of, kind_of, known_unit, may_measure

_NUMBER = r"[-+]?\.?[0-9]"
_MENTION = re.compile(
    rf"""(?: (?P<bracket>[(\[]) | [:=/] | \b(?:(?:in\ )?units?\ of|in)\b )
    \s* ['"]? (?P<unit>[^\W\d]+) \b (?![/*^])
    # What has a value of its own is no column, as in `live time (s): 3600`.
    (?! [)\]]? (?: \s*(?:[:=]|is\b)\s*{_NUMBER} | [\s,;]*{_NUMBER}[0-9.e\s,;]*$ ) | \s+{_NUMBER} )""",
    re.VERBOSE | re.IGNORECASE,
)
_FILLERS = {"all", "the", "of", "and", "is", "are", "in"}
_FILLERS |= {"unit", "units", "value", "values", "given", "measured"}
_OF_A_KIND = {"lengths", "position", "positions", "coordinates", "distances"}
_OF_A_KIND |= {"energies", "times", "timestamps"}
_OF_THE_RUN = {"live", "dead", "exposure", "beam"}


def units_in(comments: Iterable[str], columns: Mapping[str, str]) -> dict[str, str]:
    """By column, or by `any_of` its kind if it names none. `columns` are by their headings in lower case."""
    found: dict[str, str] = {}
    for comment in comments:
        start = 0
        for mention in _MENTION.finditer(comment):
            unit = known_unit(mention["unit"])
            if unit and (mention["bracket"] or mention["unit"].lower() not in columns):
                found |= dict.fromkeys(_subjects(comment[start : mention.start()], unit, columns), unit)
                start = mention.end()
    return found


def _subjects(before: str, unit: str, columns: Mapping[str, str]) -> list[str]:
    """The columns that are named right before the unit, or else at the start of a line that explains one."""
    words = re.findall(r"\w+", before.lower())
    last = [*takewhile(lambda word: word in columns or word in _FILLERS, reversed(words))]
    other = words[-len(last) - 1] if len(last) < len(words) else None
    if other in _OF_THE_RUN:
        return []
    named = [word for word in last if word in columns] or re.findall(
        r"^[\W0-9]*(\w+) *[-:=][^,;]*$", before.lower()
    )
    if named := [columns[word] for word in named if word in columns]:
        return [name for name in named if may_measure(unit, name)]
    return [any_of(kind_of(unit))] if other in _OF_A_KIND or (last and other is None) else []
