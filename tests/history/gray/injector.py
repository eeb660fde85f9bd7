"""What the faults have in common: their timing, their victims, and the return to health."""

import signal
import time
from collections import Counter, defaultdict

from harness import FENCED_STATUS, processes

from .waits import LONG_WAIT, SLACK


class Injector:
    def __init__(self, cluster, program, rng, pause_tolerance, mtu, load=None):
        self.cluster, self.network, self.program, self.rng = cluster, cluster.network, program, rng
        self.pause_tolerance, self.mtu, self.load = pause_tolerance, mtu, load
        self.eviction_limit = 5 * pause_tolerance + 15
        self.unusable = set()  # Live nodes on which ranks have kept dying.
        self.faults, self.totals = Counter(), Counter()
        self.eviction_seconds = defaultdict(list)

    def note(self, *words):
        with (self.cluster.job.folder / "faults").open("a") as file:
            print(f"{time.time():.3f}", *words, file=file)

    def inject(self, fault):
        """A fault is counted only if it demonstrably took effect, or if it broke a promise."""
        cluster = self.cluster
        cluster.fault = fault.name
        cluster.waits.begin_fault()
        self.note("begin:", fault.name, "| live nodes", cluster.live)
        took_effect = False
        try:
            took_effect = fault.inject(self)
            self.note("end:", fault.name)
            self.recover()
        finally:
            if took_effect or any(name == fault.name for name, _ in cluster.violations):
                self.faults[fault.name] += 1
            else:
                self.totals["faults that did not strike"] += 1
            self.totals["long waits checked"] += cluster.waits.was_checked

    def recover(self):
        cluster = self.cluster
        cluster.memory.sample()
        self.network.heal()
        healed_at = time.time()
        cluster.evicted.expire_allowances(healed_at + self.eviction_limit)
        if cluster.may_end:
            return
        cluster.wait_for_checkpoint()
        cluster.watch(healed_at + 1 - time.time())  # Promise 6 asks for a second between cuts.
        for node in set(cluster.nodes) - set(cluster.live):
            launcher = cluster.launchers[node]
            cluster.wait_until(lambda: launcher.poll() is not None, f"the evicted node {node} to exit")
            if launcher.pid not in cluster.harmed_pids and (
                    launcher.returncode != FENCED_STATUS or not launcher.errors.read_text()):
                cluster.give_up("the fenced say why", f"node {node} exited with {launcher.returncode}")

    def duration(self):
        """Some faults end before the runtime has diagnosed them. The rest outlast every timeout."""
        longest = max(self.eviction_limit, LONG_WAIT + SLACK) + 3
        return longest if self.rng.random() < 0.5 else self.rng.uniform(self.pause_tolerance, longest)

    def with_ranks(self):
        return [node for node in self.cluster.live if self.cluster.rank_pids([node])]

    def victim(self, among=None):
        """The lowest node coordinates and a spare has little traffic, so both are chosen more often."""
        among = among or self.cluster.live
        spares = sorted(set(among) - set(self.with_ranks()))
        return self.rng.choice(self.rng.choice([among[:1], spares or among, among, among]))

    def blame(self, nodes, count=None):
        """Allows the eviction of `count` of these nodes. Of two nodes, the lower stays."""
        live = self.cluster.live
        self.cluster.evicted.allow(*((live[1:], 1) if len(live) == 2 else (nodes, count or len(nodes))))

    def blame_nobody(self):
        """Allows no eviction, except in a job of two nodes, which cannot tell a network-wide fault from a bad
        port.
        """
        self.blame([])

    def kill_rank(self, nodes=None):
        if pids := self.cluster.rank_pids(nodes or self.cluster.live):
            self.note("kill rank", pid := self.rng.choice(pids))
            self.cluster.kill_ranks([pid])
            self.totals["ranks killed"] += 1

    def kill_agents(self, nodes):
        """Their supervisors send leave notices for them, so these nodes do not count against the majority."""
        self.note("kill the agents of", nodes)
        self.cluster.evicted.allow(nodes, len(nodes))
        self.cluster.harmed_pids.update(self.cluster.launcher_pids(nodes))
        agents = self.cluster.agent_pids(nodes)
        self.cluster.mark_lost(nodes)
        processes.send(agents, signal.SIGKILL)
        self.totals["nodes killed"] += len(nodes)

    def hold(self, seconds, until=lambda: False):
        """Lets a fault last, and sometimes kills a rank in the middle of it."""
        first_part = seconds * self.rng.random()
        if self.cluster.watch(first_part, until):
            return
        if self.rng.random() < 0.25:
            self.kill_rank()
        self.cluster.watch(seconds - first_part, until)
