"""What each kind of parameter is, in every language that the table is rendered into."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Kind:
    c: str
    fortran: str | None = "integer"  # In mpif.h and `use mpi`. None: Fortran leaves it out.
    f08: str | None = None  # In `use mpi_f08`, where that differs.
    cpp: str | None = None  # What the implementation receives, where that differs from C.
    # A C++ expression that checks {value} and yields what the implementation receives.
    # {name} is the parameter's name, quoted, and {comm} the call's first communicator.
    convert: str | None = None
    header: str | None = None  # Declares what `cpp` and `convert` use.
    # The kind that takes its place in a call's large-count form. The implementation always receives that one.
    large: str | None = None
    # The constants that it may hold, whose values differ between binary interfaces. See front_end/README.md.
    family: str | None = None


def handle(name, cpp=None, header=None):
    convert = f"to_{name.lower()}({{value}}, {{name}})" if cpp else None
    return Kind(f"MPI_{name}", f08=f"type(MPI_{name})", cpp=cpp, convert=convert, header=header,
                family=name.lower())


def checked(check: str, **others: str) -> Kind:
    return Kind("int", convert=f"checked_{check}({{value}}, {{name}})", **others)


def constant_of(family: str) -> Kind:
    return Kind("int", family=family)


def checked_rank(check):
    return Kind("int", convert=f"checked_{check}({{value}}, {{comm}}, {{name}})", family="rank" if check != "rank" else None)


def callback(name):
    return Kind(f"MPI_{name}_function*", "external")


ADDRESS_KIND = "integer(kind=MPI_ADDRESS_KIND)"
COUNT_KIND = "integer(kind=MPI_COUNT_KIND)"

KINDS = {
    # Numbers that are not checked.
    "int": Kind("int"),
    "logical": Kind("int", "logical"),
    "index": Kind("int"),  # A position in an array: Fortran counts it from 1.
    "attribute_key": constant_of("keyval"),  # Of an attribute being set: see fortran_keys.hpp.
    "aint": Kind("MPI_Aint", ADDRESS_KIND),
    "legacy_aint": Kind("MPI_Aint"),  # The same in MPI-1, where Fortran had only an INTEGER.
    "large_count": Kind("MPI_Count", COUNT_KIND),
    "items": Kind("int", large="large_count"),
    "displacement": Kind("int", large="aint"),
    "bytes": Kind("MPI_Aint", ADDRESS_KIND, large="large_count"),
    "offset": Kind("MPI_Offset", "integer(kind=MPI_OFFSET_KIND)"),
    "fint": Kind("MPI_Fint"),
    "double": Kind("double", "real(kind=8)"),  # Flags such as -fdefault-real-8 widen DOUBLE PRECISION.
    # Numbers that are, or may be, one of MPI's constants.
    **{family: constant_of(family) for family in (
        "abi_subversion", "abi_version", "amode", "assertions", "block_size", "combiner", "comparison", "distribution",
        "keyval", "lock_type", "order", "split_type", "subversion", "thread_level", "topology", "typeclass", "version",
        "whence")},
    "any_rank": constant_of("rank"),
    "error_code": constant_of("error"),
    "view_start": Kind("MPI_Offset", "integer(kind=MPI_OFFSET_KIND)", family="view_start"),
    # Numbers that are checked.
    "count": checked("count", large="wide_count"),  # Not negative, or MPI_ERR_COUNT.
    "wide_count": Kind("MPI_Count", COUNT_KIND, convert="checked_count({value}, {name})"),
    "length": checked("natural", large="wide_length"),  # Not negative, or MPI_ERR_ARG.
    "wide_length": Kind("MPI_Count", COUNT_KIND, convert="checked_natural({value}, {name})"),
    "natural": checked("natural"),  # The same, but an int in every form.
    "tag": checked("tag"),
    "tag_or_any": checked("tag_or_any", family="tag"),
    "rank": checked_rank("rank"),
    "destination": checked_rank("destination"),  # A rank, or MPI_PROC_NULL.
    "source": checked_rank("source"),  # A destination, or MPI_ANY_SOURCE.
    "root": checked_rank("root"),
    # Memory. The generator knows the C spelling of the first three for each direction.
    "buffer": Kind("void*", "choice"),
    "string": Kind("char*", "character(len=*)"),
    "status": Kind("MPI_Status", "integer(MPI_STATUS_SIZE)", "type(MPI_Status)"),
    "f08_status": Kind("MPI_F08_status"),
    "pointer": Kind("void*", ADDRESS_KIND),  # Opaque to us, such as an attribute's value.
    "legacy_pointer": Kind("void*"),  # The same in MPI-1, where Fortran had only an INTEGER.
    "base_pointer": Kind("void*", ADDRESS_KIND, "type(c_ptr)"),  # Memory that we hand out.
    "attached_buffer": Kind("void*", "choice", "type(c_ptr)", family="attached_buffer"),  # Handed back.
    "rank_range": Kind("int[3]", "integer(3)"),
    "argc": Kind("int*", None),
    "argv": Kind("char***", None),
    "arguments": Kind("char**", "character(len=*)(*)"),
    "argument_count": Kind("int", None),
    "argument_vector": Kind("char**", None),
    "commands": Kind("char**", "character(len=*)(*)"),
    "argument_lists": Kind("char***", "character(len=*)(count, *)"),
    # Handles.
    "comm": handle("Comm", "messaging::Communicator&", "mpi/communicators/handles.hpp"),
    "group": handle("Group", "const messaging::Group&", "mpi/groups/handles.hpp"),
    "info": handle("Info", "Info&", "mpi/info/info.hpp"),
    "hints": Kind(  # An info object that may be MPI_INFO_NULL.
        "MPI_Info",
        f08="type(MPI_Info)",
        cpp="const Info&",
        convert="to_hints({value}, {name})",
        header="mpi/info/info.hpp",
        family="info",
    ),
    "errhandler": handle("Errhandler"),
    "datatype": handle("Datatype", "const messaging::Datatype&", "mpi/datatypes/handles.hpp"),
    "op": handle("Op"),
    "request": handle("Request"),
    "message": handle("Message"),
    "win": handle("Win", "Window&", "mpi/windows/window.hpp"),
    "file": handle("File", "File&", "mpi/files/file.hpp"),
    "session": handle("Session", "Session&", "mpi/sessions/session.hpp"),
    # The tool interface, which has no Fortran binding.
    **{f"t_{name}": Kind(f"MPI_T_{name}", None) for name in (
        "cb_safety", "cvar_handle", "enum", "event_instance", "event_registration", "pvar_session",
        "source_order")},
    "t_pvar_handle": Kind("MPI_T_pvar_handle", None, family="pvar_handle"),
    **{f"t_{name}_function": callback(f"T_{name}") for name in ("event_cb", "event_dropped_cb", "event_free_cb")},
    # Application callbacks.
    "user_function": callback("User"),
    "large_user_function": Kind("MPI_User_function_c*", "external"),
    "large_conversion_function": Kind("MPI_Datarep_conversion_function_c*", "external"),
    "session_errhandler_function": callback("Session_errhandler"),
    "comm_errhandler_function": callback("Comm_errhandler"),
    "win_errhandler_function": callback("Win_errhandler"),
    "file_errhandler_function": callback("File_errhandler"),
    "datarep_conversion_function": callback("Datarep_conversion"),
    "datarep_extent_function": callback("Datarep_extent"),
    "comm_copy_function": callback("Comm_copy_attr"),
    "comm_delete_function": callback("Comm_delete_attr"),
    "type_copy_function": callback("Type_copy_attr"),
    "type_delete_function": callback("Type_delete_attr"),
    "win_copy_function": callback("Win_copy_attr"),
    "win_delete_function": callback("Win_delete_attr"),
    "grequest_query_function": callback("Grequest_query"),
    "grequest_free_function": callback("Grequest_free"),
    "grequest_cancel_function": callback("Grequest_cancel"),
    "copy_function": callback("Copy"),
    "delete_function": callback("Delete"),
}
