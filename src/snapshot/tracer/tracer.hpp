#pragma once

#include <sys/wait.h>

#include <deque>
#include <map>
#include <set>

#include "snapshot/files/missing_names.hpp"
#include "snapshot/files/recording/lookup.hpp"
#include "snapshot/files/recording/opened_inodes.hpp"
#include "snapshot/files/recording/recorder.hpp"
#include "snapshot/image/fatal_signals.hpp"
#include "snapshot/image/inspection.hpp"
#include "snapshot/image/open_again.hpp"
#include "snapshot/image/renewals.hpp"
#include "snapshot/tracer/answered_lookups.hpp"
#include "snapshot/tracer/change_times.hpp"
#include "snapshot/tracer/descriptor_swaps.hpp"
#include "snapshot/tracer/families/families.hpp"
#include "snapshot/tracer/inherited_offsets.hpp"
#include "snapshot/tracer/left_folder_calls.hpp"
#include "snapshot/tracer/ordered_listings.hpp"
#include "snapshot/tracer/room_waits.hpp"
#include "snapshot/tracer/signal_reads.hpp"
#include "snapshot/tracer/turns.hpp"
#include "snapshot/tracer/woken_calls.hpp"
#include "snapshot/tracer/writer_syncs.hpp"

namespace tocsin::snapshot::files {

// Follows processes and all their descendants with ptrace, and holds each call that the seccomp
// filter traps until the recorder has logged how to undo it. A ptrace stop, unlike seccomp's user
// notification, cannot be interrupted by a signal, so the call's result is what it would have been.
//
// It waits for any child, so its process must have no others.
class Tracer {
 public:
  struct Handlers {
    std::function<void(const Refusal&)> on_refusal;
    std::function<void(const JobControl&)> on_job_control;
    std::function<void(const Exit&)> on_exit;
    Turns::Handlers of_changes;
    std::function<bool(const std::string& path)> may_be_undone;
    std::function<std::string(const std::string& path)> place_of;
    std::function<void(const Lookup&, pid_t thread)> on_lookup;
    std::function<void(pid_t process)> on_executed;
  };

  struct Views {
    // Empty unless threads see different entries (recording/own_views.hpp).
    std::function<LookupAnswer(const Lookup&, pid_t thread)> answer;
    IsUnlisted is_unlisted;  // Is asked about each entry of each listing, and notes those it shows.
  };

  Tracer(Recorder& recorder, NameLocks& locks, const Settings& settings, OffsetTable offsets,
         Handlers handlers)
      : recorder_(recorder),
        drops_sigterm_(settings.drops_sigterm),
        handlers_(std::move(handlers)),
        link_counts_(recorder.journals(), added_filters_, !settings.ignored.empty()),
        offsets_(std::move(offsets), settings.inherited),
        families_(settings.grace_ms ? std::chrono::milliseconds(*settings.grace_ms)
                                    : Duration::max()),
        turns_(recorder, locks, handlers_.of_changes,
               {room_waits_, offsets_, swaps_, reserved_, endless_reads_, link_counts_,
                std::bind_front(&Tracer::on_trap, this), std::bind_front(&Tracer::on_created, this),
                std::bind_front(&Tracer::attempt, this)}) {
    recorder.contents().removed().look_in(processes_);
    opened_inodes().look_in(processes_);
  }

  void set_views(Views views);

  // Answers a child that enlists. If this process dies, the kernel kills all that it watches.
  void attach(pid_t child);
  // Handles the threads that have stopped or ended. Call it on SIGCHLD. False if more may be left.
  bool poll();

  [[nodiscard]] Turns& turns() { return turns_; }

  // While this is true, call `retry_swaps` at short intervals.
  [[nodiscard]] bool holds_swaps() const { return swaps_.holds_threads(); }
  void retry_swaps();

  // Before a rollback.
  void on_ranks_gone() {
    offsets_.on_ranks_gone();
    was_signalled_ = false;
  }
  // Whether a process has caught a signal from outside the job, since the last call or rollback.
  [[nodiscard]] bool take_was_signalled() { return std::exchange(was_signalled_, false); }
  // What the processes that are about to be restored will ask for.
  void set_renewals(std::vector<image::Renewal> renewals) {
    change_times_ = ChangeTimes(renewals);
    renewals_ = std::move(renewals);
  }
  [[nodiscard]] std::span<const image::Renewal> renewals() const { return renewals_; }
  [[nodiscard]] RoomWaits& room_waits() { return room_waits_; }
  [[nodiscard]] Journals& journals() { return recorder_.journals(); }
  [[nodiscard]] MissingNames& missing_names() { return missing_names_; }
  [[nodiscard]] ExtraTraps extra_traps() const;

  // False during a copy between files, whose rest this process could not do.
  [[nodiscard]] bool may_interrupt(pid_t thread) const { return !copying_.contains(thread); }

  // The thread whose call is being handled. Zero between calls.
  [[nodiscard]] pid_t caller() const { return caller_; }
  // No recorded change is under way.
  [[nodiscard]] bool is_idle() const { return turns_.is_idle(); }
  [[nodiscard]] const std::set<pid_t>& processes() const { return processes_; }
  [[nodiscard]] const family::Families& families() const { return families_; }

 private:
  bool handle_stops();
  void begin_round();
  // False if no such thread has stopped or ended.
  bool add_to_round(idtype_t kind, pid_t thread);
  void on_stop(pid_t thread, int signal, int event);
  void on_trap(pid_t thread);
  void add_filters_for_known_ids(pid_t thread);
  void on_status_call(pid_t thread, const user_regs_struct& r);
  void note_use_of_inherited(pid_t thread, const user_regs_struct& call);
  [[nodiscard]] bool passes_swaps(pid_t thread, const user_regs_struct& call, bool is_plain_swap);
  // False if the thread has to stay stopped, for a rollback.
  [[nodiscard]] bool answer_grant_query(pid_t thread, std::uint64_t address);
  void on_created(pid_t thread, int descriptor);
  [[nodiscard]] bool may_get_grant(pid_t thread, int descriptor);
  [[nodiscard]] bool answers_query(pid_t thread, int descriptor, std::uint64_t address);
  void answer(image::PlaceQuery& query) const;
  void answer(image::ChangeQuery& query) const;
  void answer(image::RenewalQuery& query) const;
  bool answers_lookup(pid_t thread, const user_regs_struct& r);
  // False if the program's own call has yet to return.
  [[nodiscard]] bool ends_reserved_write(pid_t thread);
  void on_call_returned(pid_t thread);
  void on_signal(pid_t thread, int received);
  void on_signal_taken(pid_t thread, const user_regs_struct& registers, const siginfo_t& info);
  [[nodiscard]] bool may_have_seen_sigterm(pid_t thread) const;
  void on_pending_signals_listed(pid_t thread, std::uint64_t address);
  void on_signal_descriptor_used(pid_t thread, const user_regs_struct& call);
  void watch_copy_of_inherited(pid_t thread, const user_regs_struct& call);
  void on_job_control(pid_t thread, bool stopped);
  void on_gone(pid_t thread);
  // False if `action` throws. The thread is then left stopped, for the agent to kill.
  bool attempt(pid_t thread, const std::function<void()>& action);

  Recorder& recorder_;
  bool drops_sigterm_;
  bool was_signalled_ = false;
  Handlers handlers_;
  Views views_;
  ListingAdditions additions_;
  pid_t caller_ = 0;
  std::deque<std::pair<pid_t, int>> round_;  // Threads and their wait statuses, yet to be handled.
  std::vector<pid_t> last_round_;
  std::set<pid_t> processes_;
  image::FatalDeliveries fatal_deliveries_;
  TimedWaits timed_waits_;
  CutTransfers cut_transfers_;
  SignalReads signal_reads_;
  DescriptorSwaps swaps_{recorder_.contents().grants()};
  std::set<pid_t> in_plain_swap_;
  ReservedWrites reserved_;
  AddedFilters added_filters_;
  EndlessReads endless_reads_{added_filters_};
  LinkCounts link_counts_;
  WriterSyncs writer_syncs_{added_filters_, recorder_.contents().grants()};
  RoomWaits room_waits_;
  InheritedOffsets offsets_;
  family::Families families_;
  std::set<pid_t> copying_;  // Threads whose last stop was at a sendfile or a copy_file_range.
  std::set<pid_t> stopped_;
  std::vector<image::Renewal> renewals_;
  ChangeTimes change_times_;
  MissingNames missing_names_;
  OrderedListings ordered_listings_{recorder_.orders(), processes_};
  Turns turns_;
};

}  // namespace tocsin::snapshot::files
