"""Many hosts of a protected job get notice together, or fail together."""

import re
import signal
from collections import Counter
from itertools import pairwise

import pytest
from harness import processes
from protecting import ORDINARY, check_files, finish, generation, kill_nodes, needs_images, tocsin

pytestmark = needs_images

ON_DEMAND = ["--protect", "--checkpoint-every", "1h"]
ON_DISK = ["--checkpoint-dir", "saved"]


def give_notice(job, nodes):
    """No turn is given without every node's vote, so pausing the agents makes the signals simultaneous."""
    job.wait_until(lambda: len(job.events("agent_start")) == len(job.launchers), "every agent's first event")
    agents = [event["pid"] for event in job.events("agent_start") if event["node"] in nodes]
    for number in (signal.SIGSTOP, signal.SIGTERM, signal.SIGCONT):
        processes.send(agents, number)


@pytest.mark.parametrize("scenario, nodes, leaving, storage", [
    ("counts_aloud", 8, range(7), []),
    ("holds_much", 8, [1, 2, 3, 6], []),
    ("counts_aloud", 12, [0, 3, 4, 8, 11], ON_DISK),
], ids=["all but one", "parity", "disk"])
def test_hosts_that_get_notice_together_share_a_checkpoint_and_a_rollback(job, scenario, nodes, leaving, storage):
    job.start_nodes(ORDINARY, scenario, ranks=nodes, nodes=nodes, flags=[*ON_DEMAND, *storage])
    job.wait_for_output("^step", count=10)
    give_notice(job, leaving)
    assert {job.wait_for_exit(job.launchers[node]) for node in leaving} == {128 + signal.SIGTERM}
    job.wait_for_output("^step", count=len(job.records("step")) + 10)
    if storage:
        job.wait_until(lambda: any(event["state"] == "on_disk" and event["version"] > 1 for event in job.events("checkpoint")), "the others' checkpoint")
    job.launchers.sort(key=lambda launcher: launcher.returncode is not None)  # The first one's status counts.
    steps = finish(job, nodes)
    assert sorted(record["number"] for record in job.records("step")) == list(range(steps))
    assert {(event["attempt"], event["version"]) for event in job.events("rollback")} == {(1, 1)}


@pytest.mark.parametrize("victim", [4, 6], ids=["one of them", "another"])
def test_a_host_may_be_killed_while_they_leave(job, victim):
    """If the kill lands only when the ranks are running again, they go back to the same checkpoint once more."""
    job.start_nodes(ORDINARY, "holds_much", ranks=8, nodes=8, flags=ON_DEMAND)
    job.wait_for_output("^step", count=10)
    give_notice(job, [1, 2, 3, 4])
    job.wait_until(lambda: job.events("eviction"), "the first of them to leave")
    job.kill_nodes(victim)
    job.wait_until(lambda: {event["subject"] for event in job.events("eviction")} == {1, 2, 3, 4, victim}, "the rest to leave")
    steps = finish(job, 8)
    numbers = [record["number"] for record in job.records("step")]
    restores = [event["version"] for event in job.events("checkpoint") if event["state"] == "restored"]
    jumps = [later - earlier for earlier, later in pairwise([-1, *numbers, steps]) if later != earlier + 1]
    assert restores in ([1], [1, 1])
    assert len(jumps) < len(restores) and all(jump <= 0 for jump in jumps)


@pytest.mark.usefixtures("as_lone_user")
def test_if_not_all_of_them_can_leave_then_as_many_as_can_do(job):
    """The limit on descriptors will do for 12 ranks but not for 24, so only the one spare can take any."""
    job.plan(ORDINARY, "counts_aloud", ranks=36, nodes=4, flags=[*ON_DEMAND, "--spare-nodes", 1])
    for node in range(4):
        job.start_node(node, prefix=["prlimit", "--nofile=256"])
    job.wait_for_output("^step", count=10)
    give_notice(job, [1, 2])
    job.wait_for_output("node [12] .* stays in the job")
    leaver = 2 if re.search("node 1 .* stays in the job", job.stderr) else 1
    assert job.wait_for_exit(job.launchers[leaver]) == 128 + signal.SIGTERM
    job.wait_for_output("^step", count=len(job.records("step")) + 10)
    steps = finish(job, 36)
    assert sorted(record["number"] for record in job.records("step")) == list(range(steps))


def test_the_nodes_of_a_lost_machine_go_to_different_machines(job):
    job.start_nodes(ORDINARY, "files", ranks=12, nodes=4, flags=[*ON_DEMAND, "--local-nodes", 3])
    job.wait_for_output("^running", count=12)
    assert tocsin(job, "checkpoint").returncode == 0
    job.launchers[3].kill()

    def ranks_by_machine():
        newest = str(generation(job))
        hosts = {event["rank"]: event["node"] for event in job.events("start") if event["process"].split(".")[1] == newest}
        return len(hosts) == 12 and max(hosts.values()) < 9 and Counter(node // 3 for node in hosts.values())

    assert job.wait_until(ranks_by_machine, "the ranks to have moved") == {0: 4, 1: 4, 2: 4}
    check_files(job, 12, finish(job, 12))


def test_fourteen_hosts_that_fail_together_cost_a_return_to_the_disks_version(job):
    job.start(ORDINARY, "files", ranks=30, nodes=30, flags=[*ON_DEMAND, *ON_DISK])
    job.wait_for_output("^running", count=30)
    assert "Checkpoint 1 is on disk" in tocsin(job, "checkpoint").stdout
    assert kill_nodes(job, *range(0, 28, 2))["version"] == 1
    check_files(job, 30, finish(job, 30))
