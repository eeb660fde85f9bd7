"""--max-restarts and --spare-nodes, for a program that makes no ULFM call."""

import signal

import pytest
from harness import program

RESTARTABLE = program("restartable")


def nodes_of_ranks(job, attempt):
    running = [record for record in job.records("running") if record["attempt"] == attempt]
    return [record["node"] for record in sorted(running, key=lambda record: record["rank"])]


@pytest.mark.parametrize("ranks, nodes", [(4, 1), (16, 8)])
def test_each_crash_starts_all_ranks_again_from_their_own_file(job, ranks, nodes):
    (job.folder / "stop").touch()
    job.start(RESTARTABLE, 5, ranks=ranks, nodes=nodes, flags=["--max-restarts", 5])
    assert job.wait() == 0
    steps = [record["step"] for record in job.records("running") if record["rank"] == 0]
    assert len(steps) == 6 and sorted(set(steps)) == sorted(steps)
    assert job.stderr.count("was killed by SIGKILL") == job.stderr.count("mpiexec: ") == 5


def test_the_crash_after_the_last_restart_ends_the_job(run):
    job = run(RESTARTABLE, 9, ranks=4, nodes=2, flags=["--max-restarts", 2])
    assert job.status == 137
    assert {record["attempt"] for record in job.records("running")} == {0, 1, 2}
    assert job.stderr.count("The job stopped because") == 1


@pytest.mark.parametrize("when, how, status", [("after_init", "abort", 7), ("after_finalize", "exit3", 3)])
def test_a_failure_that_is_no_crash_is_not_retried(run, when, how, status):
    job = run(program("rank_failure"), "wait", 1, when, how, ranks=4, nodes=2, flags=["--max-restarts", 2])
    assert job.status == status
    assert not job.events("restart")


@pytest.mark.usefixtures("either_loss")
def test_a_spare_takes_a_dead_nodes_block_and_then_the_blocks_are_cut_anew(job):
    job.start(RESTARTABLE, 0, ranks=8, nodes=5, flags=["--max-restarts", 2, "--spare-nodes", 1])
    for attempt, node in enumerate([0, 2]):
        job.wait_for_output(f"^running attempt={attempt}", count=8)
        job.kill_nodes(node)
    job.wait_for_output("^running attempt=2", count=8)
    (job.folder / "stop").touch()
    assert job.wait() == 0
    assert [nodes_of_ranks(job, attempt) for attempt in range(3)] == [
        [0, 0, 1, 1, 2, 2, 3, 3], [4, 4, 1, 1, 2, 2, 3, 3], [4, 4, 4, 1, 1, 1, 3, 3]]


@pytest.mark.usefixtures("either_loss")
def test_a_node_may_die_while_the_job_keeps_restarting(job):
    (job.folder / "stop").touch()
    job.start(RESTARTABLE, 40, ranks=8, nodes=4, flags=["--max-restarts", 41])
    job.wait_for_output("^running attempt=2")
    job.kill_nodes(0)
    assert job.wait() == 0
    assert 0 not in nodes_of_ranks(job, 40)


def test_an_interrupt_is_final_even_in_the_middle_of_restarts(job):
    job.start(RESTARTABLE, 60000, ranks=8, nodes=4, flags=["--max-restarts", 60000])
    job.wait_for_output("^running attempt=3")
    job.launchers[0].send_signal(signal.SIGINT)
    assert job.wait() == 130
