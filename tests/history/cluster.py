"""A job of history-client, and what can be seen of it from outside."""

import json
import math
import signal
import time
from dataclasses import dataclass
from pathlib import Path

from checker.records import ERAS_PER_ATTEMPT
from harness import HANG_LIMIT, Job, processes, tool


@dataclass
class Command:
    flags: list  # For mpiexec.
    arguments: list  # For the client.
    cores: list
    program: Path = tool("history-client")


class Tail:
    """The whole lines that have been added to a file."""

    def __init__(self, path):
        self._path, self._offset = path, 0

    def read(self):
        self._path.touch()
        with self._path.open("rb") as file:
            file.seek(self._offset)
            whole, newline, _ = file.read().rpartition(b"\n")
        self._offset += len(whole + newline)
        return whole.decode().splitlines()


class Cluster:
    """Its nodes are hosts in network namespaces, each with a disk of its own."""

    def __init__(self, folder, nodes, network, command):
        self.job, self.nodes, self.network = Job(folder), range(nodes), network
        self.records = self.job.folder / "records"
        self.records.mkdir()
        self.job.make_key("key")
        self._command = command
        self._progress = Tail(self.records / "progress")
        self.run = -1
        self.rounds = self.era = 0
        self.harmed_nodes = {}  # For each run and node, when the fault that took it began.
        self.harmed_pids = set()
        self._died_ns = {}
        self.harmed_attempts = set()
        self.wrong_evictions = []

    def disk(self, node):
        return self.job.folder / f"disk{node}"

    def start(self, ranks):
        """Starts a new job on all hosts, which resumes from whatever their disks hold."""
        self.run += 1
        self.ranks, self.live = ranks, list(self.nodes)
        self.evictions, self.evicted_at, self.version, self.has_flushed = {}, {}, -1, False
        self._event_file = self.job.folder / f"events{self.run}.jsonl"
        self._events = Tail(self._event_file)
        self.launchers = self._start_nodes()

    def _start_nodes(self):
        return [self.start_node(node) for node in self.nodes]

    def start_node(self, node):
        self.disk(node).mkdir(exist_ok=True)
        return self._launch([*self._enter(node), "env", "-C", self.disk(node)],
                            ["--hosts", ",".join(self.network.addresses), "--node-index", node,
                             "--key-file", self.job.folder / "key"])

    def _enter(self, node):
        return self.network.enter(node)

    def _launch(self, wrapper, placement):
        return self.job.launch(
            *wrapper, "taskset", "-c", ",".join(map(str, self._command.cores)), tool("mpiexec"),
            "-n", self.ranks, *placement, "--events", self._event_file, *self._command.flags,
            self._command.program, self.records, "--run", self.run, *self._command.arguments)

    def agent_pids(self, nodes):
        return [pid for node in nodes for pid in processes.children(self.launchers[node].pid)]

    def rank_pids(self, nodes):
        pids = (pid for agent in self.agent_pids(nodes) for pid in processes.children(agent))
        return [pid for pid in pids if processes.read(pid, "comm") == "history-client\n"]

    def node_pids(self, nodes):
        """Agents come first, so that when these are killed in order no agent can report its ranks' deaths."""
        return self.agent_pids(nodes) + self.launcher_pids(nodes) + self.rank_pids(nodes)

    def launcher_pids(self, nodes):
        return [self.launchers[node].pid for node in nodes]

    def mark_harmed(self, pid):
        self.harmed_pids.add(pid)

    def kill_ranks(self, pids):
        for pid in pids:
            self.mark_harmed(pid)
        processes.send(pids, signal.SIGKILL)

    def mark_lost(self, nodes, since_ns=None):
        """Records that a fault is about to remove these nodes from the job, so their loss is no violation."""
        for node in nodes:
            self.harmed_nodes.setdefault((self.run, node), time.time_ns() if since_ns is None else since_ns)
        self.live = [node for node in self.live if node not in nodes]

    def harmed(self, process):
        """The loss of a node explains no death that its agent had reported before."""
        lost_ns = self.harmed_nodes.get((process.run, process.node))
        return (process.pid in self.harmed_pids or process.era // ERAS_PER_ATTEMPT in self.harmed_attempts
                or lost_ns is not None and lost_ns <= self._died_ns.get((process.run, process.pid), math.inf))

    def wait_until(self, condition, what):
        def updated():
            self._update()
            return condition()

        self.job.wait_until(updated, what)

    def wait_until_gone(self, pids):
        deadline = time.monotonic() + HANG_LIMIT
        while left := [pid for pid in pids if not processes.is_gone(pid)]:
            assert time.monotonic() < deadline, f"processes were left behind: {left}"
            time.sleep(0.002)

    def wait_for_rounds(self):
        """Waits for a round that began after this call to succeed. A new fault meanwhile could hide a hang."""
        self._update()
        target = self.rounds + 2
        self.wait_until(lambda: self.rounds >= target, "progress")

    def wait_for_checkpoint(self):
        """Waits until a checkpoint that began after this call is confirmed in memory."""
        self.wait_for_rounds()
        target = self.version + 2
        self.wait_until(lambda: self.version >= target, "a checkpoint")

    def _read_progress(self):
        for line in self._progress.read():
            self.rounds += 1
            self.era, _, self.version = map(int, line.split()[1:])

    def _update(self):
        self._read_progress()
        for line in self._events.read():
            if '"on_disk"' in line:
                self.has_flushed = True
            elif '"event":"death"' in line:
                event = json.loads(line)
                self._died_ns[self.run, event["pid"]] = event["time_ns"]
            elif '"event":"eviction"' in line:
                event = json.loads(line)
                node, view = event["subject"], event["view"]
                self.evicted_at[node] = max(self.evicted_at.get(node, 0), event["time_ns"] / 1e9)
                if (self.run, node) not in self.harmed_nodes:
                    self.wrong_evictions.append(f"a healthy node was evicted: {line}")
                if self.evictions.setdefault(node, view) != view:
                    self.wrong_evictions.append(f"nodes disagree on the view of an eviction: {line}")
        for node in self.live:
            ended = self.launchers[node].poll()
            assert ended is None or (self.records / "stop").exists(), f"node {node} exited with {ended}"

    def stop(self):
        (self.records / "stop").touch()

    def wait_for_end(self):
        """Returns the exit statuses of the nodes that should have survived to the end."""
        self.job.wait()
        self._update()
        return {self.launchers[node].returncode for node in self.live}


class LocalCluster(Cluster):
    """Its nodes share one mpiexec and one disk, and have no network that could fail."""

    def _start_nodes(self):
        launcher = self._launch([], ["--local-nodes", len(self.nodes)])
        self.job.wait_until(lambda: len(processes.children(launcher.pid)) == len(self.nodes), "the agents")
        self._agents = processes.children(launcher.pid)
        return [launcher for _ in self.nodes]

    def agent_pids(self, nodes):
        return [self._agents[node] for node in nodes]

    def launcher_pids(self, nodes):
        return []
