"""The known issues that need a real NFS. The others are in tests/known_bugs."""

import re
import types

import pytest
from harness import HANG_LIMIT, program, tool
from protecting import needs_images

pytestmark = needs_images


class BugShowed(Exception):
    pass


@pytest.mark.xfail(raises=BugShowed, strict=True, reason="a known issue")
def test_a_resumed_job_holds_no_delegation(job, new_guests):
    """Others wait 90 s for those of a dead client: nfs4-dead-host-holds-up-checkpoint-folder, nfs4-rollback-waits-for-lease."""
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
        raise BugShowed(held)


@pytest.mark.xfail(raises=BugShowed, strict=True, reason="a known issue")
def test_a_temporary_file_is_gone_for_other_hosts_once_it_is_closed(job, new_guests):
    """nfs-closed-temporary-file-lingers"""
    guests = new_guests(2).start_nfs()
    guests.run(0, "mkdir /disk/export/scratch")
    (job.folder / "use.py").write_text("import mmap, os\nfile = os.open('scratch/a', os.O_RDWR | os.O_CREAT)\nos.unlink('scratch/a')\n"
                                       "os.write(file, b'a')\nmmap.mmap(file, 1)[0] = 1\n")
    client = types.SimpleNamespace(addresses=guests.addresses[1:], enter=lambda node: guests.enter(1))
    job.start_nodes(program("file_steps"), f"0:/usr/bin/python3 -S {job.folder}/use.py", "@a", ranks=1, nodes=1, network=client,
                    flags=["--protect", "--checkpoint-every", "1h", "--pause-tolerance", "25s", "--wdir", "/nfs3", "--protect-ignore", "/nfs3/scratch"])
    job.wait_for_output("^at a")
    if names := guests.run(0, "ls -A /disk/export/scratch"):
        raise BugShowed(names)
