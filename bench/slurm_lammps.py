#!/usr/bin/python3
"""Usage: bench/slurm_lammps.py FOLDER     As root, after scripts/unpack-daemons. It takes ten minutes.

Runs LAMMPS under examples/protect.sbatch on a real Slurm, whose hosts are namespaces of this machine. The job meets
a reboot, a power loss, the loss of its batch host and three time limits. Its files must be those of a run without faults.
"""

import filecmp
import re
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests" / "jobs"))
from harness import Job, Network, Site, processes, tool
from harness.job import ROOT

RANKS = 3
# The length of the run is read anew in each round, so that it can end once all faults are over.
INPUT = """
units lj
lattice fcc 0.8442
region box block 0 12 0 12 0 12
create_box 1 box
create_atoms 1 box
mass 1 1.0
velocity all create 3.0 87287 loop geom
pair_style lj/cut 2.5
pair_coeff 1 1 1.0 1.0 2.5
fix 1 all nve
fix 2 all print 10 "$(step) $(pe:%.17g) $(ke:%.17g)" file results/energies screen no
dump 1 all atom 1000 results/trajectory
restart 700 results/restart.a results/restart.b
variable round loop 1000000
label again
run 100 post no
include length
if "${round} >= ${last}" then "jump SELF done"
next round
jump SELF again
label done
write_data results/final
print "rounds=${round}"
"""
LAMMPS = ["lmp", "-in", "input", "-log", "none"]


def prepare(folder, rounds):
    (folder / "results").mkdir(parents=True)
    (folder / "input").write_text(INPUT)
    set_length(folder, rounds)


def set_length(folder, rounds):
    (folder / "length.new").write_text(f"variable last equal {rounds}\n")
    (folder / "length.new").rename(folder / "length")


class Show:
    def __init__(self, site, job):
        self.site, self.job, self.began = site, job, time.monotonic()

    def say(self, text):
        print(f"{time.monotonic() - self.began:5.0f} s  step {self.step():6}  {text}", flush=True)

    def step(self):
        return 10 * processes.text_of(self.job.folder / "results/energies").count("\n")

    def field(self, name):
        return re.search(rf"\b{name}=(\S+)", self.site.on_login("scontrol", "show", "job", "1"))[1]

    def hosts(self):
        return [int(name[1:]) for name in self.site.on_login("scontrol", "show", "hostnames", self.field("NodeList")).split()]

    def wait_until(self, condition, what):
        deadline = time.monotonic() + 300
        while not condition():
            assert time.monotonic() < deadline, f"waited for {what}"
            time.sleep(0.5)

    def await_progress(self):
        before = self.step()
        self.wait_until(lambda: self.step() > before + 1500, "progress")
        self.say(f"running on {self.field('NodeList')}")

    def declare_down(self, host):
        """Slurm would do this itself, five minutes later."""
        self.site.on_login("scontrol", "update", f"NodeName=h{host}", "State=DOWN", "Reason=silent")

    def await_next_allocation(self):
        self.wait_until(lambda: self.field("JobState") == "PENDING", "the job to be requeued")
        self.say("requeued")
        time.sleep(2)  # Slurm refuses a credential from the very second in which it revoked the last.
        self.site.on_login("scontrol", "update", "JobId=1", "StartTime=now")
        self.await_progress()

    def reboot(self, host):
        self.site.power_off(host)
        self.site.network.discard_connections(host)
        time.sleep(8)
        self.site.network.heal()
        self.site.start_slurmd(host, "-b")

    def run(self):
        self.site.launch(self.job, "sbatch", "--nodes=4", "--ntasks-per-node=1", "--time=2", ROOT / "examples/protect.sbatch",
                         "--spare-nodes", 1, *LAMMPS).wait()
        self.await_progress()
        self.say(f"h{(host := self.hosts()[1])} reboots")
        self.reboot(host)
        self.await_progress()
        self.await_next_allocation()

        for index, what in ((2, "loses power"), (0, "loses power, and the batch script with it")):
            self.say(f"h{(host := self.hosts()[index])} {what}")
            self.site.power_off(host)
            self.await_progress()
            self.declare_down(host)
            self.await_next_allocation()

        self.await_next_allocation()
        set_length(self.job.folder, 0)
        self.wait_until(lambda: self.field("JobState") not in ("RUNNING", "COMPLETING"), "the end")
        self.say(f"{self.field('JobState')} with {self.field('ExitCode')}, after {self.field('Restarts')} restarts")
        assert self.field("JobState") == "COMPLETED"
        return int(re.search(r"^rounds=(\d+)", processes.text_of(self.job.folder / "slurm-1.out"), re.MULTILINE)[1])


def main(top):
    job, plain = Job(top / "faults"), top / "plain"
    prepare(job.folder, 1000000)
    with Network(8) as network, Site(top / "site", network) as site:
        rounds = Show(site.start_slurm(), job).run()
    prepare(plain, rounds)
    subprocess.run([tool("mpiexec"), "-n", str(RANKS), "--local-nodes", str(RANKS), *LAMMPS], cwd=plain, check=True,
                   stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL)
    names = {path.name for folder in (job.folder, plain) for path in (folder / "results").iterdir()}
    same, *others = filecmp.cmpfiles(job.folder / "results", plain / "results", sorted(names), shallow=False)
    print(f"{rounds * 100} steps. The same: {same}. Different or missing: {sum(others, [])}")
    return any(others)


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1]).resolve()))
