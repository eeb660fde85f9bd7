"""Switching to Tocsin is a change of PATH: build systems find an installed copy by themselves."""

import os
import subprocess

import pytest
from harness import BUILD, SANITIZED

pytestmark = pytest.mark.skipif(SANITIZED, reason="other build systems add no sanitizer")

# It compiles only against our header.
HELLO = """#include <mpi.h>
#include <stdio.h>
int main(void) { MPI_Init(0, 0); printf("tocsin=%d\\n", TOCSIN_MPI); return MPI_Finalize(); }
"""
HELLO_FORTRAN = """use mpi_f08
use tocsin_recovery
call MPI_Init(); print '(a, i0)', 'tocsin=', TOCSIN_REPAIR; call MPI_Finalize()
end
"""


@pytest.fixture(scope="module")
def prefix(tmp_path_factory):
    """Installed in one place and moved to another."""
    folder = tmp_path_factory.mktemp("installation")
    subprocess.run(["cmake", "--install", BUILD, "--prefix", folder / "first"], check=True)
    return (folder / "first").rename(folder / "moved")


@pytest.fixture
def build_and_run(prefix, tmp_path, job):
    def attempt(script, files, programs):
        for name, text in {"hello.c": HELLO, "hello.cpp": HELLO, "hello.f90": HELLO_FORTRAN, **files}.items():
            (tmp_path / name).write_text(text)
        environment = {**os.environ, "PATH": f"{prefix}/bin:{os.environ['PATH']}", "PREFIX": str(prefix)}
        subprocess.run(["sh", "-ec", script], cwd=tmp_path, env=environment, check=True)
        for name in programs:
            job.launch(prefix / "bin" / "mpiexec", "-n", 2, "--local-nodes", 2, tmp_path / name)
        job.wait()
        assert job.stdout == "tocsin=1\n" * 2 * len(programs)

    return attempt


def test_cmake_finds_us(build_and_run):
    build_and_run("cmake -G Ninja . && ninja", {"CMakeLists.txt": """
        cmake_minimum_required(VERSION 3.20)
        project(hello C CXX Fortran)
        find_package(MPI 3.1 REQUIRED)
        if(NOT (MPI_Fortran_HAVE_F77_HEADER AND MPI_Fortran_HAVE_F90_MODULE AND MPI_Fortran_HAVE_F08_MODULE))
          message(FATAL_ERROR "a Fortran interface was not found")
        endif()
        set(languages C CXX Fortran)
        set(endings c cpp f90)
        foreach(language ending IN ZIP_LISTS languages endings)
          add_executable(${ending} hello.${ending})
          target_link_libraries(${ending} MPI::MPI_${language})
        endforeach()
        """}, ["c", "cpp", "f90"])


def test_meson_finds_us(build_and_run):
    # By default Meson first asks pkg-config for Open MPI, which no PATH can hide.
    build_and_run("meson setup out && ninja -C out", {"meson.build": """
        project('hello', 'c', 'cpp', 'fortran')
        foreach language, ending : {'c': 'c', 'cpp': 'cpp', 'fortran': 'f90'}
          mpi = dependency('mpi', language: language, method: 'config-tool')
          executable(ending, 'hello.' + ending, dependencies: mpi)
        endforeach
        """}, ["out/c", "out/cpp", "out/f90"])


def test_autoconf_finds_us(build_and_run):
    build_and_run("autoconf && ./configure && . ./found && $MPICC hello.c -o c && $MPIFC hello.f90 -o f90", {
        "configure.ac": """AC_INIT([hello], [1])
            m4_include([/usr/share/aclocal/ax_mpi.m4])
            AC_PROG_CC
            AC_PROG_FC
            AX_MPI([], [AC_MSG_ERROR([no MPI for C])])
            AC_LANG([Fortran])
            AX_MPI([], [AC_MSG_ERROR([no MPI for Fortran])])
            AC_CONFIG_FILES([found])
            AC_OUTPUT
            """,
        "found.in": "MPICC='@MPICC@' MPIFC='@MPIFC@'\n"}, ["c", "f90"])


def test_pkg_config_finds_us(build_and_run):
    build_and_run("""export PKG_CONFIG_PATH=$PREFIX/lib/pkgconfig
        cc hello.c -o c $(pkg-config --cflags --libs mpi)
        gfortran hello.f90 -o f90 $(pkg-config --cflags --libs tocsin-fort)""", {}, ["c", "f90"])


def test_a_missing_call_fails_to_link_by_name(prefix, tmp_path):
    (tmp_path / "port.f90").write_text("call MPIX_Stream_create()\nend\n")
    result = subprocess.run([prefix / "bin" / "mpifort", "port.f90"], cwd=tmp_path, capture_output=True, text=True)
    assert "undefined reference to `mpix_stream_create_'" in result.stderr
