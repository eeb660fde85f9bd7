"""Renders what Fortran programs see: mpif.h, and the parts of the two modules that follow the table."""

import textwrap
from dataclasses import replace

from c_header import symbols
from fortran_entry_points import fortran_calls, fortran_parameters, has_ierror
from kinds import KINDS
from table import Call, Chapter

NOTICE = "! Generated from src/mpi/api. Change the table, not this file.\n"
PREDEFINED_KEYS = range(0x64400000, 0x67000000)
# Lets an argument have any type and rank: in gfortran, in Intel's compilers, and in the rest.
UNCHECKED = ("!GCC$ attributes no_arg_check ::", "!DEC$ attributes no_arg_check ::", "!DIR$ ignore_tkr")

# The standard's names for arguments that have others in the table, since C's library has taken these.
KEYWORDS = {"assertions": "assert", "indx": "index"}


def value_of(constant, constants):
    if constant.value.startswith("MPI"):
        return value_of(next(each for each in constants if each.name == constant.value), constants)
    value = int(constant.value, 0)
    # As in MPICH: string limits exclude the terminator, and a predefined key is one above C's.
    if constant.name.startswith("MPI_MAX_"):
        return value - 1
    if constant.kind_name == "int" and value in PREDEFINED_KEYS:
        return value + 1
    return value - 2**32 if value >= 2**31 else value


def constants_text(constants, f08):
    """Declarations that are valid in both fixed and free form."""
    lines = []
    for constant in constants:
        if constant.name.startswith(("MPI_F_", "MPI_T_")):
            continue
        name, value = constant.name, value_of(constant, constants)
        handle = f08 and constant.kind_name != "error" and KINDS[constant.kind_name].f08
        if handle:
            lines.append(f"      {handle}, parameter :: {name} = {handle[5:-1]}({value})")
        else:
            spelling = "integer(kind=8)" if constant.kind_name == "view_start" else "integer"
            lines += [f"      {spelling} {name}", f"      parameter({name}={value})"]
    return NOTICE + "\n".join(lines) + "\n"


def declaration(call, parameter, f08):
    name, kind = parameter.name, parameter.kind
    spelling = f08 and kind.f08 or kind.fortran
    # Outside mpi_f08, memory is handed out as an integer or as a C pointer, as the caller likes.
    if spelling == "choice" or (parameter.kind_name == "base_pointer" and not f08):
        return [f"type(*), dimension(*) :: {name}", *(f"{each} {name}" for each in UNCHECKED)]
    if kind.fortran == "external":
        return [f"external :: {name}"]
    extents = []
    if spelling in ("integer(MPI_STATUS_SIZE)", "integer(3)"):
        spelling, extents = "integer", [spelling[8:-1]]
    elif spelling.startswith("character(len=*)("):
        spelling, extents = "character(len=*)", [spelling[len("character(len=*)("):-1]]
    extents += ["*"] * parameter.is_array
    # No output is intent(out), which would let a compiler discard what a failed call leaves alone.
    intent = ", intent(in)" * (parameter.direction == "in")
    return [f"{spelling}{intent} :: {name}" + f"({', '.join(extents)})" * bool(extents)]


def interface(call, name, f08):
    parameters = [replace(p, name=KEYWORDS.get(p.name, p.name)) for p in fortran_parameters(call)]
    names = [p.name for p in parameters] + ["ierror"] * has_ierror(call)
    body = ["import", *(line for p in parameters for line in declaration(call, p, f08))]
    if has_ierror(call):
        body.append("integer, optional :: ierror" if f08 else "integer :: ierror")
    specific, unit = name + "_f08" * f08, "function" if call.returns else "subroutine"
    if call.returns:
        body.append(f"{call.returns.fortran} :: {specific}")
    # A line may have 132 characters.
    heading = " &\n".join(textwrap.wrap(f"  {unit} {specific}({', '.join(names)})", 120))
    generic = name.removesuffix("_c") if call.name != "Op_create_c" else name
    lines = [f"interface {generic * f08}", heading]
    return lines + [f"    {line}" for line in body] + [f"  end {unit}", "end interface"]


def is_in_module(call: Call, chapters: list[Chapter], f08: bool) -> bool:
    """Only mpi_f08 has the large-count forms. It overloads the usual name, if any argument's type differs."""
    if not call.is_large:
        return not (f08 and "deprecated" in call.flags)
    usual = next(each for chapter in chapters for each in chapter.calls if each.name == call.name.removesuffix("_c"))
    return f08 and (call.name == "Op_create_c" or any(
        ours.kind.c == "int" != large.kind.c for ours, large in zip(usual.parameters, call.parameters)))


def interfaces_text(chapters, f08):
    calls = [call for call in fortran_calls(chapters) if is_in_module(call, chapters, f08)]
    lines = [line for call in calls for name in symbols(call) for line in interface(call, name, f08)]
    return NOTICE + "\n".join(lines) + "\n"


def handle_types():
    return sorted({kind.c for kind in KINDS.values() if kind.f08 == f"type({kind.c})"} - {"MPI_Status"})


def handles_module():
    """The handle types of mpi_f08, with == and /=, which derived types lack by default."""
    declarations, bodies = [], []
    for name in handle_types():
        declarations += [f"type, bind(C) :: {name}", "  integer :: MPI_VAL", "end type"]
        for symbol, word in (("==", "equal"), ("/=", "unequal")):
            function = f"{name}_{word}"
            declarations += [f"interface operator({symbol})", f"  module procedure {function}",
                             "end interface", f"private :: {function}"]
            bodies += [f"elemental logical function {function}(left, right)",
                       f"  type({name}), intent(in) :: left, right",
                       f"  {function} = left%MPI_VAL {symbol} right%MPI_VAL", "end function"]
    lines = ["module mpi_handles", "implicit none", *declarations, "contains", *bodies, "end module"]
    return NOTICE + "\n".join(lines) + "\n"


def include_file(template, constants, chapters):
    functions = "".join(
        f"      {call.returns.fortran} {name}\n      external {name}\n"
        for call in fortran_calls(chapters) if call.returns for name in symbols(call))
    text = constants_text(constants, f08=False).removeprefix(NOTICE)
    return template.replace("@CONSTANTS@\n", text).replace("@FUNCTIONS@\n", functions)
