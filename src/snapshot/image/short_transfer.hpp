// A signal makes a transfer return early if a part of it is done. A program without handlers may
// count on the whole, so the park signal's handler transfers the rest.
#pragma once

#include <sys/stat.h>

#include <optional>

#include "snapshot/image/system_call.hpp"

namespace tocsin::image {

inline constexpr std::uint64_t transfer_size_max = 0x7fff'f000;  // Of any one call.

// The files on which a transfer returns early only for a signal. Others, as a read of a pipe, do so
// anyway, and one more call could block for good.
enum class WholeOn : std::uint8_t {
  none,
  any,
  endless_device,  // /dev/urandom, /dev/zero and their like.
  stream_socket,
  all_but_pipes,
};
[[nodiscard]] WholeOn whole_on(const SystemCall& call);
[[nodiscard]] bool is_endless(const struct stat& status);

// A call that goes on with `call` after its first `done` bytes. Empty if none are left.
[[nodiscard]] std::optional<SystemCall> rest_of_call(const SystemCall& call, std::uint64_t done);
// The same for a call of this process, and empty too unless it is whole on its file.
// A copy_file_range within one file ends where that file ended when the call began, which its first
// part may have moved. `copy_size` is how much that left it to do, or zero if that is not known.
[[nodiscard]] std::optional<SystemCall> rest_of_transfer(const SystemCall& call, std::uint64_t done,
                                                         std::uint64_t copy_size = 0);

}  // namespace tocsin::image
