// MPI_Comm_idup and MPIX_Comm_ishrink keep the address of the new handle, and set it to null if
// they fail later. So our form of that handle must live until the request completes, and is then
// converted again.
#pragma once

#include <mpi.h>

#include <cstdint>
#include <functional>
#include <memory>

#include "base/lent_variable.hpp"
#include "front_end/arguments.hpp"

namespace tocsin::front_end {

struct PendingComm {
  std::unique_ptr<MPI_Comm> handle;
  std::function<void()> report_failure;
};

void add_pending_comm(MPI_Request request, PendingComm pending);
// How many have ever been added.
[[nodiscard]] std::uint64_t pending_comms_added();
// Does nothing for a request of another kind. Another thread may have been given the same handle
// since the request ended, so only the first `added` count: those from before the wait began.
void complete_pending_comm(MPI_Request request, std::uint64_t added);

// `start` takes `inputs`, and then the addresses of the two results.
template <typename CommConverter, typename RequestConverter>
int create_later(auto start, typename CommConverter::Theirs* newcomm,
                 typename RequestConverter::Theirs* request, auto... inputs) {
  auto handle = std::make_unique<MPI_Comm>(MPI_COMM_NULL);
  MPI_Request started = MPI_REQUEST_NULL;
  const int error = start(inputs..., newcomm != nullptr ? handle.get() : nullptr,
                          request != nullptr ? &started : nullptr);
  if (newcomm == nullptr || request == nullptr) return error;
  *newcomm = CommConverter::from_core(*handle);
  *request = RequestConverter::from_core(started);
  const auto report_failure = [newcomm, returned = *newcomm] {
    replace_if_unchanged(newcomm, returned, CommConverter::from_core(MPI_COMM_NULL));
  };
  if (started != MPI_REQUEST_NULL) add_pending_comm(started, {std::move(handle), report_failure});
  return error;
}

// Converts the requests of a wait or a test.
template <typename Converter>
struct Awaited : Converter {
  std::uint64_t added = pending_comms_added();

  void before_replacing(typename Converter::Theirs old, MPI_Request now) const {
    if (now == MPI_REQUEST_NULL) complete_pending_comm(Converter::to_core(old), added);
  }
};

}  // namespace tocsin::front_end
