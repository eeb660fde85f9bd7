#!/usr/bin/env python3
"""Runs a program that writes many files unprotected, with --protect, and with --checkpoint-dir, in turn.

  openfoam  The stokesI tutorial (Debian's openfoam and openfoam-examples): 11 files for each rank every other step
  netcdf    tiles.c (libnetcdf-dev): a netCDF-4 history file for each rank, and restart files
  adios2    The same model with ADIOS2 for MPICH, such as conda-forge's. --adios2 says where that is installed

Fails unless all runs leave the same files. Prints each run's seconds, and the ratio of each median to the unprotected
one. With --count, which needs root and perf, one more run of each kind counts what the tracers do.
"""

import argparse
import hashlib
import os
import re
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

TUTORIAL = Path("/usr/share/doc/openfoam-examples/examples/multiphase/interFoam/laminar/waves/stokesI")
SIDES: dict[str, list[str]] = {"plain": [], "protect": ["--protect"], "folder": ["--protect", "--checkpoint-dir", "../saved"]}
IN_TRACER = 'comm == "tocsin-tracer"'
COUNTERS = {  # The tracepoint, and its filter.
    "stops": ("syscalls:sys_enter_ptrace", "request == 7 || request == 24"),  # PTRACE_CONT and PTRACE_SYSCALL.
    "statx": ("syscalls:sys_enter_statx", IN_TRACER),
    "syncs": ("syscalls:sys_enter_fsync", IN_TRACER),
    "calls": ("raw_syscalls:sys_enter", IN_TRACER),
}


def prepare_openfoam(case: Path, ranks: int, length: float) -> list[str]:
    def edit(name: str, pattern: str, replacement: str) -> None:
        file = case / "system" / name
        file.write_text(re.sub(pattern, replacement, file.read_text()))

    shutil.copytree(TUTORIAL, case)
    shutil.copytree(case / "0.orig", case / "0")
    edit("controlDict", r"\nendTime .*", f"\nendTime {3 * length};")
    edit("decomposeParDict", r"numberOfSubdomains 2", f"numberOfSubdomains {ranks}")
    edit("decomposeParDict", r"\(2 1 1\)", f"({ranks} 1 1)")
    os.environ["WM_PROJECT_DIR"] = "/usr/share/openfoam"
    for tool in ("blockMesh", "setFields", "decomposePar"):
        subprocess.run([tool], cwd=case, check=True, stdout=subprocess.DEVNULL)
    return ["interFoam", "-parallel"]


def prepare_tiles(case: Path, build: Path, length: float, adios2: Path | None) -> list[str]:
    case.mkdir()
    library = (f"-DWITH_ADIOS2 -DADIOS2_USE_MPI -idirafter {adios2}/include {adios2}/lib/libadios2_c_mpi.so {adios2}/lib/libadios2_c.so "
               f"-Wl,-rpath,{adios2}/lib -Wl,--allow-shlib-undefined" if adios2 else "-lnetcdf")
    subprocess.run([build / "bin/mpicc", "-O2", Path(__file__).with_name("tiles.c"), *library.split(), "-o", case / "tiles"], check=True)
    return ["./tiles", str(round(8000 * length))]


def run(command: list[str], case: Path) -> tuple[float, dict[Path, bytes]]:
    """Returns the seconds that it took, and the digest of each file."""
    folder = case.with_name("run")
    shutil.copytree(case, folder)
    began = time.monotonic()
    subprocess.run(command, cwd=folder, check=True, stdout=subprocess.DEVNULL)
    taken = time.monotonic() - began
    digests = {path: hashlib.sha1(path.read_bytes()).digest() for path in folder.rglob("*")
               if path.is_file() and path.name != "profiling.json"}  # ADIOS2 writes its timings there.
    shutil.rmtree(folder)
    shutil.rmtree(case.with_name("saved"), ignore_errors=True)
    return taken, digests


def count(command: list[str], case: Path) -> str:
    report = case.with_name("counts")
    events = [word for event, condition in COUNTERS.values() for word in ("-e", event, "--filter", condition)]
    run(["perf", "stat", "-x,", "-o", str(report), *events, "--", *command], case)
    counts = re.findall(r"^(\d+),", report.read_text(), re.MULTILINE)
    return " ".join(f"{name}={number}" for name, number in zip(COUNTERS, counts, strict=True))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("build", type=lambda given: Path(given).resolve())
    parser.add_argument("program", choices=("openfoam", "netcdf", "adios2"))
    parser.add_argument("--adios2", type=Path, default="/usr")
    parser.add_argument("--ranks", type=int, default=8)
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--length", type=float, default=1, help="of a run, relative to the usual one")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--count", action="store_true")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as top:
        case = Path(top) / "case"
        program = (prepare_openfoam(case, options.ranks, options.length) if options.program == "openfoam"
                   else prepare_tiles(case, options.build, options.length, options.adios2 if options.program == "adios2" else None))
        launcher = [str(options.build / "bin/mpiexec"), "-n", str(options.ranks), "--local-nodes", str(options.nodes)]
        commands = {side: [*launcher, *flags, *program] for side, flags in SIDES.items()}
        times: dict[str, list[float]] = {side: [] for side in SIDES}
        expected: dict[Path, bytes] = {}
        for side in list(SIDES) * options.rounds:
            taken, digests = run(commands[side], case)
            expected = expected or digests
            if differing := sorted({path for path, _ in digests.items() ^ expected.items()}):
                sys.exit(f"{side}: {len(differing)} files differ, such as {differing[0]}")
            times[side].append(taken)
        for side, taken_by_runs in times.items():
            ratio = statistics.median(taken_by_runs) / statistics.median(times["plain"])
            counts = count(commands[side], case) if options.count and side != "plain" else f"files={len(expected)}"
            print(f"{options.program} {side:8} ratio={ratio:.3f} seconds={','.join(f'{each:.2f}' for each in taken_by_runs)} {counts}")


if __name__ == "__main__":
    main()
