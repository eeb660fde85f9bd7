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


def handle(name, cpp=None, header=None):
    convert = f"to_{name.lower()}({{value}}, {{name}})" if cpp else None
    return Kind(f"MPI_{name}", f08=f"type(MPI_{name})", cpp=cpp, convert=convert, header=header)


def checked(check):
    return Kind("int", convert=f"checked_{check}({{value}}, {{name}})")


def checked_rank(check):
    return Kind("int", convert=f"checked_{check}({{value}}, {{comm}}, {{name}})")


def callback(name):
    return Kind(f"MPI_{name}_function*", "external")


ADDRESS_KIND = "integer(kind=MPI_ADDRESS_KIND)"

KINDS = {
    # Numbers that are not checked.
    "int": Kind("int"),
    "logical": Kind("int", "logical"),
    "index": Kind("int"),  # A position in an array: Fortran counts it from 1.
    "attribute_key": Kind("int"),  # Of an attribute being set: see fortran_keys.hpp.
    "aint": Kind("MPI_Aint", ADDRESS_KIND),
    "legacy_aint": Kind("MPI_Aint"),  # The same in MPI-1, where Fortran had only an INTEGER.
    "large_count": Kind("MPI_Count", "integer(kind=MPI_COUNT_KIND)"),
    "offset": Kind("MPI_Offset", "integer(kind=MPI_OFFSET_KIND)"),
    "fint": Kind("MPI_Fint"),
    "double": Kind("double", "real(kind=8)"),  # Flags such as -fdefault-real-8 widen DOUBLE PRECISION.
    # Numbers that are checked.
    "count": checked("count"),  # Not negative, or MPI_ERR_COUNT.
    "natural": checked("natural"),  # Not negative, or MPI_ERR_ARG.
    "tag": checked("tag"),
    "tag_or_any": checked("tag_or_any"),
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
    "rank_range": Kind("int[3]", "integer(3)"),
    "argc": Kind("int*", None),
    "argv": Kind("char***", None),
    "arguments": Kind("char**", "character(len=*)(*)"),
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
    ),
    "errhandler": handle("Errhandler"),
    "datatype": handle("Datatype", "const messaging::Datatype&", "mpi/datatypes/handles.hpp"),
    "op": handle("Op"),
    "request": handle("Request"),
    "message": handle("Message"),
    "win": handle("Win", "Window&", "mpi/windows/window.hpp"),
    "file": handle("File", "File&", "mpi/files/file.hpp"),
    # Application callbacks.
    "user_function": callback("User"),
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
