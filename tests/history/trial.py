"""One job, of a shape and with faults that are drawn from a seed, and the check of its records."""

import random
from collections import Counter
from dataclasses import dataclass

from checker import Record, violations
from cluster import Cluster
from harness import Network
from nemesis import Nemesis


@dataclass
class Verdict:
    faults: Counter
    totals: Counter
    violations: dict


def run_trial(folder, seed, bursts, mix, more_nodes=0):
    dice = random.Random(seed)
    nodes = dice.choice([4, 5, 6, 7, 8, 9, 12, 14]) + more_nodes
    delay = dice.choice([0] * 20 + [1, 1, 2, 5, 100])
    keeps_checkpoints = dice.random() < 0.8
    flags = ["--spare-nodes", dice.choice([0, 0, 1, 2]), "--max-restarts", 99, "--stall-timeout", "10s",
             *dice.choice([[], [], ["--overlay-degree", 4]])]
    # The delay line is slow, so it gets no large messages.
    arguments = ["--seed", seed, "--blocks", 61 + more_nodes, "--die-every", 12, "--largest", 1 << (16 if delay else 26),
                 "--checkpoint-every", dice.choice([1, 2, 4]) if keeps_checkpoints else 0,
                 "--checkpoint-dir", "checkpoints", "--round-ms", dice.choice([0, 10, 30]),
                 *dice.choice([[], [], [], ["--shrink"]])]

    found, statuses = {}, {0}
    with Network(nodes) as network:
        cluster = Cluster(folder, network, flags, arguments)
        nemesis = Nemesis(cluster, dice, keeps_checkpoints, longest_silence=2 if delay else 3)
        nemesis.record("start", nodes, "nodes", *flags, *arguments, count=0)
        try:
            if delay:
                network.delay(delay, jitter=min(delay, 5))
                nemesis.record("delay and reordering", delay)
            nemesis.start(dice.randint(max(nodes, 12), 24 + more_nodes))
            for _ in range(bursts if delay < 100 else 2):
                nemesis.burst(mix)
            statuses = nemesis.finish()
        except AssertionError as error:
            found["seen from outside"] = [str(error)]
        finally:
            cluster.job.close()

    record = Record(cluster.records, cluster.harmed)
    nemesis.faults["rank kills itself"] = sum(process.doomed for process in record.processes)
    judged = violations(record)
    if found:  # The job was cut short, so its processes had no chance to end.
        judged.pop("only the harmed die", None)
        waiting = judged.pop("no hang", [])
        if found["seen from outside"][0].startswith("waited"):
            found = {"no hang": waiting + found["seen from outside"]}
    # A rank that is killed once it has finalized fails the job, and every node must say the same.
    killed_late = any(p.final_code is not None and p.pid in cluster.harmed_pids for p in record.processes)
    if statuses != {0} and not (killed_late and len(statuses) == 1):
        found["true status"] = [f"the job succeeded, but its nodes exited with {statuses}"]
    if cluster.wrong_evictions:
        found["right evictions"] = cluster.wrong_evictions
    return Verdict(+nemesis.faults, Counter(record.summary()), found | judged)
