// No fence stops a call by path that has passed its check. If its node falls silent then, the call
// may land at any later time, on whatever has that name by then. An undo rules that out in one of
// two ways (journal/harmless-calls.md):
//
//   On a file server   The tracer has made the call through a name that the undo takes away
//                      (tracer/fenced_calls.hpp).
//   On a local disk    The silent node runs on this very machine, so the undo kills it if it lives.
//
// These functions throw Error.
#pragma once

#include "snapshot/files/undo/history.hpp"

namespace tocsin::snapshot::files {

// Does the first for each fenced writer, and takes back a rename that is half done.
void close_fenced_calls(const Journal& journal, const History& history);

// Does the second for each of the writers that `may_wake` which nothing else could stop. Returns
// the others, or throws if one of them has a call under way.
[[nodiscard]] std::set<std::string> stop_late_calls(const Journal& journal, const History& history,
                                                    std::set<std::string> may_wake);

}  // namespace tocsin::snapshot::files
