"""An ordinary user's Python program keeps scratch files in $TMPDIR, while every host is replaced in turn."""

import subprocess

import pytest
from protecting import kill_nodes, needs_images
from storing import checkpoint
from test_protect_own_disks import lasting_disks
from test_protect_resuming import ON_DEMAND, needs_root
from test_protect_returning_hosts import bring_back, drain, shell

pytestmark = [needs_images, needs_root]

HOSTS = 3
STEPS = 2 * HOSTS + 1
PROGRAM = f"""
import os, pathlib, tempfile, time
from mpi4py import MPI

world = MPI.COMM_WORLD
parts = pathlib.Path(tempfile.gettempdir(), "parts")
parts.mkdir()
with tempfile.TemporaryDirectory() as folder, open(f"{{folder}}/log", "w+", buffering=1) as log, tempfile.TemporaryFile() as nameless:
    for step in range({STEPS}):
        (parts / f"{{world.rank}}.{{step}}").write_text(str(10 * world.rank + step))
        (parts / f"{{world.rank}}.{{step - 2}}").unlink(missing_ok=True)
        print(sum(int(part.read_text()) for part in parts.iterdir()), file=log)
        os.write(nameless.fileno(), b"x")
        world.Barrier()
        print("at", step, flush=True)
        while not os.path.exists(f"gate.{{step}}"):
            time.sleep(0.01)
    log.seek(0)
    pathlib.Path(f"result.{{world.rank}}").write_text(log.read() + os.pread(nameless.fileno(), 100, 0).decode())
"""


def test_every_host_is_replaced_and_the_files_are_right(job):
    if subprocess.run(["/usr/bin/python3", "-c", "import mpi4py"], capture_output=True).returncode != 0:
        pytest.skip("needs python3-mpi4py")
    (job.folder / "program.py").write_text(PROGRAM)
    job.plan("/usr/bin/python3", "-B", "program.py", ranks=HOSTS, nodes=HOSTS, flags=ON_DEMAND)

    def take_step(step):
        (job.folder / f"gate.{step - 1}").touch()
        job.wait_for_output(f"^at {step}")

    with lasting_disks(job.folder, 2 * HOSTS) as disks:
        disks = [[*disk, "env", f"TMPDIR={job.folder}/own"] for disk in disks]
        for host in range(HOSTS):
            job.start_node(host, [], disks[host])
        take_step(0)
        for host in range(HOSTS):
            checkpoint(job)
            drain(job, host) if host == 1 else kill_nodes(job, host)
            take_step(2 * host + 1)
            job.wait_for_exit(job.launchers[host])
            bring_back(job, host, disks[HOSTS + host])
            take_step(2 * host + 2)
        (job.folder / f"gate.{STEPS - 1}").touch()
        assert [job.wait_for_exit(launcher) for launcher in job.launchers[HOSTS:]] == [0] * HOSTS
        left = sorted(shell(disk, "cd own; find * -type f | sort").split() for disk in disks[HOSTS:])
        assert left == [[f"parts/{rank}.{step}" for step in (STEPS - 2, STEPS - 1)] for rank in range(HOSTS)]
    for rank in range(HOSTS):
        sums = [10 * rank, *(20 * rank + 2 * step - 1 for step in range(1, STEPS))]
        assert (job.folder / f"result.{rank}").read_text().split() == [*map(str, sums), "x" * STEPS]
