"""A file system that a test can fill, in a mount namespace of its own."""

import contextlib
import subprocess
from pathlib import Path

import pytest

from .users import HAS_ROOT


class SmallDisk(contextlib.AbstractContextManager):
    """The test sees `folder` at `view`. The disk has 8 MiB, and room for 200 files."""

    def __init__(self, folder):
        if not HAS_ROOT:
            pytest.skip("mounting needs root")
        self.folder = folder
        folder.mkdir(exist_ok=True)
        script = f"mount -t tmpfs -o size=8m,nr_inodes=200 disk {folder} && echo ready && read _"
        self._holder = subprocess.Popen(["unshare", "--mount", "sh", "-c", script], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self._holder.stdout.readline() == b"ready\n"
        self.view = Path(f"/proc/{self._holder.pid}/root{folder}")
        (self.view / "ballast").mkdir()

    def enter(self, working_folder):
        """What starts a command that is to see this disk."""
        return ["nsenter", "--mount", "--target", str(self._holder.pid), "env", "--chdir", str(working_folder)]

    def fill(self, names=False):
        """Takes all its blocks, and with `names` all its inodes too."""
        with contextlib.suppress(OSError), open(self.view / "ballast/blocks", "ab", buffering=0) as file:
            while True:
                file.write(bytes(1 << 20))
        with contextlib.suppress(OSError):
            for index in range(200 * names):
                (self.view / "ballast" / str(index)).touch()

    def free(self):
        for path in list((self.view / "ballast").iterdir()):
            path.unlink()

    def __exit__(self, *_):
        self._holder.communicate()
