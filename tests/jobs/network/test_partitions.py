"""A partition never splits a job into two that both go on."""

import pytest
from harness import Load

# Each is the side that goes on, and the side that does not.
SPLITS = {
    "60-40": (range(8, 20), range(8)),
    "50-50": ([0, *range(9, 16)], range(1, 9)),
}
THIRDS = (range(6), range(6, 11), range(11, 16))


@pytest.mark.parametrize("kept, lost", SPLITS.values(), ids=SPLITS)
def test_the_majority_goes_on_and_the_rest_are_fenced_when_they_return(job, new_network, kept, lost):
    load = Load(job, new_network(len(kept) + len(lost)))
    load.network.partition(kept, lost)
    load.wait_until_running_without(*lost)
    load.run_for(5)
    load.network.heal()
    load.expect_fenced(*lost)
    load.finish(lost=lost)


def test_a_minority_that_never_hears_again_gives_up(job, new_network):
    load = Load(job, new_network(16))
    load.network.partition(range(6), range(6, 16))
    load.expect_fenced(*range(6))
    load.finish(lost=range(6))


def test_with_no_majority_all_wait_and_go_on_when_the_network_heals(job, new_network):
    load = Load(job, new_network(16))
    load.network.partition(*THIRDS, seconds=15)
    load.run_for(15)
    load.finish()


def test_with_no_majority_and_no_healing_all_give_up(job, new_network):
    load = Load(job, new_network(16))
    load.network.partition(*THIRDS)
    load.expect_fenced(*load.nodes)
    job.wait()
    assert load.evicted() == []
    assert {record["size"] for record in job.records("running")} == {32}
    assert job.records("done") == []
