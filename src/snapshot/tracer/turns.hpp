// Takes each trapped call that may change a file through its records, and decides when it runs.
//
// A write runs at once. Calls by path run in *turns*, since one could change what another's record
// has described. The ranks of a model make their files at the same moment, so a turn takes all the
// waiting calls that have no name in common, and they share what is slow on a file server:
//
//   gather   Decode each call, to learn its names.
//   lock     Lock them all against the other nodes (recording/name_locks.hpp).
//   record   Decode each call again, if other nodes could change its meaning, and log its undo.
//   commit   One tick of the shared clock, one sync and one look at the fence, for all of them.
//   run      All calls run at once. Each thread goes on when its own has returned.
//   end      One sync tells the other hosts that the calls are over, and the locks are removed.
//
// See journal/shared-turns.md.
#pragma once

#include <deque>
#include <map>

#include "snapshot/files/recording/recorder.hpp"
#include "snapshot/tracer/calls.hpp"
#include "snapshot/tracer/descriptor_swaps.hpp"
#include "snapshot/tracer/endless_reads.hpp"
#include "snapshot/tracer/fenced_calls.hpp"
#include "snapshot/tracer/inherited_offsets.hpp"
#include "snapshot/tracer/left_folder_calls.hpp"
#include "snapshot/tracer/link_counts.hpp"
#include "snapshot/tracer/reopenings.hpp"
#include "snapshot/tracer/reserved_writes.hpp"
#include "snapshot/tracer/room_waits.hpp"

namespace tocsin::snapshot::files {

class Turns {
 public:
  struct Handlers {
    // For each call that is to run. The first may throw Error. The second returns the file whose
    // last name the call removes, if `on_removed` is to hear of that.
    std::function<void(const change::Change&, pid_t thread)> before_recording;
    std::function<std::optional<FileId>(const change::Change&, pid_t thread)> after_recording;
    std::function<void(FileId)> on_removed;
    // For each change of a name, even one that is to fail. True if it has succeeded without
    // running.
    std::function<bool(const change::Change&, pid_t thread)> stands_in_for;
  };

  // What this class needs of the tracer.
  struct Host {
    RoomWaits& room_waits;
    InheritedOffsets& offsets;
    DescriptorSwaps& swaps;
    ReservedWrites& reserved;
    EndlessReads& endless_reads;
    LinkCounts& link_counts;
    // Handles the trap of a thread that has waited, from its start.
    std::function<void(pid_t thread)> retry;
    // The thread is about to return from an open that has made a file.
    std::function<void(pid_t thread, int descriptor)> on_created;
    // Runs the action. If that throws Error, it refuses the thread and returns false.
    std::function<bool(pid_t thread, const std::function<void()>& action)> attempt;
  };

  Turns(Recorder& recorder, NameLocks& locks, Handlers handlers, Host host)
      : recorder_(recorder),
        locks_(locks),
        handlers_(std::move(handlers)),
        host_(std::move(host)) {}

  // True if the call is sure to wait for the turn that runs, so that to decode it now would be a
  // waste. It is then retried after that turn.
  [[nodiscard]] bool holds_back(pid_t thread, const user_regs_struct& call);
  // The thread is resumed now, by `start`, or after a later retry. Throws Error.
  void on_call(pid_t thread, const Tracee& tracee, WatchedCall::Decoder decode);
  // Starts the turn that has gathered. Call it once the stops that are at hand have been handled.
  void start();
  // If the turn waits for more calls to share its sync: when to call `start` again.
  [[nodiscard]] std::optional<Instant> gathers_until() const;
  // For any call that has returned. True if it is an open whose flags were dropped, and needs no
  // more.
  [[nodiscard]] bool on_reopened(pid_t thread);
  // For any other. There is no result if the thread has died. False if the thread is refused.
  bool on_returned(pid_t thread, std::optional<long> result);
  void on_gone(pid_t thread);

  // Whether a thread waits for names that another node has locked. Nothing announces their release.
  [[nodiscard]] bool is_contending() const { return is_contending_; }
  [[nodiscard]] bool holds_threads() const {
    return is_contending_ || running_count_ > 0 || !gathered_.empty();
  }
  // Looks again at the calls that wait, as when a journal has become usable, and starts them.
  void retry_waiting();
  // For Handlers::stands_in_for, which runs between turns. Records a change on this host's own disk
  // as that of `thread`, and makes it by `call`. Throws Error if that fails.
  void perform(pid_t thread, const change::Change& change, const std::function<int()>& call);

  [[nodiscard]] bool is_under_way(pid_t thread) const { return under_way_.contains(thread); }
  [[nodiscard]] bool is_idle() const { return under_way_.empty(); }

 private:
  struct Gathered {
    pid_t thread = 0;
    Tracee tracee;
    WatchedCall::Decoder decode = nullptr;
    NameLocks::Claim claim;
    bool is_alone = false;
    std::optional<change::Change> change;  // Empty if its meaning may have changed since.
  };

  struct Recorded {
    Recorder::Call call;
    bool is_in_turn = false;
    bool may_need_room = false;
    std::optional<FileId> removes;
    std::optional<LeftFolderCall> stand_in;
    std::optional<FencedCall> fenced;
  };

  void fail_or_hold_on_error(pid_t thread, const std::function<void()>& action);
  [[nodiscard]] bool reserves(const Tracee& tracee, const change::Write& write) const;
  void gather(Gathered call);
  [[nodiscard]] NameLocks::Claim claim_of(const change::Change& change);
  [[nodiscard]] NameLocks::Claim guess_claim(const change::Change& change);
  void wait(pid_t thread);
  void run_unrecorded(pid_t thread, bool may_need_room) const;
  void admit_waiting();
  [[nodiscard]] bool reopens(pid_t thread, const change::Change& change);
  [[nodiscard]] bool seems_to_reopen(pid_t thread, const change::Change& change);
  void reopen(pid_t thread, change::Open open);
  [[nodiscard]] std::optional<Recorded> record_gathered(const Gathered& call);
  [[nodiscard]] Recorded record(pid_t thread, change::Change change);
  void run_without_lock(pid_t thread, change::Change change);
  void start_turn();
  // As `Host::attempt`, for an action on behalf of several threads.
  bool attempt_for_all(std::span<const pid_t> threads, const std::function<void()>& action) const;
  // False if their commit has failed, and none has started.
  bool run(std::map<pid_t, Recorded> calls);
  void run_committed(pid_t thread);
  // `thread` is the one that is refused if this fails.
  bool end_turn(pid_t thread);

  Recorder& recorder_;
  NameLocks& locks_;
  Handlers handlers_;
  Host host_;
  Reopenings reopenings_;

  std::deque<pid_t> waiting_;            // Trapped, and behind a turn. First come, first served.
  std::vector<pid_t> awaiting_journal_;  // Trapped, until the other hosts know of a journal.
  std::vector<Gathered> gathered_;
  std::set<std::string> gathered_paths_;
  Instant first_gathered_at_;
  std::size_t expected_count_ = 0;  // The calls of the last turn, and those that came during it.
  std::set<pid_t> contenders_;  // Threads that have met another node's lock, and try again alone.
  std::map<pid_t, Recorded> under_way_;
  std::size_t running_count_ = 0;  // Those of them that are the turn's.
  std::set<Journal*> journals_of_turn_;
  std::optional<CachedLookups> lookups_of_turn_;
  pid_t admitted_ = 0;  // The thread that is being retried from the front of `waiting_`.
  bool is_contending_ = false;
};

}  // namespace tocsin::snapshot::files
