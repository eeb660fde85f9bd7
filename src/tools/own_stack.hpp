#pragma once

#include <functional>

namespace tocsin::tools {

// Runs `body` with room for its stack, and for those of its threads, however low `ulimit -s` is.
// That limit is meant for the ranks, and may be a hard one. Throws Error; `body` must not throw.
[[nodiscard]] int run_with_enough_stack(const std::function<int()>& body);

}  // namespace tocsin::tools
