#!/usr/bin/python3
"""Draws journal/machines.png from the logs of `faults` in docs/data/machines."""

import math
import re
from pathlib import Path

from matplotlib.figure import Figure

DOCS = Path(__file__).resolve().parent.parent / "docs"
SIZES = (32, 64, 128)
CASES = {"crash": "Crash to last survivor out", "floor": "Bare UDP flood"}
PERCENTILES = {50: "Median", 99: "99th percentile"}


def percentile(case, machines, percent):
    log = (DOCS / "data" / "machines" / f"{case}-{machines}.log").read_text()
    times = sorted(map(float, re.findall(r"^sample .* last_out=([\d.]+)", log, re.MULTILINE)))
    return times[math.ceil(len(times) * percent / 100) - 1]


def draw(axes, percent):
    times = {case: [percentile(case, size, percent) for size in SIZES] for case in CASES}
    for case, label in CASES.items():
        axes.plot(SIZES, times[case], "o-", label=label)
    goal = [2 * time for time in times["floor"]]
    axes.plot(SIZES, goal, ":", color="gray", label="The target: twice the flood")
    axes.set(xscale="log", title=PERCENTILES[percent], xlabel="Machines of 8 ranks", ylabel="ms")
    axes.set_ylim(bottom=0)
    axes.set_xticks(SIZES, [str(size) for size in SIZES])
    axes.minorticks_off()
    axes.grid(axis="y", alpha=0.3)


def main():
    figure = Figure(figsize=(8, 3.6), layout="constrained")
    for axes, percent in zip(figure.subplots(ncols=len(PERCENTILES)), PERCENTILES):
        draw(axes, percent)
    figure.axes[0].legend(loc="lower right")
    figure.savefig(DOCS.with_name("journal") / "machines.png", dpi=110)


if __name__ == "__main__":
    main()
