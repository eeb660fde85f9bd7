// The locking and error handling around every MPI call.
#pragma once

#include <mpi.h>

#include <cstdint>
#include <mutex>

#include "mpi/communicators/handles.hpp"
#include "mpi/entry/inexact_results.hpp"
#include "mpi/entry/result.hpp"
#include "mpi/environment/process.hpp"
#include "mpi/errors/dispatch.hpp"

namespace tocsin::mpi {

enum class When : std::uint8_t { running, anytime };

// Takes the library's lock, which is used only between MPI_Init and MPI_Finalize.
template <When when>
[[nodiscard, gnu::always_inline]] inline std::unique_lock<messaging::Engine> lock_library() {
  const Phase now = phase.load(std::memory_order_acquire);
  if (now == Phase::running) [[likely]] {
    return std::unique_lock(engine());
  }
  if (when == When::running) {
    reject(MPI_ERR_OTHER, "it was called {}",
           now == Phase::before_init ? "before MPI_Init" : "after MPI_Finalize");
  }
  return {};
}

// Runs `body` as the MPI call named `call`, and returns its error code. A failure goes to the error
// handler of `owner`, a communicator or a window. The handler runs last, with no lock held and no
// destructors pending, because fault-tolerant programs leave their handlers by longjmp or by
// throwing.
template <When when, typename Body>
int enter(const char* call, int owner, Body body) {
  HandlerCall handler;
  try {
    const InexactResults allowed;
    const auto lock = lock_library<when>();
    // A blocking call releases the lock, and another thread may then free the communicator.
    const messaging::Communicator::Use held(
        lock && lock.mutex()->allows_threads() ? find_comm(owner) : nullptr);
    const Result result = body();
    if (!result.failed()) [[likely]] {
      return MPI_SUCCESS;
    }
    handler = dispatch(call, owner, result.failure());
  } catch (...) {
    const auto lock = lock_library<When::anytime>();
    handler = dispatch(call, owner, current_failure());
  }
  return handler.run();
}

}  // namespace tocsin::mpi
