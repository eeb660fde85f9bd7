#pragma once

#include <sys/types.h>
#include <sys/user.h>

namespace tocsin::snapshot::files {

// Takes the journals out of what getdents64 has just given `thread`, so that a program which lists,
// copies or empties its folder does as it would unprotected. Throws Error.
void hide_journals(pid_t thread, user_regs_struct registers);

}  // namespace tocsin::snapshot::files
