#include "snapshot/files/recording/removed_files.hpp"

#include <fmt/format.h>

#include "snapshot/files/tracee.hpp"
#include "snapshot/image/memory_map.hpp"
#include "snapshot/image/proc.hpp"

namespace tocsin::snapshot::files {

void RemovedFiles::add(FileId id, const std::string& link) {
  uses_[id] = {link, link.starts_with("/proc/self/") ? "" : read_link(link).value_or("")};
}

std::set<FileId> RemovedFiles::take_unused(const std::function<bool(FileId)>& may_be_mapped) {
  std::set<FileId> unused;
  std::set<FileId> sought;
  for (const auto& [id, use] : uses_) {
    if (read_link(use.link) != use.name) (may_be_mapped(id) ? sought : unused).insert(id);
  }
  for (auto process = processes_->begin(); !sought.empty() && process != processes_->end();
       ++process)
    find_uses(sought, *process);
  unused.merge(sought);
  for (const FileId id : unused) uses_.erase(id);
  return unused;
}

// In this order, since the process may be about to map a file and close it.
void RemovedFiles::find_uses(std::set<FileId>& files, pid_t process) {
  for (const std::string& link : descriptors_of(process)) {
    const FileId id = cached_status_of(link).value_or(Status()).id;
    if (files.erase(id) > 0) add(id, link);
  }
  image::LineReader lines(fmt::format("/proc/{}/maps", process).c_str());
  while (const auto line = lines.next()) {
    const auto [region, inode, name] = image::parse_maps_line(*line);
    if (const FileId id{inode.device, inode.number}; files.erase(id) > 0)
      add(id, fmt::format("/proc/{}/map_files/{:x}-{:x}", process, region.range.start,
                          region.range.end));
  }
}

}  // namespace tocsin::snapshot::files
