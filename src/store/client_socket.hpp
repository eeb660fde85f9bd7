#pragma once

#include <functional>
#include <set>

#include "base/event_loop.hpp"
#include "base/wait_registry.hpp"
#include "board/channel.hpp"
#include "store/requests.hpp"

namespace tocsin::store {

// The checkpoint server's end of the socket to one process. It registers the process's wait for as
// long as any request is unanswered, since that wait may span many disk tasks and transfers, none
// of which is long by itself.
class ClientSocket {
 public:
  using Receiver = std::function<void(Request request)>;

  ClientSocket(EventLoop& loop, WaitRegistry& waits, Descriptor socket, Receiver receiver);
  ClientSocket(const ClientSocket&) = delete;
  ClientSocket& operator=(const ClientSocket&) = delete;

  void send(const Reply& reply);
  [[nodiscard]] bool closed() const { return channel_.closed(); }

 private:
  void on_ready();
  void on_request(Request request);
  void watch_backlog();

  WaitRegistry& waits_;
  board::Channel channel_;
  Receiver receiver_;
  IoWatcher watch_;
  std::set<std::uint64_t> unanswered_;  // Request ids.
  WaitRegistry::Registration wait_;
};

}  // namespace tocsin::store
