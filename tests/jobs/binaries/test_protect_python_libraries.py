"""Python's MPI libraries, as Debian and conda-forge install them, through a kill."""

import subprocess

import pytest
from harness.job import ROOT
from protecting import await_fresh_checkpoint, finish, kill_rank, needs_images

SCRIPT = ROOT / "tests/programs/third_party/python_libraries.py"
CONDA = ROOT / "build/conda"  # The same for every build.

pytestmark = needs_images


def run_through_a_kill(job, python, *libraries):
    job.start(python, "-B", SCRIPT, *libraries, ranks=3, nodes=2, flags=["--protect", "--checkpoint-every", "1s"])
    job.wait_for_output("^running", count=3)
    await_fresh_checkpoint(job)
    kill_rank(job, 1)
    finish(job, ranks=3)


def test_debians_mpi4py(job):
    if subprocess.run(["/usr/bin/python3", "-c", "import mpi4py, numpy"], capture_output=True).returncode != 0:
        pytest.skip("needs python3-mpi4py and python3-numpy")
    run_through_a_kill(job, "/usr/bin/python3", "mpi4py")


@pytest.mark.skipif(not (CONDA / "is-complete").exists(), reason="run scripts/conda-packages build/conda first")
def test_conda_forges_mpi4py_h5py_netcdf4_and_petsc(job):
    run_through_a_kill(job, CONDA / "packages/bin/python", "mpi4py", "h5py", "netcdf4", "petsc4py")
