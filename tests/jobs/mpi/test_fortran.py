"""The three Fortran interfaces, and the page that lists the supported calls."""

import re
import shutil
import subprocess

import pytest
from harness import BUILD, SANITIZED, tool
from harness.job import ROOT

SOURCES = ROOT / "tests" / "fortran"


def compiled(compiler, name, folder, *flags):
    subprocess.run([compiler, *flags, SOURCES / name, "-o", "program"], cwd=folder, check=True)
    return folder / "program"


def hiding_flag(folder):
    """-fwhole-program, in a form that mpifort passes on."""
    (folder / "flags").write_text("-fwhole-program")
    return "@flags"


@pytest.mark.parametrize("name, survivors", [("include_file.f", 5), ("module.f90", 5), ("module_f08.f90", 4)])
def test_an_interface_works_across_nodes(run, tmp_path, name, survivors):
    job = run(compiled(tool("mpifort"), name, tmp_path), ranks=5, nodes=2)
    assert (job.status, job.stdout) == (0, "passed\n" * survivors)


def test_the_clock_is_right_when_default_reals_are_widened(run, tmp_path):
    subprocess.run([tool("mpifort"), "-fdefault-real-8", SOURCES / "clock.f90", "-o", "clock"], cwd=tmp_path, check=True)
    assert run(tmp_path / "clock").stdout == "passed\n"


def test_the_recovery_module_passes_strings_both_ways(run, tmp_path):
    job = run(compiled(tool("mpifort"), "recovery_module.f90", tmp_path))
    assert (job.status, job.stdout) == (0, "passed\n")
    assert (job.folder / "a folder").is_dir()


def test_attributes_pass_between_fortran_and_c(run, tmp_path):
    job = run(compiled(tool("mpifort"), "attributes_in_c.f90", tmp_path))
    assert (job.status, job.stdout) == (0, "passed\n")


@pytest.mark.skipif(SANITIZED or not shutil.which("mpifort.mpich"), reason="needs MPICH, and no sanitizer")
@pytest.mark.parametrize("name", ["include_file.f", "array_sections.f90"])
def test_a_fortran_binary_of_mpichs_runs_as_it_is(run, tmp_path, name):
    job = run(compiled("mpifort.mpich", name, tmp_path), ranks=4, nodes=2)
    assert (job.status, job.stdout) == (0, "passed\n" * 4)


@pytest.mark.skipif(SANITIZED or not shutil.which("mpifort.mpich"), reason="needs MPICH, and no sanitizer")
def test_mpichs_f08_may_leave_an_ignored_buffer_unallocated(run, tmp_path):
    job = run(compiled("mpifort.mpich", "odd_sections.f90", tmp_path, "-O0"), ranks=2)
    assert (job.status, job.stdout) == (0, " 0 0 1 1\n")


@pytest.mark.skipif(SANITIZED or not shutil.which("mpifort.mpich"), reason="needs MPICH, and no sanitizer")
def test_a_blocking_call_leaves_the_rest_of_its_section_alone(run, tmp_path):
    job = run(compiled("mpifort.mpich", "shared_section.f90", tmp_path))
    assert (job.status, job.stdout) == (0, " 1 2 3 4\n")


@pytest.mark.skipif(SANITIZED or not shutil.which("mpifort.mpich"), reason="needs MPICH, and no sanitizer")
@pytest.mark.parametrize("compiler", ["gfortran", "gfortran-11"])
def test_a_pointer_to_a_component_leaves_the_other_components_alone(run, tmp_path, compiler):
    if not shutil.which(compiler):
        pytest.skip(f"needs {compiler}")
    job = run(compiled("mpifort.mpich", "component_pointer.f90", tmp_path, f"-fc={compiler}"), ranks=2)
    assert job.stdout == "2 4 6 8 -1 -2 -3 -4\n" * 6


@pytest.mark.skipif(SANITIZED or not shutil.which("mpifort.mpich") or not shutil.which("gfortran-12"), reason="needs MPICH and gfortran 12, and no sanitizer")
@pytest.mark.parametrize("flags", [["-O0"], ["-O2", "-s"], ["-static-libgfortran"]], ids=["plain", "stripped", "static"])
def test_so_does_one_on_the_heap_if_gfortran_12_has_built_the_program(run, tmp_path, flags):
    job = run(compiled("mpifort.mpich", "component_pointer.f90", tmp_path, "-fc=gfortran-12", *flags), "heap", ranks=2)
    assert job.stdout == "2 4 6 8 -1 -2 -3 -4\n" * 8


@pytest.mark.skipif(SANITIZED or not shutil.which("mpifort.mpich"), reason="needs MPICH, and no sanitizer")
def test_an_array_that_an_intrinsic_has_allocated_is_sent_whole(run, tmp_path):
    if not shutil.which("gfortran-11"):
        pytest.skip("needs gfortran 11")
    assert run(compiled("mpifort.mpich", "reshaped.f90", tmp_path, "-fc=gfortran-11")).stdout == " 1 2 3 4\n"


@pytest.mark.skipif(SANITIZED or not shutil.which("mpifort.mpich"), reason="needs MPICH, and no sanitizer")
def test_a_nonblocking_send_that_would_reorder_a_section_is_refused(run, tmp_path):
    job = run(compiled("mpifort.mpich", "odd_sections.f90", tmp_path), "reversed")
    assert job.status != 0 and "reorders its items" in job.stderr and job.stdout == ""


@pytest.mark.parametrize("compiler, flags", [
    ("mpifort.mpich", ["-DMODULE=mpi"]), ("mpifort.mpich", ["-DMODULE=mpi_f08", "-DALL_KINDS"]),
    ("mpifort.openmpi", ["-DMODULE=mpi", "-DALL_KINDS"])])
def test_another_librarys_binary_may_call_sizeof(run, tmp_path, compiler, flags):
    if SANITIZED or not shutil.which(compiler):
        pytest.skip(f"needs {compiler}, and no sanitizer")
    job = run(compiled(compiler, "sizes.F90", tmp_path, "-ffree-line-length-none", *flags))
    assert (job.status, job.stdout) == (0, "passed\n")


OPENS_TWO_PLUGINS = """
import ctypes, sys
mpi = ctypes.CDLL(sys.argv[1])
mpi.MPI_Init(None, None)
for name in "./program", "./another":
    total = ctypes.c_double(1)
    ctypes.CDLL(name).add_up(ctypes.byref(total))
    print(total.value)
mpi.MPI_Finalize()
"""


@pytest.mark.parametrize("compiler, library", [
    (tool("mpifort"), "libmpi.so.12"), ("mpifort.mpich", "libmpich.so.12"), ("mpifort.openmpi", "libmpi.so.40")],
    ids=["ours", "mpich", "openmpi"])
@pytest.mark.parametrize("first", [[], ["-Wl,-Bsymbolic"]], ids=["plain", "symbolic"])
def test_libraries_that_python_opens_can_reduce_in_place(job, compiler, library, first):
    if SANITIZED or not shutil.which(compiler):
        pytest.skip(f"needs {compiler}, and no sanitizer")
    shutil.copy(compiled(compiler, "plugin.f90", job.folder, "-shared", "-fPIC"), job.folder / "another")
    compiled(compiler, "plugin.f90", job.folder, "-shared", "-fPIC", *first)
    job.start("python3", "-c", OPENS_TWO_PLUGINS, library, ranks=2)
    assert (job.wait(), job.stdout.split()) == (0, ["2.0"] * 4)


@pytest.mark.parametrize("compiler", [tool("mpifort"), "mpifort.openmpi"], ids=["ours", "openmpi"])
def test_a_hidden_common_block_is_found_or_if_stripped_is_refused(run, tmp_path, compiler):
    if SANITIZED or not shutil.which(compiler):
        pytest.skip(f"needs {compiler}, and no sanitizer")
    job = run(compiled(compiler, "in_place.f90", tmp_path, "-O2", hiding_flag(tmp_path)), ranks=2)
    assert (job.status, job.stdout) == (0, "2\n2\n")
    job = run(compiled(compiler, "in_place.f90", tmp_path, "-O2", "-s"), ranks=2)
    assert (job.status, job.stdout) == (0, "2\n2\n")
    job = run(compiled(compiler, "in_place.f90", tmp_path, "-O2", hiding_flag(tmp_path), "-s"), ranks=2)
    assert job.status != 0 and job.stdout == "" and "Do not strip it" in job.stderr


@pytest.mark.parametrize("compiler", [tool("mpifort"), "mpifort.openmpi"], ids=["ours", "openmpi"])
def test_no_sentinel_of_a_stripped_program_is_taken_for_a_variable(run, tmp_path, compiler):
    if SANITIZED or not shutil.which(compiler):
        pytest.skip(f"needs {compiler}, and no sanitizer")
    stripped = compiled(compiler, "sentinels.f90", tmp_path, "-O2", hiding_flag(tmp_path), "-s")
    assert run(stripped, "none").stdout == "T\n"
    for sentinel in ("MPI_STATUSES_IGNORE", "MPI_UNWEIGHTED", "MPI_BOTTOM", "MPI_IN_PLACE"):
        job = run(stripped, sentinel)
        assert job.status != 0 and job.stdout == "" and sentinel in job.stderr and "Do not strip it" in job.stderr


@pytest.mark.skipif(SANITIZED, reason="needs no sanitizer")
def test_mpifort_keeps_the_sentinels_of_a_stripped_whole_program_known(run, tmp_path):
    stripped = compiled(tool("mpifort"), "sentinels.f90", tmp_path, "-O2", "-fwhole-program", "-s")
    for case in ("statuses", "MPI_STATUSES_IGNORE", "MPI_UNWEIGHTED", "MPI_BOTTOM", "MPI_IN_PLACE"):
        job = run(stripped, case)
        assert (job.status, job.stdout) == (0, "T\n")


@pytest.mark.skipif(SANITIZED, reason="needs no sanitizer")
def test_a_library_with_its_own_common_block_may_be_opened_late(job):
    compiled(tool("mpifort"), "plugin.f90", job.folder, "-shared", "-fPIC", "-Wl,-Bsymbolic").rename(job.folder / "another")
    compiled(tool("mpifort"), "plugin.f90", job.folder, "-shared", "-fPIC")
    job.start("python3", "-c", OPENS_TWO_PLUGINS, "libmpi.so.12", ranks=2)
    assert (job.wait(), job.stdout.split()) == (0, ["2.0"] * 4)


def test_a_library_that_is_linked_symbolically_can_still_be_closed(job):
    if SANITIZED:
        pytest.skip("needs no sanitizer")
    compiled(tool("mpifort"), "plugin.f90", job.folder, "-shared", "-fPIC", "-Wl,-Bsymbolic")
    job.start("python3", "-c", """
import _ctypes, ctypes
mpi = ctypes.CDLL("libmpi.so.12")
mpi.MPI_Init(None, None)
plugin = ctypes.CDLL("./program")
plugin.add_up(ctypes.byref(ctypes.c_double()))
_ctypes.dlclose(plugin._handle)
print("/program" in open("/proc/self/maps").read())
mpi.MPI_Finalize()""")
    assert (job.wait(), job.stdout) == (0, "False\n")


def test_the_fortran_example_survives_a_crash(run):
    example = BUILD / "examples" / "repair_fortran"
    calm, crashed = (run(example, *victim, ranks=8, nodes=4) for victim in ([], [5]))
    assert crashed.status == 0
    assert "rank 5 is back" in crashed.stdout
    assert re.fullmatch(r"heat=[\d.]+\n", calm.stdout) and calm.stdout in crashed.stdout


def test_the_recovery_module_has_all_that_its_header_has():
    def names(path, comment):
        text = re.sub(comment, "", (ROOT / path).read_text())
        return {*re.findall(r"TOCSIN_\w+ = -?\d+", text), *re.findall(r"\btocsin_(?!recovery)\w+", text)}

    declared = names("include/tocsin/recovery.h", comment=r"(?s)/\*.*?\*/")
    assert {"tocsin_recover", "TOCSIN_AGAIN = -1"} <= declared
    assert declared <= names("src/fortran/tocsin_recovery.f90", comment="!.*")


def test_the_page_of_supported_calls_is_up_to_date():
    fresh = BUILD / "generated" / "mpi-support.md"
    assert (ROOT / "docs" / "mpi-support.md").read_text() == fresh.read_text(), f"copy {fresh} to docs/"


def test_the_library_sets_off_no_trap_of_inexact_results(run, tmp_path):
    job = run(compiled(tool("mpifort"), "traps_inexact.f90", tmp_path, "-ffpe-trap=inexact"), ranks=2, nodes=2)
    assert (job.status, job.stdout) == (0, "T\n" * 2)


@pytest.mark.skipif(SANITIZED or not shutil.which("mpifort.mpich"), reason="needs MPICH, and no sanitizer")
def test_exchanges_and_large_counts_take_sections(run, tmp_path):
    job = run(compiled("mpifort.mpich", "exchanged_sections.f90", tmp_path))
    assert (job.status, job.stdout) == (0, " 0 1 0 3\n 2 1 4 3\n")
