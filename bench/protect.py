#!/usr/bin/python3
"""What --protect costs on one machine: the slowdown, a checkpoint's pause, and a rollback.

Prints one CSV line for each sample. Needs `ninja -C build tocsin mpi bench_stencil`.
"""

import argparse
import sys
import tempfile
from contextlib import closing
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests" / "jobs"))
from harness import BUILD, Job  # noqa: E402
from protecting import await_checkpoint, kill_rank  # noqa: E402

SLOWDOWN_CASES = {
    "plain": [],
    "between": ["--protect", "--checkpoint-every", "1h"],
    "between_with_dir": ["--protect", "--checkpoint-every", "1h", "--checkpoint-dir", "saved"],
    "auto": ["--protect"],
}


def start(job, options, steps, flags):
    job.start(BUILD / "bench/stencil", options.mib, steps, ranks=options.ranks, nodes=options.nodes, flags=flags)


def report(options, name, milliseconds):
    print(f"{options.ranks},{options.nodes},{options.mib},{name},{milliseconds:.1f}", flush=True)


def measure_slowdown(job, options, name):
    start(job, options, options.steps, SLOWDOWN_CASES[name])
    assert job.wait(limit=3600) == 0
    report(options, name, 1000 * float(job.records("steps")[0]["seconds"]))


def measure_faults(job, options):
    start(job, options, 10**9, ["--protect", "--checkpoint-every", "1s"])
    job.wait_for_output("^copy")
    report(options, "memcpy", 1000 * float(job.records("copy")[0]["seconds"]))
    for kill in range(options.kills):
        first = await_checkpoint(job)
        job.wait_until(lambda: await_checkpoint(job) > first, "another checkpoint")
        kill_rank(job, kill * options.ranks // options.nodes % options.ranks)
    await_checkpoint(job)
    checkpoints = job.events("checkpoint")
    for event in [event for event in checkpoints if event["state"] == "saved"][2:]:  # Two use fresh memory.
        report(options, "pause", event["microseconds"] / 1000)
    restores = [event for event in checkpoints if event["state"] == "restored"]
    for death, restore in zip(job.events("death"), restores):
        report(options, "rollback", (restore["time_ns"] - death["time_ns"]) / 1e6)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in dict(ranks=8, nodes=4, mib=128, kills=8, steps=2000, runs=3).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    print("ranks,nodes,mib,measure,milliseconds")
    tasks = [measure_faults] * (options.kills > 0)
    tasks += [lambda job, options, name=name: measure_slowdown(job, options, name)
              for _ in range(options.runs) for name in SLOWDOWN_CASES]
    for task in tasks:
        with tempfile.TemporaryDirectory() as folder, closing(Job(folder)) as job:
            task(job, options)


if __name__ == "__main__":
    main()
