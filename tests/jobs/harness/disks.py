"""Disks that stall. Each fault is confined to a folder or a mount that the test made."""

import contextlib
import ctypes
import os
import subprocess
from pathlib import Path

import pytest

from .users import hold

LIBC = ctypes.CDLL(None, use_errno=True)
FAN_CLOEXEC, FAN_CLASS_CONTENT, FAN_MARK_ADD = 1, 4, 1
FAN_OPEN_PERM, FAN_ONDIR = 0x10000, 0x40000000
AT_FDCWD = -100


class LoopDisk:
    """An ext4 file system in a file, in a mount namespace of its own. It is thawed and removed after the
    test.

    A thread that writes to it while it is frozen cannot be interrupted, not even by SIGKILL."""

    SCRIPT = "truncate -s 256M image && mkfs.ext4 -q image && mkdir mount && mount -o loop image mount && ({}; fsfreeze -u mount)"

    def __init__(self, folder):
        folder.mkdir()
        self._holder = subprocess.Popen(
            ["unshare", "--mount", "sh", "-c", self.SCRIPT.format(hold("mount"))], cwd=folder, start_new_session=True,
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        pid = self._holder.stdout.readline().decode().strip()
        self.is_mounted = bool(pid)
        self.path = Path(f"/proc/{pid}/root{folder}/mount")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._holder.communicate()

    def freeze(self):
        assert self.path.stat().st_dev != self.path.parent.stat().st_dev
        subprocess.run(["fsfreeze", "-f", self.path], check=True)

    def thaw(self):
        subprocess.run(["fsfreeze", "-u", self.path], check=True)


@contextlib.contextmanager
def memory_disk(folder, options):
    """Yields the path of a tmpfs, in a mount namespace that ends with the block."""
    script = f"mount -t tmpfs -o {options} none {folder} && {hold(folder)}"
    with subprocess.Popen(["unshare", "--mount", "sh", "-c", script], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as holder:
        if not (pid := holder.stdout.readline()):
            pytest.skip("mounting a file system needs root")
        yield Path(f"/proc/{int(pid)}/root{folder}")


@contextlib.contextmanager
def stalled_listing(folder):
    """Every open of this one folder waits until the block ends. Raises OSError without fanotify."""
    group = LIBC.fanotify_init(FAN_CLOEXEC | FAN_CLASS_CONTENT, os.O_RDONLY)
    if group < 0:
        raise OSError(ctypes.get_errno(), "fanotify_init")
    try:
        events = ctypes.c_uint64(FAN_OPEN_PERM | FAN_ONDIR)
        if LIBC.fanotify_mark(group, FAN_MARK_ADD, events, AT_FDCWD, bytes(folder)):
            raise OSError(ctypes.get_errno(), "fanotify_mark")
        yield
    finally:
        os.close(group)
