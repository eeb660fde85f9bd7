"""The names that the libraries export."""

import re
import subprocess
from pathlib import Path

import pytest
from harness import BUILD


def functions_of(library):
    listed = subprocess.run(["nm", "-D", "--defined-only", library], capture_output=True, text=True, check=True).stdout
    return set(re.findall(r" [TW] (\w+)", listed))


@pytest.mark.parametrize("front_end", ["libmpi.so.40", "libmpi_abi.so.1"])
def test_a_front_end_hides_every_call_of_the_core(front_end):
    calls = {name for name in functions_of(BUILD / "lib/libmpi.so.12") if name.startswith(("MPI_", "PMPI_"))}
    assert len(calls) > 1000 and not calls - functions_of(BUILD / "lib" / front_end)


# What docs/mpi-support.md lists as missing, and names that no module or header leads to.
LACKED = r".*(register_datarep|conversion_fn_null|_f90_|delete_error).*"
LACKED_FOR_OPEN_MPI = r"mpi_(comm_spawn|grequest_start|type_get_contents|info_get_string|session_get_nth_pset|buffer_detach_f08).*|MPI_Session_set_info"


@pytest.mark.parametrize("ours, theirs, lacked, of_version_5", [
    (["libmpi.so.12", "libmpifort.so.12"], ["libmpich.so.12", "libmpichfort.so.12"], LACKED,
     {"mpi_alloc_mem_cptr_", "pmpir_barrier_f08_", "__mpi_sizeofs_MOD_mpi_sizeof_r8", "__mpi_f08_types_MOD_mpi_status_f082f"}),
    (["libmpi.so.40"], ["libmpi.so.40", "libmpi_mpifh.so.40", "libmpi_usempif08.so.40"], f"{LACKED}|{LACKED_FOR_OPEN_MPI}",
     {"__mpi_types_MOD_ompi_comm_op_ne", "mpi_status_f082f_f08_", "MPIX_Query_rocm_support"}),
], ids=["MPICH", "Open MPI"])
def test_the_calls_of_another_library_are_there(ours, theirs, lacked, of_version_5):
    installed = [Path("/usr/lib/x86_64-linux-gnu", name) for name in theirs]
    if not all(path.exists() for path in installed):
        pytest.skip("needs Debian's build of that library")
    wanted = {name for path in installed for name in functions_of(path)
              if re.fullmatch(r"MPI_[A-Z][a-z]\w*(?<!_f)(?<!_f08)|mpi_\w*[^_]_", name) and not re.fullmatch(lacked, name)}
    assert len(wanted) > 1000 and not (wanted | of_version_5) - {name for library in ours for name in functions_of(BUILD / "lib" / library)}
