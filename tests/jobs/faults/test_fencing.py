"""Death is final: an evicted node that comes back learns of its eviction, and its messages are ignored."""

import signal
import time

import pytest
from harness import Load, program

VICTIM = 5
HELD_RANK = 2 * VICTIM


def load_with_a_held_rank(job, network):
    load = Load(job, network, arguments=[5, HELD_RANK])
    (job.folder / "hold").touch()
    job.wait_for_output("^holding")
    return load


def test_a_node_that_was_cut_off_for_ten_seconds(job, new_network):
    load = load_with_a_held_rank(job, new_network(16))
    load.network.isolate(VICTIM)
    heal_at = time.monotonic() + 10
    # What the held rank sends now is queued in its kernel and its agent, and goes out when the network heals.
    (job.folder / "betray").touch()
    job.wait_for_output("^betraying")
    load.wait_until_running_without(VICTIM)
    load.run_for(max(0, heal_at - time.monotonic()))
    load.network.heal()
    load.expect_fenced(VICTIM)
    assert "evicted" in job.launchers[VICTIM].errors.read_text()
    load.finish(lost=[VICTIM])


def test_a_node_that_was_frozen_for_forty_seconds(job, new_network):
    load = load_with_a_held_rank(job, new_network(16))
    job.freeze_nodes(VICTIM)
    thaw_at = time.monotonic() + 40
    (job.folder / "betray").touch()
    load.wait_until_running_without(VICTIM)
    load.run_for(max(0, thaw_at - time.monotonic()))
    job.thaw_nodes(VICTIM)
    load.expect_fenced(VICTIM)
    assert "evicted" in job.launchers[VICTIM].errors.read_text()
    load.finish(lost=[VICTIM])


def test_a_local_node_that_never_thaws_does_not_keep_the_job_from_ending(job):
    load = Load(job)
    job.freeze_nodes(0)
    load.finish(lost=[0])


def test_ranks_that_stay_stopped_are_killed(job):
    job.start(program("load"), ranks=32, nodes=16, flags=["--stall-timeout", "5s"])
    job.wait_for_output("^running", count=32)
    job.kill_rank(7, signal.SIGSTOP)
    job.wait_for_output("^running .* size=31 ", count=31)
    (job.folder / "stop").touch()
    assert job.wait() == 0


@pytest.mark.parametrize("victim", [0, 9])
@pytest.mark.parametrize("fault", ["deaf", "mute"])
def test_a_node_with_a_one_way_network_goes_alone(job, new_network, fault, victim):
    load = Load(job, new_network(16))
    ends = (load.others(victim), [victim])
    load.network.drop(*(ends if fault == "deaf" else reversed(ends)))
    load.wait_until_running_without(victim)
    load.run_for(5)
    load.network.heal()
    load.expect_fenced(victim)
    load.finish(lost=[victim])


@pytest.mark.parametrize("victim", [0, 9])
def test_a_node_that_loses_most_packets_takes_nobody_with_it(job, new_network, victim):
    load = Load(job, new_network(16))
    load.network.lose(80, node=victim)
    load.run_for(25)
    load.network.heal()
    load.wait_for_progress()
    assert load.evicted() in ([], [victim])
    load.finish(lost=load.evicted())
