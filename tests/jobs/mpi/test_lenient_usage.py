"""What MPI forbids or leaves open, but other libraries allow and real programs do."""

import pytest


@pytest.mark.parametrize("scenario", [
    "null_ignores_a_status",
    "one_buffer_is_input_and_result",
    "an_empty_message_has_no_datatype",
    "bytes_are_numbers",
    "an_inactive_request_is_cancelled",
    "one_test_settles_a_cancelled_send_to_oneself",
    "a_grid_is_read_in_part",
    "a_duplicate_gets_its_handler_before_it_is_made",
])
def test_it_is_allowed_that(run_scenario, scenario):
    run_scenario("lenient_usage", scenario, ranks=6, nodes=2)
