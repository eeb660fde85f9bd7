"""A broken data link between two live nodes is reconnected, or one end is evicted. The load checks that no
message is lost, repeated or damaged.
"""

from harness import Load


def test_connections_are_reset_again_and_again(job, new_network):
    load = Load(job, new_network(16))
    for node in load.nodes:
        load.network.reset_connections([node], load.others(node), seconds=0.3)
        load.run_for(0.4)
        load.wait_for_progress()
    assert load.network.packets_harmed() >= len(load.nodes)
    load.finish()


def test_connections_are_black_holed(job, new_network):
    load = Load(job, new_network(16))
    assert load.network.black_hole_connections(6) > 0
    load.finish()


def test_two_nodes_can_exchange_datagrams_but_never_connect(job, new_network):
    load = Load(job, new_network(16))
    load.network.black_hole_tcp(6, 7)
    lost = job.wait_until(load.evicted, "an eviction")
    assert lost in ([6], [7])
    load.expect_fenced(*lost)
    load.finish(lost=lost)


def test_two_nodes_cannot_reach_each_other_at_all(job, new_network):
    load = Load(job, new_network(16))
    load.network.partition([6], [7])
    lost = job.wait_until(load.evicted, "an eviction")
    assert lost in ([6], [7])
    load.expect_fenced(*lost)
    load.finish(lost=lost)


def test_connections_open_but_carry_no_full_sized_packet(job, new_network):
    load = Load(job, new_network(16))
    load.network.black_hole_tcp(6, 7, longer_than=1400)
    lost = job.wait_until(load.evicted, "an eviction")
    assert lost in ([6], [7])
    load.expect_fenced(*lost)
    load.finish(lost=lost)
