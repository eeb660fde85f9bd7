"""Twenty hosts in four racks go through random faults under --readmit, and nobody gives a command.

Each kind of fault strikes once, or again and again for $TOCSIN_MINUTES. $TOCSIN_SEED repeats the draws.
With `-s` it prints what each kind cost.
"""

import os
import random
import signal
import statistics
import time
from collections import defaultdict

import pytest
from harness import processes, program
from protecting import check_files, needs_images

pytestmark = [needs_images, pytest.mark.search]

HOSTS = range(20)
RACKS = [HOSTS[first:first + 5] for first in range(0, 20, 5)]
STEP = 0.2  # In seconds, as in paced.cpp.
INTERVAL = 5
NOTICE = 30


class Run:
    def __init__(self, site, job, folder, draw):
        self.site, self.job, self.draw = site, job, draw
        site.start_sshd(own_folder=job.folder / "saved" if folder == "own" else None)
        (job.folder / "hosts").write_text("".join(f"h{host} rack=r{host // 5}\n" for host in HOSTS))
        self.launcher = site.launch(
            job, *site.give_to_ordinary_user(job), "mpiexec", "--hostfile", "hosts", "--readmit", "--protect",
            "--checkpoint-every", f"{INTERVAL}s", "--protect-ignore", "progress", "--output-dir", "logs", "--events", "events.jsonl",
            *([] if folder == "none" else ["--checkpoint-dir", "saved"]), program("paced"), "steps")

    def progress(self, since=0):
        lines = processes.text_of(self.job.folder / "progress").split("\n")[:-1]
        return [(int(step), int(ns) / 1e9) for step, ns in map(str.split, lines) if int(ns) / 1e9 > since]

    def pids(self, hosts, is_wanted):
        return [pid for pid in self.site.pids(*hosts) if is_wanted(processes.read(pid, "cmdline").split("\0"))]

    def await_steps(self, count):
        def has_run():
            time.sleep(0.5)
            recent = self.progress(since)[-count:]
            return len(recent) == count and recent[-1][0] - recent[0][0] == count - 1

        since = time.time()
        self.job.wait_until(has_run, "the ranks to run")

    def settle(self):
        """Until each host has its rank, and a checkpoint of that has had time to reach the disks."""
        def is_spread():
            time.sleep(1)
            return len(set(map(processes.network_namespace, self.pids(HOSTS, lambda words: words[1:2] == ["steps"])))) == len(HOSTS)

        self.job.wait_until(is_spread, "every host to have a rank")
        self.await_steps(int((1.5 + self.draw.random()) * INTERVAL / STEP))

    def cost(self, since):
        """The seconds for which the ranks stood still, and those of work that they did twice."""
        rows = self.progress(since - 1)
        pairs = list(zip(rows, rows[1:]))
        return (sum(b[1] - a[1] - STEP for a, b in pairs if b[1] - a[1] > 3 * STEP),
                STEP * sum(a[0] + 1 - b[0] for a, b in pairs if b[0] <= a[0]))

    def cut(self, hosts):
        self.site.network.partition(hosts, [node for node in self.site.network.nodes if node not in hosts])

    def give_notice(self, hosts):
        def proxies():
            return self.pids(hosts, lambda words: words[1:2] == ["proxy"])

        found = proxies()
        children = {child for pid in found for child in processes.children(pid)}
        processes.send([pid for pid in found if pid not in children], signal.SIGTERM)
        deadline = time.monotonic() + NOTICE
        while set(found) & set(proxies()) and time.monotonic() < deadline:
            time.sleep(0.5)
        self.site.power_off(*hosts)

    def strike(self, kind, hosts):
        """Returns the cost of the fault, and that of the hosts' return."""
        began = time.time()
        if "cut" in kind:
            self.cut(hosts)
        elif "notice" in kind:
            self.give_notice(hosts)
        else:
            self.site.power_off(*hosts)
        time.sleep(self.draw.uniform(15, 25))
        if "three racks" not in kind:
            self.await_steps(10)
        away, returned = self.cost(began), time.time()
        if "cut" not in kind:
            self.site.reboot_with_sshd(*hosts)
        self.site.network.heal()
        self.settle()
        if "three racks" in kind:
            rows = self.progress(began - 1)
            resumed = next(at for _, at in rows if at > returned)
            return (0, self.cost(began)[1]), (resumed - returned, 0)
        return away, self.cost(returned)


def draw_faults(draw, folder):
    def racks(count):
        return [host for rack in draw.sample(RACKS, count) for host in rack]

    faults = {"a host loses power": [draw.choice(HOSTS)], "a rack loses power": racks(1), "a rack is cut off": racks(1),
              **{f"notice to {count}": draw.sample(HOSTS, count) for count in (5, 10, 15)}}
    if folder != "none":  # No promise covers a lost majority without a folder.
        faults["three racks lose power"] = racks(3)
    return draw.sample(list(faults.items()), len(faults))


@pytest.mark.parametrize("folder", ["shared", "own", "none"])
def test_a_run_outlives_racks_and_notices(new_site, job, folder):
    seed = int(os.environ.get("TOCSIN_SEED", random.randrange(1 << 31)))
    print(f"TOCSIN_SEED={seed}")
    draw = random.Random(seed)
    run = Run(new_site(len(HOSTS)), job, folder, draw)
    run.settle()
    costs = defaultdict(list)
    end = time.monotonic() + 60 * float(os.environ.get("TOCSIN_MINUTES", 0))
    while not costs or time.monotonic() < end:
        for kind, hosts in draw_faults(draw, folder):
            print(time.strftime("%T"), kind, sorted(hosts), end=": ", flush=True)
            away, back = run.strike(kind, hosts)
            costs[kind].append((*away, *back))
            print(*(f"{seconds:.1f}" for seconds in costs[kind][-1]), flush=True)

    print(f"| Fault, with {folder} folder | Times | Stopped | Work lost | Stopped at the return | Work lost then |\n|---|" + "--:|" * 5)
    for kind, rows in sorted(costs.items()):
        print(f"| {kind} | {len(rows)} |", *(f"{statistics.median(column):.1f} / {max(column):.1f} |" for column in zip(*rows)))
    (job.folder / "stop").touch()
    assert job.wait_for_exit(run.launcher) == 0
    check_files(job, len(HOSTS), job.records("finished")[-1]["steps"])
    assert "wrong at" not in job.stdout
