"""A file that mpiexec was started with, as by `3<input`, has one offset for all its ranks, which goes back with them."""

import os
import sys

import pytest
from harness import program
from protecting import kill_nodes, kill_rank, needs_images, tocsin

STEPS = program("file_steps")
ON_DEMAND = ["--protect", "--checkpoint-every", "1h"]


def redirecting(words):
    return ["sh", "-c", f'exec "$@" {words}', "sh"]


def around_gate(before, after):
    return ["sh", "-c", f'{before}; "$@" || exit; {after}', "sh", STEPS, "@a"]


def pass_gate(job):
    (job.folder / "a").touch()
    assert job.wait() == 0


@needs_images
def test_a_rollback_to_the_start_puts_the_offsets_back(job):
    (job.folder / "input").write_text("one\ntwo\nthree\n")
    copy = "read line <&3; echo $line >&4"
    job.start(*around_gate(copy, copy), flags=ON_DEMAND, under=redirecting("3<input 4>result"))
    job.wait_for_output("^at a")
    assert kill_rank(job, 0)["version"] == 0
    pass_gate(job)
    assert (job.folder / "result").read_text() == "one\ntwo\n"


@needs_images
def test_a_rollback_to_the_start_overwrites_nothing_of_standard_output(job):
    job.start(*around_gate("echo attempt $TOCSIN_ATTEMPT >&3", "true"), flags=ON_DEMAND, under=redirecting("3>&1"))
    job.wait_for_output("^at a")
    kill_rank(job, 0)
    pass_gate(job)
    assert "attempt 0" in job.stdout and "attempt 1" in job.stdout


def test_a_restart_reads_an_input_from_its_start(job):
    (job.folder / "input").write_text("one\ntwo\n")
    script = 'read line <&3; [ $TOCSIN_ATTEMPT = 1 ] || kill -KILL $$; echo "read $line"'
    job.start("sh", "-c", script, flags=["--max-restarts", 1], under=redirecting("3<input"))
    assert job.wait() == 0 and "read one" in job.stdout


@needs_images
@pytest.mark.parametrize("rollbacks", [1, 2])
def test_ranks_that_have_moved_share_their_offsets_and_no_others(job, rollbacks):
    """Each host has a result of its own, and an offset of its own in one input."""
    (job.folder / "input").write_text("".join(f"{number}\n" for number in range(100, 200)))
    copy = "dd bs=4 count=1 status=none <&3 >&4"
    job.plan(*around_gate(copy, copy), ranks=6, nodes=3, flags=ON_DEMAND)
    for node in range(3):
        job.start_node(node, prefix=redirecting(f"3<input 4>result.{node}"))
    job.wait_for_output("^at a")
    assert tocsin(job, "checkpoint").returncode == 0
    kill_nodes(job, 2)
    if rollbacks == 2:
        assert tocsin(job, "checkpoint").returncode == 0
        kill_rank(job, 5)
    pass_gate(job)
    for node in range(3):
        assert sorted((job.folder / f"result.{node}").read_text().split()) == ["100", "101", "102", "103"]


@needs_images
@pytest.mark.parametrize("locking", ["exec 9>lock.$0; flock 9", "exec 9>>lock.$0; flock 9", "exec 9<lock; flock --shared 9",
                                     "mount -t tmpfs disk own; exec 9>own/lock; flock 9"],
                         ids=["own name", "appending", "shared", "own disk"])
def test_ranks_that_have_moved_do_not_wait_for_a_lock_that_they_have_inherited(job, locking):
    if "mount" in locking and os.geteuid() != 0:
        pytest.skip("mounting needs root")
    (job.folder / "lock").touch()
    (job.folder / "own").mkdir()
    job.plan(STEPS, "@a", ranks=6, nodes=3, flags=ON_DEMAND)
    for node in range(3):
        job.start_node(node, prefix=[*["unshare", "--mount"] * ("mount" in locking), "sh", "-ec", f'{locking}; exec "$@"', str(node)])
    job.wait_for_output("^at a")
    assert tocsin(job, "checkpoint").returncode == 0
    kill_nodes(job, 2)
    assert tocsin(job, "checkpoint").returncode == 0
    kill_rank(job, 5)
    pass_gate(job)


WITHOUT_KCMP = """import ctypes, os, struct, sys
code = ctypes.create_string_buffer(struct.pack("HBBI" * 4, 0x20, 0, 0, 0, 0x15, 0, 1, 312, 6, 0, 0, 0x50001, 6, 0, 0, 0x7fff0000))
libc, no_new_privileges, seccomp = ctypes.CDLL(None), 38, 22
assert libc.prctl(no_new_privileges, 1, 0, 0, 0) == 0
assert libc.prctl(seccomp, 2, struct.pack("HP", 4, ctypes.addressof(code)), 0, 0) == 0
os.execvp(sys.argv[1], sys.argv[1:])"""


@needs_images
@pytest.mark.parametrize("container", [[], [sys.executable, "-c", WITHOUT_KCMP]], ids=["plain", "without-kcmp"])
def test_wrappers_that_are_saved_at_once_go_on_sharing_an_offset(job, container):
    job.start(*around_gate("true", "echo line >&3"), ranks=8, flags=ON_DEMAND, under=[*container, *redirecting("3>result")])
    job.wait_for_output("^at a")
    for _ in range(3):
        assert tocsin(job, "checkpoint").returncode == 0
        kill_rank(job, 0)
    pass_gate(job)
    assert (job.folder / "result").read_text() == "line\n" * 8
