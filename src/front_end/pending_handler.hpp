// A program may leave its error handler by longjmp. So the handler is put off until the failed call
// has converted its arguments back: a request that was freed must be null by then.
#pragma once

#include <mpi.h>

#include <utility>
#include <variant>

#include "families.hpp"
#include "mpi/entry/adapters.hpp"

namespace tocsin::front_end {

using Function = mpi::AnyFunction;

struct PendingHandler {
  // Converts the owner and the code, which are ours, and calls the program's function.
  void (*forward)(const PendingHandler&) = nullptr;
  Function function = nullptr;
  std::variant<int, MPI_File> owner;
  int code = MPI_SUCCESS;
};

inline thread_local PendingHandler pending_handler;

inline void run_pending_handler() {
  const PendingHandler handler = std::exchange(pending_handler, {});
  if (handler.forward != nullptr) handler.forward(handler);
}

// Every call ends with this. It returns the other interface's code for ours.
inline int conclude(int error) {
  if (error != MPI_SUCCESS) [[unlikely]] {
    run_pending_handler();
  }
  return Error::from_core(error);
}

}  // namespace tocsin::front_end
