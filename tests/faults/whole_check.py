"""The check of a release's promises. Each trial has its own cluster, process and log."""

import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from . import previous_release

CORES_FOR_A_TRIAL = 2.6
# The longest first.
TRIALS = {
    "together": "together",
    "restore": "restore --publishing --rounds 3",
    "coded": "together --nodes 12 --episodes 5",
    "harsh": "together --clients harsh --episodes 6",
    "large": "together --clients large --episodes 5",
    "upgrade": "upgrade",
}
FORMATS = "tests/formats/test_formats.py -k every_snapshot or converted"


def run(folder, seed):
    """True if all passed."""
    previous_release.checkout()
    folder.mkdir(parents=True)
    commands = {
        name: ["tests.faults", *words.split(), folder / name, "--seed", str(seed + number)]
        for number, (name, words) in enumerate(TRIALS.items())
    }
    commands["formats"] = ["pytest", "-q", "--basetemp", folder / "formats", *FORMATS.split(maxsplit=2)]

    def passes(name):
        start, log = time.monotonic(), folder / f"{name}.log"
        with log.open("w") as output:
            done = subprocess.run([sys.executable, "-m", *commands[name]], stdout=output, stderr=output)
        outcome = "FAILED" if done.returncode else "passed"
        print(f"{name}: {outcome} in {time.monotonic() - start:.0f} s; see {log}", flush=True)
        return not done.returncode

    print(f"seed {seed}", flush=True)
    with ThreadPoolExecutor(max(1, int(len(os.sched_getaffinity(0)) / CORES_FOR_A_TRIAL))) as pool:
        return all([*pool.map(passes, commands)])
