#include "agent/protect/checkpoint_channels.hpp"

namespace tocsin::agent {

void CheckpointChannels::add(ProcessId process, Descriptor socket) {
  const int number = socket.get();
  const auto [end, is_new] =
      ends_.try_emplace(process, End{board::CheckpointChannel(std::move(socket)), {}});
  if (!is_new) return;
  end->second.watcher =
      IoWatcher(loop_, number, EPOLLIN, [this, process](std::uint32_t) { read(process); });
}

bool CheckpointChannels::send(ProcessId process, const board::CheckpointMessage& order,
                              std::span<const int> descriptors) const {
  const auto end = ends_.find(process);
  return end == ends_.end() || end->second.channel.send(order, descriptors);
}

void CheckpointChannels::read(ProcessId process) {
  if (auto report = ends_.at(process).channel.receive()) {
    on_report_(process, *report);
  } else {
    ends_.erase(process);
  }
}

}  // namespace tocsin::agent
