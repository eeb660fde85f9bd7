// Decodes the calls that look up a path without changing it (image/lookup_calls.hpp).
#pragma once

#include "snapshot/files/recording/lookup.hpp"
#include "snapshot/files/tracee.hpp"
#include "snapshot/image/lookup_calls.hpp"

namespace tocsin::snapshot::files {

// Empty if system call `number` is no look-up, or names no path, or may create its file.
[[nodiscard]] std::optional<Lookup> decode_lookup(long number, const Tracee& call);
// For any other call: one for each path at which it makes or changes something, or for the open
// file that it examines or maps.
[[nodiscard]] std::vector<Lookup> decode_passes(long number, const Tracee& call);

// Two arguments of a call of that kind: where a relative path starts, and its flags.
[[nodiscard]] int folder_of(const image::LookupCall& kind, const Tracee& call);
[[nodiscard]] int flags_of(const image::LookupCall& kind, const Tracee& call);

}  // namespace tocsin::snapshot::files
