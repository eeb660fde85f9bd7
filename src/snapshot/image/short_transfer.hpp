// A signal makes a transfer return early if a part of it is done. A program without handlers may
// count on the whole, so the park signal's handler transfers the rest.
#pragma once

#include <sys/stat.h>

#include <optional>

#include "snapshot/image/system_call.hpp"

namespace tocsin::image {

// The files on which a transfer returns early only for a signal. Others, as a read of a pipe, do so
// anyway, and one more call could block for good.
enum class WholeOn : std::uint8_t {
  none,
  any,
  endless_device,  // /dev/urandom, /dev/zero and their like.
  stream_socket,
  // Not a pipe, and not the source itself, whose end the first part has moved.
  other_file,
};
[[nodiscard]] WholeOn whole_on(const SystemCall& call);
[[nodiscard]] bool is_endless(const struct stat& status);

// A call that goes on with `call` after its first `done` bytes. Empty if none are left.
[[nodiscard]] std::optional<SystemCall> rest_of_call(const SystemCall& call, std::uint64_t done);
// The same for a call of this process, and empty too unless it is whole on its file.
[[nodiscard]] std::optional<SystemCall> rest_of_transfer(const SystemCall& call,
                                                         std::uint64_t done);

}  // namespace tocsin::image
