#pragma once

#include "snapshot/image/obstacle.hpp"

namespace tocsin::image {

// A script that ends in `exec program` leaves its children to the program. They are saved as its
// relatives.
void note_first_children();

// Any other child is the program's own, and is waited for. One that has ended is a relative too: a
// restore makes it again, so that the process can collect its status.
[[nodiscard]] MaybeObstacle check_for_children();

}  // namespace tocsin::image
