"""One operated job, and the comparison of its output and its files with those of a run that had no faults."""

import contextlib
import random
from collections import Counter

from harness import Job, Network, tool
from protected.checks import same_files
from protected.records import paths_in
from trial import TrialResult

from .actions import Actions
from .job import CLIENT, OperatedJob, open_input

SHAPES = ["hosts", "own-disks", "local"]
# Each leaves the same files in every run without faults. Most would not if a part of them ran twice.
WRAPPERS = {
    "none": None,
    "log": 'exec 3>wrapper.$TOCSIN_RANK; echo begun >&3; "$@" || exit 1; echo ended >&3',
    "append": 'echo begun >>wrapper.$TOCSIN_RANK; "$@" && echo ended >>wrapper.$TOCSIN_RANK',
    "clean": 'rm -f log.$TOCSIN_RANK restart.$TOCSIN_RANK; "$@" && cp log.$TOCSIN_RANK copy.$TOCSIN_RANK',
    "folder": 'mkdir run.$TOCSIN_RANK && cd run.$TOCSIN_RANK && "$@" && cp result.$TOCSIN_RANK ..',
    "scratch": 'd=$(mktemp -d run.XXXXXX); cd $d; "$@" && mv log.* result.* .. && cd .. && rm -r $d',
    "nested": 'n=$(ls | grep -c "^log.$TOCSIN_RANK$"); bash -c \'"$@"; exit $?\' bash "$@" && echo $n >found.$TOCSIN_RANK',
}


def read_files(work):
    return {str(path.relative_to(work)): path.is_file() and path.read_bytes() for path in paths_in(work)}


def run_reference(folder, ranks, command, steps):
    job = Job(folder)
    (folder / "work").mkdir()
    try:
        with open_input(folder, is_piped=False) as stdin:
            job.launch("env", "-C", "work", tool("mpiexec"), "-n", ranks, *command, steps, stdin=stdin)
        assert job.wait() == 0, f"the run without faults failed: {job.stderr}"
    finally:
        job.close()
    return read_files(folder / "work")


def compare(job, ranks, command):
    if not (job.work / "result.0").exists():
        return {"same files at the end": ["result.0 is missing"]}
    steps, printed = int((job.work / "result.0").read_text()), set(job.steps())
    reference = run_reference(job.folder / "reference", ranks, command, steps)
    return {"same files at the end": list(same_files(read_files(job.work), reference)),
            "no output lost": [f"rank {rank} has no line for step {step}" for step in range(steps) for rank in range(ranks)
                               if (rank, step) not in printed]}


def run_operated_trial(folder, seed, bursts, shape=None, wrapper=None):
    rng = random.Random(seed)
    shape, wrapper = shape or rng.choice(SHAPES), wrapper or rng.choice(["none", "none", *WRAPPERS])
    nodes, spares = rng.choice([3, 4, 5, 7, 8]), rng.choice([0, 0, 1, 2])
    ranks = rng.randint(max(2, nodes - spares), 10)
    has_folder = shape == "own-disks" or rng.random() < 0.7
    command = [*(["sh", "-c", WRAPPERS[wrapper], "sh"] if WRAPPERS[wrapper] else []), CLIENT, folder / "stop"]
    flags = ["-n", ranks, "--spare-nodes", spares, "--outage-timeout", "60s", "--protect", "--protect-ignore", folder / "stop",
             "--checkpoint-every", rng.choice(["100ms", "500ms"]), *(["--checkpoint-dir", folder / "saved"] * has_folder)]

    found, totals = {}, Counter()
    with contextlib.nullcontext() if shape == "local" else Network(nodes) as network:
        job = OperatedJob(folder, nodes, network, flags + command, shape == "own-disks", has_piped_input=rng.random() < 0.5)
        actions = Actions(job, rng, wrapper != "none", has_folder)
        try:
            job.start_run()
            job.wait_until_safe("saved")
            for _ in range(bursts):
                actions.take_one()
            (folder / "stop").touch()
            assert (statuses := job.end_run()) == {0}, f"at the end the nodes exited with {statuses}"
            found = compare(job, ranks, command)
        except AssertionError as error:
            found = {"the job goes on": [f"after {actions.last}: {error}"]}
        finally:
            job.close()

    totals += Counter({"lines": len(job.steps()), "runs": job.run + 1})
    violations = {f"{name} ({shape}, wrapper {wrapper})": sentences for name, sentences in found.items() if sentences}
    return TrialResult(actions.counts, totals, violations, {})
