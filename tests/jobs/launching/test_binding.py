"""Which cores the ranks get. Each job is confined to two, so that any machine will do."""

import os

import pytest
from harness import Network, tool

BOTH = sorted(os.sched_getaffinity(0))[-2:]
SHARE = ["--bind-to", "share"]
WHERE = ["sh", "-c", "echo rank n=$TOCSIN_RANK cores=$(taskset -cp $$ | sed 's/.*: //')"]

pytestmark = pytest.mark.skipif(len(BOTH) < 2, reason="binding needs two cores")


def confine():
    os.sched_setaffinity(0, BOTH)


def bound_cores(job):
    """The cores of the ranks that are bound to a single core."""
    assert job.wait() == 0 and job.records("rank")
    return sorted(record["cores"] for record in job.records("rank") if isinstance(record["cores"], int))


@pytest.mark.parametrize("nodes", [1, 2])
def test_ranks_share_out_the_cores_that_the_job_may_use(job, nodes):
    assert bound_cores(job.start(*WHERE, ranks=2, nodes=nodes, flags=SHARE, preexec_fn=confine)) == BOTH


@pytest.mark.parametrize("options", [
    {"ranks": 1},
    {"ranks": 1, "nodes": 2},
    {"ranks": 3},
    {"ranks": 2, "flags": ["--bind-to", "none"]},
    {"ranks": 2, "env": {"OMP_NUM_THREADS": "2"}},
    {"ranks": 2, "flags": [*SHARE, "-x", "OMP_NUM_THREADS=2,1"]},
], ids=str)
def test_ranks_are_left_free(job, options):
    assert bound_cores(job.start(*WHERE, preexec_fn=confine, **{"flags": SHARE, **options})) == []


def test_a_job_runs_unbound_on_a_machine_without_hwloc(job):
    if reason := Network.unavailable():
        pytest.skip(reason)
    hide = 'for f in /usr/lib/*/libhwloc.so.15; do mount --bind /dev/null $f; done; exec "$@"'
    job.launch("unshare", "--mount", "sh", "-c", hide, "-", tool("mpiexec"), "-n", 2, *SHARE, *WHERE,
               preexec_fn=confine)
    assert bound_cores(job) == []


def test_a_replacement_gets_the_cores_of_the_rank_that_died(job):
    job.start(tool("flood"), "--grid", "64x64", "--steps", 10**9, "--step-ms", 5, "--checkpoint-every", 10,
              ranks=2, flags=SHARE, preexec_fn=confine)
    job.wait_until(lambda: job.events("checkpoint"), "a checkpoint")
    for count, rank in enumerate([1, 0, 1], start=1):
        cores = os.sched_getaffinity(job.rank_pid(rank))
        job.kill_rank(rank)
        job.wait_for_output("^recovered", count=count)
        assert len(cores) == 1 and os.sched_getaffinity(job.rank_pid(rank)) == cores
