"""Our header against MPICH's, and our exports against our header."""

import re
import subprocess
from pathlib import Path

import pytest
from harness import BUILD

OURS = BUILD / "include"
MPICH = Path("/usr/include/x86_64-linux-gnu/mpich")
HEADER = (OURS / "mpi.h").read_text()
MACROS = re.findall(r"^#define (MPIX?_\w+) ", HEADER, re.MULTILINE)
PROTOTYPES = dict(
    (name, text) for text, name in re.findall(r"^(\w+ (P?MPIX?_\w+)\([^;]*;)", HEADER, re.MULTILINE))

# Debian's MPICH 4.0 lacks the names of MPI 4.1 and 5, and those of ULFM's draft.
NOT_MPICHS = {"MPI_VERSION", "MPI_SUBVERSION", "MPI_FT", "MPIX_FT", "MPI_ERR_PROC_FAILED",
              "MPI_ERR_PROC_FAILED_PENDING", "MPI_ERR_REVOKED", "MPI_ABI_VERSION", "MPI_ABI_SUBVERSION",
              "MPI_BUFFER_AUTOMATIC", "MPI_COMBINER_VALUE_INDEX", "MPI_COMM_TYPE_RESOURCE_GUIDED", "MPI_ERR_ABI",
              "MPI_ERR_ERRHANDLER", "MPI_T_ERR_NOT_ACCESSIBLE", "MPI_T_BIND_MPI_SESSION", "MPI_REAL2", "MPI_COMPLEX4",
              "MPI_INTEGER16", *(f"MPI_LOGICAL{size}" for size in (1, 2, 4, 8, 16))}
WITHOUT_CONST_IN_MPICH = {"MPI_Address", "MPI_Pready_list", "MPI_Type_hindexed", "MPI_Type_struct"}
FOR_MPICHS_CXX = {"MPII_Errhandler_set_cxx", "MPII_Keyval_set_proxy", "MPII_Op_set_cxx", "MPIX_Op_create_x",
                  *(f"MPIX_{owner}_create_errhandler_x" for owner in ("Comm", "File", "Win"))}

needs_mpich = pytest.mark.skipif(not (MPICH / "mpi.h").exists(), reason="libmpich-dev is missing")


def output_of(*command, **options):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, **options).stdout


@needs_mpich
def test_constants_and_layouts_are_mpichs(tmp_path):
    expressions = [name for name in MACROS if name not in NOT_MPICHS and "DUP_FN" not in name]
    types = re.findall(r"^typedef \w+ (MPI_\w+);", HEADER, re.MULTILINE)
    expressions += [f"sizeof({name})" for name in types + ["MPI_Status"]]
    fields = ["count_lo", "count_hi_and_cancelled", "MPI_SOURCE", "MPI_TAG", "MPI_ERROR"]
    expressions += [f"offsetof(MPI_Status, {field})" for field in fields]
    assert len(expressions) > 250

    prints = "".join(f'printf("{each} %ld\\n", (long)({each}));\n' for each in expressions)
    source = f"#include <mpi.h>\n#include <stddef.h>\n#include <stdio.h>\nint main() {{{prints}}}"

    def values(include):
        output_of("cc", "-I", include, "-x", "c", "-", "-o", tmp_path / "values", input=source)
        return output_of(tmp_path / "values").splitlines()

    assert values(OURS) == values(MPICH)


@needs_mpich
def test_prototypes_are_mpichs():
    # C refuses a second declaration that differs. MPICH makes macros of the handle conversions.
    declarations = "".join(
        f"#undef {name}\n{text}\n" for name, text in PROTOTYPES.items()
        if name.removeprefix("P") not in WITHOUT_CONST_IN_MPICH)
    output_of("cc", "-I", MPICH, "-fsyntax-only", "-x", "c", "-",
              input=f"#include <mpi.h>\n{declarations}")


@pytest.mark.parametrize("language, standard", [("c", "c89"), ("c", "c17"), ("c++", "c++98")])
def test_the_header_suits_old_and_strict_compilers(language, standard):
    output_of("cc", "-I", OURS, "-fsyntax-only", f"-std={standard}", "-pedantic", "-Wall", "-Wextra",
              "-Werror", "-x", language, "-", input="#include <mpi-ext.h>\nsize_t from_stddef_h;\n")


def test_ignoring_statuses_draws_no_warning():
    source = "#include <mpi.h>\nint wait(MPI_Request* all) { return MPI_Waitall(2, all, MPI_STATUSES_IGNORE); }"
    output_of("cc", "-I", OURS, "-O2", "-Werror", "-c", "-o", "/dev/null", "-x", "c", "-", input=source)


@pytest.mark.parametrize("library", ["libmpi.so.12", "libmpich.so.12"])
def test_exactly_the_interface_is_exported(library):
    listing = output_of("nm", "--dynamic", "--defined-only", BUILD / "lib" / library)
    exported = {line.split()[-1] for line in listing.splitlines()}
    data = re.findall(r"^extern .* (MPI_\w+);", HEADER, re.MULTILINE)
    recovery = {name for name in exported if name.startswith("tocsin_")}

    assert exported - recovery == {*PROTOTYPES, *data, "MPIR_Dup_fn", *FOR_MPICHS_CXX}
    assert all("P" + name in exported for name in PROTOTYPES if name.startswith("MPI"))
