#!/usr/bin/python3
"""What checkpoints and faults cost busy ranks on one machine, over a copy and a send of their state.

Times floors.c, and then runs ocean.c under --protect with one spare: it asks for checkpoints, kills ranks, and kills a node.
Every step that a rollback repeats must give the same sum again. $TOCSIN_BIN names the bin folder of another build.
Flags after `--` go to mpiexec. A figure is the median, and all the samples follow it, in seconds.
"""

import argparse
import ctypes
import json
import os
import resource
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from contextlib import closing, suppress
from itertools import pairwise
from pathlib import Path
from statistics import median
from typing import Any

HERE = Path(__file__).resolve().parent
BIN = Path(os.environ.get("TOCSIN_BIN", HERE.parent / "build/bin")).resolve()
EARLY_CHECKPOINTS = 4  # These allocate buffers, and find the blocks that rest.
QUIET_STEPS = 12  # Before each checkpoint, to time a step. ocean.c rewrites its fields every four.
PR_SET_CHILD_SUBREAPER = 36
Event = dict[str, Any]


class Run:
    """One protected job. Times are by the wall clock, as those of the event log are."""

    def __init__(self, options: argparse.Namespace, folder: Path) -> None:
        self.folder = folder
        self.step_ends: list[float] = []
        self.is_right = True
        self.launcher = subprocess.Popen(
            [BIN / "mpiexec", "-n", str(options.ranks), "--local-nodes", str(options.nodes + 1), "--spare-nodes", "1", "--protect",
             "--checkpoint-every", "1h", "--events", "events.jsonl", *options.flags,
             "./ocean", str(10**9), str(options.mib), "--no-files", *["--numbers"] * (options.data == "numbers")],
            cwd=folder, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=(folder / "errors").open("w"), text=True)
        threading.Thread(target=self.read_steps, daemon=True).start()

    def read_steps(self) -> None:
        sums: dict[str, str] = {}
        for line in self.launcher.stdout or ():
            if line.startswith("step "):
                self.step_ends.append(time.time())
            elif line[0].isdigit():
                step, total = line.split()
                self.is_right &= sums.setdefault(step, total) == total

    def events(self, kind: str, state: str | None = None) -> list[Event]:
        lines = (self.folder / "events.jsonl").read_text().split("\n")[:-1]
        return [event for event in map(json.loads, lines) if event["event"] == kind and state in (None, event.get("state"))]

    def wait_until(self, condition: Callable[[], bool]) -> None:
        deadline = time.time() + 300
        while not condition():
            if time.time() > deadline or self.launcher.poll() is not None:
                sys.exit(f"the job has ended or hangs:\n{(self.folder / 'errors').read_text()}")
            time.sleep(0.05)

    def wait_for_steps(self, count: int) -> None:
        goal = len(self.step_ends) + count
        self.wait_until(lambda: len(self.step_ends) >= goal)

    def outcome(self, state: str, cause: Callable[[], object]) -> Event:
        """Calls `cause`, and returns the next checkpoint event with that state."""
        known = len(self.events("checkpoint", state))
        cause()
        self.wait_until(lambda: len(self.events("checkpoint", state)) > known)
        return self.events("checkpoint", state)[known]

    def agents_processor_time(self) -> float:
        stats = (Path(f"/proc/{event['pid']}/stat").read_text().rpartition(")")[2].split() for event in self.events("agent_start"))
        return sum(int(fields[11]) + int(fields[12]) for fields in stats) / os.sysconf("SC_CLK_TCK")

    def time_step(self) -> float:
        self.wait_for_steps(QUIET_STEPS + 1)
        return median(end - start for start, end in pairwise(self.step_ends[-QUIET_STEPS - 1:]))

    def checkpoint(self, gap: float) -> dict[str, float]:
        time.sleep(gap)
        step = self.time_step()
        first, busy = len(self.step_ends) - 1, self.agents_processor_time()
        command = [str(BIN / "tocsin"), "checkpoint", "--job", self.events("agent_start")[0]["job"]]
        saved = self.outcome("saved", lambda: subprocess.run(command, check=True, capture_output=True))
        self.wait_for_steps(2)
        last = len(self.step_ends) - 1
        return {"pause": saved["microseconds"] / 1e6, "confirmed": (saved["time_ns"] - saved["parked_ns"]) / 1e9,
                "lost": self.step_ends[last] - self.step_ends[first] - step * (last - first), "agents": self.agents_processor_time() - busy}

    def kill(self, rank: int, with_node: bool = False) -> float:
        """Returns how long it took until all ranks ran again."""
        self.wait_for_steps(4)
        starts = {event["rank"]: event for event in self.events("start")}
        victims = [starts[rank]]
        if with_node:
            victims = [event for event in [*self.events("agent_start"), *starts.values()] if event["node"] == starts[rank]["node"]]
        began = time.time()
        restored = self.outcome("restored", lambda: kill_all([victim["pid"] for victim in victims]))
        self.wait_for_steps(4)
        return float(restored["time_ns"]) / 1e9 - began

    def close(self) -> None:
        self.launcher.kill()
        with suppress(ChildProcessError):
            while True:
                os.wait()


def kill_all(pids: list[int]) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)


def measure(run: Run, options: argparse.Namespace) -> dict[str, list[float]]:
    samples: dict[str, list[float]] = defaultdict(list)
    for number in range(EARLY_CHECKPOINTS + options.checkpoints):
        for name, seconds in run.checkpoint(options.gap).items():
            samples[name if number >= EARLY_CHECKPOINTS else f"early {name}"].append(seconds)
    samples["first step"].append(run.time_step())
    for number in range(options.kills):
        samples["kill" if number > 0 else "first kill"].append(run.kill((number + 1) * options.ranks // options.nodes % options.ranks))
        samples["later step"].append(run.time_step())
    if options.kills > 0:
        samples["later pause"].append(run.checkpoint(options.gap)["pause"])
        samples["node"].append(run.kill(options.ranks - 1, with_node=True))
    if not run.is_right:
        sys.exit("a step gave another sum after a rollback")
    return samples


def report(samples: dict[str, list[float]], copy: float, send: float) -> None:
    rows = [("early pause", "The pause at first, in copies", copy), ("pause", "The pause, in copies", copy),
            ("early confirmed", "Until confirmed at first, over a copy and a send", copy + send),
            ("confirmed", "Until confirmed, over a copy and a send", copy + send),
            ("lost", "Lost to the program, over a copy and a send", copy + send),
            ("agents", "The agents' processor time for each core, over a send", send * len(os.sched_getaffinity(0))),
            ("first kill", "A rank's first kill, in copies", copy), ("kill", "A later kill, in copies", copy),
            ("later step", "A step after a kill, over one before", samples["first step"][0]), ("later pause", "The pause after the kills, in copies", copy),
            ("node", "A node's loss, over a copy and a send", copy + send)]
    print(f"A copy takes {copy:.3f} s, and a send {send:.3f} s")
    for name, title, floor in rows:
        if samples[name]:
            print(f"{title:54} {median(samples[name]) / floor:5.2f}  ({' '.join(f'{seconds:.2f}' for seconds in samples[name])})")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    for name, default in dict(ranks=32, nodes=8, mib=512, checkpoints=4, kills=4).items():
        parser.add_argument(f"--{name}", type=int, default=default, help=f"default: {default}")
    parser.add_argument("--data", choices=["random", "numbers"], default="numbers")
    parser.add_argument("--gap", type=float, default=0, help="more seconds between checkpoints, in which a full node can write behind")
    parser.add_argument("--events", type=Path, help="keep the event log as this file")
    parser.add_argument("flags", nargs="*")
    options = parser.parse_args()
    # What a process has written is counted only for the ancestors that wait for it, and a killed node leaves orphans.
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1)
    with tempfile.TemporaryDirectory() as folder:
        for program in ("floors", "ocean"):
            subprocess.run([BIN / "mpicc", "-O2", "-pthread", HERE / f"{program}.c", "-o", program], cwd=folder, check=True)
        floors = subprocess.check_output([BIN / "mpiexec", "-n", str(options.ranks), "./floors", str(options.mib)], cwd=folder, stdin=subprocess.DEVNULL)
        with closing(Run(options, Path(folder))) as run:
            samples = measure(run, options)
        if options.events:
            options.events.write_text(Path(folder, "events.jsonl").read_text())
    report(samples, *map(float, floors.split()))
    print(f"{'Written to disk, in GiB':54} {resource.getrusage(resource.RUSAGE_CHILDREN).ru_oublock / 2**21:5.2f}")


if __name__ == "__main__":
    main()
