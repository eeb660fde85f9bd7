"""The wrappers with compilers other than those that built Tocsin."""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import HANG_LIMIT, SANITIZED, tool
from harness.job import ROOT

# Each program, and how many of its five ranks live to say that they passed.
PROGRAMS = {"include_file.f": 5, "module.f90": 5, "module_f08.f90": 4, "recovery_module.f90": 5}


@pytest.mark.skipif(SANITIZED, reason="a sanitizer's runtime belongs to one compiler")
@pytest.mark.parametrize("compiler", ["gfortran-11", "flang-new-19"])
def test_every_fortran_interface_works_with_another_compiler(run, tmp_path, compiler):
    cache = tmp_path / "cache"

    def compile_program(name):
        subprocess.run([tool("mpifort"), ROOT / "tests/fortran" / name, "-o", f"{name}.out"], cwd=tmp_path,
                       env={**os.environ, "TOCSIN_FC": compiler, "XDG_CACHE_HOME": cache}, check=True)

    # All at once, as under make -j, so that they race to fill the cache.
    with ThreadPoolExecutor(len(PROGRAMS)) as pool:
        list(pool.map(compile_program, PROGRAMS))
    assert len(list((cache / "tocsin").iterdir())) == 1

    cache.rename(tmp_path / "no longer needed")
    for name, survivors in PROGRAMS.items():
        job = run(tmp_path / f"{name}.out", ranks=5, nodes=2)
        assert (job.status, job.stdout) == (0, "passed\n" * survivors), name


@pytest.mark.parametrize("wrapper, language", [("mpicc", "CC"), ("mpicxx", "CXX"), ("mpifort", "FC")])
def test_our_variable_outranks_mpichs_and_that_open_mpis(wrapper, language):
    environment = {"PATH": os.environ["PATH"]}
    for family in ("OMPI", "MPICH", "TOCSIN"):
        environment[f"{family}_{language}"] = f"compiler-of-{family}"
        chosen = subprocess.check_output([tool(wrapper), "--showme:command"], env=environment, text=True,
                                         timeout=HANG_LIMIT)
        assert chosen == f"compiler-of-{family}\n"
