// A library that is opened, called and closed between two MPI calls is in no list that we could
// read afterwards, so we have to see the call of dlclose.
#pragma once

#include <vector>

#include "board/code_file.hpp"

namespace tocsin::board {

// The libraries that have been unloaded since the last call, as `list_loaded_objects` gave them.
[[nodiscard]] std::vector<CodeFile> take_closed_libraries();

}  // namespace tocsin::board
