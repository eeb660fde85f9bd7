"""Renders mpi.h, and the list of what the library exports."""

import textwrap

from kinds import KINDS

# Data and helpers that mpi.h's macros refer to, and the recovery interface.
OTHER_EXPORTS = [
    "MPI_UNWEIGHTED",
    "MPI_WEIGHTS_EMPTY",
    "MPI_F_STATUS_IGNORE",
    "MPI_F_STATUSES_IGNORE",
    "MPI_F08_STATUS_IGNORE",
    "MPI_F08_STATUSES_IGNORE",
    "MPI_T_PVAR_ALL_HANDLES",
    "MPIR_Dup_fn",
    "MPII_*",  # See environment/cxx_bindings.cpp.
    "MPIX_*_x",
    "tocsin_*",
]


def declaration(parameter, name):
    const = "const " if parameter.direction == "in" else ""
    c = parameter.kind.c
    if parameter.kind_name == "rank_range":
        return f"int {name}[][3]"
    if parameter.kind_name in ("buffer", "string"):
        return f"{const}{c} {name}"
    # Even for several: GCC warns of an overflow if MPI_STATUSES_IGNORE is passed for an array.
    if parameter.kind_name == "status":
        return f"{const}{c}* {name}"
    if parameter.is_array:
        return f"{const}{c} {name}[]"
    # The standard spells a pointer to a pointer as void*, to spare its callers a cast.
    if parameter.direction == "in" or c == "void*":
        return f"{c} {name}"
    return f"{c}* {name}"


def signature(call, symbol, name_prefix=""):
    parameters = [declaration(p, name_prefix + p.name) for p in call.parameters]
    parameters += ["..."] * ("variadic" in call.flags)
    returns = call.returns.c if call.returns else "int"
    return f"{returns} {symbol}({', '.join(parameters) or 'void'})"


def symbols(call):
    return [twin + prefix + call.name for prefix in call.prefixes for twin in ("", "P")]


def is_conversion(call):
    return call.function == "same_handle"


def definition(constant):
    if constant.kind_name in ("int", "error") or constant.value.startswith("MPI"):
        value = f"({constant.value})" if constant.value.startswith("-") else constant.value
    else:
        value = f"(({KINDS[constant.kind_name].c}){constant.value})"
    return f"#define {constant.name} {value}"


def header(template, constants, chapters, has_conversion_macros=True):
    prototypes = []
    for chapter in chapters:
        prototypes += [f"\n/* {chapter.title} */"] * bool(chapter.calls)
        for call in chapter.calls:
            for symbol in symbols(call):
                prototypes += textwrap.wrap(
                    signature(call, symbol) + ";", width=100, subsequent_indent="    "
                )
                # MPICH exports no such functions, and the binary is to run there too.
                if is_conversion(call) and has_conversion_macros:
                    prototypes.append(f"#define {symbol}(handle) (({call.returns.c})(handle))")
    return template.replace("@CONSTANTS@", "\n".join(map(definition, constants))).replace(
        "@PROTOTYPES@", "\n".join(prototypes).lstrip()
    )


def exports(chapters):
    names = [name for chapter in chapters for call in chapter.calls for name in symbols(call)]
    listed = "".join(f"    {name};\n" for name in names + OTHER_EXPORTS)
    return f"{{\n  global:\n{listed}  local: *;\n}};\n"
