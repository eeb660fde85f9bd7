"""Protected Python ranks that wait at numbered gates, where a test takes a checkpoint or causes a fault."""

import sys

from harness import BUILD
from protecting import kill_rank, tocsin

ON_DEMAND = ["--protect", "--checkpoint-every", "1h"]

# A scenario checks its own results, and ends with status 1 if one is wrong.
FRAME = """
import ctypes, fcntl, itertools, mmap, os, select, signal, socket, struct, subprocess, sys, tempfile, time, traceback
libc, mpi, WORLD, INT = ctypes.CDLL(None, use_errno=True), ctypes.CDLL({library!r}), 0x44000000, 0x4c000405
gates = itertools.count(1)

def from_rank_0(number):
    value = ctypes.c_int(number)
    mpi.MPI_Bcast(ctypes.byref(value), 1, INT, 0, WORLD)
    return value.value

def gate():
    number = next(gates)
    mpi.MPI_Barrier(WORLD)
    print("at gate", number, flush=True)
    while not from_rank_0(os.path.exists(f"gates/{{number}}")):
        time.sleep(0.005)

class Worker:
    \"""A forked child that runs a generator, up to its next `yield` each time that it is told to.\"""
    def __init__(self, steps):
        (orders, self.orders), (self.reports, reports) = os.pipe(), os.pipe()
        self.pid = os.fork()
        if self.pid == 0:
            try:
                for _ in steps():
                    os.write(reports, b"."), os.read(orders, 1)
            except BaseException:
                traceback.print_exc(), os._exit(1)
            os._exit(0)
        os.close(orders), os.close(reports)
        assert os.read(self.reports, 1)

    def step(self):
        os.write(self.orders, b".")
        assert os.read(self.reports, 1)

    def finish(self):
        os.write(self.orders, b".")
        assert os.waitpid(self.pid, 0) == (self.pid, 0)
        os.close(self.orders), os.close(self.reports)

def fails(call, *arguments):
    try:
        call(*arguments)
    except OSError:
        return True

mpi.MPI_Init(None, None)
{scenario}
mpi.MPI_Finalize()
"""


def model(folder, scenario):
    """Returns the command that runs the scenario."""
    (folder / "gates").mkdir()
    (folder / "model.py").write_text(FRAME.format(library=str(BUILD / "lib/libmpi.so.12"), scenario=scenario))
    return [sys.executable, "-B", "model.py"]


def start(job, scenario, ranks=1, wrapper=(), flags=(), under=()):
    job.start(*wrapper, *model(job.folder, scenario), ranks=ranks, flags=[*ON_DEMAND, *flags], under=under)


def checkpoint_at(job, gate, *flags):
    job.wait_for_output(f"^at gate {gate}")
    assert tocsin(job, "checkpoint", *flags).returncode == 0


def open_gate(job, gate):
    (job.folder / f"gates/{gate}").touch()


def roll_back_at(job, *gates):
    for gate in gates:
        checkpoint_at(job, gate)
        assert kill_rank(job, 0)["version"] > 0
        open_gate(job, gate)


def run_through_checkpoint_and_rollbacks(job, scenario):
    start(job, scenario)
    checkpoint_at(job, 1)
    open_gate(job, 1)
    roll_back_at(job, 2, 3)
    assert job.wait() == 0


def refusal_of(job, scenario, ranks=1):
    start(job, scenario + "gate()", ranks=ranks)
    job.wait_for_output("^at gate 1")
    assert tocsin(job, "checkpoint").returncode != 0
    assert job.wait() == 1
    return job.stderr
