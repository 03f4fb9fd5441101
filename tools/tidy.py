"""Runs clang-tidy on each source alone, but not on those that have passed just as they are."""

import hashlib
import json
import os
import re
import shlex
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
BUILD = ROOT / "build/release"
ENVIRONMENT = os.environ["CONDA_PREFIX"]
PASSED = Path(os.environ["CCACHE_DIR"], "tidy")


@cache
def includes(path: Path) -> list[Path]:
    """Of the project's own files. environment.yml stands for the rest."""
    folders = [path.parent, ROOT / "src", ROOT / "tests", BUILD / "generated", ROOT]
    names = re.findall(r'^#include "(.*)"', path.read_text(), re.M)
    return [folder / name for name in names for folder in folders if (folder / name).exists()]


def sources() -> Iterator[tuple[Path, str]]:
    """Each with its flags. The build joins most of them into units."""
    for entry in json.loads((BUILD / "compile_commands.json").read_text()):
        path, flags = Path(entry["file"]), re.sub(r"^\S+| -[oc] \S+| --param=\S+", "", entry["command"])
        for source in includes(path) if path.parent.name == "Unity" else [path]:
            yield source, flags


@cache
def digest(path: Path) -> bytes:
    return hashlib.sha256(path.read_bytes()).digest()


def stamp(source: Path, flags: str) -> Path:
    """The same in every checkout that has the same sources, flags and checks."""
    inputs = [source]
    for each in inputs:
        inputs += set(includes(each)).difference(inputs)
    inputs += [ROOT / ".clang-tidy", ROOT / "environment.yml", *ROOT.glob("cmake/precompiled/*")]
    flags = flags.replace(ENVIRONMENT, "").replace(str(ROOT), "")
    return PASSED / hashlib.sha256(flags.encode() + b"".join(sorted(map(digest, inputs)))).hexdigest()


def passes(source: Path, flags: str) -> bool:
    options = [*shlex.split(re.sub(r" -include \S+", "", flags)), "-Wno-unknown-warning-option"]
    done = subprocess.run(["clang-tidy", "-quiet", source, "--", *options], capture_output=True, text=True)
    if done.returncode:
        print(done.stdout + done.stderr, flush=True)
    else:
        stamp(source, flags).touch()
    return not done.returncode


def main(paths: list[str]) -> bool:
    PASSED.mkdir(parents=True, exist_ok=True)
    asked = {
        source: flags for source, flags in sources() if any(source.is_relative_to(ROOT / p) for p in paths)
    }
    due = {source: flags for source, flags in asked.items() if not stamp(source, flags).exists()}
    print(f"clang-tidy: {len(due)} of {len(asked)} files are new or changed", flush=True)
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        return all([*pool.map(passes, due, due.values())])


if __name__ == "__main__":
    sys.exit(not main(sys.argv[1:] or ["src", "tests", "bench", "examples"]))
