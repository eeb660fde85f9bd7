#include "snapshot/tracer/linked_tmpfiles.hpp"

#include <fcntl.h>

#include "base/descriptor.hpp"
#include "snapshot/files/file_system.hpp"
#include "snapshot/files/tracee.hpp"
#include "snapshot/image/unlinked_state.hpp"

namespace tocsin::snapshot::files {

void mark_linked_tmpfile(pid_t thread, const user_regs_struct& call) {
  if (call.orig_rax != SYS_linkat || call.rax != 0 ||
      (call.r8 & (AT_SYMLINK_FOLLOW | AT_EMPTY_PATH)) == 0)
    return;
  // The source is a descriptor, or a path that ends in its number.
  const Tracee tracee(thread, {});
  const std::string source = tracee.read_string(call.rsi).value_or("");
  const std::string file = tracee.descriptor(
      source.empty() ? static_cast<int>(call.rdi) : std::atoi(&source[source.rfind('/') + 1]));
  if (!image::is_path_of_tmpfile(read_link(file).value_or(""))) return;
  for (const int access : {O_RDONLY, O_WRONLY}) {
    if (const Descriptor opened{::open(file.c_str(), access | O_NONBLOCK | O_CLOEXEC)})
      return image::mark_as_removed(opened.get());
  }
}

}  // namespace tocsin::snapshot::files
