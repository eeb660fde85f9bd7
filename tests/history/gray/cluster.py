"""A job under gray failures, and the checks that need a clock or a look at the running job."""

import json
import os
import subprocess
import time
from collections import Counter

from cluster import Cluster
from harness import HANG_LIMIT, tool

from .evictions import Evictions
from .file_server import FileServer
from .memory import Memory
from .waits import LONG_WAIT, Waits

HOME = "home"  # The part of the job's folder that holds the program and the nodes' disks.
POLL_SECONDS, MEMORY_SECONDS = 0.1, 3
FOUND_AT_EACH_POLL = {"no silent wait", "bounded memory", "a node that kills ranks gets no more"}
HUNG_MOUNT = 40  # Seconds, after which a node gives up a start.


class TrialOver(Exception):
    """Raised after a violation that makes it pointless to continue the trial."""


class GrayCluster(Cluster):
    def __init__(self, folder, nodes, network, command):
        super().__init__(folder, nodes, network, command)
        self.file_servers, self.is_home_served = {}, False
        self.fault = "start"  # The fault that violations are attributed to.
        self.violations = {}  # Sentences, by fault and check.
        self.may_end = self.was_stopped = False
        self.evicted, self.waits, self.memory = Evictions(self.report), Waits(self), Memory(self)
        self._record_bytes, self._active_at = 0, time.time()
        self._next_sample = None
        self._deaths, self._exclusions = Counter(), []
        self.changed_files = {}  # When each of the program's files was changed, by name.
        self.program_stalls = []  # The nodes that could not open those files, from when, and until when.

    def disk(self, node):
        return self.job.folder / HOME / f"disk{node}"

    def serve_checkpoints(self):
        for node in self.nodes:
            self.file_servers[node] = FileServer(self.job, self.disk(node) / "checkpoints")

    def serve_home(self, program):
        """The program and the working directory are on the file server too, as on most clusters."""
        self.is_home_served = True
        for node in self.nodes:
            self.disk(node).mkdir()
            self.file_servers[node] = FileServer(self.job, self.job.folder / HOME)
            self.file_servers[node].cache(program.executable, program.library)

    def _enter(self, node):
        return self.network.enter(node) + (self.file_servers[node].enter() if self.file_servers else [])

    def report(self, check, sentence):
        sentences = self.violations.setdefault((self.fault, check), [])
        if not sentences or check not in FOUND_AT_EACH_POLL:
            sentences.append(f"{time.time():.3f} {sentence}")

    def give_up(self, check, sentence):
        self.report(check, sentence)
        raise TrialOver

    def status(self, node):
        done = subprocess.run(
            [*self.network.enter(node), tool("tocsin"), "status", "--json", "--timeout", "1s",
             "--hosts", self.network.addresses[node], "--key-file", self.job.folder / "key"],
            capture_output=True, text=True, timeout=HANG_LIMIT)
        with (self.job.folder / "statuses").open("a") as file:
            print(f"{time.time():.3f}", node, done.stdout.strip(), done.stderr.strip(), file=file)
        return json.loads(done.stdout) if done.returncode == 0 else {}

    def has_ended(self):
        return all(self.launchers[node].poll() is not None for node in self.live)

    def watch(self, seconds, until=lambda: False, period=POLL_SECONDS):
        """Keeps checking the job. Returns whether `until` came true in time."""
        deadline = time.monotonic() + seconds
        while True:
            self._update()
            if until():
                return True
            if time.monotonic() >= deadline:
                return False
            time.sleep(max(0, min(period, deadline - time.monotonic())))

    def wait_until(self, condition, what, period=POLL_SECONDS):
        if not self.watch(HANG_LIMIT, lambda: condition() or self.has_ended(), period):
            self.give_up("no hang", f"waited {HANG_LIMIT} s for {what}\n{self.job.backtraces()}")

    def stop(self):
        self.may_end = self.was_stopped = True
        super().stop()

    def watch_memory(self):
        self._next_sample = 0

    def _update(self):
        rounds = self.rounds
        # Poll for exits first, so that every event that preceded an exit has been read when it is checked.
        exits = {node: status for node in self.live if (status := self.launchers[node].poll()) is not None}
        self._read_progress()
        self._read_events()
        for node, status in exits.items():
            if node in self.live and not self.may_end and not self.evicted.is_allowed(node, time.time()):
                self.give_up("the job goes on", f"node {node} exited with {status}: "
                             + self.launchers[node].errors.read_text()[-600:])
        if any(check == "only the sick are evicted" for _, check in self.violations):
            raise TrialOver
        if not self.may_end and len(exits) == len(self.live) and self.has_ended():
            self.give_up("the job goes on", f"all nodes exited: {exits}")
        self._check_activity(has_progressed=self.rounds > rounds)
        if self._next_sample is not None and time.time() > self._next_sample:
            self.memory.sample()
            self._next_sample = time.time() + MEMORY_SECONDS

    def _read_events(self):
        for line in self._events.read():
            if '"event":"eviction"' in line:
                self.evicted.add(event := json.loads(line))
                self.mark_lost([event["subject"]], since_ns=self.evicted.fault_began_ns[event["subject"]])
            elif '"event":"wait"' in line:
                self.waits.add(json.loads(line))
            elif '"event":"death"' in line:
                event = json.loads(line)
                self._deaths[event["node"]] += 1
                self._died_ns[self.run, event["pid"]] = event["time_ns"]
            elif '"event":"exclusion"' in line:
                self._exclusions.append(json.loads(line))

    def check_exclusions(self):
        """A node may be excluded only after three ranks have died on it, or if they cannot start there: see
        docs/recovery.md.
        """
        for event in self._exclusions:
            if (deaths := self._deaths[event["node"]]) < 3 and not self._could_not_start(event):
                self.report("only the sick are excluded", f"{event}, after {deaths} deaths there")

    def _could_not_start(self, exclusion):
        when, cause = exclusion["time_ns"] / 1e9, exclusion["cause"]
        if "does not answer" in cause:
            return any(exclusion["node"] in nodes and began + HUNG_MOUNT <= when <= ended + LONG_WAIT
                       for nodes, began, ended in self.program_stalls)
        return any(name in cause and changed <= when for name, changed in self.changed_files.items())

    def _check_activity(self, has_progressed):
        """Ranks write a line for every call. If no record grows, all ranks are blocked in the runtime."""
        self.waits.sample_lines()
        if has_progressed or self.rounds == 0:
            self._active_at = time.time()
        elif time.time() > self._active_at + 0.5:
            size = sum(entry.stat().st_size for entry in os.scandir(self.records))
            if size != self._record_bytes:
                self._record_bytes, self._active_at = size, time.time()
            elif time.time() > self._active_at + LONG_WAIT and not self.has_ended():
                self.waits.require_report(self._active_at, "no rank has got through a call")
