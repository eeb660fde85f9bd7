"""A checkpoint, and a restore, ask only for the room that they will really use."""

import ctypes
import os
import signal
import subprocess
import time

import pytest
from harness import BUILD, processes, program
from harness.small_disk import SmallDisk
from protected_jobs.test_protect_generated_memory import SAVES_FREED_PAGES, Run
from protected_jobs.test_protect_one_copy import NODES, RANKS, before_the_copy, go_on_to_the_end, needs_root, start
from protecting import await_rollback, finish, kill_rank, needs_images, pid_of, tocsin
from recovering import confirmed
from storing import ON_DEMAND, WITH_SHOWN_MEMORY, begin_checkpoint, checkpoint, go_to_stage, keepers, show_spare, thread_held, tiers

pytestmark = needs_images

FIELDS = program("rests_and_changes")


def set_fields(job, stage, kinds):
    (job.folder / "next").write_text(kinds)
    (job.folder / "next").rename(job.folder / f"stage.{stage}")
    job.wait_for_output(f"^holding stage={stage}")


def writable_ranges(pid):
    return [[int(word, 16) for word in line.split()[0].split("-")] for line in processes.read(pid, "maps").splitlines()
            if line.split()[1] == "rw-p"]


def reclaim(pid):
    """Has the kernel take all that it can of a process's private memory, as on a full node."""
    process_madvise, page_out = 440, 21
    try:
        descriptor = os.pidfd_open(pid)
    except OSError:
        pytest.skip("this kernel has no pidfd_open")
    results = [ctypes.CDLL(None).syscall(process_madvise, descriptor, (ctypes.c_ulong * 2)(start, end - start), 1, page_out, 0)
               for start, end in writable_ranges(pid)]
    os.close(descriptor)
    if max(results) < 0:
        pytest.skip("this kernel has no process_madvise")


@needs_root
@pytest.mark.parametrize("kind, is_old", [("f", False), ("f", True), ("d", False)], ids=["freed", "freed on an old kernel", "droppable"])
def test_the_kernel_can_take_no_page_that_is_lent(job, kind, is_old):
    variables = {"LD_PRELOAD": str(BUILD / "tests/libold_kernel.so")} if is_old else {}
    kinds = "P" * (3 if kind == "f" and (is_old or SAVES_FREED_PAGES) else 11) + kind
    run = Run(job, 3, 2048, kinds, NODES, 1, ["--checkpoint-memory", "52M"], variables)
    run.save_steps(2)
    assert tiers(job)[-1] == "one_copy"
    run.take_step()
    with thread_held(job.agent_pid(NODES - 1), "checkpoints"):
        asking = begin_checkpoint(job)
        job.wait_until(lambda: sum(event["name"] == "published" for event in job.events("phase")) >= 3 * NODES - 1, "the loans")
        for rank in range(run.ranks):
            reclaim(pid_of(job, rank))
    assert job.wait_for_exit(asking) == 0 and not job.events("rollback")
    run.go_back(kill_rank, 0)
    run.finish()


@needs_root
def test_a_version_that_is_lost_in_its_copy_is_taken_again_before_the_ranks_go_on(job):
    show_spare(job, 500)
    start(job, WITH_SHOWN_MEMORY)
    with before_the_copy(job):
        processes.send(keepers(job), signal.SIGKILL)
    assert job.wait_until(lambda: confirmed(job, "saved")[1:], "the next checkpoint") == [3]
    assert confirmed(job, "bad_copy") and kill_rank(job, 0)["version"] == 3
    go_on_to_the_end(job)


@needs_root
def test_a_restore_waits_for_memory_that_is_lacking_for_a_moment(job):
    show_spare(job, 500)
    start(job, WITH_SHOWN_MEMORY)
    with before_the_copy(job):
        victims = [keepers(job)[0], *(pid_of(job, rank) for rank in range(RANKS))]
        await_rollback(job, lambda: processes.send(victims, signal.SIGKILL))
        time.sleep(1)
    go_on_to_the_end(job)
    assert confirmed(job, "restored") == [2]


@pytest.mark.parametrize("first, second", [(1, 3), (3, 1)])
def test_a_second_loss_during_a_rebuild_finds_each_column_on_the_spare_that_runs_its_ranks(job, first, second):
    job.start_nodes(program("fills_memory"), job.folder, 20, ranks=8, nodes=10,
                    flags=[*ON_DEMAND, "--spare-nodes", 2, "--checkpoint-memory", "38M", "--checkpoint-spill", "none"])
    go_to_stage(job, 0)
    checkpoint(job)
    checkpoint(job)
    assert tiers(job)[-1] == "one_copy"
    job.wait_until(lambda: 2 in confirmed(job, "saved") and not keepers(job), "every node to have made its copy")
    # The lists are rebuilt on the server's thread, and an image needs the workers too.
    with thread_held(job.agent_pid(5), "parity"):
        job.kill_nodes(first)
        job.wait_until(lambda: any(event["node"] == 8 for event in job.events("start")), "the first spare to have read the roster")
        job.kill_nodes(second)
        job.wait_until(lambda: any(event["node"] == 9 for event in job.events("start")) or "no room" in job.stderr, "the second")
    job.wait_until(lambda: confirmed(job, "restored"), "the restore")
    job.launchers[:] = [launcher for node, launcher in enumerate(job.launchers) if node not in (first, second)]
    finish(job, 8)
    assert "no room" not in job.stderr


def test_a_checkpoint_that_was_refused_is_taken_once_the_same_memory_packs_better(job):
    job.start(FIELDS, job.folder, ranks=1, nodes=1, flags=[*ON_DEMAND, "--checkpoint-memory", "40M", "--checkpoint-spill", "none"])
    set_fields(job, 0, "rrzzzzzzzzzz")
    checkpoint(job)
    set_fields(job, 1, "r" * 12)
    assert "which one copy and its parity need" in tocsin(job, "checkpoint").stderr
    set_fields(job, 2, "rrzzzzzzzzzz")
    job.wait_until(lambda: max(confirmed(job)) > 1, "the checkpoint that was asked for")
    finish(job, 1)


@needs_root
def test_a_scratch_file_that_is_larger_than_the_memory_is_restored(job):
    def begin():
        job.launchers.clear()
        job.start_node(0, prefix=WITH_SHOWN_MEMORY)

    (job.folder / "gates").mkdir()
    (job.folder / "meminfo").write_text("MemTotal: 65536 kB\nMemAvailable: 50000 kB\n")
    job.plan(program("every_memory"), 1, 10 << 10, "s" * 8, ranks=1, nodes=1,
             flags=[*ON_DEMAND, "--protect-ignore", "gates", "--checkpoint-dir", "saved", "--checkpoint-spill", "none"])
    begin()
    job.wait_for_output("^at step=0")
    checkpoint(job, "--stop")
    assert job.wait() == 85 and tiers(job) == ["folder"]
    (job.folder / "gates/stop").touch()
    begin()
    assert job.wait() == 0 and job.records("passed")


def test_a_folder_with_room_for_three_versions_takes_every_flush_of_memory_that_rests(job):
    with SmallDisk(job.folder / "disk") as disk:
        # The overlay makes the store take the tmpfs for a real disk.
        script = ("mount -o remount,size=150m,nr_inodes=5000 disk && mkdir -m 700 saved disk/lower disk/upper disk/work && "
                  "chown --reference . disk/upper && mount -t overlay -o lowerdir=disk/lower,upperdir=disk/upper,workdir=disk/work none saved")
        subprocess.run([*disk.enter(job.folder), "sh", "-c", script], check=True)
        job.plan(FIELDS, job.folder, ranks=1, nodes=1,
                 flags=[*ON_DEMAND, "--checkpoint-dir", "saved", "--checkpoint-memory", "4M", "--checkpoint-spill", "none"])
        job.start_node(0, prefix=disk.enter(job.folder))
        set_fields(job, 0, "r" * 10)
        for stage in range(1, 9):
            set_fields(job, stage, "r")
            checkpoint(job)
        assert tiers(job) == ["folder"] and job.events("checkpoint")[-1]["version"] == 8
        assert max(event.get("node_still_bytes", 0) for event in job.events("checkpoint")) > 32 << 20
        assert kill_rank(job, 0)["version"] == 8
        finish(job, 1)
        assert not confirmed(job, "failed")
