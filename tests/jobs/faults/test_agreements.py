"""Promise 10: all ranks that return from one agree or shrink get the same result, even those about to die."""

import collections

import pytest


def assert_uniform(records):
    results = collections.defaultdict(set)
    for record in records:
        results[record["round"]].add(tuple(record.items()))
    assert results
    assert [each for each in results.values() if len(each) > 1] == []


@pytest.mark.parametrize("scenario, deaths", [
    ("without_faults", 0),
    ("fails_until_all_have_acknowledged", 1),
    ("through_each_successor", 15),
    ("of_overlapping_groups", 1),
    ("on_an_intercommunicator", 2),
    ("of_the_library_end_with_a_revoke", 0),
])
@pytest.mark.parametrize("nodes", [1, 8])
def test_agreements(run_scenario, scenario, deaths, nodes):
    run_scenario("agreements", scenario, ranks=16, nodes=nodes, deaths=deaths)


def test_agreements_among_many_nodes(run_scenario):
    run_scenario("agreements", "without_faults", ranks=128, nodes=64)


def test_results_are_uniform_through_deaths_during_agree_and_shrink(run_scenario, full):
    for seed in range(40 if full else 3):
        job = run_scenario("agreements", "amid_deaths", seed, ranks=32, nodes=16, deaths=29)
        assert_uniform(job.records("agreed"))
        assert_uniform(job.records("shrunk"))


def test_collectives_fail_everywhere_or_nowhere_on_request(run_scenario):
    job = run_scenario("agreements", "make_collectives_uniform", 1, ranks=16, nodes=4, deaths=14)
    assert_uniform(job.records("failed"))
