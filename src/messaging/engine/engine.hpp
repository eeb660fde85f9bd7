#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/death.hpp"
#include "base/intrusive_list.hpp"
#include "board/attachment.hpp"
#include "messaging/engine/context.hpp"
#include "messaging/engine/request.hpp"

namespace tocsin::messaging {

// Something that progress keeps going or tells of events, from `Engine::add` until it is destroyed
// or calls `unlink`. Its calls may start and destroy transfers and observers, but must not wait.
class Observer : public Listed<Observer> {
 public:
  virtual ~Observer() = default;

  // Called at the end of every round of progress, for instance to start a schedule's next step.
  // It must go as far as it can: the process may then sleep until something new arrives.
  virtual void advance() {}
  // Every reply of the agent's that is not about links goes to every observer.
  virtual void on_reply(const board::Reply& /*reply*/) {}
  // Called after the contexts have been told. A withdrawal of last words is news too.
  virtual void on_deaths() {}
};

// A process's means of exchanging messages and of hearing what has befallen the job.
class Engine {
 public:
  // Make the first contexts before the first progress, which drops messages for unknown ones.
  explicit Engine(board::Attachment& attachment);
  Engine(const Engine&) = delete;
  Engine& operator=(const Engine&) = delete;
  ~Engine();

  [[nodiscard]] ProcessId self() const { return attachment_.welcome().self; }
  // For the welcome, the seat, and requests to the agent. Replies come through `Observer`.
  [[nodiscard]] board::Attachment& attachment() const { return attachment_; }

  void add(Observer& observer);

  // Does whatever can be done without waiting for a peer.
  void progress();
  // The same, for a program that tests in a loop: if nothing moved, others may have the core.
  void poll();
  // Reads the board, and waits while the lease is lapsed. Cheap if there is no news. Every transfer
  // begins with this; so should any call that reports what is revoked or who is dead.
  void catch_up();

  // Makes progress, and sleeps when there is none to make, until `condition()` holds.
  template <typename Condition>
  void wait_until(Condition condition) {
    for (std::uint32_t idle_rounds = 0; !condition();) wait_step(idle_rounds);
  }
  const Status& wait(const Request& request) {
    wait_until([&] { return request.done(); });
    return request.status();
  }

  [[nodiscard]] bool is_dead(ProcessId process) const;
  // All empty if it is alive, went with its node, or had them withdrawn.
  [[nodiscard]] LastWords last_words(ProcessId process) const;
  // Call this when the program is told of a death. Until then, the messages that had wholly arrived
  // from that process can still be received.
  void fence(ProcessId process);

  // While a creation is open, messages that arrive for an unknown group are kept. Make the new
  // context before ending it. These tell the agent. A spawned process is born inside creation 0.
  [[nodiscard]] std::uint64_t begin_creation();
  void end_creation(std::uint64_t ticket, std::optional<GroupKey> group);

  // Tells the agent, and keeps serving peers until every live process of the job has done so.
  void finalize();

  // One recursive lock guards everything, and waiting releases it. Before `allow_threads`, which
  // is to be called without it, it does nothing.
  void allow_threads();
  void lock();
  void unlock();

 private:
  void wait_step(std::uint32_t& idle_rounds);

  board::Attachment& attachment_;
};

}  // namespace tocsin::messaging
