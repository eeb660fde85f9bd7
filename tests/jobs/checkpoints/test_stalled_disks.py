"""A disk that stalls costs no node, no confirmed checkpoint and no hang (promises 12, 15 and 16)."""

import contextlib
import glob
import os
import re
import shutil
import time

import pytest
from harness import processes, program
from harness.disks import LoopDisk, stalled_listing
from recovering import (
    checkpoints, confirmed, finish, latest_restore, wait_for_checkpoint, wait_until_running_without)
from tools.test_status import status_when

ERR_DISK = -5
# A disk counts as stalled after a third of this.
QUICK = ["--stall-timeout", "6s"]


@pytest.fixture
def loop_disk(tmp_path, new_job):
    """Depends on `new_job`, so that the disk thaws before the jobs are cleaned up."""
    with LoopDisk(tmp_path / "loop") as disk:
        if not disk.is_mounted:
            pytest.skip("a loop mount needs root")
        yield disk


@pytest.fixture
def stall_listing():
    with contextlib.ExitStack() as stalls:
        def stall(folder):
            try:
                stalls.enter_context(stalled_listing(folder))
            except OSError as error:
                pytest.skip(f"stalling an open needs fanotify's permission events: {error}")

        stall.end = stalls.close
        yield stall


def restored_versions(job):
    return {record["version"] for record in job.records("restored")}


def disk_waits(job):
    return [event for event in job.events("wait") if event["for"] == "disk"]


def shards_in_memory(agent):
    def target(entry):
        with contextlib.suppress(OSError):
            return os.readlink(entry)
        return ""

    return sum("tocsin-checkpoint" in target(entry) for entry in os.scandir(f"/proc/{agent}/fd"))


@pytest.mark.parametrize("nodes, sick", [(4, 0), (2, 1)])
def test_versions_reach_the_other_disks_and_the_job_exits(job, run, loop_disk, tmp_path, nodes, sick):
    (tmp_path / f"disk{sick}").symlink_to(loop_disk.path)
    folder = tmp_path / "disk%" / "saved"
    job.start(*checkpoints(folder=folder, wait=2), ranks=8, nodes=nodes)
    wait_for_checkpoint(job, "on_disk")
    loop_disk.freeze()
    job.wait_for_output(f"node {sick} .* has waited 1. s for the disk, to .*disk{sick}/saved")
    job.wait_for_output(f"on disk with fewer copies than usual: the disk of node {sick} took too long")
    for _ in range(20):
        wait_for_checkpoint(job, "on_disk")
    agent = job.agent_pid(sick)
    assert shards_in_memory(agent) <= 4 * 8

    last = finish(job, 8)["step"]
    assert job.status == 0 and confirmed(job, "on_disk")[-1] == last
    assert not job.events("eviction") and [wait["node"] for wait in disk_waits(job)] == [sick]
    assert re.search(f"process {agent} on .* cannot end", job.stderr)
    assert not processes.is_gone(agent)
    held = [os.readlink(file) for file in glob.glob(f"/proc/{agent}/task/*/fd/*")]
    assert not [name for name in held if name.startswith(("pipe:", "socket:"))]

    # The frozen disk can be read, and has an older version.
    resumed = run(*checkpoints(folder=folder, steps=0), ranks=8, nodes=nodes, flags=QUICK)
    assert resumed.status == 0 and restored_versions(resumed) == {last}


def test_a_stall_between_flushes_is_reported(job, loop_disk):
    """The node cannot renew its lock, and so might lose the folder."""
    job.start(*checkpoints(folder=loop_disk.path / "saved", last=10, wait=2))
    job.wait_until(lambda: confirmed(job, "on_disk"), "the only checkpoint")
    loop_disk.freeze()
    job.wait_for_output("has waited 1. s for the disk")


def test_a_stall_that_many_nodes_share_is_logged_by_each_and_printed_by_a_few(job, loop_disk):
    nodes = 24
    loop_disk.freeze()  # Before the first write, so that every node has a write pending.
    job.start(*checkpoints(folder=loop_disk.path / "saved", wait=2), job.folder, ranks=nodes, nodes=nodes)
    job.wait_until(lambda: len({wait["node"] for wait in disk_waits(job)}) == nodes, "every node to log its wait")
    status_when(job, lambda s: sum(wait["for"] == "disk" and wait["seconds"] >= 14 for wait in s["waits"]) == nodes)
    assert 1 <= job.stderr.count("has waited") <= 8


def test_a_wait_that_spans_several_short_stalls_is_reported(job, loop_disk, tmp_path):
    """Node 0's write stalls for 7 s, and then node 1's commit record, all within one `tocsin_wait`."""
    with LoopDisk(tmp_path / "second") as second_disk:
        for node, disk in enumerate([loop_disk, second_disk]):
            (tmp_path / f"disk{node}").symlink_to(disk.path)
        loop_disk.freeze()
        job.start(*checkpoints(folder=tmp_path / "disk%" / "saved", wait=2), job.folder, ranks=2, nodes=2)
        job.wait_until(lambda: confirmed(job), "a checkpoint in memory")
        time.sleep(7)
        second_disk.freeze()
        loop_disk.thaw()
        job.wait_for_output("has waited")
        assert "s for the nodes' disks, to confirm a checkpoint" in job.stderr and not confirmed(job, "on_disk")
        status_when(job, lambda status: "disk" in {wait["for"] for wait in status["waits"]})
        second_disk.thaw()
        wait_for_checkpoint(job, "on_disk")
        finish(job, 2)
    assert job.status == 0


def test_a_wait_that_another_node_has_explained_is_not_reported_again(job, loop_disk, tmp_path):
    """Node 3's own disk works, but it lacks a shard, so its rank waits for the other disks."""
    for node in range(3):
        (loop_disk.path / str(node)).mkdir()
        (tmp_path / f"disk{node}").symlink_to(loop_disk.path / str(node))
    loop_disk.freeze()
    job.start(*checkpoints(folder=tmp_path / "disk%" / "saved", wait=2), job.folder, ranks=4, nodes=4)
    status_when(job, lambda status: any(wait["node"] == 3 and wait["seconds"] >= 13 for wait in status["waits"]))
    assert sorted(wait["node"] for wait in job.events("wait")) == [0, 1, 2] and "to confirm" not in job.stderr


def test_a_file_server_that_stalls_for_all_and_comes_back(job, loop_disk):
    job.start(*checkpoints(folder=loop_disk.path / "saved", wait=2), ranks=6, nodes=3, flags=QUICK)
    wait_for_checkpoint(job, "on_disk")
    loop_disk.freeze()
    job.wait_until(lambda: len(disk_waits(job)) == 3, "every node to report its wait")
    before = confirmed(job, "on_disk")[-1]
    loop_disk.thaw()
    job.wait_until(lambda: confirmed(job, "on_disk")[-1] > before, "a checkpoint on disk")
    finish(job, 6)
    assert job.status == 0 and not job.events("eviction") and not job.records("undrained")


def test_a_finished_job_whose_disks_are_all_frozen_exits_and_says_so(job, loop_disk):
    job.start(*checkpoints(folder=loop_disk.path / "saved"), ranks=6, nodes=3, flags=QUICK)
    wait_for_checkpoint(job, "on_disk")
    loop_disk.freeze()
    for _ in range(3):
        wait_for_checkpoint(job)
    last = finish(job, 6)["step"]
    assert job.status == 0 and not job.events("eviction") and last not in confirmed(job, "on_disk")
    assert re.search(f"checkpoint {last} did not reach the disk: the disks of node 0 and 2 more did not "
                     "answer.*\n.*It was the last", job.stderr)


def test_a_wait_for_frozen_disks_ends_at_the_outage_timeout(job, loop_disk):
    job.start(*checkpoints(folder=loop_disk.path / "saved", wait=2), ranks=2, nodes=2,
              flags=[*QUICK, "--outage-timeout", "7s"])
    wait_for_checkpoint(job, "on_disk")
    loop_disk.freeze()
    job.wait_for_output("^undrained", count=20)
    assert shards_in_memory(job.agent_pid(0)) <= 4 * 2
    loop_disk.thaw()
    wait_for_checkpoint(job, "on_disk")
    finish(job, 2)
    assert job.status == 0


def test_a_restore_reads_from_the_other_disks(run, tmp_path):
    run(*checkpoints(folder=tmp_path / "disk%", steps=10), ranks=6, nodes=3)
    for copy in list((tmp_path / "disk1").glob("*/part-*")):
        copy.unlink()
        os.mkfifo(copy)  # Opening it blocks.
    job = run(*checkpoints(folder=tmp_path / "disk%", steps=0), ranks=6, nodes=3, flags=QUICK)
    assert job.status == 0 and restored_versions(job) == {10}
    assert "the disk of node 1 took too long" in job.stderr


def test_a_running_job_restores_from_disk_without_one_that_cannot_be_listed(job, stall_listing):
    job.start(*checkpoints(folder="disk%", last=10), ranks=9, nodes=9, flags=QUICK)
    job.wait_until(lambda: confirmed(job, "on_disk"), "the checkpoint")
    shutil.copytree(job.folder / "disk0", job.folder / "disk2", dirs_exist_ok=True)
    stall_listing(job.folder / "disk1")
    job.freeze_nodes(0, 3, 6)
    job.kill_nodes(0, 3, 6)
    assert wait_until_running_without(job, 0, 3, 6)[0]["version"] == 10
    job.wait_until(lambda: disk_waits(job), "the report of the wait")
    finish(job, 9)


def test_a_new_job_does_not_guess_what_a_stalled_disk_holds(new_job, run, stall_listing, tmp_path):
    folder = tmp_path / "disk%"
    run(*checkpoints(folder=folder, steps=10), ranks=3, nodes=3)
    next(tmp_path.glob("disk0/version-10.*/written-3")).unlink()  # One disk of three is otherwise refused.
    run(*checkpoints(folder=folder, steps=20), ranks=1, nodes=1)  # Only disk 0 knows of version 20.
    stall_listing(tmp_path / "disk0")

    refused = run(*checkpoints(folder=folder, steps=0), ranks=3, nodes=3,
                  flags=[*QUICK, "--outage-timeout", "7s"])
    assert {record["result"] for record in refused.records("done")} == {ERR_DISK}
    assert "node 0: the disk has not answered" in refused.stderr and not refused.records("restored")

    patient = new_job().start(*checkpoints(folder=folder, steps=0), ranks=3, nodes=3, flags=QUICK)
    patient.wait_until(lambda: disk_waits(patient), "the report of the wait")
    stall_listing.end()
    assert latest_restore(patient)[0]["version"] == 20
    assert patient.wait() == 0


def test_nobody_writes_to_the_spill_disk_through_a_mapping(job, tmp_path):
    """A page fault on a stalled disk would hold the address space, and stop the agent and every `ps` with it."""
    def spilled(pid):
        return [line.split()[1] for line in open(f"/proc/{pid}/maps") if f"{tmp_path}/spill/#" in line]

    (tmp_path / "spill").mkdir()
    job.start(*checkpoints(words=100_000, every=1), ranks=4, nodes=4,
              flags=["--checkpoint-memory", "1K", "--checkpoint-spill", tmp_path / "spill"])
    wait_for_checkpoint(job)
    agent, rank, modes = job.agent_pid(0), job.rank_pid(0), set()
    last = len(confirmed(job)) + 10  # The job does not wait for this test to begin looking.
    while len(confirmed(job)) < last:
        modes.update(spilled(agent), spilled(rank))
    finish(job, 4)
    assert modes == {"r--p"}


def test_a_node_whose_spill_disk_stalls_is_named_and_left_out(job, loop_disk):
    job.plan(*checkpoints(words=100_000), ranks=4, nodes=4, flags=["--outage-timeout", "15s"])
    for node in range(3):
        job.start_node(node)
    job.start_node(3, flags=["--checkpoint-memory", "1K", "--checkpoint-spill", loop_disk.path])
    wait_for_checkpoint(job)
    loop_disk.freeze()
    job.wait_for_output(f"has waited .* for the disk, to keep checkpoints in {loop_disk.path}")
    wait_until_running_without(job, 3)
    wait_for_checkpoint(job)
    loop_disk.thaw()
    (job.folder / "stop").touch()
    assert job.wait() == 0


def test_a_spill_disk_that_stalls_only_a_rank_is_noticed_too(job, loop_disk):
    def is_rank_on_disk():
        with contextlib.suppress(OSError):
            files = glob.glob(f"/proc/{job.rank_pid(2)}/fd/*")
            return loop_disk.path.stat().st_dev in {os.stat(file).st_dev for file in files}

    job.plan(program("checkpoint_usage"), "saves_late", "", ranks=3, nodes=3, flags=["--outage-timeout", "7s"])
    for node in range(2):
        job.start_node(node)
    job.start_node(2, flags=["--checkpoint-memory", "1K", "--checkpoint-spill", loop_disk.path])
    job.wait_until(is_rank_on_disk, "a buffer on the disk")
    loop_disk.freeze()
    (job.folder / "go").touch()
    job.wait_for_output(f"has left the job: the disk of its spill folder {loop_disk.path} has not answered")
