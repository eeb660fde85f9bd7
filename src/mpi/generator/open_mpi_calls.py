"""Renders the calls of Open MPI's binary interface. Each converts its arguments, and calls ours."""

import fortran_sizeof
from c_header import declaration, symbols
from entry_points import NOTICE, first_named
from fortran_entry_points import fortran_calls, fortran_parameters, has_ierror, sentinel_checks
from open_mpi_values import OBJECT_SIZES, class_of

# Defined in src/open_mpi. Fortran lacks Grequest_start, Type_get_contents and Comm_spawn.
HAND_WRITTEN = {"Comm_create_keyval", "Type_create_keyval", "Win_create_keyval", "Keyval_create", "Grequest_start",
                "Register_datarep", "Type_get_contents", "Comm_get_attr", "Win_get_attr", "Attr_get", "Status_c2f",
                "Status_f2c"}
NOT_IN_OPEN_MPI = {"Status_c2f08", "Status_f082c"}
NOT_GENERATED_IN_FORTRAN = HAND_WRITTEN | {"Type_get_attr", "Buffer_detach", "Comm_spawn"}

# The table has these as plain integers, so their names tell what they hold.
FAMILIES_BY_NAME = {
    "rank": "Rank", "target_rank": "Rank", "rank_source": "Rank", "rank_dest": "Rank", "ranks1": "Rank", "ranks2": "Rank",
    "status": "Topology", "order": "Order", "array_of_distribs": "Distribution",
    "array_of_dargs": "BlockSize", "typeclass": "Typeclass", "combiner": "Combiner", "lock_type": "LockType",
    "assertions": "Assertions", "errorcode": "Error", "errorclass": "Error", "keyval": "Keyval", "comm_keyval": "Keyval",
    "type_keyval": "Keyval", "win_keyval": "Keyval"}
HANDLER_OWNERS = {f"{owner}_errhandler_function": owner for owner in ("comm", "win", "file")}


def handle_converter(kind_name, is_c):
    converter = f"Pointer<{class_of(kind_name)}>" if is_c else class_of(kind_name)
    return f"AsFile<{converter}>" if kind_name == "file" else converter


def converter_of(call, parameter, is_c):
    """None if the value is the same in both interfaces."""
    kind = "info" if parameter.kind_name == "hints" else parameter.kind_name
    if kind == "request" and call.name.startswith(("Wait", "Test")):
        return f"Awaited<{handle_converter(kind, is_c)}>"
    if kind in OBJECT_SIZES:
        return handle_converter(kind, is_c)
    if kind == "status":
        return "Status"
    if kind == "legacy_aint" and not is_c:
        return "LegacyAddress"
    if kind in ("destination", "source", "root"):
        return "Rank"
    if kind == "attribute_key" and not is_c:
        return "FortranKeyval"
    if kind in ("int", "attribute_key") and call.name != "Abort":  # That takes an exit status.
        return FAMILIES_BY_NAME.get(parameter.name)
    return None


def length_of(call, parameter, is_c):
    if parameter.length:
        return parameter.length if is_c else f"*{parameter.length}"
    # The datatypes of an Alltoallw.
    comm = f"{handle_converter('comm', is_c)}::to_core({'' if is_c else '*'}{first_named(call, 'comm').name})"
    is_sent = parameter.name.startswith("send")
    count = f"count_neighbors({comm}, {str(is_sent).lower()})" if "eighbor" in call.name else f"count_peers({comm})"
    return f"to_buffer(sendbuf) == MPI_IN_PLACE ? 0 : {count}" if is_sent else count


def argument(call, parameter, families, is_c):
    """Returns the parameter's declaration, and what our own function is given."""
    name, kind, is_input = parameter.name, parameter.kind_name, parameter.direction == "in"
    const = "const " * is_input
    if converter := converter_of(call, parameter, is_c):
        theirs = f"{converter}::Theirs"
        pointer = f"unless_ignored({name})" if kind == "status" else name
        if parameter.is_array:
            return f"{const}{theirs}* {name}", f"convert<{converter}>({pointer}, {length_of(call, parameter, is_c)}).data()"
        if kind == "status" or not is_input:
            return f"{const}{theirs}* {name}", f"Converted<{converter}, {const}{theirs}>({pointer}).data()"
        return (f"{theirs} {name}", f"{converter}::to_core({name})") if is_c else (
            f"const {theirs}* {name}", f"{converter}::to_core(*{name})")
    if kind == "user_function":
        return f"Function {name}", f"adapt_operation<{handle_converter('datatype', is_c)}>({name})"
    if kind in HANDLER_OWNERS:
        return f"Function {name}", f"adapt_handler<{handle_converter(HANDLER_OWNERS[kind], is_c)}>({name})"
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
        trim = "trimmed" if call.name.startswith(("Info", "File")) else "without_padding"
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
    outputs = [p for p in call.parameters if p.direction == "out"]
    if [p.kind_name for p in outputs] != ["comm", "request"]:
        return f"core::{call.name}({', '.join(actuals)})"
    converters = ", ".join(handle_converter(p.kind_name, is_c) for p in outputs)
    return f"create_later<{converters}>(core::{call.name}, {actuals[0]}, {', '.join(p.name for p in outputs)})"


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


def c_call(call, families):
    if call.name.endswith(("_c2f", "_f2c")):
        kind_name = call.name[:-4].lower().replace("type", "datatype")
        source, target = f"Pointer<{class_of(kind_name)}>", class_of(kind_name)
        if call.name.endswith("_f2c"):
            source, target = target, source
        return definition(symbols(call), f"{target}::Theirs", f"{source}::Theirs handle",
                          [f"return {target}::from_core({source}::to_core(handle));"])
    arguments = [argument(call, parameter, families, is_c=True) for parameter in call.parameters]
    result = invocation(call, [actual for _, actual in arguments], is_c=True)
    return definition(symbols(call), call.returns.c if call.returns else "int", ", ".join(each for each, _ in arguments),
                      [f"return {result};"] if call.returns else conclusion(call, result, "return"))


def fortran_call(call, families):
    arguments = {p.name: argument(call, p, families, is_c=False) for p in fortran_parameters(call)}
    formals = [declared for declared, _ in arguments.values()] + ["int* ierror"] * has_ierror(call)
    formals += [f"std::size_t {p.name}_length" for p in call.parameters if p.kind_name == "string"]
    actuals = [arguments[p.name][1] if p.name in arguments else "nullptr" for p in call.parameters]
    result = invocation(call, actuals, is_c=False)
    body = conclusion(call, result, "*ierror =") if has_ierror(call) else [f"return {result};"]
    body += [f"count_from_one({p.name}, {'*outcount' if p.is_array else 1}, *ierror);"
             for p in call.parameters if p.kind_name == "index"]
    body = sentinel_checks(call, "0, sizeof(int)") + body
    forms = ["", "_cptr"] if any(p.kind_name == "base_pointer" for p in call.parameters) else [""]
    names = [f"{symbol}{form}_".lower() for symbol in symbols(call) for form in forms]
    return definition(names, "void" if has_ierror(call) else call.returns.c if call.returns else "int", ", ".join(formals), body)


def source(definitions):
    headers = ("fortran/strings", "open_mpi/arguments", "open_mpi/callbacks", "open_mpi/pending_comms")
    includes = "".join(f'#include "{name}.hpp"\n' for name in headers)
    listed = "\n".join(definitions)
    return f"{NOTICE}{includes}\nnamespace tocsin::open_mpi {{\n\n{listed}\n}}  // namespace tocsin::open_mpi\n"


def c_source(chapters, families):
    left_out = HAND_WRITTEN | NOT_IN_OPEN_MPI
    return source(c_call(call, families) for chapter in chapters for call in chapter.calls if call.name not in left_out)


def fortran_source(chapters, families):
    calls = (fortran_call(call, families) for call in fortran_calls(chapters) if call.name not in NOT_GENERATED_IN_FORTRAN)
    return source([*calls, *fortran_sizeof.for_open_mpi()])


def core_header(chapters):
    listed = "".join(f'inline const auto {call.name} = find<decltype(PMPI_{call.name})>("PMPI_{call.name}");\n'
                     for chapter in chapters for call in chapter.calls)
    return (f'{NOTICE}#pragma once\n\n#include <mpi.h>\n\n#include "open_mpi/core_library.hpp"\n\n'
            f"namespace tocsin::open_mpi::core {{\n\n{listed}\n}}  // namespace tocsin::open_mpi::core\n")
