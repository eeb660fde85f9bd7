"""A folder that each node has mounted for itself, in a mount namespace of its own, at the same path."""

import contextlib
import importlib.util
import shutil
import subprocess
import sys
import time
from pathlib import Path

import pytest

from . import processes
from .job import HANG_LIMIT
from .users import HAS_ROOT


class Mount(contextlib.AbstractContextManager):
    """See cached_folder.py. With `by_paths` it is bindfs, which knows even an open file by its name."""

    def __init__(self, server, folder, by_paths=False, enter=(), script="cached_folder.py"):
        if not HAS_ROOT or not (shutil.which("bindfs") if by_paths else importlib.util.find_spec("fusepy")):
            pytest.skip(f"mounting needs root and {'bindfs' if by_paths else 'fusepy'}")
        command = (["bindfs", "-f", "-o", "attr_timeout=0,entry_timeout=0"] if by_paths
                   else [sys.executable, "-IB", Path(__file__).with_name(script)])
        self._process = subprocess.Popen([*enter, "unshare", "--mount", *command, server, folder])
        pid = self.pid = self._process.pid
        deadline = time.monotonic() + HANG_LIMIT
        while f" {folder} " not in processes.read(pid, "mountinfo"):
            if self._process.poll() is not None:
                pytest.skip("FUSE cannot be mounted here")
            assert time.monotonic() < deadline, "the folder was not mounted"
            time.sleep(0.01)
        self.view = Path(f"/proc/{pid}/root{folder}")

    def enter(self, working_folder):
        """What starts a command that is to see this mount."""
        return ["nsenter", "--mount", "--target", self._process.pid, "env", "--chdir", working_folder]

    def __exit__(self, *_):
        self._process.kill()
        self._process.wait()
