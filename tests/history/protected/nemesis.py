"""The faults of a protected job. Every rank is replaced in a rollback, so later kills of a burst aim at that."""

import signal
import time

from harness import processes
from nemesis import NODE_LOSSES, TRANSIENT_FAULTS, Nemesis

MIXES = {"ranks": {"ranks": 80, "transient": 12, "nodes": 4, "all": 2, "stall": 0.2},
         "nodes": {"ranks": 25, "transient": 25, "nodes": 35, "all": 15, "stall": 1},
         "overlaps": {"ranks": 1, "tracer": 1, "loss in a resumption": 3, "kill in a stop": 3}}
SAVED_STATUS = 85


class ProtectedNemesis(Nemesis):
    def __init__(self, cluster, rng, can_resume):
        super().__init__(cluster, rng, keeps_checkpoints=True, longest_silence=3, fewest_nodes=1)
        self.can_resume = can_resume

    def start(self, ranks, loses_nodes=False):
        """Starts a job, and may strike before its first checkpoint, or while it resumes from disk."""
        self.cluster.start(ranks)
        if loses_nodes and (victims := self.choose_victims()):
            self.cluster.wait_until_formed()
            self.lose_nodes(victims, self.choose_fault(NODE_LOSSES))
        self.kill_ranks(self.rng.randint(0, 2))
        self.wait_until_safe()

    def finish(self, during_transient=False):
        """A kill may come at any point of the last steps, of MPI_Finalize or of the ranks' exits."""
        self.cluster.stop()
        if self.rng.random() < 0.8:
            rounds = self.cluster.rounds
            self.cluster.wait_until(lambda: self.cluster.rounds > rounds or not self.cluster.job.running(), "a step")
            time.sleep(self.rng.choice([0, 0.01, 0.05]) * self.rng.random())
            self.kill_any_rank("kill rank at the end")
        return self.cluster.wait_for_end()

    def burst(self, mix):
        # Or every burst would begin just after a checkpoint has been confirmed.
        time.sleep(self.rng.uniform(0, 0.3))
        kind = self.choose(MIXES[mix])
        if kind == "all" and self.can_resume:
            self.kill_all_nodes() if self.rng.random() < 0.6 else self.stop_all_nodes()
        elif kind == "loss in a resumption" and self.can_resume:
            self.kill_all_nodes(loses_nodes_next=True)
        elif kind == "kill in a stop" and self.can_resume:
            self.stop_all_nodes(kills=self.rng.randint(1, 2))
        elif kind == "tracer" and (victims := self.choose_victims()):
            self.lose_nodes(victims, "kill tracer")
        elif kind == "stall":
            self.stall_rank()
        elif kind == "nodes" and (victims := self.choose_victims()):
            self.lose_nodes(victims, self.choose_fault(NODE_LOSSES))
        elif kind == "transient":
            with self.transient_fault(self.choose_fault(TRANSIENT_FAULTS)):
                self.kill_ranks(self.rng.randint(0, 2))
        else:
            self.kill_ranks(self.rng.randint(1, 4))
        self.wait_until_safe()

    def some(self, members):
        return members and super().some(members)

    def kill_ranks(self, count):
        """There may be no rank for a while, in which case a kill is left out."""
        for _ in range(count):
            deadline = time.monotonic() + 0.3
            while not self.cluster.rank_pids(self.cluster.live) and time.monotonic() < deadline:
                time.sleep(0.005)
            self.kill_any_rank("kill rank")
            time.sleep(self.rng.choice([0.1, 1, 1.5]) * self.rng.random() * min(self.cluster.rollback_seconds, 0.5))

    def kill_any_rank(self, kind):
        cluster = self.cluster
        pids = [pid for pid in cluster.rank_pids(cluster.live)
                if pid not in cluster.harmed_pids and not processes.is_gone(pid)]
        if pids:
            self.record(kind, pid := self._edge_rng.choice(pids))
            cluster.kill_ranks([pid])

    def choose_victims(self):
        """Two at most, and so that a majority stays."""
        live = self.cluster.live
        most = min(2, (len(live) - 1) // 2)
        if most < 1:
            return live[1:]
        victims = self.rng.sample(live, self.rng.choice([1, most]))
        if self.rng.random() < 0.3 and live[0] not in victims:
            victims[0] = live[0]
        return victims

    def inject_node_loss(self, kind, victims):
        if kind != "kill tracer":
            return super().inject_node_loss(kind, victims)
        pids = self.cluster.node_pids(victims)
        processes.send([pid for pid in pids if processes.read(pid, "comm") == "tocsin-tracer\n"], signal.SIGKILL)
        return []

    def kill_all_nodes(self, loses_nodes_next=False):
        """The same command then goes on from the disk."""
        cluster = self.cluster
        self.kill_ranks(self.rng.randint(0, 1))
        pids = cluster.node_pids(cluster.live)
        cluster.mark_lost(cluster.live)
        self.record("kill all nodes")
        processes.send(pids if self.network else [cluster.launchers[0].pid], signal.SIGKILL)
        cluster.job.wait()
        cluster.wait_until_gone(pids)
        self.start(cluster.ranks, loses_nodes_next)

    def stop_all_nodes(self, kills=0):
        """As a scheduler does at the end of an allocation."""
        cluster = self.cluster
        launchers = {cluster.launchers[node] for node in cluster.live}
        self.record("stop all nodes")
        processes.send([launcher.pid for launcher in launchers], signal.SIGTERM)
        self.kill_ranks(kills)
        cluster.mark_lost(cluster.live)
        cluster.job.wait()
        statuses = {launcher.returncode for launcher in launchers}
        assert statuses == {SAVED_STATUS}, f"the nodes of a job that was told to stop exited with {statuses}"
        self.start(cluster.ranks)
