"""Injects faults drawn from a seed, in bursts whose later faults hit the recovery from the earlier ones.

A burst is any of: a transient fault, which the job must not notice; the loss of nodes; and kills of ranks.
The job must make progress again before the next burst. "Nemesis" is Jepsen's name for a fault injector.
"""

import contextlib
import random
import shutil
import signal
import time
from collections import Counter, defaultdict

from checker.records import ERAS_PER_ATTEMPT
from harness import FENCED_STATUS, processes

# Dead ranks are replaced in milliseconds, so "ranks" gets through the most faults in an hour.
MIXES = {"ranks": {"ranks": 60, "transient": 24, "nodes": 8, "all": 2, "stall": 0.3},
         "nodes": {"ranks": 15, "transient": 35, "nodes": 40, "all": 10, "stall": 1},
         "no-majority": {"three sides": 1}}
TRANSIENT_FAULTS = {"pause nodes": 3, "pause ranks": 2, "pause agents": 2, "partition": 3, "one-way cut": 2,
                    "loss": 4, "duplication": 3, "connection reset": 8, "no majority": 0.2,
                    "dead connections": 0.2}
FINAL_TRANSIENT_FAULTS = {"pause agents": 1, "partition": 2, "one-way cut": 2, "loss": 1}
NODE_LOSSES = {"kill agent": 4, "kill node": 4, "reboot": 3, "leave": 3, "power off": 2,
               "split off": 2, "mute": 1, "deaf": 1, "freeze": 0.5}
# These leave the node running, so it must find out that it is fenced.
ZOMBIES = {"split off", "mute", "deaf", "freeze"}
# The agent or its supervisor survives these and sends a leave notice, so the eviction needs no majority.
PROVED_LOSSES = {"kill agent": 4, "kill mpiexec": 3, "leave": 2}
NEED_NO_NETWORK = {"pause nodes", "pause ranks", "pause agents", "kill agent", "freeze"}


class Nemesis:
    def __init__(self, cluster, rng, keeps_checkpoints, longest_silence, fewest_nodes):
        self.cluster, self.network, self.rng = cluster, cluster.network, rng
        self.keeps_checkpoints, self.longest_silence = keeps_checkpoints, longest_silence
        self.fewest_nodes = fewest_nodes
        self.faults = Counter()
        self.eviction_seconds = defaultdict(list)  # By the kind of loss, where nothing else interfered.
        self._silence_ended = 0
        self._edge_rng = random.Random(str(rng.getstate()))  # For the start and the end of a job.

    def start(self, ranks):
        """Starts a job, and may kill a rank in or around MPI_Init."""
        cluster = self.cluster
        cluster.start(ranks)
        kills_rank = self._edge_rng.random() < 0.5
        if kills_rank:
            cluster.job.wait_until(lambda: cluster.rank_pids(cluster.live), "the first rank")
            self.kill_any_rank("kill rank at the start")
        self.wait_until_safe()
        # A death that comes before any error handler is fatal, and all ranks are started again.
        if kills_rank and (attempt := cluster.era // ERAS_PER_ATTEMPT) % 100 == 1:
            cluster.harmed_attempts.add(attempt - 1)

    def finish(self, during_transient=False):
        """Ends the job, and may kill a rank in or around MPI_Finalize. The nodes shut down during a transient
        fault if that is asked for, and otherwise half the time. Returns the job's statuses.
        """
        during_transient = during_transient or self.rng.random() < 0.5
        if during_transient:
            time.sleep(max(0, self._silence_ended + 1 - time.monotonic()))
        self.cluster.stop()
        if self._edge_rng.random() < 0.7:
            time.sleep(self._edge_rng.uniform(0, 0.04))
            self.kill_any_rank("kill rank at the end")
        if during_transient:
            time.sleep(self._edge_rng.uniform(0, 0.02))
            with self.transient_fault(self.choose_fault(FINAL_TRANSIENT_FAULTS)):
                pass
        return self.cluster.wait_for_end()

    def kill_any_rank(self, kind):
        if pids := self.cluster.rank_pids(self.cluster.live):
            self.record(kind, pid := self._edge_rng.choice(pids))
            self.cluster.kill_ranks([pid])

    def record(self, kind, *details, count=1):
        self.faults[kind] += count
        with (self.cluster.job.folder / "faults").open("a") as file:
            print(f"{time.time():.3f}", kind, *details, file=file)

    def choose(self, weights):
        return self.rng.choices(list(weights), list(weights.values()))[0]

    def choose_fault(self, weights):
        return self.choose({kind: weight for kind, weight in weights.items()
                            if self.network or kind in NEED_NO_NETWORK})

    def some(self, members):
        return self.rng.sample(members, self.rng.choice([1, self.rng.randint(1, len(members))]))

    def burst(self, mix):
        kind = self.choose(MIXES[mix])
        if kind == "all" or len(self.cluster.rank_pids(self.cluster.live)) < 8:
            self.kill_all_nodes() if self.rng.random() < 0.6 else self.kill_all_ranks()
        elif kind == "stall":
            self.stall_rank()
        elif kind == "nodes" and self.fewest_nodes == 1 and self.rng.random() < 0.6:
            self.lose_nodes_with_proof()
        elif kind == "nodes" and (victims := self.choose_victims()):
            self.lose_nodes(victims, self.choose_fault(NODE_LOSSES))
        elif kind in ("transient", "three sides"):
            with self.transient_fault(self.choose_fault(TRANSIENT_FAULTS) if kind == "transient" else kind):
                self.kill_ranks(self.rng.randint(0, 3))
        else:
            self.kill_ranks(self.rng.randint(1, 4))
        self.cluster.wait_for_rounds()

    def kill_ranks(self, count):
        for _ in range(count):
            time.sleep(self.rng.choice([0, 0.002, 0.01, 0.04]) * self.rng.random())
            pids = sorted(self.cluster.rank_pids(self.cluster.live))
            # The newest is often a replacement that has yet to join.
            pid = pids[-1] if self.rng.random() < 0.25 else self.rng.choice(pids)
            if pid not in self.cluster.harmed_pids:
                self.record("kill rank", pid)
                self.cluster.kill_ranks([pid])

    def stall_rank(self):
        pid = self.rng.choice(self.cluster.rank_pids(self.cluster.live))
        self.record("stall rank", pid)
        self.cluster.mark_harmed(pid)
        processes.send([pid], signal.SIGSTOP)

    def brief_transient_fault(self):
        return self.transient_fault(self.choose_fault(TRANSIENT_FAULTS | {"no majority": 0, "dead connections": 0}))

    @contextlib.contextmanager
    def transient_fault(self, kind):
        live, network = self.cluster.live, self.network
        if len(live) == 1 and kind not in NEED_NO_NETWORK:
            kind = "pause agents"
        elif len(live) == 2 and kind in ("no majority", "three sides"):  # The lower of two nodes is a quorum by itself.
            kind = "partition"
        nodes, stopped = self.some(live), []
        others = [node for node in live if node not in nodes] or nodes
        # Cuts come closest to causing an eviction, so they often last as long as is allowed.
        is_long = self.rng.random() < (0.6 if kind in ("partition", "one-way cut") else 0.1)
        seconds = self.longest_silence if is_long else self.rng.uniform(0.02, 0.6)
        silences = kind not in ("loss", "duplication", "pause ranks")
        if silences:
            time.sleep(max(0, self._silence_ended + 1 - time.monotonic()))
        if kind == "pause nodes":
            stopped = self.cluster.node_pids(nodes)
        elif kind == "pause agents":
            stopped = self.cluster.agent_pids(nodes)
        elif kind == "pause ranks":
            stopped = self.some(self.cluster.rank_pids(live))
        elif kind == "partition":
            network.partition(nodes, others, seconds=seconds)
        elif kind == "one-way cut":
            network.drop(*self.rng.sample([nodes, others], 2), seconds=seconds)
        elif kind == "loss":
            network.lose(10)
        elif kind == "duplication":
            network.duplicate(20)
        elif kind == "connection reset":
            network.reset_connections(nodes, live, seconds=(seconds := seconds / 3))
        elif kind == "no majority":
            network.isolate(*live, seconds=(seconds := 7))
        elif kind == "three sides":
            # A node that hears nobody evicts nobody, so only sides of several nodes put the quorum to the test.
            # The lowest node is alone, because it would win a tie.
            rest = self.rng.sample(live[1:], len(live) - 1)
            network.partition(live[:1], rest[::2], rest[1::2], seconds=(seconds := 7))
        elif kind == "dead connections":
            with contextlib.suppress(AssertionError):  # The node may have none.
                network.black_hole_connections(nodes[0])
        self.record(kind, nodes, f"{seconds:.2f}")
        processes.send(stopped, signal.SIGSTOP)
        ends = time.monotonic() + seconds
        yield
        time.sleep(max(0, ends - time.monotonic()))
        processes.send(stopped, signal.SIGCONT)
        if kind in ("loss", "duplication"):
            network.end_losses()
        elif kind == "dead connections":
            self.cluster.wait_for_rounds()
            network.heal()
        if silences:
            self._silence_ended = time.monotonic()

    def choose_victims(self):
        """At most as many nodes as the promises allow. The lowest node coordinates, so it is chosen more
        often.
        """
        live = self.cluster.live
        most = min(2 if self.keeps_checkpoints else len(live), len(live) // 2, len(live) - self.fewest_nodes)
        if most < 1:
            return []
        victims = self.rng.sample(live, self.rng.choice([1, most]))
        if self.rng.random() < 0.3 and live[0] not in victims:
            victims[0] = live[0]
        if 2 * len(victims) == len(live) and live[0] in victims:
            victims.pop()
        spared = [node for node in live if node not in victims]
        return victims if len(self.cluster.rank_pids(spared)) >= 6 else []

    def lose_nodes_with_proof(self):
        """All nodes but one may be lost, perhaps during a cut that delays their leave notices."""
        live = self.cluster.live
        most = min(2 if self.keeps_checkpoints else len(live), len(live) - 1)
        victims = self.rng.sample(live, min(most, self.rng.choice([1, most])))
        spared = [node for node in live if node not in victims]
        if victims and len(self.cluster.rank_pids(spared)) >= 4:
            self.lose_nodes(victims, self.choose_fault(PROVED_LOSSES), during_transient=self.rng.random() < 0.4)
        else:
            self.kill_all_nodes()

    def lose_nodes(self, victims, kind, during_transient=False):
        cluster = self.cluster
        self.kill_ranks(self.rng.randint(0, 1))
        time.sleep(max(0, self._silence_ended + 1 - time.monotonic()))
        pids = cluster.node_pids(victims)
        with self.brief_transient_fault() if during_transient else contextlib.nullcontext():
            cluster.mark_lost(victims)
            self.record(kind, victims, count=1 if kind == "split off" else len(victims))
            frozen = self.inject_node_loss(kind, victims)
        injected_at = time.time()
        rebooted = [cluster.start_node(node) for node in victims] if kind == "reboot" else []
        adds_transient = not during_transient and self.rng.random() < 0.3
        with self.brief_transient_fault() if adds_transient else contextlib.nullcontext():
            self.kill_ranks(self.rng.randint(0, 1))
        cluster.wait_until(lambda: cluster.evictions.keys() >= set(victims), f"the eviction of {victims}")
        self.kill_ranks(self.rng.randint(0, 1))

        # Messages from the fenced nodes arrive during the recovery, or after it.
        if self.rng.random() < 0.5:
            cluster.wait_for_rounds()
        if self.network:
            self.network.heal()
        processes.send(reversed(frozen), signal.SIGCONT)
        if self.network:
            self.check_host_exits(victims, kind, rebooted)
        cluster.wait_until_gone(pids)
        self.wait_until_safe()
        if not during_transient and not adds_transient:
            self.eviction_seconds[kind] += [max(0, cluster.evicted_at[node] - injected_at) for node in victims]

    def check_host_exits(self, victims, kind, rebooted):
        cluster = self.cluster
        for node in victims:
            status = cluster.job.wait_for_exit(cluster.launchers[node])
            if kind in ZOMBIES:
                assert status == FENCED_STATUS, f"the fenced node {node} exited with {status}"
                assert cluster.launchers[node].errors.read_text(), f"node {node} did not say why it left"
        if not rebooted and self.rng.random() < 0.3:
            self.record("restart a lost node", victims[0])
            rebooted = [cluster.start_node(victims[0])]
        for launcher in rebooted:
            assert cluster.job.wait_for_exit(launcher) != 0, "a restarted node took part in the job"

    def inject_node_loss(self, kind, victims):
        """Returns the stopped processes, which the caller must resume later."""
        cluster, network = self.cluster, self.network
        pids = cluster.node_pids(victims)
        if kind in ("power off", "split off"):
            network.partition(victims, cluster.live)
        elif kind == "mute":
            network.drop(victims, network.nodes)
        elif kind == "deaf":
            network.drop(network.nodes, victims)
        elif kind == "freeze":
            processes.send(pids, signal.SIGSTOP)
            return pids
        if kind == "kill mpiexec":
            processes.send(cluster.launcher_pids(victims), signal.SIGKILL)
        elif kind in ("kill agent", "leave"):
            processes.send(pids[: len(victims)], signal.SIGTERM if kind == "leave" else signal.SIGKILL)
        elif kind not in ZOMBIES:
            # Or a supervisor might send a leave notice.
            processes.send(cluster.launcher_pids(victims), signal.SIGSTOP)
            processes.send(pids, signal.SIGKILL)
            cluster.wait_until_gone(pids)
        return []

    def wait_until_safe(self):
        """More nodes may be lost only when there is a checkpoint with all its replicas."""
        if self.keeps_checkpoints:
            self.cluster.wait_for_checkpoint()
        else:
            self.cluster.wait_for_rounds()

    def kill_all_ranks(self):
        """--max-restarts starts them again, and the checkpoints in memory must still be there."""
        cluster = self.cluster
        self.record("kill all ranks")
        processes.send(cluster.rank_pids(cluster.live), signal.SIGSTOP)
        cluster.kill_ranks(cluster.rank_pids(cluster.live))

    def kill_all_nodes(self):
        """All nodes die at once. Up to two come back with an empty disk, or with an old one."""
        cluster = self.cluster
        nodes = cluster.live
        cluster.mark_lost(nodes)
        self.record("kill all nodes")
        # On one machine, the job dies with its mpiexec.
        pids = cluster.node_pids(nodes)
        processes.send(pids if self.network else [cluster.launchers[0].pid], signal.SIGKILL)
        cluster.job.wait()
        cluster.wait_until_gone(pids)
        if self.network:
            self.damage_disks(nodes)
        self.start(max(len(cluster.nodes), 12, cluster.ranks + self.rng.randint(-3, 3)))

    def damage_disks(self, nodes):
        cluster = self.cluster
        # Until this run has flushed a version, the disks may still lack the replicas that the last run lost.
        drawn = self.rng.sample(nodes, self.rng.randint(0, min(2, len(nodes) - 1)) if cluster.has_flushed else 0)
        for node in drawn[:(len(nodes) - 1) // 2]:  # By promise 12, a resume needs more than half of the disks.
            old = cluster.disk(node).with_suffix(".old")
            shutil.rmtree(cluster.disk(node))
            if old.exists() and self.rng.random() < 0.7:
                old.rename(cluster.disk(node))
            self.record("old disk" if cluster.disk(node).exists() else "empty disk", node)
        for node in nodes:
            old = cluster.disk(node).with_suffix(".old")
            if cluster.disk(node).exists() and not old.exists():
                shutil.copytree(cluster.disk(node), old)
