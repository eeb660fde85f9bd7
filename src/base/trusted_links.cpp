#include "base/trusted_links.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <climits>
#include <optional>
#include <string>

namespace tocsin {
namespace {

constexpr int links_max = 40;  // As in the kernel.
constexpr int folder_flags = O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC;

// The owner and the target are read through one descriptor, so both are of the same link.
std::optional<std::string> read_trusted_link(int folder, const std::string& name) {
  const Descriptor link(::openat(folder, name.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
  struct stat status {};
  if (!link || ::fstat(link.get(), &status) != 0) return std::nullopt;
  if (!S_ISLNK(status.st_mode) || (status.st_uid != 0 && status.st_uid != ::geteuid())) {
    errno = S_ISLNK(status.st_mode) ? ELOOP : ENOTDIR;
    return std::nullopt;
  }
  std::array<char, PATH_MAX> target;
  const ssize_t size = ::readlinkat(link.get(), "", target.data(), target.size());
  if (size < 0) return std::nullopt;
  return std::string(target.data(), size);
}

// In a user namespace, root's links on the way to these belong to nobody.
bool names_own_descriptor(std::string_view path) {
  if (path == "/dev/stdout" || path == "/dev/stderr") return true;
  const std::string_view folder = path.substr(0, path.rfind('/'));
  return folder == "/dev/fd" || folder == "/proc/self/fd";
}

bool is_in_proc(int folder) {
  struct statfs status {};
  return ::fstatfs(folder, &status) == 0 && status.f_type == PROC_SUPER_MAGIC;
}

// A hard link can be planted too, so the file is truncated only once it has been looked at.
Descriptor accept_file(Descriptor file, int folder, int flags) {
  struct stat own {};
  struct stat above {};
  if (::fstat(file.get(), &own) != 0 || ::fstat(folder, &above) != 0) return {};
  if (own.st_nlink > 1 && above.st_uid != own.st_uid) {
    errno = EMLINK;
    return {};
  }
  const bool must_truncate = (flags & O_TRUNC) != 0 && S_ISREG(own.st_mode);
  return must_truncate && ::ftruncate(file.get(), 0) != 0 ? Descriptor() : std::move(file);
}

}  // namespace

Descriptor open_folder_by_trusted_links(std::string_view path) {
  Descriptor folder(::open("/", folder_flags));
  std::string rest(path);
  for (int link_count = 0; folder && !rest.empty();) {
    const std::string name = rest.substr(0, rest.find('/'));
    rest.erase(0, name.size() + 1);
    if (name.empty()) continue;
    Descriptor next(::openat(folder.get(), name.c_str(), folder_flags));
    if (next || errno != ENOTDIR) {
      folder = std::move(next);
      continue;
    }
    errno = ELOOP;
    const std::optional<std::string> target =
        ++link_count <= links_max ? read_trusted_link(folder.get(), name) : std::nullopt;
    if (!target) return {};
    if (target->starts_with('/')) folder.reset(::open("/", folder_flags));
    rest.insert(0, *target + '/');
  }
  return folder;
}

Descriptor open_file_by_trusted_links(std::string_view path, int flags, mode_t mode) {
  std::string way(path);
  for (int link_count = 0; link_count <= links_max; ++link_count) {
    if (names_own_descriptor(way)) return Descriptor(::open(way.c_str(), flags, mode));
    const std::size_t slash = way.rfind('/');
    const std::string name = way.substr(slash + 1);
    way.resize(slash + 1);
    const Descriptor folder = open_folder_by_trusted_links(way);
    if (!folder) return {};
    Descriptor file(::openat(folder.get(), name.c_str(), (flags & ~O_TRUNC) | O_NOFOLLOW, mode));
    if (file) return accept_file(std::move(file), folder.get(), flags);

    const auto target = errno == ELOOP ? read_trusted_link(folder.get(), name) : std::nullopt;
    if (!target) return {};
    // The kernel's links to descriptors lead straight to their files, and not by their text.
    if (is_in_proc(folder.get())) return Descriptor(::openat(folder.get(), name.c_str(), flags));
    if (target->starts_with('/')) way.clear();
    way += *target;
  }
  errno = ELOOP;
  return {};
}

}  // namespace tocsin
