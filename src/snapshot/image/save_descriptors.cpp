#include "snapshot/image/save_descriptors.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>

#include <algorithm>
#include <utility>

#include "base/inherited_description.hpp"
#include "snapshot/image/devices.hpp"
#include "snapshot/image/fdinfo.hpp"
#include "snapshot/image/offset_use.hpp"
#include "snapshot/image/old_inodes.hpp"
#include "snapshot/image/old_listings.hpp"
#include "snapshot/image/old_peers.hpp"
#include "snapshot/image/old_senders.hpp"
#include "snapshot/image/other_holders.hpp"
#include "snapshot/image/proc.hpp"
#include "snapshot/image/raw.hpp"
#include "snapshot/image/same_description.hpp"
#include "snapshot/image/save_streams.hpp"
#include "snapshot/image/signal_owner.hpp"
#include "snapshot/image/start.hpp"
#include "snapshot/image/thread_files.hpp"
#include "snapshot/image/true_name.hpp"
#include "snapshot/image/unlinked_state.hpp"

namespace tocsin::image {
namespace {

using Kind = OpenFile::Kind;

// /dev/null, /dev/urandom and their like, or /dev/tty.
bool is_stateless_device(const struct stat& status) {
  return S_ISCHR(status.st_mode) && (major(status.st_rdev) == 1 || status.st_rdev == makedev(5, 0));
}

Slice add_path(Draft& draft, std::string_view path) {
  const ShortText own_folder("/proc/{}/", start.pid);
  const std::size_t offset = draft.blob.size();
  if (path.starts_with(own_folder.c_str())) {
    draft.add_text("/proc/self/");
    path.remove_prefix(std::strlen(own_folder.c_str()));
  }
  draft.add_text(path);
  return draft.since(offset);
}

bool is_on_hugetlbfs(int file) {
  struct statfs system {};
  return raw::fstatfs(file, &system) == 0 && system.f_type == HUGETLBFS_MAGIC;
}

// Of a file without a name. Holes are looked for only in one that is in memory, where they save
// memory: several file systems have taken unwritten data for holes. Looking moves the offset.
void add_extents(Draft& draft, OpenFile& file, const struct stat& status, bool is_own) {
  const auto size = static_cast<std::uint64_t>(status.st_size);
  const bool finds_holes = is_own && raw::fcntl(file.number, F_GET_SEALS) >= 0;
  for (Range data; file.other < 0 && data.end < size;) {
    data.start = finds_holes ? raw::lseek(file.number, data.end, SEEK_DATA) : 0;
    if (data.start >= size) break;
    data.end = finds_holes
                   ? std::min<std::uint64_t>(raw::lseek(file.number, data.start, SEEK_HOLE), size)
                   : size;
    draft.add_object(data);
    file.contents_size += data.size();
  }
  if (finds_holes) raw::lseek(file.number, file.position, SEEK_SET);
  file.details = draft.since(file.details.offset);
}

MaybeObstacle describe_file(Draft& draft, OpenFile& file, const struct stat& status,
                            std::string_view path) {
  const Inode inode{status.st_dev, status.st_ino};
  const int inherited_as = start.inherited_as(inode, file.number);
  file.position = std::max<off_t>(raw::lseek(file.number, 0, SEEK_CUR), 0);
  if (note_thread_file(file, path)) return std::nullopt;
  NameQuery query;
  const NameQuery::Answer name = find_true_name(file.number, status, path, query);
  file.path = add_path(draft, path);
  // A copy will do for a file that is only read.
  const bool is_lost = name == NameQuery::Answer::unknown;
  if (is_lost && (!S_ISREG(status.st_mode) || (file.status_flags & O_ACCMODE) != O_RDONLY)) {
    return passing(
        "has {} open, which now has another name that cannot be found; have the program open it "
        "again",
        path);
  }
  // No library looks these up by their numbers, and a memfd's could be taken by one of our own.
  if (!path.starts_with("/memfd:") && !path.starts_with("/proc/") && !S_ISCHR(status.st_mode))
    note_inode(file.number, inode);
  if (S_ISREG(status.st_mode) && (is_lost || name == NameQuery::Answer::nameless)) {
    file.kind = Kind::unlinked;
    file.mode = status.st_mode & ALLPERMS;
    file.unlinked = inode;
    if (inherited_as > STDERR_FILENO && file.other < 0 && is_marked_as_inherited(file.number)) {
      file.owner = inherited_as;
      file.last_use = ask_about_offset(file.number).last_use;
    }
    file.details =
        add_unlinked_state(draft, file.number, status, !is_lost && was_removed(file.number, path));
    const bool is_own = (file.status_flags & O_ACCMODE) != O_RDONLY && inherited_as < 0;
    // No write can fill such a file again. One that is only mapped privately, as the heap of
    // libhugetlbfs is, has no bytes of its own.
    const bool is_huge = is_on_hugetlbfs(file.number);
    if (is_huge && status.st_blocks > 0) {
      return passing(
          "has {} open, whose huge pages cannot be saved; have the program close it once it is "
          "mapped",
          path);
    }
    if (!is_huge) add_extents(draft, file, status, is_own);
    return is_own ? check_for_other_holders(file.number, inode, path) : std::nullopt;
  }
  if (status.st_nlink == 0) {
    return passing("has {} open, which cannot be opened again; have the program close it", path);
  }
  file.kind = Kind::named;
  file.owner = status.st_uid;
  const bool is_own_offset = inherited_as > STDERR_FILENO && S_ISREG(status.st_mode) &&
                             !is_marked_as_inherited(file.number);
  file.other = is_own_offset ? -1 : inherited_as;
  if (file.other > STDERR_FILENO) file.last_use = ask_about_offset(file.number).last_use;
  // The size was read first, so a write of the caller's in between changes nothing.
  file.mode = (file.status_flags & O_ACCMODE) != O_RDONLY &&
              std::cmp_greater_equal(file.position, status.st_size);
  return std::nullopt;
}

// Whether mpiexec's caller has this open file too, and so decides whom it signals.
bool is_callers(const OpenFile& file) {
  return (file.kind == Kind::inherited || file.kind == Kind::named) && file.other > STDERR_FILENO;
}

MaybeObstacle describe(Draft& draft, std::size_t index, const struct stat& status) {
  OpenFile& file = draft.open_files[index];
  const Inode inode = draft.open_inodes[index];
  std::array<char, PATH_MAX> buffer;
  const std::string_view name =
      read_link(ShortText("/proc/self/fd/{}", file.number).c_str(), buffer);
  const bool is_file = S_ISREG(status.st_mode) || S_ISDIR(status.st_mode);
  const bool is_kernel_object = name.starts_with("anon_inode:");

  const int inherited_as = start.inherited_as(inode, file.number);
  // Standard input is often /dev/null, which the program may have opened too, in order to write.
  const bool is_own_device = is_stateless_device(status) && inherited_as != file.number;
  if (inherited_as >= 0 && !is_file && !is_kernel_object && !is_own_device &&
      can_be_inherited_again(draft, index)) {
    file.kind = Kind::inherited;
    file.other = inherited_as;
    return std::nullopt;
  }
  for (std::size_t earlier = 0; earlier < index; ++earlier) {
    const OpenFile& candidate = draft.open_files[earlier];
    if (draft.open_inodes[earlier] != inode || candidate.kind == Kind::placeholder) continue;
    if (have_same_description(inode, file.number, start.pid, candidate.number)) {
      file.kind = Kind::duplicate;
      file.other = candidate.number;
      return std::nullopt;
    }
    if (candidate.kind == Kind::unlinked) file.other = candidate.number;
  }
  if (is_kernel_object) return describe_kernel_object(draft, file, name);
  if (is_file || is_stateless_device(status)) return describe_file(draft, file, status, name);
  if (name.starts_with("pipe:")) return describe_pipe(draft, index);
  if (S_ISFIFO(status.st_mode)) return describe_named_pipe(draft, index, name);
  if (S_ISSOCK(status.st_mode)) return describe_socket(draft, index);
  return device_obstacle(name);
}

}  // namespace

MaybeObstacle list_descriptors(Draft& draft, std::span<const int> excluded, int image_file) {
  begin_listings();
  forget_thread_files();
  // All are listed before any is described, because describing opens more.
  {
    NumberReader numbers("/proc/self/fd");
    while (const auto number = numbers.next()) {
      if (*number == numbers.descriptor()) continue;
      struct stat status {};
      if (raw::fstat(*number, &status) < 0) return cannot("examine an open file");
      const bool is_excluded = *number == image_file || std::ranges::count(excluded, *number) > 0;
      draft.open_inodes.add(is_excluded ? Inode{} : Inode{status.st_dev, status.st_ino});
      draft.open_files.add({.number = *number,
                            .status_flags = raw::fcntl(*number, F_GETFL),
                            .descriptor_flags = raw::fcntl(*number, F_GETFD)});
    }
    if (numbers.failed()) return cannot("list /proc/self/fd");
    if (draft.has_overflowed()) return std::nullopt;
  }
  for (std::size_t index = 0; index < draft.open_files.size(); ++index) {
    if (draft.open_inodes[index] == Inode{}) continue;
    struct stat status {};
    const int number = draft.open_files[index].number;
    if (true_status(number, status) < 0) return cannot("examine an open file");
    draft.open_inodes[index].number = status.st_ino;
    if (auto obstacle = S_ISDIR(status.st_mode) ? note_listing(number) : std::nullopt)
      return obstacle;
    if (auto obstacle = describe(draft, index, status)) return obstacle;
    OpenFile& file = draft.open_files[index];
    if (file.kind == Kind::duplicate || file.kind == Kind::placeholder) continue;
    if (auto obstacle = describe_locks(draft, file)) return obstacle;
    if (is_callers(file)) {
      file.status_flags &= ~O_ASYNC;
    } else if (auto obstacle = describe_signal_owner(file)) {
      return obstacle;
    }
  }
  end_listings();
  note_signal_descriptors(draft);
  note_peers(draft);
  return std::nullopt;
}

// A restore has its own descriptors open beside the image's, one more of each that is shared, and
// two for each piece of memory that relatives may share.
MaybeObstacle check_room_for_restore(const Draft& draft) {
  constexpr std::size_t restore_needs = 24;
  const auto is_shared = [&](Inode inode) {
    return std::ranges::count(draft.shared_inodes, inode) > 0;
  };
  std::size_t needed =
      draft.open_files.size() + std::ranges::count_if(draft.open_inodes, is_shared) + restore_needs;
  if (start.relatives.size() > 1)
    needed += 2 * std::ranges::count(draft.mapped_files, 1U, &MappedFile::needs_descriptor);
  rlimit limit{};
  system_call(SYS_prlimit64, 0, RLIMIT_NOFILE, 0, &limit);
  if (needed <= limit.rlim_max) return std::nullopt;
  return passing("has too many files open to be restored under its limit; raise `ulimit -Hn`");
}

}  // namespace tocsin::image
