#include <algorithm>
#include <climits>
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

void check_room(std::size_t room, std::size_t needed, const char* argument) {
  if (room < needed) {
    reject(MPI_ERR_ARG, "{} is {}, but MPI_Type_get_envelope asks for {}", argument, room, needed);
  }
}

}  // namespace

void type_size(MPI_Datatype datatype, int& size) {
  const std::size_t bytes = object_of(datatype).layout().size();
  size = bytes <= INT_MAX ? static_cast<int>(bytes) : MPI_UNDEFINED;
}

void type_size_x(MPI_Datatype datatype, MPI_Count& size) {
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

void type_get_envelope(MPI_Datatype datatype, int& integers, int& addresses, int& datatypes,
                       int& combiner) {
  const TypeContents& contents = *object_of(datatype).contents;
  integers = static_cast<int>(contents.integers.size());
  addresses = static_cast<int>(contents.addresses.size());
  datatypes = static_cast<int>(contents.components.size());
  combiner = contents.combiner;
}

void type_get_contents(MPI_Datatype datatype, std::span<int> integers,
                       std::span<MPI_Aint> addresses, std::span<MPI_Datatype> datatypes) {
  const TypeContents& contents = *object_of(datatype).contents;
  if (contents.combiner == MPI_COMBINER_NAMED) {
    reject(MPI_ERR_TYPE, "datatype is predefined, and has no contents");
  }
  check_room(integers.size(), contents.integers.size(), "max_integers");
  check_room(addresses.size(), contents.addresses.size(), "max_addresses");
  check_room(datatypes.size(), contents.components.size(), "max_datatypes");
  std::ranges::copy(contents.integers, integers.begin());
  std::ranges::copy(contents.addresses, addresses.begin());
  std::ranges::transform(contents.components, datatypes.begin(), new_reference);
}

void type_set_name(MPI_Datatype datatype, std::string_view name) {
  object_of(datatype).name = to_name(name);
}

void type_get_name(MPI_Datatype datatype, char* name, int& length) {
  length = copy_text(object_of(datatype).name, name, MPI_MAX_OBJECT_NAME);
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
