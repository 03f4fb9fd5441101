"""The client's modules import each other one way. An import counts wherever it stands."""

import ast
from graphlib import TopologicalSorter
from pathlib import Path

import corrow

PACKAGE = Path(corrow.__file__).parent
MODULES = {
    ".".join(path.relative_to(PACKAGE.parent).with_suffix("").parts).removesuffix(".__init__"): path
    for path in PACKAGE.rglob("*.py")
}


def imported_by(module):
    """Also inside functions and under TYPE_CHECKING, where a circle would otherwise go unnoticed."""
    names = set()
    for node in ast.walk(ast.parse(MODULES[module].read_text())):
        if isinstance(node, ast.Import):
            names |= {alias.name for alias in node.names}
        elif isinstance(node, ast.ImportFrom):
            assert not node.level, f"{module} has a relative import"
            inner = (f"{node.module}.{alias.name}" for alias in node.names)
            names |= {name if name in MODULES else node.module for name in inner}
    return names & MODULES.keys()


IMPORTS = {module: imported_by(module) for module in MODULES}


def test_no_modules_import_each_other_in_a_circle():
    order = list(TopologicalSorter(IMPORTS).static_order())  # Its CycleError lists the circle.
    layers = [f"corrow.{name}" for name in ["wire", "connection", "query", "pairs", "snapshot", "database"]]
    assert [module for module in order if module in layers] == layers


def test_only_programs_stand_above_the_database():
    above = {module for module, imports in IMPORTS.items() if "corrow.database" in imports}
    assert "corrow" in above
    assert all(
        module.startswith(("corrow.cli", "corrow.local", "corrow.catalog")) for module in above - {"corrow"}
    )
