"""Gives each host of cluster.py a disk of its own, at ../local from the working folder."""
# The cases take all their names from here.
# flake8: noqa: F403, F405
from cluster import *

start_daemon = Site._start


def start_with_own_disk(site, node, *command):
    local = site.folder.parent / "local"
    local.mkdir(exist_ok=True)
    os.chown(local, UID, UID)
    start_daemon(site, node, "unshare", "--mount", "sh", "-c",
                 f'mount -t tmpfs -o uid={UID},mode=755 own {local} && exec "$@"', "-", *command)


Site._start = start_with_own_disk


def start(c, hosts, folder, flags="-n 6", input="/dev/null"):
    before = c.steps()
    job = c.start(f"exec mpiexec {flags} --hosts {hosts} --protect --protect-ignore fast --checkpoint-dir {folder} ./ticks fast <{input} 2>>err")
    wait(lambda: c.steps() > before + 3 or job.poll() is not None, 60)
    return job
