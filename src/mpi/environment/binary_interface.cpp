// MPI 5's inquiries about the binary interface. Fortran's types are those of gfortran's defaults.
#include "mpi/calls/environment.hpp"
#include "mpi/entry/arguments.hpp"

namespace tocsin::mpi {

void abi_get_version(int& abi_major, int& abi_minor) {
  abi_major = MPI_ABI_VERSION;
  abi_minor = MPI_ABI_SUBVERSION;
}

void abi_get_info(MPI_Info& info) {
  Info sizes;
  sizes.set("mpi_aint_size", std::to_string(sizeof(MPI_Aint)));
  sizes.set("mpi_count_size", std::to_string(sizeof(MPI_Count)));
  sizes.set("mpi_offset_size", std::to_string(sizeof(MPI_Offset)));
  info = add_info(std::move(sizes));
}

void abi_get_fortran_info(MPI_Info& info) {
  Info types;
  for (const char* type : {"logical", "integer", "real"})
    types.set(fmt::format("mpi_{}_size", type), "4");
  types.set("mpi_double_precision_size", "8");
  for (const char* type : {"integer1", "integer2", "integer4", "integer8", "real4", "real8",
                           "real16", "complex8", "complex16", "complex32", "double_complex"}) {
    types.set(fmt::format("mpi_{}_supported", type), "true");
  }
  for (const char* type : {"logical1", "logical2", "logical4", "logical8", "logical16", "integer16",
                           "real2", "complex4"}) {
    types.set(fmt::format("mpi_{}_supported", type), "false");
  }
  info = add_info(std::move(types));
}

void abi_get_fortran_booleans(int logical_size, void* logical_true, void* logical_false,
                              int& is_set) {
  is_set = logical_size == sizeof(MPI_Fint);
  if (is_set == 0) return;
  *static_cast<MPI_Fint*>(not_null(logical_true, "logical_true")) = 1;
  *static_cast<MPI_Fint*>(not_null(logical_false, "logical_false")) = 0;
}

}  // namespace tocsin::mpi
