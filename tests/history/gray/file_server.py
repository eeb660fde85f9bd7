"""A folder on a file server that can stall: bindfs, which is stopped and continued by signals.

The mount is in a namespace of its own, so a stalled one holds up nothing else on the machine, and it
disappears with its last process.
"""

import os
import shutil
import signal
import subprocess

from harness import processes


class FileServer:
    @staticmethod
    def unavailable():
        """Why there can be no file server here, or None."""
        if not shutil.which("bindfs") or not os.access("/dev/fuse", os.W_OK):
            return "a file server needs bindfs and /dev/fuse"
        return None

    def __init__(self, job, folder):
        folder.mkdir(parents=True, exist_ok=True)
        self._server = job.launch("unshare", "--mount", "bindfs", "-f", "-o", "kernel_cache", folder, folder)
        job.wait_until(lambda: f" {folder} " in processes.read(self._server.pid, "mountinfo"), "bindfs")

    def enter(self):
        """What to put before a command to let it see the mount."""
        return ["nsenter", f"--mount=/proc/{self._server.pid}/ns/mnt"]

    def cache(self, *paths):
        """Reads these files, so that a program that runs from them takes no page fault to the server."""
        subprocess.run([*self.enter(), "cat", *paths], stdout=subprocess.DEVNULL, check=True)

    def freeze(self):
        processes.strike(self._server.pid, signal.SIGSTOP)

    def thaw(self):
        self._server.send_signal(signal.SIGCONT)

    def stop(self):
        self._server.kill()
        self._server.wait()


def waits_for_file_server(pid):
    try:
        threads = os.listdir(f"/proc/{pid}/task")
    except OSError:
        return False
    return any(processes.read(pid, f"task/{thread}/wchan").startswith(("request_wait_answer", "fuse_"))
               for thread in threads)
