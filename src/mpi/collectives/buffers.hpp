// Checks the arguments that describe a collective's buffers, in each of the forms that MPI has.
#pragma once

#include <mpi.h>

#include <cstddef>
#include <type_traits>
#include <vector>

#include "messaging/collectives/intercomm_collectives.hpp"
#include "messaging/groups/communicator.hpp"
#include "mpi/datatypes/handles.hpp"
#include "mpi/entry/arguments.hpp"

namespace tocsin::mpi {

using messaging::IntegerArray;

// The standard's names for the arguments, for error messages.
struct BufferNames {
  const char* buffer;
  const char* count;
  const char* type;
};
template <typename Memory>
inline constexpr BufferNames usual_names =
    std::is_const_v<Memory> ? BufferNames{"sendbuf", "sendcount", "sendtype"}
                            : BufferNames{"recvbuf", "recvcount", "recvtype"};

template <typename Memory>
messaging::TypedMemory<Memory> to_buffer(Memory* base, MPI_Count count, MPI_Datatype type,
                                         const BufferNames& names = usual_names<Memory>) {
  checked_count(count, names.count);
  type = byte_if_empty(count, type);
  if (base == MPI_IN_PLACE && count > 0) {
    reject(MPI_ERR_BUFFER, "{} cannot be MPI_IN_PLACE in this call, at this rank", names.buffer);
  }
  const messaging::Datatype& layout = to_datatype(type, names.type);
  return {checked_buffer(base, count, type, names.buffer), static_cast<std::size_t>(count),
          &layout};
}

template <typename Memory>
messaging::collectives::BlocksOf<Memory> to_blocks(Memory* base, MPI_Count count,
                                                   MPI_Datatype type) {
  return messaging::collectives::BlocksOf<Memory>(to_buffer(base, count, type));
}

template <typename Memory>
void check_arrays(IntegerArray counts, IntegerArray displacements, int ranks) {
  if (ranks == 0) return;
  if (counts.is_null()) reject(MPI_ERR_ARG, "{}s is a null pointer", usual_names<Memory>.count);
  if (displacements.is_null()) reject(MPI_ERR_ARG, "the array of displacements is a null pointer");
}

template <typename Memory>
messaging::collectives::BlocksOf<Memory> to_blocks(Memory* base, IntegerArray counts,
                                                   IntegerArray displacements, MPI_Datatype type,
                                                   int ranks) {
  check_arrays<Memory>(counts, displacements, ranks);
  MPI_Count largest = 0;
  for (int rank = 0; rank < ranks; ++rank) {
    largest = std::max(largest, checked_count(counts[rank], usual_names<Memory>.count));
  }
  return {base, counts, displacements, *to_buffer(base, largest, type).type};
}

// With a type for each rank, displacements are in bytes.
template <typename Memory>
std::vector<messaging::TypedMemory<Memory>> to_block_list(Memory* base, IntegerArray counts,
                                                          IntegerArray displacements,
                                                          const MPI_Datatype* types, int ranks) {
  check_arrays<Memory>(counts, displacements, ranks);
  std::vector<messaging::TypedMemory<Memory>> blocks;
  for (int rank = 0; rank < ranks; ++rank) {
    Memory* start = base == MPI_IN_PLACE ? base : messaging::displaced(base, displacements[rank]);
    blocks.push_back(to_buffer(start, counts[rank], not_null(types, "the array of types")[rank]));
  }
  return blocks;
}

// MPI_IN_PLACE is invalid on an intercommunicator, where `to_buffer` will reject it.
[[nodiscard]] inline bool in_place(const void* buffer, const messaging::Communicator& comm) {
  return buffer == MPI_IN_PLACE && !comm.is_inter();
}

inline void sign_root(messaging::collectives::Schedule& schedule, int root,
                      const messaging::Communicator& comm) {
  schedule.sign_root(root == MPI_ROOT ? comm.rank() : root);
}

[[nodiscard]] inline const messaging::collectives::Layout& layout_of(
    messaging::Communicator& comm) {
  return comm.collectives().local();
}

[[nodiscard]] inline const messaging::collectives::Layout& reduction_layout_of(
    messaging::Communicator& comm) {
  return comm.collectives().by_home();
}

[[nodiscard]] inline messaging::collectives::IntercommCollectives intercomm_collectives(
    messaging::collectives::Schedule& schedule, messaging::Communicator& comm) {
  return {schedule, reduction_layout_of(comm), comm.collectives().remote()};
}

}  // namespace tocsin::mpi
