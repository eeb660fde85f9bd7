"""No successor starts while the node that it replaces can hold a lease, and an evicted node gets no new one."""

import re
import time

import pytest
from harness import FENCED_STATUS, SANITIZED, processes, program

# Each attempt of a rank appends its number to the same file, so the numbers must never go down.
WRITER = 'until [ -e stop ]; do echo $TOCSIN_ATTEMPT >>lines.$TOCSIN_RANK; sleep 0.05; done & "$0"; wait'


def start(job, network, nodes, *flags):
    job.start_nodes("sh", "-c", WRITER, program("ticker"), ranks=nodes, nodes=nodes, network=network, flags=["--max-restarts", 3, *flags])
    job.wait_for_output("^running", count=nodes)


def attempts(job, rank):
    return [int(word) for word in processes.text_of(job.folder / f"lines.{rank}").split()]


def wait_for_successors(job, ranks):
    job.wait_until(lambda: all(sum(map(bool, attempts(job, rank))) >= 20 for rank in ranks), "the successors to write")


def finish_with_ordered_lines(job, network, evicted):
    wait_for_successors(job, evicted)
    network.heal()
    assert [job.wait_for_exit(job.launchers[node]) for node in evicted] == [FENCED_STATUS] * len(evicted)
    (job.folder / "stop").touch()
    assert job.wait() == 0
    assert {event["subject"] for event in job.events("eviction")} == set(evicted)
    assert [rank for rank in evicted if attempts(job, rank) != sorted(attempts(job, rank))] == []


def test_a_large_minority_does_not_renew_its_own_leases(job, new_network):
    network = new_network(17)
    start(job, network, 17)
    network.partition(range(9), range(9, 17))
    finish_with_ordered_lines(job, network, range(9, 17))


def test_a_node_that_hears_late_of_its_eviction_for_a_bad_port(job, new_network):
    network = new_network(3)
    start(job, network, 3, "--pause-tolerance", "1s")
    network.delay(200, only=f"to {network.addresses[2]}")
    network.drop_matching("ip protocol tcp", node=2)
    finish_with_ordered_lines(job, network, [2])


def test_a_node_that_is_cut_off_under_a_short_pause_tolerance(job, new_network):
    network = new_network(3)
    start(job, network, 3, "--pause-tolerance", "200ms")
    network.isolate(2)
    finish_with_ordered_lines(job, network, [2])


def test_nodes_that_wake_together_after_the_job_has_ended(job, new_network):
    network, suspended = new_network(17), range(9, 17)
    start(job, network, 17)
    job.freeze_nodes(*suspended)
    network.partition(range(9), suspended)
    wait_for_successors(job, suspended)
    (job.folder / "stop").touch()
    assert [job.wait_for_exit(job.launchers[node]) for node in range(9)] == [0] * 9

    (job.folder / "stop").unlink()
    finished = [attempts(job, rank) for rank in suspended]
    job.thaw_nodes(*suspended)
    time.sleep(2)
    assert [attempts(job, rank) for rank in suspended] == finished


def test_a_node_that_was_frozen_as_the_job_formed_gets_no_first_lease(job):
    job.plan("sh", "-c", "echo $TOCSIN_ATTEMPT >result.$TOCSIN_RANK", ranks=3, nodes=3, flags=["--max-restarts", 1, "--stall-timeout", "3s"])
    first, late = job.start_node(0), job.start_node(2)
    job.wait_until(lambda: re.search(r"still waiting for \S+ \(node 1\)$", first.errors.read_text(), re.MULTILINE), "node 2 to arrive")
    job.freeze_nodes(2)
    assert [job.wait_for_exit(launcher) for launcher in (job.start_node(1), first)] == [0, 0]
    assert (job.folder / "result.2").read_text() == "1\n"

    job.thaw_nodes(2)
    job.wait_until(lambda: len(job.events("agent_start")) == 3 or late.poll() is not None, "node 2 to start")
    time.sleep(2)
    assert (job.folder / "result.2").read_text() == "1\n"


@pytest.mark.parametrize("nodes", [3, 13])
@pytest.mark.parametrize("flags", [
    pytest.param([], id="plain"),
    pytest.param(["--protect"], id="protected", marks=pytest.mark.skipif(SANITIZED, reason="a process under a sanitizer cannot be saved"))])
def test_nodes_that_have_waited_for_the_job_to_form_get_their_leases(job, nodes, flags):
    job.plan(program("ticker"), ranks=nodes, nodes=nodes, flags=flags)
    for node in range(nodes - 1):
        job.start_node(node)
    time.sleep(4)  # The first lease lasts a little over 3 s.
    job.start_node(nodes - 1)
    job.wait_for_output("^running", count=nodes)
    (job.folder / "stop").touch()
    assert job.wait() == 0
    assert job.stdout == "running\n" * nodes and job.events("eviction") == []
