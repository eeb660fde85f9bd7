"""One job, of a shape and with faults that are drawn from a seed, and the check of its records."""

import contextlib
import os
import random
from collections import Counter
from dataclasses import dataclass

from checker import Record, violations
from cluster import Cluster, Command, LocalCluster
from harness import Network
from nemesis import Nemesis

# How many nodes a job of each shape may start with, and how few the faults may leave it.
SHAPES = {"hosts": ([4, 5, 6, 7, 8, 9, 12, 14], 3),
          "few-hosts": ([2, 2, 3, 3, 4], 1),
          "local": ([1, 1, 2, 2, 3, 4, 6], 1)}


@dataclass
class TrialResult:
    faults: Counter
    totals: Counter
    violations: dict
    eviction_seconds: dict


def choose_cores(seed, shape):
    """Ranks wait and transfer messages differently when the node is oversubscribed, so some jobs are."""
    cores, rng = sorted(os.sched_getaffinity(0)), random.Random(f"cores {seed}")
    is_oversubscribed = shape != "hosts" and rng.random() < 0.3
    return rng.sample(cores, min(len(cores), rng.choice([1, 2, 4]))) if is_oversubscribed else cores


def run_trial(folder, seed, bursts, mix, more_nodes=0, shape="hosts", ends_during_transient=False,
              default_revokes=False):
    rng = random.Random(seed)
    sizes, fewest_nodes = SHAPES[shape]
    nodes, is_local = rng.choice(sizes) + more_nodes, shape == "local"
    delay = 0 if is_local else rng.choice([0] * 20 + [1, 1, 2, 5, 100])
    keeps_checkpoints = rng.random() < 0.8
    flags = ["--spare-nodes", min(nodes - 1, rng.choice([0, 0, 1, 2])), "--max-restarts", 99,
             "--stall-timeout", "10s", "--outage-timeout", "60s",
             *rng.choice([[], [], ["--overlay-degree", 4]])]
    # The delay line is slow, so it gets no large messages.
    arguments = ["--seed", seed, "--blocks", 61 + more_nodes, "--die-every", 12, "--largest", 1 << (16 if delay else 26),
                 "--checkpoint-every", rng.choice([1, 2, 4]) if keeps_checkpoints else 0,
                 "--checkpoint-dir", "checkpoints", "--round-ms", rng.choice([0, 10, 30]),
                 *rng.choice([[], [], [], ["--shrink"]]), *(["--default-revokes"] if default_revokes else [])]

    found, statuses = {}, {0}
    with contextlib.nullcontext() if is_local else Network(nodes) as network:
        command = Command(flags, arguments, choose_cores(seed, shape))
        cluster = (LocalCluster if is_local else Cluster)(folder, nodes, network, command)
        nemesis = Nemesis(cluster, rng, keeps_checkpoints, 2 if delay else 3, fewest_nodes)
        nemesis.record("start", nodes, "nodes", len(command.cores), "cores", *flags, *arguments, count=0)
        try:
            if delay:
                network.delay(delay, jitter=min(delay, 5))
                nemesis.record("delay and reordering", delay)
            nemesis.start(rng.randint(max(nodes, 12), 24 + more_nodes))
            for _ in range(bursts if delay < 100 else 2):
                nemesis.burst(mix)
            statuses = nemesis.finish(ends_during_transient)
        except AssertionError as error:
            found["seen from outside"] = [str(error)]
        finally:
            cluster.job.close()

    record = Record(cluster.records, cluster.harmed)
    nemesis.faults["rank kills itself"] = sum(process.killed_itself for process in record.processes)
    checked = violations(record)
    if found:  # The job was cut short, so its processes had no chance to end.
        checked.pop("only the harmed die", None)
        checked.pop("no untold death", None)
        waiting = checked.pop("no hang", [])
        if found["seen from outside"][0].startswith("waited"):
            found = {"no hang": waiting + found["seen from outside"]}
    if statuses != {0}:
        found["true status"] = [f"the job succeeded, but its nodes exited with {statuses}"]
    if cluster.wrong_evictions:
        found["right evictions"] = cluster.wrong_evictions
    return TrialResult(+nemesis.faults, Counter(record.summary()), found | checked,
                       {} if delay else nemesis.eviction_seconds)
