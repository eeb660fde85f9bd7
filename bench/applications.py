#!/usr/bin/python3
"""Times Debian's LAMMPS, GROMACS and OpenFOAM on Tocsin, and on Debian's Open MPI, for which they were built, in turn.

Nodes share this machine, and talk by TCP. A time is that of the whole command. Each ratio is to the faster of Open MPI's settings in
that round. The runs of one side must give the same answer, and the sides, which sum in different orders, nearly the same.
With --profile, which needs root and perf, one more run of each side gives the shares of the processors' time.
"""

import argparse
import math
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from full_nodes import write_gromacs, write_lammps

HERE = Path(__file__).resolve().parent
CAVITY = Path("/usr/share/doc/openfoam-examples/examples/incompressible/icoFoam/cavity/cavity")
ANSWERS = {  # The file, the pattern whose last match counts, and the relative tolerance between sides.
    "lammps": ("run.log", r"^step \d+ (\S+)$", 1e-9),
    "gromacs": ("run.log", r"^ +Total Energy.*\n +(\S+)", 1e-3),
    "openfoam": ("output", r"^Courant Number mean: (\S+)", 1e-4),
}
SIZES = {"lammps": (8000, 1500), "gromacs": (3000, 2000), "openfoam": (16000, 25)}  # Atoms or cells for each rank, and steps.
# Each of Open MPI's daemons would bind its ranks to the same cores.
BIND = ["sh", "-c", 'exec taskset -c "$(echo $0 | cut -d, -f$((OMPI_COMM_WORLD_RANK + 1)))" "$@"',
        ",".join(map(str, sorted(os.sched_getaffinity(0))))]


def write_openfoam(folder: Path, cells: int, steps: int, ranks: int) -> list[str]:
    """The tutorial's cavity, as a cube."""
    side = round(cells ** (1 / 3))
    step = 0.05 / side
    across = math.gcd(ranks, 4)
    along = math.gcd(ranks // across, 4)
    shutil.copytree(CAVITY, folder, dirs_exist_ok=True)
    for name, pattern, replacement in [("system/blockMeshDict", r" 0\.1\)", " 1)"), ("system/blockMeshDict", "20 20 1", f"{side} {side} {side}"),
                                       ("system/blockMeshDict", "empty", "wall"), ("0/U", "empty", "noSlip"), ("0/p", "empty", "zeroGradient"),
                                       ("system/controlDict", r"\nendTime .*", f"\nendTime {step * steps};"),
                                       ("system/controlDict", r"\ndeltaT .*", f"\ndeltaT {step};"),
                                       ("system/controlDict", r"\nwriteInterval .*", f"\nwriteInterval {steps};")]:
        (folder / name).write_text(re.sub(pattern, replacement, (folder / name).read_text()))
    (folder / "system/decomposeParDict").write_text(
        f"FoamFile {{ version 2.0; format ascii; class dictionary; object decomposeParDict; }}\nnumberOfSubdomains {ranks};\n"
        f"method simple;\ncoeffs {{ n ({across} {along} {ranks // across // along}); }}\n")
    os.environ["WM_PROJECT_DIR"] = "/usr/share/openfoam"
    for tool in ("blockMesh", "decomposePar"):
        subprocess.run([tool], cwd=folder, check=True, stdout=subprocess.DEVNULL)
    return ["icoFoam", "-parallel"]


def launchers(options: argparse.Namespace) -> dict[str, list[str]]:
    ours = f"{options.build}/bin/mpiexec -n {options.ranks} --local-nodes {options.nodes}".split()
    hosts = ",".join(f"node{index}:{options.ranks // options.nodes}" for index in range(options.nodes))
    theirs = (f"mpiexec.openmpi --allow-run-as-root -n {options.ranks} --bind-to none --host {hosts} --mca plm_rsh_agent {HERE}/compare/local-shell "
              "--mca plm_rsh_no_tree_spawn 1 --mca pml ob1 --mca osc ^ucx --mca btl self,vader,tcp").split()
    return {"Open MPI": theirs, "Tocsin": ours, "Open MPI, bound": theirs + BIND}


def run(command: list[str], case: Path, program: str) -> tuple[float, float]:
    """Returns the seconds that it took, and the answer."""
    with (case / "output").open("w") as output:
        began = time.monotonic()
        done = subprocess.run([HERE / "compare/isolated", *command], cwd=case, stdin=subprocess.DEVNULL, stdout=output, stderr=output, timeout=300)
        taken = time.monotonic() - began
    if done.returncode != 0:
        sys.exit(f"{command}\n{(case / 'output').read_text()[-1500:]}")
    name, pattern, _ = ANSWERS[program]
    return taken, float(re.findall(pattern, (case / name).read_text(), re.MULTILINE)[-1])


def profile(command: list[str], case: Path, program: str) -> str:
    run(["perf", "record", "-F", "99", "--", *command], case, program)
    samples = subprocess.run(["perf", "script", "-F", "ip,dso"], cwd=case, check=True, capture_output=True, text=True).stdout.splitlines()
    kinds = Counter("kernel" if "kernel" in line else "MPI" if re.search(r"libmpi|tocsin|open-?(mpi|pal)|libevent|libisal", line) else "program"
                    for line in samples)
    return " ".join(f"{kind}={count / 99:.0f}" for kind, count in sorted(kinds.items())) + " core-seconds"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build", type=lambda given: Path(given).resolve())
    parser.add_argument("program", choices=SIZES)
    for name, default in dict(ranks=32, nodes=8, rounds=3).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--size", type=float, default=1, help="of a rank, relative to the usual one")
    parser.add_argument("--length", type=float, default=1, help="in steps, relative to the usual one")
    parser.add_argument("--profile", action="store_true")
    options = parser.parse_args()
    size, steps = SIZES[options.program]
    size, steps = round(size * options.size * options.ranks), round(steps * options.length)
    sides = launchers(options)
    with tempfile.TemporaryDirectory() as top:
        case = Path(top)
        words = (write_lammps(case, size, steps, every=20) if options.program == "lammps" else
                 write_gromacs(case, size, steps, every=100) if options.program == "gromacs" else write_openfoam(case, size, steps, options.ranks))
        rounds = [{side: run(launcher + words, case, options.program) for side, launcher in sides.items()} for _ in range(options.rounds)]
        for side, launcher in sides.items():
            ratios = [f"{each[side][0] / min(each['Open MPI'][0], each['Open MPI, bound'][0]):.3f}" for each in rounds]
            seconds = [f"{each[side][0]:.2f}" for each in rounds]
            print(f"{options.program} {side:15} ratio={','.join(ratios)} seconds={','.join(seconds)} answers={ {each[side][1] for each in rounds} }",
                  profile(launcher + words, case, options.program) if options.profile else "", flush=True)
    answers = [answer for each in rounds for _, answer in each.values()]
    if any(len({each[side][1] for each in rounds}) > 1 for side in sides) or not math.isclose(min(answers), max(answers), rel_tol=ANSWERS[options.program][2]):
        sys.exit("the answers differ")


if __name__ == "__main__":
    main()
