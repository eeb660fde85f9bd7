#include "snapshot/files/missing_names.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "base/checksum.hpp"
#include "snapshot/files/file_system.hpp"
#include "snapshot/files/listed_folders.hpp"

namespace tocsin::snapshot::files {

void MissingNames::add(std::string_view path) {
  hashes_.insert(std::hash<std::string_view>()(path.substr(path.rfind('/') + 1)));
}

void MissingNames::doubt_all_on(std::uint64_t device) {
  doubted_devices_.insert(device);
  refreshed_.clear();
}

bool MissingNames::has_doubts() const { return !doubted_devices_.empty() || has_noted_listings(); }

void MissingNames::refresh(const std::string& path) const {
  constexpr std::size_t refreshed_max = 1 << 20;  // To forget a name only costs another look.
  if (!has_doubts()) return;
  if (refreshed_.size() > refreshed_max) refreshed_.clear();
  for (std::size_t slash = path.find('/'), next = 0; slash != path.npos; slash = next) {
    next = path.find('/', slash + 1);
    const std::string above = path.substr(0, slash + 1);
    const std::optional<Status> folder = cached_status_of(above);
    if (!folder) return;
    const bool is_doubted = doubted_devices_.contains(folder->id.device);
    const std::uint64_t listings = count_listings_of(folder->id);
    if (!is_doubted && listings == 0) continue;
    const std::string entry = path.substr(0, next);
    const std::string key = fmt::format("{} {} {} {}", folder->id.device, folder->id.inode,
                                        listings, entry.substr(slash));
    if (!refreshed_.insert(checksum(std::as_bytes(std::span(key)))).second) continue;
    if (!is_doubted && !read_link(entry) && errno == ENOENT) continue;  // No listing has had it.
    const bool is_link = status_of(entry).value_or(Status()).is_symbolic_link();
    if (const std::optional<std::string> target = is_link ? read_link(entry) : std::nullopt)
      refresh(target->starts_with('/') ? *target : above + *target);
  }
}

bool MissingNames::is_any_in(std::string_view path) const {
  if (has_doubts()) return true;
  return std::ranges::any_of(path | std::views::split('/'), [this](const auto& name) {
    return hashes_.contains(std::hash<std::string_view>()({name.begin(), name.end()}));
  });
}

// A folder's entries are up to date once it is opened.
bool MissingNames::look_again(const std::string& path) const {
  bool has_any = false;
  for (std::size_t slash = path.find('/'); !hashes_.empty() && slash != path.npos;) {
    const std::size_t next = path.find('/', slash + 1);
    const std::string_view name = std::string_view(path).substr(0, next).substr(slash + 1);
    if (hashes_.contains(std::hash<std::string_view>()(name))) {
      const ShortPath folder(path.substr(0, slash + 1));
      Descriptor(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)).reset();
      has_any = true;
    }
    slash = next;
  }
  return has_any;
}

}  // namespace tocsin::snapshot::files
