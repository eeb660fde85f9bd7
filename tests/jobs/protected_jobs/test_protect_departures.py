"""No drain or stop loses a confirmed checkpoint, and each command's status tells what happened."""

import contextlib
import ctypes
import os
import re
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import HAS_ROOT, processes, program, tool
from harness.disks import LoopDisk, memory_disk
from harness.job import HANG_LIMIT
from harness.network import Network, execute
from protecting import ORDINARY, finish, generation, needs_images, pid_of, tocsin

pytestmark = needs_images

SAVED = 85
ON_DEMAND = ["--protect", "--checkpoint-every", "1h"]
PATIENT = ["--stall-timeout", "never"]


@pytest.fixture
def full_disk(tmp_path):
    """A file system with room for small files, and for checkpoints once `ballast` is removed."""
    (tmp_path / "disk").mkdir()
    with memory_disk(tmp_path / "disk", "size=64m,mode=700") as disk:
        (disk / "ballast").write_bytes(bytes((64 << 20) - (256 << 10)))
        yield disk


def await_steps(job):
    job.wait_for_output("^step", count=len(job.records("step")) + 10)


def start(job, *flags, ranks, nodes):
    job.start(ORDINARY, "counts_aloud", ranks=ranks, nodes=nodes, flags=[*ON_DEMAND, *flags])
    await_steps(job)


def stop_rank(job, rank):
    """The signal passes through the tracer, and meanwhile the rank could still be parked."""
    pid = pid_of(job, rank)
    processes.strike(pid, signal.SIGSTOP)
    job.wait_until(lambda: all(processes.state(thread) in ("t", "T") for thread in os.listdir(f"/proc/{pid}/task")),
                   "the rank to stop")


def drain_at_once(job, *nodes):
    with ThreadPoolExecutor(len(nodes)) as pool:
        return [command.returncode for command in pool.map(lambda node: tocsin(job, "drain", node), nodes)]


def finish_with_no_step_twice(job, ranks):
    steps = finish(job, ranks)
    assert sorted(record["number"] for record in job.records("step")) == list(range(steps))


def check_turns(job, count):
    """Between any two departures, a new version was confirmed on the nodes that remained."""
    left = {}
    for event in job.events("eviction"):
        left[event["subject"]] = min(event["time_ns"], left.get(event["subject"], event["time_ns"]))
    times = sorted(left.values())
    confirmed = [event["time_ns"] for event in job.events("checkpoint") if event["state"] == "in_memory"]
    assert len(times) == count
    assert all(any(one < time < other for time in confirmed) for one, other in zip(times, times[1:]))


def test_of_three_drains_at_once_on_three_nodes_one_is_refused(job):
    start(job, ranks=3, nodes=3)
    assert sorted(drain_at_once(job, 0, 1, 2)) == [0, 0, 1]
    await_steps(job)
    finish_with_no_step_twice(job, 3)
    assert "is repeated" not in job.stdout


@contextlib.contextmanager
def stepping(thread):
    """Stops a thread. Yields a function that lets it run, one system call at a time, until a condition holds."""
    seize, interrupt, to_next_call, detach, any_child = 0x4206, 0x4207, 24, 17, 0x40000000
    ptrace = ctypes.CDLL(None).ptrace

    def run_until(condition):
        deadline, number = time.monotonic() + HANG_LIMIT, signal.SIGTRAP
        while not condition():
            assert ptrace(to_next_call, thread, None, ctypes.c_long(0 if number == signal.SIGTRAP else number)) == 0
            while not (stop := os.waitpid(thread, any_child | os.WNOHANG))[0]:
                assert time.monotonic() < deadline
                time.sleep(0.0001)
            number = os.WSTOPSIG(stop[1])

    assert ptrace(seize, thread, None, None) == 0 and ptrace(interrupt, thread, None, None) == 0
    os.waitpid(thread, any_child)
    try:
        yield run_until
    finally:
        ptrace(detach, thread, None, None)


def test_a_refusal_between_a_departure_and_its_rollback_leaves_the_ranks_parked(job, full_disk):
    start(job, *PATIENT, "--checkpoint-dir", full_disk / "saved", ranks=2, nodes=2)
    rank = pid_of(job, 0)
    tracer = int(re.search(r"TracerPid:\s*(\d+)", processes.read(rank, "status"))[1])
    with ThreadPoolExecutor() as pool, stepping(tracer) as run_tracer_until:
        drain = pool.submit(tocsin, job, "drain", 1)
        # The rollback waits until the old rank is gone, which the agent learns only after its tracer.
        run_tracer_until(lambda: processes.state(rank) == "Z")
        assert drain.result().returncode == 0 and tocsin(job, "checkpoint", "--stop").returncode == 1
        assert f"TracerPid:\t{tracer}\n" in processes.read(rank, "status")
    await_steps(job)
    finish_with_no_step_twice(job, 2)
    assert "is repeated" not in job.stdout


def test_a_drain_prints_half_a_line_only_once(job):
    job.start("sh", "-c", 'printf "depth 12"; "$@" >/dev/null; echo 345', "sh", ORDINARY, "files", ranks=3, nodes=3, flags=ON_DEMAND)
    assert tocsin(job, "checkpoint").returncode == 0 and tocsin(job, "drain", 0).returncode == 0
    (job.folder / "stop").touch()
    assert job.wait() == 0 and job.stdout == "depth 12345\n" * 3


def test_spares_take_turns_too(job):
    start(job, "--spare-nodes", 4, ranks=5, nodes=9)
    assert drain_at_once(job, 2, 5, 8) == [0, 0, 0]
    finish_with_no_step_twice(job, 5)
    check_turns(job, 3)


def test_sigterm_to_a_minority_with_spares_among_it(job):
    job.start_nodes(ORDINARY, "counts_aloud", ranks=5, nodes=7, flags=[*ON_DEMAND, "--spare-nodes", 2])
    await_steps(job)
    for node in (4, 5, 6):
        job.launchers[node].send_signal(signal.SIGTERM)
    assert {job.wait_for_exit(job.launchers[node]) for node in (4, 5, 6)} == {128 + signal.SIGTERM}
    finish_with_no_step_twice(job, 5)
    evictions = job.events("eviction")
    assert {event["subject"] for event in evictions} == {4, 5, 6}
    handed_over = {event["time_ns"]: int(re.search(r"(\d+) nodes that stay", event["cause"])[1])
                   for event in job.events("checkpoint") if event["state"] == "handed_over"}
    for eviction in evictions:
        gone = {event["subject"] for event in evictions if event["time_ns"] <= eviction["time_ns"]}
        assert any(time < eviction["time_ns"] and staying <= 7 - len(gone) for time, staying in handed_over.items()), \
            "each node holds a copy of another's checkpoint, so none may leave before those that stay have all the copies"


def test_nodes_that_get_no_checkpoint_do_not_lose_patience_together(job):
    """The stopped rank prevents checkpoints until the first departure rolls the job back."""
    start(job, *PATIENT, ranks=9, nodes=9)
    assert tocsin(job, "checkpoint").returncode == 0
    stop_rank(job, 0)
    assert drain_at_once(job, 1, 4, 7) == [0, 0, 0]
    finish(job, 9)
    check_turns(job, 3)


def test_a_drain_waits_for_a_checkpoint_that_is_slow_but_gets_on(job):
    """Each of the two nodes sends the other a copy of 16 MiB, at a rate that makes that take 40 s."""
    if why := Network.unavailable():
        pytest.skip(why)
    with Network(2) as network:
        job.start_nodes(ORDINARY, "holds_much", ranks=2, nodes=2, network=network, flags=[*ON_DEMAND, "--outage-timeout", "20s"])
        await_steps(job)
        execute(*network.enter(1), "tc", "-batch", "-", script="""qdisc add dev eth0 root handle 1: htb
            class add dev eth0 parent 1: classid 1:1 htb rate 3500kbit
            filter add dev eth0 parent 1: protocol ip u32 match ip dsfield 0x20 0xe0 flowid 1:1\n""")
        job.launchers[1].send_signal(signal.SIGTERM)
        assert job.wait_for_exit(job.launchers[1]) == 128 + signal.SIGTERM
        assert job.wait_until(lambda: job.events("rollback"), "the rollback")[0]["version"] == 1
        finish_with_no_step_twice(job, 2)


def test_on_a_full_disk_the_commands_fail_and_the_job_runs_on(job, full_disk):
    start(job, "--checkpoint-dir", full_disk / "saved", ranks=2, nodes=2)
    for words in (["checkpoint"], ["checkpoint", "--stop"], ["checkpoint", "--stop"]):
        command = tocsin(job, *words)
        assert command.returncode == 1 and "No space left on device" in command.stderr
        await_steps(job)
    job.wait_for_output("did not reach the disk: .* No space left on device")

    (full_disk / "ballast").unlink()
    assert tocsin(job, "checkpoint", "--stop").returncode == 0
    assert job.wait() == SAVED and generation(job) == 0


def test_a_flush_that_cannot_fit_leaves_the_disk_to_the_program(job, full_disk):
    os.truncate(full_disk / "ballast", 56 << 20)
    job.start(ORDINARY, "holds_much", flags=[*ON_DEMAND, "--checkpoint-dir", full_disk / "saved"])
    await_steps(job)
    with ThreadPoolExecutor() as pool:
        commands = pool.submit(lambda: [tocsin(job, "checkpoint") for _ in range(20)])
        while not commands.done():
            assert os.statvfs(full_disk).f_bavail > 0
    assert all("No space left on device" in command.stderr for command in commands.result())


def test_a_flush_that_fits_is_made_on_a_disk_that_is_nearly_full(job):
    # The image is sparse, and fallocate writes nothing to it.
    mounted = """mkdir disk && truncate -s 16G image && mkfs.ext4 -q -E root_owner -m0 -O ^has_journal -N 4096 image && mount -o loop image disk || exit 77
        fallocate -l $(($(df -BM --output=avail disk | tr -dc 0-9) - 150))M disk/ballast && exec "$@"; exit 77"""
    if not HAS_ROOT:
        pytest.skip("mounting a file system needs root")
    job.start(ORDINARY, "holds_much", flags=[*ON_DEMAND, "--checkpoint-dir", "disk/saved"],
              under=["unshare", "--mount", "sh", "-c", mounted, "sh"])
    job.wait_until(lambda: job.records("step") or not job.running(), "the first step")
    if job.launchers[0].poll() == 77:
        pytest.skip("a loop device cannot be mounted here")
    assert tocsin(job, "checkpoint", "--stop").returncode == 0 and job.wait() == SAVED


def write_to_a_full_disk(job, relief, times=1, folder="saved"):
    """The ballast stands in for a flush under a quota. The program does not check its write."""
    if not HAS_ROOT:
        pytest.skip("mounting a file system needs root")
    mounted = f'''mkdir disk && mount -t tmpfs -o size=4m disk disk || exit
        for time in $(seq {times}); do until test -e filled/$time; do sleep 0.1; done; sleep 0.5; {relief}; done &
        "$@" && cp disk/log .'''
    fill = "fallocate -l $(df -B1 --output=avail disk | tail -1) disk/ballast; touch filled/$time"
    writes = f"for time in $(seq {times}); do {fill}; seq 20000; done"
    (job.folder / "filled").mkdir()
    job.start(program("file_steps"), "@a", f"0:exec >> disk/log; {writes}; rm -f disk/ballast",
              flags=[*ON_DEMAND, "--checkpoint-dir", folder, "--protect-ignore", "filled", "--protect-ignore", "disk/ballast"],
              under=["unshare", "--mount", "sh", "-c", mounted, "sh"])
    job.wait_for_output("^at a")
    command = tocsin(job, "checkpoint")
    assert command.returncode == 0 if folder == "saved" else "is in memory" in command.stderr
    (job.folder / "a").touch()
    assert job.wait() == 0
    return (job.folder / "log").read_text().split()


def test_a_write_that_finds_the_disk_full_is_made_once_more(job):
    assert len(write_to_a_full_disk(job, "rm -f disk/ballast")) == 20000


def test_it_is_made_again_and_again_beside_a_flush_that_has_failed(job, full_disk):
    assert len(write_to_a_full_disk(job, "rm -f disk/ballast", 3, full_disk / "saved")) == 60000


def test_a_flush_goes_round_one_full_disk_and_says_so(job, full_disk):
    job.plan(ORDINARY, "counts_aloud", ranks=4, nodes=4, flags=ON_DEMAND)
    for node in range(4):
        job.start_node(node, flags=["--checkpoint-dir", full_disk / "saved" if node == 2 else f"saved{node}"])
    await_steps(job)
    assert "is on disk" in tocsin(job, "checkpoint").stdout
    job.wait_for_output("with fewer copies than usual: node 2: .* No space left on device")
    assert tocsin(job, "checkpoint", "--stop").returncode == 0
    assert job.wait() == SAVED


def test_one_disk_of_three_confirms_nothing_until_the_user_gives_up_the_others(job):
    job.plan(ORDINARY, "counts_aloud", ranks=3, nodes=3, flags=ON_DEMAND)
    for node in range(3):
        job.start_node(node, flags=["--checkpoint-dir", f"saved{node}"])
    await_steps(job)
    assert "is on disk" in tocsin(job, "checkpoint").stdout
    agents = [job.agent_pid(1), job.agent_pid(2)]
    processes.send(agents, signal.SIGSTOP)
    processes.send(agents, signal.SIGKILL)
    job.wait_until(lambda: job.events("rollback"), "the rollback")
    assert "hold only 1 of the 3 parts of checkpoint 1" in tocsin(job, "checkpoint").stderr
    next(job.folder.glob("saved0/version-1.*/written-3")).unlink()
    assert "is on disk" in tocsin(job, "checkpoint").stdout


def test_a_stop_that_loses_contact_does_not_claim_success(job):
    start(job, *PATIENT, "--checkpoint-dir", "saved", ranks=2, nodes=2)
    stop_rank(job, 1)
    with ThreadPoolExecutor() as pool:
        command = pool.submit(tocsin, job, "checkpoint", "--stop")
        time.sleep(2)  # If the order has not arrived by now, the command fails all the same.
        job.close()
    assert command.result().returncode == 1


def test_sigterm_ends_a_job_that_cannot_take_a_checkpoint(job):
    start(job, *PATIENT, "--checkpoint-dir", "saved", ranks=2, nodes=2)
    stop_rank(job, 1)
    job.launchers[0].send_signal(signal.SIGTERM)
    assert job.wait() == 1 and "could not be saved: no checkpoint could be taken" in job.stderr


@pytest.mark.parametrize("spares, status", [(0, 1), (1, 0)])
def test_a_node_leaves_only_if_the_others_have_room_for_its_checkpoints(job, spares, status):
    """Four nodes need four times a rank's image each, and three with the same ranks need eight."""
    job.start(ORDINARY, "holds_much", ranks=4, nodes=4 + spares,
              flags=[*ON_DEMAND, "--spare-nodes", spares, "--checkpoint-memory", "110M", "--checkpoint-spill", "none"])
    await_steps(job)
    drain = tocsin(job, "drain", 1)
    assert drain.returncode == status and ("no room" in drain.stderr) == bool(status)
    for _ in range(3):
        assert tocsin(job, "checkpoint").returncode == 0
    assert bool(job.events("eviction")) != bool(status)
    finish_with_no_step_twice(job, 4)


@pytest.mark.parametrize("size, status", [("1m", 1), ("1g", 0)])
def test_a_spill_folder_counts_for_the_room_that_it_has(job, size, status):
    if not HAS_ROOT:
        pytest.skip("mounting a file system needs root")
    mounted = f'mkdir spill && mount -t tmpfs -o size={size} none spill && exec "$@"'
    job.start(ORDINARY, "holds_much", ranks=4, nodes=4, under=["unshare", "--mount", "sh", "-c", mounted, "sh"],
              flags=[*ON_DEMAND, "--checkpoint-memory", "110M", "--checkpoint-spill", job.folder / "spill"])
    await_steps(job)
    drain = tocsin(job, "drain", 1)
    assert drain.returncode == status and ("no room" in drain.stderr) == bool(status)
    for _ in range(3):
        assert tocsin(job, "checkpoint").returncode == 0
    finish_with_no_step_twice(job, 4)


@pytest.mark.skipif(not HAS_ROOT, reason="mounting a file system needs root")
def test_nodes_that_share_a_spill_disk_do_not_all_count_on_it(job):
    """The disk has room for what the heir would add, but not for the larger parity on the others as well."""
    mounted = 'mkdir spill && mount -t tmpfs -o size=290m none spill && exec "$@"'
    job.start(ORDINARY, "holds_much", ranks=5, nodes=5, under=["unshare", "--mount", "sh", "-c", mounted, "sh"],
              flags=[*ON_DEMAND, "--checkpoint-memory", "27M", "--checkpoint-spill", job.folder / "spill"])
    await_steps(job)
    for _ in range(3):
        drain = tocsin(job, "drain", 4)
        assert drain.returncode == 1 and "no room" in drain.stderr
    assert tocsin(job, "checkpoint").returncode == 0
    finish_with_no_step_twice(job, 5)


@pytest.mark.parametrize("spares, status", [(0, 1), (1, 0)])
@pytest.mark.usefixtures("as_lone_user")
def test_a_node_leaves_only_if_its_heir_has_the_descriptors(job, spares, status):
    """The limit will do for 12 ranks with their checkpoints, but not for 24."""
    job.start(ORDINARY, "counts_aloud", ranks=24, nodes=2 + spares, flags=[*ON_DEMAND, "--spare-nodes", spares],
              under=["prlimit", "--nofile=256"])
    await_steps(job)
    drain = tocsin(job, "drain", 1)
    assert drain.returncode == status and ("too few file descriptors" in drain.stderr) == bool(status)
    finish_with_no_step_twice(job, 24)


HIDES_THE_LIMIT = """#include <sys/statvfs.h>
int statvfs(const char* path, struct statvfs* disk) {
  *disk = (struct statvfs){.f_frsize = 4096, .f_blocks = 1 << 30, .f_bfree = 1 << 30, .f_bavail = 1 << 30};
  return 0;
}"""


@pytest.mark.skipif(not HAS_ROOT, reason="mounting a file system needs root")
def test_a_drain_waits_for_a_quota_on_the_spill_folder_to_be_raised(job):
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", job.folder / "quota.so"], input=HIDES_THE_LIMIT, text=True, check=True)
    mounted = ('mkdir spill && mount -t tmpfs -o size=1m none spill && echo $$ >namespace && '
               'LD_PRELOAD="$PWD/quota.so $LD_PRELOAD" exec "$@"')
    job.start(ORDINARY, "holds_much", ranks=4, nodes=4, under=["unshare", "--mount", "sh", "-c", mounted, "sh"],
              flags=[*ON_DEMAND, "--checkpoint-memory", "110M", "--checkpoint-spill", job.folder / "spill"])
    await_steps(job)
    drain = tocsin(job, "drain", 1)
    assert drain.returncode == 1 and "no room" in drain.stderr
    assert tocsin(job, "checkpoint").returncode == 0
    subprocess.run(["nsenter", "--mount", "--target", (job.folder / "namespace").read_text().strip(),
                    "mount", "-o", "remount,size=1g", job.folder / "spill"], check=True)
    assert tocsin(job, "drain", 1).returncode == 0
    for _ in range(3):
        assert tocsin(job, "checkpoint").returncode == 0
    finish_with_no_step_twice(job, 4)


@pytest.mark.parametrize("spares, status", [(0, 1), (1, 0)])
def test_a_spill_disk_that_has_stalled_counts_as_full_for_a_drain(job, tmp_path, spares, status):
    with LoopDisk(tmp_path / "loop") as disk:
        if not disk.is_mounted:
            pytest.skip("a loop mount needs root")
        job.start(ORDINARY, "holds_much", ranks=4, nodes=4 + spares,
                  flags=[*ON_DEMAND, "--spare-nodes", spares, "--checkpoint-memory", "110M", "--checkpoint-spill", disk.path])
        await_steps(job)
        disk.freeze()
        drain = tocsin(job, "drain", 1)
        assert drain.returncode == status and ("no room" in drain.stderr) == bool(status)
        assert tocsin(job, "checkpoint").returncode == 0
        disk.thaw()
        finish_with_no_step_twice(job, 4)


def test_a_drain_that_would_only_just_fit_leaves_a_job_that_goes_on(job):
    """The limit has room for eight images, but not for the buffers that hold them."""
    job.start(ORDINARY, "holds_much", ranks=4, nodes=4,
              flags=[*ON_DEMAND, "--checkpoint-memory", "137M", "--checkpoint-spill", "none"])
    await_steps(job)
    for _ in range(3):
        assert tocsin(job, "checkpoint").returncode == 0
    tocsin(job, "drain", 1)
    for _ in range(3):
        assert tocsin(job, "checkpoint").returncode == 0
    finish_with_no_step_twice(job, 4)


@pytest.mark.parametrize("failure", ["MPI_Abort(MPI_COMM_WORLD, 85)", "MPI_Finalize(); return 85"])
def test_a_program_that_fails_with_85_does_not_pass_for_saved(job, failure):
    subprocess.run([tool("mpicc"), "-xc", "-", "-o", job.folder / "model"], check=True, text=True,
                   input=f"#include <mpi.h>\nint main(void) {{ MPI_Init(0, 0); {failure}; }}")
    job.start("./model", flags=[*ON_DEMAND, "--checkpoint-dir", "saved"])
    assert job.wait() == 1 and "85" in job.stderr
    assert not (job.folder / "saved" / ".tocsin-stopped").exists()
