"""Units that a CSV file's titles and comments plainly give its columns, as in `# x, y and z in cm`."""

import re
from collections.abc import Iterable, Iterator, Mapping

from corrow.sources.units import all_of, any_of, kind_of, known_unit, may_measure

_NUMBER = r"[-+]?\.?[0-9]"
_IN = r"\b(?:(?:in\ )?units?\ of|in)\b"
_MENTION = re.compile(
    rf"""(?: (?: (?P<bracket>[(\[]) | [:=] ) (?: \s*{_IN} )? | / | {_IN} )
    \s* ['"]? (?P<unit>[^\W\d]+) \b (?! \s*[/*^] | -[0-9] | \ per\b )
    # What has a value of its own is no column, as in `live time (s): 3600`.
    (?! [)\]]? (?: \s*(?:[:=]|is\b)[\s(\[]*{_NUMBER} | [\s,;]*{_NUMBER}[0-9.e\s,;]*$ ) | \s+{_NUMBER} )""",
    re.VERBOSE | re.IGNORECASE,
)
_VALUE = rf"\s*{_NUMBER}[0-9]*(?:\.[0-9]*)?(?:e[-+]?[0-9]+)?\s*"
# Nor is it a column if its value comes first, as in `time: 300 [s]`.
_LABEL = re.compile(rf"(?:^|[,;])[\W0-9]*(\w+) *(?:[:=]|- )(?!{_VALUE}(?:(?:±|\+/?-){_VALUE})?$)[^,;]*$")
_MEMBERS = re.compile(r"(?<=\w) *\(([xyz](?:, *[xyz])+)\) *$")  # As in `position (x, y, z)`.
_OF_ALL = {"all", "unit", "units", "value", "values"}
_OF_A_KIND = {"lengths", "position", "positions", "coordinate", "coordinates", "distances"}
_OF_A_KIND |= {"energies", "times", "timestamps"}
# Any other word makes it another thing, as in `drift time`, `source position` or `resolution of x`.
_NEUTRAL = _OF_ALL | {"the", "of", "and", "is", "are", "in", "given", "stored", "column", "columns", "event"}
_NEUTRAL |= {"measured", "deposited", "reconstructed", "calibrated", "visible", "total", "fitted"}
_NEUTRAL |= {"vertex", "hit", "interaction", "trigger", "unix", "expressed"}
_CLAUSE = re.compile(r"[;:=(){}\[\]]|\. | - |\b(?:with|that|where)\b")


def units_in(comments: Iterable[str], columns: Mapping[str, str]) -> Iterator[tuple[str, str]]:
    """Each column, or `any_of` a kind, with a unit. `columns` are by their headings in lower case."""
    columns = {word: name for word, name in columns.items() if word not in ("run", "event")}
    for comment in comments:
        start = 0
        for mention in _MENTION.finditer(comment):
            unit = known_unit(mention["unit"])
            if not unit or (not mention["bracket"] and mention["unit"].lower() in columns):
                continue
            before = comment[start : mention.start()].lower()
            label = _LABEL.search(before)
            if label and label[1] in columns and mention[0][0] != "/":  # `pe/keV` is not in keV.
                subjects = [columns[label[1]]]
            else:
                subjects = _subjects(before, unit, columns, opens_line=not start)
            yield from ((each, unit) for each in subjects if may_measure(unit, each))
            start = mention.end()


def _subjects(before: str, unit: str, columns: Mapping[str, str], *, opens_line: bool) -> list[str]:
    """What the words right before a unit name, if they name nothing else."""
    before = _MEMBERS.sub(r" \1", re.sub(r"_(?=units? *$)", " ", before))
    words: list[str] = []
    for item in reversed(re.split(r",|\band\b", _CLAUSE.split(before)[-1])):
        own = re.findall(r"\b[^\W\d]\w*", item)
        named = [word for word in own if word in columns]
        is_compound = len(named) > 1 and len(named[-1]) > 1 and not re.search("[/&]", item)  # Not `x y z`.
        if is_compound or set(own) - {*named, *_NEUTRAL, *_OF_A_KIND}:
            if own[-1] in columns and may_measure(unit, columns[own[-1]]):
                return []  # The whole list is of that other thing, as in `source x, y and z`.
            break
        words += own
    if named := [columns[word] for word in words if word in columns]:
        return named
    kind = kind_of(unit)
    is_alone = opens_line and len(words) == len(re.findall(r"\w+", before))
    if _OF_ALL.intersection(words) or (is_alone and _OF_A_KIND.intersection(words)):
        is_of_value = "value" in columns and "values" in words and not {"all", *_OF_A_KIND} & {*words}
        return [any_of(kind), all_of(kind), *([columns["value"]] if is_of_value else [])]
    return [any_of(kind)] if _OF_A_KIND.intersection(words) else []
