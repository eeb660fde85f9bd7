"""Whole nodes die under load, and the rest go on. bench/node_loss.py measures how soon."""

import signal

import pytest
from harness import Load, processes


@pytest.mark.parametrize("node", [0, 9])
@pytest.mark.usefixtures("either_loss")
def test_all_programs_of_a_node_are_killed(job, node):
    load = Load(job)
    job.kill_nodes(node)
    load.finish(lost=[node])


@pytest.mark.parametrize("node", [0, 9])
def test_a_machine_that_loses_all_its_programs_is_not_taken_for_a_firewall(job, new_network, node):
    load = Load(job, new_network(16))
    job.kill_nodes(node)
    load.finish(lost=[node])
    assert {event["cause"] for event in job.events("eviction")} == {"its agent is gone"}


def test_an_agent_alone_is_killed_and_its_ranks_go_with_it(job, new_network):
    load = Load(job, new_network(16))
    processes.strike(job.launchers[4].pid, signal.SIGSTOP)  # Or the supervisor would kill the ranks itself.
    ranks = processes.children(job.agent_pid(4))
    job.kill_agents(4)
    job.wait_until(lambda: set(ranks).isdisjoint(job.pids()), "the ranks to go")
    job.launchers[4].kill()
    load.finish(lost=[4])


@pytest.mark.parametrize("node", [0, 9])
def test_a_node_falls_silent(job, new_network, node):
    load = Load(job, new_network(16))
    load.power_off(node)
    load.finish(lost=[node])
    assert {record["rank"] for record in job.records("error")} == set(load.ranks_without(node))


def test_a_tenth_of_the_nodes_fall_silent_and_go_in_two_views_at_most(job, new_network):
    load = Load(job, new_network(40), ranks_per_node=1)
    load.power_off(0, 1, 2, 3)
    load.finish(lost=[0, 1, 2, 3])
    assert len(set(load.evictions().values())) <= 2


@pytest.mark.usefixtures("either_loss")
def test_a_node_with_128_ranks_dies(job):
    load = Load(job, nodes=16, spares=14, ranks_per_node=128, arguments=[50])
    job.kill_nodes(0)
    load.finish(lost=[0])


@pytest.mark.usefixtures("either_loss")
def test_the_lowest_node_dies_again_and_again(job):
    load = Load(job)
    for node in range(14):
        job.kill_nodes(node)
        load.wait_until_running_without(*range(node + 1))
    load.finish(lost=range(14))


def test_nodes_that_are_told_to_leave_do_not_count_against_the_majority(job, new_network):
    load = Load(job, new_network(16))
    for node in range(12):
        job.launchers[node].send_signal(signal.SIGTERM)
    load.finish(lost=range(12))


@pytest.mark.parametrize("node", [0, 9])
def test_a_node_that_restarts_is_told_that_it_cannot_return(job, new_network, node):
    load = Load(job, new_network(16))
    job.kill_nodes(node)
    job.launchers[node].wait()
    second_launcher = job.start_node(node)
    assert job.wait_for_exit(second_launcher) != 0
    assert "already running" in second_launcher.errors.read_text()
    assert second_launcher.output.read_text() == ""
    load.finish(lost=[node])
