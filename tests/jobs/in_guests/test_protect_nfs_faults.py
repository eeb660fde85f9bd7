"""Random file operations on the kernel's NFS come out as without faults. g0 is the server, and runs no node."""

import os
import signal
import types

import pytest
from harness import HANG_LIMIT, processes, program, tool
from protecting import await_rollback, needs_images, pid_of

pytestmark = needs_images

OPERATIONS = program("file_operations")
# A guest on a busy machine may stall for seconds.
PATIENT = ["--pause-tolerance", "25s", "--stall-timeout", "2m", "--outage-timeout", "5m"]
FLAGS = ["--protect", "--checkpoint-every", "1h", *PATIENT]
# Stores through a mapping have no records, so a rollback keeps them.
LIST = "find . -name 'tocsin-kept-*' -prune -o -type f -exec cksum {} + -o -printf '%p %m\\n' | sort"


class Trial:
    def __init__(self, new_job, guests, version):
        self.new_job, self.guests, self.mount = new_job, guests, f"/nfs{version}"
        self.clients = types.SimpleNamespace(addresses=guests.addresses[1:], enter=lambda node: guests.enter(node + 1))
        guests.run(0, "mkdir /disk/export/faulty /disk/export/plain")
        self.job = self.start("faulty", FLAGS)

    def start(self, folder, flags, *steps):
        job, size = self.new_job(), len(self.clients.addresses)
        job.start_nodes("env", f"GATES={job.folder}", OPERATIONS, *steps, ranks=size, nodes=size, network=self.clients,
                        flags=[*flags, "--wdir", f"{self.mount}/{folder}"])
        return job

    def await_lines(self, word, count):
        self.job.wait_for_output(f"^{word}", count=self.job.stdout.count(word) + count)

    def save_and_go_on(self):
        self.await_lines("step", 15)
        self.guests.run(1, f"{tool('tocsin')} checkpoint --timeout {HANG_LIMIT}s")
        self.await_lines("step", 30)

    def kill_rank(self):
        assert await_rollback(self.job, lambda: self.guests.run(2, f"kill -9 {pid_of(self.job, 1)}"))["version"] > 0

    def await_restorations(self, count):
        self.job.wait_until(lambda: sum(event["state"] == "restored" for event in self.job.events("checkpoint")) >= count,
                            "the end of the rollback", limit=2 * HANG_LIMIT)

    def compare(self):
        self.await_lines("step", 45)
        (self.job.folder / "stop").touch()
        assert self.job.wait() == 0
        results = {record["rank"]: record for record in self.job.records("finished")}
        files = self.list("faulty")
        plain = self.start("plain", PATIENT, next(iter(results.values()))["steps"])
        assert plain.wait() == 0 and results == {record["rank"]: record for record in plain.records("finished")}
        self.guests.run_on_each(self.guests.nodes[1:], "sync")  # NFS writes a mapped file back when it likes.
        assert self.list("faulty") == self.list("plain")
        assert files == self.list("faulty"), "the job ended before the server had its results"

    def list(self, folder):
        return self.guests.run(0, f"cd /disk/export/{folder}; {LIST}").splitlines()

    def strike(self, fault, guest):
        """Returns the function that ends the fault."""
        guests = self.guests
        if fault == "cut off":
            guests.run(guest, "ip link set eth0 down")
            return lambda: guests.run(guest, "ip link set eth0 up")
        if fault == "frozen":
            machine = int((guests.folder / f"guests/g{guest}/pid").read_text())
            processes.strike(machine, signal.SIGSTOP)
            return lambda: os.kill(machine, signal.SIGCONT)
        guests.power_off(guest)
        return lambda: (guests.boot(guest), guests.start_nfs(guest))


def test_the_clients_share_an_undo(new_job, new_guests):
    trial = Trial(new_job, new_guests(3).start_nfs(), 4)
    trial.save_and_go_on()
    trial.kill_rank()
    trial.await_restorations(1)
    trial.guests.run(0, "ls /disk/export/faulty/.tocsin-undo-*/*/undone.shared.*")
    trial.compare()


@pytest.fixture(params=[3, 4], ids=["NFS 3", "NFS 4.2"])
def trial(new_job, new_guests, full, request):
    if not full:
        pytest.skip("it takes minutes: pass --full")
    return Trial(new_job, new_guests(4).start_nfs(), request.param)


@pytest.mark.parametrize("fault", ["cut off", "frozen", "powered off"])
def test_the_server_fails_in_a_rollback_and_then_a_client_is_lost(trial, fault):
    job = trial.job
    trial.save_and_go_on()
    trial.kill_rank()
    mend = trial.strike(fault, 0)
    job.wait_until(lambda: "the file system that the program writes to" in job.stderr
                   or any(event["state"] == "restored" for event in job.events("checkpoint")), "the job to wait")
    mend()
    trial.await_restorations(1)
    assert not job.events("eviction")

    # A client that is lost in a `mkdir` ends the job. This one has files open, mapped and locked, and writes in its cache.
    trial.save_and_go_on()
    (job.folder / "rest").touch()
    trial.await_lines("resting", 1)
    mend = trial.strike(fault, 3)
    (job.folder / "rest").unlink()
    trial.await_restorations(2)
    trial.await_lines("step", 10)
    mend()
    trial.compare()


REPLACES_ITS_STATE = """
import os, sys
rank, stop = sys.argv[1:]
while not os.path.exists(stop):
    for name in "draft", "draft", "journal":
        with open(f"{name}.{rank}", "w") as file:
            file.write("state")
    os.rename(f"draft.{rank}", f"state.{rank}")
    os.unlink(f"journal.{rank}")
    print("step", flush=True)
"""


@pytest.mark.parametrize("version", [3, 4], ids=["NFS 3", "NFS 4.2"])
def test_a_client_is_cut_off_while_it_makes_renames_and_removes_files(job, new_guests, full, version):
    if not full:
        pytest.skip("it takes minutes: pass --full")
    guests = new_guests(4).start_nfs()
    guests.run(0, "mkdir /disk/export/run")
    (job.folder / "loop.py").write_text(REPLACES_ITS_STATE)
    clients = types.SimpleNamespace(addresses=guests.addresses[1:], enter=lambda node: guests.enter(node + 1))
    job.start_nodes(program("file_steps"), f"2:/usr/bin/python3 -S {job.folder}/loop.py 2 {job.folder}/stop", ranks=3, nodes=3,
                    network=clients, flags=[*FLAGS, "--wdir", f"/nfs{version}/run"])
    job.wait_for_output("^step", count=10)
    guests.run(3, "ip link set eth0 down")
    job.wait_until(lambda: job.events("rollback"), "the rollback", limit=2 * HANG_LIMIT)
    job.wait_for_output("^step", count=job.stdout.count("step") + 10)
    guests.run(3, "ip link set eth0 up")
    job.wait_for_exit(job.launchers[2])
    (job.folder / "stop").touch()
    assert job.wait_for_exit(job.launchers[0]) == job.wait_for_exit(job.launchers[1]) == 0
    assert guests.run(0, "cd /disk/export/run; ls -A; cat state.2") == "state.2\nstate"
