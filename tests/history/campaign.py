"""Runs trials side by side, with one seed after another, and adds up what they report."""

import itertools
import math
import shutil
import statistics
import tempfile
import time
from collections import Counter, defaultdict
from concurrent.futures import FIRST_COMPLETED, ProcessPoolExecutor, wait
from pathlib import Path

from checker import describe


def add_arguments(parser):
    parser.add_argument("--faults", type=int, default=10_000, help="start jobs until this many have been injected")
    parser.add_argument("--seconds", type=float, default=math.inf, help="and for no longer than this")
    parser.add_argument("--first", type=int, default=1, help="the first job's seed")
    parser.add_argument("--bursts", type=int, default=40, help="of faults, for each job")
    parser.add_argument("--jobs", type=int, default=4, help="at a time; each keeps up to two cores busy")
    parser.add_argument("--keep-going", action="store_true", help="start more jobs after a violation")


def run_job(trial, parent, seed, options):
    folder = parent / f"seed{seed}"
    result = trial(folder, seed, options)
    if result.violations:
        (folder / "violations").write_text(describe(result.violations, most=1000))
        print(f"seed {seed} FAILED, see {folder}\n{describe(result.violations)}", flush=True)
    else:
        shutil.rmtree(folder)
        print(f"seed {seed} passed {result.faults.total()} faults", flush=True)
    return result


def run_campaign(trial, options):
    """Calls `trial(folder, seed, options)` for each job, and returns whether any failed."""
    parent = Path(tempfile.mkdtemp(prefix="tocsin-history-"))
    seeds, running = itertools.count(options.first), set()
    faults, totals, eviction_seconds = Counter(), Counter(), defaultdict(list)
    deadline = time.monotonic() + options.seconds
    with ProcessPoolExecutor(options.jobs) as pool:
        while True:
            wants_more = faults.total() < options.faults and (options.keep_going or not totals["failed jobs"])
            while wants_more and time.monotonic() < deadline and len(running) < options.jobs:
                running.add(pool.submit(run_job, trial, parent, next(seeds), options))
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
