#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <tuple>
#include <vector>

#include "base/agreement_types.hpp"
#include "protocol/effects.hpp"
#include "protocol/recovery/death_notes.hpp"
#include "protocol/recovery/exclusions.hpp"
#include "protocol/recovery/plan.hpp"
#include "protocol/recovery/status_flags.hpp"

namespace tocsin::protocol {

// One host's part in taking the job from one generation to the next, and to its end. A restart, a
// rollback and the job's end are one protocol: a series of uniform agreements among all agents
// (agreement/round.hpp), so it has no fixed leader and tolerates the same faults as the job.
//
// A host votes when it has finished its phase. All then draw the same conclusion:
//
//   every host is frozen, and the job may recover  -> a new Plan: prepare
//   the job is in prepare, undo or restore         -> the next phase, if nothing went wrong
//   a spawn or an eviction since the last round    -> some vote may be stale: another round
//   some process still exists                      -> finalize, or kill if the job was cut short
//   the job may recover                            -> freeze
//   otherwise                                      -> end
//
// So no process of a new generation starts while one of the old can still write a file, and no rank
// resumes before all undoing is done. A fault in any phase leads to kill, and so to a new Plan. A
// host does not wait for a decision to kill and freeze, so a rollback usually takes one round to
// decide, or two if a spare had already voted. A restart has no undo and no restore, and waits for
// nothing between prepare and run. models/recovery.pml checks the protocol.
//
// A node that joins has no vote at first, since all voters of one agreement must list the same
// voters. They vote early and name the newcomers, and that decision seats them for the next round.
// The first voter then sends each a Briefing (models/catch_up.pml).
class Recovery {
 public:
  struct Policy {
    JobShape shape;
    Generation max_restarts = 0;
    bool protect = false;  // Roll back after every fault, and keep each logical node whole.
  };

  // What a host knows of the current generation.
  struct HostState {
    StatusFlags flags;
    bool has_grace = false;      // Ranks get a moment to join an MPI_Abort before they are killed.
    bool is_spawning = false;    // A request to start a process has no reply yet.
    bool is_finalizing = false;  // Each local process is in MPI_Finalize or has ended.
    bool is_gone = false;        // No local process exists.
  };

  // All that the voters have agreed on, for a node that has joined.
  struct Briefing {
    Plan plan;
    Phase agreed_phase = Phase::prepare;
    std::uint64_t agreed_flags = 0;
    std::uint64_t round = 0;  // The next agreement.
    std::vector<ProcessId> voters;
    std::uint32_t seat_count = 0;  // Each seat below this is a voter's or an evicted node's.

    static auto fields(auto& self) {
      return std::tie(self.plan, self.agreed_phase, self.agreed_flags, self.round, self.voters,
                      self.seat_count);
    }
  };

  class Host {
   public:
    [[nodiscard]] virtual HostState state() = 0;
    // Whether a local process has asked for a spawn since the last call.
    [[nodiscard]] virtual bool take_spawn_requested() = 0;
    // Asked only of a job that is not protected, once no local process exists.
    [[nodiscard]] virtual KnownDeaths known_deaths() { return {}; }
    virtual void agree(ProcessId voter, const AgreementKey& key,
                       const std::vector<ProcessId>& voters, const Vote& vote) = 0;
    // Answer `freeze` with `on_frozen`. In a protected job, answer the phases before `run` with
    // `on_phase_done`.
    virtual void enter(Phase phase) = 0;
    // Must reach `on_briefing` there, unless either node is evicted.
    virtual void brief(NodeId newcomer, const Briefing& briefing) = 0;
    // This node has joined, and has been told of a Plan that it took no part in deciding.
    virtual void adopt_plan() = 0;

   protected:
    ~Host() = default;
  };

  // How many ranks a host can take.
  struct Room {
    NodeId host{};
    NodeId machine{};                        // See SharedMachines.
    std::optional<std::uint32_t> ranks_max;  // Unless that has room for all ranks that need a host.

    static auto fields(auto& self) { return std::tie(self.host, self.machine, self.ranks_max); }
  };

  // A frozen host's part of the next Plan.
  struct Frozen {
    std::uint64_t newest_version = 0;  // That it knows to be committed.
    std::optional<Exclusion> exclusion;

    // The host itself, if it runs several logical nodes and has checked that they can move.
    std::optional<NodeId> crowded;
    std::optional<Room> room;         // Only if its machine is shared, or short of memory.
    std::vector<NodeId> passed_over;  // Hosts that cannot take the ranks which are to move.
    std::optional<Fallback> fallback;

    static auto fields(auto& self) {
      return std::tie(self.newest_version, self.exclusion, self.crowded, self.room,
                      self.passed_over, self.fallback);
    }
  };

  Recovery(Host& host, NodeId self, const Policy& policy);

  // A protected job begins frozen, so that its first Plan is decided like any other.
  void start();
  // Takes whatever step has become possible. Call it after each batch of events.
  void advance();
  void on_decided(const Decision& decision);
  // For every view, also those from before this node joined.
  void on_view(const ViewChanged& change);
  void on_briefing(Briefing briefing);
  // These are ignored if the phase has been cut short.
  void on_phase_done(Generation generation, Phase phase);
  void on_frozen(Generation generation, Frozen frozen);

  [[nodiscard]] const Plan& plan() const { return plan_; }
  [[nodiscard]] Phase phase() const { return phase_; }
  // All that the votes on this generation have said.
  [[nodiscard]] StatusFlags agreed_flags() const { return agreed_; }
  // Set along with StatusFlag::untold_death.
  [[nodiscard]] std::optional<ProcessId> untold_death() const { return untold_death_; }
  // The first host that no decision has found dead.
  [[nodiscard]] NodeId first_host() const { return voters_.front().node; }
  [[nodiscard]] bool has_generations_left() const;
  [[nodiscard]] bool is_voter(NodeId host) const;
  // False for a node that has joined, until its first Briefing.
  [[nodiscard]] bool knows_plan() const { return has_begun_ || is_voter(self_); }
  // This node has joined, and all older ones were lost before it caught up. It cannot carry the job
  // on.
  [[nodiscard]] bool is_orphaned() const {
    return has_lost_history_ || (!is_voter(self_) && *members_.begin() == self_);
  }
  // Whether these flags end the job, whatever other hosts may yet report.
  [[nodiscard]] bool is_final(StatusFlags flags) const;

  // The id under which a host votes. No real process has it.
  [[nodiscard]] static ProcessId voter(NodeId host) { return {host, 0, 0xffffffff}; }

 private:
  [[nodiscard]] bool may_recover(StatusFlags flags) const;
  [[nodiscard]] bool has_finished_phase(const HostState& state) const;
  void vote(const HostState& state);
  // Gives a vote to the newcomers that `notes` name. Returns the other notes.
  std::vector<Bytes> seat_newcomers(std::vector<Bytes> notes, bool may_seat);
  void brief_newcomers();
  void follow_briefing();
  [[nodiscard]] std::set<NodeId> evicted() const;
  void forget_voters(const std::vector<ProcessId>& dead);
  void make_plan(const std::vector<Bytes>& notes);
  void move_ranks(const std::set<NodeId>& unavailable, const RankLimits& limits,
                  const SharedMachines& machines, const std::set<NodeId>& passed_over);
  void begin_generation();
  void enter_agreed(Phase phase);
  void enter(Phase phase);

  Host& host_;
  NodeId self_;
  Policy policy_;

  // The same on every host that has had the same decisions.
  Plan plan_;
  bool has_begun_ = false;  // Whether `plan_` has been acted on.
  Phase agreed_phase_ = Phase::prepare;
  StatusFlags agreed_;
  std::optional<ProcessId> untold_death_;
  std::uint64_t round_ = 0;
  std::vector<ProcessId> voters_;
  std::uint32_t seat_count_;  // See Briefing.
  NodeId first_unbriefed_;    // Lower seats have voted in a decision, or are founders.
  bool has_run_ = false;      // Whether any generation has reached Phase::run.

  Phase phase_ = Phase::prepare;  // Ahead of `agreed_phase_` once this host knows of a fault.
  bool is_phase_done_ = false;
  Frozen frozen_;
  bool has_voted_ = false;
  bool has_lost_history_ = false;

  // As of this node's latest view.
  std::uint32_t view_ = 0;
  std::set<NodeId> members_;
  std::uint32_t seats_in_view_;

  std::map<NodeId, std::uint64_t> briefed_in_round_;  // The last Briefing sent to each newcomer.
  std::optional<Briefing> briefing_;                  // Received, and not yet acted on.
};

}  // namespace tocsin::protocol
