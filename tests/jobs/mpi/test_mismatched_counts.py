"""Collectives whose ranks give counts that do not match."""

import pytest

LAYOUTS = [(4, 1), (8, 4), (17, 3)]


@pytest.mark.parametrize("ranks, nodes", LAYOUTS)
@pytest.mark.parametrize("count", [2, 100])
def test_each_rank_gets_an_error_or_the_right_data(run_scenario, ranks, nodes, count):
    run_scenario("mismatched_counts", "each_rank_differs_in_turn", count, ranks=ranks, nodes=nodes)


@pytest.mark.parametrize("ranks, nodes", LAYOUTS)
def test_receivers_may_have_room_to_spare(run_scenario, ranks, nodes):
    run_scenario("mismatched_counts", "receivers_have_room_to_spare", ranks=ranks, nodes=nodes)


def test_a_root_whose_own_block_is_empty_gets_an_error(run_scenario):
    run_scenario("mismatched_counts", "root_has_no_block_of_its_own", ranks=4, nodes=2)


@pytest.mark.parametrize("scenario", ["one_ranks_write_to_a_file_is_refused", "a_call_that_is_refused_everywhere_does_no_harm"])
def test_a_refused_call_is_not_taken_for_the_next(run_scenario, scenario):
    run_scenario("mismatched_counts", scenario, ranks=4, nodes=2)


@pytest.mark.cores(2)
@pytest.mark.parametrize("ranks, nodes", [(2, 1), (3, 1), (4, 2), (8, 1), (9, 3), (10, 4), (16, 2)])
def test_no_call_succeeds_with_wrong_data_if_one_rank_gives_other_arguments(run_scenario, ranks, nodes, full):
    job = run_scenario("discordant_collectives", "search_with_a_thread", ranks, 3000 if full else 200, ranks=ranks, nodes=nodes)
    assert all(sum(calls[outcome] for calls in job.records("calls")) > 0 for outcome in ("successes", "failures"))
