"""A small cluster with Debian's own sshd and Slurm: the machine `login`, and the hosts h0, h1...

The machines are namespaces. Their own files in /usr, /etc and /run, such as the daemons and their
keys, are mounted over this machine's in a private mount namespace.
"""

import os
import re
import signal
import subprocess
import time
from pathlib import Path

from . import processes
from .job import HANG_LIMIT, ROOT, tool
from .network import Network, execute
from .users import ORDINARY

DAEMONS = ROOT / "build" / "daemons"
DAEMON_NAMES = ("sshd", "munged", "slurmctld", "slurmscriptd", "slurmd")

SSHD_CONFIG = """
UsePAM no
StrictModes no
PasswordAuthentication no
KbdInteractiveAuthentication no
"""
SLURM_CONFIG = """
ClusterName=test
SlurmctldHost=login
SlurmUser=root
StateSaveLocation=/run/slurm-state
SlurmdSpoolDir=/run/slurm-%n
SlurmctldPidFile=/run/slurmctld.pid
SlurmdPidFile=/run/slurmd-%n.pid
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
MailProg=/bin/true
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
SlurmdParameters=config_overrides
SchedulerParameters=batch_sched_delay=0,sched_min_interval=0,bf_interval=1
NodeName=h[0-{last}] CPUs=4
PartitionName=all Nodes=ALL Default=YES
"""


class Site:
    @staticmethod
    def unavailable():
        """Why there can be no such cluster here, or None."""
        if reason := Network.unavailable():
            return reason
        if not (DAEMONS / "packages.txt").exists():
            return "sshd and Slurm are missing: run scripts/unpack-daemons"
        try:
            execute("unshare", "--mount", "sh", "-c", overlay(DAEMONS / "usr", "/usr"))
        except AssertionError as error:
            return f"overlay mounts do not work here: {error}"
        return None

    def __init__(self, folder, network):
        """The last node of `network` is the login machine."""
        self.folder, self.network = Path(folder), network
        self.login = network.nodes[-1]
        self.hosts = network.nodes[:-1]
        self.names = [f"h{host}" for host in self.hosts] + ["login"]
        self.home = self.folder / "home"
        self._daemons = []
        self._own_folder = None

    def __enter__(self):
        entries = "".join(f"{a} {name}\n" for a, name in zip(self.network.addresses, self.names))
        self._write("etc/hosts", "127.0.0.1 localhost\n" + entries)
        self._write("etc/nsswitch.conf", "hosts: files\n")
        self._write("etc/passwd", f"root:x:0:0::{self.home}:/bin/bash\nsshd:x:99:99::/run/sshd:/bin/false\n"
                                  f"daemon:x:{ORDINARY}:{ORDINARY}::{self.home}:/bin/bash\n")
        self._write("etc/shadow", "root:*:1::::::\ndaemon:*:1::::::\n")
        self._write("etc/ssh/sshd_config", SSHD_CONFIG)
        self._write("etc/ssh/ssh_config", "")
        self._write("etc/slurm/slurm.conf", SLURM_CONFIG.format(last=self.hosts[-1]))
        self._write("etc/slurm/topology.conf", "")
        self._write("home/.bashrc", "")
        script = (f"{overlay(DAEMONS / 'usr', '/usr')} && {overlay(self.folder / 'etc', '/etc')} && "
                  "mount -t tmpfs -o mode=755 run /run && mkdir /run/sshd /run/munge && echo && exec cat")
        self._mounts = subprocess.Popen(["unshare", "--mount", "sh", "-c", script],
                                        stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self._mounts.stdout.readline(), "the cluster's files could not be mounted"
        return self

    def __exit__(self, *_):
        self.kill(*self.network.nodes)
        for process in [self._mounts, *self._daemons]:
            process.kill()
            process.communicate()

    def enter(self, node, folder="/"):
        """What to put before a command to run it on a machine."""
        return [*self.network.enter(node), f"--mount=/proc/{self._mounts.pid}/ns/mnt", "unshare", "--uts",
                "sh", "-c", 'hostname $0 && cd "$1" && shift && exec "$@"', self.names[node], str(folder)]

    def on_login(self, *command):
        return execute(*self.enter(self.login), *command)

    def start_sshd(self, own_folder=None):
        """Each host gets a disk of its own at the path `own_folder`, which lasts through `power_off`."""
        self._own_folder = own_folder
        (self.home / ".ssh").mkdir()
        host_key, user_key = self.folder / "host_key", self.home / ".ssh/id_ed25519"
        for key in (host_key, user_key):
            self.on_login("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", str(key))
        self._write("home/.ssh/authorized_keys", user_key.with_suffix(".pub").read_text())
        self._write("home/.ssh/known_hosts", "* " + host_key.with_suffix(".pub").read_text())
        for host in self.hosts if own_folder else []:
            (self.folder / f"disk{host}").mkdir(0o700)
            own_folder.mkdir(0o700, exist_ok=True)
        self._start_sshd_on(self.hosts)
        return self

    def _start_sshd_on(self, hosts):
        before = self.logs().count("listening on 0.0.0.0")
        for host in hosts:
            mount = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" "$1" && shift && exec "$@"',
                     self.folder / f"disk{host}", self._own_folder] if self._own_folder else []
            self._start(host, *mount, "/usr/sbin/sshd", "-D", "-e", "-h", self.folder / "host_key")
        self.wait_until(lambda: self.logs().count("listening on 0.0.0.0") == before + len(hosts), "sshd")

    def give_to_ordinary_user(self, job):
        """Call it after `start_sshd`. Returns what to put before a command to run it as that user."""
        for path in [self.folder.parent, self.folder.parent.parent]:
            path.chmod(0o755)
        execute("chown", "-R", f"{ORDINARY}:{ORDINARY}", *map(str, [self.home, job.folder, *self.folder.glob("disk*")]))
        return ["setpriv", f"--reuid={ORDINARY}", f"--regid={ORDINARY}", "--clear-groups"]

    def add_names(self, *lines):
        """To /etc/hosts, before any daemon has started."""
        with (self.folder / "etc/hosts").open("a") as file:
            print(*lines, sep="\n", file=file)

    def start_slurm(self, topology=None, nodes=None, settings=""):
        """`topology` is the text of a topology.conf. `nodes` replaces the NodeName line of slurm.conf, and `settings` is added."""
        config = self.folder / "etc/slurm/slurm.conf"
        if nodes:
            config.write_text(re.sub("^NodeName=.*", nodes, config.read_text(), flags=re.MULTILINE))
        if topology:
            self._write("etc/slurm/topology.conf", topology)
            settings += "\nTopologyPlugin=topology/tree"
        config.write_text(f"{config.read_text()}{settings}\n")
        self.on_login("/usr/sbin/mungekey", "--keyfile=/run/munge/key")
        self._start(self.login, "/usr/sbin/munged", "--foreground", "--force", "--key-file=/run/munge/key",
                    "--seed-file=/run/munge/seed")
        self.wait_until(Path(f"/proc/{self._mounts.pid}/root/run/munge/munge.socket.2").exists, "munged")
        self._start(self.login, "/usr/sbin/slurmctld-wlm", "-D")
        self.wait_until(lambda: "Running as primary" in self.logs(), "slurmctld")
        for host in self.hosts:
            self.start_slurmd(host)
        self.wait_until(lambda: self.on_login("sinfo", "-ho", "%t").split() == ["idle"], "slurmd")
        return self

    def start_slurmd(self, host, *flags):
        self._start(host, "/usr/sbin/slurmd-wlm", "-D", "-d", "/usr/sbin/slurmstepd-wlm", *flags)

    def launch(self, job, *command, node=None, **options):
        """Runs a command of `job`, on the login machine unless another is named."""
        path = f"{tool('mpiexec').parent}:{os.environ['PATH']}"
        options["env"] = {"PATH": path, **options.get("env", {})}
        return job.launch(*self.enter(self.login if node is None else node, job.folder), *command, **options)

    def pids(self, *nodes):
        spaces = {self.network.namespace(node) for node in nodes}
        return [pid for pid in processes.everyone() if processes.network_namespace(pid) in spaces]

    def leftovers(self):
        names = (processes.read(pid, "comm").strip() for pid in self.pids(*self.network.nodes))
        return [name for name in names if name and not name.startswith(DAEMON_NAMES)]

    def wait_until_clean(self):
        self.wait_until(lambda: not self.leftovers(), "all processes but the daemons to end")

    def kill(self, *nodes):
        while pids := self.pids(*nodes):
            processes.send(pids, signal.SIGKILL)

    def power_off(self, *nodes):
        self.network.isolate(*nodes)
        self.kill(*nodes)

    def reboot_with_sshd(self, *nodes):
        """After `power_off`. The network is left cut, for the caller to heal."""
        self.network.discard_connections(*nodes)
        self._start_sshd_on(nodes)

    def logs(self):
        return "".join(processes.text_of(path) for path in sorted(self.folder.glob("*.log")))

    def wait_until(self, condition, what):
        """Unlike Job.wait_until, this keeps waiting after the launcher has exited."""
        deadline = time.monotonic() + HANG_LIMIT
        while not (result := condition()):
            assert time.monotonic() < deadline, f"waited for {what}\n{self.leftovers()}\n{self.logs()[-4000:]}"
            time.sleep(0.05)
        return result

    def _start(self, node, *command):
        with (self.folder / f"{self.names[node]}.log").open("a") as log:
            self._daemons.append(subprocess.Popen(
                [*self.enter(node), *command], stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                env={"PATH": "/usr/sbin:/usr/bin:/sbin:/bin"}))

    def _write(self, name, text):
        (self.folder / name).parent.mkdir(parents=True, exist_ok=True)
        (self.folder / name).write_text(text)


def overlay(upper, place):
    return f"mount -t overlay -o lowerdir={upper}:{place} site {place}"
