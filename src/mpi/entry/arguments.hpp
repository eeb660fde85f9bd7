// The checks that the generated entry points make. Each returns its argument, or rejects the call.
#pragma once

#include <mpi.h>

#include <limits>
#include <span>
#include <utility>
#include <vector>

#include "messaging/groups/communicator.hpp"
#include "mpi/entry/result.hpp"

namespace tocsin::mpi {

inline constexpr int tag_max = std::numeric_limits<int>::max();

template <typename T>
T* not_null(T* pointer, const char* name) {
  if (pointer == nullptr) reject(MPI_ERR_ARG, "{} is a null pointer", name);
  return pointer;
}

template <typename Integer>
Integer checked_count(Integer count, const char* name) {
  if (count < 0) reject(MPI_ERR_COUNT, "{} is {}, but must not be negative", name, count);
  return count;
}

template <typename Integer>
Integer checked_natural(Integer number, const char* name) {
  if (number < 0) reject(MPI_ERR_ARG, "{} is {}, but must not be negative", name, number);
  return number;
}

inline int checked_tag(int tag, const char* name) {
  if (tag < 0) reject(MPI_ERR_TAG, "{} is {}, but must be from 0 to MPI_TAG_UB", name, tag);
  return tag;
}

inline int checked_tag_or_any(int tag, const char* name) {
  return tag == MPI_ANY_TAG ? tag : checked_tag(tag, name);
}

inline int checked_rank(int rank, const messaging::Communicator& comm, const char* name,
                        int error_class = MPI_ERR_RANK) {
  if (rank < 0 || rank >= comm.peer_count()) {
    reject(error_class, "{} is {}, but the ranks are 0 to {}", name, rank, comm.peer_count() - 1);
  }
  return rank;
}

inline int checked_destination(int rank, const messaging::Communicator& comm, const char* name) {
  return rank == MPI_PROC_NULL ? rank : checked_rank(rank, comm, name);
}

inline int checked_source(int rank, const messaging::Communicator& comm, const char* name) {
  return rank == MPI_ANY_SOURCE ? rank : checked_destination(rank, comm, name);
}

inline int checked_root(int rank, const messaging::Communicator& comm, const char* name) {
  if (comm.is_inter() && (rank == MPI_ROOT || rank == MPI_PROC_NULL)) return rank;
  return checked_rank(rank, comm, name, MPI_ERR_ROOT);
}

// MPICH needs no datatype for no items, and its programs rely on that.
inline MPI_Datatype byte_if_empty(MPI_Count count, MPI_Datatype datatype) {
  return datatype == MPI_DATATYPE_NULL && count == 0 ? MPI_BYTE : datatype;
}

// With a derived datatype a null buffer is MPI_BOTTOM, and the datatype holds the addresses.
template <typename Void>
Void* checked_buffer(Void* buffer, MPI_Count count, MPI_Datatype datatype, const char* name) {
  if (buffer == nullptr && count > 0 && static_cast<unsigned>(datatype) >> 30 != 3) {
    reject(MPI_ERR_BUFFER, "{} is a null pointer, but the count is {}", name, count);
  }
  return buffer;
}

template <typename T>
std::span<T> to_span(T* items, MPI_Count length, const char* name) {
  if (length <= 0) return {};
  return {not_null(items, name), static_cast<std::size_t>(length)};
}

template <typename T, typename Check>
std::span<T> each_checked(std::span<T> items, Check check) {
  for (const T& item : items) check(item);
  return items;
}

inline std::vector<MPI_Count> widened(std::span<const int> items) {
  return {items.begin(), items.end()};
}

// Stands in for an int that a call returns a large count in. The destructor stores the count, or
// MPI_UNDEFINED if it does not fit.
class Narrowed {
 public:
  explicit Narrowed(int& target) : target_(target), wide_(target) {}
  Narrowed(const Narrowed&) = delete;
  ~Narrowed() { target_ = std::in_range<int>(wide_) ? static_cast<int>(wide_) : MPI_UNDEFINED; }
  operator MPI_Count&() { return wide_; }

 private:
  int& target_;
  MPI_Count wide_;
};

// Null if the application ignores the statuses. A null pointer means the same, since that is Open
// MPI's MPI_STATUS_IGNORE.
inline MPI_Status* unless_ignored(MPI_Status* statuses) {
  return statuses == MPI_STATUS_IGNORE ? nullptr : statuses;
}

template <typename Status>
Status* checked_status(Status* status, const char* name) {
  if (status == MPI_STATUS_IGNORE) reject(MPI_ERR_ARG, "{} must not be MPI_STATUS_IGNORE", name);
  return not_null(status, name);
}

}  // namespace tocsin::mpi
