#include "snapshot/image/open_again.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <cerrno>
#include <thread>

#include "base/descriptor.hpp"
#include "base/error.hpp"
#include "base/time.hpp"
#include "base/trusted_links.hpp"
#include "snapshot/image/proc.hpp"

namespace tocsin::image {
namespace {

constexpr mode_t owner_access = S_IRUSR | S_IWUSR;
// Other ranks may be doing the same to this file, and put the mode back first.
constexpr int tries_max = 1000;

// The tracer records each change of mode, so a fault between the two is undone like any other.
int open_despite_mode(const Descriptor& file, int flags) {
  const ShortText link("/proc/self/fd/{}", file.get());
  int opened = ::open(link.c_str(), flags);
  if (opened >= 0 || errno != EACCES) return opened;
  for (int tries = 0; tries < tries_max; ++tries) {
    struct stat status {};
    if (::fstat(file.get(), &status) < 0 || status.st_uid != ::geteuid()) break;
    // Only a process that has seen the narrow mode puts it back, so that one is the last.
    const mode_t mode = status.st_mode & ALLPERMS;
    const bool is_narrow = (mode & owner_access) != owner_access;
    if (is_narrow && ::chmod(link.c_str(), mode | owner_access) < 0) break;
    opened = ::open(link.c_str(), flags);
    const int error = errno;
    if (is_narrow) ::chmod(link.c_str(), mode);
    errno = error;
    if (opened >= 0 || error != EACCES) return opened;
    std::this_thread::sleep_for(1ms);
  }
  errno = EACCES;
  return -1;
}

[[noreturn]] void throw_swapped(const std::string& path) {
  throw Error(fmt::format("somebody else has changed {}: it is not the file that was open", path));
}

int open_checked(const std::string& path, int flags, std::uint64_t owner) {
  if (path.starts_with("/proc/") || path == "/") return ::open(path.c_str(), flags);
  const std::size_t slash = path.rfind('/');
  const Descriptor folder = open_folder_by_trusted_links(path.substr(0, slash));
  if (!folder && errno == ELOOP) throw_swapped(path);
  if (!folder) return -1;
  const char* name = &path[slash + 1];
  const Descriptor entry(::openat(folder.get(), name, O_PATH | O_NOFOLLOW | O_CLOEXEC));
  struct stat status {};
  if (!entry || ::fstat(entry.get(), &status) != 0) return -1;

  const bool writes = (flags & O_ACCMODE) != O_RDONLY;
  const bool is_own = status.st_uid == ::geteuid();
  if (S_ISLNK(status.st_mode)) {
    // The user may have moved an input to another disk.
    if (writes || !is_own) throw_swapped(path);
    return ::openat(folder.get(), name, flags);
  }
  const bool is_foreign = !S_ISCHR(status.st_mode) && !is_own && status.st_uid != owner;
  if (S_ISFIFO(status.st_mode) || (writes && is_foreign)) throw_swapped(path);
  return open_despite_mode(entry, flags);
}

}  // namespace

std::string present_place_of(const std::string& path) {
  PlaceQuery query;
  if (path.size() >= query.path.size()) return path;
  path.copy(query.path.data(), path.size());
  std::ignore = ::write(PlaceQuery::address, &query, sizeof query);
  return query.path.data();
}

int open_again(const std::string& path, int flags, std::uint64_t owner) {
  const std::string place = present_place_of(path);
  return look_up_afresh(place, [&] { return open_checked(place, flags, owner); });
}

void refresh_folders_above(const std::string& path) {
  for (std::size_t slash = path.find('/'); slash != path.npos; slash = path.find('/', slash + 1))
    Descriptor(::open(path.substr(0, slash + 1).c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC))
        .reset();
}

}  // namespace tocsin::image
