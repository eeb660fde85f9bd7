#pragma once

#include <mutex>

#include "messaging/engine/engine.hpp"

namespace tocsin::mpi {

// Starts the library if it is not running, keeps it running until `end_session`, and returns its
// lock.
[[nodiscard]] std::unique_lock<messaging::Engine> begin_session();
void end_session();
// Sets ProcessSlot::is_outside_mpi, under the lock. A restored process has to, since its slot is
// new.
void publish_use_of_mpi();

// The level that the library provides, such as "MPI_THREAD_SINGLE".
[[nodiscard]] const char* thread_level_name();

}  // namespace tocsin::mpi
