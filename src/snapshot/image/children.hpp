// A process's children are saved as its relatives (../family). But most are commands that end in a
// moment, and one of those may be computing where it cannot be parked, or have a socket. So a
// checkpoint first waits for the children that it has not seen before.
#pragma once

#include "snapshot/image/obstacle.hpp"

namespace tocsin::image {

// No checkpoint will wait for the children that the process has now: those that a script has left
// it by `exec program`, or the workers of a pool, which have outlasted one wait.
void note_lasting_children();
// In a restored process, gives those their new pids.
void renew_lasting_children();

// Names any other child that runs. One that has ended is a relative too: a restore makes it again,
// so that the process can collect its status.
[[nodiscard]] MaybeObstacle check_for_children();

}  // namespace tocsin::image
