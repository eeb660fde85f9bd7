#include "base/trusted_links.hpp"

#include <fcntl.h>
#include <sys/stat.h>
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
  // The kernel's links to descriptors cannot be followed by their text, and no other user has any.
  if (path.starts_with("/dev/fd/") || path.starts_with("/proc/self/fd/"))
    return Descriptor(::open(std::string(path).c_str(), flags, mode));
  const std::size_t slash = path.rfind('/');
  const std::string name(path.substr(slash + 1));
  const Descriptor folder =
      open_folder_by_trusted_links(path.substr(0, std::max<std::size_t>(slash, 1)));
  if (!folder) return {};
  Descriptor file(::openat(folder.get(), name.c_str(), (flags & ~O_TRUNC) | O_NOFOLLOW, mode));
  if (!file) {
    const auto target = errno == ELOOP ? read_trusted_link(folder.get(), name) : std::nullopt;
    return target ? Descriptor(::openat(folder.get(), target->c_str(), flags, mode)) : Descriptor();
  }
  struct stat own {};
  struct stat above {};
  if (::fstat(file.get(), &own) != 0 || ::fstat(folder.get(), &above) != 0) return {};
  if (own.st_nlink > 1 && above.st_uid != own.st_uid) {
    errno = EMLINK;
    return {};
  }
  const bool must_truncate = (flags & O_TRUNC) != 0 && S_ISREG(own.st_mode);
  return must_truncate && ::ftruncate(file.get(), 0) != 0 ? Descriptor() : std::move(file);
}

}  // namespace tocsin
