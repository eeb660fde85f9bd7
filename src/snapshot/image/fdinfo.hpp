// The state of a descriptor that the kernel shows only in /proc/self/fdinfo.
#pragma once

#include "snapshot/image/draft.hpp"
#include "snapshot/image/obstacle.hpp"

namespace tocsin::image {

[[nodiscard]] MaybeObstacle describe_locks(Draft& draft, OpenFile& file);

// An eventfd, timerfd, signalfd, pidfd, epoll set or inotify instance. `name` is the target of its
// link in /proc/self/fd.
[[nodiscard]] MaybeObstacle describe_kernel_object(Draft& draft, OpenFile& file,
                                                   std::string_view name);

}  // namespace tocsin::image
