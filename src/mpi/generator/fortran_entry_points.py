"""Renders the C++ functions that Fortran calls.

gfortran passes everything by address, and each string's length after the last argument. A handle of
mpi_f08 is one integer and an absent `ierror` is null, so one function serves all three interfaces.
"""

from dataclasses import dataclass

from c_header import symbols
from entry_points import NOTICE
from table import Call, Parameter

# Defined in src/fortran/attributes.cpp and special_calls.cpp.
HAND_WRITTEN = {"Comm_create_keyval", "Type_create_keyval", "Win_create_keyval", "Keyval_create",
                "Comm_get_attr", "Type_get_attr", "Win_get_attr", "Attr_get", "Grequest_start",
                "Comm_spawn_multiple", "Info_get_string", "Session_get_nth_pset"}


@dataclass(frozen=True)
class Argument:
    c: str  # The type that Fortran passes.
    expression: str  # What C is given.
    afterwards: str = ""


def fortran_calls(chapters):
    return [call for chapter in chapters for call in chapter.calls if "c_only" not in call.flags]


def fortran_parameters(call):
    return [parameter for parameter in call.parameters if parameter.kind.fortran]


def has_ierror(call):
    return not call.returns and "variadic" not in call.flags


def sentinel_checks_of(call: Call, parameter: Parameter) -> list[str]:
    name = parameter.name
    if parameter.kind_name == "status":
        # Programs confuse the two, which works since both stand for the same in C.
        count = f"*{parameter.length}" if parameter.is_array else "1"
        return [f"refuse_possible_output(sentinel::{each}, {name}, {count})" for each in ("statuses_ignore", "status_ignore")]
    if name.endswith(("weights", "errcodes")):
        return [f"refuse_possible(sentinel::{'unweighted' if name.endswith('weights') else 'errcodes_ignore'}, {name})"]
    if parameter.kind_name != "buffer":
        return []
    if call.function.endswith(("buffer_attach", "attach_buffer")):
        return [f"refuse_possible(sentinel::buffer_automatic, *size < MPI_BSEND_OVERHEAD ? {name} : nullptr)"]
    # Only this call's displacements can be absolute addresses.
    checks = [f"refuse_possible{'' if call.function == 'neighbor_alltoallw' else '_bottom'}(sentinel::bottom, {name})"]
    if "scheduled" in call.flags and name == ("recvbuf" if call.function.startswith("scatter") else "sendbuf"):
        checks.append(f"refuse_possible(sentinel::in_place, {name})")
    return checks


def sentinel_checks(call: Call) -> list[str]:
    """The statements that look for hidden copies of the sentinels, if the call may be given one."""
    checks = [check for parameter in call.parameters for check in sentinel_checks_of(call, parameter)]
    return [f"tocsin::fortran::{check};" for check in ["update_sentinel_copies()"] * bool(checks) + checks]


def after_commit(call: Call, get_true_extent: str, datatype: str) -> list[str]:
    """The statements that tell the checks for MPI_BOTTOM of a new datatype."""
    return [f"if (MPI_Aint lower = 0, extent = 0; error == MPI_SUCCESS && {get_true_extent}({datatype}, &lower, &extent) == 0)",
            "  tocsin::fortran::note_lower_bound(lower);"] * (call.name == "Type_commit")


def argument(call, parameter):
    name, kind, c = parameter.name, parameter.kind_name, parameter.kind.c
    is_input = parameter.direction == "in"
    if kind == "buffer":
        return Argument("void*", f"to_buffer({name})")
    if kind == "string" and is_input:
        trim = "trimmed" if call.name.startswith(("Info", "File", "Publish", "Unpublish", "Lookup")) else "without_padding"
        return Argument("const char*", f"{trim}({name}, {name}_length).c_str()")
    if kind == "string":
        room = parameter.length if parameter.length.startswith("MPI") else f"*{parameter.length}"
        return Argument("char*", f"OutputString({name}, {name}_length, {room}).data()")
    if kind == "arguments":
        return Argument("const char*", f"Arguments({name}, {name}_length).data()")
    if kind == "status":
        return Argument("MPI_Status*", f"to_status({name})")
    if kind == "file":
        return Argument("int*", f"PMPI_File_f2c(*{name})" if is_input else f"OutputFile({name}).data()")
    if kind == "index":
        count = "*outcount" if parameter.is_array else "1"
        return Argument("int*", name, f"count_from_one({name}, {count}, error);")
    if kind == "attribute_key":
        return Argument("int*", f"with_fortran_mark(*{name})")
    if kind == "rank_range":
        return Argument("RankRange*", name)
    if kind == "legacy_aint" and parameter.is_array:
        return Argument("const int*", f"widened({name}, *{parameter.length}).data()")
    if kind == "legacy_aint":
        return Argument("int*", f"*{name}" if is_input else f"OutputAddress({name}).data()")
    if kind in ("pointer", "legacy_pointer"):
        return Argument("const MPI_Aint*" if kind == "pointer" else "const int*", f"to_pointer(*{name})")
    if kind in ("base_pointer", "attached_buffer") or parameter.kind.fortran == "external":
        return Argument(c, name)
    if parameter.is_array and c == "int":
        return Argument("int*", f"to_array({name})")
    return Argument(f"{c}*", f"*{name}" if is_input and not parameter.is_array else name)


def aliases(call):
    defined = f"pmpi_{call.name.lower()}_"
    names = [f"{symbol}{form}_".lower() for symbol in symbols(call) for form in ("", "_f08")]
    names = [name for name in names if not (detaches_buffer(call) and name.endswith("_f08_"))]
    return [f"TOCSIN_FORTRAN_ALIAS({name}, {defined});" for name in names if name != defined]


def mpichs_f08_name(call: Call, form: str) -> str:
    """Without its prefix. Version 4 marks a large-count form so, and version 5 as C does."""
    return f"{call.name.lower().removesuffix('_c')}_{form}{'_large' * call.is_large}_"


def mpichs_aliases(call: Call) -> list[str]:
    name = call.name.lower()
    defined = f"pmpi_{name}{'_f08' * detaches_buffer(call)}_"
    names = [f"pmpir_{name}_f08_"]
    if call.is_large:
        names += [f"{prefix}_{mpichs_f08_name(call, 'f08')}" for prefix in ("mpi", "pmpir")]
    elif any(parameter.kind_name == "base_pointer" for parameter in call.parameters):
        names += [f"{prefix}_{name}_cptr_" for prefix in ("mpi", "pmpi")]
    return [f"TOCSIN_FORTRAN_ALIAS({each}, {defined});" for each in names]


def detaches_buffer(call: Call) -> bool:
    return any(parameter.kind_name == "attached_buffer" for parameter in call.parameters)


def detaching_entry_points(call: Call) -> str:
    """Only mpi_f08 has a pointer to put the buffer's address in. The other interfaces pass the buffer itself."""
    name, formals = f"mpi_{call.name.lower()}", formal_parameters(call)
    with_pointer = definition(call).replace(f"p{name}_(", f"p{name}_f08_(")
    actuals = ", ".join(formal.split()[-1] for formal in formals)
    return "\n".join([with_pointer, f"TOCSIN_FORTRAN_ALIAS({name}_f08_, p{name}_f08_);",
                      f"void p{name}_({', '.join(formals)}) {{", "  void* discarded = nullptr;", "  buffer_addr = &discarded;",
                      f"  p{name}_f08_({actuals});", "}"])


def formal_parameters(call):
    formals = [f"{argument(call, p).c} {p.name}" for p in fortran_parameters(call)]
    formals += ["int* ierror"] * has_ierror(call)
    formals += [f"std::size_t {p.name}_length" for p in call.parameters
                if p.kind_name in ("string", "arguments")]
    return formals


def definition(call):
    arguments = {p.name: argument(call, p) for p in fortran_parameters(call)}
    actuals = [arguments[p.name].expression if p.name in arguments else "{}"
               for p in call.parameters]
    invocation = f"PMPI_{call.name}({', '.join(actuals)});"
    if has_ierror(call):
        body = [f"const int error = {invocation}"]
        body += [each.afterwards for each in arguments.values() if each.afterwards]
        body += ["report(error, ierror);"]
    else:
        body = [f"return {invocation}" if call.returns else invocation]
    body = sentinel_checks(call) + body + after_commit(call, "PMPI_Type_get_true_extent", "*datatype")
    returns = call.returns.c if call.returns else "void"
    opening = f"{returns} pmpi_{call.name.lower()}_({', '.join(formal_parameters(call))}) {{"
    return "\n".join([opening, *(f"  {line}" for line in body), "}"])


def entry_point(call):
    return "\n".join([(detaching_entry_points if detaches_buffer(call) else definition)(call), *aliases(call),
                      *mpichs_aliases(call)]) + "\n"


def source(chapters):
    entries = "\n".join(entry_point(c) for c in fortran_calls(chapters) if c.name not in HAND_WRITTEN)
    return (
        f'{NOTICE}#include "fortran/arguments.hpp"\n#include "fortran/strings.hpp"\n\n'
        f'using namespace tocsin::fortran;\n\nextern "C" {{\n\n{entries}\n}}\n'
    )
