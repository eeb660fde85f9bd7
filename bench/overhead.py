#!/usr/bin/python3
"""The processor time that a checkpoint and a rollback take for each rank, when the ranks have no state.

Prints medians in milliseconds, less what the idle job uses in the same time, and who has used them.
Needs `ninja -C build tocsin mpi bench_resting`.
"""

import argparse
import os
import signal
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from contextlib import closing, suppress
from pathlib import Path
from statistics import median

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests" / "jobs"))
from harness import BUILD, Job, processes  # noqa: E402
from protecting import pid_of, tocsin  # noqa: E402

Seconds = defaultdict[str, float]  # By column.
ROLES = {"mpiexec": "agents", "tocsin-agent": "agents", "tocsin-tracer": "tracers"}
COLUMNS = ["total", "ranks", "tracers", "agents", "wall"]


def seconds_used(job: Job) -> Seconds:
    used: Seconds = defaultdict(float, wall=time.monotonic())
    for pid in processes.family(job.launchers[0].pid):
        with suppress(OSError):
            used[ROLES.get(processes.read(pid, "comm").strip(), "ranks")] += time.clock_gettime(~pid << 3 | 2)
            # The children that an agent has reaped are the ranks of earlier generations.
            reaped_ticks = processes.read(pid, "stat").rpartition(")")[2].split()[13:15]
            used["ranks"] += sum(map(int, reaped_ticks)) / os.sysconf("SC_CLK_TCK")
    return used


def cost_of(job: Job, action: Callable[[], object]) -> Seconds:
    before = seconds_used(job)
    action()
    time.sleep(1)  # Restored ranks open their links again.
    return defaultdict(float, {column: used - before[column] for column, used in seconds_used(job).items()})


def checkpoint(job: Job) -> None:
    assert tocsin(job, "checkpoint").returncode == 0


def roll_back(job: Job, pid: int) -> None:
    def restores() -> int:
        return sum(event["state"] == "restored" for event in job.events("checkpoint"))

    before = restores()
    os.kill(pid, signal.SIGKILL)
    job.wait_until(lambda: restores() > before, "the ranks to run again")


def report(options: argparse.Namespace, name: str, samples: list[Seconds], idle: Seconds) -> None:
    for sample in samples:
        for role in COLUMNS[1:-1]:
            sample[role] = (sample[role] - idle[role] * sample["wall"] / idle["wall"]) / options.ranks
            sample["total"] += sample[role]
    figures = [f"{1000 * median(sample[column] for sample in samples):.1f}" for column in COLUMNS[:-1]]
    print(options.ranks, options.nodes, name, *figures, sep=",", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in dict(ranks=256, nodes=2, rounds=3).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    print("ranks,nodes,measure,total_ms,ranks_ms,tracers_ms,agents_ms")
    with tempfile.TemporaryDirectory() as folder, closing(Job(folder)) as job:
        job.start(BUILD / "bench/resting", ranks=options.ranks, nodes=options.nodes,
                  flags=["--protect", "--checkpoint-every", "1h", "--checkpoint-memory", "1000G"])
        job.wait_for_output("^ready")
        for _ in range(2):  # These allocate the store's buffers.
            checkpoint(job)
        idle = cost_of(job, lambda: time.sleep(1))
        saves, rollbacks = [], []
        for index in range(options.rounds):
            saves.append(cost_of(job, lambda: checkpoint(job)))
            victim = pid_of(job, index * options.ranks // options.rounds)
            rollbacks.append(cost_of(job, lambda: roll_back(job, victim)))
        report(options, "checkpoint", saves, idle)
        report(options, "rollback", rollbacks, idle)


if __name__ == "__main__":
    main()
