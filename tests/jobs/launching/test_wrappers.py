"""A rank finds its agent even behind a wrapper that closes the descriptors which it inherited."""

import sys

import pytest
from harness import program

RANK_FAILURE = program("rank_failure")
LAYOUT = {"ranks": 4, "nodes": 2}


def python(script):
    return sys.executable, "-c", "import os, socket, subprocess, sys\n" + script


CLOSES = python("sys.exit(subprocess.call(sys.argv[1:]) % 256)")
CLOSES_AND_EXECS = python("os.closerange(3, 1 << 16); os.execv(sys.argv[1], sys.argv[1:])")
REUSES_THE_NUMBER = python("""
ends = socket.socketpair(type=socket.SOCK_SEQPACKET)
number = os.dup2(ends[0].fileno(), int(os.environ["TOCSIN_CHANNEL"].split()[0]))
sys.exit(subprocess.call(sys.argv[1:], pass_fds=[number]) % 256)""")
WRAPPERS = pytest.mark.parametrize(
    "wrapper", [CLOSES, CLOSES_AND_EXECS, REUSES_THE_NUMBER, CLOSES + CLOSES],
    ids=["closes", "closes_and_execs", "reuses_the_number", "twice"])


@WRAPPERS
def test_the_job_runs(run, wrapper):
    job = run(*wrapper, RANK_FAILURE, "wait", 0, "after_init", "never", **LAYOUT)
    assert (job.status, job.stderr, len(job.records("running"))) == (0, "", 4)


@WRAPPERS
def test_a_death_is_still_seen(run, wrapper):
    job = run(*wrapper, RANK_FAILURE, "recover", 1, "after_init", "kill", **LAYOUT)
    assert job.status == 0
    assert job.records("survivor") == [{"size": 3}] * 3


def test_a_second_program_cannot_take_the_same_rank(run):
    twice = python("subprocess.call(sys.argv[1:]); print('second', subprocess.call(sys.argv[1:]))")
    job = run(*twice, RANK_FAILURE, "wait", 0, "after_init", "never")
    assert len(job.records("running")) == 1
    assert "Only one process of each rank" in job.stderr and "second 0" not in job.stdout
