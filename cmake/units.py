"""Chooses which sources are compiled together, so that their headers and templates are compiled once.

Two sources share a unit only if neither uses a name that the other keeps to itself. Otherwise a source's unit
follows from its name, so an edit moves no others. It prints a CMake list of PATH=UNIT.
"""

import re
import zlib
from collections import defaultdict
from functools import cache
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
FILES_IN_A_UNIT = {"src/*/": 7, "tests/unit/*/": 4}  # On average.
NO_NAMES = {"alignas", "bool", "const", "decltype", "double", "noexcept", "operator", "size_t", "try", "void"}


@cache
def code(path: Path) -> str:
    """Without strings and comments."""
    return re.sub(r'R"(\w*)\((?s:.*?)\)\1"|\'\\?"\'|"(?:\\.|[^"\\\n])*"|//.*', "", path.read_text())


def declared(text: str) -> set[str]:
    """The names at the level of a namespace, whose declarations clang-format starts in the first column."""
    names = set(re.findall(r"\bk[A-Z]\w*", " ".join(re.findall(r"^enum (?!class)[^}]*", text, re.M))))
    for line in re.findall(r"^(?!TEST|INSTANTIATE|namespace|static_assert|using [\w:]+;)[\w[].*", text, re.M):
        head = re.split(r" =|\{|;| : ", re.sub(r"^template <[^>]*>|\[\[.*?\]\]", "", line))[0]
        names |= set(re.findall(r"(?<![\w:])(\w+)(?:\(|\[|(?: final)? *$)", head))
    return names - NO_NAMES


@cache
def included(path: Path) -> frozenset[str]:
    """The names that the project's headers give it."""
    names = re.findall(r'^#include "(.*\.h)"', path.read_text(), re.M)
    headers = [ROOT / top / name for top in ["src", "tests"] for name in names]
    return frozenset().union(*map(offered, filter(Path.exists, headers)))


@cache
def offered(header: Path) -> frozenset[str]:
    return included(header) | declared(code(header))


@cache
def private(source: Path) -> set[str]:
    unnamed = "".join(re.findall(r"^namespace \{$.*?^\}  $", code(source), re.M | re.S))
    return declared(unnamed) | (declared(code(source)) - included(source))


@cache
def used(source: Path) -> set[str]:
    return set(re.findall(r"(?<![\w.])(?<!->)(?<!std::)\w+", code(source))) | included(source)


def clash(one: Path, other: Path) -> bool:
    leaks = any(
        re.search(r"^(#define|#include <linux|using namespace)", code(each), re.M) for each in [one, other]
    )
    return leaks or bool(private(one) & used(other) or private(other) & used(one))


def units(sources: list[Path], count: int) -> dict[str, list[Path]]:
    found = defaultdict[str, list[Path]](list)
    for source in sources:
        name = str(zlib.crc32(source.name.encode()) % count)
        while any(clash(source, other) for other in found[name]):
            name += "x"
        found[name].append(source)
    return found


if __name__ == "__main__":
    for pattern, size in FILES_IN_A_UNIT.items():
        for folder in sorted(ROOT.glob(pattern)):
            sources = sorted(folder.rglob("*.cc"))
            for name, unit in units(sources, len(sources) // size or 1).items():
                print(*(f"{source}={name};" for source in unit), sep="", end="")
