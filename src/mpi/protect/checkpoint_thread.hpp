#pragma once

#include "messaging/engine/engine.hpp"

namespace tocsin::mpi {

// Starts the thread that saves a protected process whenever its agent asks, whether the program is
// computing or waiting in MPI. A restored process goes on from within that thread.
//
// A signal handler could not do this: it may have interrupted malloc or the engine. The thread
// instead takes the library's lock like any other, and parks the program's threads only then.
//
// Call it at the end of MPI_Init.
void start_checkpoint_thread(messaging::Engine& engine);

}  // namespace tocsin::mpi
