// The job's calls that meet a folder which an undo has left in place and hidden
// (files/journal/left_folders.hpp). These functions throw Error.
#pragma once

#include <sys/user.h>

#include <sys/types.h>

#include <optional>
#include <string>

#include "snapshot/files/recording/changes.hpp"
#include "snapshot/files/tracee.hpp"

namespace tocsin::snapshot::files {

struct LeftFolderCall {
  enum class Kind : std::uint8_t {
    reveals,    // A mkdir of a hidden folder. It does not run.
    hides,      // A rmdir of a spared folder. It does not run either.
    needs_way,  // Any other call that needs the name, or takes away the folder above. It runs.
  };

  Kind kind = Kind::needs_way;
  std::string path;
  mode_t mode = 0;  // Of a mkdir.
};

// Empty if `change` has nothing to do with such a folder. Throws LookupError with ENOENT if its
// call needs a path that is hidden.
[[nodiscard]] std::optional<LeftFolderCall> find_left_folder_call(const change::Change& change);

// Does what the call of `thread` would have done. The call has been recorded, and is to be skipped.
void stand_in_for(const LeftFolderCall& call, pid_t thread);

// For any trapped call. If it only looks up a path (image/lookup_calls.hpp), this brings the node's
// cache of that path up to date (files/missing_names.hpp), and tells whether the path is hidden.
[[nodiscard]] bool looks_up_hidden_path(long number, const Tracee& call);

// At the return of any call. If it is stat or its kin, this takes the hidden folders out of the
// count of links (image/hidden_links.hpp).
void show_visible_links(pid_t thread, const user_regs_struct& call);
// `address` is that of the query in the thread's memory.
void answer_hidden_links_query(pid_t thread, std::uint64_t address);

}  // namespace tocsin::snapshot::files
