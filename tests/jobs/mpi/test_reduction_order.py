"""Promise 17: the bits of a reduction depend on the ranks and on the job's initial layout alone."""

import os

import pytest
from harness import program

PROGRAM = program("reduction_order")


def records_of(job, round_, ranks):
    job.wait_for_output(f"^digest round={round_} .*\n", count=ranks)
    return sorted((r for r in job.records("digest") if r["round"] == round_), key=lambda r: r["rank"])


def column(records, name):
    return [record[name] for record in records]


def digests_without_faults(job, *arguments, ranks, **options):
    (job.folder / "stop").touch()
    assert job.start(PROGRAM, "restart", *arguments, ranks=ranks, **options).wait() == 0
    return column(records_of(job, 0, ranks), "bits")


def lose_nodes(job, victims, ranks):
    """Checks the digests after each loss against those from before any."""
    first = records_of(job, 0, ranks)
    for round_, victim in enumerate(victims, 1):
        assert victim in column(records_of(job, round_ - 1, ranks), "node")
        job.kill_nodes(victim)
        records = records_of(job, round_, ranks)
        nodes = column(records, "node")
        assert victim not in nodes
        assert column(records, "bits") == column(first, "bits")
        assert column(records, "sharers") == [nodes.count(node) for node in nodes]
    (job.folder / "stop").touch()
    assert job.wait() == 0


@pytest.mark.parametrize("way", ["repair", "restart"])
@pytest.mark.parametrize("ranks, nodes, spares, victims", [
    (16, 4, 0, [1, 0, 3]),  # In the end all are on one node.
    (23, 5, 0, [0, 3]),     # Unequal blocks.
    (12, 3, 1, [0, 2]),     # Onto the spare, and off it again.
    (7, 7, 0, [2, 6]),
])
def test_losing_nodes_changes_no_bit(job, way, ranks, nodes, spares, victims):
    job.start(PROGRAM, way, ranks=ranks, nodes=nodes,
              flags=["--spare-nodes", spares, "--max-restarts", len(victims)])
    lose_nodes(job, victims, ranks)
    assert bool(job.events("restart")) == (way == "restart")


@pytest.mark.parametrize("spares", [0, 1])
def test_replacing_the_dead_with_mpi_comm_spawn_changes_no_bit(job, spares):
    job.start(PROGRAM, "spawn", ranks=16, nodes=4 + spares, flags=["--spare-nodes", spares])
    lose_nodes(job, [1], 16)


@pytest.mark.parametrize("way", ["shrink", "subset"])
def test_parts_of_a_job_that_replace_their_own_dead_change_no_bit(run, way):
    calm, mended = (run(program("replaced_in_parts"), each, ranks=12, nodes=4) for each in ("calm", way))
    assert (calm.status, mended.status, len(mended.events("death"))) == (0, 0, 4)
    assert mended.records("after") == mended.records("before") == calm.records("before")
    assert mended.records("workers") == calm.records("workers") and len(calm.records("workers")) == 2


@pytest.mark.parametrize("nodes", [1, 2])
@pytest.mark.parametrize("scenario", ["another_thread_polls", "the_mode_changes_before_the_wait", "the_target_has_other_modes"])
def test_a_reduction_is_as_its_caller_would_compute_it_although(run_scenario, scenario, nodes):
    run_scenario("float_modes", scenario, ranks=2, nodes=nodes)


def one_core():
    os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])


def test_no_bit_depends_on_which_rank_arrives_last(run_scenario):
    run_scenario("float_modes", "each_rank_arrives_last_in_turn", ranks=4, nodes=1, preexec_fn=one_core)


@pytest.mark.parametrize("ranks, nodes", [(5, 1), (8, 1), (13, 1), (22, 2)])
def test_the_hosts_cores_change_no_bit(new_job, ranks, nodes):
    oversubscribed = digests_without_faults(new_job(), 1, ranks=ranks, nodes=nodes, preexec_fn=one_core)
    assert digests_without_faults(new_job(), 128, ranks=ranks, nodes=nodes) == oversubscribed


def test_another_layout_does_change_the_digests(new_job):
    """Otherwise the tests above would show nothing."""
    on_four, on_three = (digests_without_faults(new_job(), ranks=16, nodes=n) for n in (4, 3))
    assert not set(on_four) & set(on_three)
