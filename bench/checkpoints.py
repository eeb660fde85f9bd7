"""Runs checkpoints.cpp on local nodes with each of several builds in turn, and prints its samples as CSV.

    checkpoints.py NAME=BUILD... [--nodes 16] [--ranks-per-node 1] [--mebibytes 128] [--rounds 3]

`peak` is the store's memory on one node, sampled from outside while the job runs, over that node's state.
With --lose-a-node there is a spare, and `rebuild` is the time from killing a node until every rank has restored.
"""

import argparse
import contextlib
import csv
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

FIELDS = ("build round kind version pause confirm disk store processor pause_processor restore restore_processor "
          "memcpy memcpy_processor peak rebuild").split()


def children_of(pid):
    return [int(child) for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split()]


def store_mebibytes(agent):
    files = [entry.path for entry in os.scandir(f"/proc/{agent}/fd") if "tocsin-checkpoint" in os.readlink(entry)]
    sizes = {status.st_ino: status.st_blocks / 2048 for status in map(os.stat, files)}
    return sum(sizes.values()) + int(Path(f"/proc/{agent}/status").read_text().split("RssAnon:")[1].split()[0]) / 1024


def run(build, program, options):
    folder = program.parent
    loss = options.lose_a_node
    command = [build / "bin/mpiexec", "-n", options.nodes * options.ranks_per_node, "--spare-nodes", int(loss),
               "--local-nodes", options.nodes + loss, program, options.mebibytes, options.versions,
               f"hold={options.versions - 1}" if loss else "memcpy=1"]
    peak, killed, rebuild = 0, None, None
    with open(folder / "output", "w") as output, subprocess.Popen(map(str, command), stdout=output, cwd=folder) as job:
        while job.poll() is None:
            text = (folder / "output").read_text()
            if loss and not killed and f"saved version={options.versions - 1} " in text:
                os.kill(children_of(job.pid)[1], signal.SIGKILL)
                killed = time.monotonic()
            if killed and not rebuild and text.count("began") > 1:
                rebuild = round(time.monotonic() - killed, 3)
            with contextlib.suppress(OSError, IndexError, ValueError):
                peak = max([peak, *map(store_mebibytes, [] if killed else children_of(job.pid))])
            time.sleep(0.02)
    lines = [line.split() for line in (folder / "output").read_text().splitlines()]
    samples = [{"kind": kind, **dict(word.split("=") for word in words)} for kind, *words in lines
               if kind in ("saved", "restored")]
    return [*samples, {"kind": "job", "rebuild": rebuild, "peak": round(peak / options.mebibytes / options.ranks_per_node, 3)}]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("builds", nargs="+")
    for name, default in ("nodes", 16), ("ranks-per-node", 1), ("mebibytes", 128), ("versions", 6), ("rounds", 3):
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--lose-a-node", action="store_true")
    options = parser.parse_args()
    builds = {name: Path(path).resolve() for name, path in (build.split("=") for build in options.builds)}
    output = csv.DictWriter(sys.stdout, FIELDS, lineterminator="\n")
    output.writeheader()
    with tempfile.TemporaryDirectory() as folder:
        for name, build in builds.items():
            subprocess.run([build / "bin/mpicxx", "-std=c++20", "-O2", Path(__file__).with_suffix(".cpp"),
                            "-o", f"{folder}/{name}"], check=True)
        for number in range(options.rounds):
            for name, build in builds.items():
                for sample in run(build, Path(folder, name), options):
                    output.writerow({"build": name, "round": number, **sample})
                sys.stdout.flush()


main()
