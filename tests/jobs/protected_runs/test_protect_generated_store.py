"""Seeded runs of a protected job, on hosts of unequal memory, through kills, losses, damage and power cuts.

After each end, as many disks are emptied as promise 12 allows. The next job must go on from the newest checkpoint.
"""

import os
import random
import shutil
import signal

import pytest
from harness import processes, program
from protecting import finish, generation, kill_nodes, kill_rank, needs_images, pid_of
from recovering import confirmed
from storing import ON_DEMAND, checkpoint, damage, matching

pytestmark = needs_images

FIRST_SEED = int(os.environ.get("TOCSIN_STORE_SEED", 1))
SEED_COUNT = int(os.environ.get("TOCSIN_STORE_SEEDS", 6))
MEBIBYTES = 10


class Run:
    def __init__(self, job, seed):
        self.job = job
        self.random = random.Random(seed)
        self.hosts = self.random.randint(1, 7)
        self.ranks = self.random.randint(max(1, self.hosts - 2), self.hosts)
        self.is_shared = self.random.random() < 0.4
        self.version = 0
        job.plan(program("fills_memory"), job.folder, MEBIBYTES, ranks=self.ranks, nodes=self.hosts,
                 flags=[*ON_DEMAND, "--spare-nodes", self.hosts - self.ranks, "--checkpoint-spill", "none"])

    def folder_of(self, host):
        return self.job.folder / ("saved" if self.is_shared else f"saved.{host}")

    def start(self):
        self.live = list(range(self.hosts))
        self.job.launchers.clear()
        (self.job.folder / "events.jsonl").unlink(missing_ok=True)
        for host in self.live:
            is_full = self.is_shared and self.random.random() < 0.3
            self.job.start_node(host, flags=["--checkpoint-dir", self.folder_of(host), "--checkpoint-memory", "70M" if is_full else "1G"])
        if self.version:
            self.await_restore(0)
        else:
            self.job.wait_for_output("^holding")
            self.save()

    def await_restore(self, earlier):
        assert self.job.wait_until(lambda: confirmed(self.job, "restored")[earlier:], "the restore") == [self.version]

    def save(self, *flags):
        checkpoint(self.job, *flags)
        self.version = self.job.wait_until(lambda: [v for v in confirmed(self.job, "on_disk") if v > self.version], "the log")[-1]

    def kill_rank(self):
        restores = len(confirmed(self.job, "restored"))
        if generation(self.job) < 2:  # More could get a host excluded.
            kill_rank(self.job, self.random.randrange(self.ranks))
            self.await_restore(restores)

    def lose_host(self):
        restores = len(confirmed(self.job, "restored"))
        if len(self.live) < 3:
            return
        self.await_flush()
        host = self.live.pop(self.random.randrange(len(self.live)))
        if any(pid_of(self.job, rank) in self.job.node_pids(host) for rank in range(self.ranks)):
            kill_nodes(self.job, host)
            self.await_restore(restores)
        else:
            self.job.kill_nodes(host)
        self.job.wait_until(lambda: any(event["subject"] == host for event in self.job.events("eviction")), "the eviction")
        self.empty_disk(host)

    def damage_and_save(self):
        self.await_flush()
        for file in matching(self.job.folder, f"saved*/version-{self.version}.*/[pb]a*-*"):
            if file.parent.name == self.flush:
                damage(file, file.stat().st_size // 2)
        self.save()

    def await_flush(self):
        """Waits until the newest checkpoint has been written by just the hosts that are left, unless they share the folder."""
        def find_flush():
            count = "*" if self.is_shared else len(self.live)
            names = [{path.name for path in self.folder_of(host).glob(f"version-{self.version}.*")} for host in self.live]
            name = max(set.union(*names), default=None)
            is_whole = name and all(matching(self.folder_of(host), f"{name}/written-{count}") for host in self.live)
            return is_whole and all((self.folder_of(host) / name / "committed").exists() for host in self.live) and name

        self.job.wait_until(lambda: self.version in confirmed(self.job, "on_disk"), "a flush by this job")
        self.flush = self.job.wait_until(find_flush, "a flush by the live hosts")

    def empty_disk(self, host):
        if not self.is_shared:
            shutil.rmtree(self.folder_of(host))

    def end(self):
        self.await_flush()
        if self.random.random() < 0.3:
            self.save("--stop")
        else:
            for number in (signal.SIGSTOP, signal.SIGKILL):
                processes.send(self.job.pids(), number)
        self.job.wait()
        for host in self.random.sample(self.live, min(2, (len(self.live) - 1) // 2)):
            self.empty_disk(host)


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + SEED_COUNT))
def test_the_newest_checkpoint_is_always_resumed(job, seed):
    run = Run(job, seed)
    for _ in range(2):
        run.start()
        for fault in run.random.choices([run.save, run.kill_rank, run.lose_host, run.damage_and_save], k=run.random.randint(0, 4)):
            fault()
        run.end()
    run.start()
    finish(job, run.ranks)
