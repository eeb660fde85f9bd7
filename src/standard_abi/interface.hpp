// What sets MPI 5's standard ABI apart, beyond the values in mpi/api/standard_abi.table. See
// front_end/README.md.
#pragma once

#include <mpi.h>

#include <array>
#include <cstdint>

#include "families.hpp"
#include "front_end/core.hpp"

namespace tocsin::front_end {

struct TheirStatus {
  int source;
  int tag;
  int error;
  // The ABI leaves these five integers to the library.
  int cancelled;
  std::uint32_t size_low;
  std::uint32_t size_high;
  std::array<int, 2> unused;
};

inline constexpr MPI_Offset their_displacement_current = -1;
inline constexpr std::intptr_t their_all_handles = 1;
inline constexpr std::intptr_t their_automatic_buffer = 2;

// A handle is a pointer that holds a number: one below 4096 if it is predefined, and else ours.
template <typename Family>
struct Pointer {
  using Core = int;
  using Theirs = void*;

  static int to_core(void* handle) {
    return Family::to_core(static_cast<int>(reinterpret_cast<std::uintptr_t>(handle)));
  }
  static void* from_core(int handle) {
    return reinterpret_cast<void*>(
        std::uintptr_t{static_cast<std::uint32_t>(Family::from_core(handle))});
  }
};

template <typename Void>
Void* to_location(Void* location) {
  return location;
}

template <typename Void>
Void* to_buffer(Void* buffer) {
  constexpr std::intptr_t in_place = 1;
  const auto address = reinterpret_cast<std::intptr_t>(buffer);
  if (address == in_place) return MPI_IN_PLACE;
  return address == their_automatic_buffer ? MPI_BUFFER_AUTOMATIC : buffer;
}

template <typename Int>
Int* to_array(Int* array) {
  constexpr std::intptr_t unweighted = 10;
  constexpr std::intptr_t weights_empty = 11;
  const auto address = reinterpret_cast<std::intptr_t>(array);
  if (address == unweighted) return MPI_UNWEIGHTED;
  return address == weights_empty ? MPI_WEIGHTS_EMPTY : array;
}

// MPI_STATUS_IGNORE is null.
template <typename Theirs>
Theirs* unless_ignored(Theirs* status) {
  return status;
}

// MPI_COMM_DUP_FN and its kin are the address 1.
template <typename Copy>
Copy* to_copy_function(Copy* function, Copy* duplicate) {
  return reinterpret_cast<std::intptr_t>(function) == 1 ? duplicate : function;
}

int construct_type(auto construct) { return construct(); }

inline int split_by_type(MPI_Comm comm, int type, int key, MPI_Info info, MPI_Comm* newcomm) {
  return core::Comm_split_type(comm, SplitType::to_core(type), key, info, newcomm);
}

}  // namespace tocsin::front_end
