"""A data link that breaks between two live nodes is reconnected, with nothing lost or repeated."""

from harness import program


def assert_undisturbed(job, ranks):
    assert job.wait() == 0
    assert len(job.records("passed")) == ranks
    assert not job.events("eviction")


def test_resets_in_the_midst_of_transfers(job):
    job.start(program("broken_links"), "resets", ranks=3, nodes=3)
    assert_undisturbed(job, 3)
    assert len(job.records("reset")) >= 24


def test_a_black_holed_connection_is_replaced(job, new_network):
    network = new_network(3)
    job.start_nodes(program("broken_links"), "traffic", ranks=3, nodes=3, network=network)
    job.wait_for_output("^round number=2$")

    assert network.black_hole_connections(0) > 0
    last_round = max(record["number"] for record in job.records("round"))
    job.wait_for_output(f"^round number={last_round + 3}$")
    (job.folder / "stop").touch()

    assert_undisturbed(job, 3)
    assert network.packets_harmed() > 0


def test_a_receiver_that_computes_is_not_a_broken_link(job):
    job.start(program("broken_links"), "busy_receiver_keeps_its_connection", ranks=2, nodes=2)
    assert_undisturbed(job, 2)
    # On libfabric the program cannot see the link. There, a break would show as a fallback to the socket.
    assert not job.events("route")
