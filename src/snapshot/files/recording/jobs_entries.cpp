#include "snapshot/files/recording/jobs_entries.hpp"

#include <algorithm>
#include <ranges>

namespace tocsin::snapshot::files {
namespace {

auto values_at(const auto& multimap, const auto& key) {
  const auto [first, last] = multimap.equal_range(key);
  return std::ranges::subrange(first, last) | std::views::values;
}

FileId id_at(const std::string& path) { return cached_status_of(path).value_or(Status{}).id; }

}  // namespace

JobsEntries::JobsEntries(std::span<const OutputState> outputs, std::span<const MadeName> names) {
  for (const OutputState& state : outputs) {
    outputs_.insert({state.path, {state.stamp, state.inode, state.is_written}});
    if (state.is_written) written_by_inode_.insert({state.inode, {state.path, state.stamp}});
  }
  for (const MadeName& name : names) {
    names_.insert(name.path);
    if (name.diverts) diverting_names_.insert(name.path);
  }
}

bool JobsEntries::diverts_any(const std::vector<std::string>& passed) const {
  return std::ranges::any_of(
      passed, [this](const auto& entry) { return diverting_names_.contains(entry); });
}

bool JobsEntries::owns(const Input& input) const {
  const Stamp read{input.edition.modified_ns, input.edition.size};
  for (const Output& output : values_at(outputs_, input.path)) {
    if (output.stamp != read || output.inode != input.edition.inode ||
        (output.is_written && !input.is_touched))
      return true;
  }
  // A write by one name changes the file under its others too.
  for (const auto& [path, stamp] : values_at(written_by_inode_, input.edition.inode)) {
    if (stamp != read && (input.is_touched || id_at(path) == id_at(input.path))) return true;
  }
  for (std::string place = input.path; place != "/"; place = parent_of(place)) {
    if (diverting_names_.contains(place))
      return place == input.path || id_at(parent_of(input.path)).inode != input.folder_inode;
  }
  return false;
}

}  // namespace tocsin::snapshot::files
