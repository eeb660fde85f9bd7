"""Drawn jobs make a result from older files, and meet a fault. Somebody may take or edit one of those files at any moment.

The earlier result then has to be in place, or be kept and named. A job that nobody disturbs succeeds, and keeps nothing.
"""

import contextlib
import os
import random
import re
import shutil
import signal
import subprocess

import pytest
from harness import HAS_ROOT, processes
from protecting import needs_images, pid_of
from test_protect_resuming import ON_DEMAND, ON_DISK, STEPS, go_on, kill_all, next_run, save_at  # noqa: F401

pytestmark = needs_images
needs_strace = pytest.mark.skipif(not HAS_ROOT or not shutil.which("strace"), reason="attaching needs strace, and root")

DAYS = "mkdir out; echo 1 > out/day1; echo 2 > out/day2"
ACTS = ["rm -f {}", "mv {} archived", "gzip -f {}", "chmod u+w {0}; echo edited > {0}", "echo edited > new; mv -f new {}"]


class Case:
    """`day` is where the first day is at the fault, and `way` the folder through which the job reads."""

    def __init__(self, seed):
        self.dice = dice = random.Random(seed)
        self.nodes, self.restore = dice.choice([1, 2]), dice.choice(["rollback", "two rollbacks", "to the start", "resume", "resume twice"])
        self.is_durable = "resume" in self.restore or dice.random() < 0.5
        self.act, self.moment = dice.choice([None, None, *ACTS]), dice.choice(["before the fault", "after the restore"])
        self.folder, self.name, self.way, self.steps = "out", "day1", None, []
        for _ in range(dice.randrange(3)):
            self.handle()
        looks = ["cat {}/day?", "cat {}/day?", "echo {}/day?", *[f"test -e {{}}/{self.name} && echo there"] * self.is_durable]
        self.add(f"({dice.choice(looks).format(self.way or self.folder)}; date +%N) > month")
        for _ in range(dice.randrange(3)):
            self.handle()
        self.day = f"{self.folder}/{self.name}"

    def add(self, command):
        self.steps.append(f"{self.dice.randrange(2)}:{command}; true")

    def handle(self):
        folder, fresh = self.folder, f"dir{len(self.steps)}"
        kind = self.dice.choice(["folder", "file", "link", "symlink", "mode", "overwrite", "clear"])
        if kind == "folder":
            self.add(f"mv {folder} {fresh}")
            self.folder, self.way = fresh, None
        elif kind == "file":
            self.add(f"mv {folder}/{self.name} {folder}/day{3 + len(self.steps)}")
            self.name, self.way = f"day{2 + len(self.steps)}", None
        elif kind in ("link", "symlink"):
            self.add(f"mkdir {fresh}; ln {folder}/day? {fresh}" if kind == "link" else f"ln -s {folder} {fresh}")
            self.way = fresh
        elif kind == "clear" and self.way:
            self.add(f"rm -rf {self.way}")
            self.way = None
        else:
            self.add(f"chmod a-w {folder}/{self.name}" if kind == "mode" else f"echo 22 > {folder}/day2")

    def __repr__(self):
        return str({name: value for name, value in vars(self).items() if name != "dice"})


def shell(job, script):
    subprocess.run(["sh", "-ec", script], cwd=job.folder, check=True)


def restored(job, count):
    """Waits for so many restores, and says whether the job still runs."""
    def has_ended():
        return job.launchers[0].poll() is not None

    job.wait_until(lambda: has_ended() or job.stdout.count("at a") >= count, "the restore")
    return not has_ended()


@contextlib.contextmanager
def failing(job, rank, calls, error, when, *flags):
    """Those of the calls of that rank's tracer that `when` numbers, as strace has it, fail."""
    tracer = re.search(r"TracerPid:\s+(\d+)", processes.read(pid_of(job, rank), "status"))[1]
    command = ["strace", "-o", os.devnull, "-e", f"inject={calls}:error={error}:when={when}", *flags, "-p", tracer]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as strace:
        assert "attached" in strace.stderr.readline()
        try:
            yield
        finally:
            strace.send_signal(signal.SIGINT)


def run(next_run, case, around_fault=lambda job: contextlib.nullcontext()):
    """Returns the last job, which has ended, and the first result."""
    def start():
        days = [] if case.restore == "to the start" else [f"0:{DAYS}"]
        return next_run().start(STEPS, *days, "@save", "@a", *case.steps, "@b", ranks=2, nodes=case.nodes,
                                flags=ON_DISK if case.is_durable else ON_DEMAND)

    if case.restore == "to the start":
        shell(next_run(), f"{DAYS}; sleep 0.02; touch save")
    job = start()
    if case.restore != "to the start":
        save_at(job, "save")
    go_on(job, "save", to="a")
    go_on(job, "a", to="b")
    earlier = (job.folder / "month").read_text()
    (job.folder / "a").unlink()
    if case.act and case.moment == "before the fault":
        shell(job, case.act.format(case.day))
    runs = True
    for _ in range(2 if case.restore in ("two rollbacks", "resume twice") else 1):
        if runs and "resume" in case.restore:
            kill_all(job)
            runs = restored(job := start(), 1)
        elif runs:
            with around_fault(job):
                count = job.stdout.count("at a") + 1
                os.kill(pid_of(job, 1), signal.SIGKILL)
                runs = restored(job, count)
        if runs and case.dice.random() < 0.3:
            save_at(job, "a")
            job.wait_for_output("^at a")
            break
    if runs and case.act and case.moment == "after the restore":
        shell(job, case.act.format("out/day1"))
    shell(job, "touch a b")
    job.wait()
    return job, earlier


def check(job, earlier, case):
    def without_time(text):
        return text.splitlines()[:-1]

    status, kept = job.wait(), [*job.folder.glob("tocsin-kept-*/*"), *job.folder.glob(".tocsin-undo-*/kept/*")]
    if not case.act:
        assert status == 0 and not kept and "somebody else" not in job.stderr, str(case)
    if status != 0:
        assert re.search("somebody else has|has been changed since the checkpoint", job.stderr), str(case)
    named = [path.read_text() for path in kept if path.name.startswith("month") and path.name in job.stderr]
    assert without_time(processes.text_of(job.folder / "month")) == without_time(earlier) or earlier in named, str(case)


@pytest.mark.parametrize("seed", range(40))
def test_the_earlier_result_is_in_place_or_kept(next_run, seed):
    check(*run(next_run, case := Case(seed)), case)


@pytest.mark.search
@pytest.mark.parametrize("seed", range(40, 600))
def test_so_it_is_in_many_more_cases(next_run, seed):
    check(*run(next_run, case := Case(seed)), case)


@needs_strace
@pytest.mark.search
@pytest.mark.parametrize("seed", range(200))
def test_one_failed_call_in_the_rollback_passes_nothing(next_run, seed):
    """The job may fail. It must not succeed with another result, and keep nothing."""
    case = Case(seed)
    case.restore, case.act = "rollback", case.act or ACTS[0]
    calls, count = case.dice.choice([("openat", 80), ("statx", 250), ("pread64", 25), ("getdents64", 60), ("readlink", 60), ("symlink,mkdir", 4)])
    job, earlier = run(next_run, case, lambda job: failing(job, case.dice.randrange(2), calls, "EIO", case.dice.randint(1, count)))
    if job.wait() == 0 and case.moment == "before the fault":
        check(job, earlier, case)
