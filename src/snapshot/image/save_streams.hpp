// Pipes and pairs of sockets. They can be saved if the other end is closed, or if the process or a
// relative holds it. Their unread bytes are copied, and stay where they are.
#pragma once

#include "snapshot/image/draft.hpp"
#include "snapshot/image/obstacle.hpp"

namespace tocsin::image {

// In each of these, `index` names one of the draft's open files.

// For a pipe, socket or device that the process was started with: whether the one that a new
// process is started with can take its place.
[[nodiscard]] bool can_be_inherited_again(const Draft& draft, std::size_t index);

[[nodiscard]] MaybeObstacle describe_pipe(Draft& draft, std::size_t index);
[[nodiscard]] MaybeObstacle describe_named_pipe(Draft& draft, std::size_t index,
                                                std::string_view path);
[[nodiscard]] MaybeObstacle describe_socket(Draft& draft, std::size_t index);

// Once a user has too many pipes, none can grow, and small ones count too. So in that state an
// image has its empty pipes as small, which leaves room for all the node's full ones in a restore.
// This gives them their size back, as far as it can, when every process is ready to go on.
void enlarge_pipes();
// Writes unread bytes back, the first of them as packets. `packet_sizes` has 32 bits for each.
[[nodiscard]] bool fill_pipe(int pipe, ByteView bytes, ByteView packet_sizes);

}  // namespace tocsin::image
