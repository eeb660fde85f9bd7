"""One run of a scenario through mpiexec, as an ordinary user, with a method for each action."""

import json
import os
import re
import shlex
import shutil
import time
from dataclasses import asdict
from pathlib import Path

from harness import BUILD, FENCED_STATUS, HANG_LIMIT, Job, tool

from .hosts import AS_USER, USER

PYTHON = ["/usr/bin/python3", "-BES"]
STOPPED_STATUS = 85

# The user's files from before the job.
STAGING = """
seq 12000 >table; echo begun >log
for gate in $(seq 0 {gates}); do echo $gate >input$gate; done
for owner in c $(seq 0 {last_rank}); do
  for place in . ignored/inbox$owner; do
    mkdir -p $place/${{owner}}a
    seq 3000 >$place/${{owner}}a/${{owner}}b; seq 20000 >$place/${{owner}}b; echo $place >$place/${{owner}}c
    touch -d @500000000 $place/${{owner}}a/* $place/$owner[bc]
  done
done
"""


class Run:
    def __init__(self, scenario, hosts, name, is_protected):
        self.job = Job(hosts.folder / name)
        self._scenario, self._hosts, self._is_protected = scenario, hosts, is_protected
        self._roots = {"work": f"{hosts.shared}/work", "scratch": f"{hosts.shared}/scratch", "local": f"{hosts.disk}/user/job"}
        self._order = self.job.folder / "gates" / "order"
        self._serial = 0
        self._launchers = {}  # Of the hosts that are in the job.

    def begin(self):
        folder, scenario, exported = self.job.folder, self._scenario, self._hosts.exported
        shutil.copytree(Path(__file__).with_name("client"), folder / "client")
        (folder / "settings.json").write_text(json.dumps(
            {**asdict(scenario), "roots": self._roots, "order": str(self._order), "library": str(BUILD / "lib/libmpi.so.12")}))
        self._order.parent.mkdir()
        for path in (folder, folder / self.job.make_key("key")):
            os.chown(path, USER, USER)
        self._hosts.run_on_server(
            f"cd {exported}; find . -mindepth 1 ! -path ./scratch -delete; mkdir -p work scratch; chown -R {USER}:{USER} .")
        self.edit(STAGING.format(gates=scenario.gates, last_rank=scenario.ranks - 1))
        self._hosts.forget_last_run()
        self._start_all(range(scenario.hosts), ["emptied"] * scenario.hosts)

    def finish(self):
        """Returns the final trees: the server's, and those of the hosts that are still in the job."""
        self._send_order(self._scenario.gates)
        self._expect_exits(self._launchers.values(), 0)
        found = {}
        for root in ("work", "scratch"):
            found |= json.loads(self._hosts.run_on_server(self._listing(f"{self._hosts.exported}/{root}")))
        for host in self._launchers:
            local = json.loads(self._hosts.run(host, self._listing(self._roots["local"])))
            found |= {path: "on two hosts" if path in found else entry for path, entry in local.items()}
        # After a rollback, bytes that were stored through a mapping may stay kept: see docs/protected-files.md.
        may_keep = "mappings" in self._scenario.features
        return {path: entry for path, entry in found.items() if not (may_keep and "/tocsin-kept-" in path)}

    def records(self):
        """Each [step, rank, index, call, result], repeats included. A line that a kill has cut short lacks its full stop."""
        texts = (launcher.output.read_text() for launcher in self.job.launchers)
        return [json.loads(line) for text in texts for line in re.findall(r"^call (.*) \.$", text, re.MULTILINE)]

    def last_messages(self):
        paths = sorted((launcher.errors for launcher in self.job.launchers), key=lambda path: path.stat().st_mtime_ns)
        lines = [line for path in paths for line in path.read_text().splitlines()]
        return "\n".join([line for line in lines if "a rollback took" not in line][-8:])

    # Actions. After each fault, the ranks wait at the first gate that they come to.

    def go(self, gate):
        """Lets the ranks run to `gate`, if they are not beyond it."""
        self._send_order(gate)
        self._wait_until(lambda: f"order {self._serial} finds gate" in self.job.stdout, "a gate")
        self._send_order(0)

    def race(self, gate, seconds):
        self._send_order(gate)
        time.sleep(seconds)

    def edit(self, script):
        self._hosts.run_on_server(shlex.join([*AS_USER, "env", "-C", f"{self._hosts.exported}/work", "sh", "-ec", script]))

    def checkpoint(self):
        self._tocsin("checkpoint")

    def kill(self, rank):
        attempt = self._attempt()
        self._hosts.kill_rank(self.job, rank)
        self._wait_until(lambda: self._attempt() > attempt, "a rollback")
        self.go(0)

    def lose(self, host):
        del self._launchers[host]
        self._hosts.power_off(self.job, host)
        self._wait_for_eviction(host)

    def cut_off(self, host):
        """The host's processes live on, with their files open, while the others roll back."""
        launcher = self._launchers.pop(host)
        self._hosts.network.isolate(host)
        self._wait_for_eviction(host)
        self._hosts.network.heal()
        self._expect_exits([launcher], FENCED_STATUS)

    def drain(self, host):
        launcher = self._launchers.pop(host)
        self._tocsin("drain", self._nodes_of(host)[-1])
        self.job.wait_for_exit(launcher)
        self._wait_for_eviction(host)

    def join(self, host, disk):
        attempt, is_crowded = self._attempt(), len(self._launchers) < self._scenario.hosts - self._scenario.spares
        self._admit(host, disk)
        if is_crowded and disk != "small":
            self._wait_until(lambda: self._attempt() > attempt, "ranks to move to the new host")
        self.go(0)

    def cut_join(self, host, disk):
        self._admit(host, disk)
        self.lose(host)

    def stop(self, order, disks):
        launchers = list(self._launchers.values())
        self._tocsin("checkpoint", "--stop")
        self._expect_exits(launchers, STOPPED_STATUS)
        self._start_all(order, disks)

    def power_cut(self, order, disks):
        self._hosts.power_off(self.job, *self._launchers)
        self._start_all(order, disks)

    # Hosts

    def _prepare(self, host, disk):
        """An emptied disk has a new $TMPDIR, and a bare one has none."""
        top = self._hosts.disk
        self._hosts.power_on(host)
        self._hosts.run(host, "\n".join([
            f"install -d -o {USER} -g {USER} {top}",
            f"find {top} -mindepth 1 -delete" if disk != "intact" else "",
            shlex.join([*AS_USER, "mkdir", "-p", self._roots["local"]]) if disk != "bare" else ""]))
        self._hosts.resize_disk(host, "200k" if disk == "small" else "500m")

    def _listing(self, path):
        lister = [*PYTHON, str(self.job.folder / "client/calls.py"), json.dumps(self._roots), path]
        return f"mkdir -p {path}; {shlex.join(lister)}"

    def _start_all(self, order, disks):
        self._listed, self._event_files = list(order), []
        self._send_order(0)
        self._hosts.power_on(*order)
        for host, disk in enumerate(disks):
            self._prepare(host, disk)
        for host in order:
            self._start(host)
        self._wait_until(lambda: all(map(self._nodes_of, order)), "the job to form")
        self.go(0)

    def _start(self, host, *flags):
        scenario, folder = self._scenario, self.job.folder
        if self._is_protected:
            flags += ("--protect", "--checkpoint-every", "1h", "--protect-ignore", self._order.parent, "--protect-ignore", "ignored")
            flags += ("--checkpoint-dir", f"{self._hosts.shared}/saved") if scenario.is_durable else ()
        self._event_files.append(folder / f"events.{len(self.job.launchers)}")
        self._launchers[host] = self.job.launch(
            *self._hosts.enter(host), *AS_USER, "env", "-C", self._roots["work"], f"TMPDIR={self._roots['local']}", tool("mpiexec"),
            "-n", scenario.ranks, "--hosts", ",".join(self._hosts.addresses[each] for each in self._listed),
            "--node-index", self._listed.index(host), "--spare-nodes", scenario.spares, "--key-file", folder / "key",
            "--bind-to", "none", "--events", self._event_files[-1], *flags, *PYTHON, folder / "client/main.py", folder / "settings.json")

    def _admit(self, host, disk):
        before = self._nodes_of(host)
        self._prepare(host, disk)
        self._start(host, "--join")
        self._wait_until(lambda: self._nodes_of(host) != before, "the host to join")

    def _wait_for_eviction(self, host):
        node = self._nodes_of(host)[-1]
        self._wait_until(lambda: any(event["subject"] == node for event in self._events("eviction")), "an eviction")
        self.go(0)

    # Talking to the job

    def _send_order(self, gate):
        self._serial += 1
        self._order.with_name("next").symlink_to(f"{gate} {self._serial}")
        self._order.with_name("next").replace(self._order)

    def _tocsin(self, *words):
        command = self.job.launch(*self._hosts.enter(min(self._launchers)), *AS_USER, tool("tocsin"), *words,
                                  "--job", self._events("agent_start")[0]["job"], "--timeout", f"{HANG_LIMIT}s")
        assert self.job.wait_for_exit(command) == 0, f"tocsin {words[0]} failed"

    def _events(self, kind):
        """Those since the job was last started or resumed."""
        lines = (line for path in self._event_files if path.exists() for line in path.read_text().split("\n")[:-1])
        return sorted((json.loads(line) for line in lines if f'"event":"{kind}"' in line), key=lambda event: event["time_ns"])

    def _nodes_of(self, host):
        return [event["node"] for event in self._events("agent_start") if event["name"] == self._hosts.addresses[host]]

    def _attempt(self):
        return max((event["attempt"] for event in self._events("rollback")), default=0)

    def _wait_until(self, condition, what):
        def checked():
            assert all(launcher.poll() is None for launcher in self._launchers.values()), "a host's mpiexec has ended"
            return condition()

        return self.job.wait_until(checked, what)

    def _expect_exits(self, launchers, status):
        statuses = {self.job.wait_for_exit(launcher) for launcher in launchers}
        assert statuses == {status}, f"mpiexec exited with {statuses}, and not with {status}"
