"""A job that keeps its checkpoints on NFS waits for an export that the server withdraws, as in a failover (promises 15, 20 and 22)."""

import contextlib

import pytest
from harness import HANG_LIMIT, program, tool
from protecting import await_rollback, needs_images, pid_of
from storing import WITH_SHOWN_MEMORY, show_spare, tiers

pytestmark = needs_images

HOME = "/disk/export/home"
EXPORT = f"exportfs -r; exportfs -o rw,sync,no_root_squash,no_subtree_check,fsid=7 198.18.0.0/24:{HOME}"
# While it has another export for this client, the server answers ESTALE. With none, it answers EACCES.
STALE = f"exportfs -u 198.18.0.0/24:{HOME}"
DENIED = "exportfs -ua"
MOUNTS = {"3": f"vers=3 g0:{HOME}", "4.2": "vers=4.2 g0:/home"}
FLAGS = ["--protect", "--checkpoint-every", "1h", "--pause-tolerance", "25s", "--stall-timeout", "2m", "--outage-timeout", "5m",
         "--checkpoint-spill", "none", "--checkpoint-dir", "/run/nfs/saved", "--wdir", "/disk/work"]


@pytest.mark.parametrize("version, withdrawal", [("3", STALE), ("4.2", STALE), ("4.2", DENIED)], ids=["3", "4.2", "denied"])
def test_buffers_and_images_on_a_missing_export_are_waited_for(job, new_guests, full, version, withdrawal):
    """The one guest is the server's client too. One job meets three outages, since a guest takes long to boot."""
    def save():
        guests.run(0, f"{tool('tocsin')} checkpoint --timeout {HANG_LIMIT}s")

    def count_waits(cause):
        return sum(cause in event["cause"] for event in job.events("wait"))

    @contextlib.contextmanager
    def outage(cause):
        """It lasts until the job has named its wait."""
        before = count_waits(cause)
        guests.run(0, f"sync; echo 1 >/proc/sys/vm/drop_caches; {withdrawal}")
        yield
        job.wait_until(lambda: count_waits(cause) > before, cause)
        guests.run(0, EXPORT)

    def await_restore(count):
        job.wait_until(lambda: sum(event["state"] == "restored" for event in job.events("checkpoint")) >= count, "the restore")

    if not full:
        pytest.skip("it takes minutes: pass --full")
    guests = new_guests(1).start_nfs()
    guests.run(0, f"modprobe -a nfsv3 nfsv4; mkdir /disk/work /disk/home {HOME} /run/nfs; mount --bind /disk/home {HOME}; "
                  f"{EXPORT}; mount -t nfs -o {MOUNTS[version]} /run/nfs")
    show_spare(job, 800)
    job.start(program("fills_memory"), job.folder, 17, ranks=2, nodes=3, flags=[*FLAGS, "--spare-nodes", 1],
              under=[*guests.enter(0), *WITH_SHOWN_MEMORY])
    job.wait_for_output("^holding")
    save()

    with outage("to take checkpoints out of memory"):
        show_spare(job, -10)
    job.wait_until(lambda: len(job.events("brake")) >= 2, "the buffers to move")
    assert guests.run(0, "find /disk/home -name '.nfs*' -size +16M")

    # The others rebuild this node's image from their mappings.
    agent = next(event["pid"] for event in job.events("agent_start") if event["node"] == 1)
    with outage("the disk, to keep checkpoints in /run/nfs/saved"):
        guests.run(0, f"kill -9 {agent}")
    await_restore(1)

    save()
    assert tiers(job)[-1] == "folder"
    with outage("the disk, to read a checkpoint from /run/nfs/saved"):
        assert await_rollback(job, lambda: guests.run(0, f"kill -9 {pid_of(job, 0)}"))["version"] == 2
    await_restore(2)

    (job.folder / "stop").touch()
    assert job.wait() == 0 and len(job.records("passed")) == 2
    assert {event["attempt"] for event in job.events("rollback")} == {1, 2} and "checkpoint -1" not in job.stderr
    assert not [event for event in job.events("checkpoint") if event["state"] == "bad_copy"]
    assert guests.run(0, "find /disk/home -name '.nfs*' -o -name 'drafts.*'") == ""
