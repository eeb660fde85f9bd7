"""Ranks that leap from 30 to 85% of a real cgroup's limit, beside a store that has filled the rest, are not killed (promise 22)."""

import os

import pytest
from harness import HANG_LIMIT, program, tool
from protecting import await_rollback, needs_images

pytestmark = needs_images

LIMIT = 500  # MiB, for the ranks and all of Tocsin.
IN_CGROUP = ["sh", "-c", 'echo $$ >/sys/fs/cgroup/job/cgroup.procs; exec "$@"', "sh"]
OWN_DISK = ["--checkpoint-spill", "/disk"]
ONLY_NFS = ["--checkpoint-spill", "none", "--checkpoint-dir", "/nfs3/saved", "--wdir", "/nfs3"]


def start(job, guests, leaps, flags, *settings, percents=(30, 85), ranks=2, **options):
    guests.run(0, "cd /sys/fs/cgroup; echo +memory >cgroup.subtree_control; mkdir job; cd job; " + "; ".join(settings))
    job.plan(program("fills_memory"), job.folder, *[LIMIT * percent // 100 // ranks for percent in percents] * leaps,
             ranks=ranks, nodes=1,
             flags=["--protect", "--checkpoint-every", "1h", *flags])
    job.start_node(0, prefix=[*guests.enter(0), *IN_CGROUP], **options)


def count(guests, file, name):
    return int(guests.run(0, f"grep '^{name} ' /sys/fs/cgroup/job/memory.{file}").split()[1])


def go_to_stage(job, stage):
    (job.folder / f"stage.{stage}").touch()
    job.wait_until(lambda: f"holding stage={stage}\n" in job.stdout or job.events("death"), f"stage {stage}")
    assert not job.events("death")


def leap(job, guests, number):
    """Returns the MiB that the store had in memory before. None of it is unused, so it has to move."""
    go_to_stage(job, 2 * number)
    guests.run(0, f"{tool('tocsin')} checkpoint --timeout {HANG_LIMIT}s")
    held = count(guests, "stat", "shmem") >> 20
    go_to_stage(job, 2 * number + 1)
    assert count(guests, "events", "oom") == 0
    return held


def finish(job, ranks=2):
    (job.folder / "stop").touch()
    assert job.wait() == 0 and len(job.records("passed")) == ranks


def leap_often(job, guests, leaps, limit, extra_leaps=0):
    """Only leaps that meet a full store count. After a late brake the store stays small for a few checkpoints."""
    start(job, guests, leaps + extra_leaps, OWN_DISK, f"echo {LIMIT}M >{limit}")
    were_full = []
    while sum(were_full) < leaps:
        assert len(were_full) < leaps + extra_leaps, "the store has not taken its memory back"
        were_full.append(leap(job, guests, len(were_full)) > LIMIT // 4)
    assert job.events("brake")
    assert await_rollback(job, lambda: guests.run(0, f"kill -9 {job.events('start')[0]['pid']}"))["version"] == len(were_full)
    finish(job)
    assert count(guests, "events", "oom") == 0


@pytest.mark.parametrize("limit, leaps", [("memory.max", 2), ("memory.high", 1)])
def test_ranks_that_leap_are_not_killed(job, new_guests, limit, leaps):
    leap_often(job, new_guests(1), leaps, limit)


@pytest.mark.search
def test_ranks_that_leap_a_hundred_times_are_not_killed(job, new_guests):
    leaps = int(os.environ.get("TOCSIN_LEAPS", 100))
    leap_often(job, new_guests(1), leaps, "memory.max", extra_leaps=leaps)


def test_ranks_that_leap_in_one_call_cost_at_most_one_rollback(job, new_guests):
    guests = new_guests(1)
    # The disk takes 20 MB/s, so that the store cannot win the race.
    slow_disk = 'echo +io >../cgroup.subtree_control; echo "$(mountpoint -d /disk) wbps=20000000" >io.max'
    start(job, guests, 1, OWN_DISK, f"echo {LIMIT}M >memory.max", slow_disk, ranks=1, env={"POPULATES_AT_ONCE": "1"})
    go_to_stage(job, 0)
    guests.run(0, f"{tool('tocsin')} checkpoint --timeout {HANG_LIMIT}s")
    (job.folder / "stage.1").touch()
    job.wait_for_output("^holding stage=1")
    finish(job, 1)
    assert len(job.events("rollback")) <= 1
    if job.events("rollback"):
        # Known issue (stalls): Ranks that take the store's memory in one system call, as with `MAP_POPULATE`, can be killed for
        # it, once on each node.
        pytest.xfail("a known issue: the brake cannot stop a rank within a call")


class Killed(Exception):
    pass


# Known issue (ends): With neither a local disk nor a `--checkpoint-dir`, ranks that outgrow the store's margin are killed, and if
# they keep doing so the job ends.
@pytest.mark.xfail(raises=Killed, strict=True, reason="a known issue")
def test_ranks_that_leap_are_not_killed_where_nothing_can_overflow(job, new_guests):
    guests = new_guests(1)
    start(job, guests, 1, ["--checkpoint-spill", "none"], f"echo {LIMIT}M >memory.max")
    go_to_stage(job, 0)
    guests.run(0, f"{tool('tocsin')} checkpoint --timeout {HANG_LIMIT}s")
    (job.folder / "stage.1").touch()
    job.wait_until(lambda: "holding stage=1\n" in job.stdout or job.events("death"), "stage 1")
    if count(guests, "events", "oom_kill"):
        raise Killed()
    finish(job)


def test_where_one_kill_would_end_the_node_the_store_runs_no_race(job, new_guests):
    guests = new_guests(1)
    start(job, guests, 1, OWN_DISK, f"echo {LIMIT}M >memory.max", "echo 1 >memory.oom.group")
    assert leap(job, guests, 0) < LIMIT // 8
    finish(job)


def test_a_node_without_a_disk_makes_room_on_the_file_server(job, new_guests, full):
    """The ranks begin so small that two versions fit in memory. With its folder on NFS, Tocsin itself takes a fifth of this node."""
    if not full:
        pytest.skip("it takes minutes: pass --full")
    guests = new_guests(1).start_nfs()
    guests.run(0, "modprobe nfsv3; mkdir /nfs3; mount -t nfs -o vers=3 g0:/disk/export /nfs3")
    start(job, guests, 1, ONLY_NFS, f"echo {LIMIT}M >memory.max", percents=(12, 70))
    assert leap(job, guests, 0) > LIMIT // 9
    assert guests.run(0, "find /disk/export -name '.nfs*' -size +16M")
    assert await_rollback(job, lambda: guests.run(0, f"kill -9 {job.events('start')[0]['pid']}"))["version"] == 1
    finish(job)
    assert guests.run(0, "find /disk/export -size +1M -o -name '.nfs*' -o -name 'drafts.*'") == ""
