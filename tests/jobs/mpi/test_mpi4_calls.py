"""The calls that came with MPI 4, ports and names."""

import subprocess

import pytest
from harness import SANITIZED, program, tool
from harness.job import ROOT
from protecting import needs_images


@pytest.mark.parametrize("scenario", [
    "large_forms", "partitions", "aligned_memory", "sized_logicals", "small_additions", "ports_and_names", "revoke_ends_waits",
    "null_handles_have_names", "an_unguided_split_names_its_resource", "an_exchange_is_not_half_cancelled"])
def test_a_group_of_calls_works_across_nodes(run_scenario, scenario):
    run_scenario("mpi4_calls", scenario, ranks=5, nodes=2)


# That many ranks gather by a tree, whose steps depend on the sizes that arrive.
@pytest.mark.parametrize("scenario", ["persistent_collectives", "only_sessions"])
def test_a_group_of_calls_works_among_many_ranks(run_scenario, scenario):
    run_scenario("mpi4_calls", scenario, ranks=20, nodes=3)


@pytest.mark.skipif(SANITIZED, reason="takes too much memory under a sanitizer")
def test_a_count_may_exceed_an_int(run_scenario):
    run_scenario("mpi4_calls", "count_beyond_an_int", ranks=2, nodes=1)


def test_two_ranks_join_by_a_socket(run_scenario):
    run_scenario("mpi4_calls", "joins_by_a_socket", ranks=2, nodes=2)


def test_children_of_several_commands_are_ranked_in_their_order(run):
    job = run(program("mpi4_calls"), "spawns_two_commands", ranks=2, nodes=2)
    assert (job.status, len(job.records("passed"))) == (0, 7)


def test_the_survivors_of_a_death_make_a_communicator_from_their_group(run):
    job = run(program("mpi4_calls"), "session_outlives_a_death", ranks=5, nodes=2)
    assert (job.status, len(job.records("passed"))) == (0, 4)


def test_the_name_of_a_dead_publisher_is_free_again(run_scenario):
    run_scenario("mpi4_calls", "a_name_goes_with_its_publisher", ranks=2, nodes=2, deaths=1)


@needs_images
def test_a_protected_job_may_ask_for_uniform_errors(run_scenario):
    run_scenario("mpi4_calls", "errors_are_uniform", ranks=2, nodes=2, flags=["--protect"])


def test_fortran_has_the_new_calls(run, tmp_path):
    subprocess.run([tool("mpifort"), ROOT / "tests/fortran/mpi4_calls.f90", "-o", "program"], cwd=tmp_path, check=True)
    job = run(tmp_path / "program", ranks=3, nodes=2)
    assert (job.status, job.stdout) == (0, "passed\n" * 3)


def test_fortran_arguments_have_the_standards_names():
    subprocess.run([tool("mpifort"), "-fsyntax-only", ROOT / "tests/fortran/keywords.f90"], check=True)


def test_fortran_spawns_several_commands(run, tmp_path):
    subprocess.run([tool("mpifort"), ROOT / "tests/fortran/spawns.f90", "-o", "program"], cwd=tmp_path, check=True)
    job = run(tmp_path / "program", ranks=2, nodes=2)
    assert (job.status, sorted(job.stdout.splitlines())) == (0, ["0 first", "1 second"])


@pytest.mark.parametrize("ranks, nodes, count", [(1, 1, 2), (2, 1, 2), (2, 2, 20000), (5, 2, 2), (5, 2, 20000), (19, 3, 2)])
def test_each_start_of_each_persistent_collective_takes_new_data(run_scenario, ranks, nodes, count):
    run_scenario("persistent_collectives", "match_the_blocking_forms", count, ranks=ranks, nodes=nodes)


@pytest.mark.parametrize("scenario", ["a_partition_may_follow_the_failure", "error_classes_come_and_go"])
def test_it_holds_for_a_single_rank_that(run_scenario, scenario):
    run_scenario("mpi4_calls", scenario, ranks=1, nodes=1)


@pytest.mark.parametrize("wrapper", [[], ["sh", "-c", '"$@"; exit', "wrapper"]], ids=["alone", "wrapped"])
def test_a_program_may_execute_another_after_its_last_session(run, wrapper):
    job = run(*wrapper, program("mpi4_calls"), "executes", ranks=2, nodes=2)
    assert (job.status, job.stdout) == (0, "done\n" * 2)
