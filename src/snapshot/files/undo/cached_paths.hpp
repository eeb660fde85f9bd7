// One node undoes a shared folder, and the others may go on believing for a minute that a restored
// file is missing, or has its later size. So the one lists the paths, and the others look them up.
#pragma once

#include <set>

#include "snapshot/files/messages.hpp"
#include "snapshot/files/missing_names.hpp"
#include "snapshot/files/undo/history.hpp"

namespace tocsin::snapshot::files {

// Both throw Error.
void publish_paths(const Journal& journal, const History& history, const Undo& request);
// `lists_seen` holds the lists that this node has been through, and is brought up to date.
void refresh_paths(const Journal& journal, std::set<std::string>& lists_seen,
                   MissingNames& missing);

}  // namespace tocsin::snapshot::files
