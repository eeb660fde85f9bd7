"""A node whose leave notice arrives is dropped from the quorum, so even the smallest job can lose any node."""

import itertools
import os
import signal

import pytest
from harness import Load
from recovering import checkpoints, finish, wait_for_checkpoint, wait_until_running_without

LOSSES = [(2, (0,)), (2, (1,)), *((3, pair) for pair in itertools.combinations(range(3), 2)),
          (4, (0, 1)), (4, (0, 3))]


@pytest.mark.parametrize("fault", ["kill_agents", "kill_nodes"])
@pytest.mark.parametrize("nodes, victims", LOSSES, ids=str)
def test_a_checkpoint_in_memory_outlives_local_nodes(job, nodes, victims, fault):
    job.start(*checkpoints(), ranks=2 * nodes, nodes=nodes)
    version = wait_for_checkpoint(job)
    getattr(job, fault)(*victims)
    assert wait_until_running_without(job, *victims)[0]["version"] >= version
    finish(job, 2 * nodes)
    assert job.status == 0


def test_one_local_node_of_sixteen_is_enough(job):
    load = Load(job)
    job.kill_nodes(*range(15))
    load.finish(lost=range(15))


@pytest.mark.parametrize("nodes, victims", [(2, (0,)), (3, (0, 1)), (4, (0, 2))], ids=str)
@pytest.mark.parametrize("process", ["agent", "launcher"])
def test_the_agent_or_its_supervisor_reports_the_death_of_the_other(job, new_network, nodes, victims, process):
    load = Load(job, new_network(nodes))
    for node in victims:
        job.kill_agents(node) if process == "agent" else job.launchers[node].kill()
    load.finish(lost=victims)


def test_a_leave_by_proxy_gets_through_after_a_short_cut(job, new_network):
    load = Load(job, new_network(2))
    load.network.isolate(0, seconds=3)
    job.kill_agents(0)
    load.finish(lost=[0])


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL], ids=lambda number: number.name)
def test_a_leave_gets_through_after_a_short_cut(job, new_network, number):
    load = Load(job, new_network(2))
    load.network.isolate(0, seconds=3)
    job.launchers[0].send_signal(number)
    load.finish(lost=[0])


# A scheduler signals every process, so the agent gets SIGTERM twice: directly, and from its supervisor.
def test_a_second_sigterm_does_not_cut_a_leave_short(job, new_network):
    load = Load(job, new_network(2))
    load.network.isolate(0, seconds=3)
    os.kill(job.agent_pid(0), signal.SIGTERM)
    job.wait_for_output("got SIGTERM, and has left the job")
    job.launchers[0].send_signal(signal.SIGTERM)
    load.finish(lost=[0])
