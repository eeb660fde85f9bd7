"""One binary does the same random things on Debian's MPICH and on us, and must see the same.

For a longer search: TOCSIN_SEEDS=100 pytest tests/jobs/mpi/test_differential.py
"""

import os
import shutil
import sysconfig
from pathlib import Path

import pytest
from harness import SANITIZED, program

MPICH = Path("/usr/lib", sysconfig.get_config_var("MULTIARCH"), "libmpich.so.12")
ROUNDS = 12


def run_on_mpich(job, *arguments, ranks):
    (job.folder / "libmpi.so.12").symlink_to(MPICH)
    environment = {"LD_LIBRARY_PATH": str(job.folder)}
    if SANITIZED:
        environment["ASAN_OPTIONS"] = "detect_leaks=0"
    job.launch("mpiexec.mpich", "-n", ranks, program("differential"), *arguments, env=environment)
    assert job.wait() == 0


@pytest.mark.skipif(not shutil.which("mpiexec.mpich"), reason="MPICH is not installed")
@pytest.mark.parametrize("seed", range(int(os.environ.get("TOCSIN_SEEDS", 3))))
def test_we_see_what_mpich_sees(new_job, run, seed):
    ranks, nodes = 3 + seed % 5, 1 + seed % 3
    theirs = new_job()
    run_on_mpich(theirs, "seen", seed, ROUNDS, ranks=ranks)
    ours = run(program("differential"), "seen", seed, ROUNDS, ranks=ranks, nodes=nodes)
    assert ours.status == 0

    for rank in range(ranks):
        seen, expected = ((job.folder / f"seen.{rank}").read_text() for job in (ours, theirs))
        assert f"round {ROUNDS - 1}\n" in expected
        for line, expected_line in zip(seen.splitlines(), expected.splitlines(), strict=True):
            assert line == expected_line, f"at rank {rank}"
