// MPI_Type_get_envelope and MPI_Type_get_contents.
#include <algorithm>
#include <vector>

#include "mpi/calls/datatypes.hpp"
#include "mpi/datatypes/handles.hpp"

namespace tocsin::mpi {
namespace {

// A constructor's numeric arguments, by their C types.
struct Arguments {
  std::vector<MPI_Count> integers;
  std::vector<MPI_Aint> addresses;
  std::vector<MPI_Count> large_counts;
};

// In a large-count constructor every number is an MPI_Count, but for the two array constructors:
//   subarray: ndims, [sizes, subsizes, starts], order
//   darray:   size, rank, ndims, [gsizes], distribs, dargs, psizes, order
Arguments arguments_of(const TypeContents& type) {
  if (!type.has_large_counts) return {type.integers, type.addresses};
  Arguments arguments{type.integers};
  auto first = arguments.integers.begin();
  auto last = arguments.integers.end();
  if (type.combiner == MPI_COMBINER_SUBARRAY) {
    ++first;
    --last;
  } else if (type.combiner == MPI_COMBINER_DARRAY) {
    first += 3;
    last = first + type.integers[2];
  }
  arguments.large_counts.assign(first, last);
  arguments.large_counts.insert(arguments.large_counts.end(), type.addresses.begin(),
                                type.addresses.end());
  arguments.integers.erase(first, last);
  return arguments;
}

const TypeContents& contents_of(MPI_Datatype datatype) {
  return *to_type_object(datatype, "datatype").contents;
}

void require_usual_constructor(MPI_Datatype datatype) {
  if (contents_of(datatype).has_large_counts)
    reject(MPI_ERR_TYPE, "datatype is from a large-count constructor; use this call's _c form");
}

void check_room(std::size_t room, std::size_t needed, const char* argument) {
  if (room < needed) {
    reject(MPI_ERR_ARG, "{} is {}, but MPI_Type_get_envelope asks for {}", argument, room, needed);
  }
}

}  // namespace

void type_get_envelope_c(MPI_Datatype datatype, MPI_Count& integers, MPI_Count& addresses,
                         MPI_Count& large_counts, MPI_Count& datatypes, int& combiner) {
  const TypeContents& contents = contents_of(datatype);
  const Arguments arguments = arguments_of(contents);
  integers = std::ssize(arguments.integers);
  addresses = std::ssize(arguments.addresses);
  large_counts = std::ssize(arguments.large_counts);
  datatypes = std::ssize(contents.components);
  combiner = contents.combiner;
}

void type_get_envelope(MPI_Datatype datatype, int& integers, int& addresses, int& datatypes,
                       int& combiner) {
  require_usual_constructor(datatype);
  const TypeContents& contents = contents_of(datatype);
  integers = static_cast<int>(contents.integers.size());
  addresses = static_cast<int>(contents.addresses.size());
  datatypes = static_cast<int>(contents.components.size());
  combiner = contents.combiner;
}

void type_get_contents_c(MPI_Datatype datatype, std::span<int> integers,
                         std::span<MPI_Aint> addresses, std::span<MPI_Count> large_counts,
                         std::span<MPI_Datatype> datatypes) {
  const TypeContents& contents = contents_of(datatype);
  if (contents.combiner == MPI_COMBINER_NAMED) {
    reject(MPI_ERR_TYPE, "datatype is predefined, and has no contents");
  }
  const Arguments arguments = arguments_of(contents);
  check_room(integers.size(), arguments.integers.size(), "max_integers");
  check_room(addresses.size(), arguments.addresses.size(), "max_addresses");
  check_room(large_counts.size(), arguments.large_counts.size(), "max_large_counts");
  check_room(datatypes.size(), contents.components.size(), "max_datatypes");
  std::ranges::copy(arguments.integers, integers.begin());
  std::ranges::copy(arguments.addresses, addresses.begin());
  std::ranges::copy(arguments.large_counts, large_counts.begin());
  std::ranges::transform(contents.components, datatypes.begin(), new_reference);
}

void type_get_contents(MPI_Datatype datatype, std::span<int> integers,
                       std::span<MPI_Aint> addresses, std::span<MPI_Datatype> datatypes) {
  require_usual_constructor(datatype);
  type_get_contents_c(datatype, integers, addresses, {}, datatypes);
}

}  // namespace tocsin::mpi
