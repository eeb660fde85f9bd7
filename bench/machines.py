#!/usr/bin/python3
"""Runs ocean.c on separate machines through faults, and says what each checkpoint and fault has cost.

Start it on every machine, with the same arguments but for --index. Each machine starts by its own clock and injects its own faults.
Machine 0, which must be spared, prints the result. It also checks each step's sum against earlier runs of that size in --folder.
Every machine leaves its logs there, for phases.py.

  machines.py --hosts 'h[0-9]' --index $I --key-file job.key --start-at 1800000000 --ranks 64 --mib 32 --seconds 200 \\
      --fault 60:rank:3 --fault 120:node:4 --fault 150:pause:1-5 -- --protect --spare-nodes 2

A fault is SECONDS:KIND:MACHINES. `rank` kills one rank there and `node` kills all of the job's processes. `pause` stops them for 2.9 s, and
`freeze` for a minute. With --join, a machine that replaces a lost one joins the job at once.

With --outputs it runs an old job with files, a folder and one copy through checkpoints, faults and a resume, as long_run.py describes.
That needs one more machine than --nodes, as a spare. Without --hosts, all nodes are on this machine, and it prints phases.py's tables.

  machines.py --outputs 360 --nodes 19 --ranks 152 --mib 16
  machines.py --outputs 360 --nodes 19 --ranks 152 --mib 16 --hosts 'h[0-19]' --index $I --key-file job.key --start-at 1800000000
"""

import argparse
import json
import os
import re
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

from long_run import tell_story
from phases import print_tables
from usage import sample_until_exit

STOP_SECONDS = {"pause": 2.9, "freeze": 60}
Event = dict[str, Any]


class Fault(NamedTuple):
    seconds: float
    kind: str
    machines: range


class Step(NamedTuple):
    seconds: float
    number: int
    total: str


def parse_fault(text: str) -> Fault:
    match = re.fullmatch(r"([\d.]+):(rank|node|pause|freeze):([1-9]\d*)(?:-(\d+))?", text)
    if not match:
        raise argparse.ArgumentTypeError(f"'{text}' is not like 60:rank:3 or 90:pause:1-5")
    return Fault(float(match[1]), match[2], range(int(match[3]), int(match[4] or match[3]) + 1))


def read_events(folder: Path, kind: str) -> list[Event]:
    whole_lines = (folder / "events.jsonl").read_text().split("\n")[:-1]
    return [event for event in map(json.loads, whole_lines) if event["event"] == kind]


def send_signal(pids: list[int], number: int) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


def processes_in(folder: Path) -> list[int]:
    pids = []
    for name in filter(str.isdigit, os.listdir("/proc")):
        with suppress(OSError):
            if os.readlink(f"/proc/{name}/cwd") == str(folder):
                pids.append(int(name))
    return pids


def inject(fault: Fault, folder: Path) -> None:
    pids = [read_events(folder, "start")[-1]["pid"]] if fault.kind == "rank" else processes_in(folder)
    send_signal(pids, signal.SIGSTOP)  # Also before a kill, so that no process can act on another's death.
    time.sleep(STOP_SECONDS.get(fault.kind, 0))
    send_signal(pids, signal.SIGCONT if fault.kind in STOP_SECONDS else signal.SIGKILL)


def call_at(moment: float, action: Callable[[], None]) -> None:
    if moment > time.time():
        timer = threading.Timer(moment - time.time(), action)
        timer.daemon = True
        timer.start()


def run(options: argparse.Namespace, folder: Path) -> tuple[int, list[Step]]:
    """Returns the exit status, and the steps that rank 0 has printed here."""
    command = [options.bin / "mpiexec", "-n", str(options.ranks), "--hosts", options.hosts, "--node-index", str(options.index), "--key-file", options.key_file,
               "--events", "events.jsonl", *["--join"] * options.join, *options.flags, options.program, str(10**9), str(options.mib), "--no-files", "--numbers"]
    time.sleep(max(options.start_at - time.time(), 0))
    for fault in options.fault:
        if options.index in fault.machines:
            call_at(options.start_at + fault.seconds, partial(inject, fault, folder))
    with subprocess.Popen(command, cwd=folder, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True) as launcher:
        if options.index == 0:
            call_at(options.start_at + options.seconds, partial(launcher.send_signal, signal.SIGINT))
        lines = (re.fullmatch(r"(\d+) (\w{16})\n", line) for line in launcher.stdout or [])
        steps = [Step(time.time() - options.start_at, int(match[1]), match[2]) for match in lines if match]
    return launcher.returncode, steps


def check_sums(steps: list[Step], path: Path) -> None:
    """Each sum depends on all that came before it. The first run of a size, which should have no faults, sets the standard."""
    known: dict[str, str] = json.loads(path.read_text()) if path.exists() else {}
    compared = sum(str(step.number) in known for step in steps)
    for step in steps:
        if known.setdefault(str(step.number), step.total) != step.total:
            sys.exit(f"WRONG: step {step.number} has the sum {step.total}, and had {known[str(step.number)]}")
    path.write_text(json.dumps(known))
    print(f"{compared} of {len(steps)} sums could be compared with earlier runs, and agree")


def report(options: argparse.Namespace, folder: Path, steps: list[Step]) -> None:
    def seconds(event: Event, field: str = "time_ns") -> float:
        return event[field] / 1e9 - options.start_at

    print(f"first step after {steps[0].seconds:.1f} s; step {steps[-1].number} after {steps[-1].seconds:.1f} s; "
          f"{(steps[-1].number - 1) / (steps[-1].seconds - steps[0].seconds):.3f} steps a second")
    for event in read_events(folder, "checkpoint"):
        if event["state"] == "saved":
            parked = seconds(event, "parked_ns")
            print(f"checkpoint at {parked:.1f} s: paused {event['microseconds'] / 1e6:.2f} s, confirmed after {seconds(event) - parked:.2f} s")
    for event in read_events(folder, "rollback"):
        began = seconds(event)
        reached = max((step for step in steps if step.seconds < began), default=Step(0, 0, ""))
        if after := next((step for step in steps if step.seconds > began and step.number <= reached.number + 1), None):
            print(f"rollback at {began:.1f} s, {began - reached.seconds:.2f} s after the last step: next step after {after.seconds - began:.2f} s, "
                  f"{reached.number + 1 - after.number} done again")
    for kind in ("eviction", "admission"):
        print(f"{kind}s:", ", ".join(f"node {event['subject']} at {seconds(event):.1f} s" for event in read_events(folder, kind)) or "none")


def parse_options() -> argparse.Namespace:
    def path(text: str) -> Path:
        return Path(text).resolve()

    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--bin", type=path, default=path(__file__).parent.parent / "build/bin", help="the folder of mpiexec")
    parser.add_argument("--program", type=path, default="ocean", help="ocean.c, built with that folder's mpicc")
    parser.add_argument("--folder", type=path, default="runs", help="for the event logs and the sums")
    parser.add_argument("--hosts")
    parser.add_argument("--key-file", type=path)
    parser.add_argument("--start-at", type=int, default=int(time.time()), help="as `date +%%s` prints it")
    parser.add_argument("--index", type=int, default=0)
    for name in ("--ranks", "--mib"):
        parser.add_argument(name, type=int, required=True)
    length = parser.add_mutually_exclusive_group(required=True)
    length.add_argument("--seconds", type=int)
    length.add_argument("--outputs", type=int, help="how many each rank has written before the measurements")
    parser.add_argument("--nodes", type=int, help="with --outputs: how many have ranks")
    parser.add_argument("--fault", type=parse_fault, action="append", default=[])
    parser.add_argument("--join", action="store_true")
    parser.add_argument("flags", nargs="*", help="for mpiexec, after --")
    options = parser.parse_args()
    if options.outputs is not None and not options.nodes:
        parser.error("--outputs needs --nodes")
    if (options.hosts or options.seconds) and not (options.hosts and options.key_file):
        parser.error("separate machines need --hosts and --key-file")
    return options


def main() -> None:
    options = parse_options()
    folder = options.folder / str(options.start_at)
    folder.mkdir(parents=True, exist_ok=True)
    sample_until_exit(folder)
    if options.outputs is not None:
        tell_story(options, folder)
        if not options.hosts:
            print_tables([folder])
        return
    status, steps = run(options, folder)
    if len(steps) > 1:
        report(options, folder, steps)
        check_sums(steps, options.folder / f"sums-{options.ranks}x{options.mib}.json")
    sys.exit(0 if status == 128 + signal.SIGINT else status)


if __name__ == "__main__":
    main()
