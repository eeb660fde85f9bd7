#pragma once

#include <mpi.h>

#include <atomic>

#include "mpi/entry/enter.hpp"

namespace tocsin::mpi {

// How many calls of MPI_T_init_thread have had no MPI_T_finalize yet.
inline constinit std::atomic<int> tool_interface_users = 0;

// Runs `body` as a call of the tool interface. That is independent of MPI_Init, and returns its
// errors without calling a handler.
template <typename Body>
int enter_tool_interface(When when, Body body) {
  if (when == When::running && tool_interface_users == 0) return MPI_T_ERR_NOT_INITIALIZED;
  try {
    return body().code();
  } catch (const Failure& failure) {
    return failure.code == MPI_ERR_ARG ? MPI_T_ERR_INVALID : failure.code;
  }
}

}  // namespace tocsin::mpi
