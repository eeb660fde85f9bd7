#pragma once

#include <sys/types.h>
#include <sys/user.h>

namespace tocsin::snapshot::files {

// An O_TMPFILE that has been linked, and has lost that name, cannot be linked again. The kernel
// does not show which are in that state, so this marks one as it is linked
// (image/unlinked_state.hpp). Call it for any call that has returned.
void mark_linked_tmpfile(pid_t thread, const user_regs_struct& call);

}  // namespace tocsin::snapshot::files
