"""Programs that are linked with another MPI's C++ or mpi_f08 library, and bind all symbols at once."""

import shutil
import subprocess

import pytest
from harness import SANITIZED

USES_CXX = """
#include <mpi.h>
#include <cstdio>
int main() { MPI::Init(); std::printf("%d\\n", MPI::COMM_WORLD.Get_size()); MPI::Finalize(); }
"""
USES_F08 = """
use mpi_f08
integer :: total = 1
type(MPI_Comm) :: comm
call MPI_Init()
call MPI_Comm_dup(MPI_COMM_WORLD, comm)
if (comm /= MPI_COMM_NULL) call MPI_Allreduce(MPI_IN_PLACE, total, 1, MPI_INTEGER, MPI_SUM, comm)
print '(i0)', total
call MPI_Finalize()
end
"""


@pytest.mark.parametrize("compiler, name, source", [("mpicxx.mpich", "model.cpp", USES_CXX), ("mpifort.openmpi", "model.f90", USES_F08)],
                         ids=["MPICH's C++", "Open MPI's mpi_f08"])
def test_a_program_with_another_mpis_binding_runs(run, tmp_path, compiler, name, source):
    if SANITIZED or not shutil.which(compiler):
        pytest.skip(f"needs {compiler}, and no sanitizer")
    (tmp_path / name).write_text(source)
    subprocess.run([compiler, "-Wl,--no-as-needed", name, "-o", "model"], cwd=tmp_path, check=True)
    job = run(tmp_path / "model", ranks=2, flags=["-x", "LD_BIND_NOW=1"])
    assert (job.status, job.stdout) == (0, "2\n2\n")
