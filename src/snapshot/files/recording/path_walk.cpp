#include "snapshot/files/recording/path_walk.hpp"

#include <deque>
#include <filesystem>

#include "snapshot/files/file_system.hpp"

namespace tocsin::snapshot::files {
namespace {

// Calls `on_link` with each link, and the names that follow it.
std::vector<std::string> walk(const std::string& path, const auto& on_link) {
  int links_left = 40;  // As the kernel allows.
  std::deque<std::string> names;
  const auto put_first = [&](const std::filesystem::path& text) {
    names.insert(names.begin(), text.begin(), text.end());
  };
  put_first(path);
  std::vector<std::string> passed;
  std::string place = "/";
  while (!names.empty()) {
    const std::string name = names.front();
    names.pop_front();
    if (name.empty() || name == ".") continue;
    if (name == "/" || name == "..") {
      place = name == "/" ? name : parent_of(place);
      continue;
    }
    const std::string& entry = passed.emplace_back(join(place, name));
    const std::optional<std::string> target = links_left > 0 ? read_link(entry) : std::nullopt;
    if (target) {
      on_link(entry, names);
      --links_left;
      put_first(*target);
    } else {
      place = entry;
    }
  }
  if (passed.empty() || passed.back() != place) passed.push_back(place);
  return passed;
}

}  // namespace

std::vector<std::string> walk_path(const std::string& path) {
  return walk(path, [](const auto&...) {});
}

std::vector<std::string> paths_from_each_link(const std::string& path) {
  std::vector<std::string> paths;
  walk(path, [&](std::string rest, const auto& names) {
    for (const std::string& name : names) {
      if (!name.empty()) rest = join(rest, name);
    }
    paths.push_back(std::move(rest));
  });
  return paths;
}

}  // namespace tocsin::snapshot::files
