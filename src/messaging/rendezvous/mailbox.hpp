// Short messages between any two processes of the job, for calls that have no communicator to use:
// ports, published names, and the creation of a communicator from a group.
#pragma once

#include <deque>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "messaging/engine/context.hpp"
#include "messaging/engine/engine.hpp"
#include "messaging/engine/send.hpp"

namespace tocsin::messaging {

class Communicator;

// One for each process. Construct it before the engine's first progress. It observes the engine
// only while a transfer is under way, so it costs other communication nothing.
class Mailbox final : private Context, private Observer {
 public:
  using Words = std::vector<std::string>;
  // Called during progress, so it must not block.
  using Handler = std::function<void(ProcessId sender, const Words& words)>;
  // Returns why a wait should end early, if it should.
  using Interruption = std::function<std::optional<Status>()>;

  explicit Mailbox(Engine& engine);

  using Context::engine;
  // A topic that this process has never used, such as for the reply to one request.
  [[nodiscard]] std::string new_topic() { return std::to_string(++topics_used_); }
  // Does not wait. A message to a dead process is dropped.
  void send(ProcessId receiver, const std::string& topic, const Words& words = {});
  // Waits for a message from `sender` on `topic`. Fails if the sender has died or departed.
  [[nodiscard]] Status receive(ProcessId sender, const std::string& topic, Words& words,
                               const Interruption& interruption = nullptr);
  // A process that is leaving the job still answers, but takes part in no call. It tells that to
  // the processes that watch it.
  void close();
  void watch(ProcessId process);
  [[nodiscard]] bool has_closed(ProcessId watched) const { return closed_.contains(watched); }
  // From now on, every message on `topic` goes to `handler` instead.
  void serve(const std::string& topic, Handler handler) { handlers_[topic] = std::move(handler); }

  // Stands in as the parent of what its members create from a group alone. All must set the same.
  std::weak_ptr<Communicator> foster_parent;

 private:
  template <typename Transfer>
  struct InFlight {
    InFlight(ProcessId its_peer, Bytes its_bytes) : peer(its_peer), bytes(std::move(its_bytes)) {}

    ProcessId peer;
    Bytes bytes;
    Transfer transfer;
  };
  struct Message {
    ProcessId sender;
    std::string topic;
    Words words;
  };

  void on_unexpected_message() override;
  void advance() override;
  void deliver(ProcessId sender, ByteView bytes);

  std::list<InFlight<Send>> outgoing_;
  std::list<InFlight<Receive>> incoming_;
  std::deque<Message> inbox_;
  std::map<std::string, Handler> handlers_;
  std::set<ProcessId> watched_;
  std::set<ProcessId> watchers_;
  std::set<ProcessId> closed_;
  std::uint64_t topics_used_ = 0;
};

}  // namespace tocsin::messaging
