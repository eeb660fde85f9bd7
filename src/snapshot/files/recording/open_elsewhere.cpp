#include "snapshot/files/recording/open_elsewhere.hpp"

#include <sys/statvfs.h>

#include "snapshot/files/journal/pieces.hpp"
#include "snapshot/files/recording/moved_files.hpp"
#include "snapshot/files/undo/lease.hpp"
#include "snapshot/files/undo/other_writers.hpp"

namespace tocsin::snapshot::files {
namespace {

bool is_open_in_job(const Target& target) {
  return find_holders(target.path, {target.journal->writer()}).in_job;
}

bool has_room_for_copy(const Target& target) {
  struct statvfs disk {};
  return ::fstatvfs(target.handle.get(), &disk) == 0 &&
         disk.f_bavail * disk.f_frsize / 2 > target.status.stamp.size;
}

}  // namespace

Keeping how_to_keep_removed(const Target& target, bool is_locked) {
  using enum Keeping;
  const Status& status = target.status;
  const bool is_small = status.stamp.size <= small_file_size_max;
  const bool can_be_made_again = ::geteuid() == 0 || (status.attributes.owner == ::geteuid() &&
                                                      (status.attributes.mode & S_IRUSR) != 0);
  if (!can_be_made_again) return link;
  const std::string way = path_through(target.handle.get());
  // On FUSE, only the link tells another host's later writes from those to a new file of that name.
  if (!is_locked && may_reach_another(way)) return link;
  // Nothing tells what other hosts have open.
  if (target.journal->is_networked())
    return is_small || (is_locked && has_room_for_copy(target)) ? copy : link;
  // A lease proves at once that nobody has it open. The search in /proc takes longer than a small
  // copy.
  Descriptor file(open_undelegated(way, O_RDONLY | O_NONBLOCK));
  if (!file) return link;
  if (try_to_lease(file.get())) return unnoticed_link;
  file.reset();
  return is_small || (has_room_for_copy(target) && is_open_in_job(target)) ? copy : link;
}

}  // namespace tocsin::snapshot::files
