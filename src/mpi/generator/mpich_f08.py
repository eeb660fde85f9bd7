"""Renders the symbols that a program imports if it was built with MPICH's own Fortran modules.

A call with a buffer has the suffix _f08ts there, and gets array descriptors. Handle constants and the
operators that compare handles are not inlined by the compiler, so the library must have them too.
"""

import fortran_sizeof
from entry_points import NOTICE
from fortran_entry_points import HAND_WRITTEN, formal_parameters, fortran_calls, fortran_parameters, mpichs_f08_name
from fortran_interfaces import handle_types, value_of
from kinds import KINDS

# These use only the address of the first element.
ADDRESS_ONLY = {"Get_address", "Free_mem", "Win_detach"}


def keeps_buffers(call):
    kinds = {p.kind_name for p in call.parameters}
    return bool(kinds & {"request", "win"}) or "_begin" in call.name or "_attach" in call.name


def entry_point(call):
    actuals = {p.name: p.name for p in fortran_parameters(call)}
    body = []
    for p in (p for p in call.parameters if p.kind_name == "buffer"):
        array = f"*static_cast<const ArrayDescriptor*>({p.name})"
        if call.name in ADDRESS_ONLY:
            actuals[p.name] = f"({array}).base"
        elif not keeps_buffers(call):
            actuals[p.name] = f"PackedSection({array}, {str(p.direction != 'in').lower()}).data()"
        elif p.length and "partitions" not in actuals and actuals.keys() & {"tag", "sendtag", "message"}:
            count, datatype = p.length.split(" of ")
            body.append(f"TypedSection {p.name}_section({array}, *{count}, *{datatype});")
            counter = "large_count" if call.is_large else "count"
            actuals |= {p.name: f"({array}).base", count: f"{p.name}_section.{counter}()",
                        datatype: f"{p.name}_section.datatype()"}
        else:
            actuals[p.name] = f"without_gaps({array})"
    formals = formal_parameters(call)
    names = [actuals.get(name, name) for name in (formal.split()[-1] for formal in formals)]
    name, listed = call.name.lower(), ", ".join(formals)
    body.append(f"pmpi_{name}_({', '.join(names)});")
    aliases = [f"mpi_{name}_f08ts_", *(f"{prefix}_{mpichs_f08_name(call, 'f08ts')}" for prefix in ("mpi", "pmpir") if call.is_large)]
    return "\n".join([f"void pmpi_{name}_({listed});", f"void pmpir_{name}_f08ts_({listed}) {{",
                      *(f"  {line}" for line in body), "}",
                      *(f"TOCSIN_FORTRAN_ALIAS({alias}, pmpir_{name}_f08ts_);" for alias in aliases), ""])


def comparisons():
    for handle in (name.removeprefix("MPI_").lower() for name in handle_types()):
        for word, operator in (("eq", "=="), ("neq", "!=")):
            defined = f"__mpi_constants_MOD_{handle}{word}"
            yield f"int {defined}(const int* left, const int* right) {{ return *left {operator} *right; }}\n"
            for form in (word, f"f08_{word}_f", f"f_{word}_f08"):
                yield f"TOCSIN_FORTRAN_ALIAS(__mpi_f08_types_MOD_mpi_{handle}_{form}, {defined});\n"


def source(chapters, constants):
    calls = [call for call in fortran_calls(chapters)
             if call.name not in HAND_WRITTEN and any(p.kind_name == "buffer" for p in call.parameters)]
    handles = [
        f"extern const int __mpi_f08_compile_constants_MOD_{each.name.lower()} = {value_of(each, constants)};\n"
        for each in constants if each.kind_name != "error" and KINDS[each.kind_name].f08]
    return (
        f'{NOTICE}#include "fortran/arguments.hpp"\n#include "fortran/array_section.hpp"\n\n'
        'using namespace tocsin::fortran;\n\nextern "C" {\n\n'
        + "\n".join(map(entry_point, calls)) + "".join([*handles, *comparisons()]) + "}\n"
        + "".join(fortran_sizeof.for_mpich())
    )
