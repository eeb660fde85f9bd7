"""`mpiexec --protect` brings back whole processes: their threads, locks, timers and standard input."""

import ctypes
import os
import shutil
import signal
import socket
import subprocess
import sys
from pathlib import Path

import pytest
from harness import BUILD, processes, program, tool
from harness.job import ROOT
from protecting import (ORDINARY, PROTECT, await_checkpoint, await_fresh_checkpoint, await_rollback, finish,
                        generation, kill_after_checkpoints, kill_nodes, kill_rank, needs_images, pid_of)

pytestmark = needs_images

SOURCES = ROOT / "tests" / "programs" / "whole"
READER = program("reads_numbers")
EVENT_LOOP = [sys.executable, SOURCES / "event_loop.py", BUILD / "lib" / "libmpi.so"]
CLONE_NEWTIME = 0x80


def numbers(first, end):
    return "".join(f"{number}\n" for number in range(first, end))


def test_openmp_threads_keep_their_locks_their_storage_and_their_pid(job):
    subprocess.run([tool("mpicc"), "-fopenmp", SOURCES / "openmp.c", "-o", job.folder / "openmp"], check=True)
    job.start("./openmp", ranks=2, nodes=2, flags=PROTECT, env={"OMP_WAIT_POLICY": "passive"})
    kill_after_checkpoints(job, [0, 1, 0])
    finish(job, 2)


def test_a_python_event_loop_goes_on(job):
    job.start(*EVENT_LOOP, ranks=2, nodes=2, flags=PROTECT)
    kill_after_checkpoints(job, [0, 1, 0])
    finish(job, 2)


def boot_a_month_earlier():
    """Gives the program that this process executes a time namespace of its own."""
    if ctypes.CDLL(None).unshare(CLONE_NEWTIME) != 0:
        raise OSError
    Path("/proc/self/timens_offsets").write_text(f"monotonic {30 * 86400} 0")


@pytest.mark.parametrize("command", [EVENT_LOOP, [ORDINARY, "messages"]], ids=["python", "messages"])
def test_ranks_move_to_a_host_that_was_booted_later(job, command):
    try:
        subprocess.run(["true"], preexec_fn=boot_a_month_earlier)
    except subprocess.SubprocessError:
        pytest.skip("time namespaces cannot be made here")
    job.plan(*command, ranks=6, nodes=3, flags=PROTECT)
    for node in range(3):
        job.start_node(node, preexec_fn=boot_a_month_earlier if node == 2 else None)
    await_checkpoint(job)
    kill_nodes(job, 2)
    kill_after_checkpoints(job, [5])
    finish(job, 6)


def read_across_a_rollback(job):
    job.wait_for_output("^read 99$")
    await_fresh_checkpoint(job)
    kill_rank(job, 1)
    (job.folder / "go").touch()


def test_input_from_a_file_is_read_on_after_a_wrapper_has_read_its_part(job):
    (job.folder / "input").write_text("header\n" + numbers(0, 200))
    with open(job.folder / "input") as source:
        job.start("sh", "-c", f'[ $TOCSIN_RANK = 1 ] || {{ read line; [ "$line" = header ]; }} && {READER}',
                  ranks=2, nodes=2, flags=PROTECT, stdin=source)
    read_across_a_rollback(job)
    assert finish(job, 2) == 200


def test_input_that_a_wrapper_pipes_in_is_not_read_twice(job):
    job.start("sh", "-c", f"seq 0 199 | {READER}", ranks=2, nodes=2, flags=PROTECT)
    read_across_a_rollback(job)
    assert finish(job, 2) == 200


def test_descriptors_that_a_shell_leaks_into_mpiexec_do_no_harm(job):
    (reader, _), (_, writer) = pipes = os.pipe(), os.pipe()
    with socket.socket() as leaked:
        job.start(READER, ranks=1, flags=PROTECT, pass_fds=[reader, writer, leaked.fileno()])
    kill_after_checkpoints(job, [0, 0])
    finish(job, 1)
    for number in sum(pipes, ()):
        os.close(number)


def test_a_wrapper_that_turns_a_kill_into_an_error_does_not_end_the_job(job):
    job.start("sh", "-c", f"{READER} || exit 1", ranks=2, nodes=2, flags=PROTECT)
    await_checkpoint(job)
    (wrapped,) = processes.children(pid_of(job, 1))
    await_rollback(job, lambda: os.kill(wrapped, signal.SIGKILL))
    finish(job, 2)


def test_a_wrapper_cannot_hide_a_kill_that_comes_before_mpi_init(job):
    script = f"[ $TOCSIN_ATTEMPT != 0 ] || sh -c 'kill -9 $$' || exit 1; {READER}"
    job.start("sh", "-c", script, ranks=1, flags=PROTECT)
    await_checkpoint(job)
    finish(job, 1)
    assert generation(job) == 1


def test_a_wrapper_that_hides_an_error_does_not_have_it_retried(run):
    job = run("sh", "-c", f"{program('rank_failure')} wait 1 after_init exit3; true", ranks=2, flags=PROTECT)
    assert job.status == 3
    assert generation(job) == 0


def feed(launcher, text):
    launcher.stdin.write(text.encode())
    launcher.stdin.flush()


def read_an_open_pipe_through_the_loss_of_rank_0s_node(job, launcher, lose_node):
    feed(launcher, numbers(0, 200))
    read_across_a_rollback(job)
    job.wait_for_output("^read 199$")
    await_rollback(job, lose_node)
    feed(launcher, numbers(200, 300))
    launcher.stdin.close()


def test_input_from_an_open_pipe_follows_rank_0_to_another_node(job):
    job.start(READER, ranks=3, nodes=3, flags=PROTECT, stdin=subprocess.PIPE)
    read_an_open_pipe_through_the_loss_of_rank_0s_node(job, job.launchers[0], lambda: job.kill_nodes(0))
    assert finish(job, 3) == 300


def test_input_follows_rank_0_to_another_host(new_site, job):
    site = new_site(3).start_sshd()
    launcher = site.launch(job, "mpiexec", "--hosts", "h[0-2]", "--events", "events.jsonl", *PROTECT, READER,
                           stdin=subprocess.PIPE)
    read_an_open_pipe_through_the_loss_of_rank_0s_node(job, launcher, lambda: site.kill(0))
    (job.folder / "stop").touch()
    job.wait_for_exit(launcher)
    site.wait_until_clean()
    assert finish(job, 3) == 300


@pytest.mark.parametrize("keeps_a_link", [False, True])
def test_a_rollback_does_not_use_a_newer_installation(job, keeps_a_link):
    prefix = job.folder / "prefix"
    shutil.copytree(BUILD / "lib", prefix / "lib", symlinks=True, ignore=shutil.ignore_patterns("*.a"))
    (prefix / "bin").mkdir()
    for name in "tocsin", "mpiexec":
        shutil.copy(BUILD / "bin" / name, prefix / "bin", follow_symlinks=False)
    job.launch(prefix / "bin" / "mpiexec", "-n", 2, "--events", "events.jsonl", *PROTECT, ORDINARY, "counts_aloud")
    await_checkpoint(job)
    if keeps_a_link:
        os.link(prefix / "bin" / "tocsin", job.folder / "old")
    for name in "bin/tocsin", "lib/libtocsin-family.so":
        (prefix / name).unlink()
        (prefix / name).write_text("another build")
    kill_rank(job, 1)
    finish(job, 2)
