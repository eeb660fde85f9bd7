#include "messaging/engine/resender.hpp"

#include <mutex>
#include <thread>

#include "board/lease_watchdog.hpp"
#include "messaging/engine/library_thread.hpp"

namespace tocsin::messaging {

void Resender::start_thread(Engine& engine) {
  engine.allow_library_threads();
  start_library_thread("tocsin-resend", [&engine] {
    while (!board::has_main_thread_ended() && !engine.finalized_) {
      std::this_thread::sleep_for(interval);
      resend_if_unattended(engine);
    }
  });
}

void Resender::resend_if_unattended(Engine& engine) {
  if (!engine.thread_gate_.try_lock_if_unattended()) return;
  const std::lock_guard lock(engine, std::adopt_lock);
  // Without a lease, the node may have been evicted.
  if (coarse_now() <= engine.agent_client().board().lease()) std::ignore = resend(engine);
}

bool Resender::resend(Engine& engine) {
  const std::lock_guard lock(engine);
  if (engine.finalized_) return false;
  while (auto reply = engine.agent_client().receive_in_background()) engine.on_reply(*reply);
  return engine.links_->resend();
}

}  // namespace tocsin::messaging
