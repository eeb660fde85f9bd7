#include "snapshot/tracer/nameless_files.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include "base/checksum.hpp"
#include "snapshot/files/recording/other_names.hpp"
#include "snapshot/files/tracee.hpp"
#include "snapshot/image/proc.hpp"

namespace tocsin::snapshot::files {
namespace {

// Hosts' own disks may be copies of one image, and give the same inodes to files of the same names.
std::optional<std::uint64_t> key_of(const std::string& descriptor, const std::string& path,
                                    FileId id) {
  std::string text = fmt::format("{} {}", parent_of(path), id.inode);
  if (!is_networked(descriptor)) {
    struct statx status {};
    ::statx(AT_FDCWD, descriptor.c_str(), 0, STATX_BTIME, &status);
    if ((status.stx_mask & STATX_BTIME) == 0) return std::nullopt;
    text += fmt::format(" {} {}.{}", id.device, status.stx_btime.tv_sec, status.stx_btime.tv_nsec);
  }
  return checksum(std::as_bytes(std::span(text)));
}

}  // namespace

NamelessFiles::NamelessFiles(const OffsetTable& offsets) {
  // The tracer's own descriptors may have taken their numbers.
  for (const OffsetTable::Entry& entry : offsets.entries()) inherited_.insert(entry.file);
  for (const std::string& descriptor : descriptors_of(::getpid())) {
    if (const auto status = cached_status_of(descriptor)) inherited_.insert(status->id);
  }
}

std::vector<NamelessFile> NamelessFiles::list(const std::set<pid_t>& processes,
                                              Journals& journals) const {
  std::vector<NamelessFile> files;
  for (const pid_t process : processes) {
    for (const std::string& descriptor : descriptors_of(process)) {
      const std::optional<std::string> path = read_link(descriptor);
      if (!path || !path->starts_with('/') || path->starts_with("/memfd:")) continue;
      // A host need not have noticed that another has removed it.
      const bool is_suspect =
          path->ends_with(image::deleted_suffix) || is_hidden_until_closed(*path) ||
          (!is_kernel_interface(*path) && is_networked(descriptor) && !status_of(*path));
      const std::optional<Status> status = is_suspect ? cached_status_of(descriptor) : std::nullopt;
      if (!status || !status->is_regular() || inherited_.contains(status->id)) continue;
      const std::optional<std::uint64_t> key = key_of(descriptor, *path, status->id);
      const std::optional<Status> link = status_of(descriptor);
      if (!key || !link) continue;
      if (has_own_name(status->id, status->links, *path, journals) &&
          find_other_name(status->id, *path, Search::unless_tried)) {
        continue;
      }
      // The link's mode tells how the file was opened.
      const bool writes = (link->attributes.mode & S_IWUSR) != 0;
      files.push_back({*key, writes, writes ? *path : ""});
    }
  }
  return files;
}

}  // namespace tocsin::snapshot::files
