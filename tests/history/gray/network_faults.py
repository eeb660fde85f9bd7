"""Faults of ports, of pairs of nodes and of the whole network. Each returns whether it took effect."""

import time

from .network import EVERYTHING, TCP, UDP, at_random, hashed_by_ports, longer_than, overwriting

ALL_PATHS = [""]
OUTAGE_TIMEOUT = 25  # In seconds, for the jobs whose fault outlasts it.
BRIEF_FAULT_TRIES = 30
ENDED_BY_OUTAGE = "jobs ended by an outage"


# Which packets are dropped.

def tcp(_):
    return TCP


def udp(_):
    return UDP


def everything(_):
    return EVERYTHING


def large_packets(injector):
    return longer_than(1500 if injector.mtu > 1500 else injector.rng.choice([1280, 1400]))


def large_tcp_packets(_):
    return f"{TCP} {longer_than(600)}"


def heavy_loss(injector):
    return at_random(injector.rng.choice([25, 25, 30, 30, 40, 50]))


def one_path_in_16(injector):
    return hashed_by_ports(16, injector.rng.getrandbits(31))


def any_port_fault(injector):
    return injector.rng.choice([tcp, large_packets, heavy_loss])(injector)


class BadPort:
    """Drops some of one node's packets. The time limit for its eviction runs from the first drop."""

    def __init__(self, injector, node, packets, one_way=False, action="drop", seconds=None):
        self.node, self._network = node, injector.network
        paths = [self._network.sent_by(node), self._network.sent_to(node)]
        paths = [injector.rng.choice(paths)] if one_way else paths
        injector.note(action, packets, "on", paths, "of node", node)
        self._filter = self._network.add_filter(paths, packets, action, seconds)
        self._first_drop_at, self._next_poll = None, 0

    def first_drop_at(self):
        """When a drop was first observed, up to half a second late, or None."""
        if self._first_drop_at is None and time.time() > self._next_poll:
            self._first_drop_at = time.time() if self._network.dropped_by(self._filter) else None
            self._next_poll = time.time() + 0.5
        return self._first_drop_at

    def has_dropped_packets(self):
        return self._network.dropped_by(self._filter) > 0


def require_evictions(injector, ports):
    """Keeps the faults in place until all healthy nodes have logged the evictions, and sometimes until the
    job has made progress again.
    """
    cluster, limit = injector.cluster, injector.eviction_limit
    began = time.time()

    def evicted_at(port):
        healthy = set(cluster.live) - {port.node for port in ports}
        return cluster.evicted.known_to_all_since(port.node, healthy)

    def is_settled(port):
        # An event reaches the log a little after its time. A port that dropped nothing need not be evicted.
        overdue = time.time() > (port.first_drop_at() or began) + limit + 2
        return evicted_at(port) or overdue

    cluster.wait_until(lambda: all([is_settled(port) for port in ports]), "the evictions")
    for port in ports:
        if not port.first_drop_at():
            continue
        if not evicted_at(port):
            cluster.give_up("the sick are evicted in time", f"node {port.node} is still in after {limit} s")
        seconds = evicted_at(port) - port.first_drop_at()
        injector.eviction_seconds[cluster.fault].append(seconds)
        if seconds > limit:
            cluster.report("the sick are evicted in time", f"node {port.node} took {seconds:.1f} s of {limit}")
    if injector.rng.random() < 0.5:
        cluster.wait_for_rounds()


def hold_bad_ports(injector, ports, can_place_blame):
    if can_place_blame:
        require_evictions(injector, ports)
    else:
        live = list(injector.cluster.live)
        injector.hold(injector.duration(), until=lambda: injector.cluster.live != live)
    return all(port.has_dropped_packets() for port in ports)


def bad_port(injector, packets, one_way=False, node=None, must_evict=True, action="drop"):
    node = injector.victim() if node is None else node
    can_place_blame = must_evict and len(injector.cluster.live) >= 3
    injector.blame([node])
    return hold_bad_ports(injector, [BadPort(injector, node, packets(injector), one_way, action)], can_place_blame)


def corrupting_port(injector):
    return bad_port(injector, large_tcp_packets, one_way=injector.rng.random() < 0.5, action=overwriting(500))


def bad_port_of_lowest_node(injector, packets):
    return bad_port(injector, packets, node=injector.cluster.live[0])


def bad_port_of_spare(injector, packets):
    return bad_port(injector, packets, node=max(set(injector.cluster.live) - set(injector.with_ranks())))


def two_bad_ports(injector):
    first = injector.victim()
    nodes = [first, injector.victim([node for node in injector.cluster.live if node != first])]
    injector.blame(nodes)
    ports = [BadPort(injector, node, any_port_fault(injector)) for node in nodes]
    return hold_bad_ports(injector, ports, can_place_blame=True)


def bad_port_in_recovery(injector):
    """The port goes bad within moments of a crash, before it or after."""
    cluster, rng = injector.cluster, injector.rng
    node = injector.victim()
    others = [other for other in cluster.live if other != node]
    injector.blame([node])
    ports = []
    steps = [lambda: ports.append(BadPort(injector, node, any_port_fault(injector))),
             (lambda: injector.kill_agents([rng.choice(others)])) if len(others) >= 3 and rng.random() < 0.5
             else injector.kill_rank]
    for step in rng.sample(steps, 2):
        step()
        time.sleep(rng.choice([0, 0.01, 0.1]) * rng.random())
    return hold_bad_ports(injector, ports, can_place_blame=True)


def holders_of_some_shard(injector):
    """Triples of live nodes that hold all replicas of a shard: docs/recovery.md puts them a third of the job
    apart.
    """
    count, live = len(injector.cluster.nodes), set(injector.cluster.live)
    triples = ([(home + copy * count // 3) % count for copy in range(3)] for home in injector.with_ranks())
    return [triple for triple in triples if live.issuperset(triple)]


def bad_ports_with_last_copies(injector, dead):
    """`dead` of a shard's three holders die, and the rest get bad ports. Those may be evicted only once the
    shard has been replicated elsewhere, which the restore that follows will verify.
    """
    holders = injector.rng.sample(injector.rng.choice(holders_of_some_shard(injector)), 3)
    sick = holders[dead:]
    injector.blame(sick)
    ports = [BadPort(injector, node, any_port_fault(injector)) for node in sick]
    injector.kill_agents(holders[:dead])
    injector.cluster.watch(injector.eviction_limit + 3, until=lambda: not set(sick) & set(injector.cluster.live))
    return all(port.has_dropped_packets() for port in ports)


def briefly_bad_port(injector):
    """Nobody may be evicted: this is milder than a full cut of the same length, which promise 6 tolerates."""
    packets, node, seconds = any_port_fault(injector), injector.victim(), 0.8 * injector.pause_tolerance
    # A job that is short of cores may send no such packet in that time, and then there has been no fault.
    for _ in range(BRIEF_FAULT_TRIES):
        port = BadPort(injector, node, packets, seconds=seconds)
        time.sleep(seconds)
        if port.has_dropped_packets():
            return True
    return False


def slow_port(injector):
    node = injector.victim()
    injector.blame([node])
    injector.note("throttle node", node, "to", kilobits := injector.rng.choice([500, 2000, 10_000]), "kbit/s")
    injector.network.throttle(node, kilobits)
    injector.hold(injector.duration(), until=lambda: node not in injector.cluster.live)
    return injector.network.packets_throttled() > 0


def flapping_port(injector, is_harmless):
    """Cuts up to the pause tolerance, a second apart, are covered by promise 6. Faster flapping is loss."""
    cluster, rng, node = injector.cluster, injector.rng, injector.victim()
    if is_harmless:
        down, up = injector.pause_tolerance * rng.choice([1, rng.uniform(0.2, 1)]), rng.uniform(1.05, 3)
    else:
        down, up = rng.uniform(0.1, 0.6), rng.uniform(0.1, 0.6)
        injector.blame([node])
    injector.note(f"node {node} is down for {down:.2f} s and up for {up:.2f} s")
    harmed, ends = injector.network.packets_harmed(), time.time() + injector.duration()
    while time.time() < ends and node in cluster.live:
        injector.network.isolate(node, seconds=down)
        cluster.watch(down + up)
    return injector.network.packets_harmed() > harmed


def bad_pair(injector, packets):
    """One of the two nodes may be evicted. If the fault lasts, the job must still make progress: promise 7."""
    cluster, network = injector.cluster, injector.network
    first = injector.victim()
    pair = [first, injector.rng.choice([node for node in cluster.live if node != first])]
    injector.blame(pair, count=1)
    injector.note("drop", chosen := packets(injector), "between", pair)
    name = network.add_filter(network.between(*pair), chosen)
    injector.hold(injector.duration(), until=lambda: not set(pair) <= set(cluster.live))
    if injector.rng.random() < 0.5:
        cluster.wait_for_rounds()
    return network.dropped_by(name) > 0


def light_loss(injector, is_everywhere):
    """Promise 6: nobody is evicted, even of two nodes, and the job goes on meanwhile."""
    network, node = injector.network, injector.victim()
    paths = ALL_PATHS if is_everywhere else [network.sent_by(node), network.sent_to(node)]
    injector.note("drop 10% on", paths)
    name = network.add_filter(paths, at_random(10))
    rounds = injector.cluster.rounds
    injector.hold(injector.duration())
    injector.cluster.wait_until(lambda: injector.cluster.rounds > rounds + 1, "progress under 10% loss")
    return network.dropped_by(name) > 0


def occasional_corruption(injector):
    """Promise 3: it costs only time, whether it hits a header or a payload, of a message or of a checkpoint."""
    offset = injector.rng.choice([0, 4, 12, 30, 70, 500])
    injector.note("corrupt 1% of TCP packets everywhere, at byte", offset)
    name = injector.network.add_filter(ALL_PATHS, f"{TCP} {longer_than(54 + offset)} {at_random(1)}", overwriting(offset))
    rounds = injector.cluster.rounds
    injector.hold(injector.duration())
    injector.cluster.wait_until(lambda: injector.cluster.rounds > rounds + 1, "progress under corruption")
    return injector.network.dropped_by(name) > 0


def bad_network(injector, packets):
    injector.blame_nobody()
    injector.note("drop", chosen := packets(injector), "everywhere")
    name = injector.network.add_filter(ALL_PATHS, chosen)
    injector.hold(injector.duration())
    return injector.network.dropped_by(name) > 0


def repeated_resets(injector):
    """Connections everywhere are reset several times a second, which must cost neither nodes nor memory."""
    cluster, network = injector.cluster, injector.network
    injector.blame_nobody()
    injector.note("reset connections for 0.05 s in every", period := injector.rng.uniform(0.15, 0.5))
    harmed, ends = network.packets_harmed(), time.time() + injector.duration()
    while time.time() < ends and len(cluster.live) > 1:
        network.reset_connections(cluster.live, cluster.live, seconds=0.05)
        cluster.watch(period)
    return network.packets_harmed() > harmed


def require_end_of_outage(injector):
    """The job waits for --outage-timeout and then fails on every node, unless it has routed around the fault."""
    cluster = injector.cluster
    cluster.watch(OUTAGE_TIMEOUT - 1)
    cluster.may_end = True
    cluster.evicted.allow(cluster.live, len(cluster.live))  # Each node leaves when its timeout expires.
    nodes, rounds = list(cluster.live), cluster.rounds
    # The timeout may start only when the runtime has diagnosed the fault.
    if not cluster.watch(2 * injector.eviction_limit, until=lambda: cluster.has_ended() or cluster.rounds > rounds):
        cluster.give_up("waits end at the outage timeout", "the job neither ends nor goes on")
    if cluster.has_ended():
        injector.totals[ENDED_BY_OUTAGE] += 1
        if succeeded := [node for node in nodes if cluster.launchers[node].poll() == 0]:
            cluster.report("true status", f"nodes {succeeded} exited with 0")


def lasting_outage(injector):
    injector.note("drop", chosen := injector.rng.choice([TCP, UDP, EVERYTHING]), "everywhere, for good")
    name = injector.network.add_filter(ALL_PATHS, chosen)
    require_end_of_outage(injector)
    return injector.network.dropped_by(name) > 0


def lasting_outage_of_last_copy(injector):
    *dead, sick = injector.rng.sample(injector.rng.choice(holders_of_some_shard(injector)), 3)
    injector.blame([sick])
    port = BadPort(injector, sick, TCP)
    injector.kill_agents(dead)
    require_end_of_outage(injector)
    return port.has_dropped_packets()
