"""A protected job of ordinary-client, and what can be seen of it from outside."""

import json
import time

from cluster import Cluster, LocalCluster, Tail
from harness import processes, tool

CLIENT = tool("ordinary-client")


class ProtectedCluster(Cluster):
    """Its hosts share one working folder, as on a file server."""

    def __init__(self, folder, nodes, network, command, wrapper):
        super().__init__(folder, nodes, network, command)
        self.work = self.job.folder / "work"
        self.rollback_seconds = 0.2  # How long the last one took.
        self._wrapper = wrapper
        self._progress = Tail(self.records / "0.steps")
        self._parked_ns = 0

    def disk(self, _node):
        return self.work

    def start(self, ranks):
        self._checkpoint_events = Tail(self.job.folder / f"events{self.run + 1}.jsonl")
        super().start(ranks)

    def _launch(self, wrapper, placement):
        self.work.mkdir(exist_ok=True)
        return self.job.launch(
            *wrapper, "env", "-C", self.work, tool("mpiexec"), "-n", self.ranks, *placement,
            "--events", self._event_file, "--protect", "--protect-ignore", self.records, *self._command.flags,
            *self._wrapper, CLIENT, self.records, *self._command.arguments)

    def rank_pids(self, nodes):
        """A child of a rank has its name for a moment, so the search stops at the first of that name."""
        def search(pid):
            if processes.read(pid, "comm") == CLIENT.name + "\n":
                return [pid]
            return [rank for child in processes.children(pid) for rank in search(child)]

        return [rank for agent in self.agent_pids(nodes) for rank in search(agent)]

    def mark_harmed(self, pid):
        """A `death` event names the process that the agent started, which may be the rank's wrapper."""
        self.harmed_pids.add(pid)
        if self._wrapper and (fields := processes.read(pid, "stat").rpartition(")")[2].split()):
            self.harmed_pids.add(int(fields[1]))

    def node_pids(self, nodes):
        agents = self.agent_pids(nodes)
        return agents + self.launcher_pids(nodes) + [pid for agent in agents for pid in processes.family(agent)[1:]]

    def wait_until_formed(self):
        """A node that is lost before this only keeps the job from starting."""
        self.wait_until(lambda: processes.text_of(self._event_file).count('"agent_start"') == len(self.nodes), "the job")

    def wait_for_checkpoint(self):
        """Waits until a checkpoint that was taken after this call is confirmed."""
        self.wait_for_rounds()
        called = time.time_ns()
        self.wait_until(lambda: self._parked_ns > called, "a checkpoint")

    def _read_progress(self):
        self.rounds += len(self._progress.read())
        for event in map(json.loads, self._checkpoint_events.read()):
            if event.get("state") == "saved":
                self._parked_ns = event["parked_ns"]
            elif event.get("state") == "restored" and "microseconds" in event:
                self.rollback_seconds = event["microseconds"] / 1e6


class LocalProtectedCluster(ProtectedCluster, LocalCluster):
    """Its nodes share one mpiexec, and have no network that could fail."""
