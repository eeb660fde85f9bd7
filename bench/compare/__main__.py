"""Runs every one-machine case on Tocsin and its peers in turn, and draws the plots.

The output folder gets samples.csv, tables.md, a plot for each program, and jobs.log, which has
every command with all that it printed. A job that fails or hangs is named, and is not run again.
"""

import argparse
import csv
import json
import os
import re
import shlex
import shutil
import signal
import subprocess
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import cases
import results
from sides import BENCH, Mpich, OpenMpi, Side, Tocsin

EXIT_LIMIT = 2  # Seconds.


def parse_arguments():
    parser = argparse.ArgumentParser(prog="bench/compare", description=__doc__)
    parser.add_argument("output", type=Path)
    parser.add_argument("--build", type=Path, default=BENCH.parent / "build")
    parser.add_argument("--baseline", type=Path, help="the build folder of an earlier commit")
    parser.add_argument("--open-mpi", type=Path, help="where Open MPI 5 with ULFM is installed")
    parser.add_argument("--short", action="store_true", help="32 samples a case, and one round")
    parser.add_argument("--samples", type=int, help="for each fault case; 304 unless --short")
    parser.add_argument("--only", default="", help="a pattern for the cases' names")
    parser.add_argument("--redraw", action="store_true", help="run nothing")
    return parser.parse_args()


def choose_sides(options, folder):
    sides = [Tocsin("Tocsin", folder, options.build)]
    if options.baseline:
        sides.append(Tocsin("Baseline", folder, options.baseline))
    if options.open_mpi:
        sides.append(OpenMpi(folder, options.open_mpi))
    if shutil.which("mpiexec.mpich"):
        sides.append(Mpich(folder))
    return sides


def run_job(command, limit):
    """Returns its output and how it ended."""
    job = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                           stderr=subprocess.STDOUT, text=True, errors="replace")
    watchdogs = [threading.Timer(limit, job.kill)]
    watchdogs[0].start()
    lines = []
    for line in job.stdout:
        lines.append(line.replace("\0", ""))
        # After a crash, Open MPI often hangs in MPI_Finalize. The samples are all in by then.
        if line.startswith("summary ") and len(watchdogs) == 1:
            watchdogs.append(threading.Timer(EXIT_LIMIT, job.kill))
            watchdogs[1].start()
    status = job.wait()
    for watchdog in watchdogs:
        watchdog.cancel()
    if status == -signal.SIGKILL:
        return "".join(lines), "hung" if len(watchdogs) == 1 else "finished, but did not exit"
    return "".join(lines), f"status {status}"


def samples_in(output):
    for line in output.splitlines():
        if line.startswith("sample "):
            yield from (field.split("=") for field in line.split()[2:])
        elif line.startswith('{"case"'):
            record = json.loads(line)
            yield f"{record['case']}:{record['bytes']}", record["median_us"]


def run_case(case, sides, limit, log, writer):
    for number, arguments in enumerate(case.jobs):
        for side in sides:
            if case.program == "faults" and not side.survives_faults:
                continue
            command = side.command(case, arguments)
            output, ending = run_job(command, limit)
            print(f"$ {shlex.join(command)}\n{output}[{ending}]\n", file=log, flush=True)
            if ending != "status 0" or "WRONG" in output:
                print(f"  {side.name}, job {number}: {ending}", flush=True)
            writer.writerows([case.program, case.figures[measure], side.name, number, value]
                             for measure, value in samples_in(output) if measure in case.figures)


def measure(options):
    samples = options.samples or (32 if options.short else 304)
    rounds, limit = (1, 20) if options.short else (5, 90)
    chosen = [*cases.fault_cases(samples), *cases.fault_free_cases(rounds, seconds=0.5)]
    options.output.mkdir(parents=True, exist_ok=True)
    with (tempfile.TemporaryDirectory() as programs,
          open(options.output / "jobs.log", "w") as log,
          open(options.output / "samples.csv", "w", newline="", buffering=1) as raw):
        sides = choose_sides(options, Path(programs))
        with ThreadPoolExecutor() as pool:
            list(pool.map(Side.build, sides))
        writer = csv.writer(raw, lineterminator="\n")
        writer.writerow(results.COLUMNS)
        print(f"Load average before: {os.getloadavg()[0]:.1f}\n", file=log)
        for case in chosen:
            if re.search(options.only, case.name):
                print(case.name, flush=True)
                run_case(case, sides, limit, log, writer)


def main():
    options = parse_arguments()
    if not options.redraw:
        measure(options)
    results.publish(options.output)


main()
