// Calls that give a process some state which cannot be read back, and so cannot be saved. Once one
// has succeeded, the process and its later children are named as obstacles to a checkpoint.
//
// The list is closed: a system call or an option of prctl(2) that is newer than this code counts
// too. journal/closed-list.md sorts the older ones.
#pragma once

#include <linux/filter.h>
#include <sys/user.h>

#include <optional>
#include <string>
#include <vector>

namespace tocsin::snapshot::family {

struct UnsavedState {
  std::string text;  // Follows the name of the process, and gives the cure.
  bool outlasts_exec = false;
};

// For a call that is stopped at its start or at its return: what it gives if it succeeds.
[[nodiscard]] std::optional<UnsavedState> unsaved_state_from(const user_regs_struct& call);

// The part of a seccomp filter that stops those calls. It expects the call's number to be loaded.
// Any other call passes through, with its number loaded again.
[[nodiscard]] std::vector<sock_filter> unsaved_state_traps();

}  // namespace tocsin::snapshot::family
