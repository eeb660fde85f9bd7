#include <array>
#include <cstdint>

#include "mpi/calls/datatypes.hpp"
#include "mpi/datatypes/handles.hpp"
#include "mpi/entry/text.hpp"

namespace tocsin::mpi {
namespace {

TypeObject& object_of(MPI_Datatype datatype) { return to_type_object(datatype, "datatype"); }

void report(messaging::Bounds bounds, MPI_Aint& lower, MPI_Aint& extent) {
  lower = bounds.lower;
  extent = bounds.extent();
}

}  // namespace

void type_size(MPI_Datatype datatype, MPI_Count& size) {
  size = static_cast<MPI_Count>(object_of(datatype).layout().size());
}

void type_get_extent(MPI_Datatype datatype, MPI_Aint& lower, MPI_Aint& extent) {
  report(object_of(datatype).layout().bounds(), lower, extent);
}

void type_get_true_extent(MPI_Datatype datatype, MPI_Aint& lower, MPI_Aint& extent) {
  report(object_of(datatype).layout().true_bounds(), lower, extent);
}

void type_extent(MPI_Datatype datatype, MPI_Aint& extent) {
  extent = object_of(datatype).layout().extent();
}

void type_lb(MPI_Datatype datatype, MPI_Aint& displacement) {
  displacement = object_of(datatype).layout().bounds().lower;
}

void type_ub(MPI_Datatype datatype, MPI_Aint& displacement) {
  displacement = object_of(datatype).layout().bounds().upper;
}

void type_get_value_index(MPI_Datatype value_type, MPI_Datatype index_type,
                          MPI_Datatype& pair_type) {
  constexpr auto pairs = std::to_array<std::array<MPI_Datatype, 3>>({
      {MPI_FLOAT, MPI_INT, MPI_FLOAT_INT},
      {MPI_DOUBLE, MPI_INT, MPI_DOUBLE_INT},
      {MPI_LONG, MPI_INT, MPI_LONG_INT},
      {MPI_INT, MPI_INT, MPI_2INT},
      {MPI_SHORT, MPI_INT, MPI_SHORT_INT},
      {MPI_LONG_DOUBLE, MPI_INT, MPI_LONG_DOUBLE_INT},
      {MPI_REAL, MPI_REAL, MPI_2REAL},
      {MPI_DOUBLE_PRECISION, MPI_DOUBLE_PRECISION, MPI_2DOUBLE_PRECISION},
      {MPI_INTEGER, MPI_INTEGER, MPI_2INTEGER},
  });
  static_cast<void>(to_type_object(value_type, "value_type"));
  static_cast<void>(to_type_object(index_type, "index_type"));
  pair_type = MPI_DATATYPE_NULL;  // MPI_MINLOC and MPI_MAXLOC take no other pair.
  for (const auto& [value, index, pair] : pairs) {
    if (value == value_type && index == index_type) pair_type = pair;
  }
}

void type_set_name(MPI_Datatype datatype, std::string_view name) {
  object_of(datatype).name = to_name(name);
}

void type_get_name(MPI_Datatype datatype, char* name, int& length) {
  length = copy_text(datatype == MPI_DATATYPE_NULL ? "MPI_DATATYPE_NULL" : object_of(datatype).name,
                     name, MPI_MAX_OBJECT_NAME);
}

void get_address(const void* location, MPI_Aint& address) {
  address = reinterpret_cast<MPI_Aint>(location);
}

MPI_Aint aint_add(MPI_Aint base, MPI_Aint displacement) {
  return static_cast<MPI_Aint>(static_cast<std::uintptr_t>(base) + displacement);
}

MPI_Aint aint_diff(MPI_Aint one, MPI_Aint other) {
  return static_cast<MPI_Aint>(static_cast<std::uintptr_t>(one) - other);
}

}  // namespace tocsin::mpi
