#!/usr/bin/python3
"""Runs jobs under random faults, and checks their records. Hosts need root, for network namespaces.

$TOCSIN_BUILD names the build folder. A seed decides the traffic and the choice of faults, though
not their timing. The folder of a job that fails is kept.
"""

import argparse
import itertools
import math
import shutil
import statistics
import sys
import tempfile
import time
from collections import Counter, defaultdict
from concurrent.futures import FIRST_COMPLETED, ProcessPoolExecutor, wait
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "jobs"))
from checker import describe  # noqa: E402
from nemesis import MIXES  # noqa: E402
from trial import SHAPES, run_trial  # noqa: E402


def run_job(parent, seed, options):
    folder = parent / f"seed{seed}"
    result = run_trial(folder, seed, options.bursts, options.mix, options.more_nodes, options.shape,
                       default_revokes={"some": seed % 2 == 0, "all": True, "none": False}[options.default_revokes])
    if result.violations:
        (folder / "violations").write_text(describe(result.violations, most=1000))
        print(f"seed {seed} FAILED, see {folder}\n{describe(result.violations)}", flush=True)
    else:
        shutil.rmtree(folder)
        print(f"seed {seed} passed {result.faults.total()} faults", flush=True)
    return result


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--faults", type=int, default=10_000, help="start jobs until this many have been injected")
    parser.add_argument("--seconds", type=float, default=math.inf, help="and for no longer than this")
    parser.add_argument("--first", type=int, default=1, help="the first job's seed")
    parser.add_argument("--bursts", type=int, default=40, help="of faults, for each job")
    parser.add_argument("--mix", choices=MIXES, default="ranks", help="what most faults affect")
    parser.add_argument("--shape", choices=SHAPES, default="hosts",
                        help="4 to 14 hosts, 2 to 4 hosts, or 1 to 6 nodes under one mpiexec")
    parser.add_argument("--default-revokes", choices=["some", "all", "none"], default="some",
                        help="the jobs in which a death revokes every group, as recovery.h has it; some is the even seeds")
    parser.add_argument("--more-nodes", type=int, default=0, help="beyond the shape's")
    parser.add_argument("--jobs", type=int, default=4, help="at a time; each keeps about two cores busy")
    parser.add_argument("--keep-going", action="store_true", help="start more jobs after a violation")
    options = parser.parse_args()

    parent = Path(tempfile.mkdtemp(prefix="tocsin-history-"))
    seeds, running = itertools.count(options.first), set()
    faults, totals, eviction_seconds = Counter(), Counter(), defaultdict(list)
    deadline = time.monotonic() + options.seconds
    with ProcessPoolExecutor(options.jobs) as pool:
        while True:
            wants_more = faults.total() < options.faults and (options.keep_going or not totals["failed jobs"])
            while wants_more and time.monotonic() < deadline and len(running) < options.jobs:
                running.add(pool.submit(run_job, parent, next(seeds), options))
            if not running:
                break
            done, running = wait(running, return_when=FIRST_COMPLETED)
            for result in (future.result() for future in done):
                faults += result.faults
                totals += result.totals + Counter({"jobs": 1, "failed jobs": bool(result.violations)})
                for kind, seconds in result.eviction_seconds.items():
                    eviction_seconds[kind] += seconds

    print(f"{faults.total()} faults: {dict(faults.most_common())}\n{dict(totals)}")
    for kind, seconds in sorted(eviction_seconds.items()):
        print(f"{kind}: all knew of {len(seconds)} evictions after a median of "
              f"{statistics.median(seconds):.2f} s, and {max(seconds):.2f} s at most")
    if not totals["failed jobs"]:
        parent.rmdir()
    return totals["failed jobs"] > 0


if __name__ == "__main__":
    sys.exit(main())
