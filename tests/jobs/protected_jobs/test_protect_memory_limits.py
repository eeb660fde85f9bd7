"""The store uses the memory that a program leaves spare, and gives it back when the program needs it.

Each job is shown a /proc/meminfo that the test writes. Nothing is really limited."""

import contextlib
import os
import random
import signal
import time
from pathlib import Path

import pytest
from harness import HAS_ROOT, processes, program, tool
from harness.disks import LoopDisk
from protecting import ORDINARY, PROTECT, Gate, await_checkpoint, finish, kill_rank, needs_images, pid_of
from storing import ON_DEMAND, WITH_SHOWN_MEMORY, begin_checkpoint, checkpoint, show_spare

pytestmark = [needs_images, pytest.mark.skipif(not HAS_ROOT, reason="a bind mount needs root")]

MEBIBYTE = 1 << 20
# The store's reserve grows with the cores.
ON_TWO_CORES = ["taskset", "-c", ",".join(map(str, sorted(os.sched_getaffinity(0))[:2])), *WITH_SHOWN_MEMORY]


def start(job, *flags, wrapper=()):
    """Four ranks of 16 MiB on one node."""
    job.start(*wrapper, ORDINARY, "holds_much", ranks=4, flags=[*ON_DEMAND, "--checkpoint-spill", job.folder, *flags],
              under=ON_TWO_CORES)
    job.wait_for_output("^step")
    checkpoint(job)


def buffers(job, is_wanted):
    """The bytes in each file of the agents whose link in /proc is wanted."""
    sizes = {}
    for agent in job.events("agent_start"):
        for link in Path(f"/proc/{agent['pid']}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                if is_wanted(os.readlink(link)):
                    status = link.stat()
                    sizes[status.st_ino] = status.st_blocks * 512
    return sizes


def mebibytes_in_memory(job):
    """What the agents have in files that the kernel cannot take back."""
    return sum(buffers(job, lambda name: name.startswith("/memfd:")).values()) // MEBIBYTE


def files_on_disk(job):
    return buffers(job, lambda name: "/#" in name)


def test_the_store_writes_nothing_to_disk_while_memory_is_spare(job):
    show_spare(job, 200)
    start(job)
    checkpoint(job)
    assert mebibytes_in_memory(job) >= 128 and not files_on_disk(job)
    finish(job, 4)
    assert not job.events("brake")


@pytest.mark.parametrize("flags", [[], ["--checkpoint-spill", "none", "--checkpoint-dir", "saved"]], ids=["own disk", "folder"])
def test_the_store_gives_way_as_the_ranks_grow(job, flags):
    show_spare(job, 500)
    start(job, *flags)
    checkpoint(job)
    show_spare(job, -10)
    job.wait_until(lambda: job.events("brake") and mebibytes_in_memory(job) < 32, "the store to make room")
    assert files_on_disk(job)
    assert kill_rank(job, 0)["version"] == 2
    finish(job, 4)


def test_ranks_can_grow_into_the_buffers_of_a_checkpoint_that_waits_for_a_vote(job):
    show_spare(job, 4000)
    job.plan(ORDINARY, "holds_much", ranks=4, nodes=3,
             flags=[*ON_DEMAND, "--checkpoint-spill", job.folder, "--spare-nodes", 2, "--stall-timeout", "5m"])
    for node in range(3):
        job.start_node(node, prefix=ON_TWO_CORES)
    job.wait_for_output("^step")
    processes.strike(job.agent_pid(2), signal.SIGSTOP)
    job.launch(tool("tocsin"), "checkpoint", "--hosts", job.hosts[0], "--key-file", "key", "--timeout", "5m")
    asking = job.launchers.pop()
    job.wait_until(lambda: mebibytes_in_memory(job) >= 64, "the reservations")
    show_spare(job, -10)
    job.wait_until(lambda: mebibytes_in_memory(job) < 32, "the store to make room")
    show_spare(job, 4000)
    os.kill(job.agent_pid(2), signal.SIGCONT)
    assert job.wait_for_exit(asking) == 0
    assert kill_rank(job, 0)["version"] == 1
    finish(job, 4)


def test_the_store_makes_room_before_the_ranks_come_back(job, tmp_path):
    """What is spare at the rollback would be enough, if the ranks were still there."""
    gate = Gate(tmp_path / "gate")
    show_spare(job, 40)
    start(job, "--checkpoint-memory", "1G", wrapper=gate.wrapper)
    assert mebibytes_in_memory(job) >= 64
    show_spare(job, 10)
    with gate.closed():
        kill_rank(job, 0)
        job.wait_until(lambda: mebibytes_in_memory(job) < 32, "the store to move its buffers to disk")
    finish(job, 4)


def test_a_buffer_keeps_no_room_for_memory_that_has_packed_well(job):
    job.start(program("notices_stops"), flags=ON_DEMAND, env={"HOLDS_ZEROS": "1"})
    job.wait_for_output("^holding")
    checkpoint(job)
    job.wait_until(lambda: mebibytes_in_memory(job) < 16, "the buffer to shrink")
    assert kill_rank(job, 0)["version"] == 1
    finish(job, 1)


# Known issue (ends): Each crowded place on a node's own disks, such as a `/tmp` with 16,000 files, takes up to 40 MiB for
# [its survey](docs/protected-inputs.md). Ranks that leave less than that of their memory limit are killed.
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: the tracer holds several copies of each survey")
def test_a_crowded_temporary_folder_takes_little_memory(job, tmp_path):
    crowded = tmp_path / "crowded"
    crowded.mkdir()
    for number in range(16_000):
        (crowded / str(number)).touch()
    job.start(ORDINARY, "holds_much", flags=[*ON_DEMAND, "--checkpoint-dir", "saved"], env={"TMPDIR": str(crowded)})
    job.wait_for_output("^step")
    checkpoint(job)
    tracer = next(pid for pid in job.pids() if processes.read(pid, "comm") == "tocsin-tracer\n")
    kibibytes = int(processes.read(tracer, "status").split("RssAnon:")[1].split()[0])
    finish(job, 1)
    assert kibibytes < 16 << 10


@pytest.fixture
def disk(tmp_path, new_job):
    """Depends on `new_job`, so that the disk thaws before the jobs are cleaned up."""
    with LoopDisk(tmp_path / "loop") as disk:
        if not disk.is_mounted:
            pytest.skip("a loop mount needs root")
        yield disk


def ranks_and_workers(job):
    return [pid for pid in job.pids() if processes.read(pid, "comm") == "notices_stops\n"]


def is_braked(job):
    states = [processes.state(thread) for pid in ranks_and_workers(job) for thread in processes.threads(pid)]
    return set(states) == {"t"}


def brake(job, disk, *flags, nodes=2, is_protected=True):
    """Has two ranks held for as long as `disk` is frozen."""
    show_spare(job, 800)
    job.start("sh", "-c", 'trap "exit 9" CONT; "$@"; exit', "sh", program("notices_stops"), *([] if is_protected else ["saves"]),
              ranks=2, nodes=nodes, under=ON_TWO_CORES, flags=[*(ON_DEMAND if is_protected else []), "--checkpoint-spill", disk.path, *flags])
    job.wait_until(lambda: len(job.records("holding")) == 2, "the ranks")
    if is_protected:
        checkpoint(job)
    disk.freeze()
    show_spare(job, -80)
    job.wait_until(lambda: is_braked(job), "the brake")


@pytest.mark.parametrize("nodes", [1, 2])
@pytest.mark.parametrize("is_protected", [True, False], ids=["protected", "recovery.h"])
def test_a_program_cannot_tell_that_it_was_braked(job, disk, is_protected, nodes):
    brake(job, disk, nodes=nodes, is_protected=is_protected)
    disk.thaw()
    job.wait_until(lambda: len(job.events("brake")) >= nodes, "the end of the brake")
    finish(job, 2)
    assert not job.events("death") and not job.events("rollback")


def test_the_ranks_go_on_if_the_disk_takes_nothing(job, disk):
    brake(job, disk, "--outage-timeout", "5s", nodes=1)
    job.wait_until(lambda: job.events("brake") and not is_braked(job), "the end of the brake")
    disk.thaw()
    finish(job, 2)


def test_a_long_brake_is_named_and_is_no_stall_or_hang(job, disk):
    brake(job, disk, "--stall-timeout", "4s", "--hang-timeout", "4s")
    job.wait_for_output("has waited .* for the disk, to take checkpoints out of memory")
    assert is_braked(job)
    disk.thaw()
    finish(job, 2)
    assert not job.events("death") and not job.events("rollback") and not job.events("eviction")


def test_a_checkpoint_waits_for_the_end_of_a_brake(job, disk):
    brake(job, disk)
    asking = begin_checkpoint(job)
    job.wait_for_output("has waited .* for the disk")
    assert is_braked(job) and asking.poll() is None
    show_spare(job, 800)
    disk.thaw()
    assert job.wait_for_exit(asking) == 0
    assert kill_rank(job, 1)["version"] >= 2
    finish(job, 2)


def test_a_rank_can_die_during_a_brake(job, disk):
    brake(job, disk)
    processes.strike(processes.children(pid_of(job, 1))[0], signal.SIGKILL)
    disk.thaw()
    assert job.wait_until(lambda: job.events("rollback"), "a rollback")[0]["version"] == 1
    finish(job, 2)


def test_a_brake_outlasts_a_suspension_of_the_job(job, disk):
    brake(job, disk)
    launcher_and_agents = [job.launchers[0].pid, *(agent["pid"] for agent in job.events("agent_start"))]
    tracers = [pid for pid in job.pids() if processes.read(pid, "comm") == "tocsin-tracer\n"]
    for number in signal.SIGSTOP, signal.SIGCONT:
        for pid in launcher_and_agents + tracers:
            os.kill(pid, number)
    job.wait_until(lambda: is_braked(job) and {processes.state(pid) for pid in tracers} == {"T"}, "the brake to hold again")
    disk.thaw()
    finish(job, 2)
    assert not job.events("rollback")


@pytest.mark.search
@pytest.mark.parametrize("seed", range(3))
def test_memory_may_run_short_at_any_moment_of_checkpoints_and_rollbacks(job, seed):
    dice = random.Random(seed)
    show_spare(job, 800)
    job.start("sh", "-c", '"$@"; exit', "sh", ORDINARY, "holds_much", ranks=4, nodes=4, under=ON_TWO_CORES,
              flags=[*PROTECT, "--checkpoint-spill", job.folder])
    kills = 0
    # On a slow machine, the first shortages may all meet a store with nothing to give back.
    while kills < 4 or not job.events("brake"):
        assert kills < 16, "no shortage made the store brake"
        for _ in range(15):
            show_spare(job, dice.choice([800, 800, 60, 10]))
            time.sleep(dice.uniform(0, 0.3))
        confirmed = await_checkpoint(job)
        assert kill_rank(job, kills % 4)["version"] >= confirmed
        kills += 1
    finish(job, 4)
    assert len(job.events("rollback")) == 4 * kills
    assert not [event for event in job.events("checkpoint") if event["state"] == "bad_copy"]
