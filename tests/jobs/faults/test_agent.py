"""The agent's own port, its event log, and its limits."""

import contextlib
import fcntl
import os
import random
import resource
import socket
import subprocess
import termios
import time

import pytest
from harness import SANITIZED, processes, program, tool


def listening_port(pid):
    listing = subprocess.run(["ss", "-Hltnp"], capture_output=True, text=True, check=True).stdout
    (line,) = [line for line in listing.splitlines() if f"pid={pid}," in line]
    return int(line.split()[3].rpartition(":")[2])


def test_unauthenticated_connections_neither_fill_the_agent_nor_keep_ranks_out(job):
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    job.start("sh", "-c", 'echo waiting; until test -e go; do sleep 0.05; done; exec "$@"', "wrapper",
              program("restartable"), 0, ranks=8, nodes=2)
    job.wait_for_output("^waiting", count=8)
    agents = [job.agent_pid(node) for node in range(2)]
    before = [processes.descriptor_count(agent) for agent in agents]

    noise = random.Random(1)
    with contextlib.ExitStack() as crowd:
        for address in [("127.0.0.1", listening_port(agent)) for agent in agents]:
            datagrams = crowd.enter_context(socket.socket(type=socket.SOCK_DGRAM))
            for _ in range(min(2000, most // 3)):
                outsider = crowd.enter_context(socket.create_connection(address))
                outsider.sendall(noise.randbytes(noise.choice([0, 1, 63, 64, 500])))
                datagrams.sendto(noise.randbytes(noise.randrange(2000)), address)
        for agent, count in zip(agents, before):
            assert processes.descriptor_count(agent) < count + 200
        (job.folder / "go").touch()
        (job.folder / "stop").touch()
        assert job.wait() == 0
    assert all(event["datagrams_rejected"] > 0 for event in job.events("counters"))


def test_the_event_log_records_every_step_of_a_crash(job):
    began = time.time_ns()
    job.start(program("load"), ranks=8, nodes=4)
    job.wait_for_output("^running", count=8)
    pid = job.rank_pid(5)
    job.kill_rank(5)
    job.wait_until(lambda: any(e["cause"] == "shrink" for e in job.events("agreement")), "a shrink")
    (job.folder / "stop").touch()
    assert job.wait() == 0

    assert all(began < event["time_ns"] < time.time_ns() and "cause" in event for event in job.events())
    (death,) = job.events("death")
    assert (death["node"], death["rank"], death["pid"]) == (2, 5, pid)
    assert death["cause"] == "was killed by SIGKILL"
    for kind in ["agent_start", "death_notice", "revoke", "agent_end", "counters"]:
        assert {event["node"] for event in job.events(kind)} == {0, 1, 2, 3}, kind
    assert all(event["time_ns"] >= death["time_ns"] for event in job.events("death_notice"))
    assert sum(event["death_notices_sent"] for event in job.events("counters")) >= 3


def test_an_event_log_that_nobody_reads_holds_up_no_rank(job):
    os.mkfifo(job.folder / "pipe")
    reader = os.open(job.folder / "pipe", os.O_RDWR)
    with contextlib.suppress(BlockingIOError):
        os.set_blocking(reader, False)
        while True:
            os.write(reader, b"\n" * 4096)
    job.launch(tool("mpiexec"), "-n", 4, "--local-nodes", 2, "--events", "pipe",
               program("rank_failure"), "recover", 1, "after_init", "kill")
    job.wait_for_output("^survivor size=3", count=3)
    os.read(reader, 1 << 20)
    assert job.wait() == 0
    os.close(reader)


def test_an_event_log_whose_reader_has_gone_costs_only_the_log(job):
    reading, writing = os.pipe()
    job.launch(tool("mpiexec"), "-n", 4, "--local-nodes", 2, "--events", f"/dev/fd/{writing}",
               program("load"), pass_fds=[writing])
    job.wait_for_output("^running", count=4)
    os.close(reading)
    os.close(writing)
    job.kill_rank(1)
    (job.folder / "stop").touch()
    assert (job.wait(), job.stderr) == (0, "")


def test_a_limit_on_the_size_of_files_is_named(run):
    job = run("true", preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 20, 1 << 20)))
    assert job.status == 1
    assert "ulimit -f" in job.stderr


@pytest.mark.usefixtures("as_lone_user")
def test_too_few_descriptors_is_reported_once_with_the_remedy(run):
    job = run("true", ranks=64, nodes=2,
              preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (128, 128)))
    assert job.status != 0
    assert job.stderr.count("ulimit -n") == 1


@pytest.mark.parametrize("nodes", [1, 2])
@pytest.mark.usefixtures("as_lone_user")
def test_links_that_wait_for_busy_ranks_do_not_use_up_the_agents_descriptors(job, nodes):
    # Without privilege, the same limit applies to descriptors in flight to ranks over Unix sockets.
    unprivileged = ["setpriv", "--bounding-set=-sys_admin,-sys_resource"] if os.geteuid() == 0 else []
    job.launch(*unprivileged, tool("mpiexec"), "-n", 96, "--local-nodes", nodes, program("all_pairs"),
               preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (2048, 2048)))
    assert (job.wait(), job.stderr) == (0, "")


def test_rank_0_reads_a_terminal_from_its_own_process_group(job):
    ours, theirs = os.openpty()
    job.start("sh", "-c", 'test "$TOCSIN_RANK" != 0 || head -n 1', ranks=2, stdin=theirs,
              preexec_fn=lambda: fcntl.ioctl(0, termios.TIOCSCTTY, 0))
    os.write(ours, b"typed\n")
    assert (job.wait(), job.stdout) == (0, "typed\n")
    os.close(ours)
    os.close(theirs)


def test_a_crash_that_ends_the_job_still_leaves_a_whole_core(run):
    _, most = resource.getrlimit(resource.RLIMIT_CORE)
    pattern = processes.text_of("/proc/sys/kernel/core_pattern")
    if SANITIZED or most != resource.RLIM_INFINITY or not pattern.startswith("core"):
        pytest.skip("cores are not written to the working directory here")
    job = run(program("rank_failure"), "wait", 1, "after_init", "heavy_segv", ranks=4, nodes=2,
              preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_CORE, (most, most)))
    assert job.status == 139
    (core,) = job.folder.glob("core*")
    size = core.stat().st_size
    core.unlink()
    assert size > 128 << 20
