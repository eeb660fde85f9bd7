"""A firewall's "port unreachable" does not prove that an agent is gone."""

import time

import pytest
from harness import program


def start(job, network, flags=()):
    job.start_nodes(program("ticker"), ranks=2, nodes=2, network=network, flags=flags)
    job.wait_for_output("^running", count=2)


def test_a_leave_notice_is_repeated_through_rejections(job, new_network):
    network = new_network(2)
    start(job, network, ["--max-restarts", 1, "--pause-tolerance", "60s"])
    network.reject_datagrams(1)
    job.kill_agents(0)
    job.wait_until(lambda: network.packets_harmed() >= 30, "rejections")
    assert job.launchers[0].poll() is None
    network.heal()
    job.wait_for_output("^running", count=4)
    (job.folder / "stop").touch()
    assert job.wait_for_exit(job.launchers[1]) == 0


@pytest.mark.parametrize("passed", [1, 2, 3, 4, 5])
def test_a_node_that_knows_the_result_waits_through_rejections(job, new_network, passed):
    network = new_network(2)
    start(job, network, ["--pause-tolerance", "60s"])
    # Each connection takes two lines: the ranks' link, and the sentinel.
    job.wait_until(lambda: network.sockets(0, "state", "established").count("\n") >= 4, "the sentinel")
    network.reject_datagrams(1, after=passed)
    (job.folder / "stop").touch()
    time.sleep(1)
    network.heal()
    job.wait()
    assert [launcher.returncode for launcher in job.launchers] == [0, 0]


def finish_with_all_nodes(job):
    (job.folder / "stop").touch()
    assert job.wait() == 0
    assert job.events("eviction") == []


def test_forged_resets_do_not_evict_a_node_that_shares_its_address(job, new_network):
    network = new_network(1)
    job.plan(program("ticker"), ranks=3, nodes=1, network=network, flags=["--local-nodes", 3, "--pause-tolerance", "60s"])
    job.start_node(0)
    job.wait_for_output("^running", count=3)
    network.filter_input(0, "tcp dport 7471 reject with tcp reset", "udp dport 7471 reject", "udp sport 7471 reject")
    job.wait_until(lambda: job.events("suspicion"), "a suspicion")
    time.sleep(1)
    network.filter_input(0)
    finish_with_all_nodes(job)


def test_forged_resets_do_not_evict_a_node_before_its_first_connection(job, new_network):
    network = new_network(3)
    network.filter_input(2, "meta l4proto tcp reject with tcp reset")
    job.start_nodes(program("ticker"), ranks=3, nodes=3, network=network, flags=["--pause-tolerance", "60s"])
    job.wait_until(lambda: len(job.events("agent_start")) == 3, "the job to form")
    network.reject(2, resets=True)
    job.wait_until(lambda: job.events("suspicion"), "a suspicion")
    time.sleep(1)
    network.filter_input(2)
    network.heal()
    finish_with_all_nodes(job)


def test_sentinel_connections_do_not_use_up_a_machines_ports(job, new_network):
    network = new_network(1)
    job.plan(program("ticker"), ranks=1, nodes=1, network=network, flags=["--local-nodes", 32])
    job.start_node(0)
    job.wait_for_output("^running")
    job.wait_until(lambda: network.sockets(0, "state", "established").count(":7") >= 200, "the connections")
    finish_with_all_nodes(job)
    # Of about 140. A few may stay, whose ends closed at the very same time.
    assert network.sockets(0, "state", "time-wait").count(":") // 2 < 90
