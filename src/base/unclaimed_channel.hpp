// A wrapper that does not load src/preload may clear the environment, and with it the way to the
// agent. It usually leaves the descriptors open. So a rank's channel bears a mark until MPI_Init,
// which all its copies share: the signal that would announce input, if anybody asked for that.
#pragma once

#include <fcntl.h>

#include <csignal>

namespace tocsin {

inline constexpr int unclaimed_channel_signal = SIGSTKFLT;  // No program has a use for it.

inline void mark_channel(int channel, bool is_unclaimed) {
  ::fcntl(channel, F_SETSIG, is_unclaimed ? unclaimed_channel_signal : 0);
}

// False for a descriptor that is closed on exec.
[[nodiscard]] inline bool passes_on_unclaimed_channel(int descriptor) {
  return ::fcntl(descriptor, F_GETSIG) == unclaimed_channel_signal &&
         ::fcntl(descriptor, F_GETFD) == 0;
}

}  // namespace tocsin
