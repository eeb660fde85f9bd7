"""Renders the C entry points, and the prototypes of the hand-written functions behind them."""

from dataclasses import dataclass

from c_header import declaration, is_conversion, signature, symbols
from table import Call, Parameter

NOTICE = "// Generated from src/mpi/api. Change the table, not this file.\n"
GROUP_KINDS = ("comm", "file", "win")  # A call can be collective over one of these.


@dataclass(frozen=True)
class Argument:
    """How one parameter reaches the implementation."""

    cpp: str
    expression: str
    local: str | None = None  # The type of the variable that holds it, if that is not `cpp`.


def first_named(call, kind_name):
    """The call's first input of that kind."""
    inputs = (p for p in call.parameters if p.direction != "out" and not p.is_array)
    return next((p for p in inputs if p.kind_name == kind_name), None)


def convert(call, parameter, value):
    comm = first_named(call, "comm")
    template = parameter.kind.convert or "{value}"
    return template.format(value=value, name=f'"{parameter.name}"', comm=comm and comm.name)


def is_span(parameter):
    return parameter.is_array and parameter.length and not parameter.raw


def count_of(call: Call, datatype: Parameter) -> str | None:
    """The parameter that says how many items of this datatype a buffer has."""
    lengths = (p.length.split(" of ") for p in call.parameters if p.kind_name == "buffer" and p.length)
    return next((count for count, name in lengths if name == datatype.name), None)


def wide_argument(call: Call, parameter: Parameter) -> Argument:
    """For a count or a displacement, which the implementation receives in 64 bits from every form of a call."""
    given = plain_argument(call, parameter)
    wide = parameter.enlarged.kind.c
    if parameter.is_array and not is_span(parameter):
        return Argument("messaging::IntegerArray", given.expression)
    if parameter.kind.c != "int":
        return given
    if parameter.is_array:
        return Argument(f"std::span<const {wide}>", f"widened({given.expression})", "const auto")
    return Argument(wide, given.expression) if parameter.direction == "in" else Argument(
        f"{wide}&", f"Narrowed({given.expression})", "auto")


def argument(call: Call, parameter: Parameter) -> Argument:
    is_wide = parameter.kind.large or parameter.kind_name in ("aint", "wide_count")
    return (wide_argument if is_wide else plain_argument)(call, parameter)


def plain_argument(call, parameter):
    value, name, kind = f"c_{parameter.name}", f'"{parameter.name}"', parameter.kind
    is_input = parameter.direction == "in"
    as_in_c = declaration(parameter, "").replace(" []", "*").strip()

    if parameter.kind_name == "rank_range":
        spanned = f"to_span({value}, {parameter.length}, {name})"
        return Argument("std::span<RankRange>", spanned)
    if parameter.raw:
        return Argument(as_in_c, value)
    if parameter.kind_name == "buffer":
        if parameter.length is None:
            return Argument(as_in_c, value)
        count, datatype = parameter.length.split(" of ")
        return Argument(as_in_c, f"checked_buffer({value}, c_{count}, c_{datatype}, {name})")
    if parameter.kind_name == "string":
        return Argument("std::string_view" if is_input else "char*", f"not_null({value}, {name})")
    if parameter.kind_name == "status" and parameter.direction == "out":
        return Argument(as_in_c, f"unless_ignored({value})")
    if parameter.kind_name == "status":
        return Argument(as_in_c[:-1] + "&", f"*checked_status({value}, {name})")
    if is_span(parameter):
        spanned = f"to_span({value}, {parameter.length}, {name})"
        if is_input and kind.convert and not kind.cpp:
            check = f"[&](auto item) {{ {convert(call, parameter, 'item')}; }}"
            spanned = f"each_checked({spanned}, {check})"
        return Argument(f"std::span<{as_in_c[:-1]}>", spanned)
    if parameter.is_array:
        return Argument(as_in_c, value)
    if not is_input and kind.c == "void*":
        return Argument("void*&", f"*static_cast<void**>(not_null({value}, {name}))")
    if not is_input:
        return Argument(f"{kind.c}&", f"*not_null({value}, {name})")
    if count := count_of(call, parameter):
        value = f"byte_if_empty(c_{count}, {value})"
    return Argument(kind.cpp or kind.c, convert(call, parameter, value))


def passed(call):
    """Leaves out each length that a span carries."""
    lengths = {p.length for p in call.parameters if is_span(p) and p.kind_name != "status"}
    return [p for p in call.parameters if p.name not in lengths]


def checking_order(parameter):
    """Ranks are checked against the communicator, and memory against its length."""
    return 0 if parameter.kind_name in GROUP_KINDS and parameter.direction == "in" else 1 if parameter.length is None else 2


def error_owner(call):
    """The handle whose error handler is called if this call fails."""
    if file := first_named(call, "file"):
        value = f"c_{file.name}"
        return f"handle_of({value if file.direction == 'in' else f'{value} ? *{value} : MPI_FILE_NULL'})"
    if call.name in ("File_open", "File_delete", "Register_datarep", "Register_datarep_c"):
        return "null_file_handle"
    owner = first_named(call, "comm") or first_named(call, "win") or first_named(call, "session")
    if not owner and call.name != "Errhandler_free":
        owner = first_named(call, "errhandler")  # The call creates the object that is to have this handler.
    if not owner:
        return "MPI_COMM_NULL"
    value = f"c_{owner.name}"
    return value if owner.direction == "in" else f"{value} ? *{value} : MPI_COMM_NULL"


def return_type(call):
    return call.returns.c if call.returns else "Result" if "fallible" in call.flags else "void"


def invocation(call):
    """The statements that call the implementation and return its result."""
    names = [p.name for p in passed(call)]
    if "scheduled" not in call.flags:
        called = f"mpi::{call.function}({', '.join(names)});"
        if return_type(call) != "void":
            return [f"return {called}"]
        is_large_constructor = call.is_large and "newtype" in names
        return [called, *["note_large_constructor(newtype);"] * is_large_constructor, "return Result();"]
    written = ", ".join(["schedule", *(name for name in names if name not in ("info", "request"))])
    write = f"[&](Schedule& schedule) {{ mpi::{call.function}({written}); }}"
    if "info" in names:
        return ["static_cast<void>(info);", f"return init_collective(comm, request, {write});"]
    if "request" in names:
        return [f"start_collective(comm, request, {write});", "return Result();"]
    return [f"return conclude_collective(comm, run_collective(comm, {write}));"]


def statements(call: Call) -> list[str]:
    """Check the arguments, and return the call's result."""
    if call.fixed_error:
        unused = [f"static_cast<void>(c_{p.name});" for p in call.parameters]
        return [*unused, f"return Result(Failure{{.code = {call.fixed_error}}});"]
    parameters = sorted(call.parameters, key=checking_order)
    arguments = {p.name: argument(call, p) for p in parameters}
    lines = [f"{each.local or each.cpp} {name} = {each.expression};" for name, each in arguments.items()] + invocation(call)
    if not call.flags & {"scheduled", "collective", "creates"}:
        return lines
    group, is_persistent = parameters[0], "scheduled" in call.flags and "info" in arguments
    comm = group.name if group.kind_name == "comm" else f"*{group.name}.comm"
    creates = "communicator" if "creates" in call.flags or is_persistent else "nothing"
    return [lines[0], f"return noting_refusal<Creates::{creates}>({comm}, [&] {{", *(f"  {line}" for line in lines[1:]), "});"]


def entry_point(call):
    body = statements(call)
    when = "When::anytime" if "anytime" in call.flags else "When::running"
    if "tool" in call.flags:
        body = [f"return enter_tool_interface({when}, [&] {{", *(f"  {line}" for line in body), "});"]
    elif not call.returns:
        opening = f'return enter<{when}>("{call.prefixes[-1]}{call.name}", '
        body = [f"{opening}{error_owner(call)}, [&] {{", *(f"  {line}" for line in body), "});"]

    # A profiling tool overrides the weak names, and calls the library through the PMPI_ ones.
    defined = f"P{call.prefixes[0]}{call.name}"
    lines = [f"#undef {symbol}" for symbol in symbols(call) if is_conversion(call)]
    lines += [signature(call, defined, "c_") + " {", *(f"  {line}" for line in body), "}"]
    for symbol in symbols(call):
        if symbol != defined:
            weak = "" if symbol.startswith("P") else "weak, "
            lines.append(f'{signature(call, symbol)} __attribute__(({weak}alias("{defined}")));')
    return "\n".join(lines) + "\n"


def source(chapters):
    headers = [f"calls/{chapter.name}" for chapter in chapters]
    headers += ["collectives/refusal", "entry/arguments", "entry/enter", "faults/uniform", "tools/enter"]
    includes = "".join(f'#include "mpi/{header}.hpp"\n' for header in headers)
    entries = "\n".join(entry_point(call) for chapter in chapters for call in chapter.calls)
    return (
        f"{NOTICE}{includes}\n"
        "using namespace tocsin;\nusing namespace tocsin::mpi;\n\n"
        f'extern "C" {{\n\n{entries}\n}}\n'
    )


def prototypes(chapter):
    headers = {"messaging/datatypes/integer_array.hpp", "mpi/entry/result.hpp"}
    declared = {}
    for call in (call for call in chapter.calls if not call.fixed_error):
        arguments = {p.name: argument(call, p) for p in passed(call)}
        headers |= {p.kind.header for p in call.parameters if p.kind.header and not p.raw}
        listed = ", ".join(f"{each.cpp} {name}" for name, each in arguments.items())
        if "scheduled" in call.flags:
            headers.add("mpi/collectives/launch.hpp")
            listed = f"Schedule& schedule, {listed}"
        # Rows that share a function share its prototype.
        declared.setdefault(call.function, f"{return_type(call)} {call.function}({listed});\n")
    includes = "".join(f'#include "{header}"\n' for header in sorted(headers))
    return (
        f"{NOTICE}#pragma once\n\n#include <mpi.h>\n\n#include <span>\n#include <string_view>\n\n"
        f"{includes}\nnamespace tocsin::mpi {{\n\nusing RankRange = int[3];\n\n"
        f"{''.join(declared.values())}\n}}  // namespace tocsin::mpi\n"
    )


def error_classes(constants):
    """Initializers for a table of {value, name, meaning}."""
    return NOTICE + "".join(
        f'{{{c.name}, "{c.name}", "{c.meaning}"}},\n' for c in constants if c.meaning
    )
