"""Hosts in network, mount and UTS namespaces on one bridge, each with its own name, /dev/shm and /var/tmp. Needs root.
Jobs run as the user `nobody`. All hosts share the folder `work`."""
import contextlib, json, os, shutil, signal, subprocess, sys, tempfile, time
from pathlib import Path

BIN = Path(os.environ["TOCSIN_BIN"]).resolve()
HERE = Path(__file__).resolve().parent
USER = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]


def finish(status, sentence):
    print(sentence)
    sys.exit(status)


def text(path):
    try:
        return Path(path).read_text(errors="replace")
    except OSError:
        return ""


def until(condition, seconds, step=0.03):
    end = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < end:
        time.sleep(step)
    return result


def family(pid):
    children = []
    with contextlib.suppress(OSError):
        for task in os.listdir(f"/proc/{pid}/task"):
            children += text(f"/proc/{pid}/task/{task}/children").split()
    return [int(pid)] + [m for c in children for m in family(c)]


def send(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def comm(pid):
    return text(f"/proc/{pid}/comm").strip()


class Lab:
    def __init__(self, count, disk=None):
        """`disk` is the size of an ext4 file system of its own for `work`."""
        self.count, self.disk, self.nodes, self.hosts, self.boots, self.keep, self.env = count, disk, {}, {}, 0, False, {}
        self.addresses = [f"198.18.0.{n + 1}" for n in range(count)]
        self.bin = BIN

    def __enter__(self):
        self.folder = Path(tempfile.mkdtemp(prefix="lab-"))
        self.folder.chmod(0o777)
        self.work = self.folder / "work"
        self.work.mkdir()
        (self.folder / "key").touch(0o600)
        (self.folder / "key").write_bytes(os.urandom(32))
        os.chown(self.folder / "key", 65534, 65534)
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        self.switch = None
        try:
            if self.disk:  # The caller has a mount namespace of its own: see private_mounts().
                subprocess.run(f"truncate -s {self.disk} {self.work}.img && mkfs.ext4 -q -m 0 {self.work}.img && mount -o loop {self.work}.img {self.work}"
                               f" && rmdir {self.work}/lost+found", shell=True, check=True)
            os.chown(self.work, 65534, 65534)
            self.switch = self._hold(["unshare", "--net"], "ip link add switch up type bridge")
            for node in range(self.count):
                self.boot(node)
        except (OSError, subprocess.CalledProcessError) as error:
            self.__exit__()
            finish(2, f"cannot set up the hosts: {error}")
        return self

    def __exit__(self, *_):
        self.kill_all()
        for holder in [*self.hosts.values(), self.switch]:
            holder and holder.communicate()
        if self.disk:
            subprocess.run(["umount", "-l", self.work], stderr=subprocess.DEVNULL)
            Path(f"{self.work}.img").unlink(missing_ok=True)
        if self.keep or os.environ.get("KEEP"):
            print("kept", self.folder, flush=True)
        else:
            shutil.rmtree(self.folder, ignore_errors=True)

    def _hold(self, unshare, script):
        holder = subprocess.Popen([*unshare, "sh", "-ec", script + "; echo; read _ || true"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        if not holder.stdout.readline():
            raise OSError("unshare failed")
        return holder

    def boot(self, node):
        """A fresh host: it knows no old connection, and its own folders are empty."""
        if node in self.hosts:
            self.on_switch(f"ip link del p{node}")
            self.hosts.pop(node).communicate()
        own = "" if str(self.folder).startswith("/var/tmp") else "mount -t tmpfs none /var/tmp;"
        self.hosts[node] = self._hold(["unshare", "--net", "--uts", "--mount"], f"hostname host{node}; {own} mount -t tmpfs none /dev/shm")
        self.on_switch(f"ip link add p{node} up master switch type veth peer name eth0 address 02:00:00:00:00:{node + 1:02x} netns {self.hosts[node].pid}")
        self.on(node, f"ip addr add {self.addresses[node]}/24 dev eth0; ip link set eth0 up; ip link set lo up")

    def enter(self, node):
        return ["nsenter", "--net", "--uts", "--mount", "-t", str(self.hosts[node].pid)]

    def on(self, node, command):
        subprocess.run([*self.enter(node), "sh", "-ec", command], check=True)

    def on_switch(self, command):
        subprocess.run(["nsenter", "--net", "-t", str(self.switch.pid), "sh", "-ec", command], check=True)

    def plug(self, nodes, is_in):
        self.on_switch("; ".join(f"ip link set p{n} {'master switch' if is_in else 'nomaster'}" for n in nodes))

    def user(self, node, cwd=None):
        return [*self.enter(node), *USER, "env", "-i", "-C", str(cwd or self.work), f"PATH={self.bin}:/usr/bin:/bin", "TMPDIR=/var/tmp",
                f"HOME={self.folder}", f"LAB={self.folder}", *(f"{k}={v}" for k, v in self.env.items())]

    def start(self, *arguments, nodes=None, cwd=None):
        for node in range(self.count) if nodes is None else nodes:
            with open(self.folder / f"out.{node}", "a") as output:
                self.nodes[node] = subprocess.Popen(
                    [*self.user(node, cwd), "mpiexec", "--hosts", ",".join(self.addresses), "--node-index", str(node), "--key-file", str(self.folder / "key"),
                     "--events", str(self.folder / f"events.{node}"), *map(str, arguments)],
                    stdin=subprocess.DEVNULL, stdout=output, stderr=output, start_new_session=True)

    def tool(self, *arguments, node=0):
        return subprocess.Popen([*self.user(node, self.folder), "tocsin", *map(str, arguments), "--hosts", ",".join(self.addresses),
                                 "--key-file", str(self.folder / "key")], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def output(self):
        return "".join(text(p) for p in sorted(self.folder.glob("out.*")))

    def said(self):
        return list(dict.fromkeys(line[:420] for line in self.output().splitlines() if not line.lstrip().startswith("step")))

    def events(self, kind, **keys):
        lines = [line for log in self.folder.glob("events.*") for line in text(log).split("\n")[:-1]
                 if f'"event":"{kind}"' in line and line.endswith("}")]
        found = []
        for line in lines:
            with contextlib.suppress(ValueError):
                found.append(json.loads(line))
        return sorted((e for e in found if keys.items() <= e.items()), key=lambda e: e["time_ns"])

    def pids(self, nodes):
        return [p for n in nodes if self.nodes[n].poll() is None for p in family(self.nodes[n].pid)]

    def named(self, name, nodes):
        return [p for p in self.pids(nodes) if comm(p).startswith(name)]

    def power_off(self, nodes):
        """Nothing is sent any more, not even a reset."""
        pids = self.pids(nodes)
        send(pids, signal.SIGSTOP)
        self.plug(nodes, False)
        send({*pids, *self.pids(nodes)}, signal.SIGKILL)

    def statuses(self, nodes=None):
        return [self.nodes[n].poll() for n in (self.nodes if nodes is None else nodes)]

    def wait(self, seconds, nodes=None):
        until(lambda: None not in self.statuses(nodes), seconds)
        return self.statuses(nodes)

    def leftovers(self):
        mark = f"LAB={self.folder}\0"
        return [int(p) for p in os.listdir("/proc") if p.isdigit() and mark in text(f"/proc/{p}/environ")]

    def kill_all(self):
        pids = self.pids(self.nodes)
        send(pids, signal.SIGSTOP)
        send(pids, signal.SIGKILL)
        until(lambda: send(left := self.leftovers(), signal.SIGKILL) or not left, 10)
        self.wait(10)


def private_mounts():
    """Runs this script again in a mount namespace of its own."""
    if not os.environ.get("LAB_MOUNTS"):
        os.environ["LAB_MOUNTS"] = "1"
        os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv])
