"""Promise 16: memory stays bounded however often a fault repeats."""

import contextlib
import os
from collections import Counter

from harness import SANITIZED, processes

# Allowed growth over a process's first sampled size. The whole checkpoint is below 1 MiB, and an agent is
# documented to hold nine times its share. A rank's messages of one round are a few MiB.
AGENT_GROWTH, RANK_GROWTH = 16 << 20, 64 << 20


def held_bytes(pid, with_files):
    """Private memory, and the files in memory that the process keeps open, mapped or not."""
    sizes = {}
    for name in os.listdir(f"/proc/{pid}/fd") if with_files else []:
        with contextlib.suppress(OSError):
            # No other descriptor is followed, because its file server may be frozen.
            if os.readlink(path := f"/proc/{pid}/fd/{name}").startswith("/memfd:"):
                status = os.stat(path)
                sizes[status.st_ino] = 512 * status.st_blocks
    _, resident, shared, *_ = map(int, processes.read(pid, "statm").split())
    return (resident - shared) * os.sysconf("SC_PAGE_SIZE") + sum(sizes.values())


class Memory:
    def __init__(self, cluster):
        self._cluster = cluster
        self._first_sizes = {}
        self.for_load = 0  # Further growth that the job's own buffers and checkpoints explain.
        self._pending_connections = Counter()  # By node, the most pending connections that it has had reason to hold.
        self.peaks = {}  # The largest share of each bound that any process has used.

    def sample(self):
        cluster = self._cluster
        # An agent holds three versions of up to every rank's shard, and a few descriptors for each peer.
        most_descriptors = 64 + 12 * cluster.ranks + 4 * len(cluster.nodes)
        for node in cluster.live:
            ranks = cluster.rank_pids([node])
            # While TCP is down it also holds a socket each way between each of its ranks and each of the others.
            self._pending_connections[node] = max(self._pending_connections[node],
                                                  2 * len(ranks) * (cluster.ranks - len(ranks)))
            for pid in cluster.agent_pids([node]):
                self._sample(pid, "agent", most_descriptors + self._pending_connections[node], AGENT_GROWTH)
            for pid in ranks:
                self._sample(pid, "rank", most_descriptors, RANK_GROWTH)

    def _sample(self, pid, name, most_descriptors, growth):
        with contextlib.suppress(OSError, ValueError):
            self._check(pid, f"{name} descriptors", processes.descriptor_count(pid), most_descriptors)
            size = 0 if SANITIZED else held_bytes(pid, with_files=name == "agent")
            self._check(pid, f"{name} growth", size - self._first_sizes.setdefault(pid, size), growth + self.for_load)

    def _check(self, pid, measure, amount, bound):
        self.peaks[measure] = max(self.peaks.get(measure, 0), amount / bound)
        if amount > bound:
            self._cluster.report("bounded memory", f"{measure} of pid {pid}: {amount}, above {bound}")
