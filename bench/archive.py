"""Compares the portable archive's speed with the ordinary build's: archive.py BUILD ARCHIVE ROUNDS.

ARCHIVE is the unpacked archive. Prints each run's figure as CSV, and on standard error the median of the
ratios between neighbouring runs. A run's figure is its fastest batch, in microseconds a call,
which other load on the machine disturbs least.
"""

import json
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

SOURCE = Path(__file__).with_name("fault_free.c")
LAYOUTS = {(2, 1): ["latency:8", "stream:1048576", "pile:8"], (2, 2): ["latency:8", "stream:1048576"],
           (4, 2): ["allreduce:8", "allreduce:1048576", "uneven_step:32768"]}


def measure(prefix, program):
    def run(ranks, nodes, *arguments):
        return subprocess.check_output([prefix / "bin/mpiexec", "-n", str(ranks), "--local-nodes", str(nodes),
                                        program, *arguments], text=True)

    for (ranks, nodes), cases in LAYOUTS.items():
        for case, line in zip(cases, run(ranks, nodes, "0.03", *cases).splitlines()):
            yield f"{case} on {ranks} ranks and {nodes} nodes", json.loads(line)["least_us"]
    began = time.monotonic()
    run(4, 2, "0")
    yield "start and end of 4 ranks", (time.monotonic() - began) * 1e6


def main(folder, build, archive, rounds):
    sides = {"build": Path(build), "archive": Path(archive)}
    for side, prefix in sides.items():
        subprocess.run([prefix / "bin/mpicc", "-O2", SOURCE, "-o", folder / side], check=True)
    figures = defaultdict(lambda: defaultdict(list))
    print("round,side,case,microseconds")
    for turn in range(int(rounds)):
        for side in sorted(sides, reverse=turn % 2 == 1):
            for case, figure in measure(sides[side], folder / side):
                figures[case][side].append(figure)
                print(f"{turn},{side},{case},{figure:.4f}")
    for case, runs in figures.items():
        ratios = sorted(ours / theirs for ours, theirs in zip(runs["archive"], runs["build"]))
        margin = max(0, int(len(ratios) / 2 - len(ratios) ** 0.5))  # Ranks of a 95% interval of the median.
        print(f"{case:45} {statistics.median(runs['build']):10.3f} us  archive/build {statistics.median(ratios):.3f}"
              f" ({ratios[margin]:.3f} to {ratios[-1 - margin]:.3f})", file=sys.stderr)


with tempfile.TemporaryDirectory() as scratch:
    main(Path(scratch), *sys.argv[1:])
