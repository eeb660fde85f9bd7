"""A death brings every rank to tocsin_recover, which gives all of them the same communicator."""

import signal

import pytest
from harness import program

REPAIR, SHRINK = 1, 2


@pytest.fixture
def recover(run):
    def run_scenario(*scenario, deaths, ranks=12, nodes=4, survivors=None):
        job = run(program("recovery_loop"), *scenario, ranks=ranks, nodes=nodes)
        assert job.status == 0
        assert len(job.records("passed")) == (survivors or ranks)
        assert len(job.events("death")) == len(job.events("repair")) == deaths
        return job

    return run_scenario


def test_a_death_frees_ranks_in_a_fence_with_one_notice_for_all_derived_groups(recover):
    nodes, deaths, degree = 16, 2, 10
    job = recover("frees_a_fence", ranks=48, nodes=nodes, deaths=deaths)
    assert len({(event["group"], event["epoch"]) for event in job.events("revoke")}) == deaths
    notices = [counters["revoke_notices_sent"] for counters in job.events("counters")]
    assert len(notices) == nodes and max(notices) <= deaths * degree


def test_a_death_frees_ranks_whose_partners_are_alive_but_computing(recover):
    recover("frees_ranks_whose_partners_live", deaths=1)


def test_a_death_frees_ranks_in_communicators_that_name_no_parent(recover):
    recover("frees_pairs_without_a_parent", deaths=3)


def test_a_fatal_handler_blames_the_death_and_not_the_revoke(run):
    job = run(program("recovery_loop"), "under_a_fatal_window", ranks=12, nodes=4)
    assert job.status == 128 + signal.SIGKILL
    assert "was killed by SIGKILL" in job.stderr and "MPI_Win_fence" in job.stderr


def test_info_keys_turn_the_revokes_off(recover):
    recover("keys_turn_it_off", deaths=2)


@pytest.mark.parametrize("policy, survivors", [(REPAIR, 12), (SHRINK, 10)])
def test_info_keys_outlive_a_recovery(recover, policy, survivors):
    recover("keeps_its_keys", policy, deaths=2, survivors=survivors)


def test_info_keys_that_differ_are_made_alike(recover):
    recover("settles_keys_that_differ", deaths=1)


def test_a_repair_that_fails_halfway_ends_its_replacements(run):
    ranks = 32  # The more nodes there are, the fewer ids each has to use up.
    ids = 2**20 // ranks + 2**14 + 2048  # See ContextIdRanges.
    job = run(program("recovery_loop"), "runs_out_of_groups_halfway", ids, ranks=ranks, nodes=ranks)
    assert "too many communicators" in job.stdout
    assert len(job.records("started")) == ranks + 1
    assert len(job.records("passed")) == ranks - 1
