"""`mpiexec --protect` on programs as users bring them: in Fortran or Python, wrapped, or built for MPICH."""

import re
import shutil
import subprocess
import sys

import pytest
from harness import BUILD, tool
from harness.job import ROOT
from harness.processes import text_of
from protecting import PROTECT, await_checkpoint, kill_after_checkpoints, kill_nodes, needs_images

pytestmark = needs_images

WRAPPER = """#!/bin/sh
if [ "$TOCSIN_RANK" = 0 ]; then
  : > records
  echo begin > log
  "$@" >> log
  echo end >> log
else
  exec "$@"
fi
"""

SCRIPT = """
import ctypes, os, sys, threading, time
mpi = ctypes.CDLL(sys.argv[1])
WORLD, INT = 0x44000000, 0x4c000405
mpi.MPI_Init(None, None)
rank, stop = ctypes.c_int(), ctypes.c_int()
mpi.MPI_Comm_rank(WORLD, ctypes.byref(rank))
threading.Thread(target=time.sleep, args=[3600], daemon=True).start()
step = 0
while not stop.value:
    step += 1
    with open(f"steps.{rank.value}", "a") as steps:
        print(step, file=steps)
    time.sleep(0.002)
    stop.value = os.path.exists("stop")
    mpi.MPI_Bcast(ctypes.byref(stop), 1, INT, 0, WORLD)
mpi.MPI_Finalize()
"""


def compile_model(compiler, folder):
    subprocess.run([compiler, ROOT / "tests/fortran/ordinary.f90", "-o", "model"], cwd=folder, check=True)
    return folder / "model"


def run_through_faults(job, *command):
    job.start(*command, ranks=3, nodes=4, flags=[*PROTECT, "--spare-nodes", 1])
    kill_after_checkpoints(job, [0, 2])
    await_checkpoint(job)
    kill_nodes(job, 0)
    await_checkpoint(job)
    job.wait_until(lambda: text_of(job.folder / "records") or text_of(job.folder / "steps.0"), "a step")
    (job.folder / "stop").touch()
    assert job.wait() == 0


def check_model(job):
    steps = [str(step + 1) for step in range(int((job.folder / "latest").read_text()))]
    assert (job.folder / "records").read_text().split() == steps
    return steps


@pytest.mark.parametrize("compiler", [tool("mpifort"), "mpifort.mpich"], ids=["ours", "mpich"])
def test_a_fortran_model_leaves_the_files_of_a_run_without_faults(job, tmp_path, compiler):
    if not shutil.which(compiler):
        pytest.skip("needs MPICH")
    run_through_faults(job, compile_model(compiler, tmp_path))
    check_model(job)
    assert len(re.findall("^mpiexec: rollback to checkpoint", job.stdout, re.MULTILINE)) >= 2


def test_what_a_wrapper_truncates_is_truncated_once(job, tmp_path):
    (tmp_path / "wrapper").write_text(WRAPPER)
    (tmp_path / "wrapper").chmod(0o755)
    run_through_faults(job, tmp_path / "wrapper", compile_model(tool("mpifort"), tmp_path))
    assert (job.folder / "log").read_text().split() == ["begin", *check_model(job), "end"]


def test_python_goes_on_where_it_was(job):
    run_through_faults(job, sys.executable, "-B", "-c", SCRIPT, BUILD / "lib/libmpi.so.12")
    (steps,) = {(job.folder / f"steps.{rank}").read_text() for rank in range(3)}
    assert steps.split() == [str(step + 1) for step in range(len(steps.split()))]
