#!/usr/bin/env python3
"""Times cases of fault_free.c over a range of sizes, on Tocsin and on its peers in turn.

Prints a row for each case: Tocsin's microseconds at each size, and their ratio to the better peer's.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

HERE = Path(__file__).resolve().parent
COLLECTIVES = "allreduce,reduce,reduce_scatter,scan,bcast,gather,scatter,allgather,alltoall"
SIZES = "8,256,2048,8192,32768,131072,1048576"


def libraries(options):
    """Yields each one's name, compiler and launcher. With --tcp every rank is a node."""
    ranks = ["-n", str(options.ranks)]
    for build in options.build or ["build"]:
        nodes = ["--local-nodes", str(options.ranks if options.tcp else 1)]
        bind = ["--bind-to", "core"] * options.bind
        yield build, f"{build}/bin/mpicc", [f"{build}/bin/mpiexec", *ranks, *nodes, *bind]

    tcp = "-genv MPIR_CVAR_NOLOCAL 1 -genv UCX_TLS tcp,self".split() * options.tcp
    yield "MPICH", "mpicc.mpich", ["mpiexec.mpich", *ranks, *tcp, *["-bind-to", "core"] * options.bind]

    tcp = "--mca pml ob1 --mca btl tcp,self --mca btl_tcp_if_include lo".split() * options.tcp
    flags = ["--allow-run-as-root", "--bind-to", "core" if options.bind else "none"]
    launcher = options.open_mpi.replace("mpicc", "mpiexec")
    yield "Open MPI", options.open_mpi, [launcher, *ranks, *tcp, *flags]


def run(command, expected):
    """Stops the job once it has printed all: over TCP, MPICH often hangs in MPI_Finalize."""
    with subprocess.Popen(
        ["timeout", "120", *command], stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True
    ) as job:
        lines = (json.loads(line) for line in job.stdout if line.startswith("{"))
        results = [result for _, result in zip(range(expected), lines)]
        try:
            job.wait(0.5)
        except subprocess.TimeoutExpired:
            job.terminate()
    if len(results) < expected:
        sys.exit(f"{command[0]} gave {len(results)} results of {expected}")
    return results


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("ranks", type=int)
    parser.add_argument("--cases", default=COLLECTIVES)
    parser.add_argument("--sizes", default=SIZES)
    parser.add_argument("--tcp", action="store_true")
    parser.add_argument("--bind", action="store_true", help="bind all libraries' ranks to cores")
    parser.add_argument("--runs", type=int, default=3, help="the median is shown")
    parser.add_argument("--seconds", default="0.03", help="for each case and size")
    parser.add_argument("--build", action="append", help="one of Tocsin's; several get a row each")
    parser.add_argument("--open-mpi", default="mpicc.openmpi", help="its mpicc")
    options = parser.parse_args()

    cases, sizes = options.cases.split(","), [int(size) for size in options.sizes.split(",")]
    arguments = [f"{case}:{size}" for case in cases for size in sizes]
    times = defaultdict(list)
    with tempfile.TemporaryDirectory() as folder:
        commands = {}
        for index, (name, compiler, launcher) in enumerate(libraries(options)):
            program = os.path.join(folder, str(index))
            subprocess.run([compiler, "-O2", HERE / "fault_free.c", "-o", program], check=True)
            commands[name] = [*launcher, program, options.seconds, *arguments]
        for name, command in list(commands.items()) * options.runs:
            for result in run(command, len(arguments)):
                times[name, result["case"], result["bytes"]].append(result["median_us"])

    *ours, mpich, open_mpi = commands
    median = {key: statistics.median(values) for key, values in times.items()}
    print(f"{options.ranks} ranks{', TCP' * options.tcp}".ljust(15) + "".join(f"{size:>12}" for size in sizes))
    for case in cases:
        for name in ours:
            row = case.ljust(15)
            for size in sizes:
                time = median[name, case, size]
                best = min(median[peer, case, size] for peer in (mpich, open_mpi))
                row += f"{time:.{2 if time < 10 else 0}f}/{time / best:.2f}".rjust(12)
            print(row)


if __name__ == "__main__":
    main()
