"""Programs that were built for Open MPI, as they are."""

import re
import shutil
import subprocess
import sys

import pytest
from harness import BUILD, SANITIZED
from harness.job import ROOT

PROGRAMS = ROOT / "tests" / "programs"
LAMMPS_INPUT = """
lattice fcc 0.8442
region box block 0 6 0 6 0 6
create_box 1 box
create_atoms 1 box
mass 1 1.0
velocity all create 1.44 87287 loop geom
pair_style lj/cut 2.5
pair_coeff 1 1 1.0 1.0
fix 1 all nve
run 50
print "energy=$(etotal:%.8f)"
"""

pytestmark = pytest.mark.skipif(SANITIZED or not shutil.which("mpicc.openmpi"), reason="needs Open MPI, and no sanitizer")


def open_mpis_headers():
    return subprocess.run(["mpicc.openmpi", "--showme:compile"], stdout=subprocess.PIPE, text=True, check=True).stdout.split()


def built_for_open_mpi(name, folder):
    subprocess.run(["c++", "-std=c++20", "-DOMPI_SKIP_MPICXX", *open_mpis_headers(), "-include",
                    PROGRAMS / "third_party/open_mpi_ulfm.h", PROGRAMS / f"{name}.cpp", BUILD / "lib/libmpi.so.40",
                    "-o", folder / name], check=True)
    return folder / name


def test_each_constant_is_converted_from_open_mpis_value(job):
    table = (ROOT / "src/mpi/api/open_mpi.table").read_text()
    numbers = dict(re.findall(r"^\w+ +(MPI_\w+) +(-?\d+)$", table, re.MULTILINE))
    ours = re.findall(r"^(MPI_\w+) +(?:int|error) +(-?\d\w*)", (ROOT / "src/mpi/api/constants.table").read_text(), re.MULTILINE)
    # Open MPI 4 lacks some names. Its longer limits and its own version need no conversion.
    unconverted = r"MPI_(FT|F_.*|COMBINER_\w+_INTEGER|MAX_(PROCESSOR_NAME|PORT_NAME|INFO_VAL)|BSEND_OVERHEAD|ERR_LASTCODE)"
    # The names of MPI 4 and 5. With no variables, the tool interface passes none of its constants but errors.
    unconverted += (r"|MPI_(ABI_.*|MAX_(PSET_NAME|STRINGTAG)_LEN|COMM_TYPE_\w+GUIDED|COMBINER_VALUE_INDEX|T_(?!ERR).*"
                    r"|T_ERR_NOT_(SUPPORTED|ACCESSIBLE)|ERR_(SESSION|PROC_ABORTED|VALUE_TOO_LARGE|ERRHANDLER|ABI))")
    source = "#include <mpi.h>\n" + "".join(f'_Static_assert({name} == {numbers.get(name, value)}, "{name}");\n'
                                            for name, value in ours if not re.fullmatch(unconverted, name))
    subprocess.run(["cc", *open_mpis_headers(), "-fsyntax-only", "-x", "c", "-"], input=source, text=True, check=True)


@pytest.mark.parametrize("name, ranks, scenarios", [
    ("file_io", 5, ["random_views", "shared_pointer", "errors", "revoke_ends_a_collective"]),
    ("requests", 2, ["cancel", "persistent", "buffered", "probes", "some_and_any", "replace", "generalized"]),
])
def test_our_own_programs_pass_with_open_mpis_header(run, tmp_path, name, ranks, scenarios):
    built = built_for_open_mpi(name, tmp_path)
    for scenario in scenarios:
        job = run(built, scenario, 1, ranks=ranks, nodes=2)
        assert (job.status, len(job.records("passed"))) == (0, ranks)


@pytest.mark.parametrize("scenario", ["error_classes", "duplication_fails", "handles_have_moved", "request_handle_is_reused"])
def test_a_death_is_reported_in_open_mpis_terms(run, tmp_path, scenario):
    job = run(built_for_open_mpi("late_failures", tmp_path), scenario, ranks=2, nodes=2)
    assert (job.status, len(job.records("passed"))) == (0, 1)


def test_attributes_addresses_split_types_and_handlers_are_as_in_open_mpi(run, tmp_path):
    subprocess.run(["mpicc.openmpi", PROGRAMS / "third_party/open_mpi_oddities.c", "-lmpi_mpifh", "-o", tmp_path / "program"],
                   check=True)
    job = run(tmp_path / "program", ranks=4, nodes=2)
    assert (job.status, job.stdout) == (0, "")


@pytest.mark.parametrize("compiler, extents", [("mpicc.openmpi", "24 48 24 24 36"), (BUILD / "bin/mpicc", "20 40 20 20 36")],
                         ids=["Open MPI", "MPICH"])
def test_an_unaligned_type_has_the_extent_of_the_interface_in_use(run, tmp_path, compiler, extents):
    subprocess.run([compiler, PROGRAMS / "third_party/unaligned_types.c", "-o", tmp_path / "program"], check=True)
    job = run(tmp_path / "program", ranks=1)
    assert (job.status, job.stdout.split()) == (0, extents.split())


def test_a_module_for_open_mpi_leaves_the_programs_extents_alone(run, tmp_path):
    subprocess.run([BUILD / "bin/mpicc", PROGRAMS / "third_party/unaligned_types.c", "-o", tmp_path / "program"], check=True)
    subprocess.run(["mpicc.openmpi", "-shared", "-fPIC", PROGRAMS / "third_party/unaligned_types.c", "-o", tmp_path / "module.so"], check=True)
    job = run(tmp_path / "program", tmp_path / "module.so", ranks=1)
    assert (job.status, job.stdout.split()) == (0, "20 40 20 20 36".split())


@pytest.mark.parametrize("name", ["include_file.f", "module.f90"])
def test_a_fortran_binary_runs(run, tmp_path, name):
    subprocess.run(["mpifort.openmpi", ROOT / "tests/fortran" / name, "-o", "program"], cwd=tmp_path, check=True)
    job = run(tmp_path / "program", ranks=4, nodes=2)
    assert (job.status, job.stdout) == (0, "passed\n" * 4)


@pytest.mark.skipif(not shutil.which("lmp"), reason="lammps is missing")
def test_debians_lammps_finds_the_same_energy_on_one_rank_and_on_several(run, tmp_path):
    (tmp_path / "input").write_text(LAMMPS_INPUT)
    alone, together = (run("lmp", "-in", tmp_path / "input", ranks=ranks, nodes=nodes) for ranks, nodes in ((1, 1), (4, 2)))
    assert "on 4 procs" in together.stdout
    (energy,) = re.findall(r"^energy=.*", alone.stdout, re.MULTILINE)
    assert energy in together.stdout


PRINTS_SIZE = r"""#include <mpi.h>
#include <cstdio>
int main() {
  int size = 0;
  MPI_Init(nullptr, nullptr);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  std::printf("%d\n", size);
  return MPI_Finalize();
}"""


@pytest.mark.parametrize("flags, command", [
    (["-Wl,-z,now"], ["./model"]),
    (["-shared", "-fPIC"], [sys.executable, "-c", "import ctypes; ctypes.CDLL('./model').main()"]),
], ids=["program", "module"])
def test_cxx_that_is_bound_at_once_finds_all_that_the_inline_bindings_import(job, flags, command):
    subprocess.run(["mpicxx.openmpi", "-O2", "-w", *flags, "-xc++", "-", "-o", "model"], input=PRINTS_SIZE, text=True,
                   cwd=job.folder, check=True)
    assert (job.start(*command, ranks=2).wait(), job.stdout) == (0, "2\n2\n")
