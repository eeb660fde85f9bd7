#include "store/memory/pressure_watch.hpp"

namespace tocsin::store {
namespace {

constexpr Duration check_interval = 100ms;

}  // namespace

void PressureWatch::advance() {
  if (!timer_.running() && context_.buffers.is_large()) timer_.start(check_interval);
}

// One buffer at a time, so that the server's other work goes on in between.
void PressureWatch::check() {
  if (context_.buffers.holds_too_much() && context_.give_memory_back()) {
    timer_.start(Duration{});
  }
}

}  // namespace tocsin::store
