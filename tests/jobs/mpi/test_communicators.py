"""Groups, communicators, attributes, info objects and invalid arguments, with no fault."""

import pytest
from harness import BUILD, program


@pytest.mark.parametrize("scenario", [
    "groups", "intercommunicators", "creations_in_threads", "attributes", "hints",
    "invalid_arguments",
])
def test_semantics_of(run_scenario, scenario):
    run_scenario("communicators", scenario)


# The tree of a creation gains a level above 8 ranks, and another above 64.
@pytest.mark.parametrize("ranks, nodes", [(1, 1), (9, 3), (75, 5)])
def test_creations(run_scenario, ranks, nodes):
    run_scenario("communicators", "creations", ranks // nodes, ranks=ranks, nodes=nodes)


@pytest.mark.parametrize("ranks, nodes", [(1, 1), (4, 1), (12, 3)])
def test_creations_with_spare_ids(run_scenario, ranks, nodes):
    run_scenario("communicators", "many_creations", ranks=ranks, nodes=nodes)


def test_a_split_needs_no_ids_from_its_roots_node(run_scenario):
    run_scenario("communicators", "splits_without_the_roots_ids", ranks=64, nodes=32)


def test_spare_ids_go_back_with_their_parent(run_scenario):
    # Each of 32 nodes owns 53,248, and each parent leaves seven unused.
    run_scenario("communicators", "short_lived_parents", 8_000, ranks=64, nodes=32)


def test_a_rank_that_waits_in_a_creation_does_not_use_up_its_neighbours_ids(run_scenario):
    # Each of 32 nodes owns 53,248.
    run_scenario("communicators", "bystanders", 60_000, ranks=64, nodes=32)


def test_windows_of_shared_memory(run_scenario):
    run_scenario("windows", "loads_and_stores", nodes=2)


def test_windows_have_attributes_and_names(run_scenario):
    run_scenario("windows", "attributes_and_names", ranks=1, nodes=1)


def test_a_death_ends_the_wait_for_a_lock(run_scenario):
    run_scenario("windows", "holder_dies", nodes=1, deaths=1)


def test_an_invalid_argument_ends_the_job_and_is_named(run):
    job = run(program("communicators"), "fatal_argument", ranks=4, nodes=2)
    assert job.status != 0
    assert "rank 2 failed in MPI_Send" in job.stderr
    assert "(MPI_ERR_RANK): dest is 99, but the ranks are 0 to 3" in job.stderr


def test_a_call_after_finalize_is_an_error(run):
    job = run(program("communicators"), "call_after_finalize")
    assert job.status != 0
    assert "MPI_Barrier" in job.stderr and "after MPI_Finalize" in job.stderr


def test_the_shrink_example_survives_its_crash(run):
    job = run(BUILD / "examples" / "shrink", ranks=8, nodes=4)
    assert job.status == 0
    assert "pi is 3.14159265" in job.stdout and "7 ranks" in job.stdout


def test_a_duplication_that_fails_late_leaves_reused_memory_alone(run_scenario):
    run_scenario("late_failures", "handles_have_moved", ranks=2, nodes=2, deaths=1)
