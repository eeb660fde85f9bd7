// An NFS client removes a file that it has open by renaming it to `.nfsXXXX`, and removes that name
// at the last close. A client that has lost power never does. The name then stays for ever, and its
// folder cannot be removed, by the program or by an undo. So the survivors remove it.
//
// Other programs' hidden files may lie in the same folder, and may have got the inode number of a
// file that the job has removed. So a name goes only if it has the file handle of a `MayBeHidden`
// record, which the file server never gives to another file.
#pragma once

#include "snapshot/files/undo/history.hpp"

namespace tocsin::snapshot::files {

// Removes the hidden names of fenced nodes' files. Nothing needs them: a checkpoint has its own
// copy of each such file, and an undo has a link in the journal. Throws Error.
void remove_hidden_files_of_lost_nodes(const Journal& journal, const History& history);

}  // namespace tocsin::snapshot::files
