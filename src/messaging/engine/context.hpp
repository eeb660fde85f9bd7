#pragma once

#include <array>
#include <cstddef>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/ids.hpp"
#include "base/intrusive_list.hpp"
#include "messaging/engine/match_key.hpp"
#include "messaging/engine/receive.hpp"
#include "messaging/engine/unexpected_queue.hpp"

namespace tocsin::messaging {

class Engine;

// Processes in rank order. Shared, because most groups are copies of another.
using ProcessList = std::shared_ptr<const std::vector<ProcessId>>;

// The context of rendezvous/mailbox.hpp. Its id is a reserved one (base/ids.hpp) that agents never
// see.
inline constexpr ContextId mailbox_group{5, 1};

// A communicator as the engine sees it: its matching queues, whether it is revoked, and which
// members have failed. It must outlive its transfers. Revokes and failures that precede its
// construction apply at once.
class Context {
 public:
  // `rank` is this process's index in `local`. `remote` is an intercommunicator's remote group.
  Context(Engine& engine, ContextId context_id, ProcessList local, int rank,
          ProcessList remote = nullptr);
  Context(const Context&) = delete;
  Context& operator=(const Context&) = delete;
  // Drops the unexpected messages, and releases the context id to the agent.
  virtual ~Context();

  [[nodiscard]] Engine& engine() const { return engine_; }
  [[nodiscard]] ContextId context_id() const { return context_id_; }
  [[nodiscard]] int rank() const { return rank_; }
  [[nodiscard]] const ProcessList& local() const { return local_; }
  [[nodiscard]] const ProcessList& remote() const { return remote_; }
  // The processes that point-to-point ranks refer to: the remote group, if there is one.
  [[nodiscard]] const std::vector<ProcessId>& peers() const { return remote_ ? *remote_ : *local_; }

  // Both groups, one after the other, in an order that is the same at every member.
  [[nodiscard]] const std::vector<ProcessId>& members() const { return *members_; }
  // Where in `members` each group begins.
  [[nodiscard]] int local_offset() const { return local_offset_; }
  [[nodiscard]] int remote_offset() const {
    return local_offset_ == 0 ? static_cast<int>(local_->size()) : 0;
  }

  [[nodiscard]] ProcessId process_at(const MatchKey& key) const {
    return (key.match_class == MatchClass::point_to_point ? peers() : members())[key.rank];
  }

  // Drops the unexpected messages of `match_class`, now and in future.
  void close(MatchClass match_class);

  // The oldest unexpected message that matches, or null.
  [[nodiscard]] UnexpectedMessage* find_unexpected(const MatchKey& from) {
    return queues(from.match_class).unexpected.find(from);
  }

  // Fails all present and future transfers on this context, and notifies the other members.
  void revoke();
  [[nodiscard]] bool revoked() const { return revoked_; }

  // It was made in such a way that no member gets it before every member has constructed its own.
  void mark_known_to_all() { is_known_to_all_ = true; }
  [[nodiscard]] bool is_known_to_all() const { return is_known_to_all_; }
  // This process will start no more point-to-point transfers on it.
  void mark_finished() { is_finished_ = true; }
  [[nodiscard]] bool is_finished() const { return is_finished_; }
  // Every member has finished with it, so it connects nobody once it is destroyed.
  void mark_disconnected() { is_disconnected_ = true; }
  [[nodiscard]] bool is_disconnected() const { return is_disconnected_; }

  // The failed members of both groups, in the order in which this process learned of them.
  [[nodiscard]] std::span<const ProcessId> failed() const { return failed_; }
  // How many of `failed`, from the first, the program has acknowledged.
  [[nodiscard]] std::size_t acknowledged() const { return acknowledged_; }
  // Raises `acknowledged` to `count`, or to the number of failures if that is less.
  void acknowledge(std::size_t count);
  // An unacknowledged dead peer, which blocks receives from any source, or null.
  [[nodiscard]] const ProcessId* unacknowledged_peer() const;

 protected:
  // As `revoke`, but sends no notice. Every other member must be certain to do the same.
  void revoke_locally();

  // Called after the affected transfers have failed. Not called for events before construction.
  virtual void on_revoked() {}
  virtual void on_member_failed(ProcessId /*process*/) {}
  // Called only for the context `mailbox_group`, after a message has been queued.
  virtual void on_unexpected_message() {}

 private:
  friend class Engine;
  friend class Matcher;
  friend class Receive;

  struct Queues {
    IntrusiveList<Receive> posted;
    UnexpectedQueue unexpected;
    bool closed = false;
  };

  [[nodiscard]] Queues& queues(MatchClass match_class) {
    return queues_[static_cast<std::size_t>(match_class)];
  }

  Engine& engine_;
  ContextId context_id_;
  ProcessList local_;
  ProcessList remote_;
  ProcessList members_;
  int rank_;
  int local_offset_ = 0;
  bool revoked_ = false;
  bool is_known_to_all_ = false;
  bool is_finished_ = false;
  bool is_disconnected_ = false;
  std::vector<ProcessId> failed_;
  std::size_t acknowledged_ = 0;
  std::array<Queues, match_class_count> queues_;
};

}  // namespace tocsin::messaging
