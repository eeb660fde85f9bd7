"""A running job, on local nodes or on one machine for each node."""

import ipaddress
import json
import os
import random
import re
import signal
import subprocess
import threading
import time
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from . import leaks, processes, users

ROOT = Path(__file__).resolve().parents[3]
BUILD = ROOT / os.environ.get("TOCSIN_BUILD", "build")
SANITIZED = "-fsanitize" in processes.text_of(BUILD / "bin" / "mpicc")
FENCED_STATUS = 75
# The default of five minutes is longer than a test may hang. Later flags override this.
SHORT_OUTAGE = ["--outage-timeout", "60s"]
# In seconds. It is there to tell a hang from a slow machine, and promises nothing about speed.
HANG_LIMIT = int(os.environ.get("TOCSIN_HANG_LIMIT", 180))

# Every process of a job inherits this variable, which is how leftovers are found.
MARK = "TOCSIN_TEST_JOB"
SANITIZER_REPORT = re.compile(r"(ERROR|WARNING): \w+Sanitizer|runtime error: |tocsin: internal error")


def tool(name):
    return BUILD / "bin" / name


def program(name):
    """One of tests/programs."""
    return BUILD / "tests" / "programs" / name


class Job:
    """Its files are in `folder`, which is also its working directory."""

    def __init__(self, folder):
        self.folder = Path(folder)
        self.folder.mkdir(parents=True, exist_ok=True)
        self.launchers = []  # Each mpiexec, in order of starting.
        self.status = None
        self.proves_losses = True  # See kill_nodes.
        self._mark = uuid.uuid4().hex
        self._agents = {}
        self._supervisors = {}  # The mpiexec of each node that has one to itself.
        self._local_nodes = 1
        self._resume_thread = None

    # Starting

    def start(self, *command, ranks=1, nodes=1, flags=(), under=(), **options):
        """Runs `command` on local nodes, with `under` before mpiexec. The options are those of `launch`."""
        self._local_nodes = nodes
        self.launch(
            *under, tool("mpiexec"), "-n", ranks, "--local-nodes", nodes, "--events", "events.jsonl",
            *SHORT_OUTAGE, *flags, *command, **options)
        return self

    def plan(self, *command, ranks, nodes, flags=(), network=None, racks=()):
        """Prepares for `start_node`. Without a network, the hosts are loopback addresses. `racks` has each one's, or None."""
        first = ipaddress.ip_address("127.1.0.0") + random.SystemRandom().randrange(250 << 16)
        self.hosts = network.addresses if network else [str(first + node) for node in range(nodes)]
        hosts = ["--hosts", ",".join(self.hosts)]
        if any(racks):
            lines = (f"{host} rack={rack}\n" if rack else f"{host}\n" for host, rack in zip(self.hosts, racks))
            (self.folder / "hosts").write_text("".join(lines))
            hosts = ["--hostfile", "hosts"]
        self._plan = (network, ["-n", ranks, *hosts, *SHORT_OUTAGE, *flags], command)
        self.make_key("key")
        return self

    def start_node(self, node, flags=(), prefix=(), **options):
        """Runs the planned command with --node-index. `flags` override the planned ones; `prefix` runs mpiexec."""
        network, common, command = self._plan
        launcher = self.launch(
            *(network.enter(node) if network else []), *prefix, tool("mpiexec"), "--node-index", node,
            "--key-file", "key", "--events", "events.jsonl", *common, *flags, *command, **options)
        self._supervisors[node] = launcher.pid
        return launcher

    def start_nodes(self, *command, ranks, nodes, **planning):
        """After this, `launchers[n]` is node n."""
        self.plan(*command, ranks=ranks, nodes=nodes, **planning)
        for node in range(nodes):
            self.start_node(node)
        return self

    def launch(self, *command, env=None, keeps_events=False, **popen_options):
        """Runs any command as part of this job. Returns a Popen with its `command`, and `output` and `errors` paths.

        A resume appends to the event log, so the last job's events are dropped here, unless it `keeps_events`.
        """
        starts_job = "events.jsonl" in command and "--events" in command and not {"--node-index", "--join"} & set(command)
        if starts_job and not keeps_events and not self.running() and (self.folder / "events.jsonl").is_file():
            os.truncate(self.folder / "events.jsonl", 0)
        output, errors = (self.folder / f"{name}.{len(self.launchers)}" for name in ("out", "err"))
        environment = {**os.environ, MARK: self._mark, **(env or {})}
        # A run would print its earlier output again if the files of an earlier Job in this folder were emptied.
        earlier = {path: len(processes.text_of(path)) for path in (output, errors)}
        with output.open("a" if earlier[output] else "w") as out, errors.open("a" if earlier[errors] else "w") as err:
            streams = {"stdin": subprocess.DEVNULL, "stdout": out, "stderr": err}
            launcher = subprocess.Popen(
                [str(word) for word in users.unprivileged(command)], cwd=self.folder, start_new_session=True,
                env={**environment, **leaks.options(environment)}, **{**streams, **popen_options})
        launcher.command, launcher.output, launcher.errors, launcher.earlier = command, output, errors, earlier
        self.launchers.append(launcher)
        return launcher

    def make_key(self, name):
        (self.folder / name).touch(mode=0o600)
        (self.folder / name).write_bytes(os.urandom(32))
        return name

    # Watching

    @property
    def stdout(self):
        return "".join(processes.text_of(launcher.output)[launcher.earlier[launcher.output]:] for launcher in self.launchers)

    @property
    def stderr(self):
        return "".join(processes.text_of(launcher.errors)[launcher.earlier[launcher.errors]:] for launcher in self.launchers)

    def records(self, word):
        """Each line of output like `word a=1 b=two`, as {"a": 1, "b": "two"}."""
        def parse(line):
            pairs = (field.partition("=") for field in line.split())
            return {k: int(v) if re.fullmatch(r"-?\d+", v) else v for k, _, v in pairs}

        return [parse(line) for line in re.findall(rf"^{word}( .*|)\n", self.stdout, re.MULTILINE)]

    def events(self, kind=None):
        lines = processes.text_of(self.folder / "events.jsonl").split("\n")[:-1]
        return [event for event in map(json.loads, lines) if kind in (None, event["event"])]

    def agent_pid(self, node):
        if node in self._supervisors:
            return self.wait_until(lambda: processes.children(self._supervisors[node]), "the agent")[0]
        if node not in self._agents:
            def children():
                return processes.children(self.launchers[0].pid)

            self.wait_until(lambda: len(children()) >= self._local_nodes, "the agents to start")
            self._agents.update(enumerate(children()[: self._local_nodes]))
        return self._agents[node]

    def rank_pid(self, rank):
        def found():
            pids = [pid for pid in self.pids() if processes.variable(pid, "TOCSIN_RANK") == str(rank)]
            return pids and processes.oldest(pids)

        return self.wait_until(found, f"rank {rank} to start")

    def node_pids(self, *nodes):
        """The nodes' agents, the agents' descendants, and any mpiexec that serves one of these nodes alone."""
        roots = (self._supervisors.get(node) or self.agent_pid(node) for node in nodes)
        return [pid for root in roots for pid in processes.family(root)]

    def pids(self):
        return processes.with_variable(MARK, self._mark)

    def running(self):
        return any(launcher.poll() is None for launcher in self.launchers)

    # Waiting

    def wait_until(self, condition, what, limit=HANG_LIMIT):
        """Returns what `condition` returned. Fails if the job ends first."""
        deadline = time.monotonic() + limit
        while True:
            was_running = self.running()
            if result := condition():
                return result
            assert was_running, f"the job ended while we waited for {what}"
            assert time.monotonic() < deadline, f"waited {limit} s for {what}\n{self.backtraces()}"
            time.sleep(0.02)

    def wait_for_output(self, pattern, count=1, **limit):
        """Waits for `count` matches in standard output and error together, and returns all."""
        def matches():
            found = re.findall(pattern, self.stdout + self.stderr, re.MULTILINE)
            return len(found) >= count and found

        return self.wait_until(matches, f"{count} of {pattern!r}", **limit)

    def wait_for_exit(self, launcher, **limit):
        self.wait_until(lambda: launcher.poll() is not None, f"pid {launcher.pid} to exit", **limit)
        return launcher.returncode

    def wait(self, **limit):
        """Waits for every launcher and checks that the end was clean. Returns the first's status."""
        self.wait_until(lambda: not self.running(), "the job to end", **limit)
        self.status = self.launchers[0].returncode
        assert not SANITIZER_REPORT.search(leaks.without_libfabrics_own(self.stderr)), "a sanitizer or an assertion reported an error"
        # A launcher that was killed cannot wait for the others, which take a moment to die.
        killed = any(launcher.returncode < 0 for launcher in self.launchers)
        deadline = time.monotonic() + (HANG_LIMIT if killed else 0)
        while left := self.pids():
            assert time.monotonic() < deadline, f"processes were left behind: {left}"
            time.sleep(0.02)
        return self.status

    # Faults

    def kill_rank(self, rank, number=signal.SIGKILL):
        processes.strike(self.rank_pid(rank), number)

    def kill_nodes(self, *nodes):
        """Kills all the nodes' processes; their kernel stays up. Agents die first, so they report nothing.

        Local nodes share an mpiexec, which survives and sends leave notices for them. Unless `proves_losses`,
        it is stopped until they are evicted, so that the failure detector must find the loss, as between
        machines.
        """
        if not self.proves_losses:
            self._stop_launcher_until_evicted(nodes)
        pids = self.node_pids(*nodes)
        supervisors = [self._supervisors[node] for node in nodes if node in self._supervisors]
        agents = [pid for supervisor in supervisors for pid in processes.children(supervisor)]
        agents += [self.agent_pid(node) for node in nodes if node not in self._supervisors]
        processes.send(supervisors, signal.SIGSTOP)
        if not self.proves_losses:
            # Nobody waits for these, as a supervisor would. On a busy machine they could outlast the eviction.
            processes.send(agents, signal.SIGSTOP)
            processes.send(set(pids) - {*agents, *supervisors}, signal.SIGKILL)
        processes.send(agents + pids, signal.SIGKILL)

    def _stop_launcher_until_evicted(self, nodes):
        def release():
            while self.running() and set(nodes) - {event["subject"] for event in self.events("eviction")}:
                time.sleep(0.02)
            launcher.send_signal(signal.SIGCONT)

        if self._resume_thread:
            self._resume_thread.join(HANG_LIMIT)
        (launcher,) = self.launchers
        self.agent_pid(0)  # Wait until mpiexec has started all agents.
        processes.strike(launcher.pid, signal.SIGSTOP)
        self._resume_thread = threading.Thread(target=release, daemon=True)
        self._resume_thread.start()

    def kill_agents(self, *nodes):
        processes.send([self.agent_pid(node) for node in nodes], signal.SIGKILL)

    def freeze_nodes(self, *nodes):
        processes.send(self.node_pids(*nodes), signal.SIGSTOP)

    def thaw_nodes(self, *nodes):
        # Ranks resume before their agent, so only the expired lease can hold them back.
        processes.send(reversed(self.node_pids(*nodes)), signal.SIGCONT)

    def pause_nodes(self, *nodes, seconds):
        pids = self.node_pids(*nodes)
        end = time.monotonic() + seconds
        processes.send(pids, signal.SIGSTOP)
        time.sleep(max(0, end - time.monotonic()))
        processes.send(pids, signal.SIGCONT)

    # Ending

    def backtraces(self, most=12):
        pids = self.pids()[:most]
        with ThreadPoolExecutor(4) as pool:
            traces = list(pool.map(processes.backtrace, pids))
        return "\n".join(
            f"pid {pid} {processes.read(pid, 'comm').strip()} "
            f"(rank {processes.variable(pid, 'TOCSIN_RANK')})\n{trace}"
            for pid, trace in zip(pids, traces))

    def describe(self):
        def tail(text, count, unless="^$"):
            lines = [line[:300] for line in text.splitlines() if not re.search(unless, line)]
            return "\n".join(lines[-count:])

        events = processes.text_of(self.folder / "events.jsonl")
        return (
            f"folder {self.folder}\nstatuses {[launcher.poll() for launcher in self.launchers]}\n"
            f"--- output\n{tail(self.stdout, 40)}\n--- errors\n{tail(self.stderr, 80)}\n"
            f"--- events\n{tail(events, 30, unless='agreement|counters')}")

    def clues(self):
        """A line each, for the summary that ends scripts/test."""
        events = re.findall(r'"event": ?"(?!agreement|counters)(\w+)"', processes.text_of(self.folder / "events.jsonl"))
        return {"errors": " ".join(self.stderr.split())[-400:],
                "events": ", ".join(f"{count} {kind}" for kind, count in Counter(events).items())}

    def close(self):
        while pids := self.pids():
            processes.send(pids, signal.SIGKILL)
        for launcher in self.launchers:
            launcher.kill()
            launcher.wait()
