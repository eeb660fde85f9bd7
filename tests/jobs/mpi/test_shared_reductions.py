"""A node's ranks combine short allreduces in shared memory, and promises 2 and 3 still hold."""

import pytest


@pytest.mark.parametrize("scenario", [
    "opening_changes_no_bit",
    "sleepers_are_woken",
    "their_number_is_bounded",
    "one_rank_cannot_join",
    "each_thread_has_its_own",
    "the_last_to_come_still_serves_its_sends",
    "a_shrunk_group_has_the_same_sums",
])
@pytest.mark.parametrize("nodes", [1, 2])
def test_without_faults(run_scenario, scenario, nodes):
    run_scenario("shared_reductions", scenario, ranks=22, nodes=nodes)


@pytest.mark.parametrize("scenario", ["kills_at_random", "kills_in_shrunk_groups"])
@pytest.mark.parametrize("nodes", [1, 3])
def test_a_kill_at_any_instruction_unblocks_everyone_and_spoils_no_sum(run_scenario, scenario, nodes, full):
    for seed in range(40 if full else 2):
        run_scenario("shared_reductions", scenario, seed, ranks=24, nodes=nodes, deaths=21)


@pytest.mark.parametrize("nodes", [1, 3])
def test_a_revoke_at_any_moment_unblocks_everyone_and_spoils_no_sum(run_scenario, nodes):
    run_scenario("shared_reductions", "revokes_at_random", 1, ranks=12, nodes=nodes)


def test_a_round_that_the_dead_had_finished_succeeds_at_sleeping_ranks(run_scenario):
    run_scenario("shared_reductions", "a_round_that_the_dead_rank_completed_succeeds", ranks=24, nodes=1, deaths=8)


def test_a_lone_rank_reduces_a_type_that_spans_all_memory(run_scenario):
    run_scenario("shared_reductions", "a_lone_rank_reduces_absolute_addresses", ranks=1, nodes=1)
