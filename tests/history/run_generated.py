#!/usr/bin/python3
"""Runs generated file calls unprotected, protected, and protected under faults, and compares all results.

Needs root. The folder of a seed that fails is kept, with a scenario.json that can be edited and replayed.
"""

import argparse
import functools
import json
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "jobs"))
from generated import Hosts, NfsHosts, Scenario, draw_scenario, reduce_scenario, run_generated_trial  # noqa: E402


def trial(options, scenario):
    new_hosts = functools.partial(NfsHosts, version=options.nfs) if options.nfs else Hosts
    result = run_generated_trial(scenario, new_hosts)
    print(f"FAILED {result.describe()}" if result.difference else f"seed {scenario.seed} passed {dict(result.counts)}", flush=True)
    if result.difference and options.reduce:
        for smaller in reduce_scenario(result, new_hosts):
            print(f"{len(smaller.scenario.actions)} actions and {len(smaller.scenario.script)} calls: {smaller.folder}", flush=True)
    return result.counts + Counter({"seeds": 1, "failed seeds": bool(result.difference)})


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first", type=int, default=1, help="the first seed")
    parser.add_argument("--seeds", type=int, default=1, help="how many")
    parser.add_argument("--jobs", type=int, default=4, help="at a time")
    parser.add_argument("--racing", action="store_true", help="let faults and checkpoints fall between gates too")
    parser.add_argument("--nfs", choices=["3", "4"], help="run in emulated machines; see scripts/unpack-guest")
    parser.add_argument("--replay", type=Path, metavar="FILE", help="run this scenario.json, and no seed")
    parser.add_argument("--reduce", action="store_true", help="shorten each scenario that fails")
    options = parser.parse_args()
    if options.replay:
        scenarios = [Scenario(**json.loads(options.replay.read_text()))]
    else:
        seeds = range(options.first, options.first + options.seeds)
        scenarios = [draw_scenario(seed, bool(options.nfs), options.racing) for seed in seeds]
    with ProcessPoolExecutor(options.jobs) as pool:
        totals = sum(pool.map(functools.partial(trial, options), scenarios), Counter())
    print(dict(totals.most_common()))
    return totals["failed seeds"] > 0


if __name__ == "__main__":
    sys.exit(main())
