"""The wrappers, in a copy of the build that has been moved somewhere else."""

import shutil
import subprocess

import pytest
from harness import BUILD, SANITIZED

SOURCE = r"""
#include <mpi.h>
#include <stdio.h>
int main(int count, char** arguments) {
  int size = 0;
  MPI_Init(&count, &arguments);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  printf("size %d\n", size);
  return MPI_Finalize();
}
"""


@pytest.fixture
def copy(tmp_path):
    folder = tmp_path / "another place"
    for part in ("bin", "lib", "include"):
        shutil.copytree(BUILD / part, folder / part, symlinks=True)
    yield folder
    shutil.rmtree(folder)


def output_of(*command, **options):
    return subprocess.run(command, check=True, text=True, capture_output=True, timeout=180, **options).stdout


@pytest.mark.parametrize("wrapper, source", [("mpicc", "hello.c"), ("mpicxx", "hello.cpp")])
def test_a_program_builds_and_runs_with_the_copy(job, copy, wrapper, source):
    (job.folder / source).write_text(SOURCE)
    output_of(copy / "bin" / wrapper, "-Werror", "-c", source, cwd=job.folder)
    output_of(copy / "bin" / wrapper, "hello.o", "-o", "hello", cwd=job.folder)
    assert f"{copy}/lib/libmpi.so.12" in output_of("ldd", job.folder / "hello")

    job.launch(copy / "bin" / "mpiexec", "-n", 2, "--local-nodes", 2, "hello")
    assert job.wait() == 0
    assert job.stdout == "size 2\n" * 2
    assert output_of(job.folder / "hello") == "size 1\n"


def test_another_mpi_in_a_folder_of_the_programs_is_passed_over(tmp_path):
    (tmp_path / "hello.c").write_text(SOURCE)
    (tmp_path / "mpi.h").write_text("#error the other MPI's header")
    for name in ("libmpi.so", "libmpi.so.12"):
        (tmp_path / name).write_text("the other MPI's library")
    theirs = [f"-I{tmp_path}", f"-L{tmp_path}", f"-Wl,-rpath,{tmp_path}"]
    output_of(BUILD / "bin" / "mpicc", *theirs, "hello.c", "-o", "hello", cwd=tmp_path)
    assert output_of(tmp_path / "hello") == "size 1\n"


@pytest.mark.parametrize("wrapper", ["mpicc", "mpicxx", "mpic++", "mpifort", "mpif90", "mpif77"])
def test_a_wrapper_shows_its_flags(copy, wrapper):
    path = copy / "bin" / wrapper
    assert f"-I{copy}/include" in output_of(path, "--showme:compile")
    assert f"-L{copy}/lib" in output_of(path, "--showme:link")
    assert output_of(path, "-show", "x.c").endswith("-lmpi\n")
    assert "-lmpi" not in output_of(path, "-show", "-c", "x.c")


def test_cmake_finds_the_build(tmp_path):
    (tmp_path / "CMakeLists.txt").write_text(
        "cmake_minimum_required(VERSION 3.25)\nproject(user C)\nfind_package(MPI 3 REQUIRED)\n")
    flags = ["-DCMAKE_C_FLAGS=-fsanitize=address,undefined"] if SANITIZED else []
    report = output_of("cmake", "-GNinja", "-Bout", f"-DMPI_HOME={BUILD}", *flags, cwd=tmp_path)
    assert f"Found MPI_C: {BUILD}/lib/libmpi.so" in report


def test_a_missing_compiler_is_named():
    result = subprocess.run([BUILD / "bin" / "mpifort", "model.f90"], text=True, capture_output=True,
                            env={"PATH": "/usr/bin", "TOCSIN_FC": "absent -O2"})
    assert result.returncode == 127
    assert "there is no absent" in result.stderr and "TOCSIN_FC" in result.stderr
