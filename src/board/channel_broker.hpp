// How a process obtains its channel to the agent.
//
// It normally inherits the descriptor. But many wrappers, such as Python's subprocess, close
// inherited descriptors before they start the real program. So the agent keeps a copy until the
// process has attached, and hands it out over an abstract Unix socket, which leaves no file behind.
//
// The socket's name is not secret; access rests on SO_PEERCRED. Both ends must have the same user,
// and the caller gets only the channel of the agent's child that it descends from. An orphan
// that the agent has adopted gets the one that its environment names.
#pragma once

#include <sys/types.h>

#include <functional>
#include <string>

#include "base/event_loop.hpp"

namespace tocsin::board {

// The environment variable that holds what `ChannelBroker::locator_for` returned.
inline constexpr const char* channel_variable = "TOCSIN_CHANNEL";

// The agent's side.
class ChannelBroker {
 public:
  // `channel_of` returns the descriptor that this process is entitled to, or -1.
  ChannelBroker(EventLoop& loop, std::function<int(pid_t caller)> channel_of);

  [[nodiscard]] std::string locator_for(int channel) const;

 private:
  void serve();

  std::function<int(pid_t)> channel_of_;
  std::string name_;
  IoWatcher socket_;
  Timer resume_;
};

// The process's side. The result is closed on exec. Throws Error.
[[nodiscard]] Descriptor claim_channel(const std::string& locator);
// The same for a process whose environment was cleared. Empty if it has inherited no channel.
[[nodiscard]] Descriptor claim_inherited_channel();

}  // namespace tocsin::board
