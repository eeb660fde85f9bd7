#include "agent/job/early_exits.hpp"

#include "agent/topics.hpp"
#include "board/wakeups.hpp"

namespace tocsin::agent {

void EarlyExits::advance() {
  if (is_held_) return;
  for (const ProcessId process : local_processes_.release_disconnected()) {
    context_.node.announce({key_for(Topic::departure, process), wire::encode(process)});
    if (context_.settings.protect) recent_.push_back(process);
  }
}

void EarlyExits::on_announced(const protocol::Announcement& announcement) {
  if (const auto process = wire::decode<ProcessId>(announcement.payload)) post(*process);
}

void EarlyExits::post(ProcessId departed) {
  if (departed.attempt != attempt_ || index_of(departed.node) >= context_.settings.nodes.size())
    return;
  local_processes_.board().post_failure(
      {.has_departed = true, .death = {local_processes_.names().for_ranks(departed)}});
  board::wakeups::wake_all(local_processes_.board());
}

}  // namespace tocsin::agent
