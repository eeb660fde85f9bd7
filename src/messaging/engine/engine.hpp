#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <thread>
#include <unordered_map>
#include <vector>

#include "base/coarse_clock.hpp"
#include "base/death.hpp"
#include "base/intrusive_list.hpp"
#include "board/agent_client.hpp"
#include "messaging/engine/connections.hpp"
#include "messaging/engine/context.hpp"
#include "messaging/engine/failed_set.hpp"
#include "messaging/engine/home_nodes.hpp"
#include "messaging/engine/idle_core_search.hpp"
#include "messaging/engine/losses.hpp"
#include "messaging/engine/matcher.hpp"
#include "messaging/engine/peer.hpp"
#include "messaging/engine/request.hpp"
#include "messaging/engine/thread_gate.hpp"
#include "messaging/engine/wait_policy.hpp"
#include "transport/link_manager.hpp"

namespace tocsin::messaging {

// Receives callbacks during progress, from `Engine::add` until it is destroyed or calls `unlink`. A
// callback may start and destroy transfers and observers, but must not block.
class Observer : public ListHook<Observer> {
 public:
  virtual ~Observer() = default;

  // Called at the end of every round of progress, for instance to start a schedule's next step. It
  // must do all that it can, because the process may then sleep until something new arrives.
  virtual void advance() {}
  // Called for every reply from the agent except LinkOpened.
  virtual void on_reply(board::ChannelMessage<board::AgentReply>& /*reply*/) {}
  // Called after the contexts have learned of new failures. Also called when a dead rank's count of
  // completed collectives is invalidated.
  virtual void on_deaths() {}

  // For `tocsin status`, since a collective may be waiting with no receive posted.
  [[nodiscard]] virtual bool is_collective() const { return false; }
  // Whether the ProgressThread may call `advance`, which must then run none of the program's code.
  [[nodiscard]] virtual bool advances_in_background() const { return false; }
};

// A process's progress engine: moves its messages, and applies the revokes and failures that the
// agent posts on the board. It runs only inside MPI calls, but for a ProgressThread and the
// Resender.
class Engine {
 public:
  // Create the initial contexts before the first progress, which drops messages for unknown ones.
  Engine(board::AgentClient& agent_client, std::unique_ptr<transport::LinkManager> links);
  Engine(const Engine&) = delete;
  Engine& operator=(const Engine&) = delete;

  [[nodiscard]] ProcessId self() const { return self_; }
  // For the start-up info, the process's slot, and requests. Replies go to the observers.
  [[nodiscard]] board::AgentClient& agent_client() const { return *agent_client_; }
  [[nodiscard]] HomeNodes& homes() { return homes_; }
  [[nodiscard]] Losses& losses() { return losses_; }
  [[nodiscard]] Connections& connections() { return connections_; }
  [[nodiscard]] const auto& contexts() const { return matcher_.contexts(); }
  [[nodiscard]] bool has_destroyed(ContextId id) const { return matcher_.has_removed(id); }
  // How often the process has been restored from an image.
  [[nodiscard]] std::uint64_t restore_count() const { return restore_count_; }

  void add(Observer& observer) { observers_.push_back(observer); }

  // Does whatever can be done without waiting for a peer. Returns whether anything happened.
  bool progress();
  // Progress for a program that tests in a loop: if nothing happened, it may yield the core.
  void poll();
  // The outcome of a test or a probe. A run of failed ones counts as a blocked call.
  void note_test(bool succeeded) { succeeded ? end_call() : note_failed_test(); }
  // Applies new revokes and failures, and blocks while the node's lease is expired. Cheap if there
  // are none. Point-to-point transfers begin with this; so should collectives, and calls that
  // report revokes or failures.
  void check_for_faults() {
    if (in_callback_) return;
    check_clock();
    if (has_board_events()) read_board_events();
  }

  // Makes progress, and sleeps when there is none to make, until `condition()` holds.
  template <typename Condition>
  void wait_until(Condition condition) {
    if (!condition()) block(std::ref(condition));
  }
  const Status& wait(const Request& request) {
    wait_until([&] { return request.done(); });
    return request.status();
  }

  // Wakes a process on this node, after a write to shared memory that it is waiting for.
  void wake(ProcessId process);
  // `send_at_once` does not wait for its message to reach the receiver's core, so that the cache
  // misses of several overlap. It wakes a receiver that is asleep, but may miss one that is just
  // then falling asleep. This call wakes those too. So does `progress`, and therefore every wait.
  // If the sender makes neither call, the receiver wakes by itself within a millisecond: see
  // `sleep_unless`.
  void confirm_wakeups() {
    for (const ProcessId receiver : owed_wakeups_) wake(receiver);
    owed_wakeups_.clear();
  }

  // If this process is bound to one core, lets the other processes on that core run first.
  void yield_if_single_core();

  [[nodiscard]] bool is_dead(ProcessId process) const { return failed_set_.contains(process); }
  void note_spawn() { has_spawned_ = true; }
  [[nodiscard]] bool has_spawned() const { return has_spawned_; }
  // See spawn/disconnection.hpp. That is no failure.
  [[nodiscard]] bool has_departed(ProcessId process) const { return departed_.contains(process); }
  // Grows with each death or eviction, but not when completed-collective counts are invalidated.
  [[nodiscard]] std::size_t failure_count() const { return failed_set_.count(); }
  // Empty if the process is alive, was lost with its node, or had its counts invalidated.
  [[nodiscard]] CompletedCollectives completed_collectives(ProcessId process) const {
    return failed_set_.completed_collectives(process);
  }
  // Drops a dead process's unexpected messages. Call it when the death is reported to the program:
  // until then, the messages that had arrived in full can still be received.
  void drop_messages_from(ProcessId process);
  // A call is about to report these deaths, which therefore do not fail the job.
  void tell_of_deaths(std::span<const ProcessId> dead) {
    told_of_.insert(dead.begin(), dead.end());
  }
  [[nodiscard]] bool has_told_of(ProcessId dead) const { return told_of_.contains(dead); }
  [[nodiscard]] const std::set<ProcessId>& told_of() const { return told_of_; }

  // Bracket the creation of a communicator, and report it to the agent. In between, messages for
  // unknown context ids are kept, so construct the new context before `end_creation`. A spawned
  // process starts with creation 0 already open.
  [[nodiscard]] std::uint64_t begin_creation();
  void end_creation(std::uint64_t request_id, std::optional<ContextId> group);
  // The same for an Agreement, but nothing is sent: the agent infers both from the vote.
  [[nodiscard]] std::uint64_t begin_voted_creation();
  void end_voted_creation(std::uint64_t request_id) { matcher_.end_creation(request_id); }

  // Tells the agent, and keeps making progress until every live process of the job is finalizing.
  // One that `departs` does not wait for the others.
  void finalize(bool departs);

  // One recursive lock guards the whole library, and is released while waiting. Locking does
  // nothing until `allow_threads` is called, or another thread of the library needs it.
  void allow_threads() {
    allows_threads_ = true;
    thread_gate_.enable();
  }
  [[nodiscard]] bool allows_threads() const { return allows_threads_; }
  // Call it once, without the lock, before a Resender or a SafePoint is used.
  void allow_library_threads();
  void lock() { thread_gate_.lock(); }
  void unlock() { thread_gate_.unlock(); }

  // Calls the program's code without the lock. That code may wait for a lock of the program's, such
  // as Python's, whose holder is calling MPI.
  template <typename Callback>
  auto call_program(Callback callback) {
    std::optional<ThreadGate::Excursion> excursion;
    if (allows_threads_ && !in_callback_) excursion.emplace(thread_gate_);
    return callback();
  }
  // The lock cannot be released within a round of progress. An observer must then ask for a turn:
  // the next wait or poll, by `thread` if that is given, calls `turn` outside any round.
  [[nodiscard]] bool may_call_program() const { return !allows_threads_ || !in_callback_; }
  void ask_for_turn(std::function<void()> turn, std::optional<std::thread::id> thread) {
    turns_.push_back({std::move(turn), thread});
  }

 private:
  friend class Context;
  friend class ProgressThread;
  friend class Resender;
  friend class SafePoint;
  friend class Send;
  friend class SpareContextIds;
  friend class Receive;
  friend bool send_at_once(Context& context, int rank, int tag, ByteView data);
  friend std::unique_ptr<UnexpectedMessage> claim(Context& context, const MatchKey& from);

  struct Turn {
    std::function<void()> run;
    std::optional<std::thread::id> thread;
  };

  [[nodiscard]] Matcher& matcher() { return matcher_; }
  // Null if the process is dead.
  [[nodiscard]] Peer* peer(ProcessId process) {
    Peer* known = find_peer(process);
    return known != nullptr ? known : add_peer(process);
  }
  // Null if there is no link to the process.
  [[nodiscard]] Peer* find_peer(ProcessId process) {
    Peer*& recent =
        recent_peers_[(index_of(process.node) * 9 + process.serial) % recent_peers_.size()];
    if (recent != nullptr && recent->process() == process) [[likely]]
      return recent;
    const auto known = peers_.find(process);
    return known == peers_.end() ? nullptr : recent = &known->second;
  }

  void owe_wakeup(ProcessId receiver) {
    constexpr std::size_t batch_max = 32;
    if (receiver.node != self_.node || (!owed_wakeups_.empty() && owed_wakeups_.back() == receiver))
      return;
    owed_wakeups_.push_back(receiver);
    if (owed_wakeups_.size() == batch_max) confirm_wakeups();
  }

  // engine.cpp
  [[nodiscard]] Peer* add_peer(ProcessId process);
  void spare_children_the_lock();
  void release_context_id(ContextId context_id);
  bool finish_round();
  bool read_replies();  // Returns whether there were any.
  void on_reply(board::ChannelMessage<board::AgentReply>& reply);
  template <typename Call>
  void notify_observers(Call call);

  // board_events.cpp
  [[nodiscard]] bool has_board_events() const {
    return agent_client_->board().event_generation() != generation_seen_;
  }
  void check_clock() {
    const Instant now = coarse_now();
    if (now != last_tick_ || now > agent_client_->board().lease()) on_tick(now);
  }
  void on_tick(Instant now);
  void read_board_events();
  void read_failures(std::span<const board::FailureRecord> failures);
  void on_departure(ProcessId process);
  void close_peer(Peer& dead);
  [[nodiscard]] bool is_revoked_on_board(ContextId context_id) const;
  void revoke(Context& context);
  void revoke_locally(Context& context);
  void fail_transfers(Context& context);

  // waiting.cpp
  [[nodiscard]] std::vector<Turn>::iterator find_own_turn();
  bool take_turn();  // Returns whether there was one.
  void block(const std::function<bool()>& condition);
  void yield_core(Instant now, bool oversubscribed);
  bool spin_on_memory(const std::function<bool()>& condition);
  bool sleep_unless(const std::function<bool()>& condition, bool urgent);
  void sleep(Duration limit, bool urgent);

  // long_wait.cpp
  static constexpr Duration long_wait = 500ms;  // Shorter waits are not recorded on the board.
  void for_each_operation(
      const std::function<void(board::BlockedCall::Kind, std::optional<ProcessId>)>& visit);
  void note_sleep(Instant now, Instant idle_since);
  void note_wait_ended();
  void note_wait(Instant now, Duration so_far);
  void note_call(Instant now, Duration so_far);
  void note_failed_test();
  void end_call() {
    ++calls_ended_;
    last_failed_test_ = {};
    if (std::exchange(next_call_note_, {}) != Instant()) agent_client_->slot().network_call.erase();
  }

  board::AgentClient* agent_client_;
  std::unique_ptr<transport::LinkManager> links_;

  ProcessId self_ = agent_client_->startup_info().self;
  HomeNodes homes_{agent_client_->startup_info()};
  Matcher matcher_;
  IntrusiveList<Peer> busy_peers_;
  std::unordered_map<ProcessId, Peer> peers_;
  std::array<Peer*, 64> recent_peers_{};  // A cache that spares the hash table's division.
  std::vector<ProcessId> owed_wakeups_;
  IntrusiveList<Observer> observers_;
  std::vector<Turn> turns_;
  bool in_callback_ = false;    // Set during progress and fault handling, to prevent re-entry.
  bool in_background_ = false;  // Set while the ProgressThread has the lock.

  FailedSet failed_set_;
  std::set<ProcessId> told_of_;
  std::set<ProcessId> departed_;
  Losses losses_;
  Connections connections_;
  Instant last_tick_;
  // Another thread has woken the sleeper or taken the lock. That looks like work, but is none.
  bool was_nudged_ = false;
  std::uint64_t calls_ended_ = 0;  // Of those that have waited, in any thread.
  Instant first_failed_test_;      // Of the current run.
  Instant last_failed_test_;
  Instant next_call_note_;  // Zero unless the current call has been recorded.
  std::uint64_t generation_seen_ = 0;
  std::size_t failures_seen_ = 0;
  std::uint64_t last_request_id_ = 0;
  std::uint64_t restore_count_ = 0;
  bool has_spawned_ = false;
  bool is_finalizing_ = false;
  bool departs_ = false;
  std::atomic<bool> finalized_ = false;

  bool allows_threads_ = false;
  ThreadGate thread_gate_;
  int blocked_threads_ = 0;  // Those that are inside `block`.
  WaitPolicy wait_policy_;
  IdleCoreSearch idle_core_search_;
};

template <typename Call>
void Engine::notify_observers(Call call) {
  // A callback may add or remove any observer, so those not yet called are kept in a separate list.
  IntrusiveList<Observer> remaining;
  remaining.swap(observers_);
  while (!remaining.empty()) {
    Observer& observer = remaining.front();
    remaining.pop_front();
    observers_.push_back(observer);
    call(observer);
  }
}

}  // namespace tocsin::messaging
