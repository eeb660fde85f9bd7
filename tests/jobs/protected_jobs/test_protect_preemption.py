"""Many hosts of a protected job get notice together, or fail together."""

import os
import re
import shutil
import signal
import time
from collections import Counter
from itertools import pairwise

import pytest
from harness import processes
from harness.disks import LoopDisk, memory_disk
from joining import await_newcomer
from protecting import ORDINARY, check_files, finish, generation, kill_nodes, needs_images, pid_of, tocsin

pytestmark = needs_images

ON_DEMAND = ["--protect", "--checkpoint-every", "1h"]
ON_DISK = ["--checkpoint-dir", "saved"]
SAVED, DRAINED = 85, 128 + signal.SIGTERM


def give_notice(job, nodes, *other_signals):
    """No turn is given without every node's vote, so pausing the agents makes the signals simultaneous."""
    job.wait_until(lambda: len(job.events("agent_start")) == len(job.launchers), "every agent's first event")
    agents = [event["pid"] for event in job.events("agent_start") if event["node"] in nodes]
    for number in (signal.SIGSTOP, signal.SIGTERM, *other_signals, signal.SIGCONT):
        processes.send(agents, number)


def await_steps(job):
    job.wait_for_output("^step", count=len(job.records("step")) + 10)


def statuses_of(job, nodes):
    return {job.wait_for_exit(job.launchers[node]) for node in nodes}


def states(job, state):
    return [event for event in job.events("checkpoint") if event["state"] == state]


def finish_with_no_step_twice(job, ranks):
    job.launchers.sort(key=lambda launcher: launcher.returncode is not None)  # The first one's status counts.
    steps = finish(job, ranks)
    assert sorted(record["number"] for record in job.records("step")) == list(range(steps))


def start_on_own_disks(job, disks):
    job.plan(ORDINARY, "counts_aloud", ranks=8, nodes=len(disks), flags=[*ON_DEMAND, "--run-id", "one"])
    for node, disk in enumerate(disks):
        job.start_node(node, flags=["--checkpoint-dir", f"saved{disk}"])
    await_steps(job)


def check_resume(new_job, job, disks):
    """The other disks have gone with their hosts. The run goes on from those, with no step lost."""
    steps = len(job.records("step"))
    for lost in set(range(8)) - set(disks):
        shutil.rmtree(job.folder / f"saved{lost}")
    again = new_job()
    again.folder = job.folder
    (job.folder / "events.jsonl").unlink()
    start_on_own_disks(again, disks)
    finish(again, 8)
    assert again.records("step")[0]["number"] == steps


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
        job.wait_until(lambda: states(job, "on_disk"), "the checkpoint to reach the disk")
    finish_with_no_step_twice(job, nodes)
    assert {(event["attempt"], event["version"]) for event in job.events("rollback")} == {(1, 1)}


@pytest.mark.parametrize("leaving", [range(2), range(3, 7), range(2, 8)], ids=["a quarter", "a half", "three quarters"])
def test_hosts_hand_their_shards_over_before_any_of_them_leaves(job, leaving):
    job.start_nodes(ORDINARY, "holds_much", ranks=8, nodes=8, flags=ON_DEMAND)
    await_steps(job)
    give_notice(job, leaving)
    assert statuses_of(job, leaving) == {DRAINED}
    await_steps(job)
    finish_with_no_step_twice(job, 8)
    first = states(job, "handed_over")[0]
    assert f"the {8 - len(leaving)} nodes that stay" in first["cause"]
    assert first["time_ns"] < min(event["time_ns"] for event in job.events("eviction"))
    assert generation(job) == 1


def test_hosts_whose_notice_comes_late_leave_with_the_first(job):
    """A stopped rank holds the first host's checkpoint back until the others have been signalled."""
    job.start_nodes(ORDINARY, "counts_aloud", ranks=6, nodes=6, flags=[*ON_DEMAND, "--stall-timeout", "never"])
    await_steps(job)
    rank = pid_of(job, 0)
    processes.send([rank], signal.SIGSTOP)
    job.wait_until(lambda: all(processes.state(thread) in ("t", "T") for thread in os.listdir(f"/proc/{rank}/task")), "the rank to stop")
    give_notice(job, [5])
    job.wait_until(lambda: job.events("parking_failed"), "a try at the checkpoint")
    give_notice(job, [3, 4])
    processes.send([rank], signal.SIGCONT)
    assert statuses_of(job, [3, 4, 5]) == {DRAINED}
    await_steps(job)
    finish_with_no_step_twice(job, 6)
    assert "the 3 nodes that stay" in states(job, "handed_over")[0]["cause"] and generation(job) == 1


@pytest.mark.parametrize("has_flushed", [True, False], ids=["after a flush", "before the first"])
def test_most_hosts_with_disks_of_their_own_are_drained_and_the_rest_can_resume(job, new_job, has_flushed):
    start_on_own_disks(job, range(8))
    assert not has_flushed or "is on disk" in tocsin(job, "checkpoint").stdout
    give_notice(job, range(3, 8))
    assert statuses_of(job, range(3, 8)) == {DRAINED}
    await_steps(job)
    assert tocsin(job, "checkpoint", "--stop").returncode == 0 and job.wait() == SAVED
    check_resume(new_job, job, range(3))


def test_a_stop_is_saved_on_the_disks_of_the_hosts_without_notice(job, new_job):
    start_on_own_disks(job, range(8))
    give_notice(job, range(3, 8), signal.SIGPWR)  # As the launcher passes its own SIGTERM on.
    assert job.wait() == SAVED and not job.events("rollback")
    check_resume(new_job, job, range(3))


def test_signals_that_reach_every_host_in_the_end_save_and_stop_the_job(job, new_job):
    start_on_own_disks(job, range(8))
    assert "is on disk" in tocsin(job, "checkpoint").stdout
    give_notice(job, range(5))
    job.wait_until(lambda: len(states(job, "saved")) == 2, "the checkpoint for their departure")
    give_notice(job, range(5, 8))
    job.wait()
    assert statuses_of(job, range(5, 8)) == {SAVED} and statuses_of(job, range(5)) <= {SAVED, DRAINED}
    check_resume(new_job, job, range(8))


def test_notice_to_most_hosts_stops_a_job_with_a_shared_folder(job):
    job.start_nodes(ORDINARY, "counts_aloud", ranks=4, nodes=4, flags=[*ON_DEMAND, *ON_DISK])
    await_steps(job)
    give_notice(job, range(1, 4))
    assert statuses_of(job, range(4)) == {SAVED} and "because it got SIGTERM" in job.stderr


def test_they_are_drained_instead_if_that_folder_is_full(job, tmp_path):
    (tmp_path / "disk").mkdir()
    with memory_disk(tmp_path / "disk", "size=64m,mode=700") as disk:
        (disk / "ballast").write_bytes(bytes((64 << 20) - (256 << 10)))
        job.start_nodes(ORDINARY, "counts_aloud", ranks=4, nodes=4, flags=[*ON_DEMAND, "--checkpoint-dir", disk / "saved"])
        await_steps(job)
        give_notice(job, range(1, 4))
        assert statuses_of(job, range(1, 4)) == {DRAINED}
        await_steps(job)
        finish_with_no_step_twice(job, 4)


@pytest.mark.parametrize("has_flushed", [True, False], ids=["after a flush", "before the first"])
def test_a_drain_does_not_wait_for_a_shared_folder(job, tmp_path, has_flushed):
    with LoopDisk(tmp_path / "loop") as disk:
        if not disk.is_mounted:
            pytest.skip("a loop mount needs root")
        job.start_nodes(ORDINARY, "counts_aloud", ranks=4, nodes=4, flags=[*ON_DEMAND, "--checkpoint-dir", disk.path / "saved"])
        await_steps(job)
        assert not has_flushed or "is on disk" in tocsin(job, "checkpoint").stdout
        disk.freeze()
        give_notice(job, [3])
        job.wait_until(lambda: job.events("rollback"), "the rollback")
        await_steps(job)
        assert states(job, "handed_over") and "without waiting any longer for the disk" not in job.stderr
        disk.thaw()
        assert statuses_of(job, [3]) == {DRAINED}
        finish_with_no_step_twice(job, 4)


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


@pytest.mark.usefixtures("as_lone_user")
@pytest.mark.parametrize("folder, status", [([], 128 + signal.SIGTERM), (["--checkpoint-dir", "saved"], 85)], ids=["no folder", "folder"])
def test_a_host_whose_ranks_fit_nowhere_ends_at_the_outage_timeout(job, folder, status):
    job.plan(ORDINARY, "counts_aloud", ranks=36, nodes=3, flags=[*ON_DEMAND, "--outage-timeout", "5s", *folder])
    for node in range(3):
        job.start_node(node, prefix=["prlimit", "--nofile=256"])
    job.wait_for_output("^step", count=10)
    give_notice(job, [1])
    assert job.wait_for_exit(job.launchers[1]) == status and "stays in the job" in job.stderr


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


@pytest.mark.usefixtures("as_lone_user")
def test_a_host_whose_notice_was_refused_leaves_once_another_has_joined(job):
    job.plan(ORDINARY, "counts_aloud", ranks=36, nodes=4, flags=[*ON_DEMAND, "--spare-nodes", 1, "--outage-timeout", "1h"])
    for node in range(4):
        job.start_node(node, prefix=["prlimit", "--nofile=256"])
    await_steps(job)
    job.kill_nodes(3)
    job.wait_until(lambda: job.events("eviction"), "the spare's eviction")
    give_notice(job, [1])
    job.wait_for_output("node 1 .* stays in the job")
    job.start_node(3, flags=["--join"], prefix=["prlimit", "--nofile=256"])
    assert job.wait_for_exit(job.launchers[1]) == DRAINED
    await_steps(job)
    finish_with_no_step_twice(job, 36)


def test_a_crowded_host_keeps_its_notice_when_its_other_demand_is_withdrawn(job):
    """A stopped rank holds up the checkpoint for which the host has asked, in order to relieve it."""
    job.start_nodes(ORDINARY, "counts_aloud", ranks=4, nodes=4, flags=[*ON_DEMAND, "--stall-timeout", "never"])
    await_steps(job)
    kill_nodes(job, 3)
    await_steps(job)
    crowded = next(event["node"] for event in reversed(job.events("start")) if event["rank"] == 3)
    other = (crowded + 1) % 3
    rank = pid_of(job, (crowded + 2) % 3)
    processes.send([rank], signal.SIGSTOP)
    job.start_node(3, flags=["--join"])
    job.wait_until(lambda: job.events("parking_failed"), "a try at the checkpoint")
    # The agent reads the other host's notice and its own signal in one turn of its loop.
    agent = job.agent_pid(crowded)
    processes.send([agent], signal.SIGSTOP)
    processes.send([job.agent_pid(other), agent], signal.SIGTERM)
    time.sleep(0.2)
    processes.send([agent, rank], signal.SIGCONT)
    assert statuses_of(job, [crowded, other]) == {DRAINED}
    job.launchers.sort(key=lambda launcher: launcher.returncode is not None)
    finish(job, 4)


def test_a_stop_is_saved_though_a_spare_that_has_just_joined_has_notice(job):
    job.plan(ORDINARY, "counts_aloud", ranks=8, nodes=5, flags=[*ON_DEMAND, "--spare-nodes", 1, "--outage-timeout", "1h"])
    for node in range(5):
        job.start_node(node, flags=["--checkpoint-dir", f"saved{node}"])
    await_steps(job)
    job.kill_nodes(4)
    job.wait_until(lambda: job.events("eviction"), "the spare's eviction")
    spare = await_newcomer(job, lambda: job.start_node(4, flags=["--checkpoint-dir", "saved4", "--join"]))
    assert "is on disk" in tocsin(job, "checkpoint").stdout
    give_notice(job, [2, 3, spare], signal.SIGPWR)
    assert job.wait() == SAVED and states(job, "handed_over") and not job.events("rollback")
