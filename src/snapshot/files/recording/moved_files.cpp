#include "snapshot/files/recording/moved_files.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/vfs.h>

#include <algorithm>

#include "snapshot/files/known_folders.hpp"
#include "snapshot/files/recording/opened_inodes.hpp"
#include "snapshot/files/recording/other_names.hpp"
#include "snapshot/files/tracee.hpp"

namespace tocsin::snapshot::files {
namespace {

constexpr long fuse_magic = 0x65735546;
// Since Linux 5.6. Before, such a write ends the job, at once or at the next rollback.
constexpr long pidfd_open_number = 434;
constexpr long pidfd_getfd_number = 438;

std::pair<pid_t, int> parts_of(const std::string& descriptor) {
  return {std::atoi(descriptor.c_str() + std::string_view("/proc/").size()),
          std::atoi(descriptor.c_str() + descriptor.rfind('/') + 1)};
}

bool leads_to(int handle, FileId id) {
  const std::optional<Status> status = status_of(handle);
  return status && status->id == id;
}

// A rollback may go back past the version in which the file was removed, so its link is carried on.
std::optional<Target> find_kept(FileId id, Journal& journal) {
  for (const std::string& version : journal.versions(0)) {
    const Descriptor link(
        ::open(Journal::kept_path(version, id.inode).c_str(), O_PATH | O_CLOEXEC));
    const std::optional<std::string> kept =
        link ? journal.keep(link.get(), id.inode) : std::nullopt;
    const std::optional<Status> status = kept ? look_up(journal.reach(*kept)) : std::nullopt;
    if (!status) continue;
    return Target{.handle = open_file(journal.reach(*kept), O_PATH),
                  .status = *status,
                  .journal = &journal,
                  .path = *kept,
                  .is_removed = true,
                  .is_moved = true};
  }
  return std::nullopt;
}

// Empty if the file has no name, not even in the journal.
std::optional<Target> find_moved(int handle, FileId id, bool may_have_name, Journals& journals) {
  const std::string old_path = read_link(path_through(handle)).value_or("");
  if (journals.is_ignored(old_path)) return std::nullopt;
  const std::optional<std::string> name =
      may_have_name ? find_other_name(id, old_path, Search::unless_tried) : std::nullopt;
  if (name) {
    std::optional<Target> target = find_target(*name, journals);
    if (target) target->is_moved = true;
    return target;
  }

  std::optional<Target> kept = find_kept(id, *journals.journal_for(old_path));
  if (kept || !may_have_name) return kept;
  throw Error(fmt::format("it is changing {}, which is no longer found by that name", old_path));
}

}  // namespace

bool is_on_fuse(const std::string& file) {
  const std::optional<std::uint64_t> device = KnownFolders::device_of(file);
  if (!device) return false;
  static std::map<std::uint64_t, bool> by_device;
  if (const auto known = by_device.find(*device); known != by_device.end()) return known->second;
  struct statfs disk {};
  if (::statfs(file.c_str(), &disk) != 0) return errno == ENOENT;  // That went by the old name too.
  return by_device[*device] = disk.f_type == fuse_magic;
}

// A seek from the end asks about the open file itself. This one fails, so it moves nothing, but
// leaves the answer in the cache.
std::optional<Status> status_of_open_file(const std::string& descriptor) {
  const auto [thread, number] = parts_of(descriptor);
  const Descriptor process(static_cast<int>(::syscall(pidfd_open_number, process_of(thread), 0)));
  const Descriptor file(static_cast<int>(::syscall(pidfd_getfd_number, process.get(), number, 0)));
  if (!file) return std::nullopt;
  ::lseek(file.get(), -INT64_MAX, SEEK_END);
  return cached_status_of(file.get());
}

bool may_reach_another(const std::string& file) {
  return file.starts_with("/proc/") && is_on_fuse(file);
}

std::optional<Target> find_written(const std::string& file, Journals& journals) {
  std::optional<Status> opened = may_reach_another(file) ? status_of_open_file(file) : std::nullopt;
  if (opened) {
    const auto [thread, number] = parts_of(file);
    opened->id.inode =
        opened_inodes().correct(thread, number, opened->id.inode).value_or(opened->id.inode);
  }
  const Descriptor handle(opened ? ::open(file.c_str(), O_PATH | O_CLOEXEC) : -1);
  if (!handle || leads_to(handle.get(), opened->id)) return find_target(file, journals);
  const std::string old_path = read_link(file).value_or("");
  return find_moved(handle.get(), opened->id,
                    has_own_name(opened->id, opened->links, old_path, journals), journals);
}

std::optional<Target> find_again(int handle, FileId id, Journal& journal, Journals& journals) {
  const std::string way = path_through(handle);
  if (!is_on_fuse(way)) return find_target(way, journals);
  if (is_at_or_under(shown(way), journal.folder())) return find_kept(id, journal);
  return leads_to(handle, id) ? find_target(way, journals) : find_moved(handle, id, true, journals);
}

std::optional<Descriptor> open_to_sync(const Target& target) {
  if (target.is_removed || !target.journal->is_networked()) return Descriptor();
  Descriptor file = open_for_sync(target.path, O_NOFOLLOW);
  const std::optional<Status> status = file ? cached_status_of(file.get()) : std::nullopt;
  if (!status || status->id != target.status.id) return std::nullopt;
  return file;
}

bool holds_only_hidden_files(const std::string& path) {
  const std::optional<Status> status = status_of(path);
  if (!status || !status->is_folder() || caching_of(path, status->id.device) == Caching::none ||
      ::access(path.c_str(), R_OK) != 0)
    return false;
  const std::vector<std::string> names = list_folder(path);
  return !names.empty() && std::ranges::all_of(names, [&](const std::string& name) {
    return is_hidden_until_closed(join(path, name));
  });
}

}  // namespace tocsin::snapshot::files
