#include "snapshot/files/recording/removed_files.hpp"

#include <fmt/format.h>

#include "snapshot/files/tracee.hpp"
#include "snapshot/image/memory_map.hpp"
#include "snapshot/image/proc.hpp"

namespace tocsin::snapshot::files {
namespace {

// Descriptors come first, since the process may be about to map a file and close it.
void for_each_use(pid_t process,
                  const std::function<void(FileId, const std::string& link)>& visit) {
  for (const std::string& link : descriptors_of(process))
    visit(cached_status_of(link).value_or(Status()).id, link);
  image::LineReader lines(fmt::format("/proc/{}/maps", process).c_str());
  while (const auto line = lines.next()) {
    const auto [region, inode, name] = image::parse_maps_line(*line);
    visit({inode.device, inode.number}, fmt::format("/proc/{}/map_files/{:x}-{:x}", process,
                                                    region.range.start, region.range.end));
  }
}

}  // namespace

void RemovedFiles::add(FileId id, const std::string& link) {
  uses_[id] = {link, link.starts_with("/proc/self/") ? "" : read_link(link).value_or("")};
}

std::set<FileId> RemovedFiles::take_unused(const std::function<bool(FileId)>& may_be_mapped) {
  std::set<FileId> unused;
  std::set<FileId> sought;
  for (const auto& [id, use] : uses_) {
    if (read_link(use.link) != use.name) (may_be_mapped(id) ? sought : unused).insert(id);
  }
  for (const pid_t process : *processes_) {
    if (sought.empty()) break;
    for_each_use(process, [&](FileId id, const std::string& link) {
      if (sought.erase(id) > 0) add(id, link);
    });
  }
  unused.merge(sought);
  for (const FileId id : unused) uses_.erase(id);
  return unused;
}

std::set<std::uint64_t> RemovedFiles::inodes_in_use() const {
  std::set<std::uint64_t> inodes;
  for (const pid_t process : *processes_)
    for_each_use(process, [&](FileId id, const std::string&) { inodes.insert(id.inode); });
  return inodes;
}

}  // namespace tocsin::snapshot::files
