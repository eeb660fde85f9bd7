#!/usr/bin/env python3
"""Runs a workload without --protect, and with it under each given build, in turns.

  calls    one rank makes each kind of call (file_calls.c)
  appends  64 ranks on one node append lines to files of their own
  record   32 nodes of 128 ranks write a file each and rename it
  fields   64 ranks on one node write folders of small files, as OpenFOAM does
  model    ocean.c, which logs each step and writes history and restart files

No checkpoint is taken, so this is the cost of watching alone. Prints every sample as CSV, in
microseconds a call, a record or a step, and the medians and ranges on standard error.
"""

import argparse
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple


class Workload(NamedTuple):
    ranks: int
    nodes: int
    repeats: int  # Calls, records or steps.
    cases: tuple[str, ...] = ()  # Of file_calls. The model has none.


WORKLOADS = {
    "calls": Workload(1, 1, 5000, ("unwatched", "not_a_file", "append_line", "append", "overwrite", "reopen_and_append", "renamed_record", "new_field")),
    "appends": Workload(64, 1, 50_000, ("append_line",)),
    "record": Workload(4096, 32, 9, ("renamed_record",)),
    "fields": Workload(64, 1, 440, ("new_field",)),
    "model": Workload(32, 4, 4000),
}
MODEL_MIB = 8


def sample(build: Path, flags: list[str], workload: Workload, programs: Path, folder: str | None) -> dict[str, float]:
    with tempfile.TemporaryDirectory(dir=folder) as empty:
        if "overwrite" in workload.cases:
            (Path(empty) / "old").write_bytes(bytes(workload.repeats * 4096))
        (Path(empty) / "out").mkdir()
        program = ([programs / "file_calls", workload.repeats, *workload.cases] if workload.cases
                   else [programs / "ocean", workload.repeats, MODEL_MIB])
        command = [build / "bin" / "mpiexec", "-n", workload.ranks, "--local-nodes", workload.nodes, *flags, *program]
        began = time.monotonic()
        lines = subprocess.run(list(map(str, command)), cwd=empty, check=True, stdout=subprocess.PIPE, text=True).stdout
        if not workload.cases:
            return {"step": round((time.monotonic() - began) / workload.repeats * 1e6, 1)}
    return {name: float(taken) for name, taken in map(str.split, lines.splitlines())}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("builds", nargs="+", metavar="NAME=BUILD", help="the programs are taken from the first")
    parser.add_argument("--workload", choices=WORKLOADS, default="calls")
    for size in ("ranks", "nodes", "repeats"):
        parser.add_argument(f"--{size}", type=int, help="in place of the workload's own")
    parser.add_argument("--rounds", type=int, default=9)
    parser.add_argument("--folder", help="where the files go")
    options = parser.parse_args()
    sizes = {name: value for name, value in vars(options).items() if name in Workload._fields and value}
    workload = WORKLOADS[options.workload]._replace(**sizes)
    builds = [(name, Path(build).resolve()) for name, build in (given.split("=") for given in options.builds)]
    sides: list[tuple[str, Path, list[str]]] = [("plain", builds[0][1], [])]
    sides += [(name, build, ["--protect", "--checkpoint-every", "1h"]) for name, build in builds]

    times: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    print("round,side,call,microseconds")
    for number in range(options.rounds):
        for side, build, flags in sides:
            for call, taken in sample(build, flags, workload, builds[0][1] / "bench", options.folder).items():
                print(f"{number},{side},{call},{taken}", flush=True)
                times[call][side].append(taken)
    for call, by_side in times.items():
        medians = (f"{side} {statistics.median(values):.2f} ({min(values):.2f}-{max(values):.2f})" for side, values in by_side.items())
        print(f"{call:18}", *medians, sep="  ", file=sys.stderr)


if __name__ == "__main__":
    main()
