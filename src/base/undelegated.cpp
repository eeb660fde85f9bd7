#include "base/undelegated.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>

namespace tocsin {

// Linux's client asks for none if the file is opened with O_DIRECT.
Descriptor open_undelegated_in(int folder, const char* name, int flags) {
  struct statfs disk {};
  const bool may_get_one =
      (flags & (O_WRONLY | O_PATH | O_DIRECTORY)) == 0 &&
      (folder == AT_FDCWD ? ::statfs(name, &disk) : ::fstatfs(folder, &disk)) == 0 &&
      disk.f_type == NFS_SUPER_MAGIC;
  Descriptor file(::openat(folder, name, flags | O_CLOEXEC | (may_get_one ? O_DIRECT : 0), 0600));
  if (file && may_get_one) ::fcntl(file.get(), F_SETFL, flags);
  return file;
}

}  // namespace tocsin
