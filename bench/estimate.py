#!/usr/bin/python3
"""Estimates goodput at the target, from costs that pool.py has measured on one machine. Prints a table in Markdown.

docs/performance-machines.md has the formula and the assumptions. Sizes are shares of what a node's ranks use.
The flags give the cost of a program's files, as performance.md's ratios and `machines.py --outputs` measure it.
"""

import argparse
from math import exp
from typing import NamedTuple

NODES, CORES, STATE_GB, ROOM = 300, 128, 330, 0.61
COPY, SEND = 2 * STATE_GB / 350, STATE_GB / 22  # Seconds, with memory of 350 GB/s and a port of 22.
PARITY, DETECTION, FIXED = 2 / 18, 5.0, 0.3
PAUSE, OLD_RANKS_GO, RESTORE = 1.1 * COPY, 1.4 * COPY, 2.3 * COPY
# Seconds of all cores, to code and send one state, and to write one to a file.
CODING, WRITING = 2.3 * STATE_GB / CORES, 0.7 * STATE_GB / CORES
# What the memory packs to (journal/packing.md), and the share of that which changes.
PROGRAMS = {"LAMMPS": (0.52, 0.8), "GROMACS": (0.44, 0.8), "OpenFOAM": (0.41, 0.5)}


class Costs(NamedTuple):
    lost: float
    lag: float
    read_in_lag: float = 0  # By a rollback that comes before the confirmation.
    work_min: float = 0


class Files(NamedTuple):
    slowdown: float  # A protected run's time over an unprotected one's, without checkpoints or faults.
    pause: float  # Seconds that they add to each checkpoint's pause.
    undo: float  # The seconds of a rollback for each second of work that it takes back.


def goodput(costs: Costs, files: Files, stop: float, between_losses: float) -> float:
    def after(work: float) -> float:
        period = work + costs.lost + files.pause
        setback = costs.lag - costs.lost + stop + costs.read_in_lag * costs.lag / period + files.undo * work / 2
        return work / files.slowdown / (between_losses * exp(setback / between_losses) * (exp(period / between_losses) - 1))

    return max(after(max(work, costs.work_min)) for work in range(10, 2000, 5))


def estimate(packed: float, changing_share: float, files: Files, server_gb_s: float, between_losses: float, writes_behind: bool) -> float:
    server = STATE_GB * NODES / server_gb_s
    changing = packed * changing_share
    column = min(packed, ROOM / (1 + 2 * PARITY))  # The rest is still, and overflows.
    stop = DETECTION + 3 * FIXED + max(column * SEND, OLD_RANKS_GO, (packed - column) * server) + RESTORE
    pause, wire = FIXED + PAUSE, changing * (1 + PARITY / 2) * SEND
    excess = column * (1 + 2 * PARITY) + changing - ROOM
    if excess <= 0:
        return goodput(Costs(pause + changing * CODING, pause + wire), files, stop, between_losses)
    held = pause + wire + changing_share * PAUSE
    ways = [Costs(held, held)]
    if writes_behind:
        lag = pause + column * (1 + PARITY / 2) * SEND
        ways.append(Costs(pause + column * CODING + excess * WRITING, lag, excess * server, lag + excess * server))
    return max(goodput(way, files, stop, between_losses) for way in ways)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--slowdown", type=float, nargs=len(PROGRAMS), default=[1] * len(PROGRAMS), metavar=tuple(map(str.upper, PROGRAMS)),
                        help="each program's protected time over its unprotected, with a folder, and without checkpoints or faults (1)")
    parser.add_argument("--file-pause", type=float, default=0, help="seconds that a node's files add to a checkpoint's pause (0)")
    parser.add_argument("--undo", type=float, default=0, help="seconds that the undo takes for each second of work that is lost (0)")
    options = parser.parse_args()
    programs = [(*sizes, Files(slowdown, options.file_pause, options.undo)) for sizes, slowdown in zip(PROGRAMS.values(), options.slowdown, strict=True)]
    print("| A loss each hour; every 10 minutes | " + " | ".join(PROGRAMS) + " |\n|---|" + "--:|" * len(PROGRAMS))
    for title, speed, behind in ("A server of 1 TB/s", 1000, True), ("The same, without writing behind", 1000, False), ("0.1 TB/s", 100, True):
        cells = ("; ".join(f"{100 * estimate(*program, speed, gap, behind):.1f}" for gap in (3600, 600)) for program in programs)
        print(f"| {title} | " + " | ".join(cells) + " |")


if __name__ == "__main__":
    main()
