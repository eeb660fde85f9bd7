#include "snapshot/image/unlinked_state.hpp"

#include <fcntl.h>

#include <algorithm>
#include <cstring>

#include "snapshot/image/proc.hpp"
#include "snapshot/image/raw.hpp"

namespace tocsin::image {
namespace {

// The mark is this hint on the inode (fcntl(2)), which a disk treats as no hint at all.
constexpr std::uint64_t removal_mark = RWH_WRITE_LIFE_NONE;

// `read` works as fgetxattr(2) does: with no room it returns the size.
Slice add_result_of(Draft& draft, const auto& read) {
  Slice room = draft.add_room(std::max(read(static_cast<std::byte*>(nullptr), 0), 0L));
  if (room.size > 0) room.size = std::max(read(draft.at(room), room.size), 0L);
  return room;
}

Slice add_extended_attributes(Draft& draft, int file) {
  using Attribute = OpenFile::ExtendedAttribute;
  const Slice names = add_result_of(draft, [&](std::byte* room, std::size_t size) {
    return system_call(SYS_flistxattr, file, room, size);
  });
  const std::string_view text = draft.text(names);
  const Slice table = draft.add_room(std::ranges::count(text, '\0') * sizeof(Attribute));
  for (std::uint32_t filled = 0, at = 0; filled < table.size; filled += sizeof(Attribute)) {
    const Slice name{names.offset + at, static_cast<std::uint32_t>(std::strlen(&text[at]))};
    const Attribute attribute{name, add_result_of(draft, [&](std::byte* room, std::size_t size) {
                                return system_call(SYS_fgetxattr, file, &text[at], room, size);
                              })};
    std::memcpy(draft.at(table) + filled, &attribute, sizeof attribute);
    at += name.size + 1;
  }
  return table;
}

}  // namespace

// The kernel calls an O_TMPFILE "#INODE".
bool is_path_of_tmpfile(std::string_view path) {
  path.remove_prefix(path.rfind('/') + 1);
  if (!take_prefix(path, "#")) return false;
  return path.substr(std::min(path.find_first_not_of("0123456789"), path.size())) == deleted_suffix;
}

bool was_removed(int file, std::string_view path) {
  std::uint64_t hint = 0;
  return !is_path_of_tmpfile(path) ||
         (raw::fcntl(file, F_GET_RW_HINT, &hint) == 0 && hint == removal_mark);
}

void mark_as_removed(int file) { raw::fcntl(file, F_SET_RW_HINT, &removal_mark); }

Slice add_unlinked_state(Draft& draft, int file, const struct stat& status, bool is_removed) {
  return draft.add_object(
      OpenFile::UnlinkedState{.times = {status.st_atim, status.st_mtim},
                              .size = static_cast<std::uint64_t>(status.st_size),
                              .seals = std::max(raw::fcntl(file, F_GET_SEALS), 0),
                              .was_removed = is_removed,
                              .owner = status.st_uid,
                              .group = status.st_gid,
                              .attributes = add_extended_attributes(draft, file)});
}

}  // namespace tocsin::image
