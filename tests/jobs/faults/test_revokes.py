"""Promises 1, 4 and 5: a revoke reaches everyone, at the cost of one flood, and only its group."""

import collections
import os
import signal

import pytest
from harness import SANITIZED, processes, program


@pytest.mark.parametrize("scenario", [
    "ends_every_call",
    "overtakes_the_creation",
    "spares_the_creation_of_its_target",
    "spares_derived_communicators",
    "reaches_derived_communicators_on_request",
    "reaches_derived_communicators_whose_ancestor_is_freed",
    "comes_from_a_second_thread",
    "ends_many_busy_communicators",
])
@pytest.mark.parametrize("nodes", [1, 4])
def test_a_revoke(run_scenario, scenario, nodes):
    run_scenario("revokes", scenario, nodes=nodes)


def test_a_revoke_wakes_a_rank_whose_agent_has_yet_to_read_of_the_group(job):
    job.start(program("unread_creation"), "revoke_overtakes_the_agent", ranks=2, nodes=2,
              flags=["--pause-tolerance", "5m", "--stall-timeout", "never"])  # So that its lease lasts.
    job.wait_for_output("^ready", count=2)
    agent = job.agent_pid(1)
    processes.strike(agent, signal.SIGSTOP)
    job.wait_until(lambda: processes.state(agent) == "T", "the agent to stop")
    (job.folder / "stopped").touch()
    job.wait_until(lambda: job.events("revoke"), "the notice to be sent")
    os.kill(agent, signal.SIGCONT)
    assert job.wait() == 0 and len(job.records("passed")) == 2


# Most pairs of 24 nodes are not neighbours, so the notice has to be forwarded.
def test_a_revoke_passes_ranks_that_compute(run_scenario):
    run_scenario("revokes", "passes_ranks_that_compute", ranks=24, nodes=24)


def test_a_revoke_outlives_its_origin(run_scenario):
    run_scenario("revokes", "outlives_its_origin", ranks=24, nodes=24, deaths=1)


@pytest.mark.parametrize("scenario, deaths", [("ends_every_call", 0), ("outlives_its_origin", 1)])
def test_a_revoke_goes_round_a_single_ring(run_scenario, scenario, deaths):
    job = run_scenario("revokes", scenario, nodes=8, deaths=deaths, flags=["--overlay-degree", 2])

    revokes = collections.Counter(event["node"] for event in job.events("revoke"))
    assert len(revokes) == 8
    for counters in job.events("counters"):
        assert counters["revoke_notices_sent"] <= 2 * revokes[counters["node"]]


def test_a_death_revokes_what_asked_for_it(run_scenario):
    run_scenario("revokes", "follows_a_death_in_range", deaths=1)


@pytest.mark.parametrize("revokers", [1, 127])
def test_a_storm_costs_one_flood(run_scenario, revokers):
    nodes, degree = 64, 10  # Two on each of five rings.
    job = run_scenario("revokes", "storm", revokers, ranks=128, nodes=nodes, deaths=1)

    notices = [counters["revoke_notices_sent"] for counters in job.events("counters")]
    print(f"{revokers} revokers sent {sum(notices)} notices; "
          f"a flood for each would take {revokers * nodes * degree}")
    assert len(notices) == nodes
    assert max(notices) <= degree
    assert sorted(event["node"] for event in job.events("revoke")) == list(range(nodes))


@pytest.mark.parametrize("degree", [2, 8])
def test_waves_of_revokes_cross_a_bad_network_while_ids_are_reused(job, new_network, full, degree):
    network = new_network(10)
    network.delay(1, jitter=5)
    network.duplicate(10)
    network.lose(10)
    job.start_nodes(program("revokes"), "comes_in_waves", degree, 40 if full else 4, ranks=20, nodes=10,
                    network=network, flags=["--overlay-degree", degree])
    assert job.wait(limit=1800 if full else 300) == 0
    assert len(job.records("passed")) == 20

    revokes = [(event["node"], event["group"], event["epoch"]) for event in job.events("revoke")]
    assert len(set(revokes)) == len(revokes) and any(epoch > 1 for _, _, epoch in revokes)
    for counters in job.events("counters"):
        assert counters["revoke_notices_sent"] <= degree * sum(node == counters["node"] for node, _, _ in revokes)


def test_ids_are_reused_with_no_wrong_or_lost_revoke_in_flat_memory(run_scenario, full):
    cycles = 100_000 if full else 8_000
    job = run_scenario("endurance", "churn", 1, cycles, limit=1800 if full else 300)

    lives = collections.defaultdict(set)
    for event in job.events("revoke"):
        lives[event["group"]].add(event["epoch"])
    revoked = sum(map(len, lives.values()))
    print(f"{revoked} groups were revoked, under {len(lives)} ids")
    assert len(lives) < 1000 < cycles // 2 < revoked

    memory = job.records("memory")
    early = {record["rank"]: record for record in memory if record["cycle"] < cycles}
    growth = {
        whose: max(record[whose] - early[record["rank"]][whose] for record in memory)
        for whose in ("own", "agent")
    }
    print(f"growth in KiB over the last three quarters: {growth}")
    # AddressSanitizer keeps freed memory for a long time.
    assert SANITIZED or max(growth.values()) <= 256
