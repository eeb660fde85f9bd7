// What goes before each line that a rank prints, if the user asks for that.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "agent/output/forwarder.hpp"

namespace tocsin::launch {

// The labels in `patterns` may hold %r for the rank, %h for the host, and %% for a percent sign, as
// in MPICH. A process that has no world rank gets `-` for it. Throws Error for any other escape.
[[nodiscard]] agent::OutputStyle fill_in_labels(agent::OutputStyle patterns,
                                                std::optional<std::uint32_t> rank,
                                                std::string_view host);

}  // namespace tocsin::launch
