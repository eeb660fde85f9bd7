#include "snapshot/tracer/nameless_files.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <system_error>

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

NamelessFiles::NamelessFiles(const OffsetTable& offsets, NodeId host)
    : host_prefix_(fmt::format("{} ", index_of(host))) {
  // The tracer's own descriptors may have taken their numbers.
  for (const OffsetTable::Entry& entry : offsets.entries()) inherited_.insert(entry.file);
  for (const std::string& descriptor : descriptors_of(::getpid())) {
    if (const auto status = cached_status_of(descriptor)) inherited_.insert(status->id);
  }
}

std::optional<SharedNamelessFile> NamelessFiles::find_shared(std::uint64_t version,
                                                             const std::set<pid_t>& processes,
                                                             Journals& journals) {
  for (const std::string& link : std::exchange(links_, {})) ::unlink(link.c_str());
  std::optional<SharedNamelessFile> shared;
  std::map<std::uint64_t, const Journal*> by_device;
  for (const auto& [key, file] : list(processes, journals)) {
    const Journal*& journal = by_device[file.device];
    if (journal == nullptr) journal = journals.find_on(file.device);
    if (journal == nullptr) journal = &journals.home();
    const std::string reason =
        announce(file, journal->path(fmt::format("nameless.{:x}.{:x}.", version, key)));
    if (!shared && !reason.empty()) shared = {key, reason};
  }
  return shared;
}

std::string NamelessFiles::announce(const File& file, const std::string& link_prefix) {
  constexpr std::size_t target_size_max = 1000;  // XFS allows little more.
  const std::string read = link_prefix + "read";
  const std::string written = link_prefix + "written";
  const std::string& own = file.is_written ? written : read;
  const std::string target = (host_prefix_ + file.path).substr(0, target_size_max);
  if (::symlink(target.c_str(), own.c_str()) == 0) {
    links_.push_back(own);
  } else if (errno != EEXIST) {
    return fmt::format("whether other nodes have {} open cannot be told: {}", file.path,
                       std::generic_category().message(errno));
  }
  const std::optional<std::string> writer = read_link(written);
  const bool is_shared =
      (writer && !writer->starts_with(host_prefix_)) || (file.is_written && read_link(read));
  if (!is_shared) return "";
  return fmt::format(
      "ranks on different nodes share {}, and a file without a name cannot be shared again after a "
      "rollback; have the program remove it only when it is done",
      writer ? writer->substr(writer->find(' ') + 1) : file.path);
}

std::map<std::uint64_t, NamelessFiles::File> NamelessFiles::list(const std::set<pid_t>& processes,
                                                                 Journals& journals) const {
  std::map<std::uint64_t, File> files;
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
      files.try_emplace(*key, File{status->id.device, *path}).first->second.is_written |= writes;
    }
  }
  return files;
}

void record_hidden_files(const std::set<pid_t>& processes, Journals& journals) {
  std::map<std::uint64_t, std::vector<MayBeHidden>> by_device;
  for (const pid_t process : processes) {
    for (const std::string& descriptor : descriptors_of(process)) {
      const std::optional<std::string> path = read_link(descriptor);
      if (!path || !is_hidden_until_closed(*path)) continue;
      const Descriptor handle(::open(descriptor.c_str(), O_PATH | O_CLOEXEC));
      if (const std::optional<Status> status = cached_status_of(handle.get())) {
        by_device[status->id.device].push_back(
            {parent_of(*path), status->id.inode, generation_of(handle.get(), *status)});
      }
    }
  }
  for (const auto& [device, files] : by_device) {
    Journal* journal = journals.find_on(device);
    if (journal == nullptr) continue;
    for (const MayBeHidden& file : files) journal->append(file);
    journal->commit();
  }
}

}  // namespace tocsin::snapshot::files
