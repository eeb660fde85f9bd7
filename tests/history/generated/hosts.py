"""Hosts that share a folder and each have a disk of their own: in namespaces, or in emulated machines with real NFS."""

import contextlib
import signal
import subprocess
import time

from harness import Guests, Network, processes, tool
from harness.network import execute

USER = 65534
AS_USER = ["setpriv", f"--reuid={USER}", f"--regid={USER}", "--clear-groups"]


class Hosts(contextlib.ExitStack):
    """Each sees the shared folder at `shared`, and its own disk at `disk`. The server has the former at `exported`."""

    @staticmethod
    def unavailable():
        """Why there can be no such hosts here, or None."""
        if reason := Network.unavailable():
            return reason
        can_run = subprocess.run([*AS_USER, "test", "-x", tool("mpiexec")], check=False).returncode == 0
        return None if can_run else "an ordinary user cannot reach the build"

    def __init__(self, folder, count):
        super().__init__()
        self.folder, self.count = folder, count
        self.shared = self.exported = folder / "shared"
        self.disk = folder / "disk"

    def start(self):
        (self.shared / "scratch").mkdir(parents=True)
        self.disk.mkdir()
        self.network = self.enter_context(Network(self.count))
        self.addresses = self.network.addresses
        self._enter_server = self._unshare([], f"mount -t tmpfs scratch {self.shared}/scratch")
        self._entries = [self._unshare(self._enter_server, f"hostname host{host}; mount -t tmpfs disk {self.disk}")
                         for host in range(self.count)]

    def _unshare(self, enter_parent, script):
        """Returns what enters new namespaces for mounts and the host name, in which `script` has run."""
        holder = self.enter_context(subprocess.Popen(
            [*enter_parent, "unshare", "--mount", "--uts", "sh", "-ec", script + "; echo; exec cat"],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        assert holder.stdout.readline(), f"this failed: {script}"
        return ["nsenter", "--mount", "--uts", "--target", str(holder.pid)]

    def enter(self, host):
        return [*self.network.enter(host), *self._entries[host]]

    def run(self, host, script):
        return execute(*self.enter(host), "bash", "-ec", script)

    def run_on_server(self, script):
        return execute(*self._enter_server, "bash", "-ec", script)

    def forget_last_run(self):
        pass

    def resize_disk(self, host, size):
        self.run(host, f"mount -o remount,size={size} {self.disk}")

    def kill_rank(self, job, rank):
        job.kill_rank(rank)

    def power_off(self, job, *hosts):
        """All processes are stopped first, so that none sees another die."""
        spaces = [self.network.namespace(host) for host in hosts]
        while pids := [pid for pid in job.pids() if processes.network_namespace(pid) in spaces]:
            pids = [member for pid in pids for member in processes.family(pid)]
            processes.send(pids, signal.SIGSTOP)
            processes.send(pids, signal.SIGKILL)
            while not all(map(processes.is_gone, pids)):
                time.sleep(0.005)

    def power_on(self, *hosts):
        pass


class NfsHosts(Hosts):
    """Guest 0 is the server, so host N is guest N + 1."""

    def __init__(self, folder, count, version):
        super().__init__(folder, count)
        self.shared, self.exported, self.disk = f"/nfs{version}", "/disk/export", "/disk/own"
        self._off = set()

    def start(self):
        self._guests = self.enter_context(Guests(self.folder, self.count + 1)).start_nfs()
        self.addresses = self._guests.addresses[1:]

    def enter(self, host):
        return self._guests.enter(host + 1)

    def run(self, host, script):
        return self._guests.run(host + 1, script)

    def run_on_server(self, script):
        return self._guests.run(0, script)

    def forget_last_run(self):
        """A client would start the next in the removed working folder, which it has cached."""
        self._guests.run_on_each(self._guests.nodes[1:], "echo 2 >/proc/sys/vm/drop_caches")

    def resize_disk(self, host, size):
        pass

    def kill_rank(self, job, rank):
        self._guests.run_on_each(
            [host + 1 for host in range(self.count) if host not in self._off],
            f"grep -lsxz TOCSIN_RANK={rank} /proc/[0-9]*/environ | cut -d/ -f3 | xargs -r kill -KILL")

    def power_off(self, job, *hosts):
        self._guests.power_off(*(host + 1 for host in hosts))
        self._off.update(hosts)

    def power_on(self, *hosts):
        if guests := [host + 1 for host in hosts if host in self._off]:
            self._guests.boot(*guests)
            self._guests.start_nfs(*guests)
        self._off.difference_update(hosts)
