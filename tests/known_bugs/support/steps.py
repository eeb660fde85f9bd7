"""A protected job of steps.c, run by user 65534 on hosts with their own disks ($L)."""
# The cases take all their names from here.
# flake8: noqa: F401, F403, F405
import os, pathlib, signal, subprocess, time
from machines import *
HERE, CONTROL = pathlib.Path(__file__).resolve().parent, os.environ.get("CONTROL") == "1"

class Steps(Site):
    def begin(self, flags, *steps):
        self.gates = self.folder / "gates"
        self.gates.mkdir()
        self.command = ["--protect", "--checkpoint-every", "500ms", *flags, "--protect-ignore", self.gates, self.compile(HERE / "steps.c"), self.gates,
                        *[f"L={self.local}; {step}" for step in steps]]
        subprocess.run(["chown", "-R", "65534:65534", self.folder])
        self.start(range(self.listed), *self.command)
        self.reach(1)
    def reach(self, gate):
        (self.gates / str(gate - 1)).touch()
        self.need(until(lambda: f"at gate {gate}" in self.output(), 20) and self.is_saved(), f"gate {gate}")
    def user(self, host, command):
        subprocess.run([*self.enter(host), *USER, "sh", "-ec", f"cd {self.local}; {command}"], check=True)
    def drain(self, host):
        text = self.tool(0, "drain", self.addresses[host]).communicate()[0]
        self.need(None not in self.wait([host], 10) and self.is_saved(), "drain: " + text)
    def rejoin(self, host):
        self.need(self.join(host, *self.command), "no join")
        time.sleep(3), self.is_saved()
    def stop(self):
        live = [host for host, job in self.jobs.items() if job.poll() is None]
        send([self.jobs[host].pid for host in live], signal.SIGTERM)
        self.need(None not in self.wait(live, 20), "no stop")
    def resume(self):
        print(self.output(), end="")
        self.run += 1
        self.start(range(self.listed), *self.command)
        self.is_saved()
    def end(self, host=0):
        for gate in range(9):
            (self.gates / str(gate)).touch()
        status = self.wait([host], 25)[0]
        time.sleep(0.5)
        print(self.output(), end="")
        for each in range(self.count):
            print("disk", each, {str(p.relative_to(self.disk(each))): text_of(p)[:30] if p.is_file() else "" for p in self.disk(each).rglob("*")})
        return status if "FAILED" not in self.output() else "a step failed"
