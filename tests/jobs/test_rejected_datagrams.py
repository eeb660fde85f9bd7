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
