"""Names the tests that have failed, with their assertions. It reads pytest's JUnit files and ctest's logs."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path
from xml.etree import ElementTree

MOST_LINES = 12  # Of one assertion.
MOST_COLUMNS = 300

Failure = tuple[str, str]  # The test's name, and why.


def of_pytest(report: Path) -> Iterator[Failure]:
    for case in ElementTree.parse(report).iter("testcase"):
        for fault in [*case.iter("failure"), *case.iter("error")]:
            place = (fault.text or "").strip().rpartition("\n")[2]
            yield f"{case.get('classname')}::{case.get('name')}", f"{place}\n{fault.get('message')}"


def of_ctest(log: Path) -> Iterator[Failure]:
    for program in re.split(r"^\d+/\d+ Testing: ", log.read_text(errors="replace"), flags=re.M)[1:]:
        if "\nTest Passed.\n" in program:
            continue
        name = program.partition("\n")[0]
        output = program.partition("\n<end of output>")[0]
        cases = output.split("[ RUN      ] ")[1:]
        failed = [case for case in cases if not re.search(r"\[ +(OK|SKIPPED) \]", case)]
        for case in failed or [f"outside its tests\n{output}"]:
            cause = re.search(r"^.*(: Failure$|Sanitizer|runtime error)", case, flags=re.M)
            last_lines = "\n".join(case.splitlines()[1:][-MOST_LINES:])  # It crashed, or timed out.
            yield f"{name}: {case.splitlines()[0]}", case[cause.start() :] if cause else last_lines


def summary(paths: list[Path]) -> Iterator[str]:
    for path in filter(Path.exists, paths):
        for name, cause in of_pytest(path) if path.suffix == ".xml" else of_ctest(path):
            yield f"FAILED {name}"
            yield from (f"    {line[:MOST_COLUMNS]}" for line in cause.splitlines()[:MOST_LINES])


if __name__ == "__main__":
    print(*summary([*map(Path, sys.argv[1:])]), sep="\n")
