// Routes a failure to its error handler.
#pragma once

#include <mpi.h>

#include <cstdint>

#include "mpi/entry/result.hpp"
#include "mpi/errors/errhandler.hpp"

namespace tocsin::mpi {

// An error handler's invocation, deferred until the MPI call has released its lock and resources.
struct HandlerCall {
  HandlerFunction function;
  MPI_Comm comm = MPI_COMM_NULL;
  int code = MPI_SUCCESS;
  int returned = MPI_SUCCESS;

  [[nodiscard]] int run() const {
    // A file's handler reads a whole pointer here, and any other handler the low half.
    std::uintptr_t given_handle = static_cast<std::uint32_t>(comm);
    function(reinterpret_cast<int*>(&given_handle), code);
    return returned;
  }
};

// Ends the job instead of returning if the handler is fatal.
[[nodiscard, gnu::cold]] HandlerCall dispatch(const char* call, int owner, const Failure& failure);

// Converts the current exception to a Failure. An exception from application code is rethrown.
[[nodiscard, gnu::cold]] Failure current_failure();

// An error with no communicator, or with an invalid one, is raised on MPI_COMM_WORLD as in MPI 3,
// or, if only that one's handler is fatal, on MPI_COMM_SELF as in MPI 4.
[[nodiscard]] messaging::Communicator& default_error_comm();

}  // namespace tocsin::mpi
