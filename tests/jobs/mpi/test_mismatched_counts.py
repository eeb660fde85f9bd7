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
