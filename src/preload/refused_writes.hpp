// Tells the agent when a disk refuses a write for lack of room, since the program may not look at
// the result (agent/children/refused_writes.hpp). All these functions leave errno alone.
#pragma once

#pragma GCC visibility push(hidden)
namespace tocsin::preload {

// Returns whether the agent wants to be told.
bool begin_reporting_refusals();
// Takes the result of a call that writes, or that may report an earlier write's error, as `close`
// does on NFS. Returns it.
long report_if_refused(long result);
// Takes a write that has transferred too little. A full disk gives no error for the first such one.
void report_if_regular(int file);

}  // namespace tocsin::preload
#pragma GCC visibility pop
