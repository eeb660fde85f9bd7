#!/usr/bin/python3
"""How much --protect slows a program on one machine. pool.py times its checkpoints and faults.

Prints one CSV line for each sample.
Needs `ninja -C build tocsin mpi bench_stencil`.
"""

import argparse
import sys
import tempfile
from contextlib import closing
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests" / "jobs"))
from harness import BUILD, Job  # noqa: E402

SLOWDOWN_CASES = {
    "plain": [],
    "between": ["--protect", "--checkpoint-every", "1h"],
    "between_with_dir": ["--protect", "--checkpoint-every", "1h", "--checkpoint-dir", "saved"],
    "auto": ["--protect"],
}


def measure(job, options, name):
    wrapper = ["sh", "-c", '"$@"; exit', "sh"] if options.wrapped else []
    job.start(*wrapper, BUILD / "bench/stencil", options.mib, options.steps, ranks=options.ranks, nodes=options.nodes, flags=SLOWDOWN_CASES[name])
    assert job.wait(limit=3600) == 0
    milliseconds = 1000 * float(job.records("steps")[0]["seconds"])
    print(f"{options.ranks},{options.nodes},{options.mib},{name},{milliseconds:.1f}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in dict(ranks=8, nodes=4, mib=128, steps=2000, runs=3).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--wrapped", action="store_true", help="run each rank as the child of a shell")
    options = parser.parse_args()
    print("ranks,nodes,mib,measure,milliseconds")
    for name in [*SLOWDOWN_CASES] * options.runs:
        with tempfile.TemporaryDirectory() as folder, closing(Job(folder)) as job:
            measure(job, options, name)


if __name__ == "__main__":
    main()
