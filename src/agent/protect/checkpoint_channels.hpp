#pragma once

#include <functional>
#include <map>
#include <span>

#include "base/event_loop.hpp"
#include "base/ids.hpp"
#include "board/checkpoint_channel.hpp"

namespace tocsin::agent {

// The agent's ends of the checkpoint channels of one generation's processes on this host.
class CheckpointChannels {
 public:
  using ReportHandler = std::function<void(ProcessId, board::CheckpointChannel::Received&)>;

  CheckpointChannels(EventLoop& loop, ReportHandler on_report)
      : loop_(loop), on_report_(std::move(on_report)) {}

  void add(ProcessId process, Descriptor socket);
  // False until the process has opened its channel, and again once it has ended.
  [[nodiscard]] bool is_open(ProcessId process) const { return ends_.contains(process); }
  // Does nothing unless the channel is open. False if too many descriptors are in flight for now.
  bool send(ProcessId process, const board::CheckpointMessage& order,
            std::span<const int> descriptors = {}) const;

 private:
  struct End {
    board::CheckpointChannel channel;
    IoWatcher watcher;
  };

  void read(ProcessId process);

  EventLoop& loop_;
  ReportHandler on_report_;
  std::map<ProcessId, End> ends_;
};

}  // namespace tocsin::agent
