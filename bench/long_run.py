"""The story that `machines.py --outputs COUNT` tells: a job that is as old as one of 30 hours, with a folder and one copy.

  1. It starts, and each rank writes COUNT outputs. It takes checkpoints, loses a rank, and is stopped.
  2. It resumes. It takes checkpoints, and twice loses a rank. Then it loses a node, takes a checkpoint, and finishes.
  3. The same steps run unprotected, and must give the same sums and files. That run, one of a single step and floors.c give the floors.

Machine 0 asks for the checkpoints and kills the ranks. The others only follow their own logs. A host that shares no folder takes its
outputs with it, so separate machines lose a node only with `--outputs 0`. Each machine notes what it did, and when, in `marks.jsonl`.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
CHECKPOINTS = 3
KILLS = 2  # In one job. After a third on the same node, that would be given no more ranks.
LOST_NODE = 1
STOPPED = 85
TRIES_MAX = 100
SETTLING_SECONDS = 5  # For the other machines, of which this one sees nothing, to finish what they are doing.
Event = dict[str, Any]


class Machine:
    """This machine's part in one job after another. Times are by the wall clock, as those of the event log are."""

    def __init__(self, options: argparse.Namespace, folder: Path) -> None:
        self.options, self.folder = options, folder
        self.is_alone, self.is_first = options.hosts is None, options.index == 0
        self.last_step_file = folder / "control/last-step"
        self.known: list[Event] = []
        self.lines: list[tuple[float, list[str]]] = []
        for name in ("control", "protected/out", "plain/out"):
            (folder / name).mkdir(parents=True)
        (folder / "events.jsonl").touch()
        self.log = (folder / "events.jsonl").open()
        self.unread = ""

    def mark(self, kind: str, **fields: object) -> None:
        with (self.folder / "marks.jsonl").open("a") as file:
            print(json.dumps({"kind": kind, "time": time.time(), **fields}), file=file)

    def launch(self, job: str, work: str, program: list[object], *flags: object) -> None:
        options = self.options
        nodes = ["--local-nodes", options.nodes + 1] if self.is_alone else [
            "--hosts", options.hosts, "--node-index", options.index, "--key-file", options.key_file]
        command = [options.bin / "mpiexec", "-n", options.ranks, *nodes, "--spare-nodes", 1, *flags, *options.flags, *program]
        self.job = job
        self.mark("launch", job=job)
        self.launcher = subprocess.Popen(list(map(str, command)), cwd=self.folder / work, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True)
        self.reader = threading.Thread(target=self.read_lines, daemon=True)
        self.lines = []
        self.reader.start()

    def launch_model(self, job: str, work: str, *flags: object) -> None:
        self.launch(job, work, [self.folder / "ocean", 10**9, self.options.mib, "--no-files", "--numbers",
                                "--outputs", self.options.outputs, "--until", self.last_step_file], *flags)

    def launch_protected(self, job: str) -> None:
        options = self.options
        self.launch_model(job, "protected", "--protect", "--checkpoint-every", "30h", "--checkpoint-dir", self.folder / "saved",
                          "--checkpoint-memory", f"{room_for_one_copy(options.ranks // options.nodes, options.mib, options.nodes + 1)}K",
                          "--checkpoint-spill", "none", "--protect-ignore", self.last_step_file.parent, "--events", self.folder / "events.jsonl")

    def read_lines(self) -> None:
        for words in map(str.split, self.launcher.stdout or ()):
            if not self.lines:
                self.mark("running", job=self.job)
            if words[:1] == ["output"]:
                self.mark("output", job=self.job, number=int(words[1]), seconds=list(map(float, words[2:])))
            self.lines.append((time.time(), words))

    def finish(self, status: int | None) -> list[list[str]]:
        """Waits for the job to end with that status, and returns what rank 0 has printed."""
        if self.launcher.wait() != status and status is not None:
            sys.exit(f"the job '{self.job}' has ended with {self.launcher.returncode}, not {status}")
        self.reader.join()
        if not self.is_alone:
            time.sleep(SETTLING_SECONDS)
        return [words for _, words in self.lines]

    def events(self, kind: str, **fields: object) -> list[Event]:
        *whole, self.unread = (self.unread + self.log.read()).split("\n")
        self.known += (event for event in map(json.loads, whole) if event.get("name") not in ("parked", "saved", "published", "encoded"))
        return [event for event in self.known if event["event"] == kind and fields.items() <= event.items()]

    def wait_until(self, condition: Callable[[], object]) -> None:
        while not condition():
            if self.launcher.poll() is not None:
                sys.exit(f"the job '{self.job}' has ended early, with {self.launcher.returncode}")
            time.sleep(0.1)

    def run_on(self, steps: int = 4) -> None:
        since = time.time()
        self.wait_until(lambda: sum(moment > since and words[:1] == ["step"] for moment, words in self.lines) >= steps)

    def episode(self, title: str, state: str, cause: Callable[[], object]) -> None:
        """Calls `cause`, and waits for the next checkpoint event with that state."""
        self.run_on()
        known, began = len(self.events("checkpoint", state=state)), time.time()
        cause()
        self.wait_until(lambda: self.events("checkpoint", state=state)[known:])
        self.mark("episode", title=title, began=began, event=self.events("checkpoint", state=state)[known])

    def ask_for_checkpoint(self, *flags: str) -> None:
        command = [self.options.bin / "tocsin", "checkpoint", "--job", self.events("agent_start")[-1]["job"], "--timeout", "1h", *flags]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def checkpoint(self, title: str) -> None:
        self.episode(title, "saved", self.ask_for_checkpoint)

    def kill_rank(self, title: str) -> None:
        self.episode(title, "restored", lambda: os.kill(self.events("start", rank=0)[-1]["pid"], signal.SIGKILL))

    def kill_node(self) -> None:
        self.mark("loss")
        os.kill(self.events("agent_start", node=LOST_NODE)[-1]["pid"], signal.SIGKILL)

    def end_at(self, step: int) -> None:
        draft = self.last_step_file.with_suffix(".new")
        draft.write_text(str(step))
        draft.rename(self.last_step_file)


def room_for_one_copy(ranks: int, mib: int, nodes: int) -> int:
    """In KiB, for a node with that many ranks: between what one version and two need with their parity, as docs/sizing.md has them."""
    packed = (ranks * (0.55 * mib + 2.5) + 3) * 1024
    parity = 2 / max(min(nodes, 20) - 2, 1)
    return int(packed * (1.2 + 2 * parity))


def run_young(machine: Machine) -> list[list[str]]:
    machine.launch_protected("start")
    if machine.is_first:
        machine.checkpoint("The first checkpoint")
        for _ in range(CHECKPOINTS):
            machine.checkpoint("A checkpoint before any restore")
        machine.kill_rank("A rank's first kill")
        machine.run_on()
        machine.ask_for_checkpoint("--stop")
    return machine.finish(STOPPED)


def run_resumed(machine: Machine, loses_node: bool) -> list[list[str]]:
    earlier = len(machine.events("phase", name="restored"))
    machine.launch_protected("resume")
    if machine.is_first:
        machine.checkpoint("The first checkpoint after the resume")
        for _ in range(KILLS):
            for _ in range(CHECKPOINTS):
                machine.checkpoint("A checkpoint")
            machine.kill_rank("A rank's kill")
        if loses_node:
            machine.episode("A node's loss", "restored", machine.kill_node if machine.is_alone else lambda: None)
            machine.checkpoint("A checkpoint after the loss")
        machine.run_on(40)
        machine.end_at(0)
    elif loses_node and machine.options.index == LOST_NODE:
        machine.wait_until(lambda: len(machine.events("phase", name="restored")) > earlier + KILLS)
        time.sleep(4 * SETTLING_SECONDS)
        machine.kill_node()
        return machine.finish(None)
    return machine.finish(0)


def run_plain(machine: Machine, was_lost: bool) -> list[list[str]]:
    """A machine that was lost cannot tell when the last job ends, and is refused until then."""
    machine.launch_model("plain", "plain")
    for _ in range(TRIES_MAX if was_lost else 0):
        if machine.launcher.wait() != 0:
            machine.launch_model("plain", "plain")
    return machine.finish(0)


def sums_in(lines: list[list[str]], last_step: int) -> set[tuple[str, ...]]:
    """Before a rollback, a job may have come further than the step at which it ends."""
    sums = (words for words in lines if len(words) == 2 and len(words[1]) == 16)
    return {(step, total) for step, total in sums if step == "checksum" or int(step) <= last_step}


def files_in(folder: Path) -> dict[Path, int]:
    paths = (Path(parent, name) for parent, _, names in os.walk(folder) for name in names if not name.startswith(".tocsin"))
    return {path.relative_to(folder): hash(path.read_bytes()) for path in paths}


def tell_story(options: argparse.Namespace, folder: Path) -> None:
    machine = Machine(options, folder)
    for program in ("floors", "ocean"):
        subprocess.run([options.bin / "mpicc", "-O2", "-pthread", HERE / f"{program}.c", "-o", folder / program], check=True)
    time.sleep(max(options.start_at - time.time(), 0))
    try:
        loses_node = machine.is_alone or options.outputs == 0
        lines = run_young(machine) + run_resumed(machine, loses_node)
        last_step = next((int(words[1]) for words in reversed(lines) if words[:1] == ["step"]), 0)
        machine.end_at(last_step)
        sums, right_sums = sums_in(lines, last_step), sums_in(run_plain(machine, loses_node and options.index == LOST_NODE), last_step)
        machine.launch("bare", "plain", [folder / "ocean", 1, 1, "--no-files"])
        machine.finish(0)
        machine.launch("floors", "plain", [folder / "floors", options.mib + options.mib % 2])
        for copy, send in machine.finish(0):
            machine.mark("floors", copy=float(copy), send=float(send), outputs=options.outputs)
    finally:
        with suppress(AttributeError):
            machine.launcher.kill()
    if sums != right_sums:
        sys.exit(f"WRONG: the runs differ in these sums: {sorted(sums ^ right_sums)[:10]}")
    files, right_files = files_in(folder / "protected/out"), files_in(folder / "plain/out")
    if files != right_files:
        sys.exit(f"WRONG: the runs differ in these files: {sorted(files.items() ^ right_files.items())[:10]}")
    tiers = " and ".join(sorted({event["tier"] for event in machine.events("checkpoint_tier")}))
    print(f"{len(sums)} sums and {len(files)} files are the same as without protection. The checkpoints went to: {tiers or 'other machines'}")
    for name in ("control", "protected", "plain", "saved"):
        shutil.rmtree(folder / name, ignore_errors=True)
    for program in ("floors", "ocean"):
        (folder / program).unlink()
