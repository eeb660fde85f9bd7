#pragma once

#include <chrono>

namespace tocsin {

using Clock = std::chrono::steady_clock;
using Instant = Clock::time_point;
using Duration = Clock::duration;

using namespace std::chrono_literals;

}  // namespace tocsin
