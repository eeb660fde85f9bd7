"""Programs that Debian built against MPICH, as they are. With --full, every ScaLAPACK tester."""

import re
import shutil
import subprocess
import sysconfig
from pathlib import Path

import pytest
from harness import SANITIZED

SCALAPACK = Path("/usr/lib", sysconfig.get_config_var("MULTIARCH"), "scalapack/mpich-tests")
QUICK_TESTERS = ["xdlu", "xdllt", "xdqr", "xzinv"]
TESTERS = sorted({*QUICK_TESTERS, *(path.name for path in SCALAPACK.glob("x[sdcz]*"))})
# With OpenBLAS a tester's ranks may round differently, take different branches and hang, under any MPI.
REFERENCE_LIBRARIES = f"{SCALAPACK.parents[1]}/blas:{SCALAPACK.parents[1]}/lapack"
OPENCOARRAYS = next(SCALAPACK.parents[1].glob("open-coarrays/mpich/bin/OpenCoarrays-*-tests"), None)
# BLACS adds up a row of three in the order of arrival. For clustered eigenvalues (type 10), a few orders give vectors that are
# not orthogonal enough, under any MPI. Their residual must still be below 10, where the tester allows 50, and their
# orthogonality below 10,000, which is under 1e-10 in absolute terms.
UNLUCKY_ORDER = r"(?m)^ +27 +[12] +(?:3 +1|1 +3) +10 +N +\S+ +\S+ +\d\.\d+(?:E-\d+)? +(?:\d+\.\d*|0\.\d+E\+0[1-4]) +FAILED"

pytestmark = pytest.mark.skipif(SANITIZED, reason="the sanitizer's runtime is not in these programs")
needs_scalapack = pytest.mark.skipif(not SCALAPACK.exists(), reason="scalapack-mpi-test is missing")


def pytest_generate_tests(metafunc):
    if "tester" in metafunc.fixturenames:
        metafunc.parametrize("tester", TESTERS if metafunc.config.getoption("--full") else QUICK_TESTERS)


def run_tester(job, tester):
    for data in tester.parent.glob("*.dat"):
        shutil.copy(data, job.folder)
    job.start(tester, ranks=4, nodes=2, env={"LD_LIBRARY_PATH": REFERENCE_LIBRARIES})
    return job.wait()


@pytest.mark.skipif(not shutil.which("NPmpich2"), reason="netpipe-mpich2 is missing")
@pytest.mark.parametrize("nodes", [1, 2])
@pytest.mark.parametrize("mode", [[], ["-a"], ["-S"]], ids=["plain", "preposted", "synchronous"])
def test_netpipe_finds_every_byte_intact(run, nodes, mode):
    job = run("NPmpich2", "-i", "-n", 5, "-u", 2 << 20, *mode, ranks=2, nodes=nodes)
    assert job.status == 0
    verdicts = re.findall(r"Integrity check (\w+)", job.stdout + job.stderr)
    assert len(verdicts) > 30 and set(verdicts) == {"passed"}


@needs_scalapack
@pytest.mark.usefixtures("full")
def test_a_scalapack_tester_finds_no_failure(job, tester):
    assert run_tester(job, SCALAPACK / tester) == 0
    assert re.search("passed", job.stdout, re.IGNORECASE)
    output, unlucky = re.subn(UNLUCKY_ORDER, "", job.stdout)
    assert not re.search(r"\bFAILED\b", output)
    assert sum(map(int, re.findall(r"(\d+) tests completed and failed", output))) <= unlucky


@needs_scalapack
def test_the_blacs_tester_finds_no_failure(job):
    # Its last test is of BLACS_ABORT.
    assert run_tester(job, SCALAPACK / "BLACS" / "xFbtest") == 255
    assert "called MPI_Abort with code -1" in job.stderr
    failures = re.findall(r"SKIPPED, +(\d+) FAILED", job.stdout)
    assert len(failures) >= 20 and set(failures) == {"0"}


def test_parallel_hdf5_writes_what_a_serial_reader_expects(job):
    flags = subprocess.run(["pkg-config", "--cflags", "--libs", "hdf5-mpich"], stdout=subprocess.PIPE, text=True, check=False)
    if flags.returncode != 0:
        pytest.skip("libhdf5-mpich-dev is missing")
    source = Path(__file__).parents[2] / "programs/third_party/parallel_hdf5.c"
    subprocess.run(["mpicc.mpich", source, *flags.stdout.split(), "-o", "writer"], cwd=job.folder, check=True)
    job.start("./writer", ranks=6, nodes=3)
    assert job.wait() == 0
    dump = subprocess.run(["ncdump", job.folder / "depth.h5"], stdout=subprocess.PIPE, text=True, check=True).stdout
    assert [int(number) for number in re.findall(r"\d+", dump.split("depth =")[-1])] == list(range(64 * 16 * 6))


@pytest.mark.skipif(not OPENCOARRAYS, reason="libcoarrays-mpich-dev is missing")
@pytest.mark.parametrize("nodes", [1, 2])
@pytest.mark.parametrize("name", ["atomics", "strided_get"])
def test_an_opencoarrays_test_passes(run, name, nodes):
    job = run(OPENCOARRAYS / name, ranks=4, nodes=nodes)
    assert job.status == 0 and "test passed" in job.stdout.lower()
