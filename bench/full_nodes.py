#!/usr/bin/python3
"""Counts what Debian's LAMMPS or GROMACS moves through the checkpoint folder, on 20 nodes that are 60% full.

A first job has no faults, and gives the ranks' memory and the right answer. The second has room for 0.6 of that memory, and no
spill. It takes five checkpoints, loses two nodes, and takes one more. Prints one CSV line for each, in shares of the ranks' memory.
"""

import argparse
import random
import re
import subprocess
import sys
import tempfile
from contextlib import closing
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests" / "jobs"))
from harness import Job, tool  # noqa: E402

NODES, SPARES = 20, 2
LIMIT = 3600
STRIDE = {"lammps": 4, "gromacs": 20}  # Steps between two checkpoints.
LAMMPS = """units lj
lattice fcc 0.8442
region box block 0 {cells} 0 {cells} 0 {cells}
create_box 1 box
create_atoms 1 box
mass 1 1.0
velocity all create 3.0 87287 loop geom
pair_style lj/cut 2.5
pair_coeff 1 1 1.0 1.0 2.5
neigh_modify every 4 delay 0 check no
fix 1 all nve
fix 2 all print 4 "step $(step) $(pe:%.17g)"
thermo 4
thermo_modify flush yes
run 44
"""
GROMACS = "nsteps=220\nnstlog=20\nnstcalcenergy=20\nnstlist=20\ndt=0.001\ncoulombtype=pme\ngen-vel=yes\ngen-seed=1\n"


def prepare(folder: Path, options: argparse.Namespace) -> list[str]:
    """Writes the input, and returns the command."""
    side = (options.atoms * options.ranks * (NODES - SPARES)) ** (1 / 3)
    if options.program == "lammps":
        (folder / "input").write_text(LAMMPS.format(cells=round(side / 4 ** (1 / 3))))
        return ["lmp", "-in", str(folder / "input"), "-log", "run.log", "-screen", "none"]
    (folder / "topol.top").write_text('#include "oplsaa.ff/forcefield.itp"\n#include "oplsaa.ff/spce.itp"\n[ system ]\nwater\n[ molecules ]\n')
    (folder / "grompp.mdp").write_text(GROMACS)
    box = [str(round(side / 100 ** (1 / 3) / 1.86206) * 1.86206)] * 3
    for words in ["solvate", "-cs", "-box", *box, "-o", "conf.gro", "-p"], ["grompp", "-maxwarn", "2"]:
        subprocess.run(["gmx", *words], cwd=folder, check=True, capture_output=True)
    return ["gmx_mpi", "mdrun", "-s", str(folder / "topol.tpr"), "-g", "run.log", "-ntomp", "1", "-npme", "0", "-reprod", "-noconfout"]


def steps(job: Job) -> list[tuple[str, str]]:
    """Each step that the log has, with its energies."""
    log = job.folder / "run.log"
    text = log.read_text() if log.exists() else ""
    return re.findall(r"^step (\d+) (\S+)$", text, re.M) or re.findall(r"Step +Time\n +(\d+) .*\n\n.*\n.*\n(.*)\n", text)


def states(job: Job, state: str) -> list[dict[str, int]]:
    return [event for event in job.events("checkpoint") if event["state"] == state]


def save_after(job: Job, step: int) -> dict[str, int]:
    job.wait_until(lambda: any(int(number) >= step for number, _ in steps(job)), f"step {step}", limit=LIMIT)
    count = len(states(job, "saved"))
    identity = job.events("agent_start")[0]["job"]
    subprocess.run([tool("tocsin"), "checkpoint", "--job", identity, "--timeout", "1h"], check=True, capture_output=True)
    return job.wait_until(lambda: states(job, "saved")[count:], "the checkpoint", limit=LIMIT)[-1]


def compare(folder: Path, options: argparse.Namespace) -> None:
    command, stride = prepare(folder, options), STRIDE[options.program]
    flags = ["--protect", "--checkpoint-every", "10h", "--spare-nodes", SPARES, "--checkpoint-spill", "none", "--outage-timeout", "10m",
             "--pause-tolerance", "20s"]
    with closing(Job(folder / "plain")) as job:
        job.start(*command, ranks=options.ranks * (NODES - SPARES), nodes=NODES, flags=flags)
        memory = save_after(job, 3 * stride)["node_memory_bytes"]
        assert job.wait(limit=LIMIT) == 0
        answer = steps(job)
    print(f"# a node's ranks have {memory >> 20} MiB\nversion,packed,still,in_folder,written,written_by_one")
    with closing(Job(folder / "full")) as job:
        job.start(*command, ranks=options.ranks * (NODES - SPARES), nodes=NODES,
                  flags=[*flags, "--checkpoint-dir", "saved", "--checkpoint-memory", f"{int(memory * options.room) >> 10}K"])
        for count in range(1, 7):
            saved = save_after(job, count * stride)
            overflowed = [event for event in states(job, "overflowed") if event["version"] == saved["version"]]
            sums = [sum(event[name] for event in overflowed) / (NODES - SPARES) for name in ("bytes", "written_bytes")]
            most = max((event["written_bytes"] for event in overflowed), default=0)
            shares = [f"{size / memory:.3f}" for size in (saved["node_bytes"], saved["node_still_bytes"], *sums, most)]
            print(saved["version"], *shares, sep=",", flush=True)
            if count == 5:
                lost = random.sample(range(NODES - SPARES), 2)
                job.kill_nodes(*lost)
                restored = job.wait_until(lambda: states(job, "restored"), "the rollback", limit=LIMIT)[0]
                print(f"# without nodes {lost}, the job went back to {restored['version']}", flush=True)
        assert job.wait(limit=LIMIT) == 0 and len(answer) > 6 and steps(job) == answer
        print(f"# the answer is right. {len(states(job, 'failed') + states(job, 'rerouted'))} versions lacked room")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", choices=STRIDE)
    parser.add_argument("--ranks", type=int, default=8, help="on each node")
    parser.add_argument("--atoms", type=int, default=50_000, help="for each rank")
    parser.add_argument("--room", type=float, default=0.6)
    with tempfile.TemporaryDirectory() as folder:
        compare(Path(folder), parser.parse_args())


if __name__ == "__main__":
    main()
