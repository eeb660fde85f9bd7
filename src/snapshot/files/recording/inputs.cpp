#include "snapshot/files/recording/inputs.hpp"

#include <ranges>

#include "snapshot/files/undo/audit.hpp"

namespace tocsin::snapshot::files {
namespace {

// Updates change these all the time, and the program's libraries have a check of their own.
bool belongs_to_system(const std::string& path) {
  return is_at_or_under(path, "/etc") || is_at_or_under(path, "/usr") || path.starts_with("/lib");
}

}  // namespace

void Inputs::on_opened(const std::string& path) {
  const auto found = by_path_.find(path);
  if (found != by_path_.end() && found->second.version == version_) return;
  if (belongs_to_system(path) || journals_.is_ignored(path) || !cached_status_of(path)) return;
  const std::optional<Status> status = status_of(path);
  if (status && status->is_regular()) by_path_[path] = {status->stamp, version_};
}

void Inputs::forget_before(std::uint64_t version) {
  std::erase_if(by_path_, [&](const auto& entry) { return entry.second.version < version; });
}

std::vector<std::string> Inputs::take_changed(std::uint64_t version) {
  std::vector<std::string> changed;
  for (const auto& [path, input] : std::exchange(by_path_, {})) {
    if (input.version < version) continue;
    const std::optional<Status> status = status_of(path);
    if (!status || status->stamp != input.stamp) changed.push_back(path);
  }
  if (!changed.empty()) journals_.open_listed();
  for (const Journal& journal : journals_.opened() | std::views::values) {
    if (changed.empty()) break;
    const History history = read_history(journal, version);
    std::erase_if(changed, [&](const auto& path) { return is_changed_by_job(history, path); });
  }
  return changed;
}

}  // namespace tocsin::snapshot::files
