"""Nodes that change files at the same time, and are killed in the midst of it."""

import random

import operations
import pytest
from nodes import JOURNAL, Cluster, tree, wait_until

# What each rank's wrapper may do to the same files at once.
SHARED_WORK = [
    "echo line >> log",
    ": > out; echo $$ >> out",
    "echo $$ 1<> out",
    "mkdir -p results/deep; echo $$ > results/deep/last",
    "rm -f out; echo $$ >> out",
    "echo $$ > new.$$; mv new.$$ latest",
    "touch log; chmod 600 log",
    "mv log log.old; echo $$ >> log",
    "echo $$ 1<> out; mv out latest; echo $$ 1<> latest; mv latest out",
    "mkdir -p draft; echo $$ >> draft/part; rm -rf final; mv draft final",
    "ln -f log twin; echo $$ >> twin; rm -f log; mv twin log",
]
ROUNDS = 40

pytestmark = [pytest.mark.search, pytest.mark.cores(4)]


def await_records(folder, size, work=""):
    # To open a file that exists takes no undo record, so such work shows only in the logs of the writes' hashes.
    logs = "*/writes*" if work in ("echo line >> log", "echo $$ 1<> out") else "*/log.*"
    wait_until(lambda: sum(log.stat().st_size for log in (folder / JOURNAL).glob(logs)) > size)


@pytest.mark.parametrize("work", SHARED_WORK)
def test_nodes_that_do_the_same_to_one_file(new_cluster, folder, work):
    for name in "log", "out", "latest":
        (folder / name).write_text(f"the old {name}\n")
    before = tree(folder, times=True)
    cluster = new_cluster(3)
    for _ in range(ROUNDS):
        for node in cluster.nodes * 2:
            node.start("/bin/sh", "-c", f"exec 2> /dev/null; while :; do {work}; done")
        await_records(folder, 50_000, work)
        cluster.roll_back(0)
        assert tree(folder, times=True) == before


def test_random_operations_that_are_killed_anywhere(new_cluster, folder):
    cluster = new_cluster(2)
    for index in range(4):
        (folder / str(index)).mkdir()
        operations.populate(folder / str(index))
    before = tree(folder, times=True)
    for seed in range(ROUNDS):
        dice = random.Random(seed)
        for index, node in enumerate(cluster.nodes * 2):
            steps = [operations.draw(dice) for _ in range(100)]
            node.worker().send(f"{operations.SETUP}\nos.chdir('{index}')\nwhile True:\n for step in {steps!r}:\n"
                               "  try: exec(step)\n  except (OSError, ValueError): pass")
        await_records(folder, dice.randrange(1_000_000))
        cluster.roll_back(0)
        assert tree(folder, times=True) == before, f"seed {seed}"


@pytest.mark.parametrize("work", SHARED_WORK)
@pytest.mark.parametrize("lost", ["one node", "the job"])
def test_nodes_that_are_lost_anywhere_are_not_somebody_else(new_node, folder, work, lost):
    for name in "log", "out", "latest":
        (folder / name).write_text(f"the old {name}\n")
    before = tree(folder, times=True)
    for job in range(1, ROUNDS // 2, 2):
        cluster = Cluster(new_node(folder, host, job=job, durable=lost == "the job") for host in range(3))
        for node in cluster.nodes * 2:
            node.start("/bin/sh", "-c", f"exec 2> /dev/null; while :; do {work}; done")
        await_records(folder, 20_000, work)
        for node in cluster.nodes[2 if lost == "one node" else 0:]:
            node.kill()
            cluster.evict(node, may_wake=False)
        if lost == "the job":
            cluster = Cluster([new_node(folder, 0, job=job + 1, durable=True)])
        cluster.roll_back(0)
        assert tree(folder, times=True) == before
        cluster.end_run()
        for node in cluster.nodes:
            node.close()
