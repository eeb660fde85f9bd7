#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>

#include "agent/context.hpp"
#include "agent/status/conversation.hpp"
#include "agent/status/credentials.hpp"
#include "agent/status/tickets.hpp"
#include "base/worker.hpp"

namespace tocsin::agent::status {

// Answers `tocsin status`, for this node alone: the caller asks each node and does the summing up.
//
// The talking is done by a thread of ordinary priority. The agent's own thread, which carries the
// notices, only checks a knock's seal and copies out a snapshot, after its other work.
class Desk {
 public:
  // `take_snapshot` is called on the agent's thread.
  Desk(const Context& context, std::function<Snapshot()> take_snapshot);

  // Takes a connection whose first frame was no node's call.
  void on_stranger(ByteView frame, Descriptor socket);
  // Call this at the end of each turn of the agent's loop.
  void catch_up();

 private:
  struct Visit {
    Visit(Desk& desk, std::uint64_t number, Descriptor socket, Credentials::Nonce knock);

    Credentials::Session session;
    Conversation conversation;
    Timer timeout;
    bool has_asked = false;
  };

  // These run on the desk's thread.
  void admit(Descriptor socket, Credentials::Nonce knock);
  void on_message(std::uint64_t number, const std::optional<Bytes>& message);
  void reply(std::uint64_t number, Snapshot snapshot, bool with_directory);

  const Context& context_;
  std::function<Snapshot()> take_snapshot_;
  const Credentials credentials_;
  std::atomic<std::size_t> at_the_door_ = 0;
  std::vector<std::function<void()>> chores_;  // For the agent's thread.

  EventLoop loop_;
  TicketOffice office_;
  std::map<std::uint64_t, Visit> visits_;  // Oldest first.
  std::uint64_t last_visit_ = 0;
  Worker worker_;
};

}  // namespace tocsin::agent::status
