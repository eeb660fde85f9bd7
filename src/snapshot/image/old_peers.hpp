// A Unix socket tells the pid of its peer, by SO_PEERCRED, and with SO_PASSCRED that of each
// message's sender. A restored process is given the old pids (diversion.hpp). A restored socket was
// made by a restorer, so its peer has to be remembered.
#pragma once

#include "snapshot/image/draft.hpp"
#include "snapshot/image/system_call.hpp"

namespace tocsin::image {

// Once a save has listed the open files.
void note_peers(const Draft& draft);
// In a restored process that has a tracer, once its descriptors are in place.
void renew_peers();

// Makes a call of getsockopt for SO_PEERCRED, or of setsockopt for SO_PASSCRED.
[[nodiscard]] long use_credentials(const SystemCall& call);

}  // namespace tocsin::image
