"""Has the jobs of own_disks.py run as an ordinary user."""
import os, random

import own_disks
from own_disks import GATES, TOP, WORK

USER = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]
own_disks.free_port = lambda: random.randrange(23000, 24000)  # Each run has addresses of its own.
TOP.chmod(0o755)
for path in (WORK, GATES, TOP / "key"):
    os.chown(path, 65534, 65534)


def stage(host, command):
    host.shell(f"cd $LOCAL; {command}; find . -mindepth 1 -user 0 -exec chown -h 65534:65534 {{}} +")


def start(hosts, *steps, **options):
    return own_disks.Job(hosts, *steps, before=USER, program="gated_steps", **options)
