"""On NFS 4, other hosts wait 90 s for the delegations of a dead client."""

import itertools
import re

import pytest
from harness import HANG_LIMIT, program, tool
from protecting import needs_images

pytestmark = needs_images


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
    assert not re.findall("type: deleg.*filename: (.*)", guests.run(0, "cat /proc/fs/nfsd/clients/*/states"))


class HoldsDelegation(Exception):
    pass


# Known issue (stalls): On NFS 4, a dead host holds up a rollback for 90 s, if the program there had opened a file that goes back
# just to read it.
@pytest.mark.parametrize("step", [
    "echo new 1<>table",
    pytest.param("echo new >>table; cat table", marks=pytest.mark.xfail(raises=HoldsDelegation, reason="a known issue"))],
    ids=["updated", "read back"])
def test_a_host_holds_no_delegation_on_a_file_that_goes_back(job, new_guests, step):
    def delegations():
        return re.findall('type: deleg.*filename: "export/(.*)"', guests.run(0, "cat /proc/fs/nfsd/clients/*/states"))

    guests = new_guests(2).start_nfs()
    guests.run(1, "cd /nfs4; echo old >table")
    for number in itertools.count():  # The server grants none until it can call the client back.
        guests.run(1, f"cd /nfs4; echo >probe.{number}; cat probe.{number}")
        if delegations():
            break
        assert number < 100
    job.launch(*guests.enter(1), tool("mpiexec"), "--protect", "--checkpoint-every", "1h", "--pause-tolerance", "25s", "--wdir", "/nfs4",
               program("file_steps"), f"0:{step}", "@a")
    job.wait_for_output("^at a")
    if "table" in delegations():
        raise HoldsDelegation
