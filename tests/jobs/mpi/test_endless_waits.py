"""Every call returns, even if what it would wait for can never come."""

import pytest
from harness import program
from protecting import await_rollback, needs_images, tocsin


@pytest.mark.parametrize("ranks, nodes", [(2, 1), (5, 2)])
def test_a_callback_may_wait_for_a_thread_that_calls_mpi(run_scenario, ranks, nodes):
    run_scenario("endless_waits", "callbacks_await_a_thread", ranks=ranks, nodes=nodes)


@pytest.mark.parametrize("scenario, ranks, deaths", [
    ("the_only_client_dies", 2, 1), ("the_server_finalizes", 3, 0), ("the_servers_revoke", 4, 0), ("a_creation_fails_behind_a_backlog", 4, 1)])
def test_a_call_fails_if(run_scenario, scenario, ranks, deaths):
    run_scenario("endless_waits", scenario, ranks=ranks, nodes=2, deaths=deaths)


@needs_images
def test_a_restored_rank_does_not_map_the_memory_of_a_frozen_process(job):
    job.start(program("endless_waits"), "ranks_are_late_for_shared_memory", ranks=6, nodes=3,
              flags=["--protect", "--checkpoint-every", "1h", "--stall-timeout", "6s"])
    job.wait_for_output("^at 17", count=6)
    assert tocsin(job, "checkpoint").returncode == 0
    await_rollback(job, lambda: job.freeze_nodes(1))
    (job.folder / "go").touch()
    job.wait_for_output("^passed", count=6)
    job.thaw_nodes(1)
    assert job.wait() == 0


@pytest.mark.parametrize("way, call", [("between_sessions", "MPI_Comm_create_from_group"), ("before_init", "MPI_Allreduce")])
def test_a_rank_that_exits_after_a_session_fails_those_that_wait_for_it(run, way, call):
    job = run(program("early_exits"), way, ranks=2, nodes=2)
    assert job.status != 0 and call in job.stderr


def test_an_exit_handler_may_end_the_last_session(run):
    assert run(program("early_exits"), "in_handler", ranks=2, nodes=2).status == 0


def test_one_wide_spawn_that_fails_does_not_bar_the_next(run):
    assert run(program("early_exits"), "spawn_twice").stdout == "spawned\n"
