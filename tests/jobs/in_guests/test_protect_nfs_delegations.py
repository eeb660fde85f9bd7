"""An NFS 4 server makes others wait 90 s for the delegations of a client that has died, so Tocsin must take none.

These are the known issues nfs4-dead-host-holds-up-checkpoint-folder and nfs4-rollback-waits-for-lease.
"""

import re

import pytest
from harness import HANG_LIMIT, program, tool
from protecting import needs_images

pytestmark = needs_images


class HasDelegations(Exception):
    pass


@pytest.mark.xfail(raises=HasDelegations, strict=True, reason="a known issue")
def test_a_resumed_job_holds_no_delegation(job, new_guests):
    def start():
        return job.launch(*guests.enter(1), tool("mpiexec"), "--protect", "--checkpoint-every", "1h", "--pause-tolerance", "25s",
                          "--checkpoint-dir", "/nfs4/saved", "--wdir", "/nfs4", "--run-id", "one", program("file_steps"), "@a", "@b")

    guests = new_guests(2).start_nfs()
    guests.run(1, "touch /nfs4/first")  # This waits out the server's grace period.
    first = start()
    job.wait_for_output("^at a")
    guests.run(1, f"{tool('tocsin')} checkpoint --stop --timeout {HANG_LIMIT}s")
    assert job.wait_for_exit(first) == 85
    guests.run(1, "touch /nfs4/a")
    start()
    job.wait_for_output("^at b")
    if held := re.findall("type: deleg.*filename: (.*)", guests.run(0, "cat /proc/fs/nfsd/clients/*/states")):
        raise HasDelegations(held)
