"""Turns the raw samples into a table and plots."""

import csv
import math
from collections import defaultdict

COLUMNS = ["program", "figure", "side", "job", "value"]
UNITS = {"faults": "ms", "fault_free": "µs"}
COLORS = {"Tocsin": "#0b62a4", "Baseline": "#8fb8d8", "Open MPI": "#d9731a", "MPICH": "#5b8c3a"}
PEERS = ("Open MPI", "MPICH")


def percentile(values, percent):
    return sorted(values)[math.ceil(len(values) * percent / 100) - 1]


def rounded(value):
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"


def load(path):
    """Values by program, figure and side."""
    results = defaultdict(lambda: defaultdict(lambda: defaultdict(list)))
    with open(path, newline="") as file:
        for row in csv.DictReader(file):
            results[row["program"]][row["figure"]][row["side"]].append(float(row["value"]))
    return results


def sides_in(figures):
    return [side for side in COLORS if any(side in values for values in figures.values())]


def lead_over_peers(values):
    peers = [percentile(values[peer], 50) for peer in PEERS if peer in values]
    if not peers or "Tocsin" not in values:
        return ""
    return f"{min(peers) / percentile(values['Tocsin'], 50):.2f}"


def table(figures, unit):
    def cell(samples):
        median, tail = (rounded(percentile(samples, percent)) for percent in (50, 99))
        return f"{median} / {tail} ({len(samples)})"

    sides = sides_in(figures)
    rows = [[f"{unit}: median / p99 (samples)", *sides, "Best peer / Tocsin"]]
    rows.append(["---"] * len(rows[0]))
    for figure, values in figures.items():
        cells = [cell(values[side]) if side in values else "" for side in sides]
        rows.append([figure, *cells, lead_over_peers(values)])
    return "".join(f"| {' | '.join(row)} |\n" for row in rows)


def plot(figures, unit, path):
    from matplotlib.figure import Figure  # Only here, so that the tables can do without it.

    sides = sides_in(figures)
    picture = Figure(figsize=(9, 1 + 0.42 * len(figures)), layout="constrained")
    axes = picture.subplots()
    for index, side in enumerate(sides):
        shift = (index - (len(sides) - 1) / 2) * 0.7 / len(sides)
        rows = [(row + shift, values[side])
                for row, values in enumerate(figures.values()) if side in values]
        for height, samples in rows:
            axes.plot(samples, [height] * len(samples), "|", color=COLORS[side], alpha=0.4)
        axes.plot([percentile(samples, 50) for _, samples in rows], [height for height, _ in rows],
                  "o", color=COLORS[side], markeredgecolor="white", markersize=8, label=side)
    axes.set_yticks(range(len(figures)), list(figures))
    axes.set(xscale="log", xlabel=f"{unit}; each stroke is a sample, and the dot their median")
    axes.xaxis.set_major_formatter("{x:g}")
    axes.invert_yaxis()
    axes.grid(axis="x", alpha=0.3)
    axes.legend(loc="lower center", bbox_to_anchor=(0.5, 1), ncols=len(sides), frameon=False)
    picture.savefig(path, dpi=110)


def publish(folder):
    results = load(folder / "samples.csv")
    text = "\n".join(table(figures, UNITS[program]) for program, figures in results.items())
    (folder / "tables.md").write_text(text)
    print(text)
    for program, figures in results.items():
        plot(figures, UNITS[program], folder / f"{program}.png")
