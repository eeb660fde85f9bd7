"""Twelve hosts go through the random faults of a spot pool under --readmit, and nobody gives a command.

It lasts for $TOCSIN_MINUTES, and $TOCSIN_SEED repeats the draws. Notices may close the login, come in waves, and meet joins.
"""

import os
import random
import signal
import time

import pytest
import recovering
from harness import processes, program
from protecting import check_files, needs_images

pytestmark = [needs_images, pytest.mark.search]

HOSTS = range(12)
NOTICE = 15  # In seconds.


class Pool:
    def __init__(self, site, job, draw, has_folder):
        self.site, self.job, self.draw, self.has_folder = site, job, draw, has_folder
        self.off = set()

    def find(self, hosts, word):
        return [pid for pid in self.site.pids(*hosts) if processes.read(pid, "cmdline").split("\0")[1:2] == [word]]

    def give_notice(self, hosts):
        found = self.find(hosts, "proxy")
        proxies = [pid for pid in found if not any(pid in processes.children(other) for other in found)]
        everybody = [pid for pid in self.site.pids(*hosts) if "[listener]" not in processes.read(pid, "cmdline")]
        processes.send(self.draw.choice([proxies, everybody]), signal.SIGTERM)

    def power_off(self, hosts):
        self.site.power_off(*hosts)
        self.off |= set(hosts)

    def boot(self, hosts):
        self.site.reboot_with_sshd(*hosts)
        self.off -= set(hosts)
        self.site.network.heal()
        if self.off:
            self.site.network.isolate(*self.off)

    def preempt(self):
        # Without a folder a run needs a host that stays, and with a folder on each its disks return.
        hosts = self.draw.sample(HOSTS, self.draw.randint(1, len(HOSTS) - (0 if self.has_folder else 3)))
        first = self.draw.randint(1, len(hosts))
        self.give_notice(hosts[:first])
        time.sleep(self.draw.choice([0, 0.3, 1, 4]))
        self.give_notice(hosts[first:])
        time.sleep(NOTICE)
        self.power_off(hosts)

    def preempt_amid_joins(self):
        lost, *hosts = self.draw.sample(HOSTS, self.draw.randint(2, 6))
        self.power_off([lost])
        time.sleep(6)
        self.boot([lost])
        time.sleep(self.draw.uniform(0, 5))
        self.give_notice(hosts)
        time.sleep(NOTICE)
        self.power_off(hosts)

    def lose_power(self):
        self.power_off(self.draw.sample(HOSTS, self.draw.choice([1, 2, 8, 12] if self.has_folder else [1, 2])))

    def go_through_faults(self, settle):
        settle()
        end = time.monotonic() + 60 * float(os.environ.get("TOCSIN_MINUTES", 2))
        while time.monotonic() < end:
            fault = self.draw.choice([self.preempt, self.preempt, self.preempt_amid_joins, self.lose_power])
            fault()
            print(time.strftime("%T"), fault.__name__, sorted(self.off), flush=True)
            while self.off:
                time.sleep(self.draw.uniform(0, 6))
                self.boot(self.draw.sample(sorted(self.off), self.draw.randint((len(self.off) + 1) // 2, len(self.off))))
            settle()


@pytest.fixture
def draw():
    seed = int(os.environ.get("TOCSIN_SEED", random.randrange(1 << 31)))
    print(f"TOCSIN_SEED={seed}")
    return random.Random(seed)


def launch(site, job, *words):
    site.launch(job, *site.give_to_ordinary_user(job), "mpiexec", "--hosts", f"h[0-{HOSTS[-1]}]", "--readmit", "--events", "events.jsonl", *words)


def test_a_job_of_recovery_h_on_a_spot_pool_loses_no_checkpoint(new_site, job, draw):
    def has_all_hosts():
        time.sleep(1)
        joined, evicted = ({event["subject"] for event in job.events(kind)} for kind in ("admission", "eviction"))
        return len(joined) == len(evicted) and len(set(map(processes.network_namespace, pool.find(HOSTS, "proxy")))) == len(HOSTS)

    def settle():
        job.wait_until(has_all_hosts, "every host to be in the job")
        recovering.wait_for_checkpoint(job)
        recovering.wait_for_checkpoint(job)

    site = new_site(len(HOSTS)).start_sshd()
    launch(site, job, *recovering.checkpoints(every=200, wait=1))
    pool = Pool(site, job, draw, has_folder=False)
    pool.go_through_faults(settle)
    recovering.finish(job, len(HOSTS))


@pytest.mark.parametrize("folder", ["shared", "own", "none"])
def test_a_protected_run_on_a_spot_pool_loses_nothing(new_site, job, draw, folder):
    def is_spread():
        time.sleep(1)
        return len(set(map(processes.network_namespace, pool.find(HOSTS, "steps_aloud")))) == len(HOSTS)

    def settle():
        job.wait_until(is_spread, "every host to have a rank")
        job.wait_for_output("^line", count=len(job.records("line")) + 25 * len(HOSTS))  # Two checkpoints come meanwhile.

    site = new_site(len(HOSTS)).start_sshd(own_folder=job.folder / "saved" if folder == "own" else None)
    launch(site, job, "--protect", "--checkpoint-every", "2s", "--protect-ignore", "progress",
           *([] if folder == "none" else ["--checkpoint-dir", "saved"]), program("paced"), "steps_aloud")
    pool = Pool(site, job, draw, has_folder=folder != "none")
    pool.go_through_faults(settle)
    (job.folder / "stop").touch()
    assert job.wait() == 0
    steps = job.records("finished")[-1]["steps"]
    check_files(job, len(HOSTS), steps)
    assert {(line["rank"], line["step"]) for line in job.records("line")} >= {(rank, step) for rank in HOSTS for step in range(steps)}
