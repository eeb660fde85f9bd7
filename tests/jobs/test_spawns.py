"""MPI_Comm_spawn, with and without deaths."""

from harness import program


def passed(run, *story):
    job = run(program("spawns"), *story, ranks=8, nodes=4)
    assert job.status == 0
    return len(job.records("passed"))


def test_children_have_their_own_world(run):
    assert passed(run, "children_have_their_own_world") == 11


def test_replacements_are_replaced(run):
    assert passed(run, "replacements_are_replaced", 8) == 8


def test_a_parent_dies_during_a_spawn(run, full):
    for seed in range(200 if full else 10):
        assert passed(run, "a_parent_dies_meanwhile", seed) >= 7
