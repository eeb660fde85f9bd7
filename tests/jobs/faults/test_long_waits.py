"""Each wait for a process is named and ends, and a pause of the whole job adds nothing to it."""

import os
import re
import signal
import sys
import time

import pytest
from harness import SANITIZED, processes, program
from harness.disks import LoopDisk
from harness.file_server import StalledFileSystem
from protecting import ORDINARY, finish, generation, kill_rank, needs_images

SHORT_OUTAGE = ["--outage-timeout", "3s"]


def has_waited(job, what):
    return any(what in event["cause"] for event in job.events("wait"))


def start_with_prelude(job, prelude, *flags):
    """Rank 1 runs `prelude` before its program."""
    script = f'[ $TOCSIN_RANK = 0 ] || {prelude}; exec "$@"'
    job.start("sh", "-c", script, "sh", program("restartable"), 0, ranks=2, nodes=2, flags=flags)


def test_a_first_rank_that_never_calls_mpi_init_is_named_and_ends_the_job(job):
    os.mkfifo(job.folder / "stalled")
    start_with_prelude(job, "read line <stalled", "--outage-timeout", "12s")
    assert job.wait(limit=90) == 127
    assert has_waited(job, "to call MPI_Init") and "has not started within --outage-timeout" in job.stderr


def test_a_first_rank_may_compute_before_mpi_init_for_as_long_as_it_needs(job):
    (job.folder / "stop").touch()
    work = "import time\nwhile time.process_time() < 7: pass"
    start_with_prelude(job, f'{sys.executable} -c "{work}"', *SHORT_OUTAGE)
    assert job.wait() == 0


def test_a_wrapper_may_compute_before_mpi_init_in_many_short_commands(job):
    (job.folder / "stop").touch()
    work = "while ((SECONDS < 9)); do head -c 1M /dev/zero | sha256sum >/dev/null; done"
    start_with_prelude(job, f"bash -c '{work}'", *SHORT_OUTAGE)
    assert job.wait() == 0


def test_a_first_rank_may_prepare_in_many_short_steps(job):
    (job.folder / "stop").touch()
    start_with_prelude(job, "for file in $(seq 25); do sleep 0.4; done", *SHORT_OUTAGE)
    assert job.wait() == 0


def test_a_first_rank_may_wait_for_its_input_before_mpi_init(job):
    (job.folder / "stop").touch()
    script = '[ $TOCSIN_RANK != 0 ] || read line; exec "$@"'
    job.start("sh", "-c", script, "sh", program("restartable"), 0, ranks=2, flags=SHORT_OUTAGE,
              under=["sh", "-c", '{ sleep 10; echo mesh; } | "$@"', "sh"])
    assert job.wait() == 0


def test_a_later_rank_may_compute_after_a_command_of_its_wrappers_has(job):
    (job.folder / "work.py").write_text(
        "import os, sys, time\nwhile time.process_time() < 9: pass\nif sys.argv[1:]: os.execv(sys.argv[1], sys.argv[1:])\n")
    script = f'[ $TOCSIN_ATTEMPT = 0 ] && exec "$@"; {sys.executable} work.py; exec {sys.executable} work.py "$@"'
    job.start("sh", "-c", script, "sh", program("restartable"), 0, flags=["--max-restarts", 1, "--outage-timeout", "5s"])
    job.wait_for_output("^running")
    job.kill_rank(0)
    job.wait_for_output("^running attempt=1", limit=400)
    (job.folder / "stop").touch()
    assert job.wait() == 0


def test_a_first_rank_may_wait_in_a_debugger(job):
    (job.folder / "stop").touch()
    start_with_prelude(job, "sleep 7", *SHORT_OUTAGE, "--stall-timeout", "never")
    assert job.wait() == 0


@needs_images
def test_a_job_that_is_suspended_in_a_rollback_goes_on(job):
    """Before the first checkpoint a rollback runs the command again, so its wrapper can hold it open."""
    script = 'while [ -e hold ]; do sleep 0.1; done; exec "$@"'
    job.start("sh", "-c", script, "sh", ORDINARY, "counts_aloud", ranks=2,
              flags=["--protect", "--checkpoint-every", "1h", "--outage-timeout", "8s"])
    job.wait_for_output("^step")
    (job.folder / "hold").touch()
    kill_rank(job, 1)
    job.wait_until(lambda: len(job.events("start")) == 4, "the wrappers to start again")
    pids = job.pids()
    processes.send(pids, signal.SIGSTOP)
    (job.folder / "hold").unlink()
    time.sleep(12)
    processes.send(pids, signal.SIGCONT)
    finish(job, 2)
    assert generation(job) == 1


@pytest.fixture
def disk(tmp_path):
    with LoopDisk(tmp_path / "disk") as loop:
        if not loop.is_mounted:
            pytest.skip("mounting a file system needs root")
        yield loop


@pytest.mark.skipif(SANITIZED, reason="a process under a sanitizer dumps no core")
@pytest.mark.skipif(not re.fullmatch(r"\w[^/]*", processes.text_of("/proc/sys/kernel/core_pattern").strip()),
                    reason="cores are not written to the working folder")
@pytest.mark.parametrize("number", [signal.SIGSEGV, signal.SIGSYS], ids=["announced", "before MPI_Init"])
def test_a_restart_goes_on_without_a_node_whose_core_dump_has_stalled(job, disk, number):
    command = 'exec "$@"' if number == signal.SIGSEGV else "echo running; exec sleep infinity"
    script = f'[ $TOCSIN_ATTEMPT$TOCSIN_RANK != 02 ] || {{ cd {disk.path}; ulimit -c unlimited; {command}; }}; exec "$@"'
    job.start("sh", "-c", script, "sh", program("restartable"), 0, ranks=3, nodes=3,
              flags=["--max-restarts", 1, "--outage-timeout", "12s", "--stall-timeout", "never"])
    job.wait_for_output("^running", count=3)
    disk.freeze()
    try:
        job.kill_rank(2, number)
        job.wait_for_output("^running attempt=1", count=3, limit=90)
    finally:
        disk.thaw()
    (job.folder / "stop").touch()
    assert job.wait() == 0 and has_waited(job, "to dump core")


@pytest.mark.usefixtures("as_root")
@pytest.mark.parametrize("stuck", ["exec cat {}", "cat {}; exit"], ids=["rank", "its child"])
def test_a_restart_goes_on_without_a_node_that_cannot_kill_a_process(job, stuck):
    with StalledFileSystem() as server:
        script = f'[ $TOCSIN_ATTEMPT$TOCSIN_RANK != 02 ] || {{ {stuck.format(server.path)}; }}; exec "$@"'
        job.start("sh", "-c", script, "sh", program("restartable"), 0, ranks=3, nodes=3,
                  flags=["--max-restarts", 1, "--outage-timeout", "5s", "--stall-timeout", "never"])
        job.wait_until(lambda: server.stalled, "a call to stall")
        job.wait_for_output("^running", count=2)
        job.kill_rank(1)
        job.wait_for_output("^running attempt=1", count=3, limit=90)
        (job.folder / "stop").touch()
        assert job.wait_for_exit(job.launchers[0], limit=90) == 0
    assert "has not exited within --outage-timeout" in job.stderr
