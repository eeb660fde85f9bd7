#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "agent/context.hpp"
#include "protocol/recovery/placement.hpp"

namespace tocsin::agent {

inline constexpr const char* sigterm_cause = "it got SIGTERM";
// The signals of a preemption, or of a scheduler, may be seconds apart. Where more are expected,
// the hosts wait so long after each, and so long in all.
inline constexpr Duration notice_gap_max = 2s;
inline constexpr Duration notice_spread_max = 8s;

// A request to stop the job, or for one host to leave.
struct Demand {
  // Of two announcements about one attempt, the earlier of these prevails.
  enum class State : std::uint8_t {
    refused,
    signalled,        // It may soon be killed. All such hosts share one turn. For a stop: most are.
    signalled_alone,  // The same, but not all of them could leave, so it has a turn of its own.
    asked,
    // In these three it stays, and hands some of its ranks to newcomers (rebalancer.hpp).
    relieved,    // It has found that some can move.
    unrelieved,  // It has found that none can.
    crowded,     // It has yet to find out. All such hosts share one turn.
  };

  std::uint64_t attempt = 0;  // Counts from 1. A demand that was refused may be made again.
  State state = State::refused;
  // Completes "The job stopped because ..." or "The node left because ...", or says why it cannot.
  std::string text;

  [[nodiscard]] bool stands() const { return state != State::refused; }
  [[nodiscard]] std::uint64_t refusal_count() const { return attempt - (stands() ? 1 : 0); }
  [[nodiscard]] bool is_to_leave() const { return stands() && !is_to_be_relieved(); }
  [[nodiscard]] bool is_to_be_relieved() const { return state >= State::relieved; }
  [[nodiscard]] bool is_signalled() const {
    return state == State::signalled || state == State::signalled_alone;
  }
};

// What has been asked of a protected job from outside, by a signal, a command or the clock. Any
// host may be asked, and all learn of it by an announcement.
//
//   a checkpoint   is taken at once
//   a departure    takes one too, and keeps the ranks parked while the host leaves. The rollback
//                  that follows is an ordinary one, but loses no work
//   a stop         does the same, and ends the job once the checkpoint is on disk
//
// Announcements reach the hosts in any order, so they agree on whose turn it is to leave. The next
// turn is not given until each host of this one is out of the view, or has refused.
class Demands {
 public:
  // `on_change` is called whenever something new has been asked, refused or agreed.
  Demands(const AgentContext& context, std::function<void()> on_change)
      : context_(context), on_change_(std::move(on_change)) {}

  // For a checkpoint with this stamp or a later one.
  void ask_for_checkpoint(std::uint64_t stamp);
  // This host's ranks no longer stay parked at that checkpoint, so no other host's need to.
  void tell_of_ended_halt(std::uint64_t stamp);
  // This host has had notice, and holds checkpoints back since its output has not arrived.
  void tell_of_unsent_output();
  // These return the attempt.
  std::uint64_t ask_to_leave(NodeId host, Demand::State state, const std::string& cause);
  std::uint64_t ask_to_stop(const std::string& cause, Demand::State state = Demand::State::asked);
  // A stop that cannot be refused: the job ends even if it cannot be saved.
  void ask_to_terminate(const std::string& cause);
  // These two give up this host's turn. The second asks for another, as a signalled host.
  void refuse_to_leave(const std::string& reason);
  void ask_again(Demand::State state);
  void withdraw(NodeId host);
  // In this host's turn as a crowded one.
  void tell_if_relieved(bool is_relieved);
  void refuse_to_stop(std::uint64_t attempt, const std::string& reason);

  void on_announced(const protocol::Announcement& announcement);
  // The group of the agreements on turns. Decisions in earlier groups are to be dropped.
  [[nodiscard]] ContextId group() const { return departures_group(newcomer_count_); }
  void on_decided(const Decision& decision);
  void on_view();
  // A node that has joined holds up all turns until this is called. It takes no part in the
  // checkpoint that a turn begins, so it has to be ready for that beforehand.
  void begin_voting();

  [[nodiscard]] std::uint64_t wanted_stamp() const { return wanted_stamp_; }
  [[nodiscard]] std::uint64_t ended_halt() const { return ended_halt_; }
  [[nodiscard]] const std::optional<std::string>& termination() const { return termination_; }
  [[nodiscard]] const Demand& stop() const { return stop_; }
  [[nodiscard]] bool is_stopping() const { return termination_ || stop_.stands(); }
  // Whether the job stops only for its hosts' notices, and has a launcher that will resume it.
  [[nodiscard]] bool is_run_to_go_on() const;
  // Whether this host has had notice, and the job could do without another checkpoint for that.
  [[nodiscard]] bool may_withhold_checkpoint() const;
  // Whether such a host has told of unsent output, so that no checkpoint comes before it has left.
  [[nodiscard]] bool is_checkpoint_withheld() const;
  [[nodiscard]] Demand departure_of(NodeId host) const;
  [[nodiscard]] bool has_turn(NodeId host) const { return turns_.contains(host); }
  // The hosts that have the turn, in ascending order.
  [[nodiscard]] std::vector<NodeId> hosts_in_turn() const;
  // Whether a host that could share this turn has been signalled too late for it.
  [[nodiscard]] bool has_latecomer() const;
  // Whether a live host has been asked to leave, in this turn or a later one.
  [[nodiscard]] bool is_any_leaving() const;
  // The live hosts that have had SIGTERM, and so may soon be killed, even if they could not leave.
  [[nodiscard]] std::vector<NodeId> given_notice() const;
  [[nodiscard]] Instant last_notice() const { return last_notice_; }  // When one was last added.
  // Whether the ranks are to stay parked after the next checkpoint.
  [[nodiscard]] bool halts(const protocol::Placement& placement) const;
  // Grows with each refusal.
  [[nodiscard]] std::uint64_t refusal_count() const;
  // Whether some host other than `host` is neither evicted nor asked to leave.
  [[nodiscard]] bool stays_any_but(NodeId host) const;

 private:
  // The least goes first: a host that was signalled may soon be killed.
  struct Turn {
    bool is_new = true;  // If not, it was given before the latest admission, and goes on.
    Demand::State state = Demand::State::asked;
    NodeId host{};
    std::uint64_t attempt = 0;

    friend auto operator<=>(const Turn&, const Turn&) = default;
    static auto fields(auto& self) {
      return std::tie(self.is_new, self.state, self.host, self.attempt);
    }
  };

  using Turns = std::map<NodeId, Turn>;

  // The least of `candidates`, and those that share its turn.
  [[nodiscard]] static Turns choose(const std::vector<Turn>& candidates);
  void announce(std::uint64_t subject, Bytes payload);
  std::uint64_t ask(std::uint64_t subject, const Demand& known, Demand::State state,
                    const std::string& cause);
  void on_notice(NodeId host);
  void terminate_if_all_have_notice();
  void pass_turn();
  void vote_for(const Turns& turns);

  const AgentContext& context_;
  std::function<void()> on_change_;
  std::uint64_t wanted_stamp_ = 0;
  std::uint64_t ended_halt_ = 0;
  std::map<NodeId, Demand> departures_;
  std::map<NodeId, Instant> notices_;  // When each host was last heard to be signalled.
  Instant first_notice_;               // Of the hosts that are now waiting to leave.
  Instant last_notice_;
  std::set<NodeId> with_unsent_output_;
  Demand stop_;
  std::optional<std::string> termination_;

  Turns turns_;
  Timer gathering_{context_.loop, [this] { pass_turn(); }};  // Runs while more may share a turn.
  Timer joining_{context_.loop, [this] { pass_turn(); }};    // Runs while more hosts may join.
  // Each admission changes the voters, and so begins a new series of agreements.
  std::size_t newcomer_count_ = context_.settings.newcomer_count;
  std::uint64_t round_ = 0;  // How many turns have been given in this series.
  bool has_voted_ = false;
  bool may_vote_ = context_.settings.history.empty();
};

}  // namespace tocsin::agent
