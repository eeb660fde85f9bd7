#!/usr/bin/python3
"""Counts what Debian's LAMMPS or GROMACS moves through a throttled checkpoint folder, on 20 nodes that are 60% full.

A first job has no faults, and gives the ranks' memory and the right answer. The others have room for 0.6 of that memory, and no spill.
Each takes up to five checkpoints, loses two nodes, takes one more, and must give that answer. The first loses nodes 0 and 1, the second any
two, and the third any two during a checkpoint. Sizes are shares of the ranks' memory. `moved` is all that passed through the folder
while the ranks stood still. It needs root and bindfs.
"""

import argparse
import hashlib
import random
import re
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import closing
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests" / "jobs"))
from harness import Job, tool  # noqa: E402

NODES, SPARES = 20, 2
HOSTS = NODES - SPARES
LIMIT = 600
STRIDE = {"lammps": 4, "gromacs": 10}  # Steps between two checkpoints.
LAMMPS = """units lj
lattice fcc 0.8442
region box block 0 {cells} 0 {cells} 0 {cells}
create_box 1 box
create_atoms 1 box
mass 1 1.0
velocity all create 3.0 87287 loop geom
pair_style lj/cut 2.5
pair_coeff 1 1 1.0 1.0 2.5
neigh_modify every {every} delay 0 check no
fix 1 all nve
fix 2 all print {every} "step $(step) $(pe:%.17g)"
thermo {every}
thermo_modify flush yes
run {steps}
"""
GROMACS = "nsteps={steps}\nnstlog={every}\nnstenergy={every}\nnstcalcenergy={every}\ndt=0.001\ncoulombtype=pme\ngen-vel=yes\ngen-seed=1\n"


def write_lammps(folder: Path, atoms: int, steps: int, every: int) -> list[str]:
    """Writes the input for a Lennard-Jones melt, and returns the command."""
    (folder / "input").write_text(LAMMPS.format(cells=round((atoms / 4) ** (1 / 3)), steps=steps, every=every))
    return ["lmp", "-in", str(folder / "input"), "-log", "run.log", "-screen", "none"]


def write_gromacs(folder: Path, atoms: int, steps: int, every: int) -> list[str]:
    """Likewise for water with PME."""
    boxes = round((atoms / 648) ** (1 / 3))
    (folder / "topol.top").write_text('#include "oplsaa.ff/forcefield.itp"\n#include "oplsaa.ff/spce.itp"\n'
                                      f"[ system ]\nwater\n[ molecules ]\nSOL {216 * boxes**3}\n")
    (folder / "grompp.mdp").write_text(GROMACS.format(steps=steps, every=every))
    for words in ["genconf", "-f", "spc216.gro", "-nbox", *[str(boxes)] * 3, "-o", "conf.gro"], ["grompp", "-maxwarn", "2"]:
        shutil.copy("/usr/share/gromacs/top/spc216.gro", folder)
        subprocess.run(["gmx", *words], cwd=folder, check=True, capture_output=True)
    return ["gmx_mpi", "mdrun", "-s", str(folder / "topol.tpr"), "-g", "run.log", "-ntomp", "1", "-reprod", "-noconfout"]


class Server:
    """bindfs at a limited rate, in a mount namespace of its own."""

    def __init__(self, folder: Path, rate: str) -> None:
        self.disk, self.path = folder / "disk", folder / "saved"
        for each in self.disk, self.path:
            each.mkdir()
        self.process = subprocess.Popen(["unshare", "--mount", "bindfs", "-f", "--multithreaded", "-o", "big_writes",
                                         f"--read-rate={rate}", f"--write-rate={rate}", self.disk, self.path])
        while str(self.path) not in Path(f"/proc/{self.process.pid}/mountinfo").read_text():
            time.sleep(0.01)
        self.totals: list[tuple[int, int]] = []
        self.is_open = True
        self.counter = threading.Thread(target=self.count)
        self.counter.start()

    def count(self) -> None:
        while self.is_open:  # It reads each byte once: from a client, or from its disk.
            self.totals.append((time.time_ns(), int(Path(f"/proc/{self.process.pid}/io").read_text().split()[1])))
            time.sleep(0.01)

    def moved(self, start_ns: int, end_ns: int) -> int:
        start, end = (max(total for when, total in self.totals if when <= limit) for limit in (start_ns, end_ns))
        return end - start

    def close(self) -> None:
        self.is_open = False
        self.counter.join()
        self.process.kill()
        self.process.wait()
        shutil.rmtree(self.disk)


def steps(job: Job) -> list[tuple[str, str]]:
    """Each step that the log has, with its energies."""
    log = job.folder / "run.log"
    text = log.read_text() if log.exists() else ""
    return re.findall(r"^step (\d+) (\S+)$", text, re.M) or re.findall(r"Step +Time\n +(\d+) .*\n\n.*\n.*\n(.*)\n", text)


def answer_of(job: Job) -> object:
    assert job.wait(limit=LIMIT) == 0 and len(steps(job)) > 6, job.describe()
    return steps(job), [hashlib.sha1(file.read_bytes()).digest() for file in job.folder.glob("*.edr")]


def states(job: Job, state: str) -> list[dict[str, int]]:
    return [event for event in job.events("checkpoint") if event["state"] == state]


def run_on(job: Job, strides: int = 1) -> None:
    goal = max(len(steps(job)), 1) + strides
    job.wait_until(lambda: len(steps(job)) >= goal, "more steps", limit=LIMIT)


def ask_for_checkpoint(job: Job) -> None:
    run_on(job)
    job.launch(tool("tocsin"), "checkpoint", "--job", job.events("agent_start")[0]["job"], "--timeout", "10m")


def save(job: Job, server: Server, memory: int) -> None:
    count = len(states(job, "saved"))
    ask_for_checkpoint(job)
    job.wait_until(lambda: states(job, "saved")[count:] or not job.running(), "the checkpoint", limit=LIMIT)
    if not states(job, "saved")[count:]:
        return print("# the job was over before this checkpoint")
    saved = states(job, "saved")[-1]
    overflowed = [event for event in states(job, "overflowed") if event["version"] == saved["version"]]
    sizes = [*(sum(event[name] for event in overflowed) for name in ("bytes", "written_bytes")),
             server.moved(saved["parked_ns"], saved["parked_ns"] + 1000 * saved["microseconds"])]
    print(saved["version"], *(f"{saved[name] / saved['node_memory_bytes']:.2f}" for name in ("node_bytes", "node_still_bytes")),
          *(f"{size / memory:.3f}" for size in sizes), f"{saved['microseconds'] / 1e6:.1f}", saved["held"], sep=",", flush=True)


def lose_nodes(job: Job, server: Server, memory: int, turn: int) -> None:
    lost = random.sample(range(HOSTS), 2) if turn > 0 else [0, 1]
    if turn % 3 == 2:
        count = len(job.events("phase"))
        ask_for_checkpoint(job)
        job.wait_until(lambda: any(event["name"] == "published" for event in job.events("phase")[count:]), "an image", limit=LIMIT)
    began = time.time_ns()
    job.kill_nodes(*lost)
    restored = job.wait_until(lambda: states(job, "restored"), "the rollback", limit=LIMIT)[0]
    print(f"# without nodes {lost}, back to {restored['version']} after {(restored['time_ns'] - began) / 1e9:.1f} s, "
          f"moved {server.moved(began, restored['time_ns']) / memory:.3f}", flush=True)


def compare(folder: Path, options: argparse.Namespace) -> None:
    ranks, stride = options.ranks * HOSTS, STRIDE[options.program]
    work = folder, options.atoms * ranks, options.strides * stride, stride
    command = write_lammps(*work) if options.program == "lammps" else [*write_gromacs(*work), "-npme", "0"]
    flags = ["--spare-nodes", SPARES, "--outage-timeout", "10m", "--pause-tolerance", "20s"]
    with closing(Job(folder / "plain")) as job:
        job.start(*command, ranks=ranks, nodes=NODES, flags=flags)
        run_on(job, 3)
        sizes = [int(Path(f"/proc/{event['pid']}/status").read_text().split("RssAnon:")[1].split()[0]) << 10 for event in job.events("start")]
        answer, memory = answer_of(job), sum(sizes)
    print(f"# a rank has {memory // ranks >> 20} MiB, and the largest {max(sizes) >> 20}\nversion,packed,still,in_folder,written,moved,pause_s,held")
    flags += ["--protect", "--checkpoint-every", "10h", "--checkpoint-spill", "none", "--checkpoint-memory", f"{int(memory / HOSTS * options.room) >> 10}K"]
    for turn in range(options.rounds):
        with closing(Job(folder / f"full-{turn}")) as job, closing(Server(Path(tempfile.mkdtemp(dir=folder)), options.rate)) as server, closing(job):
            job.start(*command, ranks=ranks, nodes=NODES, flags=[*flags, "--checkpoint-dir", server.path],
                      under=["nsenter", "--mount", "--target", server.process.pid, "env", "--chdir", job.folder])
            try:
                while len(states(job, "saved")) < 5 and len(steps(job)) < 0.55 * options.strides:
                    save(job, server, memory)
                lose_nodes(job, server, memory, turn)
                save(job, server, memory)
                assert answer_of(job) == answer, "the answer is wrong"
            except AssertionError:
                print(job.describe(), file=sys.stderr)
                raise
            print(f"# the answer is right. {len(states(job, 'failed') + states(job, 'rerouted'))} versions lacked room. "
                  f"Tiers: {' '.join(sorted({event['tier'] for event in job.events('checkpoint_tier')}))}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", choices=STRIDE)
    parser.add_argument("--ranks", type=int, default=8, help="on each node")
    parser.add_argument("--atoms", type=int, default=50_000, help="for each rank")
    parser.add_argument("--strides", type=int, default=20, help="the job's length, which must outlast its checkpoints")
    parser.add_argument("--room", type=float, default=0.6)
    parser.add_argument("--rate", default="500M", help="of the folder, in bytes a second")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--folder", type=Path, help="in which the jobs' logs are kept")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        compare(options.folder or Path(folder), options)


if __name__ == "__main__":
    main()
