#!/usr/bin/python3
"""Goodput: the time of an unprotected run without faults, over that of a protected run with them.

Runs ocean.c both ways on this machine, checks that the checksum and all files are the same, and says where the rest of the time went.

  quiet    no faults
  kills    a rank and a node in turn are killed, one every 30 s. There is a spare for each node
  returns  each host has cores of its own, and there is one spare. Every minute a host is killed, and it joins again 20 s later
"""

import argparse
import filecmp
import json
import os
import re
import shlex
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable
from contextlib import closing, suppress
from pathlib import Path
from statistics import median
from typing import Any

HERE = Path(__file__).resolve().parent
Event = dict[str, Any]


class Run:
    """One job, and when each of its steps ended. Times are by the wall clock, as those of the event log are."""

    def __init__(self, options: argparse.Namespace, folder: Path, steps: int, flags: list[str], spares: int = 0) -> None:
        self.options, self.folder = options, folder
        self.steps: list[tuple[float, int]] = []
        self.launchers: dict[int, subprocess.Popen[str]] = {}
        self.readers: list[threading.Thread] = []
        self.faults = 0
        self.node_count = options.nodes + spares
        self.words = ["-n", str(options.ranks), "--spare-nodes", str(spares), "--events", "events.jsonl", *flags, "../ocean", str(steps), str(options.mib)]
        (folder / "out").mkdir(parents=True)
        (folder / "key").touch(mode=0o600)
        (folder / "key").write_bytes(os.urandom(32))
        self.began = self.ended = time.time()
        if options.scenario == "returns":
            for host in range(self.node_count):
                self.start_host(host, host % options.nodes)
        else:
            self.launch(0, [options.bin / "mpiexec", "--local-nodes", str(self.node_count)])

    def start_host(self, host: int, block: int, *flags: str) -> None:
        """Confines the host to the cores of that block of ranks. A spare is given those of the block that it will take over."""
        cores = sorted(os.sched_getaffinity(0))
        first = block * len(cores) // self.options.nodes
        own = cores[first:first + max(len(cores) // self.options.nodes, 1)]
        self.launch(host, ["taskset", "-c", ",".join(map(str, own)), self.options.bin / "mpiexec", "--hosts", f"127.0.0.[1-{self.node_count}]",
                           "--port", str(self.options.port), "--key-file", "key", "--node-index", str(host), *flags])

    def launch(self, host: int, command: list[str | Path]) -> None:
        def read() -> None:
            assert launcher.stdout
            for line in launcher.stdout:
                if match := re.fullmatch(r"step (\d+)\n", line):
                    self.steps.append((time.time(), int(match[1])))
            self.ended = time.time()

        with (self.folder / "errors").open("a") as errors:
            launcher = subprocess.Popen([*command, *self.words], cwd=self.folder, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=errors, text=True)
        self.launchers[host] = launcher
        self.readers.append(threading.Thread(target=read))
        self.readers[-1].start()

    def events(self, kind: str) -> list[Event]:
        whole_lines = (self.folder / "events.jsonl").read_text().split("\n")[:-1]
        return [event for event in map(json.loads, whole_lines) if event["event"] == kind]

    def lasts_until(self, seconds: float) -> bool:
        """Waits until so long after the start, or until the job has ended."""
        for reader in self.readers:
            reader.join(max(self.began + seconds - time.time(), 0))
        return any(reader.is_alive() for reader in self.readers)

    def kill(self, pids: list[int]) -> None:
        self.faults += 1
        for pid in pids:
            with suppress(ProcessLookupError, FileNotFoundError):
                if os.readlink(f"/proc/{pid}/cwd") == str(self.folder):  # Otherwise the id is another process's by now.
                    os.kill(pid, signal.SIGKILL)

    def newest_starts(self) -> list[Event]:
        return list({event["rank"]: event for event in self.events("start")}.values())

    def kill_node(self, node: int, *others: int) -> None:
        agent = [event["pid"] for event in self.events("agent_start") if event["node"] == node][-1]
        self.kill([*others, agent, *(event["pid"] for event in self.newest_starts() if event["node"] == node)])

    def start_of(self, rank: int) -> Event:
        return next(event for event in self.newest_starts() if event["rank"] == rank)

    def finish(self) -> float:
        """Returns how long the job took."""
        if self.lasts_until(60 + 20 * self.options.seconds) or any(launcher.wait() for launcher in self.launchers.values()):
            sys.exit(f"The job has failed or hangs:\n{(self.folder / 'errors').read_text()}")
        return self.ended - self.began

    def step_time(self) -> float:
        return (self.steps[-1][0] - self.steps[0][0]) / (len(self.steps) - 1)

    def close(self) -> None:
        for launcher in self.launchers.values():
            launcher.kill()
            launcher.wait()


def inject_kills(run: Run) -> None:
    period = run.options.period or 30
    while run.lasts_until((run.faults + 1) * period):
        victim = run.start_of((run.faults + 1) * 13 % run.options.ranks)
        if run.faults % 2 == 0 or run.faults // 2 >= run.node_count - run.options.nodes:
            run.kill([victim["pid"]])
        else:
            run.kill_node(victim["node"])


def inject_returns(run: Run) -> None:
    """The n-th loss is that of host n and of block n, modulo their numbers, since each block moves to the host that was lost before."""
    options, period = run.options, run.options.period or 60
    while run.lasts_until((run.faults + 1) * period):
        host, block = run.faults % run.node_count, run.faults % options.nodes
        launcher = run.launchers.pop(host)
        run.kill_node(run.start_of(block * options.ranks // options.nodes)["node"], launcher.pid)
        launcher.wait()
        # A host that comes back as the job ends would find nothing to join, and fail.
        if run.lasts_until((run.faults + 1 / 3) * period) and run.steps[-1][1] < 0.95 * options.steps:
            run.start_host(host, run.faults % options.nodes, "--join")


SCENARIOS: dict[str, Callable[[Run], None]] = {"quiet": lambda run: None, "kills": inject_kills, "returns": inject_returns}


def account(run: Run, plain: Run) -> dict[str, float]:
    """Divides the seconds that `run` took beyond `plain` among their causes."""
    saved = [event for event in run.events("checkpoint") if event["state"] == "saved"]
    windows = [(event["parked_ns"] / 1e9, event["time_ns"] / 1e9) for event in saved]
    rollbacks = [event["time_ns"] / 1e9 for event in run.events("rollback")]
    pauses = sum(event["microseconds"] for event in saved) / 1e6
    redone = [(before - after + 1) * plain.step_time() for (_, before), (_, after) in zip(run.steps, run.steps[1:]) if after <= before]
    # `auto` meets the first fault with the long interval of a job that has seen none.
    lost = {"checkpoint pauses": pauses, "slowdown until they were confirmed": -pauses, "detection and rollback": 0.0,
            "work done again, at the first fault": sum(redone[:1]), "work done again, at later ones": sum(redone[1:]), "slowdown at other times": 0.0}
    for (began, _), (ended, _) in zip(run.steps, run.steps[1:]):
        if any(began < moment <= ended for moment in rollbacks):
            cause = "detection and rollback"
        elif any(began < confirmed and parked < ended for parked, confirmed in windows):
            cause = "slowdown until they were confirmed"
        else:
            cause = "slowdown at other times"
        lost[cause] += ended - began - plain.step_time()
    lost["start and end"] = run.finish() - plain.finish() - sum(lost.values())
    return lost


def check_same_files(run: Run, plain: Run) -> None:
    names = {path.name for each in (run, plain) for path in (each.folder / "out").iterdir()}
    _, different, missing = filecmp.cmpfiles(run.folder / "out", plain.folder / "out", sorted(names), shallow=False)
    if different or missing:
        sys.exit(f"WRONG: these files differ from those of the run without faults: {' '.join(different + missing)}")


def report(run: Run, plain: Run) -> None:
    options, total = run.options, run.finish()
    states = Counter(event["state"] for event in run.events("checkpoint"))
    print(f"{options.scenario}: {options.ranks} ranks of {options.mib} MiB on {options.nodes} nodes, {options.steps} steps; the files and the checksum are right")
    print(f"{plain.finish():.2f} s unprotected; {total:.2f} s with {run.faults} faults and {states['saved']} checkpoints")
    if saved := [event for event in run.events("checkpoint") if event["state"] == "saved"]:
        costs = [event["cost_us"] // 1000 for event in saved]
        print(f"By its own measure they cost {costs[:6]} ms at first, and typically {median(costs):.0f} ms "
              f"every {median(event['interval_ms'] for event in saved):.0f} ms; {sum(event['held'] for event in saved)} were held")
    for cause, seconds in account(run, plain).items():
        print(f"  {cause:36}{seconds:8.2f} s {100 * seconds / total:6.1f}%")
    print(f"goodput {100 * plain.finish() / total:.1f}%")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--bin", type=lambda path: Path(path).resolve(), default=HERE.parent / "build/bin", help="the folder of mpiexec and mpicc")
    parser.add_argument("--ranks", type=int, default=32)
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--mib", type=int, default=128, help="each rank's memory")
    parser.add_argument("--seconds", type=float, default=200, help="about how long the unprotected run is to take")
    parser.add_argument("--runs", type=int, default=1, help="protected runs, which are all compared with one unprotected run")
    parser.add_argument("--period", type=float, help="the seconds between faults")
    parser.add_argument("--port", type=int, default=7470, help="for `returns`")
    parser.add_argument("--flags", type=shlex.split, default=[], help="for the protected run, as in --flags='--checkpoint-dir saved'")
    options = parser.parse_args()
    if options.nodes < 1 or options.ranks % options.nodes != 0:
        parser.error("--ranks must be a multiple of --nodes")
    return options


def main() -> None:
    options = parse_options()
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name).resolve()
        subprocess.run([options.bin / "mpicc", "-O2", "-o", folder / "ocean", HERE / "ocean.c"], check=True)
        with closing(Run(options, folder / "trial", 40, [])) as trial:
            trial.finish()
        options.steps = max(round(options.seconds / trial.step_time()), 2)
        with closing(Run(options, folder / "plain", options.steps, [])) as plain:
            plain.finish()
        # Every other kill takes a node, and the run may take twice as long.
        spares = {"quiet": 0, "kills": max(round(options.seconds / (options.period or 30)), 1), "returns": 1}[options.scenario]
        for number in range(options.runs):
            with closing(Run(options, folder / f"protected{number}", options.steps, ["--protect", *options.flags], spares)) as run:
                SCENARIOS[options.scenario](run)
                run.finish()
            check_same_files(run, plain)
            report(run, plain)


if __name__ == "__main__":
    main()
