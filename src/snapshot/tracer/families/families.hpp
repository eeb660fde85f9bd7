#pragma once

#include <sys/user.h>

#include <map>
#include <memory>
#include <set>

#include "snapshot/family/named_pids.hpp"
#include "snapshot/image/signals.hpp"
#include "snapshot/tracer/families/family.hpp"
#include "snapshot/tracer/families/open_file_index.hpp"
#include "snapshot/tracer/families/sent_signals.hpp"

namespace tocsin::snapshot::family {

// Sorts a tracer's processes into families, by descent from the agent's children. A process stays
// in its family when it leaves its group or loses its parent. The tracer reports each event here.
class Families {
 public:
  // See Family::on_asked_to_end for `grace`.
  explicit Families(Duration grace) : grace_(grace) {}

  void on_attached(pid_t first);
  // The two stops of a fork, which come in either order. The first is the parent's, which must stop
  // again as its call returns if the result is true.
  [[nodiscard]] bool on_forked(pid_t thread, pid_t child);
  void on_started(pid_t process);
  void on_executed(pid_t process);
  void on_exiting(pid_t thread) const;
  void on_stopped(pid_t process, bool stopped);
  // Call it once for each signal that `thread` stops for, and the second if that is passed on.
  [[nodiscard]] bool is_from_outside(pid_t thread, int signal);
  void on_signal_from_outside(pid_t thread, int signal);
  // Whether a signal that the program has taken by sigwait or a signalfd is a request to end from
  // outside.
  [[nodiscard]] bool asks_to_end(pid_t thread, const siginfo_t& info) const;
  // For any other that sigwait has put at `address`. A save takes the waiting signals in that way,
  // and could not tell one of the job's from an outsider's if its sender has ended, or
  // belongs to another rank.
  void vouch_for(pid_t thread, std::uint64_t address, siginfo_t info) const;
  // Call it last for each signal that sigwait or a signalfd has given.
  void on_signal_taken(pid_t thread, const siginfo_t& info);
  // True once for each number, in a process and its later children. See SignalReads.
  [[nodiscard]] bool begins_to_watch(pid_t thread, int descriptor);
  // For a signalfd that `thread` has just made or changed, if SIGTERM from outside is dropped.
  void shield_signal_descriptor(pid_t thread, int descriptor);
  // Whether the process has ever had one that could not be shielded. To close it is no trapped
  // call.
  [[nodiscard]] bool has_been_unshielded(pid_t thread) const;
  // For one that has died of SIGKILL, before it is reaped.
  void on_killed(pid_t process);
  struct Ending {
    pid_t first = 0;        // Of its family.
    bool is_fault = false;  // It has died of a signal that no process of the job has sent.
  };
  // Empty for a thread, and for the first of a family, whose end the agent sees for itself.
  [[nodiscard]] std::optional<Ending> on_ended(pid_t thread, int wait_status);

  // Of the family that `thread` is in. Zero if it has gone.
  [[nodiscard]] pid_t first_of(pid_t thread) const;
  // See Family::node. Empty also if `thread` has gone.
  [[nodiscard]] std::optional<NodeId> node_of(pid_t thread) const;

  // For a seccomp stop, whose arguments it may change. True if the call is an exchange. The thread
  // is then continued from here.
  [[nodiscard]] bool on_call(pid_t thread, user_regs_struct& registers);
  // For a thread that is stopped in getdents64. Empty unless it lists ids in /proc after a
  // rollback.
  [[nodiscard]] std::optional<IdView> view_for_listing(pid_t thread,
                                                       const user_regs_struct& call) const;
  // Whether a thread must stop again as this call returns, for `on_returned`.
  [[nodiscard]] bool needs_result(pid_t thread, const user_regs_struct& call) const;
  void on_returned(pid_t thread, user_regs_struct& call);
  // The processes that have come to need `filter_for_known_ids` since the last call.
  [[nodiscard]] std::vector<pid_t> take_unfiltered() { return std::exchange(unfiltered_, {}); }
  // Call it last for a thread that is about to be given a signal.
  void show_known_sender(pid_t thread) const;
  // Returns the signal that the thread is to get instead, or zero for none. Empty if the thread has
  // been continued from here.
  [[nodiscard]] std::optional<int> on_signal(pid_t thread, int signal);

 private:
  [[nodiscard]] bool is_of_job(Family& receiver, pid_t sender) const;
  void add(pid_t process, pid_t parent);
  void shield_again(const Family& family);
  void on_signal_sent(pid_t thread, const SentSignal& sent);
  void on_death_signal_set(pid_t thread, int signal);
  [[nodiscard]] pid_t process_of(pid_t thread) const;  // Zero if it has gone.
  [[nodiscard]] Family* find(pid_t process) const;
  [[nodiscard]] static bool is_thread_of(pid_t process, pid_t thread);
  void answer_holder_query(pid_t thread, std::uint64_t address);

  // These are in translation.cpp.
  void on_id_reused(pid_t real);
  [[nodiscard]] bool is_taken(pid_t known) const;
  void choose_known_pid(pid_t process, Family& family);
  [[nodiscard]] bool translate_fork(pid_t thread, pid_t child);
  void translate_call(pid_t thread, user_regs_struct& call);
  void translate_result(pid_t thread, user_regs_struct& call);
  void pass_time_to_parent(pid_t thread, pid_t child, std::uint64_t usage_address) const;
  // Empty if the thread has the kernel's clocks, or translates them itself.
  [[nodiscard]] std::optional<ClockLeads> leads_to_apply(pid_t thread,
                                                         const user_regs_struct& call) const;
  // Empty if the thread has gone. The second is also empty while its process is being saved.
  [[nodiscard]] std::optional<IdView> view_of(pid_t thread) const;
  [[nodiscard]] std::optional<IdView> view_of_proc(pid_t thread) const;
  [[nodiscard]] pid_t real_id(Family& asker, pid_t known) const;
  [[nodiscard]] pid_t known_pid(pid_t real) const;
  void answer_id_query(pid_t thread, std::uint64_t address) const;

  struct Process {
    std::shared_ptr<Family> family;
    // The signals that would be faults if it died of them.
    image::SignalSet foreign_signals = image::set_of(SIGKILL);
    image::SignalSet sent_by_job = 0;  // And not yet delivered.
    pid_t parent_thread = 0;
    int death_signal = 0;          // See PR_SET_PDEATHSIG.
    bool expects_sigterm = false;  // From the job. See signal_descriptors.hpp.
    bool has_revealed_sigterm = false;
    bool has_been_unshielded = false;
    std::set<int> watched_descriptors;
    // Set once it has executed a program in a restored family, and so has no translator. See
    // shifted_vdso.hpp.
    std::optional<image::Range> shifting_code;

    void expect_sigterm(pid_t pid);
    [[nodiscard]] bool has_asked_for(int signal) const;
  };

  Duration grace_;
  std::map<pid_t, Process> processes_;
  mutable std::map<pid_t, pid_t> thread_groups_;  // A cache of the process of each other thread.
  std::set<std::shared_ptr<Family>> restored_;    // Until the last of their processes has ended.
  std::vector<pid_t> unfiltered_;
  NamedPids named_pids_;
  std::map<pid_t, image::SystemCall> edited_calls_;  // By thread, as the program has made them.
  std::optional<OpenFileIndex> open_files_;          // Made since the last time that a rank parked.
};

}  // namespace tocsin::snapshot::family
