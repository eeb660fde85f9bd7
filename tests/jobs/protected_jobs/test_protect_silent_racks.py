"""Silent hosts are waited for while the job would have no checkpoint without them (promise 25), but not past a SIGTERM (24)."""

import re
import signal

import pytest
from harness import FENCED_STATUS, HANG_LIMIT, tool
from protecting import ORDINARY, check_files, finish, needs_images
from storing import ON_DEMAND, matching, thread_held

pytestmark = needs_images

NODES = 7
RACK = [1, 3, 5]  # Node 1 and both copies of its shard.
REST = [node for node in range(NODES) if node not in RACK]
WAIT = r"has waited \d+ s for node 1 .*, node 3 .*, node 5 .* to answer or to join again"


@pytest.fixture
def network(new_network):
    return new_network(NODES)


def start_host(job, node, folder, *flags):
    """A % in the folder's name gives each host its own."""
    return job.start_node(node, flags=[*(["--checkpoint-dir", folder.replace("%", str(node))] if folder else []), *flags])


def start(job, network, folder=None, *flags):
    job.launchers.clear()
    job.plan(ORDINARY, "files", ranks=NODES, nodes=NODES, network=network, flags=[*ON_DEMAND, *flags])
    for node in range(NODES):
        start_host(job, node, folder)


def confirmed(job, state):
    return [event["version"] for event in job.events("checkpoint") if event["state"] == state]


def evicted(job):
    return {event["subject"] for event in job.events("eviction")}


def begin_command(job, network, word):
    job.wait_until(lambda: len(job.events("agent_start")) >= NODES, "the job to form")
    job.launch(*network.enter(0), tool("tocsin"), word, "--hosts", job.hosts[0], "--key-file", "key",
               *(["--timeout", f"{HANG_LIMIT}s"] if word == "checkpoint" else []))
    return job.launchers.pop()


def checkpoint(job, network):
    assert job.wait_for_exit(begin_command(job, network, "checkpoint")) == 0


def cut_off_before_the_flush(job, network, *sides, version=1):
    if version == 1:
        job.wait_until(lambda: len(list(job.folder.glob("saved*/.tocsin-start.*/node-*"))) == NODES, "the record of the start")
    with thread_held(job.agent_pid(RACK[0]), "checkpoint-disk"), thread_held(job.agent_pid(RACK[1]), "checkpoint-disk"), \
            thread_held(job.agent_pid(RACK[2]), "checkpoint-disk"):
        command = begin_command(job, network, "checkpoint")
        job.wait_until(lambda: version in confirmed(job, "saved"), "the confirmation")
        # A node begins to write only once it knows that the version is committed.
        job.wait_until(lambda: len(matching(job.folder, f"saved*/version-{version}.*/part-*")) == len(REST), "the other nodes' parts")
        network.partition(*sides)
    command.kill()
    command.wait()


def expect_resume_from_first_checkpoint(job, network, folder):
    network.heal()
    start(job, network, folder)
    job.wait_for_output("resuming from checkpoint 1 ")
    check_files(job, NODES, finish(job, NODES))


@pytest.mark.parametrize("folder", [None, "saved.%"])
def test_a_rack_that_is_cut_off_with_the_checkpoint_is_waited_for_and_nothing_is_lost(job, network, folder):
    start(job, network, folder)
    checkpoint(job, network)
    network.partition(RACK, REST)
    job.wait_for_output(WAIT)
    assert any("to answer or to join again" in event["cause"] for event in job.events("wait"))
    job.wait_for_exit(status := begin_command(job, network, "status"))
    assert "to answer or to join again" in status.output.read_text()
    network.heal()
    checkpoint(job, network)
    check_files(job, NODES, finish(job, NODES))
    assert not evicted(job) and not job.events("rollback")
    assert len(re.findall(WAIT, job.stderr)) == 1


def test_a_rack_is_not_waited_for_if_a_shared_folder_has_a_checkpoint(job, network):
    start(job, network, "saved", "--outage-timeout", "1h")
    checkpoint(job, network)
    network.partition(RACK, REST)
    job.wait_until(lambda: job.events("rollback"), "a rollback")
    assert evicted(job) == set(RACK) and not re.search(WAIT, job.stderr)
    network.heal()
    check_files(job, NODES, finish(job, NODES))


def test_a_dead_host_is_evicted_while_two_silent_ones_are_waited_for(job, network):
    start(job, network, None, "--outage-timeout", "1h")
    checkpoint(job, network)
    network.partition([3, 5], [1, *REST])
    job.kill_nodes(1)
    job.wait_for_output(r"for node 3 .*, node 5 .* to answer or to join again")
    assert evicted(job) == {1}
    network.heal()
    job.wait_until(lambda: job.events("rollback"), "a rollback")
    check_files(job, NODES, finish(job, NODES))
    assert evicted(job) == {1} and job.events("rollback")[0]["version"] == 1


@pytest.mark.parametrize("returning", [RACK, RACK[:1]], ids=["all", "enough"])
def test_hosts_that_restart_and_join_bring_the_checkpoint_back_on_their_disks(job, network, returning):
    start(job, network, "saved.%", "--outage-timeout", "1h")
    checkpoint(job, network)
    network.isolate(*RACK)
    job.kill_nodes(*RACK)
    job.wait_for_output(WAIT)
    network.heal()
    for node in returning:
        start_host(job, node, "saved.%", "--join")
    job.wait_until(lambda: job.events("rollback"), "a rollback")
    assert job.events("rollback")[0]["version"] == 1
    check_files(job, NODES, finish(job, NODES))


def test_so_does_a_host_that_was_evicted_before_the_wait(job, network):
    start(job, network, "saved.%", "--outage-timeout", "1h")
    checkpoint(job, network)
    network.isolate(3, 5)
    job.kill_nodes(*RACK)
    job.wait_for_output("to answer or to join again")
    assert evicted(job) == {1}
    start_host(job, 1, "saved.%", "--join")
    job.wait_until(lambda: job.events("rollback"), "a rollback")
    assert job.events("rollback")[0]["version"] == 1
    check_files(job, NODES, finish(job, NODES))


def lose_rack_with_second_checkpoint(job, network, folder):
    start(job, network, folder, "--outage-timeout", "1h")
    checkpoint(job, network)
    cut_off_before_the_flush(job, network, *([node] for node in RACK), REST, version=2)
    job.kill_nodes(*RACK)
    for node in RACK:  # Their disks were released just before. The power cut takes what they wrote in that moment.
        for part in matching(job.folder, f"saved*/version-2.*/part-{node}*"):
            part.unlink()


def expect_rollback_to_first_checkpoint(job):
    job.wait_until(lambda: confirmed(job, "restored"), "the rollback to end")
    assert confirmed(job, "restored")[0] == 1
    check_files(job, NODES, finish(job, NODES))


@pytest.mark.parametrize("returning", [RACK, RACK[:1]], ids=["all", "enough"])
def test_hosts_that_restart_and_join_bring_an_older_checkpoint_back(job, network, returning):
    lose_rack_with_second_checkpoint(job, network, "saved.%")
    job.wait_for_output(WAIT)
    network.heal()
    for node in returning:
        start_host(job, node, "saved.%", "--join")
    expect_rollback_to_first_checkpoint(job)


def test_a_host_may_join_while_a_rollback_searches_a_shared_folder(job, network):
    lose_rack_with_second_checkpoint(job, network, "saved")
    with thread_held(job.agent_pid(REST[0]), "checkpoint-disk"):
        job.wait_until(lambda: evicted(job) == set(RACK), "the evictions")
        network.heal()
        start_host(job, RACK[0], "saved", "--join")
        job.wait_until(lambda: job.events("admission"), "the admission")
    expect_rollback_to_first_checkpoint(job)


def test_at_the_outage_timeout_both_sides_write_their_parts(job, network):
    folder = "saved.%"
    start(job, network, folder, "--outage-timeout", "8s")
    cut_off_before_the_flush(job, network, RACK, REST)
    job.wait()
    assert [launcher.returncode for launcher in job.launchers] == [FENCED_STATUS if node in RACK else 1 for node in range(NODES)]
    assert "checkpoint 1 is lost" in job.stderr and not confirmed(job, "on_disk")
    assert {event["node"] for event in job.events("checkpoint") if event["state"] == "salvaged"} == set(range(NODES))
    expect_resume_from_first_checkpoint(job, network, folder)


@pytest.mark.parametrize("sides", [[RACK, REST], [RACK, REST[:2], REST[2:]]], ids=["waiting for a rack", "no majority"])
def test_sigterm_ends_a_wait_and_each_host_writes_its_part(job, network, sides):
    start(job, network, "saved", "--outage-timeout", "1h")
    cut_off_before_the_flush(job, network, *sides)
    job.wait_until(lambda: job.events("suspicion"), "the cut to be noticed")
    for launcher in job.launchers:
        launcher.send_signal(signal.SIGTERM)
    job.wait()
    assert {launcher.returncode for launcher in job.launchers} <= {FENCED_STATUS, 128 + signal.SIGTERM}
    assert {event["node"] for event in job.events("checkpoint") if event["state"] == "salvaged"} == set(range(NODES))
    expect_resume_from_first_checkpoint(job, network, "saved")
