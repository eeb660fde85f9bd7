#!/usr/bin/env python3
"""Runs file_calls without --protect, and with it under each given build, in turns.

Prints every sample as CSV, in microseconds a call, and the medians on standard error.
"""

import argparse
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path


def sample(build, flags, folder):
    with tempfile.TemporaryDirectory(dir=folder) as empty:
        (Path(empty) / "old").write_bytes(bytes(5000 * 4096))
        command = [build / "bin" / "mpiexec", "-n", "1", *flags, build / "bench" / "file_calls"]
        lines = subprocess.run(command, cwd=empty, check=True, capture_output=True, text=True).stdout
    return {name: float(time) for name, time in map(str.split, lines.splitlines())}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("builds", nargs="+", metavar="NAME=BUILD")
    parser.add_argument("--rounds", type=int, default=9)
    parser.add_argument("--folder", help="where the files go")
    options = parser.parse_args()
    builds = [(name, Path(build).resolve()) for name, build in (given.split("=") for given in options.builds)]
    sides = [("plain", builds[0][1], [])]
    sides += [(name, build, ["--protect", "--checkpoint-every", "1h"]) for name, build in builds]

    times = defaultdict(lambda: defaultdict(list))
    print("round,side,call,microseconds")
    for number in range(options.rounds):
        for side, build, flags in sides:
            for call, time in sample(build, flags, options.folder).items():
                print(f"{number},{side},{call},{time}", flush=True)
                times[call][side].append(time)
    for call, by_side in times.items():
        medians = (f"{side} {statistics.median(values):7.2f}" for side, values in by_side.items())
        print(f"{call:18}", *medians, sep="  ", file=sys.stderr)


if __name__ == "__main__":
    main()
