"""What /proc says of processes, any of which may be gone by the time that we look."""

import contextlib
import ctypes
import math
import os
import re
import subprocess
import time
from pathlib import Path
from signal import SIGKILL, SIGSTOP

# In seconds. A signal wakes every thread that can take it, so one that still sleeps after this long is held in the kernel.
HELD_AFTER = 0.1
STRIKE_LIMIT = 60


def text_of(path):
    try:
        return Path(path).read_text(errors="replace")
    except OSError:
        return ""


def read(pid, name):
    return text_of(f"/proc/{pid}/{name}")


def state(pid):
    """R, S, T for stopped, Z for a zombie and so on; empty if there is no such process."""
    return read(pid, "stat").rpartition(")")[2][1:2]


def oldest(pids):
    """Pids wrap around, so the lowest need not be it. Within one tick of the clock, a parent comes before its child."""
    def birth(pid):
        fields = read(pid, "stat").rpartition(")")[2].split()
        return (int(fields[19]), int(fields[1]) in pids) if fields else (math.inf, False)

    return min(pids, key=birth)


def is_gone(pid):
    """A killed process keeps its ports for as long as one of its threads waits for the disk."""
    with contextlib.suppress(OSError):
        return os.listdir(f"/proc/{pid}/task") == [str(pid)] and state(pid) in ("", "Z", "X")
    return True


def threads(pid):
    with contextlib.suppress(OSError):
        return [int(thread) for thread in os.listdir(f"/proc/{pid}/task")]
    return []


def children(pid):
    """Oldest first, and those of the main thread before those of others."""
    return [int(child) for thread in threads(pid) for child in read(pid, f"task/{thread}/children").split()]


def family(pid):
    """A process and its descendants, parents first."""
    return [pid, *(member for child in children(pid) for member in family(child))]


def variable(pid, name):
    for entry in read(pid, "environ").split("\0"):
        if entry.startswith(name + "="):
            return entry.partition("=")[2]
    return None


def everyone():
    return [int(entry) for entry in os.listdir("/proc") if entry.isdigit()]


def network_namespace(pid):
    with contextlib.suppress(OSError):
        return os.stat(f"/proc/{pid}/ns/net").st_ino
    return None


def with_variable(name, value):
    return [pid for pid in everyone() if variable(pid, name) == value]


def send(pids, signal):
    """Skips processes that are gone. SIGSTOP and SIGKILL have struck when this returns."""
    pids = list(pids)
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal)
    _complete(pids, signal)


def strike(pid, signal):
    """As `send`, for one process that has to be there."""
    os.kill(pid, signal)
    _complete([pid], signal)


def _complete(pids, signal):
    """kill(2) only queues a signal, and a thread that waits for a core may yet finish the call that it is in."""
    if signal not in (SIGSTOP, SIGKILL):
        return
    for pid in pids:
        # SIGSTOP goes to one thread, and the others run on until that one takes it. A tracer would be told of each of these.
        if signal == SIGSTOP and "\nTracerPid:\t0\n" in read(pid, "status"):
            for thread in threads(pid)[1:]:
                ctypes.CDLL(None).tgkill(pid, thread, SIGSTOP)
    began = time.monotonic()
    last_ran = dict.fromkeys(pids, began)
    while True:
        now = time.monotonic()
        for pid in list(last_ran):
            letters = {state(f"{pid}/task/{thread}") for thread in threads(pid)}
            if "R" in letters and not (signal == SIGSTOP and now - began > 1 and _has_taken_stop(pid)):
                last_ran[pid] = now
            elif not letters & {"R", "S", "D"} or now - last_ran[pid] > HELD_AFTER:
                del last_ran[pid]
        if not last_ran:
            return
        assert now - began < STRIKE_LIMIT, f"signal {signal} has not struck {list(last_ran)}"
        time.sleep(0.001)


def _has_taken_stop(pid):
    """A tracer or a parent may end a stop before we have seen it."""
    return not any(int(mask, 16) >> (SIGSTOP - 1) & 1 for mask in re.findall(r"Pnd:\t(\w+)", read(pid, "status")))


def resident_bytes(pid):
    return int(read(pid, "statm").split()[1]) * os.sysconf("SC_PAGE_SIZE")


def open_files(pid):
    """What each of the process's links in /proc leads to. A descriptor that closes meanwhile is left out."""
    targets = {}
    for link in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            targets[link] = os.readlink(link)
    return targets


def descriptor_count(pid):
    return len(os.listdir(f"/proc/{pid}/fd"))


def backtrace(pid):
    command = ["gdb", "-batch", "-nx", "-p", str(pid), "-ex", "thread apply all bt 10"]
    try:
        lines = subprocess.run(command, capture_output=True, text=True, timeout=20).stdout
    except (OSError, subprocess.TimeoutExpired):
        return ""
    return "\n".join(line[:160] for line in lines.splitlines() if line.startswith("#"))


def has_open(pid, path):
    for entry in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(OSError):
            if entry.samefile(path):
                return True
    return False
