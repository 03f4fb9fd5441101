"""Names the slowest tests in each of pytest's JUnit files and ctest's logs."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path
from xml.etree import ElementTree

MOST = 10

Timing = tuple[float, str]  # Seconds, and the test's name.


def of_pytest(report: Path) -> Iterator[Timing]:
    for case in ElementTree.parse(report).iter("testcase"):
        yield float(case.attrib["time"]), f"{case.get('classname')}::{case.get('name')}"


def of_ctest(log: Path) -> Iterator[Timing]:
    for program in re.split(r"^\d+/\d+ Testing: ", log.read_text(errors="replace"), flags=re.M)[1:]:
        for name, milliseconds in re.findall(r"^\[ +(?:OK|FAILED) +\] (\S+).* \((\d+) ms\)$", program, re.M):
            yield int(milliseconds) / 1000, f"{program.split()[0]}: {name}"


if __name__ == "__main__":
    for path in filter(Path.exists, map(Path, sys.argv[1:])):
        timings = sorted(of_pytest(path) if path.suffix == ".xml" else of_ctest(path), reverse=True)
        print(f"\n{len(timings)} tests took {sum(seconds for seconds, _ in timings):.0f} s. The slowest:")
        for seconds, name in timings[:MOST]:
            print(f"{seconds:6.0f} s  {name}")
