#include "snapshot/tracer/lookups.hpp"

#include <fcntl.h>

#include <algorithm>

#include "snapshot/files/journal/journals.hpp"
#include "snapshot/image/lookup_calls.hpp"

namespace tocsin::snapshot::files {

std::optional<Lookup> decode_lookup(long number, const Tracee& call) {
  const auto known = std::ranges::find(image::lookup_calls, number, &image::LookupCall::number);
  if (known == image::lookup_calls.end()) return std::nullopt;
  const int open_flags = known->opens ? call.integer(known->flags_index) : 0;
  if ((open_flags & O_CREAT) != 0 || (open_flags & O_ACCMODE) == O_WRONLY) return std::nullopt;

  const int folder = known->path_index > 0 ? call.integer(0) : AT_FDCWD;
  std::string path = call.path_as_given(folder, known->path_index);
  if (!path.starts_with('/') || is_kernel_interface(path)) return std::nullopt;

  Lookup lookup{.path = std::move(path), .call = number};
  if (number == SYS_chdir) lookup.kind = Lookup::Kind::enters;
  if (number == SYS_readlink || number == SYS_readlinkat ||
      (open_flags & (O_PATH | O_DIRECTORY)) != 0) {
    lookup.kind = Lookup::Kind::resolves;
  }
  return lookup;
}

}  // namespace tocsin::snapshot::files
