#include "agent/output/output_copy.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <utility>

#include "base/trusted_links.hpp"
#include "snapshot/files/file_system.hpp"

namespace tocsin::agent {
namespace {

bool set_aside(const std::string& path) {
  for (int number = 1;; ++number) {
    const std::string free = fmt::format("{}.{}", path, number);
    if (::access(free.c_str(), F_OK) < 0) return ::rename(path.c_str(), free.c_str()) == 0;
  }
}

}  // namespace

bool OutputCopy::open(const std::string& path, bool appends) {
  file_ = open_file_by_trusted_links(path, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC);
  struct stat status {};
  if (!file_ || ::fstat(file_.get(), &status) < 0) return false;
  if (!S_ISREG(status.st_mode)) return true;
  const bool is_locked = ::flock(file_.get(), LOCK_EX | LOCK_NB) < 0 && errno == EWOULDBLOCK;
  ::flock(file_.get(), LOCK_SH | LOCK_NB);
  if (is_locked || appends) return true;
  if (snapshot::files::is_networked(snapshot::files::path_through(file_.get()))) {
    if ((status.st_mode & S_ISVTX) != 0 && !std::exchange(has_set_aside_, true))
      return !set_aside(snapshot::files::resolve_path(path)) || open(path, appends);
    has_marked_ = ::fchmod(file_.get(), status.st_mode | S_ISVTX) == 0;
  }
  return ::ftruncate(file_.get(), 0) == 0;
}

void OutputCopy::release() const {
  struct stat status {};
  if (has_marked_ && ::fstat(file_.get(), &status) == 0)
    ::fchmod(file_.get(), status.st_mode & ~S_ISVTX);
}

}  // namespace tocsin::agent
