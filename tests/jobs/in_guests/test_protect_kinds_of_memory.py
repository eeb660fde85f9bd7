"""Memory that needs a machine of its own is restored rightly, within a real cgroup's limit (see every_memory.cpp for the kinds)."""

import pytest
from harness import HANG_LIMIT, program, tool
from in_guests.test_protect_brake import IN_CGROUP, count
from protecting import await_rollback, needs_images

pytestmark = needs_images

HUGE_PAGES = "echo 16 >/proc/sys/vm/nr_hugepages; mount -t hugetlbfs -o mode=1777 none /tmp/pages"
# The kinds, the MiB of each, the cgroup's MiB, a command that prepares the guest, the flags and the environment.
CASES = {
    "files of huge pages": ("mu", 4, 400, HUGE_PAGES, [], {}),
    "a window of over half the node": ("W", 130, 250, ":", ["--checkpoint-spill", "/disk"], {}),
    "one copy after mlockall": ("P", 24, 600, ":", ["--checkpoint-memory", "40M", "--checkpoint-spill", "none"], {"LOCKS_ALL": "1"}),
}


@pytest.mark.parametrize("kinds, mebibytes, limit, preparation, flags, variables", CASES.values(), ids=CASES)
def test_it_comes_back_and_nothing_is_killed(job, new_guests, kinds, mebibytes, limit, preparation, flags, variables):
    def peak():
        return int(guests.run(0, f"grep VmHWM /proc/{job.events('start')[0]['pid']}/status").split()[1]) >> 10

    guests = new_guests(1)
    guests.run(0, f"mkdir /tmp/pages; {preparation}; cd /sys/fs/cgroup; echo +memory >cgroup.subtree_control; mkdir job; "
                  f"echo {limit}M >job/memory.max")
    (job.folder / "gates").mkdir()
    job.plan(program("every_memory"), 2, mebibytes << 10, kinds, ranks=1, nodes=1,
             flags=["--protect", "--checkpoint-every", "1h", "--protect-ignore", "gates", "--protect-ignore", "/tmp/pages", *flags])
    job.start_node(0, prefix=[*guests.enter(0), "prlimit", "--memlock=unlimited", *IN_CGROUP], env={"PAGES": "/tmp/pages", **variables})
    job.wait_for_output("^at step=0")
    before = peak()
    guests.run(0, f"{tool('tocsin')} checkpoint --timeout {HANG_LIMIT}s")
    assert peak() < before + 48
    assert await_rollback(job, lambda: guests.run(0, f"kill -9 {job.events('start')[0]['pid']}"))["version"] == 1
    (job.folder / "gates/stop").touch()
    assert job.wait() == 0 and job.records("passed") and count(guests, "events", "oom") == 0
