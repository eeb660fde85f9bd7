"""Usage: event_loop.py LIBMPI. Runs asyncio, a thread pool and an alarm until a file named `stop` exists."""

import asyncio
import ctypes
import os
import signal
import sys
import tempfile
import time

WORLD, INT, MAX = 0x44000000, 0x4C000405, 0x58000001

# The library is loaded late, as mpi4py loads it.
loop = asyncio.new_event_loop()
mpi = ctypes.CDLL(sys.argv[1], ctypes.RTLD_GLOBAL)


def largest(number):
    own, result = ctypes.c_int(number), ctypes.c_int()
    mpi.MPI_Allreduce(ctypes.byref(own), ctypes.byref(result), 1, INT, MAX, WORLD)
    return result.value


async def main():
    alarm = asyncio.Event()
    loop.add_signal_handler(signal.SIGALRM, alarm.set)
    with tempfile.TemporaryFile(dir=".", buffering=0) as scratch:
        steps = 0
        began = time.monotonic()
        while not largest(os.path.exists("stop")):
            signal.setitimer(signal.ITIMER_REAL, 0.02)
            await asyncio.gather(alarm.wait(), asyncio.sleep(0.02), loop.run_in_executor(None, time.sleep, 0.02))
            alarm.clear()
            scratch.write(b"x")
            steps += 1
            assert 0 < time.monotonic() - began < 86400
        assert os.fstat(scratch.fileno()).st_size == steps == largest(steps)


mpi.MPI_Init(None, None)
rank = ctypes.c_int()
mpi.MPI_Comm_rank(WORLD, ctypes.byref(rank))
loop.run_until_complete(main())
mpi.MPI_Finalize()
print(f"passed rank={rank.value}")
