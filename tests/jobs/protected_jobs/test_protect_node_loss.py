"""`mpiexec --protect` through the loss of whole nodes."""

import contextlib
import os
import signal
from pathlib import Path

import pytest
from harness import processes
from protecting import (ORDINARY, PROTECT, await_checkpoint, await_fresh_checkpoint, await_rollback, check_files,
                        finish, generation, kill_after_checkpoints, kill_nodes, kill_rank, needs_images, pid_of, tocsin)

pytestmark = needs_images


def await_hosts(job, wanted):
    """Waits for the event log to show these hosts for the ranks, in the newest generation."""
    def hosts():
        newest = str(generation(job))
        starts = [event for event in job.events("start") if event["process"].split(".")[1] == newest]
        return [event["node"] for event in sorted(starts, key=lambda event: event["rank"])]

    job.wait_until(lambda: hosts() == wanted, f"the ranks to run on {wanted}")


@pytest.mark.usefixtures("either_loss")
def test_a_lost_nodes_ranks_go_to_a_spare_and_then_share_a_host(job):
    """A node whose death is not proved may wake, so a call by path under way there may end the job."""
    scenario = "files" if job.proves_losses else "open_files"
    job.start(ORDINARY, scenario, ranks=8, nodes=5, flags=[*PROTECT, "--spare-nodes", 1])
    job.wait_for_output("^running", count=8)
    confirmed = await_fresh_checkpoint(job)
    assert kill_nodes(job, 0)["version"] >= confirmed
    confirmed = await_checkpoint(job)
    await_hosts(job, [4, 4, 1, 1, 2, 2, 3, 3])
    assert kill_nodes(job, 2)["version"] >= confirmed
    await_checkpoint(job)
    await_hosts(job, [4, 4, 1, 1, 1, 1, 3, 3])
    kill_after_checkpoints(job, [4])
    check_files(job, 8, finish(job, 8))


def test_two_nodes_may_be_lost_at_once(job):
    job.start(ORDINARY, "files", ranks=6, nodes=6, flags=PROTECT)
    confirmed = await_checkpoint(job)
    assert kill_nodes(job, 0, 3)["version"] >= confirmed
    check_files(job, 6, finish(job, 6))


def test_a_node_may_be_lost_in_the_midst_of_a_rollback(job):
    job.start(ORDINARY, "files", ranks=8, nodes=4, flags=PROTECT)
    confirmed = await_checkpoint(job)
    kill_rank(job, 7)
    assert kill_nodes(job, 1)["version"] >= confirmed
    check_files(job, 8, finish(job, 8))


def test_ranks_move_off_a_live_node_on_which_they_keep_dying(job):
    job.start(ORDINARY, "files", ranks=6, nodes=4, flags=[*PROTECT, "--spare-nodes", 1])
    kill_after_checkpoints(job, [2, 3, 2])
    await_hosts(job, [0, 0, 3, 3, 2, 2])
    check_files(job, 6, finish(job, 6))


def test_a_lost_spare_costs_no_checkpoint(job):
    job.start(ORDINARY, "messages", ranks=4, nodes=3, flags=[*PROTECT, "--spare-nodes", 1])
    await_checkpoint(job)
    job.kill_nodes(2)
    job.wait_until(lambda: job.events("eviction"), "the eviction")
    kill_after_checkpoints(job, [1, 2])
    finish(job, 4)


@pytest.mark.parametrize("scenario, sign", [("open_files", "^opened"), ("files", "^running")])
def test_a_frozen_node_that_wakes_after_its_eviction_changes_no_file(job, scenario, sign):
    job.start(ORDINARY, scenario, ranks=6, nodes=3, flags=[*PROTECT, "--stall-timeout", "4s"])
    job.wait_for_output(sign, count=6)
    await_fresh_checkpoint(job)
    await_rollback(job, lambda: job.freeze_nodes(1))
    await_checkpoint(job)
    job.thaw_nodes(1)
    job.wait_for_output("node 1 .* evicted")
    check_files(job, 6, finish(job, 6))


def test_a_node_that_freezes_as_it_undoes_is_not_taken_for_another_program(job):
    def is_writing(pid):
        with contextlib.suppress(OSError):
            return any(link.readlink() == data and link.lstat().st_mode & 0o200 for link in Path(f"/proc/{pid}/fd").iterdir())
        return False

    def freeze_the_undoer():
        """Kills a rank, and returns the node that was caught with the file open before the ranks ran again, if any."""
        runs = len(job.wait_for_output("^written"))
        tracers = {pid: node for node in range(3) for pid in job.node_pids(node) if processes.read(pid, "comm") == "tocsin-tracer\n"}
        os.kill(pid_of(job, 1), signal.SIGKILL)
        while job.running() and job.stdout.count("written") == runs:
            for tracer in filter(is_writing, tracers):
                processes.strike(tracer, signal.SIGSTOP)
                job.wait_until(lambda: processes.state(tracer) == "T", "the tracer to stop")
                if is_writing(tracer):
                    job.freeze_nodes(tracers[tracer])
                    return [tracers[tracer]]
                os.kill(tracer, signal.SIGCONT)
        return []

    data = job.folder / "data"
    data.write_bytes(b"a" * (16 << 20))
    script = """[ $TOCSIN_RANK != 0 ] || { dd if=/dev/zero of=data bs=16K count=1K conv=notrunc status=none; echo written; }
                exec "$0" counts_aloud >/dev/null"""
    job.start("sh", "-c", script, ORDINARY, ranks=3, nodes=3, flags=["--protect", "--checkpoint-every", "1h", "--stall-timeout", "5s"])
    (node,) = job.wait_until(freeze_the_undoer, "a node to be caught in its undo")
    runs = job.stdout.count("written")
    job.wait_until(lambda: job.events("eviction") and job.stdout.count("written") > runs, "the others to go on")
    job.thaw_nodes(node)
    (job.folder / "stop").touch()
    assert job.wait() == 0 and data.read_bytes() == bytes(16 << 20)


def test_the_nodes_of_one_host_count_as_one(job):
    hosts, each, lost = 5, 2, [1, 3]
    job.plan(ORDINARY, "holds_much", ranks=hosts * each, nodes=hosts, flags=["--protect", "--checkpoint-every", "1h", "--local-nodes", each])
    for host in range(hosts):
        job.start_node(host)
    job.wait_for_output("^step")
    assert tocsin(job, "checkpoint").returncode == 0
    agents = [event["pid"] for event in job.events("agent_start") if event["node"] // each in lost]
    processes.send(agents, signal.SIGSTOP)
    processes.send(agents, signal.SIGKILL)
    job.wait_until(lambda: any(event["state"] == "restored" for event in job.events("checkpoint")), "the rollback")
    (job.folder / "stop").touch()
    assert job.wait_for_exit(job.launchers[0]) == 0 and job.records("passed")
