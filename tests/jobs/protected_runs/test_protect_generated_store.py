"""Seeded histories of one run, under --protect or recovery.h, in which no confirmed checkpoint may ever be missed.

A seed draws the hosts, their memory and their folders. The run then has three jobs with random faults and ends. After each,
the disks are spoilt as far as promise 12 allows, or change places. A fourth job has to finish. The program checks every word.
For other seeds, set TOCSIN_STORE_SEED to the first and TOCSIN_STORE_SEEDS to their number.
"""

import collections
import contextlib
import os
import random
import re
import shutil
import signal
import subprocess
import time

import pytest
from harness import processes, program, tool
from harness.small_disk import SmallDisk
from joining import await_newcomer
from protecting import needs_images, tocsin
from recovering import confirmed
from storing import ON_DEMAND, begin_checkpoint, checkpoint, damage, matching

pytestmark = needs_images

FIRST_SEED = int(os.environ.get("TOCSIN_STORE_SEED", 1))
SEED_COUNT = int(os.environ.get("TOCSIN_STORE_SEEDS", 14))
MEBIBYTES = 10
# Whether the job is protected, where its folders are, and what memory its hosts may have.
OVERFLOWING = ["24M", "26M"]  # There is room for what changes, and not for the still segment.
SHAPES = [(True, "shared", OVERFLOWING), (False, "own", ["1G"]), (True, "shared", ["1G", "70M", "1M"]), (True, "own", ["33M"]),
          (True, "shared", ["1G"]), (False, "shared", ["1G"]), (True, "own", ["1G"]), (False, "own", ["1G"]),
          (True, "shared", ["1G", "70M", "1M"]), (True, "shared", ["1G"]), (True, None, ["33M"]), (False, None, ["1G"]),
          (True, "own", ["1G"]), (True, "shared", OVERFLOWING)]


class Run:
    def __init__(self, job, disk, seed):
        self.job, self.random = job, random.Random(seed)
        self.is_protected, self.folders, self.memories = SHAPES[seed % len(SHAPES)]
        self.has_one_copy, self.is_roomy = self.memories == ["33M"], self.memories == ["1G"]
        fewest = 1 if self.is_protected else 2  # A repair needs a survivor.
        self.hosts = 8 if self.has_one_copy else self.random.randint(6 if self.memories == OVERFLOWING else fewest, 7)
        self.ranks = 6 if self.has_one_copy else self.random.randint(max(fewest, self.hosts - 2), self.hosts)
        self.disk = disk
        assert self.resize_disk()
        self.top = disk.view if self.is_roomy else job.folder  # A tmpfs takes no images.
        self.step = 0
        self.safe = 0  # No restore may go back further.
        self.may_be_ahead = False  # A save was cut short, or the job may take one of its own.
        self.has_damaged = False
        (job.folder / "gates").mkdir()
        (job.folder / "saved").mkdir()
        changing = 45 if self.memories == OVERFLOWING else self.random.choice([0, 0, 45, 100])
        job.plan(program("steps_on_demand"), MEBIBYTES, changing, ranks=self.ranks, nodes=self.hosts,
                 flags=["--spare-nodes", self.hosts - self.ranks, "--checkpoint-spill", "none",
                        *([*ON_DEMAND, "--protect-ignore", "gates"] if self.is_protected else [])])
        print(SHAPES[seed % len(SHAPES)], self.ranks, "ranks on", self.hosts)

    def do_one_of(self, *actions):
        action = self.random.choice([action for action in actions if action])
        print(action.__name__, "with", list(self.live), "at", self.safe)
        action()

    def resize_disk(self, size="32g"):
        """It fails if the disk holds more than that."""
        return subprocess.run([*self.disk.enter("/"), "mount", "-o", f"remount,size={size},nr_inodes=5000", self.disk.folder]).returncode == 0

    def folder_of(self, host):
        return self.top / f"saved.{host if self.folders == 'own' else 0}"

    def start_host(self, host, *flags):
        """Each host sees its own folder under one name."""
        self.folder_of(host).mkdir(0o700, exist_ok=True)
        source = (self.disk.folder if self.is_roomy else self.top) / self.folder_of(host).name
        prefix = [*self.disk.enter(self.job.folder), "unshare", "--mount", "sh", "-c", f'mount --bind {source} saved && exec "$@"', "sh"]
        flags += "--checkpoint-memory", self.random.choice(self.memories)
        flags += ("--checkpoint-dir", "saved") if self.folders and self.is_protected else ()
        variables = {} if self.is_protected else {"SAVES_TO": "saved" if self.folders else ""}
        self.launchers[host] = self.job.start_node(host, flags, prefix, env=variables)

    def start(self):
        self.live = {host: host for host in range(self.hosts)}  # The node of each, since a host that joins gets a new one.
        self.launchers, self.kills, self.changed_ns = {}, 0, 0
        self.job.launchers.clear()
        for name in "events.jsonl", "gates/fail":
            (self.job.folder / name).unlink(missing_ok=True)
        with self.restoring(self.safe or not self.is_protected):
            for host in self.live:
                self.start_host(host)
        if not self.safe or self.may_be_ahead:
            self.save()
        self.may_be_ahead = False

    @contextlib.contextmanager
    def restoring(self, is_expected=True):
        def restores():
            return confirmed(self.job, "restored") if self.is_protected else [record["version"] for record in self.job.records("restored")]

        before = restores()
        yield
        if is_expected:
            after = self.job.wait_until(lambda: len(found := restores()) > len(before) and found, "the restore")
            for version in collections.Counter(after) - collections.Counter(before):
                assert version == self.safe or (self.may_be_ahead and version > self.safe)

    def await_safety(self):
        """Waits until the newest checkpoint can lose two hosts again, and two of their disks."""
        def is_logged(*states, since):
            events = self.job.events("checkpoint")
            return any(event["state"] in states and event["version"] >= self.safe and event["time_ns"] > since for event in events)

        if len(self.memories) > 1:  # A host may have no room for the parity of images that are not in the folder.
            return self.save()
        self.job.wait_until(lambda: is_logged("in_memory", "copied_afresh", since=self.changed_ns), "the parity")
        if self.folders:
            self.job.wait_until(lambda: is_logged("on_disk", since=self.changed_ns if self.folders == "own" else 0), "the flush")

    def begin_step(self):
        self.step += 1
        (self.job.folder / f"gates/step.{self.step}").touch()
        self.job.wait_for_output(f"^at step={self.step}$")

    def save(self, *flags):
        self.begin_step()
        if self.is_protected:
            checkpoint(self.job, *flags)
        wanted, state = self.safe + 1 if self.is_protected else self.step, "on_disk" if self.folders else "in_memory"
        self.safe = max(self.job.wait_until(lambda: [version for version in confirmed(self.job, state) if version >= wanted], "the log"))

    def rank_pids(self, *hosts):
        return [pid for pid in self.job.node_pids(*hosts) if processes.read(pid, "comm") == "steps_on_demand\n"]

    def parts(self, host):
        return sorted(matching(self.folder_of(host), f"version-{self.safe}.*/[pb]a*-*"))

    # Faults

    def cause_fault(self):
        self.await_safety()
        can_kill = self.kills < 2  # More could get a host excluded.
        can_lose = len(self.live) > (self.ranks if self.has_one_copy else 1 if self.is_protected else 2)
        self.do_one_of(
            self.save, can_kill and self.kill_rank, can_kill and self.kill_rank_in_save, *[can_lose and self.lose_host] * 2,
            can_lose and len(self.live) > 2 and self.lose_host_in_save, self.is_protected and can_lose and self.is_roomy and self.drain,
            self.is_protected and len(self.live) < self.hosts and self.join,
            *[self.folders and self.damage_and_save] * 2, self.folders and self.is_roomy and self.fill_disk_for_a_save)

    @contextlib.contextmanager
    def in_save(self):
        self.may_be_ahead = True
        self.begin_step()
        command = begin_checkpoint(self.job) if self.is_protected else None
        time.sleep(self.random.uniform(0, 0.03) * self.ranks)
        yield
        if command:
            command.kill(), command.wait()

    def kill_rank(self):
        self.kills += 1
        with self.restoring():
            os.kill(self.random.choice(self.rank_pids(*self.live)[:self.ranks]), signal.SIGKILL)

    def kill_rank_in_save(self):
        with self.in_save():
            self.kill_rank()
        self.save()

    def remove_host(self, fault):
        host = self.random.choice(sorted(self.live, key=self.live.get)[len(self.live) == 2:])  # Of two, only the lower can go on.
        node = self.live.pop(host)
        with self.restoring(self.rank_pids(host)):
            fault(host, node)

        def evictions():
            times = {event["node"]: event["time_ns"] for event in self.job.events("eviction") if event["subject"] == node}
            return times.keys() >= set(self.live.values()) and times.values()

        self.changed_ns = min(self.job.wait_until(evictions, "the eviction"))
        self.job.wait_for_exit(self.launchers[host])
        if self.folders == "own" and self.random.random() < 0.6:
            shutil.rmtree(self.folder_of(host))

    def lose_host(self):
        self.remove_host(lambda host, node: self.job.kill_nodes(host))

    def lose_host_in_save(self):
        with self.in_save():
            self.lose_host()
        self.save()

    def drain(self):
        self.may_be_ahead = True
        self.remove_host(lambda host, node: tocsin(self.job, "drain", node).check_returncode())
        self.save()

    def join(self):
        self.may_be_ahead = True
        host = self.random.choice([host for host in range(self.hosts) if host not in self.live])
        with self.restoring(len(self.live) < self.ranks):
            self.live[host] = await_newcomer(self.job, lambda: self.start_host(host, "--join"))
        self.save()

    def damage_and_save(self):
        self.has_damaged = True
        for file in {file for host in self.live for file in self.parts(host)}:
            with contextlib.suppress(FileNotFoundError):  # It was of an earlier flush.
                damage(file, file.stat().st_size // 2)
        self.save()

    def fill_disk_for_a_save(self):
        failures = len(confirmed(self.job, "failed"))
        for _ in range(6):  # The job frees older checkpoints first.
            self.job.wait_until(lambda: self.resize_disk(shutil.disk_usage(self.top).used + (64 << 10)), "the disk to be full")
            self.begin_step()
            if self.is_protected:
                tocsin(self.job, "checkpoint")
            version = self.job.wait_until(lambda: max(confirmed(self.job)) > self.safe and max(confirmed(self.job)), "the save")
            self.job.wait_until(lambda: version in confirmed(self.job, "failed") + confirmed(self.job, "on_disk"), "its flush")
            self.safe = version
            if confirmed(self.job, "failed")[failures:]:
                return self.resize_disk()
        pytest.fail("no flush has failed")

    # Ends

    def end(self):
        self.await_safety()
        self.do_one_of(self.is_protected and self.stop, self.fail, self.cut_power, self.cut_power_in_save)
        self.job.wait()
        is_spread = self.folders == "own"
        self.do_one_of(self.spoil_disks, self.spoil_disks, is_spread and self.reorder_disks, not is_spread and self.is_roomy and self.spread,
                       self.is_protected and not self.has_damaged and self.rewind)

    def statuses(self):
        return {self.job.wait_for_exit(self.launchers[host]) for host in self.live}

    def stop(self):
        self.save("--stop")
        assert self.statuses() == {85}

    def fail(self):
        (self.job.folder / "gates/fail").touch()
        assert self.statuses() == {7}

    def cut_power(self):
        processes.send(self.job.pids(), signal.SIGSTOP)
        self.job.close()
        self.safe = max(confirmed(self.job, "on_disk"))

    def cut_power_in_save(self):
        with self.in_save():
            self.cut_power()

    # Between two jobs

    def spoil_disks(self):
        if self.folders == "own":
            for host in self.random.sample(list(self.live), min(2, (len(self.live) - 1) // 2)):
                shutil.rmtree(self.folder_of(host))
            return
        self.has_damaged = True
        for file in matching(self.folder_of(0), ".tocsin-images/version-*/*"):
            if file.stat().st_nlink > 1:  # No version on disk may depend on a file that another has too.
                damage(file, file.stat().st_size // 2)
        for flush in sorted({file.parent for file in self.parts(0)}):
            parts = sorted(flush.glob("part-*"))
            for file in self.random.sample(parts, max(0, min(2, len(parts) - 1))):
                os.truncate(file, file.stat().st_size * self.random.choice([0, 9]) // 10)

    def reorder_disks(self):
        disks = [self.folder_of(host) for host in range(self.hosts)]
        aside = [disk.rename(disk.with_stem("aside")) if disk.exists() else None for disk in disks]
        for disk, place in zip(aside, self.random.sample(disks, len(disks))):
            if disk:
                disk.rename(place)

    def spread(self):
        self.folders = "own"

    def rewind(self):
        """On a disk that a lost host has left behind, that must give up nothing newer than the disk holds."""
        folder = self.random.choice([self.folder_of(host) for host in range(self.hosts) if self.folder_of(host).exists()])
        answer = subprocess.run([tool("tocsin"), "rewind", folder], capture_output=True, text=True)
        if answer.returncode != 0:
            assert "holds no checkpoint" in answer.stderr
            return
        target, given_up = map(int, re.search(r"from checkpoint (\d+), in place of (\d+)", answer.stdout).groups())
        if given_up >= self.safe:
            self.safe = min(self.safe, target)


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + SEED_COUNT))
@pytest.mark.search
def test_the_newest_checkpoint_is_always_resumed(job, seed):
    with SmallDisk(job.folder / "disk") as disk:
        run = Run(job, disk, seed)
        run.start()
        for _ in range(3):
            for _ in range(run.random.randint(0, 4)):
                run.cause_fault()
            if run.folders:
                run.end()
                run.start()
        run.save()
        (job.folder / "gates/stop").touch()
        assert run.statuses() == {0} and len(job.records("passed")) == run.ranks
