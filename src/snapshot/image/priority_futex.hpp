// A futex that inherits priority holds its owner's id, which the kernel looks up. A restored thread
// writes its old one there (old_ids.hpp), so these operations are done on a plain futex instead.
// The lock works as before, but no longer lends its owner the priority of those that wait.
#pragma once

#include "snapshot/image/translator.hpp"

namespace tocsin::image {

inline constexpr int futex_lock_pi2 = 13;  // Older headers lack it.

// Makes a call of futex with FUTEX_LOCK_PI, FUTEX_LOCK_PI2, FUTEX_TRYLOCK_PI or FUTEX_UNLOCK_PI.
// All signals are blocked, but only the caller's while it waits.
[[nodiscard]] long use_priority_futex(const SystemCall& call, Caller caller);

}  // namespace tocsin::image
