#include "snapshot/tracer/lookups.hpp"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>

#include "snapshot/files/journal/journals.hpp"
#include "snapshot/image/lookup_calls.hpp"

namespace tocsin::snapshot::files {
namespace {

// A path in a call that makes or changes something.
struct PathOfChange {
  long number = 0;
  int path_index = 0;
  int folder_index = -1;
  bool follows = false;  // A symbolic link at its end, unless it has one of the `keeping_flags`.
  int flags_index = 0;
  int keeping_flags = 0;
};

constexpr long fchmodat2_number = 452;
constexpr auto paths_of_changes = std::to_array<PathOfChange>({
    {SYS_open, 0, -1, true, 1, O_NOFOLLOW | O_EXCL},
    {SYS_openat, 1, 0, true, 2, O_NOFOLLOW | O_EXCL},
    {image::openat2_number, 1, 0, true, 2, O_NOFOLLOW | O_EXCL},
    {SYS_creat, 0, -1, true},
    {SYS_truncate, 0, -1, true},
    {SYS_mkdir},
    {SYS_mkdirat, 1, 0},
    {SYS_mknod},
    {SYS_mknodat, 1, 0},
    {SYS_rmdir},
    {SYS_symlink, 1},
    {SYS_symlinkat, 2, 1},
    {SYS_link},
    {SYS_link, 1},
    {SYS_linkat, 1, 0},
    {SYS_linkat, 3, 2},
    {SYS_rename},
    {SYS_rename, 1},
    {SYS_renameat, 1, 0},
    {SYS_renameat, 3, 2},
    {SYS_renameat2, 1, 0},
    {SYS_renameat2, 3, 2},
    {SYS_chmod, 0, -1, true},
    {SYS_fchmodat, 1, 0, true},
    {fchmodat2_number, 1, 0, true, 3, AT_SYMLINK_NOFOLLOW},
    {SYS_chown, 0, -1, true},
    {SYS_lchown},
    {SYS_fchownat, 1, 0, true, 4, AT_SYMLINK_NOFOLLOW},
    {SYS_utime, 0, -1, true},
    {SYS_utimes, 0, -1, true},
    {SYS_futimesat, 1, 0, true},
    {SYS_utimensat, 1, 0, true, 3, AT_SYMLINK_NOFOLLOW},
    {SYS_setxattr, 0, -1, true},
    {SYS_lsetxattr},
    {SYS_removexattr, 0, -1, true},
    {SYS_lremovexattr},
});

std::optional<Lookup> decode_listing(const Tracee& call) {
  std::optional<std::string> folder = read_link(call.descriptor(call.integer(0)));
  if (!folder || !folder->starts_with('/') || is_kernel_interface(*folder + '/') ||
      call.position_of(call.integer(0)).offset != 0)
    return std::nullopt;
  return Lookup{.path = std::move(*folder), .kind = Lookup::Kind::lists, .thread = call.thread()};
}

std::optional<Lookup> decode_use_of_open_file(long number, const Tracee& call) {
  const bool maps = number == SYS_mmap && (call.integer(3) & (MAP_SHARED | MAP_ANONYMOUS)) == 0;
  const bool has_no_path = (number == SYS_newfstatat || number == SYS_statx) &&
                           (call.integer(number == SYS_statx ? 2 : 3) & AT_EMPTY_PATH) != 0 &&
                           call.read<char>(call.argument(1)).value_or('\0') == '\0';
  if (!maps && !has_no_path && number != SYS_fstat) return std::nullopt;
  std::optional<std::string> path = read_link(call.descriptor(call.integer(maps ? 4 : 0)));
  if (!path || !path->starts_with('/')) return std::nullopt;
  return Lookup{.path = std::move(*path),
                .call = number,
                .kind = maps ? Lookup::Kind::maps : Lookup::Kind::examines,
                .thread = call.thread()};
}

}  // namespace

int folder_of(const image::LookupCall& kind, const Tracee& call) {
  return kind.has_folder() ? call.integer(0) : AT_FDCWD;
}

int flags_of(const image::LookupCall& kind, const Tracee& call) {
  if (kind.number == image::openat2_number)
    return call.read<int>(call.argument(kind.flags_index)).value_or(0);
  return kind.flags_index > 0 ? call.integer(kind.flags_index) : 0;
}

std::optional<Lookup> decode_lookup(long number, const Tracee& call) {
  if (number == SYS_getdents64) return decode_listing(call);
  constexpr auto removals =
      std::to_array<image::LookupCall>({{SYS_unlink, 0, 0, false}, {SYS_unlinkat, 1, 0, false}});
  const bool removes = number == SYS_unlink || number == SYS_unlinkat;
  using Calls = std::span<const image::LookupCall>;
  const Calls calls = removes ? Calls(removals) : Calls(image::lookup_calls);
  const auto known = std::ranges::find(calls, number, &image::LookupCall::number);
  if (known == calls.end()) return std::nullopt;
  const int open_flags = known->opens ? flags_of(*known, call) : 0;
  if ((open_flags & O_CREAT) != 0 || (open_flags & O_ACCMODE) == O_WRONLY) return std::nullopt;

  const int folder = folder_of(*known, call);
  std::string path = call.path_as_given(folder, known->path_index);
  if (!path.starts_with('/') || is_kernel_interface(path)) return std::nullopt;

  Lookup lookup{.path = std::move(path), .call = number, .thread = call.thread()};
  lookup.is_from_working_folder =
      folder == AT_FDCWD && call.read_string(call.argument(known->path_index)) != lookup.path;
  lookup.follows = known->follows && (flags_of(*known, call) &
                                      (known->opens ? O_NOFOLLOW : AT_SYMLINK_NOFOLLOW)) == 0;
  if (removes) lookup.kind = Lookup::Kind::discards;
  if (number == SYS_chdir) lookup.kind = Lookup::Kind::enters;
  if (number == SYS_readlink || number == SYS_readlinkat ||
      (open_flags & (O_PATH | O_DIRECTORY)) != 0) {
    lookup.kind = Lookup::Kind::resolves;
  }
  lookup.needs_folder = number == SYS_chdir || (open_flags & O_DIRECTORY) != 0;
  lookup.opens_file = known->opens && lookup.kind == Lookup::Kind::tests;
  return lookup;
}

std::vector<Lookup> decode_passes(long number, const Tracee& call) {
  if (std::optional<Lookup> use = decode_use_of_open_file(number, call)) return {*use};
  std::vector<Lookup> lookups;
  for (const PathOfChange& each : paths_of_changes) {
    if (each.number != number) continue;
    const int folder = each.folder_index < 0 ? AT_FDCWD : call.integer(each.folder_index);
    std::string path = call.path_as_given(folder, each.path_index);
    if (!path.starts_with('/') || is_kernel_interface(path)) continue;
    const int flags = number == image::openat2_number ? call.read<int>(call.argument(2)).value_or(0)
                                                      : call.integer(each.flags_index);
    lookups.push_back({.path = std::move(path),
                       .call = number,
                       .kind = Lookup::Kind::passes,
                       .thread = call.thread(),
                       .follows = each.follows && (flags & each.keeping_flags) == 0});
  }
  return lookups;
}

}  // namespace tocsin::snapshot::files
