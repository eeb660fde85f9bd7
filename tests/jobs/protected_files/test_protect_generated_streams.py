"""Drawn jobs use the files that mpiexec was started with or writes, by descriptor and by name, and meet faults.

Nobody else touches a file, so each job has to succeed, keep nothing, and leave the files of a run without --protect.
"""

import os
import random
import signal

import pytest
from harness import processes
from protecting import needs_images, pid_of, tocsin
from test_protect_inherited_files import ON_DEMAND, STEPS, in_folder_of, redirecting

pytestmark = needs_images

FILES = ["input", "list", "table"]
BY_DESCRIPTOR = ["read line; echo in $line >>result", "read line <&4; echo list $line >>result", "echo {step} >&3", "(flock 3; echo {step} >&3)"]
KEEPING_NAME = ["echo more {step} >>{file}", "echo new {step} >{file}", "sed -i s/$/+/ {file}", "cat {file} >>result"]
TAKING_NAME = ["gzip -nf {file}", "mv {file} {file}.{step}", "cp {file} {file}.{step}; rm {file}"]
ON_LOGS = ["echo logged {step} >>run.log; echo printed {step}", "cat run.log events.jsonl logs/* >/dev/null; echo printed {step}"]
RUNTIMES_OWN = ("run.log", "events.jsonl", "out.", "err.")


class Case:
    def __init__(self, seed, faults):
        dice = random.Random(seed)
        self.fault = dice.choice(faults)
        self.resumes = self.fault in ("crash", "stop")
        self.nodes = 3 if self.fault == "frozen node" else dice.choice([1, 2])
        self.table = dice.choice(["3>>table", "3<>table", *["3>table"] * (not self.resumes)])
        # A shell would make a missing output anew for the resume, and fail for a missing input.
        uses = 2 * BY_DESCRIPTOR + KEEPING_NAME + ON_LOGS + TAKING_NAME * (not self.resumes)
        self.steps = [dice.choice(uses).format(step=step, file=dice.choice(FILES)) for step in range(9)]
        self.steps = [f"{0 if step.startswith('read line;') else dice.randrange(2)}:{step}; true" for step in self.steps]
        self.saved_at, self.struck_at = sorted([dice.randrange(5), dice.randrange(4, 10)])
        self.is_saved = self.fault == "stop" or dice.random() < 0.5

    def __repr__(self):
        return str(vars(self))

    def start(self, job, flags):
        steps = list(self.steps)
        for place, gate in (self.struck_at, "fault"), (self.saved_at, "save"):
            steps[place:place] = [f"0:echo >>gates/at-{gate}", f"@gates/{gate}"]
        job.start(STEPS, *steps, ranks=2, nodes=self.nodes, flags=[*flags, "--output-dir", "logs"],
                  under=redirecting(f"<input {self.table} 4<list >>run.log"))


def prepare(job):
    (job.folder / "gates").mkdir()
    for name in FILES:
        (job.folder / name).write_text("".join(f"{name} {line}\n" for line in range(5)))
    return job


def await_gate(job, gate, count=1):
    job.wait_until(lambda: not job.running() or len(processes.text_of(job.folder / f"gates/at-{gate}")) >= count, f"gate {gate}")


def open_gates(job, *gates):
    for gate in gates:
        (job.folder / "gates" / gate).touch()


def files_of(job):
    return {path.name: path.read_bytes() for path in job.folder.iterdir() if path.is_file() and not path.name.startswith(RUNTIMES_OWN)}


def run_with_faults(job, new_job, case):
    """Returns the last job."""
    flags = [*ON_DEMAND, "--protect-ignore", "gates", *["--checkpoint-dir", "saved"] * case.resumes]
    flags += ["--stall-timeout", "4s"] * (case.fault == "frozen node")
    case.start(job, flags)
    await_gate(job, "save")
    assert not case.is_saved or tocsin(job, "checkpoint").returncode == 0, case
    open_gates(job, "save")
    await_gate(job, "fault")
    if case.fault == "stop":
        assert tocsin(job, "checkpoint", "--stop").returncode == 0 and job.wait() == 85, case
    elif case.fault == "crash":
        processes.send(job.pids(), signal.SIGSTOP)
        job.close()
    elif case.fault == "frozen node":
        frozen = job.node_pids(1)
        processes.send(frozen, signal.SIGSTOP)
        await_gate(job, "fault", 2)
        processes.send(frozen, signal.SIGKILL)
    else:
        for count in range(2, 4 if case.fault == "two kills" else 3):
            if job.running():
                os.kill(pid_of(job, count % 2), signal.SIGKILL)
            await_gate(job, "fault", count)
    open_gates(job, "fault")
    if case.resumes:
        case.start(job := in_folder_of(job, new_job()), flags)
    return job


def check(new_job, case):
    plain = prepare(new_job())
    open_gates(plain, "save", "fault")
    case.start(plain, [])
    assert plain.wait() == 0
    job = run_with_faults(prepare(new_job()), new_job, case)
    assert job.wait() == 0 and not list(job.folder.glob("tocsin-kept-*")), case
    assert files_of(job) == files_of(plain), case
    assert set((plain.folder / "run.log").read_text().splitlines()) <= set((job.folder / "run.log").read_text().splitlines()), case


QUICK = ["kill", "kill", "two kills", "crash", "stop"]


@pytest.mark.parametrize("seed", range(40))
def test_the_files_are_those_of_a_run_without_faults(new_job, seed):
    check(new_job, Case(seed, QUICK))


@pytest.mark.search
@pytest.mark.parametrize("seed", range(40, 500))
def test_so_they_are_in_many_more_cases(new_job, seed):
    check(new_job, Case(seed, [*QUICK, "frozen node"]))
