"""Compares Corrow's CPU time with an analyst's C++ loop, on random detectors, and checks every count."""

import argparse
import secrets
import sys
from pathlib import Path

from bench.second import report
from bench.second.trial import Trial


def main() -> int:
    options = _options()
    builds = options.programs or [None]
    ratios: list[list[dict[str, list[report.Ratio]]]] = [[] for _ in builds]
    veto_costs: list[list[float]] = [[] for _ in builds]
    wrong = 0
    print(report.LEGEND)
    for seed in range(options.seed, options.seed + options.detectors):
        trial = Trial(seed, options.entries, options.repeats)
        print(f"\nSeed {seed}: {trial.detector}")
        print(f"{len(trial.history):,} entries, {trial.skim_share:.1%} of them in the skim", flush=True)
        for place, programs in enumerate(builds):
            outcome = trial.run(programs, options.nodes, options.cache, options.limit)
            print(f"\n{programs or 'This build'}")
            report.print_detector(trial, outcome)
            ratios[place].append(report.ratios(trial, outcome))
            veto_costs[place].append(report.veto_cost(outcome))
            wrong += len(outcome.wrong)
        del trial  # Or two detectors would be in memory at once.
    for place, programs in enumerate(builds):
        print(f"\n{programs or 'This build'}, over {options.detectors} detectors from seed {options.seed}")
        report.print_summary(ratios[place], veto_costs[place])
    print(f"\n{wrong} wrong answers")
    return 1 if wrong else 0


def _options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m bench.second", description=__doc__)
    add = parser.add_argument
    add("--entries", type=_count, default=50_000_000, help="about how many for each detector, such as 3e8")
    add("--detectors", type=_count, default=3)
    add("--seed", type=int, default=secrets.randbelow(10**9), help="of the first detector; fresh by default")
    add("--programs", type=_programs, nargs="+", metavar="FOLDER", help="builds to use in place of this one")
    add("--nodes", type=_count, default=5)
    add("--cache", type=_count, default=10, metavar="BYTES", help="for each entry, over all nodes")
    add("--repeats", type=_count, default=6, help="searches in each sweep of cut values")
    add("--limit", type=_count, default=60, help="seconds after which a search is given up")
    return parser.parse_args()


def _count(text: str) -> int:
    if (count := int(float(text))) < 1:
        raise argparse.ArgumentTypeError("must be 1 or more")
    return count


def _programs(text: str) -> Path:
    if not Path(text, "corrowd").is_file():
        raise argparse.ArgumentTypeError(f"there is no corrowd in {text}")
    return Path(text).resolve()


if __name__ == "__main__":
    sys.exit(main())
