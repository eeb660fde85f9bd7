// The reverse of each kind of record. Each does nothing if its change never happened, or has just
// been undone, so the step at which an undo was interrupted can be repeated. They throw Error.
#pragma once

#include "base/error.hpp"
#include "snapshot/files/journal/records.hpp"
#include "snapshot/files/undo/place.hpp"

namespace tocsin::snapshot::files {

// The journal has been moved to another file system, so what it has kept cannot be linked back.
class KeptElsewhere : public Error {
 public:
  using Error::Error;
};

// Opens the regular file behind `handle` with O_WRONLY or O_RDONLY, even if its mode forbids that.
// Empty if it is a program that is running, and cannot be written. `path` is for the error.
[[nodiscard]] Descriptor open_to_undo(int handle, const std::string& path, int access);

// These two act on a descriptor, so that they can be fenced like any other write.
void reverse(const BurstStart& record, int file);
void reverse(const OldBytes& record, int file);
// These two act on the inode behind an O_PATH handle, so they cannot reach a later copy of it.
void reverse(const OldAttributes& record, int handle);
void reverse(const OldExtendedAttribute& record, int handle);  // Not for the flags of chattr.

void reverse(const OldAttributes& record);
void reverse(const OldTime& record);
void reverse(const OldExtendedAttribute& record);
void reverse(const Created& record);  // Not of a folder: see folder_steps.hpp.
void reverse(const Removed& record);
void reverse(const Renamed& record);
// Goes by the inode, for when both names exist.
[[nodiscard]] bool is_at_new_name(const Renamed& record);

// Copies `range` to the same offsets of `to`, which must end before it. Holes stay holes.
void copy_bytes(int from, int to, Extent range, const std::string& path);
// Copies the regular file behind `handle` to a new one. Bytes beyond the first `size` may be left
// out. Returns the copy's status.
Status make_copy(int handle, const Place& copy, std::uint64_t size);
void make_pipe_like(const Status& status, const Place& place);
// Makes an empty folder with the owner, mode and extended attributes of `original`.
void make_folder_like(const Place& original, const Place& place);
// Makes at `place` what `record` has removed, with its attributes but with no contents.
void make_anew(const Place& place, const Removed& record);

// Removes the access control lists that a new file has from its folder. For one that an undo brings
// back, since the records before that of its removal give back its own.
void drop_inherited_lists(const Place& place);
[[nodiscard]] bool has_access_lists(const Place& place);

// The kernel writes these, so they have no records. One does not keep its folder from being
// removed.
[[nodiscard]] bool is_core_dump(const std::string& path);
// If it holds nothing else. The user will want to see why a rank has crashed.
void move_core_dumps_out_of(const Place& folder);

}  // namespace tocsin::snapshot::files
