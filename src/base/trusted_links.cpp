#include "base/trusted_links.hpp"

#include <fcntl.h>
#include <sys/stat.h>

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

}  // namespace tocsin
