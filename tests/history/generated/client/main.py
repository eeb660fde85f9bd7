"""A rank of a generated job. It prints each call with its result, and waits at numbered gates.

The link `order` reads "GATE SERIAL". The ranks pass the gates before GATE. At any other they wait, and answer each serial.
"""

import ctypes
import json
import os
import sys
import time

import calls
from author import STEPS_PER_GATE, Author

WORLD, INT = 0x44000000, 0x4c000405


def say(*words):
    os.write(1, (" ".join(map(str, words)) + " .\n").encode())


def wait_at(gate):
    order, answered = (ctypes.c_int * 2)(), None
    while True:
        if rank == 0:
            order[:] = [int(word) for word in os.readlink(settings["order"]).split()]
        mpi.MPI_Bcast(order, 2, INT, 0, WORLD)
        mpi.MPI_Barrier(WORLD)  # So an answer proves that all ranks were alive after the order.
        if gate < order[0]:
            return
        if rank == 0 and answered != order[1]:
            answered = order[1]
            say("order", answered, "finds gate", gate)
        time.sleep(0.02)


def calls_of(step):
    if settings["script"] is None:
        return author.calls_of(step)
    return [call for *place, call in settings["script"] if place == [step, rank]]


with open(sys.argv[1]) as file:
    settings = json.load(file)
calls.roots.update(settings["roots"])
os.umask(0o022)
mpi, answer = ctypes.CDLL(settings["library"]), ctypes.c_int()
mpi.MPI_Init(None, None)
mpi.MPI_Comm_rank(WORLD, ctypes.byref(answer))
rank = answer.value
author = Author(rank, settings)
for gate in range(settings["gates"]):
    for step in range(gate * STEPS_PER_GATE, (gate + 1) * STEPS_PER_GATE):
        for index, call in enumerate(calls_of(step)):
            say("call", json.dumps([step, rank, index, call, calls.perform(*call)]))
        mpi.MPI_Barrier(WORLD)
    wait_at(gate)
mpi.MPI_Finalize()
