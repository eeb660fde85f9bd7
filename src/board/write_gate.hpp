#pragma once

#include "board/board.hpp"

namespace tocsin::board {

// From now on, each thread of this process looks at the lease before it changes a file through the
// C library, and waits while that has lapsed.
//
// The supervisor and the lease watchdog stop a whole process, but they have to run first. When a
// frozen node thaws after its eviction, the program's own threads may be the first to run, and
// would write among the records of their replacement. With the gate, only a call that was already
// past it can land.
void install_write_gate(const Board& board);

}  // namespace tocsin::board
