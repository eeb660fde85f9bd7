// A rank may open a file that mpiexec was started with for itself too, even under the same number,
// and then has an offset of its own. A mark on the inherited open file description tells the two
// apart. It is the signal that announces input, for which naming the default changes nothing.
#pragma once

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>

namespace tocsin {

[[nodiscard]] inline bool is_marked_as_inherited(int descriptor) {
  return ::syscall(SYS_fcntl, descriptor, F_GETSIG) != 0;
}

inline void mark_as_inherited(int descriptor) {
  if (!is_marked_as_inherited(descriptor)) ::fcntl(descriptor, F_SETSIG, SIGIO);
}

}  // namespace tocsin
