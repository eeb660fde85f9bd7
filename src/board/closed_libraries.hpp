// A library that is opened, called and closed between two MPI calls is in no list that we could
// read afterwards, so we have to see the call of dlclose.
#pragma once

namespace tocsin::board {

// From now on, `look` is called before and after each dlclose. Call this from a constructor: only
// then can no other object be half relocated.
void watch_closed_libraries(void (*look)());

}  // namespace tocsin::board
