#include "snapshot/tracer/lookups.hpp"

#include <fcntl.h>

#include <algorithm>

#include "snapshot/files/journal/journals.hpp"
#include "snapshot/image/lookup_calls.hpp"

namespace tocsin::snapshot::files {
namespace {

std::optional<Lookup> decode_listing(const Tracee& call) {
  std::optional<std::string> folder = read_link(call.descriptor(call.integer(0)));
  if (!folder || !folder->starts_with('/') || is_kernel_interface(*folder + '/') ||
      call.position_of(call.integer(0)).offset != 0)
    return std::nullopt;
  return Lookup{.path = std::move(*folder), .kind = Lookup::Kind::lists, .thread = call.thread()};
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
  constexpr auto removals = std::to_array<image::LookupCall>({{SYS_unlink}, {SYS_unlinkat, 1}});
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
      folder == AT_FDCWD && call.read<char>(call.argument(known->path_index)) != '/';
  lookup.follows = known->follows && (flags_of(*known, call) &
                                      (known->opens ? O_NOFOLLOW : AT_SYMLINK_NOFOLLOW)) == 0;
  if (removes) lookup.kind = Lookup::Kind::discards;
  if (number == SYS_chdir) lookup.kind = Lookup::Kind::enters;
  if (number == SYS_readlink || number == SYS_readlinkat ||
      (open_flags & (O_PATH | O_DIRECTORY)) != 0) {
    lookup.kind = Lookup::Kind::resolves;
  }
  return lookup;
}

}  // namespace tocsin::snapshot::files
