"""Builds a stand-in for the release after this one, which differs in its calls and its stored format.

Its level is one higher. Once that is in force it sends a search's request backwards, and stores datasets in a
format that this release refuses. Only the patched files are compiled, and linked ahead of the libraries.
"""

import json
import shlex
import subprocess
from concurrent.futures import ThreadPoolExecutor

from .planted import ROOT

NAME = "99.0.0"
NEW_FORMAT = "writing the next format"  # In its log.
BUILD = ROOT / "build/release"
OWN_LEVEL = "this_release().level"

PATCHES = {
    "src/base/release.cc": {
        "return kRelease;": f"""
            static constexpr Release kNext{{"{NAME}", kRelease.level, kRelease.level + 1}};
            return kNext;""",
    },
    "src/worker/slice_call.cc": {
        "message.set_level(call.query.level);": f"""message.set_level(call.query.level);
            if (call.query.level == {OWN_LEVEL}) std::ranges::reverse(*message.mutable_request());""",
        "SliceCall call{": f"""
            if (message.level() == {OWN_LEVEL}) std::ranges::reverse(*message.mutable_request());
            SliceCall call{{""",
    },
    "src/snapshots/run_table.cc": {
        "namespace corrow::dataset {": """#include <cstdio>
            #include "membership/upgrade.h"
            namespace corrow::dataset {""",
        "head->format() > kFormat": "head->format() > kFormat + 1",
        "head.set_format(kFormat);": f"""const bool next = may_use(transaction.unguarded(), {OWN_LEVEL});
            if (next) std::fputs("{NEW_FORMAT}\\n", stderr);
            head.set_format(kFormat + next);""",
    },
}


def run(arguments):
    done = subprocess.run(arguments, cwd=BUILD, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def writing_to(output, arguments):
    place = arguments.index("-o") + 1
    return [*arguments[:place], output, *arguments[place + 1 :]]


def compile_patched(folder, file):
    text = (ROOT / file).read_text()
    for old, new in PATCHES[file].items():
        assert text.count(old) == 1, f"{file} has changed: find a new place for {old!r}"
        text = text.replace(old, new)
    source = folder / file.replace("/", "-")
    source.write_text(text)
    commands = json.loads((BUILD / "compile_commands.json").read_text())
    command = shlex.split(next(each["command"] for each in commands if each["file"].endswith(file)))
    run([*writing_to(source.with_suffix(".o"), command[:-1]), source, "-isystem", BUILD / "generated"])
    return source.with_suffix(".o")


def build(folder):
    """Returns the program."""
    with ThreadPoolExecutor() as pool:
        objects = list(pool.map(lambda file: compile_patched(folder, file), PATCHES))
    steps = run(["ninja", "-t", "commands", "-s", "bin/corrowd"]).split("&&")
    linker, *arguments = shlex.split(next(step for step in steps if " -o " in step))
    arguments = [each for each in arguments if "--dependency-file" not in each]
    run([linker, *objects, *writing_to(folder / "corrowd", arguments)])
    return folder / "corrowd"
