"""What the tests of the places where protected jobs keep their checkpoints share."""

import contextlib
import ctypes
import glob
import os
import time
from pathlib import Path

from harness import HANG_LIMIT, processes, tool
from protecting import tocsin

ON_DEMAND = ["--protect", "--checkpoint-every", "1h"]
WITH_SHOWN_MEMORY = ["unshare", "--mount", "sh", "-c", 'mount --bind meminfo /proc/meminfo && exec "$@"', "sh"]
MARGIN = 128  # MiB, on the machine of 1 GiB that `show_spare` shows.


def show_spare(job, mebibytes):
    """Writes the /proc/meminfo of WITH_SHOWN_MEMORY: in place and at one length, since the job may read it at any moment."""
    (job.folder / "meminfo").touch()
    with open(job.folder / "meminfo", "r+") as file:
        file.write(f"MemTotal: 1048576 kB\nMemAvailable: {(MARGIN + mebibytes) << 10:12} kB\n")


def matching(folder, pattern):
    """For a folder that a running job changes. Path.glob fails if a subfolder is removed meanwhile."""
    return [folder / name for name in glob.glob(pattern, root_dir=folder)]


def tiers(job, node=0):
    return [event["tier"] for event in job.events("checkpoint_tier") if event["node"] == node]


def checkpoint(job, *flags):
    assert tocsin(job, "checkpoint", *flags).returncode == 0


def begin_checkpoint(job):
    identity = job.wait_until(lambda: job.events("agent_start"), "the job to form")[0]["job"]
    job.launch(tool("tocsin"), "checkpoint", "--job", identity, "--timeout", "5m")
    return job.launchers.pop()


def go_to_stage(job, stage):
    """Has `fills_memory` take its size with that index."""
    (job.folder / f"stage.{stage}").touch()
    job.wait_for_output(f"^holding stage={stage}")


def damage(file, offset):
    """Overwrites a few bytes as a failing disk does, without changing the file's time."""
    before = file.stat()
    with file.open("r+b") as opened:
        opened.seek(offset)
        opened.write(b"damage")
    os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))


def keepers(job):
    """The id of the live thread of each keeper of `fills_memory`. /proc shows nothing of the first, which has exited."""
    threads = [int(path.name) for pid in processes.everyone() if processes.read(pid, "comm") == "tocsin-keeper\n"
               for path in threads_of(pid) if path.name != str(pid)]
    return [thread for thread in threads if str(job.folder) in processes.read(thread, "cmdline").split("\0")]


def threads_of(pid):
    with contextlib.suppress(OSError):
        return list(Path(f"/proc/{pid}/task").iterdir())
    return []


def thread_named(pid, name):
    return next(int(task) for task in os.listdir(f"/proc/{pid}/task") if processes.read(pid, f"task/{task}/comm") == name + "\n")


def _waits_for_work(pid, thread):
    """Whether a stopped thread is in its event loop's wait, or on a condition variable. There it holds no lock."""
    futex, epoll_wait, futex_wait_bitset = "202", "232", 9
    call, *arguments = processes.read(pid, f"task/{thread}/syscall").split()
    return call == epoll_wait or (call == futex and int(arguments[1], 16) & 0x7f == futex_wait_bitset)


@contextlib.contextmanager
def thread_held(pid, name):
    """Stops one thread of a process between two of its tasks. Elsewhere it might hold a lock, and so stop the others too."""
    seize, interrupt, detach, any_child = 0x4206, 0x4207, 17, 0x40000000
    thread = thread_named(pid, name)
    ptrace = ctypes.CDLL(None).ptrace
    deadline = time.monotonic() + HANG_LIMIT
    while True:
        assert ptrace(seize, thread, None, None) == 0 and ptrace(interrupt, thread, None, None) == 0
        os.waitpid(thread, any_child)
        if _waits_for_work(pid, thread):
            break
        ptrace(detach, thread, None, None)
        assert time.monotonic() < deadline, f"the thread {name} is never idle"
        time.sleep(0.002)
    try:
        yield
    finally:
        ptrace(detach, thread, None, None)
