#include "snapshot/files/missing_names.hpp"

#include <fcntl.h>

#include <algorithm>
#include <ranges>

#include "snapshot/files/file_system.hpp"

namespace tocsin::snapshot::files {

void MissingNames::add(std::string_view path) {
  hashes_.insert(std::hash<std::string_view>()(path.substr(path.rfind('/') + 1)));
}

bool MissingNames::is_any_in(std::string_view path) const {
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
