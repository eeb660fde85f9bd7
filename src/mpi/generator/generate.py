"""Turns the API table into the C and Fortran bindings: generate.py SOURCE_ROOT BUILD_ROOT."""

import sys
from pathlib import Path

import c_header
import entry_points
import fortran_entry_points
import fortran_interfaces
import front_end_calls
import front_end_values
import mpich_f08
import support_page
import table


def write(path, text):
    """Leaves an unchanged file alone, so that a new row rebuilds only what it touches."""
    if not path.exists() or path.read_text() != text:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)


def main(source_root, build_root):
    api = source_root / "src/mpi/api"
    chapters, constants = table.read_chapters(api), table.read_constants(api)
    common_types = (source_root / "include/common_types.h.in").read_text().rstrip()
    template = (source_root / "include/mpi.h.in").read_text().replace("@COMMON_TYPES@", common_types)
    generated = build_root / "generated/mpi"

    write(build_root / "include/mpi.h", c_header.header(template, constants, chapters))
    write(generated / "exports.map", c_header.exports(chapters))
    write(generated / "entry_points.cpp", entry_points.source(chapters))
    write(generated / "error_classes.inc", entry_points.error_classes(constants))
    for chapter in chapters:
        write(generated / f"calls/{chapter.name}.hpp", entry_points.prototypes(chapter))
    write(build_root / "generated/mpi-support.md", support_page.page(chapters))

    template = (source_root / "include/mpif.h.in").read_text()
    generated = build_root / "generated/fortran"
    write(build_root / "include/mpif.h", fortran_interfaces.include_file(template, constants, chapters))
    write(generated / "entry_points.cpp", fortran_entry_points.source(chapters))
    write(generated / "mpich_f08.cpp", mpich_f08.source(chapters, constants))
    write(generated / "mpi_handles.f90", fortran_interfaces.handles_module())
    for suffix, f08 in (("", False), ("_f08", True)):
        write(generated / f"constants{suffix}.inc", fortran_interfaces.constants_text(constants, f08))
        write(generated / f"interfaces{suffix}.inc", fortran_interfaces.interfaces_text(chapters, f08))

    write(build_root / "generated/front_end/core.hpp", front_end_calls.core_header(chapters))

    families = front_end_values.read_families(api / "open_mpi.table")
    generated = build_root / "generated/open_mpi"
    write(generated / "families.hpp", front_end_values.header(families))
    write(generated / "objects.cpp", front_end_values.open_mpi_objects(families))
    write(generated / "c_calls.cpp", front_end_calls.c_source(chapters, families))
    write(generated / "fortran_calls.cpp", front_end_calls.fortran_source(chapters, families))

    families = front_end_values.read_families(api / "standard_abi.table")
    theirs = front_end_calls.standard_abi_chapters(chapters)
    generated = build_root / "generated/standard_abi"
    write(generated / "families.hpp", front_end_values.header(families))
    write(generated / "c_calls.cpp", front_end_calls.c_source(chapters, families))
    template = (source_root / "include/mpi_abi.h.in").read_text().replace("@COMMON_TYPES@", common_types)
    write(build_root / "include/mpi_abi/mpi.h", c_header.header(
        template, front_end_values.their_constants(constants, families), theirs, has_conversion_macros=False))


if __name__ == "__main__":
    try:
        main(Path(sys.argv[1]), Path(sys.argv[2]))
    except table.TableError as error:
        sys.exit(str(error))
