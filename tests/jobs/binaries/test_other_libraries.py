"""A program whose search path leads to another MPI still runs as one job."""

import shutil
import subprocess
import sysconfig

import pytest
from harness import BUILD, SANITIZED, program

SYSTEM = f"/usr/lib/{sysconfig.get_config_var('MULTIARCH')}"
RPATH = f"-Wl,--disable-new-dtags,-rpath,{SYSTEM}"
MODULE_LOAD = ["sh", "-c", f'LD_LIBRARY_PATH={SYSTEM}:$LD_LIBRARY_PATH "$@"', "wrapper"]
IN_FORTRAN = """
include 'mpif.h'
call MPI_Init(ierror)
call MPI_Comm_size(MPI_COMM_WORLD, n, ierror)
print '(i0)', n
call MPI_Finalize(ierror)
end
"""
IN_C = """
#include <mpi.h>
#include <stdio.h>
int main(int size) { MPI_Init(0, 0), MPI_Comm_size(MPI_COMM_WORLD, &size), printf("%d\\n", size), MPI_Finalize(); }
"""
LOSES_VARIABLES = b"""#include <stdlib.h>
#include <unistd.h>
int main(int count, char** words) { unsetenv("LD_PRELOAD"), unsetenv("LD_LIBRARY_PATH"); return execv(words[1], words + 1); }"""
BY_NAME = """
import ctypes, sys
mpi, size = ctypes.CDLL(sys.argv[1]), ctypes.c_int()
mpi.MPI_Init(None, None), mpi.MPI_Comm_size(0x44000000, ctypes.byref(size)), mpi.MPI_Finalize()
print(size.value)
"""

pytestmark = pytest.mark.skipif(SANITIZED or not shutil.which("mpicc.openmpi") or not shutil.which("mpicc.mpich"),
                                reason="needs MPICH and Open MPI, and no sanitizer")


@pytest.mark.parametrize("compiler, way", [
    ("mpicc.mpich", "rpath"), ("mpifort.mpich", "rpath"), ("mpicc.openmpi", "rpath"), ("mpifort.openmpi", "rpath"),
    ("mpifort.mpich", "module"), ("mpifort.openmpi", "module")])
def test_it_is_linked(run, tmp_path, compiler, way):
    flags, wrapper = ([RPATH], []) if way == "rpath" else ([], MODULE_LOAD)
    source, text = ("program.c", IN_C) if compiler.startswith("mpicc") else ("program.f90", IN_FORTRAN)
    (tmp_path / source).write_text(text)
    subprocess.run([compiler, source, *flags, "-o", "program"], cwd=tmp_path, check=True)
    job = run(*wrapper, tmp_path / "program", ranks=4, nodes=2)
    assert (job.status, job.stdout) == (0, "4\n" * 4)
    job = run(*wrapper, "sh", "-c", f"exec {tmp_path}/program", ranks=4, flags=["--protect"])
    assert (job.status, job.stdout) == (0, "4\n" * 4)


def test_it_is_opened_later(run):
    job = run(*MODULE_LOAD, "/usr/bin/python3", "-c", BY_NAME, "libmpich.so.12", ranks=2)
    assert (job.status, job.stdout) == (0, "2\n2\n")


def test_one_that_is_opened_by_its_path_fails_the_job(run):
    job = run("/usr/bin/python3", "-c", BY_NAME, f"{SYSTEM}/libmpich.so.12", ranks=2)
    assert job.status == 127 and "has run alone, on another MPI" in job.stderr


def test_a_program_with_address_sanitizer_still_starts(run, tmp_path):
    subprocess.run(["cc", "-fsanitize=address", "-x", "c", "-", "-o", tmp_path / "checked"], input=b"int main() {}", check=True)
    assert run(tmp_path / "checked").status == 0


@pytest.mark.parametrize("wrapper", [
    ["env", "-u", "LD_PRELOAD", "-u", "LD_LIBRARY_PATH"],
    ["env", "-i"],
    ["bash", "-c", 'unset LD_LIBRARY_PATH; LD_PRELOAD=libm.so.6 "$0"; true'],
    ["/usr/bin/python3", "-c", "import subprocess, sys; subprocess.run(sys.argv[1], env={})"],
    ["/usr/bin/python3", "-c", "import os, sys; os.environ.clear(); os.system(sys.argv[1])"],
    ["perl", "-e", '$0 = "a title for ps"; %ENV = (); exec @ARGV'],
    ["/usr/bin/python3", "-c", "import ctypes, sys; path = sys.argv[1].encode(); "
                               "ctypes.CDLL(None).execle(path, path, None, (ctypes.c_char_p * 1)())"],
    ["/usr/bin/python3", "-c", "import os, sys; os.execve(os.open(sys.argv[1], os.O_RDONLY), sys.argv[1:], {})"],
], ids=["unset", "cleared", "replaced", "subprocess", "system", "retitled", "execle", "fexecve"])
def test_a_wrapper_may_clear_the_environment(run, tmp_path, wrapper):
    subprocess.run(["mpicc.mpich", "-x", "c", "-", "-o", tmp_path / "program"], input=IN_C.encode(), check=True)
    job = run(*wrapper, tmp_path / "program", ranks=2)
    assert (job.status, job.stdout) == (0, "2\n2\n")


@pytest.mark.parametrize("before", [[], ["bash", "-c", '"$@"', "wrapper"], ["env", "-i", "PATH=/usr/bin"]], ids=["first", "after a shell", "after env"])
@pytest.mark.parametrize("compiler", ["mpicc.mpich", "mpicc.openmpi"])
def test_no_rank_runs_alone_behind_a_wrapper_that_loses_the_linkers_variables(run, tmp_path, compiler, before):
    """As one does that is setuid."""
    subprocess.run(["cc", "-static", "-x", "c", "-", "-o", tmp_path / "wrapper"], input=LOSES_VARIABLES, check=True)
    subprocess.run([compiler, "-x", "c", "-", "-o", tmp_path / "program"], input=IN_C.encode(), check=True)
    for ranks in (2, 1):
        job = run(*before, tmp_path / "wrapper", tmp_path / "program", ranks=ranks)
        assert job.status != 0 and job.stdout == "" and "before MPI_Init" in job.stderr


def test_a_rank_behind_such_a_wrapper_may_still_run_a_tool_on_another_mpi(run, tmp_path):
    subprocess.run(["cc", "-static", "-x", "c", "-", "-o", tmp_path / "wrapper"], input=LOSES_VARIABLES, check=True)
    subprocess.run(["mpicc.mpich", "-x", "c", "-", "-o", tmp_path / "tool"], input=IN_C.encode(), check=True)
    job = run(tmp_path / "wrapper", program("file_steps"), f"0:{tmp_path}/tool", ranks=2)
    assert (job.status, job.stdout) == (0, "1\n")


def test_what_a_rank_runs_gets_the_environment_that_it_is_given(run):
    job = run("/usr/bin/python3", "-c", BY_NAME + "import subprocess; subprocess.run('/usr/bin/env', env={})",
              "libmpich.so.12", ranks=2)
    assert (job.status, job.stdout) == (0, "2\n2\n")


def install_with_blank(tmp_path):
    prefix = tmp_path / "my tools"
    (prefix / "bin").mkdir(parents=True)
    (prefix / "lib").mkdir()
    shutil.copy(BUILD / "bin/mpiexec", prefix / "bin")
    for library in (BUILD / "lib").glob("*.so*"):
        (prefix / "lib" / library.name).symlink_to(library)
    return prefix


def test_a_blank_there_adds_nothing_to_the_output_of_a_ranks_commands(tmp_path):
    script = BY_NAME + """
import os, subprocess
subprocess.run(["true"], env={**os.environ, "LD_LIBRARY_PATH": "/nowhere"})
os.system("LD_LIBRARY_PATH=/nowhere env; env -i env | wc -l >&2")"""
    job = subprocess.run([install_with_blank(tmp_path) / "bin/mpiexec", "-n", "1", "/usr/bin/python3", "-c", script, "libmpich.so.12"],
                         stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=120)
    assert (job.returncode, job.stderr) == (0, "0\n")


@pytest.mark.parametrize("wrapper, flags, is_one_job", [
    ([], [], True), (["env", "-i"], [], True), (["env", "LD_LIBRARY_PATH=/nowhere"], [], True), (MODULE_LOAD, [], True), ([], [RPATH], False),
], ids=["plain", "cleared", "replaced", "module", "rpath"])
def test_tocsins_own_path_may_have_a_blank(tmp_path, wrapper, flags, is_one_job):
    prefix = install_with_blank(tmp_path)
    subprocess.run(["mpicc.mpich", "-x", "c", "-", *flags, "-o", tmp_path / "program"], input=IN_C.encode(), check=True)
    job = subprocess.run([prefix / "bin/mpiexec", "-n", "2", *wrapper, tmp_path / "program"], stdin=subprocess.DEVNULL,
                         capture_output=True, text=True, timeout=120)
    if is_one_job:
        assert (job.returncode, job.stdout) == (0, "2\n2\n") and "preloaded" not in job.stderr
    else:
        assert job.returncode != 0 and "on another MPI" in job.stderr
