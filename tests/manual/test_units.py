"""Sources are compiled together only if that changes the meaning of none."""

import re
from collections import defaultdict
from pathlib import Path
from uuid import uuid4

import pytest

from cmake.units import units

DEFINITION = re.compile(
    r"^namespace (?P<namespace>[\w:]+) \{$|^(class|struct|union|enum class|enum) (?P<type>[\w:]+)[^;<\n]*\{",
    re.MULTILINE,
)
KEEPS = """namespace {
struct Part {};
constexpr int kMost = 3;
int half(int n) { return n / 2; }
}  // namespace
"""


@pytest.mark.parametrize(
    ("other", "shares"),
    [
        ("namespace {\n\nstruct Part {};\n\n}  // namespace\n", False),
        ("static const int kMost = 4;\n", False),
        ("double third() { return half(1); }\n", False),  # It would take the wrong overload in silence.
        ("#define LARGE 1\n", False),
        ('int third(Whole w) { return w.half(); }  // Not a Part.\nconst char* kName = "kMost";\n', True),
    ],
)
def test_a_private_name_keeps_sources_apart(tmp_path, other, shares):
    sources = [tmp_path / "one.cc", tmp_path / f"{uuid4()}.cc"]  # What a path holds is read only once.
    for source, text in zip(sources, [KEEPS, other], strict=True):
        source.write_text(text)
    assert len(units(sources, 1)) == (1 if shares else 2)


def test_no_two_headers_define_one_name():
    """The linker would give both the same destructor, and the same vectors."""
    headers = defaultdict(list)
    for header in Path(__file__).parents[2].glob("src/**/*.h"):
        namespace = ""
        for match in DEFINITION.finditer(header.read_text()):
            if name := match["type"]:
                headers[f"{namespace}::{name}"].append(header)
            else:
                namespace = match["namespace"]
    assert "corrow::Directory" in headers
    assert {name: some for name, some in headers.items() if len(some) > 1} == {}
