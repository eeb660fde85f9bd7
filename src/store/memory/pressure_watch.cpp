#include "store/memory/pressure_watch.hpp"

#include <condition_variable>

#include "board/brake.hpp"
#include "board/priority.hpp"
#include "board/wakeups.hpp"

namespace tocsin::store {
namespace {

constexpr Duration interval_min = 4ms;
constexpr Duration interval_max = 1s;

}  // namespace

void PressureWatch::advance() {
  if (!context_.buffers.is_large() || is_watching_.exchange(true)) return;
  try {
    thread_ = std::jthread([this](const std::stop_token& stop) { watch(stop); });
  } catch (const std::system_error&) {  // The user is at `ulimit -u`.
    is_watching_ = false;
    std::ignore = context_.buffers.make_room();
  }
}

void PressureWatch::watch(const std::stop_token& stop) {
  ::pthread_setname_np(::pthread_self(), "memory-watch");
  board::raise_priority();
  board::wakeups::shorten_slice();
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stopping;
  WaitRegistry::Registration braking;
  Instant began;
  while (!stop.stop_requested() && (braking || context_.buffers.is_large())) {
    const BufferPool::Pressure pressure = context_.buffers.make_room();
    const Instant now = Clock::now();
    const bool brakes = pressure.is_making_room && pressure.time_left <= 0s;
    board::brake::set(brakes);
    if (brakes && !braking) {
      braking = context_.agent.waits().add(WaitKind::disk,
                                           "the disk, to take checkpoints out of memory that the "
                                           "ranks need. They are stopped meanwhile");
      began = now;
    } else if (!brakes && braking) {
      braking.reset();
      context_.agent.log({"brake",
                          "the ranks were stopped while checkpoints made room for them in memory",
                          {{"microseconds", (now - began) / 1us}}});
    }
    stopping.wait_for(lock, stop,
                      pressure.is_making_room
                          ? interval_min
                          : std::clamp(pressure.time_left, interval_min, interval_max),
                      [] { return false; });
  }
  board::brake::set(false);
  is_watching_ = false;
}

}  // namespace tocsin::store
