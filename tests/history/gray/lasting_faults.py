"""Promise 20: two or three unrelated faults that never heal, mild ones among them, and the job goes on."""

import time

from .network import at_random
from .network_faults import any_port_fault, everything, large_packets, tcp

PATIENCE = 45  # In seconds: how long a path in use stays bad before nodes are left out as a last resort.


# Each returns the paths and the packets to drop.

def pair(injector, nodes):
    return injector.network.between(*nodes), injector.rng.choice([tcp, large_packets, everything])(injector)


def rack(injector, nodes):
    others = [node for node in injector.cluster.live if node not in nodes]
    paths = [path for inner in nodes for outer in others for path in injector.network.between(inner, outer)]
    return paths, large_packets(injector)


def ports(injector, nodes):
    return [end(node) for node in nodes for end in (injector.network.sent_by, injector.network.sent_to)]


def bad_port(injector, nodes):
    return ports(injector, nodes), any_port_fault(injector)


def mild_loss(percent):
    return lambda injector, nodes: (ports(injector, nodes), at_random(percent))


# The name, how many nodes it affects, how many of them it may cost, and what it drops.
PAIR, RACK, BAD_PORT = ("pair", 2, 1, pair), ("rack", 2, 2, rack), ("port", 1, 1, bad_port)
PARTS = [PAIR, PAIR, RACK, BAD_PORT, ("15% loss", 1, 1, mild_loss(15)), ("10% loss", 2, 0, mild_loss(10))]


def draw_parts(injector):
    """Together they may cost only a minority."""
    rng, live = injector.rng, injector.cluster.live
    while True:
        parts = [rng.choice([PAIR, RACK]), *rng.choices(PARTS, k=rng.choice([1, 2]))]
        if sum(part[1] for part in parts) <= len(live) and 2 * sum(part[2] for part in parts) < len(live):
            return parts


def several_at_once(injector, parts=None):
    cluster, rng = injector.cluster, injector.rng
    # The copies of a shard are a third of the job apart, so faults among neighbours leave a whole checkpoint.
    first = rng.randrange(len(cluster.live))
    victims, filters = cluster.live[first:] + cluster.live[:first], []
    for name, size, cost, choose in parts or draw_parts(injector):
        nodes, victims = victims[:size], victims[size:]
        cluster.evicted.allow(nodes, cost)
        paths, packets = choose(injector, nodes)
        injector.note(name, "at nodes", nodes, "drops", packets or "everything")
        filters.append(injector.network.add_filter(paths, packets))

    began, limit = time.time(), PATIENCE + 1.5 * injector.eviction_limit
    # A round that was under way may still end, and so may one that the first eviction lets through.
    rounds = cluster.rounds
    if not cluster.watch(limit, until=lambda: cluster.rounds >= rounds + 4):
        cluster.report("the job goes on", f"it was still stopped after {limit} s")
    injector.eviction_seconds[cluster.fault].append(time.time() - began)
    return any(map(injector.network.dropped_by, filters))
