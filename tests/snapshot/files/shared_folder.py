"""A folder that each node has mounted for itself, in a mount namespace of its own, at the same path."""

import contextlib
import importlib.util
import os
import subprocess
import sys
from pathlib import Path

import pytest
from harness import processes
from nodes import wait_until


class Mount(contextlib.AbstractContextManager):
    """See cached_folder.py. `enter` starts a command that is to see it, in the mounted folder."""

    def __init__(self, server, folder):
        if os.geteuid() != 0 or not importlib.util.find_spec("fusepy"):
            pytest.skip("mounting needs root and fusepy")
        self._process = subprocess.Popen(
            ["unshare", "--mount", sys.executable, "-B", Path(__file__).with_name("cached_folder.py"), server, folder])
        pid = self._process.pid
        wait_until(lambda: self._process.poll() is not None or f" {folder} " in processes.read(pid, "mountinfo"))
        if self._process.poll() is not None:
            pytest.skip("FUSE cannot be mounted here")
        self.view = Path(f"/proc/{pid}/root{folder}")
        self.enter = ["nsenter", "--mount", "--target", pid, "env", "--chdir", folder]

    def __exit__(self, *_):
        self._process.kill()
        self._process.wait()
