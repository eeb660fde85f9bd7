"""Promises 2 and 3: no call hangs on the dead, and one that succeeds has the right data."""

import pytest
from harness import program


@pytest.mark.parametrize("scenario", [
    "before_init",
    "during_finalize",
    "by_a_clean_exit",
    "stalls_a_wildcard_until_acknowledged",
    "after_matching_a_wildcard",
    "spares_a_creation_among_the_living",
    "fails_both_sides_of_a_joining",
    "leaves_through_the_handler",
])
@pytest.mark.parametrize("nodes", [1, 4])
def test_a_death(run_scenario, scenario, nodes):
    run_scenario("deaths", scenario, nodes=nodes, deaths=1)


@pytest.mark.parametrize("nodes", [1, 4])
def test_finalize_ends_after_a_death_that_nobody_is_told_of_and_the_job_fails(run, nodes):
    job = run(program("deaths"), "before_finalize", ranks=8, nodes=nodes)
    assert (job.status, len(job.records("passed")), len(job.events("death"))) == (137, 7, 1)
    assert "rank 1 " in job.stderr and "No survivor was told" in job.stderr


def test_a_death_during_every_call(run_scenario):
    run_scenario("deaths", "during_every_call", 1, ranks=24, nodes=6, deaths=18)


def test_a_death_just_after_a_creation_does_not_fail_it(run_scenario):
    run_scenario("deaths", "just_after_a_creation", 1, ranks=24, nodes=6, deaths=22)


def test_a_death_just_after_a_creation_with_a_spare_id_does_not_fail_it(run_scenario):
    run_scenario("deaths", "just_after_a_creation", 1, 9, ranks=24, nodes=6, deaths=22)


def test_a_half_made_communicator_is_revoked(run_scenario, full):
    for seed in range(20 if full else 2):
        run_scenario("deaths", "during_creations", seed, ranks=32, nodes=8, deaths=28)


# The first spare ids are fetched by the ninth creation, and a split of two colors fetches more after the sixteenth.
@pytest.mark.parametrize("earlier_creations", [8, 9, 16])
def test_a_communicator_half_made_with_a_spare_id_is_revoked(run_scenario, earlier_creations):
    run_scenario("deaths", "during_creations", 0, earlier_creations, ranks=24, nodes=6, deaths=20)


def test_a_fatal_error_names_the_call_the_peer_the_tag_and_the_communicator(run):
    job = run(program("deaths"), "under_the_fatal_handler", ranks=8, nodes=4)
    assert job.status != 0
    message = " ".join(job.stderr.split())
    assert message.count("SIGKILL") == 1
    assert 'rank 3 was waiting for it in MPI_Recv (peer 1, tag 4) on communicator "halo"' in message


def test_kills_at_random_moments_cause_no_hang_and_no_wrong_sum(run_scenario, full):
    seeds, deaths = range(50 if full else 4), 20
    jobs = [
        run_scenario("endurance", "random_kills", seed, deaths, ranks=32, nodes=8, deaths=deaths)
        for seed in seeds
    ]
    counts = [[record["sums"] for record in job.records("checked")] for job in jobs]
    print(f"{len(seeds) * deaths} kills; the survivors checked {sum(map(sum, counts))} sums")
    for of_job in counts:
        assert len(of_job) == 32 - deaths
        # Only the last sum before a recovery can succeed at some survivors and fail at others.
        assert max(of_job) - min(of_job) <= deaths
    assert sum(map(min, counts)) > 0, "no sum was checked among the kills"


def test_the_launcher_can_choose_the_first_error_handler(run):
    flags = ["--initial-errhandler", "mpi_errors_return"]
    job = run(program("no_error_handler"), ranks=2, nodes=2, flags=flags)
    assert (job.status, job.stdout) == (0, "mpi_errors_return saw the death\n")
    assert run(program("no_error_handler"), ranks=2, nodes=2).status != 0
