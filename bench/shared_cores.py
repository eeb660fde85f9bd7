#!/usr/bin/env python3
"""Times crashes on nodes that have one core each, which the agent shares with the node's ranks.

Prints, for each build, the median milliseconds from the crash to each stage of `faults crash`, and
then the time of a bare UDP flood among the same nodes. Arguments after `--` go to `faults crash`.
"""

import argparse
import os
import statistics
import subprocess
import tempfile
from collections import defaultdict
from pathlib import Path

STAGES = ("first_out", "last_node", "last_out", "shrunk", "allreduce")
CRASHES_PER_JOB = 12

Samples = dict[str, list[float]]  # By stage.


def run_job(build: Path, arguments: list[str], samples: Samples, options: argparse.Namespace) -> None:
    cores = sorted(os.sched_getaffinity(0))
    with tempfile.NamedTemporaryFile() as key:
        key.write(os.urandom(32))
        key.flush()
        nodes = [subprocess.Popen(
            [str(word) for word in (
                "taskset", "-c", cores[index % len(cores)], build / "bin/mpiexec", "-n", options.nodes * options.ranks,
                "--hosts", f"127.0.0.[1-{options.nodes}]", "--port", options.port, "--key-file", key.name,
                "--node-index", index, build / "bench/faults", *arguments, "--one-clock")],
            stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
            for index in range(options.nodes)]
        lines = [line for node in nodes for line in node.communicate()[0].splitlines()]
    if any(node.returncode != 0 for node in nodes):
        raise SystemExit(f"a job of {build} failed")
    for line in lines:
        if line.startswith("sample "):
            for stage, value in (field.split("=") for field in line.split()[2:]):
                samples[stage].append(float(value))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("nodes", type=int)
    parser.add_argument("--ranks", type=int, default=8, help="on each node")
    parser.add_argument("--jobs", type=int, default=3, help=f"of {CRASHES_PER_JOB} crashes, for each build in turn")
    parser.add_argument("--port", type=int, default=7470)
    parser.add_argument("--build", type=Path, action="append")
    parser.add_argument("crash_arguments", nargs="*")
    options = parser.parse_intermixed_args()

    builds: dict[Path, Samples] = {build: defaultdict(list) for build in options.build or [Path("build")]}
    for seed in range(1, options.jobs + 1):
        for build, samples in builds.items():
            run_job(build, ["crash", "--samples", str(CRASHES_PER_JOB), "--seed", str(seed), *options.crash_arguments],
                    samples, options)
    for build, samples in builds.items():
        print(build, *(f"{stage}={statistics.median(samples[stage]):.2f}" for stage in STAGES))
    floods: Samples = defaultdict(list)
    run_job(next(iter(builds)), ["floor", "--samples", "50"], floods, options)
    print(f"flood={statistics.median(floods['last_out']):.2f}")


if __name__ == "__main__":
    main()
