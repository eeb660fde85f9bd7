#pragma once

#include <sys/types.h>
#include <sys/user.h>

#include <functional>
#include <string>

#include "snapshot/family/named_pids.hpp"

namespace tocsin::snapshot::files {

// Whether an entry is hidden from that thread, though others may see it. It may be empty.
using IsUnlisted = std::function<bool(const std::string& path, pid_t thread)>;

// Takes the journals and hidden folders out of what getdents64 has just given `thread`, so that a
// program which lists, copies or empties its folder does as it would unprotected. A listing of
// /proc gets the old `pids`, if there are any. Throws Error.
void edit_listing(pid_t thread, user_regs_struct registers,
                  const std::optional<family::IdView>& pids, const IsUnlisted& is_unlisted);

// At the start of such a listing of /proc, since an old pid may be longer than the new one.
void leave_room_for_pids(pid_t thread, user_regs_struct registers);

}  // namespace tocsin::snapshot::files
