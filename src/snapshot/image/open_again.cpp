#include "snapshot/image/open_again.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <cerrno>
#include <thread>

#include "base/descriptor.hpp"
#include "base/time.hpp"
#include "snapshot/image/proc.hpp"

namespace tocsin::image {
namespace {

constexpr mode_t owner_access = S_IRUSR | S_IWUSR;
// Other ranks may be doing the same to this file, and put the mode back first.
constexpr int tries_max = 1000;

}  // namespace

// The tracer records each change of mode, so a fault between the two is undone like any other.
int open_again(const std::string& path, int flags) {
  int opened = ::open(path.c_str(), flags);
  if (opened >= 0 || errno != EACCES) return opened;
  const Descriptor file(::open(path.c_str(), O_PATH | O_CLOEXEC | (flags & O_NOFOLLOW)));
  const ShortText link("/proc/self/fd/{}", file.get());
  for (int tries = 0; tries < tries_max; ++tries) {
    struct stat status {};
    if (::fstat(file.get(), &status) < 0 || status.st_uid != ::geteuid()) break;
    // Only a process that has seen the narrow mode puts it back, so that one is the last.
    const mode_t mode = status.st_mode & ALLPERMS;
    const bool is_narrow = (mode & owner_access) != owner_access;
    if (is_narrow && ::chmod(link.c_str(), mode | owner_access) < 0) break;
    opened = ::open(link.c_str(), flags & ~O_NOFOLLOW);
    const int error = errno;
    if (is_narrow) ::chmod(link.c_str(), mode);
    errno = error;
    if (opened >= 0 || error != EACCES) return opened;
    std::this_thread::sleep_for(1ms);
  }
  errno = EACCES;
  return -1;
}

}  // namespace tocsin::image
