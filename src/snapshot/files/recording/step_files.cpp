#include "snapshot/files/recording/step_files.hpp"

#include <ranges>

#include "base/file_archive.hpp"

namespace tocsin::snapshot::files {
namespace {

std::optional<OwnFolder> open_step_folder(const std::string& path) {
  std::optional<OwnFolder> folder = path.empty() ? std::nullopt : OwnFolder::open(path + "/.");
  return folder && folder->has(archiving_mark) ? std::move(folder) : std::nullopt;
}

std::vector<FileState> earlier_files(const std::string& checkpoint_folder) {
  const std::optional<OwnFolder> folder = open_step_folder(checkpoint_folder);
  const auto list = folder ? folder->load<FileArchive>(earlier_files_list) : std::nullopt;
  std::vector<FileState> states;
  if (list)
    std::ranges::transform(list->entries, std::back_inserter(states), &FileArchive::Entry::state);
  return states;
}

}  // namespace

TemporaryFiles list_temporary_files(const OwnedPaths& owned, const Residents& residents,
                                    const Exemptions& exemptions) {
  TemporaryFiles files;
  for (const NodeId node : residents.first_disks() | std::views::keys) {
    NodeRecord record{node};
    owned.save(record);
    std::set<std::string>& paths = files[node];
    for (const auto& [path, was_there] : record.local.owned) {
      if (exemptions.may_be_cleaned(path) && !exemptions.covers(path) &&
          !exemptions.is_needed_by_run(path))
        paths.insert(path);
    }
  }
  return files;
}

void archive_for_step(const std::string& checkpoint_folder, const TemporaryFiles& files) {
  const auto folder = files.empty() ? std::nullopt : open_step_folder(checkpoint_folder);
  if (!folder) return;
  for (const auto& [node, paths] : files)
    FileArchive::make(*folder, std::to_string(index_of(node)), paths);
}

std::set<std::string> list_earlier_files(const std::string& checkpoint_folder) {
  std::set<std::string> paths;
  for (const FileState& state : earlier_files(checkpoint_folder)) paths.insert(state.path);
  return paths;
}

void make_way_for_carried_files(const std::string& checkpoint_folder,
                                std::span<const NodeRecord> records) {
  const std::vector<FileState> earlier = earlier_files(checkpoint_folder);
  if (earlier.empty()) return;
  std::set<std::string_view> removed;
  std::map<std::string_view, const CarriedEntry*> carried;
  for (const NodeRecord& record : records) {
    for (const OwnedPath& owned : record.local.owned) {
      if (owned.was_there) removed.insert(owned.path);
    }
    for (const CarriedEntry& entry : record.local.carried) carried[entry.path] = &entry;
  }
  // A folder can be removed only after its files.
  for (const FileState& state : earlier | std::views::reverse) {
    const auto found = carried.find(state.path);
    const bool is_in_way =
        found == carried.end()
            ? removed.contains(state.path)
            : found->second->is_regular() && found->second->modified_ns != state.modified_ns;
    if (is_in_way && (!S_ISREG(state.mode) || FileState::glance_at(state.path).looks_like(state)) &&
        FileState::of(state.path).has_contents_of(state))
      std::ignore = ::remove(state.path.c_str());
  }
}

}  // namespace tocsin::snapshot::files
