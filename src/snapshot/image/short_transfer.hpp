// A signal makes a transfer return early if a part of it is done. A program without handlers may
// count on the whole, so the park signal's handler transfers the rest.
#pragma once

#include <optional>

#include "snapshot/image/system_call.hpp"

namespace tocsin::image {

// A call that goes on with `call` after its first `done` bytes. Empty if none are left, or if
// `call` may return early without a signal, as a read of a pipe does: another could block for good.
[[nodiscard]] std::optional<SystemCall> rest_of_transfer(const SystemCall& call,
                                                         std::uint64_t done);

}  // namespace tocsin::image
