"""Hosts on loopback addresses. Each may have a disk of its own behind the checkpoint folder's path (that needs root)."""
# The cases take all their names from here.
# flake8: noqa: F401, F403, F405
import os, random, shutil, subprocess, sys, traceback
sys.dont_write_bytecode = True
from separate_hosts import *

AS_USER = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"] * (os.geteuid() == 0)
CONTROL = bool(os.environ.get("CONTROL"))
sys.excepthook = lambda *error: (traceback.print_exception(*error), print("cannot set up", flush=True), os._exit(NO_SETUP))


class Site(Hosts):
    def __enter__(self):
        super().__enter__()
        self.saved, self.gates, self.runs = self.folder / "saved", self.folder / "gates", 0
        self.saved.mkdir(0o700), self.gates.mkdir()
        self.port = random.randrange(*map(int, os.environ.get("PORTS", "27100-27900").split("-")))  # The addresses are this test's own.
        return self

    def compile(self, source):
        return super().compile(Path(sys.argv[0]).resolve().parent / source)

    def disk(self, name):
        (self.folder / f"disk{name}").mkdir(0o700, exist_ok=True)
        return self.folder / f"disk{name}"

    def protect(self, every="1h"):
        return ["--protect", "--checkpoint-every", every, "--checkpoint-dir", self.saved, "--protect-ignore", self.gates]

    def start_host(self, node, *words, own_disk=False, count=None):
        mount = ["unshare", "-m", "sh", "-c", 'mount --bind "$1" "$2" && shift 2 && exec "$@"', "sh", self.disk(node), self.saved]
        subprocess.run(["chown", "-R", "65534:65534", self.folder], capture_output=True)
        self.launch(node, *(mount if own_disk else []), *AS_USER, BIN / "mpiexec", "--hosts", ",".join(self.addresses[:count]), "--node-index", node,
                    "--port", self.port, "--key-file", self.folder / "key", "--events", self.folder / f"events.{node}", *words)

    def forget(self):
        """Cuts the power of all hosts, and puts their logs aside."""
        self.kill_all()
        self.nodes, self.runs = {}, self.runs + 1
        for path in [*self.folder.glob("events.*"), *self.folder.glob("out.*")]:
            path.rename(self.folder / f"run{self.runs}.{path.name}")

    def run(self, *words, own_disks=False, count=None):
        self.forget()
        for node in range(count or self.count):
            self.start_host(node, *words, own_disk=own_disks, count=count)

    def is_running(self):
        return None in self.statuses()

    def reach(self, condition, seconds=30):
        until(lambda: condition() or not self.is_running(), seconds)
        return condition()

    def need(self, condition, what, seconds=30):
        return self.reach(condition, seconds) or finish(NO_SETUP, f"cannot set up: {what}: {self.said()}")

    def checkpoint(self, *flags):
        job = self.need(lambda: self.events("agent_start"), "the job did not start")[0]["job"]
        command = self.tool("checkpoint", "--job", job, "--port", self.port, *flags)
        text = command.communicate(timeout=60)[0]
        if command.returncode:
            finish(NO_SETUP, f"cannot set up: no checkpoint: {text.strip()} {self.said()}")
        time.sleep(0.3)
        return self.events("checkpoint", state="on_disk")[-1]["version"]

    def said(self):
        return " | ".join(dict.fromkeys(line.strip() for line in self.output().splitlines()))[-700:]
