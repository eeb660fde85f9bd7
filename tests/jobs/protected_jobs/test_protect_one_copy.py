"""Nodes with no disk, and memory for only one copy of their ranks, take the next checkpoint from the parked ranks."""

import contextlib
import os
import signal

import pytest
from harness import HAS_ROOT, processes, program
from joining import Hosts
from protecting import (ORDINARY, PROTECT, await_checkpoint, await_rollback, check_files, finish, kill_nodes, kill_rank,
                        needs_images, pid_of, tocsin)
from recovering import confirmed
from storing import (ON_DEMAND, WITH_SHOWN_MEMORY, begin_checkpoint, checkpoint, go_to_stage, keepers, show_spare,
                     thread_held, tiers)

pytestmark = needs_images
needs_root = pytest.mark.skipif(not HAS_ROOT, reason="a bind mount needs root")

FILLS = program("fills_memory")
RANKS = 4
NODES = 10


def start(job, prefix=(), executable=FILLS, arguments=(20, 24)):
    """A rank of 20 MiB on each of four nodes, which grows to 24. The other nodes are spares."""
    job.plan(executable, job.folder, *arguments, ranks=RANKS, nodes=NODES,
             flags=[*ON_DEMAND, "--spare-nodes", NODES - RANKS, "--checkpoint-memory", "52M", "--checkpoint-spill", "none",
                    "--outage-timeout", "5m"])
    for node in range(NODES):
        job.start_node(node, prefix=prefix if node < RANKS else ())
    go_to_stage(job, 0)
    checkpoint(job)
    assert tiers(job) == ["one_copy"] and "has room for only one copy" in job.stderr
    go_to_stage(job, 1)


@contextlib.contextmanager
def before_the_commit(job):
    """Version 2 is in the parked ranks, and cannot be committed, since a spare's store is held up."""
    with thread_held(job.agent_pid(NODES - 1), "checkpoints"):
        begin_checkpoint(job)
        job.wait_until(lambda: len(keepers(job)) == RANKS, "the ranks to lend their memory")
        yield


@contextlib.contextmanager
def before_the_copy(job):
    """Version 1 is gone, and version 2 is only in the parked ranks, since their nodes see no room for larger buffers."""
    with before_the_commit(job):
        show_spare(job, -80)
    job.wait_until(lambda: any((event["state"], event["version"]) == ("in_memory", 2) for event in job.events("checkpoint")),
                   "the confirmation")
    yield
    show_spare(job, 500)


def kill_all_ranks(job):
    """Finds them by their command line, as `pkill -f` does, which must not reach a keeper."""
    pids = [pid for pid in job.pids() if processes.read(pid, "cmdline").startswith(f"{FILLS}\0")]
    assert len(pids) >= RANKS
    processes.send(pids, signal.SIGKILL)
    job.wait_until(lambda: all(map(processes.is_gone, pids)), "the ranks to die")


def go_on_to_the_end(job, lost_nodes=()):
    job.wait_until(lambda: any(event["state"] == "restored" for event in job.events("checkpoint")), "the restore")
    checkpoint(job)
    (job.folder / "stop").touch()
    assert {job.wait_for_exit(job.launchers[node]) for node in range(NODES) if node not in lost_nodes} == {0}
    assert len(job.records("passed")) == RANKS and not keepers(job)


@pytest.mark.parametrize("wrapper", [[], ["sh", "-c", '"$@"; exit $?', "sh"]], ids=["plain", "behind a script"])
@needs_root
def test_ranks_and_nodes_are_restored_from_one_copy(job, wrapper):
    show_spare(job, -30)
    job.plan(*wrapper, ORDINARY, "files", ranks=16, nodes=6, flags=[*PROTECT, "--spare-nodes", 2, "--checkpoint-spill", "none"])
    for node in range(6):
        job.start_node(node, prefix=WITH_SHOWN_MEMORY)
    confirmed = await_checkpoint(job)
    assert kill_rank(job, 3)["version"] >= confirmed
    confirmed = await_checkpoint(job)
    assert tiers(job) == ["one_copy"]
    assert kill_nodes(job, 1, 2)["version"] >= confirmed
    await_checkpoint(job)
    del job.launchers[1:3]
    check_files(job, 16, finish(job, 16))
    assert not [event for event in job.events("checkpoint") if event["state"] == "bad_copy"]


@pytest.mark.parametrize("lost_nodes", [(), (0, 2)], ids=["all ranks", "all ranks and two nodes"])
def test_a_fault_before_the_commit_loses_no_confirmed_version(job, lost_nodes):
    start(job)
    with before_the_commit(job):
        kill_all_ranks(job)
        job.kill_nodes(*lost_nodes)
    go_on_to_the_end(job, lost_nodes)
    assert {event["version"] for event in job.events("rollback")} <= {1, 2}


@pytest.mark.parametrize("lost_nodes", [(), (0, 2)], ids=["all ranks", "all ranks and two nodes"])
@needs_root
def test_a_version_that_is_only_in_the_ranks_outlives_them(job, lost_nodes):
    show_spare(job, 500)
    start(job, WITH_SHOWN_MEMORY)
    with before_the_copy(job):
        assert await_rollback(job, lambda: kill_all_ranks(job))["version"] == 2
        assert len(keepers(job)) == RANKS
        job.kill_nodes(*lost_nodes)
        job.wait_until(lambda: {event["subject"] for event in job.events("eviction")} == set(lost_nodes), "the evictions")
    go_on_to_the_end(job, lost_nodes)
    assert {event["version"] for event in job.events("rollback")} == {2}


@needs_root
def test_the_keepers_of_restored_ranks_outlive_a_rollback_too(job):
    show_spare(job, 500)
    start(job, WITH_SHOWN_MEMORY)
    kill_rank(job, 0)
    job.wait_for_output("^holding stage=1", count=2)
    with before_the_copy(job):
        assert not set(map(os.getpgid, keepers(job))) & {os.getpgid(pid_of(job, rank)) for rank in range(RANKS)}
        assert await_rollback(job, lambda: kill_all_ranks(job))["version"] == 2
    job.wait_until(lambda: any((event["state"], event["version"]) == ("restored", 2) for event in job.events("checkpoint")), "the restore")
    go_on_to_the_end(job)


@pytest.mark.parametrize("memory", ["mapping", "window"])
@needs_root
def test_no_worker_changes_a_version_that_is_only_in_its_dead_rank(job, memory):
    """A worker could do so by running on, and by dying with a robust mutex. It has until its agent wakes."""
    def is_parked(worker):
        return processes.state(worker) == "t"

    show_spare(job, 500)
    start(job, WITH_SHOWN_MEMORY, program("shares_with_worker"), [memory])
    ranks = [pid_of(job, rank) for rank in range(RANKS)]
    workers = [worker for rank in ranks for worker in processes.children(rank)]
    agents = [job.agent_pid(node) for node in range(NODES)]
    with before_the_copy(job):
        assert len(workers) == RANKS and all(map(is_parked, workers))
        processes.send(agents, signal.SIGSTOP)
        processes.send(ranks, signal.SIGKILL)
        job.wait_until(lambda: not any(map(is_parked, workers)), "the tracers to see the deaths")
        await_rollback(job, lambda: processes.send(agents, signal.SIGCONT))
        job.wait_until(lambda: all(map(processes.is_gone, workers)), "the workers to die")
    go_on_to_the_end(job)
    assert {event["version"] for event in job.events("rollback")} == {2}
    assert not any("memory changed" in event["cause"] for event in job.events("checkpoint"))


def test_a_keeper_that_is_killed_before_the_commit_costs_a_rollback(job):
    start(job)
    with before_the_commit(job):
        victim = keepers(job)[0]
        os.kill(victim, signal.SIGKILL)
        job.wait_until(lambda: processes.is_gone(victim), "the keeper to die")
    go_on_to_the_end(job)
    assert {event["version"] for event in job.events("rollback")} == {1}


@needs_root
def test_memory_that_changes_after_the_commit_is_rebuilt_from_parity(job):
    show_spare(job, 500)
    start(job, WITH_SHOWN_MEMORY)
    with before_the_copy(job):
        victim = keepers(job)[0]
        await_rollback(job, lambda: kill_all_ranks(job))
        ranges = [[int(word, 16) for word in line.split()[0].split("-")]
                  for line in processes.read(victim, "maps").splitlines() if line.split()[1] == "rw-p"]
        with open(f"/proc/{victim}/mem", "r+b", buffering=0) as memory:
            for begin, end in ranges:
                if 16 << 20 <= end - begin <= 32 << 20:
                    memory.seek((begin + end) // 2)
                    memory.write(b"damage")
    go_on_to_the_end(job)
    assert any("memory changed" in event["cause"] for event in job.events("checkpoint"))
    assert {event["version"] for event in job.events("rollback")} == {2}


def test_a_node_can_be_drained_to_a_spare(job):
    start(job)
    assert tocsin(job, "drain", 1).returncode == 0
    go_on_to_the_end(job, [1])


def test_lost_ranks_whose_copy_would_fit_nowhere_wait_for_a_host(job):
    job.start_nodes(FILLS, job.folder, 20, ranks=6, nodes=6,
                    flags=[*ON_DEMAND, "--checkpoint-memory", "58M", "--checkpoint-spill", "none", "--outage-timeout", "5m"])
    go_to_stage(job, 0)
    checkpoint(job)
    checkpoint(job)  # By now every node has heard of the first.
    job.kill_nodes(1)
    job.wait_for_output("no host has the memory for the lost ranks, so the job waits")


def test_ranks_that_outgrow_even_one_copy_are_told_what_it_needs_and_run_on(job):
    job.start(FILLS, job.folder, 20, 40, 20, ranks=4, nodes=4,
              flags=[*ON_DEMAND, "--checkpoint-memory", "80M", "--checkpoint-spill", "none"])
    go_to_stage(job, 0)
    checkpoint(job)
    go_to_stage(job, 1)
    refused = tocsin(job, "checkpoint")
    assert refused.returncode != 0 and "which one copy and its parity need" in refused.stderr
    job.wait_for_output("for room for a checkpoint: .* which one copy and its parity need")
    go_to_stage(job, 2)
    job.wait_until(lambda: await_checkpoint(job) > 1, "a checkpoint, now that the ranks have shrunk")
    finish(job, 4)


def test_spares_take_over_even_if_fewer_nodes_have_no_room_for_the_next_checkpoint(job):
    job.start_nodes(FILLS, job.folder, 20, ranks=4, nodes=6,
                    flags=[*PROTECT, "--spare-nodes", 2, "--checkpoint-memory", "58M", "--checkpoint-spill", "none"])
    go_to_stage(job, 0)
    checkpoint(job)
    checkpoint(job)  # By now every node has heard of the first.
    assert tiers(job)[-1] == "one_copy"
    kill_nodes(job, 1, 2)
    job.wait_until(lambda: any(event["state"] == "restored" for event in job.events("checkpoint")), "the restore")
    del job.launchers[1:3]
    finish(job, 4)


@needs_root
def test_a_spare_that_lacks_room_for_a_while_puts_the_next_of_two_copies_off(job):
    show_spare(job, 500)
    job.plan(FILLS, job.folder, 8, ranks=2, nodes=3, flags=[*ON_DEMAND, "--spare-nodes", 1, "--checkpoint-spill", "none"])
    for node in range(3):
        job.start_node(node, flags=["--checkpoint-memory", "auto" if node == 2 else "70M"], prefix=WITH_SHOWN_MEMORY if node == 2 else ())
    go_to_stage(job, 0)
    checkpoint(job)
    show_spare(job, 0)
    command = begin_checkpoint(job)
    job.wait_until(lambda: len(confirmed(job, "failed")) >= 6, "more failures than the other nodes could keep")
    assert job.wait_for_exit(command) == 1 and "until it has room" in command.errors.read_text()
    show_spare(job, 500)
    job.wait_until(lambda: max(confirmed(job)) > 1, "the checkpoint that was asked for")
    assert not job.events("rollback") and kill_rank(job, 0)["version"] > 1
    finish(job, 2)


@needs_root
def test_a_spare_that_lacks_room_for_a_while_costs_a_job_with_one_copy_only_rollbacks(job):
    show_spare(job, 500)
    job.plan(FILLS, job.folder, 20, ranks=2, nodes=3, flags=[*ON_DEMAND, "--spare-nodes", 1, "--checkpoint-spill", "none"])
    for node in range(3):
        job.start_node(node, flags=["--checkpoint-memory", "auto" if node == 2 else "116M"], prefix=WITH_SHOWN_MEMORY if node == 2 else ())
    go_to_stage(job, 0)
    checkpoint(job)
    assert tiers(job) == ["one_copy"]
    show_spare(job, -100)
    assert await_rollback(job, lambda: begin_checkpoint(job))["version"] == 1
    show_spare(job, 500)
    checkpoint(job)
    assert confirmed(job, "failed") and kill_rank(job, 0)["version"] > 1
    finish(job, 2)


def test_a_host_that_comes_back_does_not_end_a_job_that_has_no_room_until_the_next(job):
    job.start_nodes(FILLS, job.folder, 24, ranks=4, nodes=6,
                    flags=[*ON_DEMAND, "--spare-nodes", 2, "--checkpoint-memory", "66M", "--checkpoint-spill", "none"])
    hosts = Hosts(job)
    go_to_stage(job, 0)
    checkpoint(job)
    checkpoint(job)
    assert tiers(job)[-1] == "one_copy"
    job.wait_until(lambda: 2 in confirmed(job, "saved") and not keepers(job), "every node to have made its copy")
    kill_nodes(job, 1, 2)
    job.wait_until(lambda: confirmed(job, "restored") and confirmed(job, "copied_afresh"), "the restore")
    hosts.bring_back(1)
    assert "until it has room" in tocsin(job, "checkpoint").stderr
    hosts.bring_back(2)
    job.wait_until(lambda: max(confirmed(job)) > 2, "the checkpoint that was asked for")
    del job.launchers[1:3]
    finish(job, 4)


# Known issue (stalls): If a lost node's heir has no room for checkpoints, the job takes no more of them, even once a host has
# joined.
@pytest.mark.xfail(strict=True, reason="ranks move to a newcomer only at a checkpoint, for which their host has no room")
def test_a_host_that_comes_back_relieves_an_heir_that_has_no_room_for_checkpoints(job):
    job.start_nodes(FILLS, job.folder, 24, ranks=6, nodes=6, flags=[*ON_DEMAND, "--checkpoint-memory", "66M", "--checkpoint-spill", "none"])
    hosts = Hosts(job)
    go_to_stage(job, 0)
    checkpoint(job)
    kill_nodes(job, 1)
    job.wait_until(lambda: confirmed(job, "restored"), "the restore")
    hosts.bring_back(1)
    tocsin(job, "checkpoint")
    job.wait_until(lambda: max(confirmed(job)) > 1, "another checkpoint", limit=15)


@pytest.mark.parametrize("memory", ["41M", "50M"])
def test_a_job_with_one_copy_resumes_on_hosts_that_have_changed_places(job, memory):
    def start_with(disks):
        job.launchers.clear()
        (job.folder / "events.jsonl").unlink(missing_ok=True)
        for node, disk in enumerate(disks):
            job.start_node(node, flags=["--checkpoint-dir", f"saved.{disk}"])

    job.plan(FILLS, job.folder, 20, ranks=8, nodes=8, flags=[*ON_DEMAND, "--checkpoint-memory", memory, "--checkpoint-spill", "none"])
    for disks in "01234567", "01324567", "12345670":
        start_with(disks)
        job.wait_for_output("^holding|resuming")
        checkpoint(job, "--stop")
        assert job.wait() == 85 and tiers(job) == ["one_copy"]
