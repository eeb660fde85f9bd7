"""Two ways in which a file server can stop answering. Neither touches any file but the test's."""

import contextlib
import ctypes
import os
import select
import struct
import threading

import pytest

from . import processes

libc = ctypes.CDLL(None, use_errno=True)


def needed(result, feature):
    if result < 0:
        pytest.skip(f"{feature} cannot be used here: {os.strerror(ctypes.get_errno())}")
    return result


class Server(contextlib.AbstractContextManager):
    """Reads requests from a descriptor. Closing it ends every wait."""

    def __init__(self, descriptor):
        self.descriptor = descriptor
        self.stalled = 0  # How many requests it has left unanswered.
        self._closing = False
        self._thread = threading.Thread(target=self._serve, daemon=True)
        self._thread.start()

    def _serve(self):
        while not self._closing:
            if select.select([self.descriptor], [], [], 0.05)[0]:
                with contextlib.suppress(BlockingIOError):
                    self.on_readable()

    def __exit__(self, *_):
        self._closing = True
        self._thread.join()
        os.close(self.descriptor)


def is_of_this_test(pid):
    """Other tests' protected jobs survey /tmp, and so open this test's files too."""
    return f"PYTEST_CURRENT_TEST={os.environ['PYTEST_CURRENT_TEST']}" in processes.read(pid, "environ").split("\0")


class StalledOpens(Server):
    """Lets `allowed` opens of one file through and blocks the rest, by fanotify. SIGKILL ends such a wait.
    `reaches` tells by its pid whether a process is on a host that has this fault.
    """

    CLOEXEC_NONBLOCK_CONTENT, MARK_ADD, OPEN_PERM, ALLOW, AT_FDCWD = 7, 1, 0x10000, 1, -100

    def __init__(self, path, allowed=0, reaches=lambda pid: True):
        self._allowed, self._reaches = allowed, reaches
        self._held = []  # An answer names an open by its descriptor, so a stalled one's number must not be used again.
        group = needed(libc.fanotify_init(self.CLOEXEC_NONBLOCK_CONTENT, os.O_CLOEXEC), "fanotify")
        needed(libc.fanotify_mark(group, self.MARK_ADD, ctypes.c_uint64(self.OPEN_PERM), self.AT_FDCWD,
                                  bytes(path)), "fanotify")
        super().__init__(group)

    def on_readable(self):
        file, pid = struct.unpack("16xii", os.read(self.descriptor, 24))
        is_reached = is_of_this_test(pid) and self._reaches(pid)
        if not is_reached or self._allowed > 0:
            self._allowed -= is_reached
            os.write(self.descriptor, struct.pack("iI", file, self.ALLOW))
            os.close(file)
        else:
            self._held.append(file)
            self.stalled += 1

    def __exit__(self, *_):
        super().__exit__()
        for file in self._held:
            os.close(file)


class StalledFileSystem(Server):
    """A FUSE server that takes requests and answers none, so that not even SIGKILL ends a call on `path`. The
    mount is detached, so that no other process can run into it.
    """

    FSOPEN, FSCONFIG, FSMOUNT, SET_STRING, CREATE, INIT = 430, 431, 432, 1, 6, 26

    def __init__(self):
        device = needed(libc.open(b"/dev/fuse", os.O_RDWR | os.O_NONBLOCK | os.O_CLOEXEC), "FUSE")
        context = needed(libc.syscall(self.FSOPEN, b"fuse", 1), "FUSE")
        for key, value in {"fd": device, "rootmode": 40000, "user_id": 0, "group_id": 0}.items():
            libc.syscall(self.FSCONFIG, context, self.SET_STRING, key.encode(), str(value).encode(), 0)
        needed(libc.syscall(self.FSCONFIG, context, self.CREATE, None, None, 0), "FUSE")
        self._root = needed(libc.syscall(self.FSMOUNT, context, 1, 0), "FUSE")
        os.close(context)
        self.path = f"/proc/{os.getpid()}/fd/{self._root}/file"
        super().__init__(device)

    def on_readable(self):
        opcode, unique = struct.unpack_from("4xIQ", os.read(self.descriptor, 1 << 20))
        if opcode == self.INIT:
            os.write(self.descriptor, struct.pack("IiQIIIIHHI", 40, 0, unique, 7, 22, 0, 0, 0, 0, 4096))
        else:
            self.stalled += 1

    def __exit__(self, *_):
        super().__exit__()
        os.close(self._root)
