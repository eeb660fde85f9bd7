"""On nodes without disks, a program that fills 85% of a real cgroup's limit is protected through NFS, and one that fills 40% in memory."""

import contextlib
import subprocess

import pytest
from harness import HANG_LIMIT, program, tool
from protecting import await_rollback, needs_images
from storing import tiers

pytestmark = needs_images

LIMIT = 400  # MiB, for each node's rank and all of Tocsin.
FULL = LIMIT * 85 // 100
SIZES = {"steady": [FULL], "growing": [1, FULL // 2, FULL], "spiking": [1, FULL, 1, FULL]}
IN_CGROUP = ["sh", "-c", 'echo $$ >/sys/fs/cgroup/job/cgroup.procs; exec "$@"', "sh"]


def limit_memory(guests, mebibytes):
    guests.run_on_each(guests.nodes,
                       f"cd /sys/fs/cgroup; echo +memory >cgroup.subtree_control; mkdir job; echo {mebibytes}M >job/memory.max")


def oom_kills(guests, nodes):
    return sum(int(line.split()[1]) for line in guests.run_on_each(nodes, "grep 'oom_kill ' /sys/fs/cgroup/job/memory.events"))


@pytest.fixture
def guests(new_guests, full):
    if not full:
        pytest.skip("on an overloaded machine a guest stalls until it is evicted: pass --full")
    guests = new_guests(3).start_nfs()
    guests.run(0, "modprobe nfsv3; mkdir /nfs3; mount -t nfs -o vers=3 g0:/disk/export /nfs3")
    limit_memory(guests, LIMIT)
    return guests


def start(job, guests, sizes):
    job.plan(program("fills_memory"), job.folder, *sizes, ranks=2, nodes=3, network=guests,
             flags=["--protect", "--checkpoint-every", "1h", "--checkpoint-dir", "/nfs3/saved", "--wdir", "/nfs3",
                    "--spare-nodes", 1, "--outage-timeout", "5m"])
    for node in guests.nodes:
        job.start_node(node, prefix=IN_CGROUP)


def save_through_nfs(job, guests):
    """Two full images are written and read back, at a few MB/s under emulation. So each HANG_LIMIT must see one of those four moves."""
    def mebibytes_moved():
        return sum(map(int, guests.run(0, "grep '^io ' /proc/net/rpc/nfsd").split()[1:])) >> 20

    before = mebibytes_moved()
    job.launch(*guests.enter(0), tool("tocsin"), "checkpoint", "--timeout", "1h")
    asking = job.launchers.pop()
    for moves in range(1, 5):
        with contextlib.suppress(subprocess.TimeoutExpired):
            asking.wait(HANG_LIMIT)
        if asking.poll() is not None or mebibytes_moved() - before < moves * FULL:
            break
    assert asking.poll() == 0, asking.errors.read_text()


@pytest.mark.parametrize("sizes", SIZES.values(), ids=SIZES)
def test_nothing_is_killed_for_memory(job, guests, sizes):
    start(job, guests, sizes)
    for stage in range(len(sizes)):
        (job.folder / f"stage.{stage}").touch()
        job.wait_for_output(f"^holding stage={stage}")
        save_through_nfs(job, guests)
    chosen = [event["tier"] for event in job.events("checkpoint_tier") if event["node"] == 0]
    assert chosen[-1] == "folder" and (1 in sizes or "memory" not in chosen)
    assert oom_kills(guests, [1]) == 0

    assert await_rollback(job, lambda: guests.power_off(1))["version"] == len(sizes)
    job.wait_until(lambda: any(event["state"] == "restored" for event in job.events("checkpoint")), "the restore")
    save_through_nfs(job, guests)
    (job.folder / "stop").touch()
    assert job.wait() == 0 and len(job.records("passed")) == 2
    assert oom_kills(guests, [0, 2]) == 0
    assert ("memory" in chosen) == (1 in sizes)


def test_a_job_that_fills_two_fifths_is_protected_in_memory_alone(job, new_guests, full):
    """Of twenty nodes, the two with ranks and the first spare are guests. Every node holds as much parity as if all had ranks."""
    def save():
        guests.run(0, f"{tool('tocsin')} checkpoint --timeout {HANG_LIMIT}s")

    if not full:
        pytest.skip("on an overloaded machine a guest stalls until it is evicted: pass --full")
    limit, nodes = 1024, 20
    guests = new_guests(3).add_native_hosts(nodes - 3)
    limit_memory(guests, limit)
    job.plan(program("fills_memory"), job.folder, limit * 2 // 5 + 1, ranks=2, nodes=nodes, network=guests,
             flags=["--protect", "--checkpoint-every", "1h", "--spare-nodes", nodes - 2, "--outage-timeout", "5m"])
    for node in range(nodes):
        job.start_node(node, prefix=IN_CGROUP if node in guests.nodes else ())
    job.wait_for_output("^holding")
    save()
    save()
    assert tiers(job) == ["one_copy"] and oom_kills(guests, [1]) == 0

    assert await_rollback(job, lambda: guests.power_off(1))["version"] == 2
    job.wait_until(lambda: any(event["state"] == "restored" for event in job.events("checkpoint")), "the restore")
    try:
        save()
    except AssertionError as error:
        if "which one copy and its parity need" in str(error):
            # Known issue (stalls): A job that fills 40% of its nodes, with no disk or folder, may find no room for a checkpoint
            # after a rollback.
            pytest.xfail("a known issue: a job that just fits one copy has no room after a rollback")
        raise
    (job.folder / "stop").touch()
    assert job.wait() == 0 and len(job.records("passed")) == 2
    assert tiers(job, 2) == ["one_copy"] and oom_kills(guests, [0, 2]) == 0


def test_a_file_server_that_stalls_amid_the_images_evicts_nobody(job, guests):
    start(job, guests, [100])
    job.wait_for_output("^holding")
    job.launch(*guests.enter(0), tool("tocsin"), "checkpoint", "--timeout", "5m")
    guests.run(0, "until find /disk/export -path '*/drafts.*' -size +4M | grep -q .; do sleep 0.1; done; rpc.nfsd 0")
    job.wait_for_output(r"has waited \d\d s for the disk")
    guests.run(0, "exportfs -r; rpc.nfsd --grace-time 10 8")
    job.wait_for_output("is on disk")
    (job.folder / "stop").touch()
    assert job.wait() == 0 and not job.events("eviction") and not job.events("rollback")


def test_ranks_that_outgrow_a_node_without_a_disk_cost_it_no_checkpoint(job, guests):
    """Nothing can take the store's memory elsewhere, so the kernel has to kill. The peak does not come again."""
    job.plan(program("fills_memory"), job.folder, 30, FULL, ranks=3, nodes=3, network=guests,
             flags=["--protect", "--checkpoint-every", "1h", "--checkpoint-spill", "none", "--outage-timeout", "5m"])
    for node in guests.nodes:
        job.start_node(node, prefix=IN_CGROUP)
    job.wait_for_output("^holding")
    guests.run(0, f"{tool('tocsin')} checkpoint --timeout {HANG_LIMIT}s")
    assert await_rollback(job, (job.folder / "stage.1").touch)["version"] == 1
    (job.folder / "stage.1").rename(job.folder / "stop")
    assert job.wait() == 0 and len(job.records("passed")) == 3
    assert oom_kills(guests, guests.nodes) > 0 and not job.events("eviction")
