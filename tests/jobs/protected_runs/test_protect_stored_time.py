"""The monotonic clocks of a resumed run do not count the time for which it was stored."""

import time

import pytest
from gating import ON_DEMAND, checkpoint_at, model, open_gate, roll_back_at
from protecting import kill_rank, needs_images

pytestmark = needs_images

STAY = 2

# Each clock is read between two readings of the time of day, so that no delay can fail a check.
SCENARIO = f"""
import errno, functools, threading
mpi.MPI_Wtime.restype = ctypes.c_double
KINDS = time.CLOCK_MONOTONIC, time.CLOCK_MONOTONIC_RAW, time.CLOCK_BOOTTIME
CLOCKS = [mpi.MPI_Wtime, *(functools.partial(time.clock_gettime, kind) for kind in KINDS)]
began = time.time()
first = last = [clock() for clock in CLOCKS]
for _ in range(3):
    gate()
    readings = [clock() for clock in CLOCKS]
    passed = time.time() - began
    assert all(zero <= before < now < zero + passed - {STAY / 2} for zero, before, now in zip(first, last, readings))
    last = readings

    sent = ctypes.c_double(time.monotonic())
    mpi.MPI_Allreduce(ctypes.c_void_p(-1), ctypes.byref(sent), 1, 0x4c00080b, 0x58000001, WORLD)
    mpi.MPI_Barrier(WORLD)
    time.sleep(0.0001)
    assert sent.value < time.monotonic(), "another rank's clock is ahead"

    deadline = time.monotonic() + 0.05
    assert not threading.Event().wait(0.05) and deadline <= time.monotonic()

    # futex_waitv, which is from Linux 5.16.
    word, deadline = ctypes.c_uint32(), time.monotonic_ns() + 50_000_000
    waiter, until = struct.pack("QQII", 0, ctypes.addressof(word), 0x82, 0), struct.pack("qq", *divmod(deadline, 10**9))
    libc.syscall(449, waiter, 1, 0, until, time.CLOCK_MONOTONIC)
    assert ctypes.get_errno() == errno.ENOSYS or deadline <= time.monotonic_ns()
"""


@pytest.mark.parametrize("nodes", [1, 2])
def test_clocks_skip_the_stay_in_the_folder_through_later_rollbacks(new_job, nodes):
    first, second = new_job(), new_job()
    second.folder = first.folder
    command = model(first.folder, SCENARIO)
    flags = [*ON_DEMAND, "--checkpoint-dir", "saved", "--protect-ignore", first.folder / "gates"]
    checkpoint_at(first.start(*command, ranks=4, nodes=nodes, flags=flags), 1, "--stop")
    assert first.wait() == 85
    (first.folder / "events.jsonl").unlink()
    time.sleep(STAY)

    open_gate(second, 1)
    second.start(*command, ranks=4, nodes=nodes, flags=flags).wait_for_output("^at gate 2")
    assert kill_rank(second, 0)["version"] > 0  # Back to the stored checkpoint.
    open_gate(second, 2)
    roll_back_at(second, 3)
    assert second.wait() == 0 and "AssertionError" not in second.stderr
