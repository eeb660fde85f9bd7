"""Ranks make random changes on their hosts' own disks while hosts come and go. They must see what they see without faults."""

import random

import pytest
from protecting import await_rollback, kill_rank, needs_images, pid_of, tocsin
from test_protect_moves import hosts_in_use
from test_protect_own_disks import lasting_disks
from test_protect_resuming import ON_DEMAND, ON_DISK, needs_root, save_at
from test_protect_resuming import next_run  # noqa: F401
from test_protect_returning_hosts import join, shell, start

pytestmark = [needs_images, needs_root]

RANKS = 3
GATES = 7


def draw_command(rng, rank, gate):
    """All ranks use the same folders, but each has its own names for files."""
    folder, other = (f"own/{name}" for name in rng.sample(["a", "b", "a/x", "b/y"], 2))
    file = f"f{rank}.{rng.randrange(3)}"
    append = f"mkdir -p {folder} && echo {gate} >> {folder}/{file}"
    command = rng.choice([
        append, append, f"echo {gate} > {folder}/{file}", f"echo {gate} > own/{file}", f"cat {folder}/f*", f"ln -s {file} {folder}/l{rank}",
        f"mkdir {folder}", f"mkdir -p {folder}", f"test -d {folder} || mkdir -p {folder}", f"rmdir {folder}", f"rm -r {folder}", "rm -rf own/*",
        f"rm {folder}/{file}", f"rm -f {folder}/f0.1 {folder}/*.2", f"mv {folder}/{file} {other}/{file}", f"chmod 750 {folder}",
        f"mkdir -p own/p{rank}/q && touch own/p{rank}/q/z", f"mv own/p{rank} own/p{rank}.{gate}"])
    return f"(echo '{command}'; {command}; echo $?; find own -mindepth 1 | sort | xargs) >> result.{rank} 2>/dev/null"


class Hosts:
    def __init__(self, next_run, disks, rng, steps):
        self._next_run, self._disks, self._rng, self._steps = next_run, disks, rng, steps
        self._flags = rng.choice([ON_DEMAND, ON_DISK])
        self._start()

    def _start(self):
        self.job = start(self._next_run(), self._disks, *self._steps, flags=self._flags, spares=len(self._disks) - RANKS)
        self._nodes = {host: host for host in range(len(self._disks))}

    def _may_empty(self, disk):
        if self._rng.random() < 0.3:
            shell(disk, "find own -mindepth 1 -delete")

    def _take_out(self, node, fault):
        await_rollback(self.job, fault) if node in hosts_in_use(self.job) else fault()
        self.job.wait_until(lambda: node in {event["subject"] for event in self.job.events("eviction")}, "the eviction")

    def strike(self, gate):
        job, nodes = self.job, self._nodes
        for rank in range(RANKS):
            pid_of(job, rank)
        absent = sorted(set(range(len(self._disks))) - set(nodes))
        fault = self._rng.choice(["save", "kill", *["lose"] * 2 * (len(nodes) > 2), *["drain"] * (len(nodes) > 1), *["join"] * bool(absent),
                                  *["resume"] * (self._flags == ON_DISK)])
        host = self._rng.choice(absent if fault == "join" else sorted(nodes))
        print(gate, fault, host)
        if fault == "save":
            save_at(job, gate)
        elif fault == "kill":
            kill_rank(job, host % RANKS)
        elif fault == "lose":
            self._take_out(nodes.pop(host), lambda: job.kill_nodes(host))
        elif fault == "drain":
            self._take_out(node := nodes.pop(host), lambda: tocsin(job, "drain", node).check_returncode())
        elif fault == "join":
            self._may_empty(self._disks[host])
            nodes[host] = join(job, host, self._disks[host])
            save_at(job, gate)
        else:
            save_at(job, gate, "--stop")
            job.wait()
            self._rng.shuffle(self._disks)
            for disk in self._disks:
                self._may_empty(disk)
            self._start()
            self.job.wait_until(lambda: any(event["state"] == "restored" for event in self.job.events("checkpoint")), "the resume")


@pytest.mark.parametrize("seed", range(3))
def test_ranks_see_what_they_would_without_faults(next_run, tmp_path, seed):
    rng = random.Random(seed)
    steps = []
    for gate in range(GATES):
        for rank in rng.choices(range(RANKS), k=7):
            command = draw_command(rng, rank, gate)
            shell([], f"mkdir -p {tmp_path}/{rank}/own; cd {tmp_path}/{rank}; set +e; {command}")
            steps.append(f"{rank}:{command}")
        steps.append(f"@g{gate}")

    with lasting_disks(next_run().folder, RANKS + rng.choice([0, 0, 1])) as disks:
        hosts = Hosts(next_run, disks, rng, steps)
        for gate in (f"g{number}" for number in range(GATES)):
            hosts.job.wait_for_output(f"^at {gate}")
            hosts.strike(gate)
            (hosts.job.folder / gate).touch()
        hosts.job.wait()
    assert 0 in {launcher.returncode for launcher in hosts.job.launchers}
    for rank in range(RANKS):
        assert (hosts.job.folder / f"result.{rank}").read_text() == (tmp_path / f"{rank}/result.{rank}").read_text()
