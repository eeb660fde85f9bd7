#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/descriptor.hpp"
#include "base/time.hpp"
#include "snapshot/family/exchange.hpp"
#include "snapshot/family/holdings.hpp"
#include "snapshot/family/manifest.hpp"
#include "snapshot/image/socket_pairs.hpp"
#include "snapshot/tracer/families/injection.hpp"
#include "snapshot/tracer/families/known_ids.hpp"
#include "snapshot/tracer/families/mapping_locks.hpp"
#include "snapshot/tracer/families/unsaved_state.hpp"

namespace tocsin::snapshot::family {

// The tracer's record of one family. It parks and saves the relatives when the rank asks.
class Family {
 public:
  Family(pid_t first, Duration grace) : first_(first), grace_(grace) {
    processes_.try_emplace(first);
  }

  void add(pid_t process, pid_t parent);
  void on_unsaved_state(pid_t process, const UnsavedState& state);
  void on_executed(pid_t process);
  void on_stopped(pid_t process, bool stopped) { processes_.at(process).is_stopped = stopped; }
  void on_ended(pid_t process, int wait_status, bool is_fault);
  // By a signal from outside the job. Nothing shows whether the process means to obey, so it is
  // never saved again. If it outlasts the grace, a checkpoint kills it, and the job goes back.
  void on_asked_to_end(pid_t process, int signal);
  [[nodiscard]] bool was_asked_to_end(pid_t process) const {
    return processes_.at(process).request_to_end.has_value();
  }
  [[nodiscard]] bool is_empty() const { return processes_.empty(); }
  [[nodiscard]] pid_t first() const { return first_; }
  // Zero unless a checkpoint is under way.
  [[nodiscard]] pid_t rank() const { return rank_; }
  [[nodiscard]] image::SocketPairs& socket_pairs() { return socket_pairs_; }
  [[nodiscard]] MappingLocks& mapping_locks() { return mapping_locks_; }

  // Empty unless the family has been restored, or is spawned and has met a pid that is taken.
  [[nodiscard]] std::optional<KnownIds>& known_ids() { return known_ids_; }
  // Only the code for images then runs in it, which uses the kernel's ids.
  [[nodiscard]] bool is_being_saved(pid_t process) const {
    return process == rank_ || processes_.at(process).stage == Process::Stage::saving;
  }

  // For a family that is spawned beside a restored one, on the same logical node.
  void settle_beside(const Family& neighbor, bool is_restorer) {
    is_spawned_ = !is_restorer;
    old_host_name_ = neighbor.old_host_name_;
    node_ = neighbor.node_;
  }
  [[nodiscard]] bool is_spawned() const { return is_spawned_; }
  // Its logical node. Empty unless it has been restored, or spawned beside one that has.
  [[nodiscard]] std::optional<NodeId> node() const { return node_; }
  // For a call of uname that has filled the struct at `address`.
  void show_old_host_name(pid_t thread, std::uint64_t address) const;
  // Empty if the host has that name still, or the thread has a namespace of its own.
  [[nodiscard]] std::string old_host_name_for(pid_t thread) const;

  // `thread` is stopped in an exchange, whose struct is at `address`.
  void on_exchange(pid_t process, pid_t thread, std::uint64_t address);
  // See Families::on_signal.
  [[nodiscard]] std::optional<int> on_signal(pid_t process, int signal);

 private:
  // A thread that waits for an answer.
  struct Caller {
    pid_t thread = 0;
    std::uint64_t address = 0;
  };
  struct RequestToEnd {
    int signal = 0;
    Instant time;
  };
  struct Process {
    enum class Stage : std::uint8_t { running, signalled, parked, saving, saved };

    Stage stage = Stage::running;
    bool is_stopped = false;
    bool was_busy = false;
    bool is_armed = false;  // And has yet to get the signal.
    std::optional<Injection> injection;
    std::optional<image::Delivery> interruption;  // The newest that may have come inside malloc.
    std::optional<Caller> caller;
    std::optional<RequestToEnd> request_to_end;
  };
  struct Hindrance {
    Exchange::Kind kind;
    std::string text;
  };
  // The relatives write their images in turn, each after the last.
  struct Saving {
    // The store keeps a shard's buffer read-only. It is writable for as long as this object lasts.
    ~Saving();

    Caller rank;
    Descriptor shard;
    mode_t shard_mode;  // As it was found.
    Manifest manifest;
    Briefing briefing;
  };

  [[nodiscard]] std::optional<Hindrance> park();
  [[nodiscard]] std::optional<Hindrance> await_requested_ends() const;
  void begin_saving(Caller rank, int file);
  void put_wait_statuses(Manifest& manifest);
  void publish(std::span<const Holding> holdings);
  [[nodiscard]] std::vector<Holding> read_holdings() const;
  void save_next();
  void on_report(pid_t pid, Caller caller, const Exchange& report);
  void end_saving(const std::optional<Hindrance>& hindrance);
  void kill_saved_relatives();
  void release();
  // `text` follows the name of the process.
  [[nodiscard]] Hindrance hindrance_in(pid_t process, Exchange::Kind kind,
                                       std::string_view text) const;
  static void answer(Caller caller, const Exchange& exchange);
  static void answer(Caller caller, const std::optional<Hindrance>& hindrance);

  pid_t first_;                    // The agent's child.
  pid_t rank_ = 0;                 // From its first request to park until it releases the others.
  bool has_checked_rank_ = false;  // Its namespaces and its user, since it parked.
  Duration grace_;
  std::optional<NodeId> node_;
  bool is_spawned_ = false;
  Succession succession_;  // Until the restore is complete.
  std::optional<KnownIds> known_ids_;
  std::optional<HostName> old_host_name_;  // Programs name files after it.
  std::optional<Endowment> endowment_;
  std::map<pid_t, Process> processes_;
  // Of those that have ended, and may yet be zombies. /proc hides the status of one that was not
  // dumpable.
  std::map<pid_t, int> wait_statuses_;
  std::map<pid_t, UnsavedState> unsaved_states_;
  image::SocketPairs socket_pairs_;
  MappingLocks mapping_locks_;
  std::optional<Hindrance> hindrance_;  // That a relative has met since then.
  std::optional<Saving> saving_;
  Descriptor holdings_file_;  // The rank reads it after the saving.
  bool is_doomed_ = false;    // A fault has taken one of it, and the agent will kill the rest.
};

}  // namespace tocsin::snapshot::family
