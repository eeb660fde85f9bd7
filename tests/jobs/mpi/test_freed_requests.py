"""The calls that complete freed requests and buffered sends."""

import pytest


@pytest.mark.parametrize("nodes", [1, 2])
@pytest.mark.parametrize("call", ["disconnect", "session_finalize", "finalize", "finalize_with_a_session"])
def test_a_freed_transfer_is_completed_by(run_scenario, call, nodes):
    run_scenario("freed_requests", call, ranks=2, nodes=nodes)


@pytest.mark.parametrize("scenario", [
    "another_sessions_request_stays_pending", "each_session_has_its_own_buffer", "a_flush_reports_a_revoke_once",
    "a_session_ends_after_many_frees", "disconnect_gives_up_both_halves_of_an_exchange"])
def test_it_holds_that(run_scenario, scenario):
    run_scenario("freed_requests", scenario, ranks=2, nodes=2)


def test_disconnect_reports_a_death_that_has_dropped_a_transfer(run_scenario):
    run_scenario("freed_requests", "disconnect_reports_a_death", ranks=2, nodes=1, deaths=1)


@pytest.mark.parametrize("nodes", [1, 3])
def test_disconnect_cancels_only_the_receive_that_nothing_matches(run_scenario, nodes):
    run_scenario("freed_requests", "disconnect_cancels_only_the_unmatched", ranks=6, nodes=nodes)


@pytest.mark.parametrize("nodes", [1, 3])
@pytest.mark.parametrize("scenario", ["sessions_cancel_only_the_unmatched", "finalize_cancels_only_the_unmatched"])
def test_the_end_of_a_session_cancels_only_what_nothing_matches(run_scenario, scenario, nodes):
    run_scenario("freed_requests", scenario, ranks=6, nodes=nodes)


def test_disconnect_cancels_what_nothing_matches_after_a_death_too(run_scenario):
    run_scenario("freed_requests", "disconnect_cancels_after_a_death", ranks=4, nodes=2, deaths=1)
