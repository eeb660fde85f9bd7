"""A program that has another MPI linked in statically fails, rather than run as jobs of one rank."""

import shutil
import subprocess

import pytest
from harness import SANITIZED
from test_other_libraries import BY_NAME, IN_C

pytestmark = pytest.mark.skipif(SANITIZED or not shutil.which("mpicc.mpich"), reason="needs MPICH, and no sanitizer")


@pytest.fixture(scope="module")
def embedding(tmp_path_factory):
    path = tmp_path_factory.mktemp("embedding") / "program"
    headers = subprocess.check_output(["pkg-config", "--cflags", "mpich"], text=True).split()
    subprocess.run(["cc", "-s", "-x", "c", "-", "-o", path, *headers, "-l:libmpich.a", "-lhwloc", "-lucp", "-lucs", "-lm"],
                   input=IN_C.encode(), check=True)
    return path


@pytest.mark.parametrize("wrapper", [
    [], ["env", "-i"], ["/usr/bin/python3", "-c", "import subprocess, sys; sys.exit(subprocess.call(sys.argv[1]))"],
], ids=["alone", "cleared", "descriptors closed"])
def test_it_fails_a_job_of_several_ranks(run, embedding, wrapper):
    job = run(*wrapper, embedding, ranks=2)
    assert job.status == 127 and "another MPI that is linked into" in job.stderr


def test_it_fails_a_job_of_one_rank_too(run, embedding):
    job = run(embedding, ranks=1)
    assert (job.status, job.stdout) == (127, "") and "another MPI that is linked into" in job.stderr


def test_a_wrapper_may_ask_that_it_run_alone(run, embedding):
    job = run("env", "-u", "TOCSIN_CHANNEL", embedding, ranks=2)
    assert (job.status, job.stdout) == (0, "1\n1\n")


def test_a_rank_may_run_it_as_a_tool_with_the_environment_that_it_began_with(run, embedding):
    script = f"import os, subprocess{BY_NAME}subprocess.run(sys.argv[2], env=dict(os.environ), check=True)"
    job = run("/usr/bin/python3", "-u", "-c", script, "libmpich.so.12", embedding, ranks=2)
    assert (job.status, sorted(job.stdout.split())) == (0, ["1", "1", "2", "2"])


def test_another_program_may_ask_what_launched_it(run, tmp_path):
    subprocess.run(["cc", "-x", "c", "-", "-o", tmp_path / "asks"], check=True,
                   input=b'#include <stdlib.h>\nint main() { return getenv("PMI_FD") || getenv("OMPI_MCA_op") || !getenv("TOCSIN_SIZE"); }')
    assert run(tmp_path / "asks", ranks=2).status == 0


def test_so_may_one_that_is_built_with_addresssanitizer(run, tmp_path):
    subprocess.run(["cc", "-fsanitize=address", "-x", "c", "-", "-o", tmp_path / "asks"], check=True,
                   input=b'#include <stdlib.h>\nint main() { return getenv("PMI_FD") != NULL; }')
    assert run("env", "ASAN_OPTIONS=detect_leaks=0", tmp_path / "asks", ranks=2).status == 0


def test_a_library_may_read_a_variable_as_it_is_relocated(run, tmp_path):
    library = b"""#include <stdlib.h>
        static int zero(void) { return 0; }
        static void* choose(void) { return getenv("UNSET") ? NULL : zero; }
        static int chosen(void) __attribute__((ifunc("choose")));
        int status(void) { return chosen(); }"""
    subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", tmp_path / "chooses.so"], input=library, check=True)
    subprocess.run(["cc", "-x", "c", "-", "-x", "none", tmp_path / "chooses.so", "-o", tmp_path / "program"],
                   input=b"int status(void); int main() { return status(); }", check=True)
    assert run(tmp_path / "program").status == 0
