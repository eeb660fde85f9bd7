#include "messaging/engine/progress_thread.hpp"

#include <poll.h>

#include <mutex>

#include "base/scoped_value.hpp"
#include "board/wakeups.hpp"
#include "messaging/engine/library_thread.hpp"

namespace tocsin::messaging {
namespace {

// The first access to a rank that has begun to compute waits for up to two ticks.
constexpr int tick_ms = 2;
constexpr int no_descriptor = -1;

}  // namespace

ProgressThread::Demand::Demand(Engine& engine) : thread_(instance(engine)) {
  if (thread_.demands_++ > 0) return;
  engine.add(thread_);
  thread_.demands_.notify_one();
}

ProgressThread::Demand::~Demand() {
  if (--thread_.demands_ == 0) thread_.unlink();
}

ProgressThread& ProgressThread::instance(Engine& engine) {
  static auto& thread = *new ProgressThread(engine);  // Never destroyed, like the engine.
  return thread;
}

ProgressThread::ProgressThread(Engine& engine) : engine_(engine) {
  engine.thread_gate_.enable_and_hold();
  engine.spare_children_the_lock();
  start_library_thread("tocsin-progress", [this] { run(); });
}

// The thread may share its core with one that computes. So it never yields, which would cost it a
// whole time slice, and it asks to preempt when it wakes.
void ProgressThread::run() {
  board::wakeups::shorten_slice();
  while (true) {
    demands_.wait(0);
    std::optional<int> watched = no_descriptor;
    if (!is_attended_.exchange(false) && engine_.thread_gate_.lock_if_unattended()) {
      const std::lock_guard lock(engine_, std::adopt_lock);
      if (engine_.finalized_) return;
      watched = work();
    }
    if (!watched) continue;
    // The watch must end after a tick: a call by the program may have silenced the doorbell.
    pollfd links{.fd = *watched, .events = POLLIN};
    ::poll(&links, 1, tick_ms);
  }
}

std::optional<int> ProgressThread::work() {
  const ScopedValue scope(engine_.in_background_, true);
  if (engine_.progress()) return std::nullopt;
  board::wakeups::acknowledge(engine_.agent_client().board(), engine_.agent_client().slot());
  const int descriptor = engine_.links_->prepare_to_watch(engine_.generation_seen_);
  if (engine_.progress() || !engine_.links_->may_sleep()) return std::nullopt;
  return descriptor;
}

}  // namespace tocsin::messaging
