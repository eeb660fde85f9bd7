"""Healthy but hostile load: the job's own traffic overflows the short queues of sound ports (promise 6)."""

from dataclasses import dataclass

from .network_faults import BadPort, heavy_loss, require_evictions

MIB = 1 << 20
PLAIN_CHECKPOINT_BYTES = MIB // 4  # About what the client's 61 blocks add up to.


@dataclass
class Load:
    ranks: int
    arguments: list  # For the client.
    memory: int  # What the load may add to a process, in bytes.
    megabits: list  # The rate of each node's port.
    queue_packets: int
    congestion_control: str


def draw_load(rng, nodes, ranks, arguments, memory, slow_port):
    """`slow_port` is the node whose port gets a quarter of the others' rate, or None."""
    rate = rng.choice([100, 100, 200, 400])
    megabits = [rate * (1 if slow_port in (None, node) else 4) for node in range(nodes)]
    return Load(ranks, arguments, memory, megabits, rng.choice([64, 128, 128, 256]),
                rng.choice(["cubic", "cubic", "bbr"]))


def gather(rng, nodes):
    ranks, size = 4 * nodes, rng.choice([4, 8, 16]) * MIB
    return draw_load(rng, nodes, ranks, ["--bulk", "gather", "--bulk-bytes", size], 2 * ranks * size,
                     slow_port=rng.choice([None, 0]))


def all_to_all(rng, nodes):
    ranks, size = 4 * nodes, rng.choice([1, 2, 4]) * MIB // 4
    return draw_load(rng, nodes, ranks, ["--bulk", "alltoall", "--bulk-bytes", size], 4 * ranks * size,
                     slow_port=rng.randrange(nodes))


def checkpoints(rng, nodes):
    size = rng.choice([8, 16]) * MIB * nodes
    return draw_load(rng, nodes, 2 * nodes, ["--block-scale", size // PLAIN_CHECKPOINT_BYTES], 9 * size,
                     slow_port=rng.choice([None, rng.randrange(nodes)]))


class FullPorts:
    """Within this context the ports are slow, their queues are short, and the client adds its bulk collective."""

    def __init__(self, injector):
        self._injector, self._switch = injector, injector.cluster.records / "bulk"

    def __enter__(self):
        injector, load = self._injector, self._injector.load
        injector.note("ports of", load.megabits, "Mbit/s with queues of", load.queue_packets, "packets, under",
                      load.congestion_control)
        for node, megabits in enumerate(load.megabits):
            injector.network.shorten_queue(node, megabits, load.queue_packets)
        if "--bulk" in load.arguments:
            self._switch.touch()
        return self

    def __exit__(self, *_):
        self._switch.unlink(missing_ok=True)

    def have_overflowed(self):
        worst = max(map(self._injector.network.overflow_percent, self._injector.cluster.nodes))
        self._injector.note(f"the fullest queue dropped {worst:.1f}%")
        return worst > 0


def full_ports(injector):
    """Nobody may be evicted, and nobody may be told of a wait for a link: data flows as fast as it can."""
    cluster = injector.cluster
    with FullPorts(injector) as ports, cluster.waits.under_load(forbidden=["link"]):
        cluster.watch(injector.eviction_limit + 3)
        return ports.have_overflowed()


def full_and_lossy_port(injector):
    """Promise 15 holds for a port that is also full. It may go bad just after it was found to be only full."""
    cluster, rng = injector.cluster, injector.rng
    with FullPorts(injector) as ports, cluster.waits.under_load():
        cluster.watch(injector.eviction_limit * rng.random() * 0.7)
        injector.blame([0])
        port = BadPort(injector, 0, heavy_loss(injector), one_way=rng.random() < 0.5)
        require_evictions(injector, [port])
        return ports.have_overflowed() and port.has_dropped_packets()
