"""A loss of power, which drops all that has not reached the disk. To kill a job drops nothing."""

import contextlib
import fcntl
import os
import signal
import struct
import subprocess
import time
from pathlib import Path

import pytest

from . import processes
from .job import HANG_LIMIT
from .users import hold

SHUT_DOWN, WITHOUT_FLUSH = 0x8004587D, 2  # EXT4_IOC_SHUTDOWN, and its EXT4_GOING_FLAGS_NOLOGFLUSH.


class PoweredDisk(contextlib.AbstractContextManager):
    """An ext4 file system at `folder`, for commands that start with `enter`. The test sees it at `view`."""

    def __init__(self, folder, options=""):
        folder.mkdir()
        self.folder = folder
        self._mount = f"mount -o loop {folder}.img {folder}"
        self._holder = subprocess.Popen(
            ["unshare", "--mount", "sh", "-c",
             f"truncate -s 256M {folder}.img && mkfs.ext4 -q {options} {folder}.img >&2 && {self._mount} && {hold(folder)}"],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        if not (pid := self._holder.stdout.readline()):
            self.__exit__()
            pytest.skip("a loop device cannot be mounted here")
        self.view = Path(f"/proc/{int(pid)}/root{folder}")

    def __exit__(self, *_):
        self._holder.communicate()
        Path(f"{self.folder}.img").unlink(missing_ok=True)

    def enter(self, working_folder):
        return ["nsenter", "--mount", "--target", str(self._holder.pid), "env", "--chdir", str(working_folder)]

    def fail(self):
        """From now on every access gives EIO."""
        assert self.view.stat().st_dev != self.view.parent.stat().st_dev
        root = os.open(self.view, os.O_RDONLY)
        fcntl.ioctl(root, SHUT_DOWN, struct.pack("I", WITHOUT_FLUSH))
        os.close(root)

    def turn_read_only(self):
        """As after an error. The device is this disk's own."""
        device = self.view.stat().st_dev
        assert device != self.view.parent.stat().st_dev
        subprocess.run([*self.enter("/"), "mount", "-o", "remount,errors=remount-ro", self.folder], check=True)
        name = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}").resolve().name
        Path(f"/sys/fs/ext4/{name}/trigger_fs_error").write_text("test")

    def cut_power(self, pids=()):
        """Kills `pids`, which must be all that use the disk, and mounts what it then holds."""
        processes.send(pids, signal.SIGSTOP)
        self.fail()
        processes.send(pids, signal.SIGKILL)
        deadline = time.monotonic() + HANG_LIMIT
        while subprocess.run([*self.enter("/"), "umount", self.folder], capture_output=True).returncode != 0:
            assert time.monotonic() < deadline, "the disk is still in use"
            time.sleep(0.02)
        # A killed process's own mount namespace may still have the failed file system, which a new mount would share.
        attached = [*self.enter("/"), "losetup", "--associated", f"{self.folder}.img"]
        while subprocess.run(attached, capture_output=True, check=True).stdout:
            assert time.monotonic() < deadline, "the disk is still mounted somewhere"
            time.sleep(0.02)
        subprocess.run([*self.enter("/"), *self._mount.split()], check=True)
