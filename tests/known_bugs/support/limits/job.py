"""Starts a job as an ordinary user in a fresh folder, and follows its event log."""
import json, os, resource, signal, subprocess, sys, tempfile, time

BIN = os.environ["TOCSIN_BIN"]
CONTROL = os.environ.get("CONTROL") == "1"
HERE = os.path.dirname(os.path.abspath(sys.argv[0]))
UID = 61725  # The allowance for pipes is counted by user.
USER = ["setpriv", f"--reuid={UID}", f"--regid={UID}", "--clear-groups"] if os.getuid() == 0 else []


def finish(status, text):
    print(text, flush=True)
    sys.exit(status)


def tree(pid):
    found = [pid]
    try:
        for task in os.listdir(f"/proc/{pid}/task"):
            for child in open(f"/proc/{pid}/task/{task}/children").read().split():
                found += tree(int(child))
    except OSError:
        pass
    return found


class Site:
    """`work` is the working folder. The job and the script signal each other by files in `ctl`."""

    def __enter__(self):
        self.top = tempfile.mkdtemp()
        os.chmod(self.top, 0o755)
        self.work, self.ctl, self.tmp, self.logs = (f"{self.top}/{n}" for n in ("work", "ctl", "tmp", "logs"))
        for folder in (self.work, self.ctl, self.tmp, self.logs):
            os.mkdir(folder)
            if USER:
                os.chown(folder, UID, UID)
        self.env = {"PATH": f"{BIN}:/usr/bin:/bin", "HOME": self.tmp, "TMPDIR": self.tmp, "CTL": self.ctl}
        self.jobs = []
        return self

    def __exit__(self, *_):
        for job in self.jobs:
            job.end()
        subprocess.run(["rm", "-rf", self.top])

    def compile(self, source, *flags):
        program = f"{self.top}/{os.path.basename(source)[:-2]}"
        if subprocess.run([f"{BIN}/mpicc", "-O2", "-w", os.path.join(HERE, source), "-o", program, *flags]).returncode:
            finish(2, "cannot compile")
        return program

    def tell(self, name):
        open(f"{self.ctl}/{name}", "w").close()

    def start(self, *arguments, **options):
        self.jobs.append(Job(self, [str(each) for each in arguments], **options))
        return self.jobs[-1]


class Job:
    def __init__(self, site, arguments, descriptors=None, prefix=()):
        self.site, self.read, self.known = site, 0, []
        self.log = f"{site.logs}/events{len(site.jobs)}"
        self.out = f"{site.logs}/output{len(site.jobs)}"
        if "--protect" in arguments:
            arguments = ["--protect-ignore", site.ctl] + arguments
        limit = (lambda: resource.setrlimit(resource.RLIMIT_NOFILE, descriptors)) if descriptors else None
        self.process = subprocess.Popen(
            [*prefix, *USER, f"{BIN}/mpiexec", "--events", self.log, *arguments], cwd=site.work, env=site.env,
            stdin=subprocess.DEVNULL, stdout=open(self.out, "w"), stderr=subprocess.STDOUT, preexec_fn=limit)

    def events(self, kind=None, **keys):
        if os.path.exists(self.log):
            with open(self.log, "rb") as file:
                file.seek(self.read)
                text = file.read()
            text = text[: text.rfind(b"\n") + 1]
            self.read += len(text)
            self.known += map(json.loads, text.splitlines())
        return [e for e in self.known if kind in (None, e["event"]) and all(e.get(k) == v for k, v in keys.items())]

    def runs(self):
        return self.process.poll() is None

    def until(self, test, seconds=60):
        end = time.time() + seconds
        while not test():
            if time.time() > end or not self.runs():
                return bool(test())
            time.sleep(0.02)
        return True

    def says(self, name, seconds=60):
        return self.until(lambda: os.path.exists(f"{self.site.ctl}/{name}"), seconds)

    def tool(self, *words, seconds=120):
        command = [*USER, f"{BIN}/tocsin", *words, "--job", self.events("agent_start")[0]["job"]]
        try:
            done = subprocess.run(command, env=self.site.env, cwd=self.site.work, timeout=seconds,
                                  stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        except subprocess.TimeoutExpired:
            return 124, "timed out"
        return done.returncode, done.stdout.strip()

    def kill_rank(self, rank=0):
        os.kill(self.events("start", rank=rank)[-1]["pid"], signal.SIGKILL)

    def kill_node(self, node):
        os.kill(self.events("agent_start", node=node)[-1]["pid"], signal.SIGKILL)

    def restored(self):
        return self.events("checkpoint", state="restored")

    def saved(self):
        return self.events("checkpoint", state="saved")

    def wait(self, seconds=60):
        self.until(lambda: False, seconds)
        return self.process.poll()

    def text(self):
        return open(self.out, errors="replace").read()

    def end(self):
        if self.runs():
            pids = tree(self.process.pid)
            self.process.send_signal(signal.SIGINT)
            if self.wait(10) is None:
                for pid in pids:
                    try:
                        os.kill(pid, signal.SIGKILL)
                    except OSError:
                        pass
                self.process.wait()

    def peak_mib(self):
        """The most memory that an agent has had, and the most that a tracer has, added."""
        peaks = {"tocsin-agent": 0, "tocsin-tracer": 0}
        for pid in tree(self.process.pid):
            try:
                status = dict(line.split(":", 1) for line in open(f"/proc/{pid}/status"))
                name = status["Name"].strip()
                peaks[name] = max(peaks[name], int(status["VmHWM"].split()[0]) >> 10)
            except (OSError, KeyError):
                pass
        return sum(peaks.values())


def work_in_memory():
    """Goes on in a mount namespace with a tmpfs as TMPDIR, so that syncs cost nothing."""
    if "IN_MEMORY" in os.environ:
        return
    folder = tempfile.mkdtemp()
    script = 'mount -t tmpfs -o mode=755 none "$TMPDIR" || exit 2; exec "$@"'
    done = subprocess.run(["unshare", "-m", "sh", "-c", script, "sh", sys.executable, os.path.abspath(sys.argv[0])],
                          env=dict(os.environ, TMPDIR=folder, IN_MEMORY="1"))
    os.rmdir(folder)
    sys.exit(done.returncode)
