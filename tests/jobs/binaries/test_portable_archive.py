"""The portable archive. scripts/test-old-kernel also runs the tests of faults on it."""

import subprocess
import sys

import pytest
from harness import BUILD, HANG_LIMIT, SANITIZED
from harness.job import ROOT

TOOLS = ROOT / "packaging" / "portable"
sys.path.append(str(TOOLS))
import floor  # noqa: E402

pytestmark = pytest.mark.skipif(SANITIZED, reason="only the optimised build is packaged")

# The library throws and catches an exception of its own in the bad call. The program's exception then
# unwinds through the library's frames, from an error handler.
SOURCE = r"""
#include <mpi.h>
#include <iostream>
#include <stdexcept>
void throw_ours(MPI_Comm*, int*, ...) { throw std::runtime_error("ours"); }
int main() {
  MPI_Init(nullptr, nullptr);
  MPI_Errhandler handler;
  MPI_Comm_create_errhandler(throw_ours, &handler);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, handler);
  try {
    MPI_Send(nullptr, 0, MPI_INT, 99, 0, MPI_COMM_WORLD);
  } catch (const std::runtime_error& error) {
    std::cout << error.what() << " " << std::uncaught_exceptions() << std::endl;
  }
  return MPI_Finalize();
}
"""


def test_the_archive_keeps_to_the_floor_and_serves_a_program_with_any_cxx_runtime(new_job, tmp_path):
    subprocess.run([sys.executable, "-B", TOOLS / "make_archive.py", "cmake", BUILD,
                    BUILD / "packaging/portable/relinked", tmp_path / "made/tocsin"], check=True)
    subprocess.run(["tar", "-xf", "made/tocsin.tar.gz"], cwd=tmp_path, check=True)
    prefix = tmp_path / "tocsin"
    assert list(floor.violations(prefix)) == []

    (tmp_path / "throws.cpp").write_text(SOURCE)
    for runtime in ([], ["-static-libstdc++", "-rdynamic"]):
        subprocess.run([prefix / "bin/mpicxx", "throws.cpp", *runtime], cwd=tmp_path, check=True)
        job = new_job()
        job.launch(prefix / "bin/mpiexec", "-n", 2, "--local-nodes", 2, tmp_path / "a.out")
        assert (job.wait(), job.stdout) == (0, "ours 0\n" * 2)


def test_the_check_finds_what_is_above_the_floor(tmp_path):
    source = "#include <unistd.h>\n#include <string>\nstd::string name() { return std::to_string(gettid()); }"
    subprocess.run(["c++", "-xc++", "-shared", "-fPIC", "-", "-o", tmp_path / "new.so"], input=source,
                   text=True, check=True, timeout=HANG_LIMIT)
    assert {"new.so needs gettid@GLIBC_2.30", "new.so needs libstdc++.so.6",
            "new.so exports _Z4nameB5cxx11v"} <= set(floor.violations(tmp_path))
