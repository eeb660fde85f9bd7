"""Hosts in network and mount namespaces on one bridge. Each has a disk of its own at the same path. Needs root, ip and nft."""
import contextlib, json, os, pathlib, shutil, signal, subprocess, sys, tempfile, time

BIN = pathlib.Path(os.environ["TOCSIN_BIN"]).resolve()
PORT = 26000  # Free, since each host has a network of its own.
USER = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]


def text_of(path):
    try:
        return pathlib.Path(path).read_text(errors="replace")
    except OSError:
        return ""


def until(condition, seconds):
    deadline = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(0.04)
    return result


def family(pid):
    children = []
    with contextlib.suppress(OSError):
        for task in os.listdir(f"/proc/{pid}/task"):
            children += text_of(f"/proc/{pid}/task/{task}/children").split()
    return [int(pid)] + [member for child in children for member in family(child)]


def send(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def finish(status, text):
    print(text, flush=True)
    sys.exit(status)


class Site:
    """`count` machines, of which the first `listed` are in the job's list. Host -1 is the switch, and the launcher's machine."""

    def __init__(self, count, listed):
        self.count, self.listed, self.jobs, self.holders, self.run, self.keep = count, listed, {}, [], 0, os.environ.get("KEEP")
        self.addresses, self._events, self._offsets = [f"198.18.0.{host + 1}" for host in range(count)], [], {}

    def __enter__(self):
        self.folder = pathlib.Path(tempfile.mkdtemp(prefix="cluster-")).resolve()
        self.folder.chmod(0o755)
        self.work, self.local = self.folder / "work", self.folder / "local"
        self.work.mkdir(), self.local.mkdir(), (self.folder / "key").touch(0o600), (self.folder / "key").write_bytes(os.urandom(32))
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        try:
            for host in [*range(self.count), -1]:
                self.holders.append(subprocess.Popen(["unshare", "--net", "--mount", "--uts", "sh", "-ec",
                                                      f"mount --bind {self.folder} {self.folder}; mount -t tmpfs -o mode=755,uid=65534,gid=65534 cluster {self.local};"
                                                      f"hostname 198.18.0.{host + 1 or 250}; echo; read _"],
                                                     stdin=subprocess.PIPE, stdout=subprocess.PIPE))
                if not self.holders[-1].stdout.readline():
                    raise OSError("unshare failed")
            self.spaces = [os.readlink(f"/proc/{holder.pid}/ns/net") for holder in self.holders]
            self.shell(-1, "ip link add cluster up address 02:00:00:00:00:01 type bridge; ip addr add 198.18.0.250/24 dev cluster; ip link set lo up; ip link add island up type bridge")
            for host, address in enumerate(self.addresses):
                self.shell(-1, f"ip link add p{host} up master cluster type veth peer name eth0 netns {self.holders[host].pid}")
                self.shell(host, f"ip addr add {address}/24 dev eth0; ip link set eth0 up; ip link set lo up")
                (self.folder / f"holder.{address}").write_text(str(self.holders[host].pid))
        except (OSError, subprocess.CalledProcessError) as error:
            self.spaces = []
            self.__exit__()
            finish(2, f"cannot set up: {error}")
        (self.folder / "login").write_text(f"""#!/bin/sh
while [ $# -gt 0 ] && [ ! -e "{self.folder}/holder.$1" ]; do shift; done
[ $# -gt 0 ] && [ ! -e {self.folder}/down.$1 ] || exit 255
holder=$(cat {self.folder}/holder.$1); shift
nsenter --net --mount --uts -t $holder sh -c "$*"
status=$?; [ $status = 137 ] && exit 255; exit $status
""")
        (self.folder / "login").chmod(0o755)
        return self

    def __exit__(self, *_):
        signal.signal(signal.SIGTERM, signal.SIG_IGN)  # `timeout` sends it twice.
        for _ in range(3 if self.spaces else 0):
            self.kill(range(-1, self.count))
        for holder in self.holders:
            holder.communicate()
        print("kept", self.folder, flush=True) if self.keep else shutil.rmtree(self.folder, ignore_errors=True)

    def disk(self, host):
        return pathlib.Path(f"/proc/{self.holders[host].pid}/root{self.local}")

    def wipe(self, host):
        for path in self.disk(host).iterdir():
            shutil.rmtree(path, ignore_errors=True) if path.is_dir() else path.unlink()

    def enter(self, host):
        return ["nsenter", "--net", "--mount", "--uts", "-t", str(self.holders[host].pid)]

    def shell(self, host, command, text=None):
        subprocess.run([*self.enter(host), "sh", "-ec", command], input=text, text=True, check=True)

    def filter(self, host, *rules):
        chain = "\n".join(["type filter hook input priority 0;", "iifname lo accept", *rules])
        self.shell(host, "nft -f -", f"flush ruleset\ntable ip faults {{ chain in {{ {chain}\n}}\n}}\n")

    def plug(self, hosts, is_in):
        self.shell(-1, "; ".join(f"ip link set p{host} master {'cluster' if is_in else 'island'}" for host in hosts))

    def compile(self, source, *flags):
        program = self.folder / pathlib.Path(source).stem
        if subprocess.run([BIN / "mpicc", "-O2", "-w", source, "-o", program, *flags]).returncode:
            finish(2, f"cannot set up: {source} does not compile")
        return program

    def launch(self, host, *arguments, cwd=None, stdin=subprocess.DEVNULL):
        command = [*self.enter(host), *USER, "env", "-C", cwd or self.work, BIN / "mpiexec", "--hosts", ",".join(self.addresses[:self.listed]), "--port", PORT,
                   "--bind-to", "none", "--events", self.folder / f"events.{self.run}.{host}", *arguments]
        with open(self.folder / f"out.{self.run}.{host}", "a") as output:
            self.jobs[host] = subprocess.Popen([str(word) for word in command], stdin=stdin, stdout=output, stderr=output, start_new_session=True)

    def start(self, hosts, *arguments, **options):
        for host in hosts:
            self.launch(host, *(["--node-index", host] if host < self.listed else []), "--key-file", self.folder / "key", *arguments, **options)

    def start_by_login(self, *arguments, **options):
        self.launch(-1, "--ssh", self.folder / "login", *arguments, **options)

    def tool(self, host, *arguments):
        where = [] if -1 in self.jobs else ["--hosts", self.addresses[host], "--port", PORT, "--key-file", self.folder / "key"]
        command = [*self.enter(host), *USER, BIN / "tocsin", *arguments, "--job", self.events("agent_start")[0]["job"], *where]
        return subprocess.Popen([str(word) for word in command], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def output(self):
        return "".join(text_of(path) for path in sorted(self.folder.glob(f"out.{self.run}.*")))

    def events(self, kind, **keys):
        for path in self.folder.glob(f"events.{self.run}.*"):
            with open(path, "rb") as file:
                file.seek(self._offsets.get(path, 0))
                data = file.read()
            data = data[:data.rfind(b"\n") + 1]
            self._offsets[path] = self._offsets.get(path, 0) + len(data)
            for line in data.splitlines():
                with contextlib.suppress(ValueError):
                    self._events += [] if b'"agreement"' in line else [dict(json.loads(line), run=self.run)]
        return sorted((e for e in self._events if e["event"] == kind and e["run"] == self.run and keys.items() <= e.items()), key=lambda e: e["time_ns"])

    def seats(self, host, since=0):
        return [e["node"] for e in self.events("agent_start") if e["name"].split("-")[0] == self.addresses[host] and e["time_ns"] > since]

    def is_out(self, host):
        return set(self.seats(host)) <= {e["subject"] for e in self.events("eviction")}

    def pids(self, hosts):
        """All processes in these hosts' own network namespaces, but the holders."""
        spaces, found = {self.spaces[host] for host in hosts}, []
        for pid in filter(str.isdigit, os.listdir("/proc")):
            with contextlib.suppress(OSError):
                found += [int(pid)] if os.readlink(f"/proc/{pid}/ns/net") in spaces else []
        return [pid for pid in found if pid not in [holder.pid for holder in self.holders]]

    def ranks(self, name, hosts):
        return [pid for pid in self.pids(hosts) if text_of(f"/proc/{pid}/comm") == name[:15] + "\n"]

    def kill(self, hosts):
        """A power cut."""
        for _ in range(2):
            send(pids := self.pids(hosts), signal.SIGSTOP)
        send(pids, signal.SIGKILL)
        until(lambda: send(left := self.pids(hosts), signal.SIGKILL) or not left, 10)

    def wait(self, hosts, seconds):
        until(lambda: None not in [self.jobs[host].poll() for host in hosts], seconds)
        return [self.jobs[host].poll() for host in hosts]

    def is_saved(self, seconds=20):
        """Waits for a protected job's checkpoint that begins after now. False if the job ends first."""
        since = time.time_ns()
        def is_there():
            return any(e["parked_ns"] > since for e in self.events("checkpoint", state="saved"))

        until(lambda: is_there() or None not in [job.poll() for job in self.jobs.values()], seconds)
        return is_there()

    def lose(self, host):
        self.kill([host])
        return until(lambda: self.is_out(host), 20)

    def join(self, host, *arguments, **options):
        """False if the host is refused, or gets no seat."""
        since = time.time_ns()
        self.start([host], "--join", *arguments, **options)
        until(lambda: self.seats(host, since) or self.jobs[host].poll() is not None, 20)
        return bool(self.seats(host, since))

    def need(self, condition, what):
        if not condition:
            finish(2, f"{self.output()}cannot set up: {what}")
