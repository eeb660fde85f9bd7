#!/usr/bin/python3
"""Draws docs/machines.png from the logs of `faults` in docs/data/machines."""

import math
import re
from pathlib import Path

from matplotlib.figure import Figure

DOCS = Path(__file__).resolve().parent.parent / "docs"
SIZES = {32: "32 machines", 64: "64 machines", 512: "on 64 machines, lighter load"}
CASES = {"crash": "Crash to last survivor out", "floor": "Bare UDP flood"}


def percentile(case, nodes, percent):
    log = (DOCS / "data" / "machines" / f"{case}-{nodes}.log").read_text()
    times = sorted(map(float, re.findall(r"^sample .* last_out=([\d.]+)", log, re.MULTILINE)))
    return times[math.ceil(len(times) * percent / 100) - 1]


def main():
    figure = Figure(figsize=(7, 3.8), layout="constrained")
    axes = figure.subplots()
    for shift, (case, label) in zip((-0.06, 0.06), CASES.items()):
        medians = [percentile(case, nodes, 50) for nodes in SIZES]
        tails = [percentile(case, nodes, 99) - median for nodes, median in zip(SIZES, medians)]
        places = [index + shift for index in range(len(SIZES))]
        axes.errorbar(places, medians, ([0] * len(SIZES), tails), fmt="o", capsize=4, label=label)
    axes.set_xticks(range(len(SIZES)), [f"{nodes:,} nodes\n{on}" for nodes, on in SIZES.items()])
    axes.set(yscale="log", ylabel="ms: median, and p99 or worst", xlim=(-0.5, len(SIZES) - 0.5))
    axes.yaxis.set_major_formatter("{x:g}")
    axes.grid(axis="y", which="both", alpha=0.3)
    axes.legend(loc="upper left")
    figure.savefig(DOCS / "machines.png", dpi=110)


if __name__ == "__main__":
    main()
