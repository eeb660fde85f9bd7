"""One protected job under faults, and its comparison with a run that had none."""

import contextlib
import random
from collections import Counter

from cluster import Command
from harness import Job, Network, tool
from trial import TrialResult

from . import checks
from .cluster import CLIENT, LocalProtectedCluster, ProtectedCluster
from .nemesis import ProtectedNemesis
from .records import read_files, read_runs, read_steps

SHAPES = {"hosts": [2, 3, 4, 4, 5, 6, 8], "local": [1, 2, 3, 3, 4, 6]}
WRAPPER = ["sh", "-c", 'exec >wrapper.$TOCSIN_RANK; echo begun; "$@" || exit 1; echo ended', "sh"]


def run_reference(folder, layout, command, steps):
    """The same program on the same layout, with no faults, no sleeps and no protection."""
    job = Job(folder)
    for name in ("work", "records"):
        (folder / name).mkdir()
    try:
        job.launch("env", "-C", "work", tool("mpiexec"), *layout, *command, folder / "records", "--steps", steps)
        assert job.wait(limit=900) == 0, f"the run without faults failed: {job.stderr}"
    finally:
        job.close()


def compare(folder, reference, has_finished):
    steps, expected = read_steps(folder), read_steps(reference)
    found = {f"same {field}": checks.same_steps(steps, expected, field)
             for field in ("messages", "collectives", "threads", "files", "sleeps")}
    if has_finished:
        found["no step skipped"] = checks.no_step_skipped(steps, expected)
        found["same files at the end"] = checks.same_files(read_files(folder), read_files(reference))
    return found


def summarize(steps, runs):
    events = [(run, event) for run, events in enumerate(runs) for event in events]
    generations = {(run, event["attempt"]) for run, event in events if event["event"] == "rollback"}
    states = Counter(event.get("state") for _, event in events)
    return Counter({"steps": len(steps), "steps taken again": len(steps) - len({step[:2] for step in steps}),
                    "checkpoints": states["saved"], "rollbacks begun": len(generations), "restores": states["restored"]})


def run_protected_trial(folder, seed, bursts, mix, shape):
    rng = random.Random(seed)
    nodes, is_local = rng.choice(SHAPES[shape]), shape == "local"
    spares = min(nodes - 1, rng.choice([0, 0, 1, 2]))
    ranks = rng.randint(max(2, nodes - spares), 8)
    can_resume = rng.random() < {"ranks": 0.3, "nodes": 0.7, "overlaps": 1}[mix]
    wrapper = WRAPPER if rng.random() < 0.25 else []
    flags = ["--spare-nodes", spares, "--stall-timeout", "10s", "--outage-timeout", "60s",
             "--checkpoint-every", rng.choice(["20ms", "50ms", "200ms"]),
             *(["--checkpoint-dir", folder / "checkpoints"] if can_resume else [])]
    arguments = ["--seed", seed, "--largest", 1 << rng.choice([12, 17, 20]), "--heap", 1 << rng.choice([16, 20, 23])]

    found, totals = {}, Counter()
    with contextlib.nullcontext() if is_local else Network(nodes) as network:
        command = Command(flags, [*arguments, "--step-ms", rng.choice([2, 10, 30])], cores=None, program=CLIENT)
        cluster = (LocalProtectedCluster if is_local else ProtectedCluster)(folder, nodes, network, command, wrapper)
        nemesis = ProtectedNemesis(cluster, rng, can_resume)
        nemesis.record("start", ranks, "ranks", nodes, "nodes", *flags, *wrapper, *command.arguments, count=0)
        try:
            nemesis.start(ranks)
            for _ in range(bursts):
                nemesis.burst(mix)
            if (statuses := nemesis.finish()) != {0}:
                found["true status"] = [f"the nodes exited with {statuses}"]
        except AssertionError as error:
            found["the job goes on"] = [str(error)]
        finally:
            cluster.job.close()

    steps, runs = read_steps(folder), read_runs(folder)
    has_finished = not found and not totals
    count = int((cluster.work / "result.0").read_text().split()[0]) if has_finished else max(
        (step.number + 1 for step in steps), default=0)
    run_reference(folder / "reference", ["-n", ranks, "--local-nodes", nodes, "--spare-nodes", spares],
                  [*wrapper, CLIENT, *arguments], count)
    found |= compare(folder, folder / "reference", has_finished) | {
        "only the harmed die": checks.only_the_harmed_die(runs, cluster.harmed_pids, cluster.harmed_nodes),
        "right evictions": cluster.wrong_evictions,
        "newest version": checks.newest_version(runs),
        "confirmed steps stay": checks.confirmed_steps_stay(steps, runs)}
    violations = {name: listed for name, sentences in found.items() if (listed := list(sentences))}
    return TrialResult(+nemesis.faults, totals + summarize(steps, runs), violations, {})
