"""On the kernel's NFS, a host without an agent reads and moves a running job's files (promise 27)."""

import types

import pytest
from harness import program
from in_guests.test_protect_nfs_outsiders import FLAGS, save_at
from protecting import await_rollback, needs_images, pid_of

pytestmark = needs_images

WHOLE = "records 2\nmorning\nevening\n"


@pytest.mark.parametrize("version", [3, 4])
def test_a_login_node_may_use_finished_files(job, new_guests, version):
    """The job runs on g1, and g2 is the login node. Since guests take long to boot, one job meets all that g2 does."""
    guests = new_guests(3).start_nfs()
    folder = f"/nfs{version}/run"
    guests.run(1, f"mkdir -p {folder}/out {folder}/archive")
    client = types.SimpleNamespace(addresses=guests.addresses[1:2], enter=lambda node: guests.enter(1))
    job.start_nodes(program("writes_days"), "written", "flock", job.folder, ranks=2, nodes=1, network=client, flags=[*FLAGS, "--wdir", folder])
    save_at(job, guests, "a")

    def on_login_node(script):
        return guests.run(2, f"cd {folder}; {script}")

    def roll_back(count):
        await_rollback(job, lambda: guests.run(1, f"kill -9 {pid_of(job, 1)}"))
        job.wait_for_output("^at b", count)

    job.wait_for_output("^at b")
    holds = f"touch {job.folder}/held; until [ -e {job.folder}/enough ]; do sleep 0.1; done"
    on_login_node(f"(exec 3<out/day0 4<out/day1; flock -s 3; flock -s 4; {holds}; cat <&3 >seen; cat <&4 >>seen; touch {job.folder}/read) &>/dev/null &")
    job.wait_until((job.folder / "held").exists, "the reader's locks")
    # It moves the files as soon as they are closed, while the tracer still waits for more writes.
    on_login_node(f"(until [ $(grep -c '^at b' {job.launchers[0].output}) = 2 ]; do sleep 0.05; done; mv out/day? archive; touch {job.folder}/moved) &>/dev/null &")
    roll_back(2)
    job.wait_until((job.folder / "moved").exists, "the move")
    roll_back(3)
    on_login_node(f"touch {job.folder}/enough; until [ -e {job.folder}/read ]; do sleep 0.1; done")
    (job.folder / "b").touch()
    assert job.wait() == 0 and "kept" not in job.stderr
    assert guests.run(0, "cd /disk/export/run; cat seen archive/* out/day?; find . -name '.?*'") == WHOLE * 7
