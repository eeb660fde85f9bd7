#include "snapshot/files/recording/step_files.hpp"

#include <ranges>

#include "base/file_archive.hpp"

namespace tocsin::snapshot::files {
namespace {

std::optional<OwnFolder> open_step_folder(const std::string& path) {
  std::optional<OwnFolder> folder = path.empty() ? std::nullopt : OwnFolder::open(path + "/.");
  return folder && folder->has(archiving_mark) ? std::move(folder) : std::nullopt;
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

void make_way_for_carried_files(const std::string& checkpoint_folder,
                                std::span<const NodeRecord> records) {
  const std::optional<OwnFolder> folder = open_step_folder(checkpoint_folder);
  const auto earlier = folder ? folder->load<FileArchive>(earlier_files_list) : std::nullopt;
  if (!earlier) return;
  std::map<std::string_view, std::int64_t> carried;
  for (const NodeRecord& record : records) {
    for (const CarriedEntry& entry : record.local.carried) {
      if (entry.is_regular()) carried[entry.path] = entry.modified_ns;
    }
  }
  for (const auto& [state, offset] : earlier->entries) {
    const auto found = carried.find(state.path);
    if (found != carried.end() && found->second != state.modified_ns &&
        FileState::glance_at(state.path).looks_like(state) &&
        FileState::of(state.path).has_contents_of(state))
      ::unlink(state.path.c_str());
  }
}

}  // namespace tocsin::snapshot::files
