"""Hosts in network namespaces on one private bridge, a job of surge.c on them, and the checker of its record. Needs root.
Jobs run as $JOB_USER (default: nobody)."""
import contextlib, json, os, pathlib, pwd, re, shutil, signal, statistics, struct, subprocess, sys, tempfile, time

BIN, HERE = pathlib.Path(os.environ["TOCSIN_BIN"]).resolve(), pathlib.Path(__file__).resolve().parent
USER, PORT, MASK, now = pwd.getpwnam(os.environ.get("JOB_USER", "nobody")), 26000, 2**64 - 1, time.time_ns
CONTROL = os.environ.get("CONTROL") == "1"


def text(path):
    try:
        return pathlib.Path(path).read_text(errors="replace")
    except OSError:
        return ""


def until(condition, seconds, pause=0.05):
    deadline = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(pause)
    return result


def send(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def family(pid):
    found = [int(pid)]
    with contextlib.suppress(OSError):
        for task in os.listdir(f"/proc/{pid}/task"):
            for child in text(f"/proc/{pid}/task/{task}/children").split():
                found += family(child)
    return found


def finish(status, words):
    print(words, flush=True)
    sys.exit(status)


def mix(v):
    v &= MASK
    v = ((v ^ v >> 31) * 0x9E3779B97F4A7C15 + 1) & MASK
    return v ^ v >> 29


class Rig:
    """`hosts` machines are in the job's list, and `extra` are not. Index -1 is the switch."""

    def __init__(self, hosts, extra=0):
        self.listed, self.count, self.holders, self.jobs, self.run, self.cores = hosts, hosts + extra, [], {}, 0, {}
        self.address, self.seen, self.offsets, self.spaces, self.mounts = [f"198.18.0.{h + 1}" for h in range(self.count)], [], {}, [], []

    def __enter__(self):
        self.folder = pathlib.Path(tempfile.mkdtemp(prefix="rig-")).resolve()
        self.work, self.records, self.local, self.saved = (self.folder / name for name in ("work", "records", "local", "saved"))
        for path in (self.work, self.records, self.local, self.saved):
            path.mkdir()
        (self.folder / "key").touch(0o600), (self.folder / "key").write_bytes(os.urandom(32))
        for path in (self.folder, *self.folder.iterdir()):
            os.chown(path, USER.pw_uid, USER.pw_gid)
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        if subprocess.run([BIN / "mpicc", "-O2", HERE / "surge.c", "-o", self.folder / "surge"]).returncode:
            finish(2, "cannot set up: surge.c does not compile")
        return self

    def build(self):
        try:
            for host in [*range(self.count), -1]:
                self.holders.append(subprocess.Popen(["unshare", "--net", "--mount", "--uts", "sh", "-ec",
                    f"mount -t tmpfs -o mode=700,uid={USER.pw_uid} own {self.local}; hostname 198.18.0.{host + 1 or 250}; echo; read _ || :"],
                    stdin=subprocess.PIPE, stdout=subprocess.PIPE))
                if not self.holders[-1].stdout.readline():
                    raise OSError("unshare failed")
            self.spaces = [os.readlink(f"/proc/{holder.pid}/ns/net") for holder in self.holders]
            self.shell(-1, "ip -batch -", "link add net up address 02:00:00:00:00:01 type bridge\nlink add island up type bridge\nlink set lo up\naddr add 198.18.0.250/24 dev net\n" + "".join(
                f"link add p{h} up master net type veth peer name eth0 address 02:00:00:00:01:{h:02x} netns {self.holders[h].pid}\n" for h in range(self.count)))
            for h, address in enumerate(self.address):  # Fixed neighbours: the kernel's table of learnt ones is shared, and small.
                self.shell(h, "ip -batch -", f"addr add {address}/24 dev eth0\nlink set eth0 up\nlink set lo up\n" + "".join(
                    f"neigh add {a} lladdr 02:00:00:00:01:{o:02x} dev eth0 nud permanent\n" for o, a in enumerate(self.address) if o != h))
        except (OSError, subprocess.CalledProcessError) as error:
            finish(2, f"cannot set up: {error}")

    def __exit__(self, *_):
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        for undo in reversed(self.mounts[1::2]):
            undo()
        if self.spaces:
            self.kill(range(-1, self.count))
        for holder in self.holders:
            holder.communicate()
        for undo in reversed(self.mounts[0::2]):
            undo()
        if keep := os.environ.get("KEEP"):
            pathlib.Path(keep).mkdir(parents=True, exist_ok=True)
            (pathlib.Path(keep) / "output").write_text("".join(f"{p.name}: {line}\n" for p in sorted(self.folder.glob("out.*")) for line in text(p).splitlines()))
            self.events("")
            (pathlib.Path(keep) / "events").write_text("".join(json.dumps(e) + "\n" for e in sorted(self.seen, key=lambda e: e["time_ns"])))
            (pathlib.Path(keep) / "rank.0").write_text(text(self.records / "rank.0"))
        shutil.rmtree(self.folder, ignore_errors=True)

    def enter(self, host):
        return ["nsenter", "--net", "--mount", "--uts", "-t", str(self.holders[host].pid)]

    def as_user(self, host):
        pin = ["taskset", "-c", str(self.cores[host])] if host in self.cores else []
        return [*self.enter(host), *pin, "setpriv", f"--reuid={USER.pw_uid}", f"--regid={USER.pw_gid}", "--clear-groups",
                "env", "-i", "-C", self.work, "PATH=/usr/bin:/bin", f"TMPDIR={tempfile.gettempdir()}"]

    def shell(self, host, command, given=None):
        subprocess.run([*self.enter(host), "sh", "-ec", command], input=given, text=True, check=True)

    def disk(self, host):
        return pathlib.Path(f"/proc/{self.holders[host].pid}/root{self.local}")

    def plug(self, hosts, is_in):
        self.shell(-1, "ip -batch -", "".join(f"link set p{h} master {'net' if is_in else 'island'}\n" for h in hosts))

    def define(self, ranks, *flags, mib=4, step_ms=50, busy=0, renames=0):
        self.ranks, self.renames = ranks, renames
        self.command = ["-n", ranks, "--protect", "--protect-ignore", self.records, *flags, self.folder / "surge", self.records, mib, step_ms, busy, renames]
        if not self.holders:
            self.build()

    def start(self, hosts, *flags, among=None):
        among = list(range(self.listed)) if among is None else among
        for h in hosts:
            command = [*self.as_user(h), BIN / "mpiexec", "--hosts", ",".join(self.address[i] for i in among), "--port", PORT, "--bind-to", "none",
                       "--events", self.folder / f"events.{self.run}.{h}", *(["--node-index", among.index(h)] if h in among else []),
                       "--key-file", self.folder / "key", *flags, *self.command]
            self.launch(h, command)

    def launch(self, h, command):
        with open(self.folder / f"out.{self.run}.{h}", "a") as out:
            self.jobs[h] = subprocess.Popen([str(w) for w in command], stdin=subprocess.DEVNULL, stdout=out, stderr=out, start_new_session=True)

    def again(self, hosts):
        """The same command, as a new run on these hosts."""
        self.kill(range(self.count)), self.plug(range(self.count), True)
        self.events("")
        self.run, self.jobs = self.run + 1, {}
        self.start(hosts, among=list(hosts))

    def join(self, hosts):
        self.kill(hosts), self.plug(hosts, True), self.start(hosts, "--join")

    def tool(self, host, *words):
        command = [*self.as_user(host), BIN / "tocsin", *words, "--hosts", self.address[host], "--port", PORT, "--key-file", self.folder / "key"]
        return subprocess.Popen([str(w) for w in command], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def output(self):
        return "".join(text(path) for path in sorted(self.folder.glob(f"out.{self.run}.*")))

    def events(self, kind, since=0, **keys):
        for path in self.folder.glob(f"events.{self.run}.*"):
            with open(path, "rb") as file:
                file.seek(self.offsets.get(path, 0))
                data = file.read()
            data = data[:data.rfind(b"\n") + 1]
            self.offsets[path] = self.offsets.get(path, 0) + len(data)
            for line in data.splitlines():
                if b'"death_notice"' not in line and b'"start"' not in line:
                    with contextlib.suppress(ValueError):
                        self.seen.append(dict(json.loads(line), run=self.run))
        return sorted((e for e in self.seen if e["event"] == kind and e["time_ns"] > since and e["run"] == self.run and keys.items() <= e.items()), key=lambda e: e["time_ns"])

    def pids(self, hosts):
        """The processes in these hosts' namespaces, which only this rig has put there."""
        spaces, holders, found = {self.spaces[h] for h in hosts}, {holder.pid for holder in self.holders}, []
        for pid in filter(str.isdigit, os.listdir("/proc")):
            with contextlib.suppress(OSError):
                found += [int(pid)] if os.readlink(f"/proc/{pid}/ns/net") in spaces and int(pid) not in holders else []
        return found

    def named(self, name, hosts):
        return [pid for h in hosts if h in self.jobs and self.jobs[h].poll() is None for pid in family(self.jobs[h].pid) if text(f"/proc/{pid}/comm").strip() == name]

    def kill(self, hosts):
        """Every process dies, but the kernel still answers."""
        send(pids := self.pids(hosts), signal.SIGSTOP), send(pids, signal.SIGKILL)
        until(lambda: send(left := self.pids(hosts), signal.SIGKILL) or not left, 10)

    def power_off(self, hosts):
        self.plug(hosts, False), self.kill(hosts)

    def notice(self, hosts):
        send([self.jobs[h].pid for h in hosts if self.jobs[h].poll() is None], signal.SIGTERM)

    def alive(self, hosts=None):
        return [h for h in (self.jobs if hosts is None else hosts) if self.jobs[h].poll() is None]

    def wait(self, hosts, seconds):
        until(lambda: not self.alive(hosts), seconds)
        return [self.jobs[h].poll() for h in hosts]

    def last(self):
        """The time and number of rank 0's latest step."""
        with contextlib.suppress(OSError, IndexError, ValueError), open(self.records / "rank.0", "rb") as file:
            file.seek(max(0, os.fstat(file.fileno()).st_size - 300))
            return tuple(map(int, file.read().split(b"\n")[-2].split()[:2]))
        return 0, -1

    def steps(self, seconds, hosts=None):
        """Does the job go on stepping from now?"""
        since = now() + 300_000_000
        until(lambda: self.last()[0] > since or not self.alive(hosts), seconds)
        return self.last()[0] > since

    def is_saved(self, seconds=30, state="saved", hosts=None):
        since = now()
        def fresh():
            return [e for e in self.events("checkpoint", since, state=state) if e.get("parked_ns", since + 1) > since]

        until(lambda: fresh() or not self.alive(hosts), seconds)
        return bool(fresh())

    def need(self, condition, what):
        if not condition:
            finish(2, f"{self.output()[-3000:]}cannot set up: {what}")

    def trace(self):
        return [tuple(map(int, line.split()[:2])) for line in text(self.records / "rank.0").splitlines()]

    def cost(self, since, till=2**63):
        """Seconds with no step, and seconds of work done again."""
        trace = self.trace()
        pace = statistics.median(b[0] - a[0] for a, b in zip(trace, trace[1:]))
        pairs = [(a, b) for a, b in zip(trace, trace[1:]) if b[0] > since and a[0] < till]
        return (round(sum(b[0] - a[0] - pace for a, b in pairs if b[0] - a[0] > 4 * pace) / 1e9, 1),
                round(sum(a[1] + 1 - b[1] for a, b in pairs if b[1] <= a[1]) * pace / 1e9, 1))

    def end(self, seconds=60):
        """Asks the program to finish, and returns what is wrong with the run."""
        hosts = self.alive()
        (self.records / "stop").touch()
        statuses = self.wait(hosts, seconds)
        problems = [] if statuses and set(statuses) == {0} else [f"statuses {statuses}"]
        if not problems and not until(lambda: not self.pids(hosts), 3):
            problems.append("processes are left")
        return problems + self.check(not problems)

    def check(self, is_finished):
        """Holds every recorded message and sum, and the files of a finished run, to a model that uses no MPI."""
        n, problems = self.ranks, re.findall("WRONG.*", self.output())[:3]
        rows = [[line.split() for line in text(self.records / f"rank.{r}").splitlines()] for r in range(n)]
        states = [[mix(r + 1) for r in range(n)]]
        for _ in range(max((int(row[1]) for part in rows for row in part), default=0) + 1):
            x, total = states[-1], sum(states[-1])
            states.append([mix(x[r] + 3 * x[r - 1] + 5 * x[(r + 1) % n] + total) for r in range(n)])
        sums, self.checked = [sum(x) & MASK for x in states], sum(map(len, rows))
        for r, part in enumerate(rows):
            before = -1
            for row in part:
                step = int(row[1])
                x = states[step]
                if [int(v, 16) for v in row[2:]] != [x[r], x[r - 1], x[(r + 1) % n], sums[step]] or step > before + 1:
                    problems.append(f"rank {r} has a wrong record at step {step}, after {before}")
                    break
                before = max(before, step)
        if is_finished:
            final = int(rows[0][-1][1])
            files = {f"log.{r}": "".join(f"{s} {states[s + 1][r]:x}\n" for s in range(final + 1)).encode() for r in range(n)}
            files["table"] = b"".join(struct.pack(f"{n}Q", *states[final - (final - slot) % 64 + 1]) for slot in range(min(64, final + 1)))
            if self.renames:
                files |= {f"restart.{r}": f"{final // 20 * 20} {states[final // 20 * 20 + 1][r]:x}\n".encode() for r in range(n)}
            problems += [f"{name} is wrong" for name, data in files.items() if text(self.work / name) != data.decode(errors="replace").replace("\r\n", "\n").replace("\r", "\n")
                         or (self.work / name).read_bytes() != data][:3]
            problems += [f"{name} is left" for name in os.listdir(self.work) if name not in files]
        return problems

    def behind(self):
        """The rollbacks of this run that went behind a checkpoint that was confirmed before them."""
        confirmed = self.events("checkpoint", state="in_memory")
        return sorted({(e["version"], c["version"]) for e in self.events("rollback") for c in confirmed if c["time_ns"] < e["time_ns"] - 10**8 and c["version"] > e["version"]})
