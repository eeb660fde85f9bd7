"""Renders the calls of another binary interface. Each converts its arguments, and calls ours."""

from dataclasses import replace

import fortran_entry_points
import fortran_sizeof
from c_header import declaration, symbols
from entry_points import NOTICE, first_named
from fortran_entry_points import after_commit, detaches_buffer, fortran_calls, fortran_parameters, has_ierror, sentinel_checks
from front_end_values import OBJECT_SIZES, Families, class_of
from table import Call, Chapter

# Defined in src/front_end and src/open_mpi.
HAND_WRITTEN = {"Comm_create_keyval", "Type_create_keyval", "Win_create_keyval", "Keyval_create", "Grequest_start",
                "Register_datarep", "Register_datarep_c", "Type_get_contents", "Type_get_contents_c", "Comm_get_attr",
                "Win_get_attr", "Attr_get", "Status_c2f", "Status_f2c", "Status_c2f08", "Status_f082c", "Status_f2f08",
                "Status_f082f"}
# Open MPI's Fortran has those for attributes from src/open_mpi, and lacks the others.
NOT_GENERATED_IN_FORTRAN = HAND_WRITTEN | fortran_entry_points.HAND_WRITTEN | {"Comm_spawn"}
REMOVED_BY_MPI_3 = {"Address", "Errhandler_create", "Errhandler_get", "Errhandler_set", "Type_extent", "Type_hindexed",
                    "Type_hvector", "Type_lb", "Type_struct", "Type_ub"}
# They take a handle by address, but never change it. Another thread may, so they must not store it again.
KEEP_THEIR_HANDLES = {"Cancel", "Start", "Startall", "Type_commit"}
# For each kind of callback: the function of callbacks.hpp that registers it, and the kind of handle that it is given.
CALLBACKS = {f"{owner}_errhandler_function": ("create_handler", owner) for owner in ("comm", "win", "file", "session")}
CALLBACKS |= {kind: ("create_operation", "datatype") for kind in ("user_function", "large_user_function")}


def handle_converter(kind_name, is_c):
    converter = f"Pointer<{class_of(kind_name)}>" if is_c else class_of(kind_name)
    return f"AsFile<{converter}>" if kind_name == "file" else converter


def converter_of(call, parameter, is_c):
    """None if the value is the same in both interfaces."""
    family = parameter.kind.family
    if family == "request" and call.name.startswith(("Wait", "Test")):
        return f"Awaited<{handle_converter(family, is_c)}>"
    if family in OBJECT_SIZES:
        return handle_converter(family, is_c)
    if family in ("amode", "assertions"):
        return f"Flags<{class_of(family)}>"
    if family == "split_type":
        return None  # See split_by_type.
    if parameter.kind_name == "status":
        return "Status"
    if not is_c and parameter.kind_name in ("legacy_aint", "attribute_key"):
        return "LegacyAddress" if parameter.kind_name == "legacy_aint" else "FortranKeyval"
    return family and class_of(family)


def length_of(call, parameter, is_c):
    if parameter.length:
        return parameter.length if is_c else f"*{parameter.length}"
    comm = f"{handle_converter('comm', is_c)}::to_core({'' if is_c else '*'}{first_named(call, 'comm').name})"
    if parameter.name == "array_of_info":
        return f"count_at_root({comm}, root, count)"
    # The datatypes of an Alltoallw.
    is_sent = parameter.name.startswith("send")
    count = f"count_neighbors({comm}, {str(is_sent).lower()})" if "eighbor" in call.name else f"count_peers({comm})"
    return f"to_buffer(sendbuf) == MPI_IN_PLACE ? 0 : {count}" if is_sent else count


def argument(call, parameter, families, is_c):
    """Returns the parameter's declaration, and what our own function is given."""
    name, kind, is_input = parameter.name, parameter.kind_name, parameter.direction == "in"
    const = "const " * (is_input or call.name in KEEP_THEIR_HANDLES)
    if converter := converter_of(call, parameter, is_c):
        theirs = f"{converter}::Theirs"
        pointer = f"unless_ignored({name})" if kind == "status" else name
        if parameter.is_array:
            return f"{const}{theirs}* {name}", f"convert<{converter}>({pointer}, {length_of(call, parameter, is_c)}).data()"
        if kind == "status" or not is_input:
            return f"{const}{theirs}* {name}", f"Converted<{converter}, {const}{theirs}>({pointer}).data()"
        return (f"{theirs} {name}", f"{converter}::to_core({name})") if is_c else (
            f"const {theirs}* {name}", f"{converter}::to_core(*{name})")
    if kind in CALLBACKS:
        return f"Function {name}", name
    declared = declaration(parameter, name)
    if kind == "buffer":
        return declared, f"{'to_location' if name == 'location' else 'to_buffer'}({name})"
    if kind == "int" and parameter.is_array:
        return declared, f"to_array({name})"
    if is_c:
        limit = next((each.theirs for each in families["limit"] if each.ours == parameter.length), None)
        length = "resultlen" if any(p.name == "resultlen" for p in call.parameters) else "nullptr"
        return declared, f"ShortString({name}, {limit}, {length}).data()" if limit else name
    if kind == "string" and is_input:
        trim = "trimmed" if call.name.startswith(("Info", "File", "Publish", "Unpublish", "Lookup")) else "without_padding"
        return declared, f"fortran::{trim}({name}, {name}_length).c_str()"
    if kind == "string":
        room = parameter.length if parameter.length.startswith("MPI") else f"*{parameter.length}"
        return declared, f"fortran::OutputString({name}, {name}_length, {room}).data()"
    if kind in ("pointer", "legacy_pointer"):
        return f"const {'MPI_Aint' if kind == 'pointer' else 'int'}* {name}", f"reinterpret_cast<void*>(MPI_Aint{{*{name}}})"
    if is_input and not parameter.is_array:
        return f"const {parameter.kind.c}* {name}", f"*{name}"
    return declared, name


def invocation(call, actuals, is_c):
    if call.name == "Comm_split_type":
        return f"split_by_type({', '.join(actuals)})"
    if call.parameters and call.parameters[0].kind_name in CALLBACKS:
        create, handle = CALLBACKS[call.parameters[0].kind_name]
        return f"{create}<{handle_converter(handle, is_c)}>(core::{call.name}, {', '.join(actuals)})"
    outputs = [p for p in call.parameters if p.direction == "out"]
    if [p.name for p in outputs] == ["newtype"] and call.name != "Type_dup":  # That one calls the program's callbacks.
        return f"construct_type([&] {{ return core::{call.name}({', '.join(actuals)}); }})"
    if [p.kind_name for p in outputs] != ["comm", "request"]:
        return f"core::{call.name}({', '.join(actuals)})"
    converters = ", ".join(handle_converter(p.kind_name, is_c) for p in outputs)
    return f"create_later<{converters}>(core::{call.name}, {', '.join([*(p.name for p in outputs), *actuals[:-2]])})"


def conclusion(call, result, target):
    """Two statements, so that the arguments have been converted back before an error handler runs."""
    always = ["run_pending_handler();"] * call.name.endswith("_call_errhandler")
    return [f"const int error = {result};", *always, f"{target} conclude(error);"]


def definition(names, returns, formals, body):
    """Our header has declared the C names with other types, so the symbols are given by labels."""
    defined, *aliases = sorted(names, key=lambda name: name[0] not in "Pp")
    lines = [f'{returns} their_{defined}({formals}) asm("{defined}");', f"{returns} their_{defined}({formals}) {{"]
    lines += [*(f"  {line}" for line in body), "}"]
    lines += [f'[[gnu::weak, gnu::alias("{defined}")]] decltype(their_{defined}) their_{name} asm("{name}");' for name in aliases]
    return "\n".join(lines) + "\n"


def front_end_symbols(call: Call) -> list[str]:
    """Open MPI 4 has the persistent collectives as extensions."""
    is_persistent_collective = "scheduled" in call.flags and call.name.endswith("_init")
    return symbols(replace(call, flags=call.flags | {"extension"}) if is_persistent_collective else call)


def c_call(call, families):
    if call.fixed_error:  # The arguments do not matter.
        zeros = ", ".join("{}" for _ in call.parameters)
        return definition(symbols(call), "int", "", conclusion(call, f"core::{call.name}({zeros})", "return"))
    if call.name.endswith(("_c2f", "_f2c", "_toint", "_fromint")):
        kind_name = call.name.partition("_")[0].lower().replace("type", "datatype")
        source, target = f"Pointer<{class_of(kind_name)}>", class_of(kind_name)
        if call.name.endswith(("_f2c", "_fromint")):
            source, target = target, source
        return definition(symbols(call), f"{target}::Theirs", f"{source}::Theirs handle",
                          [f"return {target}::from_core({source}::to_core(handle));"])
    arguments = [argument(call, parameter, families, is_c=True) for parameter in call.parameters]
    result = invocation(call, [actual for _, actual in arguments], is_c=True)
    return definition(front_end_symbols(call), call.returns.c if call.returns else "int", ", ".join(each for each, _ in arguments),
                      [f"return {result};"] if call.returns else conclusion(call, result, "return"))


def fortran_call(call, families):
    arguments = {p.name: argument(call, p, families, is_c=False) for p in fortran_parameters(call)}
    formals = [declared for declared, _ in arguments.values()] + ["int* ierror"] * has_ierror(call)
    formals += [f"std::size_t {p.name}_length" for p in call.parameters if p.kind_name == "string"]
    actuals = [arguments[p.name][1] if p.name in arguments else "{}" for p in call.parameters]
    result = invocation(call, actuals, is_c=False)
    body = conclusion(call, result, "const int code =") if has_ierror(call) else [f"return {result};"]
    body += [f"count_from_one({p.name}, {'*outcount' if p.is_array else 1}, code);"
             for p in call.parameters if p.kind_name == "index"]
    body += ["if (ierror != nullptr) *ierror = code;"] * has_ierror(call)  # It is optional in mpi_f08.
    body = sentinel_checks(call) + body + after_commit(call, "core::Type_get_true_extent", "Datatype::to_core(*datatype)")
    forms = ["", "_f08"] + ["_cptr"] * any(p.kind_name == "base_pointer" for p in call.parameters)
    names = [f"{symbol}{form}_".lower() for symbol in front_end_symbols(call) for form in forms]
    return definition(names, "void" if has_ierror(call) else call.returns.c if call.returns else "int", ", ".join(formals), body)


def source(definitions):
    headers = ("fortran/strings", "front_end/arguments", "front_end/callbacks", "front_end/pending_comms")
    includes = "".join(f'#include "{name}.hpp"\n' for name in headers)
    listed = "\n".join(definitions)
    return f"{NOTICE}{includes}\nnamespace tocsin::front_end {{\n\n{listed}\n}}  // namespace tocsin::front_end\n"


def has_fortran_status(call: Call) -> bool:
    return any(parameter.kind_name == "f08_status" for parameter in call.parameters)


def standard_abi_chapters(chapters: list[Chapter]) -> list[Chapter]:
    """The calls that the standard ABI's header declares."""
    return [replace(chapter, calls=tuple(call for call in chapter.calls if not (
        "vendor" in call.flags or has_fortran_status(call) or call.name in REMOVED_BY_MPI_3
        or call.name.endswith(("_c2f", "_f2c"))))) for chapter in chapters]


def c_source(chapters, families):
    """Even the calls that the interface lacks: a program that looks for one would otherwise find ours, which converts nothing."""
    return source(c_call(call, families) for chapter in chapters for call in chapter.calls
                  if call.name not in HAND_WRITTEN and "vendor" not in call.flags)


def open_mpi_f08_objects(families: Families) -> list[str]:
    """The operators that compare handles, and each predefined handle as a variable of the module."""
    operators = [f'extern "C" int __{module}_MOD_ompi_{handle}_op_{word}(const int* left, const int* right) '
                 f"{{ return *left {operator} *right; }}" for module in ("mpi_f08_types", "mpi_types")  # Of versions 4 and 5.
                 for handle in OBJECT_SIZES for word, operator in (("eq", "=="), ("ne", "!="))]
    handles = [value for handle in OBJECT_SIZES for value in reversed(families[handle])]
    # A datatype that we have under another name is known by its object's.
    values = {str(value.symbol).removeprefix("ompi_"): value.theirs for value in families["datatype"]}
    values |= {value.ours.lower(): value.theirs for value in handles}
    values |= {name: values[other] for name, other in (("mpi_long_long", "mpi_long_long_int"), ("mpi_cxx_complex", "mpi_cxx_cplex"),
                                                       ("mpi_2complex", "mpi_2cplex"), ("mpi_2double_complex", "mpi_2dblcplex"))}
    return operators + [f'extern "C" const int __mpi_f08_types_MOD_{name} = {value};' for name, value in values.items()]


def fortran_source(chapters, families):
    calls = (fortran_call(call, families) for call in fortran_calls(chapters)
             if call.name not in NOT_GENERATED_IN_FORTRAN and not call.is_large and not detaches_buffer(call))
    return source([*calls, *fortran_sizeof.for_open_mpi(), *open_mpi_f08_objects(families)])


def core_header(chapters):
    listed = "".join(f'inline const auto {call.name} = find<decltype(PMPI_{call.name})>("PMPI_{call.name}");\n'
                     for chapter in chapters for call in chapter.calls if "vendor" not in call.flags)
    return (f'{NOTICE}#pragma once\n\n#include <mpi.h>\n\n#include "front_end/core_library.hpp"\n\n'
            f"namespace tocsin::front_end::core {{\n\n{listed}\n}}  // namespace tocsin::front_end::core\n")
