"""The coordinator of an agreement dies, and then its successor.

The network is slowed until each phase lasts long enough for a timed kill to hit it. The simulator's
tests hit the phases exactly; these add the agents, the ranks and their sockets.
"""

import time
from collections import defaultdict

import pytest
from harness import program

NODES = 16
HOP = 0.1  # Seconds. Votes, the proposal, acceptances and the decision take at least one each.


@pytest.mark.parametrize("hops", [0.5, 1.5, 2.5, 3.5, 5.5, 7.5])
def test_every_rank_that_returns_has_the_same_result(job, new_network, hops):
    network = new_network(NODES)
    network.delay(HOP * 1000)
    job.start_nodes(program("agreement_chain"), ranks=NODES, nodes=NODES, network=network)
    job.wait_for_output("^agreed rank=0 round=1 ")

    # The lowest live node coordinates, and is the first to know of each decision.
    time.sleep(hops * HOP)
    job.kill_nodes(0)
    job.wait_until(lambda: any(event["node"] == 1 for event in job.events("eviction")), "the eviction")
    time.sleep(hops * HOP)
    job.kill_nodes(1)

    everyone_but_two = (1 << 30) - 1 & ~((1 << NODES) - 1) | 0b11
    job.wait_for_output(f"flags={1 << 30 | everyone_but_two} error=0$", count=NODES - 2)
    (job.folder / "stop").touch()
    job.wait()
    assert [launcher.returncode for launcher in job.launchers[2:]] == [0] * (NODES - 2)

    results, ranks = defaultdict(set), defaultdict(set)
    for record in job.records("agreed"):
        results[record["round"]].add((record["flags"], record["error"]))
        ranks[record["round"]].add(record["rank"])
        assert record["flags"] & 1 << record["rank"] == 0, "a rank's own vote was left out"
    assert all(len(result) == 1 for result in results.values())
    assert all(returned >= set(range(2, NODES)) for returned in ranks.values())
    assert any(error != 0 for result in results.values() for _, error in result)
