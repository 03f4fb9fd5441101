"""Runs clang-tidy on the release build's sources, but not on those that have passed just as they are."""

import hashlib
import json
import os
import re
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
BUILD = ROOT / "build/release"
ENVIRONMENT = os.environ["CONDA_PREFIX"]
PASSED = Path(os.environ["CCACHE_DIR"], "tidy")


def inputs_by_object() -> dict[str, list[str]]:
    listing = subprocess.check_output(["ninja", "-t", "deps"], cwd=BUILD, text=True)
    entries = (entry.splitlines() for entry in listing.strip().split("\n\n"))
    return {str(BUILD / head.partition(":")[0]): [*map(str.strip, inputs)] for head, *inputs in entries}


@cache
def digest(name: str) -> bytes:
    return hashlib.sha256((BUILD / name).read_bytes()).digest()


def stamp(command: str, inputs: list[str]) -> Path:
    """The same in every checkout that has the same sources, flags and checks."""
    flags = command.replace(ENVIRONMENT, "").replace(str(ROOT), "").encode()
    contents = sorted({digest(name) for name in [*inputs, "../../.clang-tidy", "../../environment.yml"]})
    return PASSED / hashlib.sha256(flags + b"".join(contents)).hexdigest()


def passes(entry: dict[str, str], passed: Path) -> bool:
    """Without the precompiled header, so that a missing include is an error."""
    flags = shlex.split(re.sub(r" (-include|-o|-c) \S+| --param=\S+", "", entry["command"]))[1:]
    command = ["clang-tidy", "-quiet", entry["file"], "--", *flags, "-Wno-unknown-warning-option"]
    done = subprocess.run(command, cwd=BUILD, capture_output=True, text=True)
    if done.returncode:
        print(done.stdout + done.stderr, flush=True)
    else:
        passed.touch()
    return not done.returncode


def main(paths: list[str]) -> bool:
    PASSED.mkdir(parents=True, exist_ok=True)
    inputs = inputs_by_object()
    stamps = {
        stamp(entry["command"], inputs[str(BUILD / entry["output"])]): entry
        for entry in json.loads((BUILD / "compile_commands.json").read_text())
        if any(Path(entry["file"]).is_relative_to(ROOT / path) for path in paths)
    }
    due = {passed: entry for passed, entry in stamps.items() if not passed.exists()}
    print(f"clang-tidy: {len(due)} of {len(stamps)} files are new or changed", flush=True)
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        return all([*pool.map(passes, due.values(), due)])


if __name__ == "__main__":
    sys.exit(not main(sys.argv[1:] or ["src", "tests", "bench", "examples"]))
