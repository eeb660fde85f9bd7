// One host's part in the checkpoints of a protected job, from one rollback to the next. It is a
// blocking coordinated checkpoint, as in MPICH-Pcl, but no channel is drained
// (messaging/engine/safe_point.hpp).
//
//   Step               Ends when                                   If it fails on any host
//   resting, retrying  the caller's timer expires
//   reserving          there are buffers for the images
//   agreeing_ready     all hosts are ready, so all park at once    all retry
//   parking            the processes here have stopped
//   agreeing_parked    no process anywhere can change a file       all resume, and retry
//   saving             the images are written, and the files cut
//   agreeing_saved     all have saved, so the cut is consistent    all resume, and retry
//   storing            the store has confirmed the version         those that hear of it retry
//
// The processes resume as `storing` begins, unless one of these keeps them parked:
//
//   a hold   for a time that the host of rank 0 has chosen, or until the confirmation
//   a loan   Some host's images are still in its processes' memory. `copying` and `agreeing_copied`
//            then replace `storing`: a rank that ran could write to that memory by RDMA
//   a halt   for a stop or a departure that every host knew of. `halted` then replaces `resting`.
//            A host that ends a halt tells the others, which may not share its reason
//
// There is no coordinator: the host with the longest interval votes last, and so sets the pace.
// A fault destroys this object, whatever it is doing. See journal/checkpoint-round.md.
#pragma once

#include <cstdint>
#include <optional>

#include "base/time.hpp"
#include "protocol/checkpoints/version.hpp"

namespace tocsin::checkpoints {

class Round {
 public:
  enum class Step : std::uint8_t {
    resting,
    retrying,
    reserving,
    agreeing_ready,
    parking,
    agreeing_parked,
    saving,
    agreeing_saved,
    storing,
    copying,
    agreeing_copied,
    halted,
    failed,  // Only a rollback or the end of the job follows.
  };

  // What the caller is to do next, and the call with which it answers.
  enum class Task : std::uint8_t {
    none,
    rest,   // `begin`, once the interval has passed.
    retry,  // `begin`, after `delay`.
    vote,   // `on_decided`, for the agreement numbered `sequence()`.
    park,   // `on_parked`. A process may wait `delay` for an obstacle to pass.
    save,   // `on_saved`.
    // `on_stored`, `on_lost_shard` or `on_refused`. For a hold, also `on_hold_over`, once `delay`
    // has passed since the parking began.
    publish,
    confirm,    // Tell of the version. Then as for `rest`, unless the step is `halted`.
    roll_back,  // These two have no answer.
    give_up,
  };

  struct Effects {
    bool resumes = false;    // First let the processes run, and stop the timer of a hold.
    bool ends_halt = false;  // Tell all hosts, as `Demanded::ended_halt`.
    Task task = Task::none;
    Duration delay{};
    std::uint64_t flags = 0;  // Of a vote. The caller may add its own, from `first_free_flag` up.
  };
  static constexpr std::uint64_t first_free_flag = 1 << 16;

  // What this host has heard from outside the round, at the time of a call. Hosts hear of these
  // things at different times.
  struct Demanded {
    Stamp stamp = 0;     // A checkpoint with this stamp or a later one.
    bool halts = false;  // For a stop, or for a host with ranks whose turn it is to leave.
    bool is_stopping = false;
    bool is_terminating = false;  // A stop that cannot be refused.
    std::uint64_t refusals = 0;   // Of stops and departures together.
    std::uint64_t stop_refusals = 0;
    Stamp ended_halt = 0;         // The newest halt that some host has ended.
    bool has_lost_ranks = false;  // A host with ranks has been evicted.
  };

  struct Readiness {
    bool has_room = true;
    bool is_blocked = false;         // Every process here sleeps in MPI.
    bool is_standing_still = false;  // None has begun an operation since the checkpoint was due.
  };

  struct Agreed {
    std::uint64_t flags = 0;
    bool lacks_ranks = false;  // A host with ranks is among the dead.
    Duration hold{};           // With `agreeing_saved`: the longest pause that a hold may make.

    [[nodiscard]] bool are_all_blocked() const;
    [[nodiscard]] bool have_all_saved() const;
  };

  struct Settings {
    bool has_folder = false;
    Duration outage_timeout{};
  };

  // The checkpoints get the stamps after `stamp`. The processes began from the version `restored`.
  Round(const Settings& settings, Stamp stamp, Stamp restored)
      : settings_(settings), stamp_(stamp), confirmed_(restored) {}

  // The caller reserves the buffers, once its processes allow it, and answers with `on_reserved`.
  void begin();
  [[nodiscard]] Effects on_reserved(const Readiness& readiness);
  [[nodiscard]] Effects on_parked(bool is_parked);
  [[nodiscard]] Effects on_saved(bool is_saved, bool is_lent, const Demanded& demanded);
  [[nodiscard]] Effects on_decided(const Agreed& agreed, const Demanded& demanded);
  [[nodiscard]] Effects on_hold_over();
  // Without `is_whole`, a lent image was lost while it was copied. The older version is gone by
  // then, so all hosts take another at once, and tell nobody of this one.
  [[nodiscard]] Effects on_stored(bool is_whole);
  // In these two, `shortage` is how long versions have failed in the store, if the last one did.
  [[nodiscard]] Effects on_lost_shard(std::optional<Duration> shortage);
  // Too few hosts have room for the parity.
  [[nodiscard]] Effects on_refused(std::optional<Duration> shortage, const Demanded& demanded);
  // Takes a checkpoint sooner if one is demanded, and ends a halt that has been called off. Call it
  // at each change, and after `Task::confirm`.
  [[nodiscard]] Effects on_demand(const Demanded& demanded);
  // If a demand still stands, the next checkpoint halts again.
  [[nodiscard]] Effects end_halt(const Demanded& demanded);

  [[nodiscard]] Step step() const { return step_; }
  [[nodiscard]] std::uint64_t sequence() const { return sequence_; }
  [[nodiscard]] Stamp stamp() const { return stamp_; }  // Of the newest checkpoint that was begun.
  [[nodiscard]] Stamp confirmed() const { return confirmed_; }
  [[nodiscard]] bool is_wanted(const Demanded& demanded) const;
  // Whether a departure was known at the cut, and no demand has been refused since.
  [[nodiscard]] bool precedes_departure() const { return halt_.precedes_departure; }
  // Whether it has halted, and the job may stop there. A host that has yet to hear of the stop may
  // end a halt that was made for a departure.
  [[nodiscard]] bool may_stop(const Demanded& demanded) const;
  [[nodiscard]] bool halts_for_termination() const { return halt_.cause == Cause::termination; }
  // The version since which no process has run. This is known before its confirmation, which a host
  // that leaves may be the first to hear of.
  [[nodiscard]] std::optional<Stamp> parked_since() const { return parked_since_; }
  // Whether the last try failed, on any host.
  [[nodiscard]] bool is_obstructed() const;
  // From the refusal of a version until the next confirmation.
  [[nodiscard]] bool lacks_room_for_parity() const { return lacks_room_for_parity_; }
  // Whether every host has parked, and a try is under way that the store has yet to take over.
  [[nodiscard]] bool are_all_parked() const;

 private:
  // Why the processes stay parked, now that all have saved. A loan is told by the step.
  enum class Stay : std::uint8_t { none, hold, halt };
  enum class Cause : std::uint8_t { departure, stop, termination };  // That every host knew of.
  struct Halt {
    Cause cause = Cause::departure;
    bool precedes_departure = false;
    std::uint64_t refusals = 0;  // These two are as of this host's last vote.
    std::uint64_t stop_refusals = 0;
  };

  [[nodiscard]] Effects vote(Step next, std::uint64_t flags);
  [[nodiscard]] Effects on_all_ready(const Agreed& agreed);
  [[nodiscard]] Effects on_parking_decided(const Agreed& agreed, const Demanded& demanded);
  [[nodiscard]] Effects on_saving_decided(const Agreed& agreed);
  [[nodiscard]] Effects confirm(bool is_parked);
  [[nodiscard]] Effects postpone(bool is_parked);
  [[nodiscard]] Effects fail(Task task);
  // Adds to `effects` that the processes resume.
  [[nodiscard]] Effects resume_if(bool is_parked, Effects effects);
  [[nodiscard]] bool is_halt_called_off(const Demanded& demanded) const;

  Settings settings_;
  Step step_ = Step::resting;
  Stay stay_ = Stay::none;
  Halt halt_;
  std::uint64_t sequence_ = 0;  // How many agreements have been decided.
  Stamp stamp_;
  Stamp confirmed_;
  std::optional<Stamp> parked_since_;
  Duration retry_delay_{};
  bool lacks_room_for_parity_ = false;
  bool was_refused_ = false;
};

}  // namespace tocsin::checkpoints
