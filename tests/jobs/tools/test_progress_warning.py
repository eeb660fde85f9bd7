"""A job that makes no progress reports which ranks it waits for, and one that makes progress is silent."""

import re

import pytest
from harness import program
from test_status import ask, finish, start, status_when

SOON = ["--progress-warning", "2s"]
WARNING = r"^mpiexec: the job has waited \d+ s for (.*)"


@pytest.mark.parametrize("way", ["allreduce", "barrier", "send", "agree", "finalize"])
def test_a_rank_that_is_stuck_outside_mpi_is_named_once(job, way):
    start(job, way, straggler=5, nodes=5, flags=[*SOON, "--spare-nodes", 1])
    (what,) = job.wait_for_output(WARNING)
    assert re.fullmatch(rf"rank 5 \(pid {job.rank_pid(5)} on \S+\), outside MPI, with 7 of 8 ranks waiting in MPI", what)

    status = status_when(job, lambda s: s["waits"] and s["waits"][0]["seconds"] >= 6)
    assert [(wait["node"], wait["for"], wait["what"]) for wait in status["waits"]] == [(0, "rank", what)]
    assert what in ask(job, "--job", status["job"]).stdout
    finish(job)
    assert [(event["for"], event["cause"]) for event in job.events("wait")] == [("rank", what)]
    assert job.stderr.count("mpiexec: ") == 1


def test_a_rank_that_never_reaches_mpi_init_is_named(job):
    job.start("sh", "-c", 'test $TOCSIN_RANK != 2 || until test -e go; do sleep 0.1; done; exec "$@"', "sh",
              program("hangs"), "allreduce", ranks=4, flags=SOON)
    assert job.wait_for_output(WARNING)[0].startswith("rank 2 ")
    finish(job)


def test_a_deadlock_is_reported_as_a_deadlock(job):
    start(job, "deadlock", flags=SOON)
    assert re.match(r"rank 1 .* rank 2 .* rank 3 .* deadlock", job.wait_for_output(WARNING)[0])


def test_the_next_node_reports_when_the_first_is_gone(job):
    start(job, "agree", straggler=5, flags=SOON)
    job.kill_nodes(0)
    job.wait_until(lambda: [event for event in job.events("wait") if event["node"] == 1], "node 1 to speak")
    assert job.events("wait")[-1]["cause"].startswith("rank 5 ")


def test_ranks_may_wait_for_as_long_as_others_make_progress(job):
    start(job, "workers", flags=["--progress-warning", "4s"])
    job.wait_for_output("^step", count=16)
    status_when(job, lambda s: s["waiting"] and max(r["milliseconds"] for r in s["waiting"]["ranks"]) > 8000)
    finish(job)
    assert job.stderr == "" and not job.events("wait")


@pytest.mark.parametrize("way", ["idle", "listener"], ids=["all compute", "one thread of each rank waits"])
def test_a_job_that_is_not_held_up_gets_no_warning(job, way):
    start(job, way, ranks=2, nodes=1, flags=SOON)
    status_when(job, lambda s: s["seconds_running"] >= 6)
    finish(job)
    assert job.stderr == "" and not job.events("wait")
