"""Transfers between ranks, over shared memory (one node) and over TCP (a node for each rank)."""

import os

import pytest
from harness import SANITIZED

pytestmark = pytest.mark.parametrize("transport", ["memory", "tcp"])


@pytest.fixture
def scenario(run_scenario, transport):
    def run_and_check(name, scenario_name, ranks, deaths=0):
        return run_scenario(name, scenario_name, ranks=ranks, nodes=ranks if transport == "tcp" else 1, deaths=deaths)

    return run_and_check


@pytest.mark.parametrize("scenario_name, ranks", [
    ("sizes", 1),
    ("sizes", 3),
    ("sizes_with_no_access_to_peers", 3),
    ("long_types_with_gaps", 1),
    ("long_types_with_gaps", 3),
    ("beyond_four_gibibytes", 2),
    ("wildcards_keep_order", 6),
    ("everyone_sends_first", 1),
    ("everyone_sends_first", 3),
    ("first_contact_needs_one_side", 2),
    ("an_isend_needs_no_further_call", 2),
    ("medium_sends_need_no_receiver", 2),
    ("synchronous_send_waits_for_its_receive", 2),
    ("truncation_spares_the_rest", 2),
])
def test_transfers(scenario, scenario_name, ranks):
    scenario("transfers", scenario_name, ranks)


@pytest.mark.parametrize("scenario_name", [
    "cancel", "persistent", "buffered", "buffered_out_of_turn", "probes", "some_and_any",
    "waitsome_is_fair", "replace", "generalized"])
def test_requests(scenario, scenario_name):
    scenario("requests", scenario_name, 2)


@pytest.mark.parametrize("scenario_name", [
    "threads_exchange",
    "a_thread_sends_to_another",
    "a_thread_revokes_what_others_wait_on",
    "a_thread_frees_what_others_wait_on",
])
def test_threads(scenario, scenario_name):
    scenario("transfer_threads", scenario_name, 2)


@pytest.mark.parametrize("scenario_name, deaths", [
    ("sender_dies_midway", 1),
    ("sender_dies_between_fetches", 1),
    ("receiver_dies_midway", 1),
    ("long_sender_dies_at_random", 1),
    ("long_receiver_dies_at_random", 1),
    ("medium_sender_dies_at_random", 1),
    ("medium_receiver_dies_at_random", 1),
    ("sender_revokes_midway", 0),
    ("receiver_revokes_midway", 0),
    ("receiver_dies_in_a_stream", 1),
    ("sender_revokes_in_a_stream", 0),
    ("receiver_revokes_in_a_stream", 0),
    ("revokes_at_random_moments", 0),
    ("revokes_while_packing", 0),
    ("revokes_among_medium_messages", 0),
    ("wildcard_waits_for_acknowledgement", 1),
    ("waitall_returns_with_others_pending", 1),
    ("last_messages_count_until_the_death_is_told", 1),
])
def test_faults(scenario, scenario_name, deaths):
    scenario("transfer_faults", scenario_name, 3, deaths)


def test_a_flood_of_unexpected_messages_takes_bounded_memory(scenario, monkeypatch):
    monkeypatch.setenv("ASAN_OPTIONS", os.environ["ASAN_OPTIONS"] + ":quarantine_size_mb=0")  # Or freed memory would count.
    job = scenario("transfers", "flood_is_held_back", 4)
    assert max(record["kibibytes"] for record in job.records("held")) < (128 if SANITIZED else 80) << 10


def test_leftovers_of_freed_groups_take_no_memory(scenario):
    job = scenario("transfers", "leftovers_do_not_pile_up", 3)
    # Keeping them would take 30 MB. The sanitizer holds on to freed memory by design.
    assert SANITIZED or max(record["kibibytes"] for record in job.records("grew")) < 2 << 10
