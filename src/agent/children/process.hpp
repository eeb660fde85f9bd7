#pragma once

#include <deque>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <span>

#include "agent/children/core_dump_monitor.hpp"
#include "agent/children/exit_record.hpp"
#include "agent/children/exit_tracer.hpp"
#include "agent/children/exit_watcher.hpp"
#include "agent/children/kill_guard.hpp"
#include "agent/children/stall_detector.hpp"
#include "agent/code/build_set.hpp"
#include "agent/context.hpp"
#include "board/board.hpp"
#include "board/channel.hpp"
#include "board/messages.hpp"
#include "snapshot/files/messages.hpp"

namespace tocsin::agent {

// One process of the job on this node, from before it starts until it has been reaped.
//
// It *ends* at the first sign that it will do no more work: it announces a fatal signal, releases
// its liveness lock, closes its channel or is reaped. It is *gone* only when the agent's child has
// been reaped, which may wait for its memory to be freed, its core dump, and its wrapper.
//
// A wrapper may exit with 0 and leave its program running, as `setsid` does. The agent is a
// subreaper, so the program or an inner wrapper is then its child, and takes the first one's place.
class Process {
 public:
  class Observer {
   public:
    virtual void on_request(Process& process, board::AgentRequest request,
                            std::vector<Descriptor> descriptors) = 0;
    // All its requests have been passed on, and no more will be.
    virtual void on_ended(Process& process) = 0;
    // Follows `on_ended`, once the cause is known. Not called if the cause is `terminate`.
    virtual void on_exit_record(const ExitRecord& exit_record) = 0;

   protected:
    ~Observer() = default;
  };

  Process(const AgentContext& context, Observer& observer, std::shared_ptr<board::Board> board,
          ProcessId id, const board::StartupInfo& startup_info, std::optional<std::uint32_t> rank,
          Descriptor channel);
  Process(const Process&) = delete;

  // Registers the start with the WaitRegistry, which reports it if it takes long. The wait ends at
  // MPI_Init if `until_init`, and otherwise at `on_executed`. It continues `inherited`, if any.
  void await_start(bool until_init, WaitRegistry::Registration inherited);
  // Others have called MPI_Init, so this one is expected to. True if that begins a wait.
  bool await_init();
  // Gives up the wait for the start, if the process ended during that wait.
  [[nodiscard]] WaitRegistry::Registration take_interrupted_start() {
    return has_ended() ? std::move(start_wait_) : nullptr;
  }
  void on_started(pid_t child, Descriptor own_end);
  void on_executed();
  // For a singleton, which started the agent. It is not a child, so it is never killed or reaped.
  void on_adopted(pid_t pid) { exit_record_.pid = pid; }
  void on_child_stopped();
  void on_child_reaped(ExitStatus status);
  // For a thread that `traces` names.
  void on_traced_thread_reaped(pid_t thread, ExitStatus status);
  // An inner wrapper has left the program to the agent, and the outer one still runs.
  void on_program_reaped(ExitStatus status);
  // The program is not the agent's child, but `pid`.
  void on_program_found(pid_t pid);
  // Under --protect, for any process on this host that is not the agent's child.
  void on_descendant_exit(const snapshot::files::Exit& exit);
  // Once the wrapper has exited: keeps the channel only while an orphan may yet ask for it.
  void drop_unwanted_channel();
  // Waits are timed by these calls, so that a pause of the agent adds nothing to them.
  void on_tick(Duration interval);
  // It begins as a restorer, and not as the job's command.
  void set_restoring(bool restoring) { exit_record_.is_restored = restoring; }

  void send(const board::AgentReply& reply, std::span<const int> descriptors = {});
  // Like `send`, but the result and `position` are those of `wakeups::wake_in_batch`.
  [[nodiscard]] bool send_in_batch(const board::AgentReply& reply, std::span<const int> descriptors,
                                   std::size_t position);
  // Replies that do not fit in the channel stay queued in the agent, with their descriptors.
  [[nodiscard]] bool has_backlog() const { return channel_->has_backlog(); }
  // True while there are such replies and the agent is short of descriptors.
  [[nodiscard]] bool is_congested() const;
  // Runs `task` once the queued replies have been sent, unless the process ends first.
  void when_clear(std::function<void()> task) { deferred_.push_back(std::move(task)); }
  // The node has a lease. Continues the process if it has stopped itself for want of one.
  void on_lease();
  // Passes on every request that it has sent so far.
  void drain();
  // Lets its MPI_Finalize return, now or whenever it is called.
  void release();
  // The same, for one that `may_depart`, while the rest of the job goes on.
  void depart();
  // Kills it because the attempt is over. One that has already ended may finish dumping core.
  void terminate();
  // Kills it, and ends it at once, since the kernel may hold it for long. It counts as a death.
  void abandon();

  [[nodiscard]] ProcessId id() const { return exit_record_.process; }
  [[nodiscard]] std::optional<std::uint32_t> rank() const { return exit_record_.rank; }
  [[nodiscard]] pid_t pid() const { return exit_record_.pid; }
  [[nodiscard]] pid_t child() const { return child_; }
  [[nodiscard]] bool traces(pid_t thread) const { return exit_tracer_.traces(thread); }
  [[nodiscard]] const board::ProcessSlot& slot() const { return slot_; }
  [[nodiscard]] int doorbell() const { return doorbell_.get(); }
  // The process's own end of the channel, until it has attached. After that, -1.
  [[nodiscard]] int unclaimed_channel() const { return own_end_.get(); }
  [[nodiscard]] ExitRecord::Stage stage() const { return exit_record_.stage; }
  [[nodiscard]] bool is_restoring() const { return exit_record_.is_restored; }
  [[nodiscard]] Instant attached_at() const { return attached_at_; }
  [[nodiscard]] bool is_starting() const { return start_wait_ && !has_ended(); }
  // It is starting, and began before any process of the job had called MPI_Init.
  [[nodiscard]] bool is_in_first_start() const { return is_starting() && is_first_start_; }
  // It is starting, and has been at work since the last tick, or may be in a debugger.
  [[nodiscard]] bool is_preparing() const { return is_starting() && is_preparing_; }
  // Until it has, it has had no contact with any peer.
  [[nodiscard]] bool has_reported_code() const { return has_reported_code_; }
  // Whether it has been killed, and the kernel has kept it for the outage timeout.
  [[nodiscard]] bool is_stuck() const {
    return exit_wait_ && stuck_for_ > context_.settings.outage_timeout;
  }
  [[nodiscard]] bool may_depart() const {
    return is_disconnected_ && stage() == ExitRecord::Stage::finalizing && !has_ended() &&
           !terminated_;
  }
  // It, or the program in it, has died, and it may be a script.
  [[nodiscard]] bool is_dead_wrapper() const {
    return exit_record_.kind() == ExitRecord::Kind::died &&
           (exit_record_.wrapped || stage() == ExitRecord::Stage::started);
  }
  [[nodiscard]] bool has_departed() const { return exit_record_.has_departed; }
  // Its wrapper has exited, and something that it left running may yet call MPI_Init.
  [[nodiscard]] bool is_orphaned() const {
    return first_pid_ != 0 && child_ == 0 && stage() == ExitRecord::Stage::started && !has_ended();
  }
  [[nodiscard]] bool is_terminated() const { return terminated_; }
  [[nodiscard]] bool has_ended() const { return !channel_; }
  [[nodiscard]] bool is_gone() const { return has_ended() && child_ == 0; }
  [[nodiscard]] pid_t group() const { return first_pid_; }
  // Destroying the result kills the rest of its process group.
  [[nodiscard]] KillGuard take_group() { return std::move(group_); }

  std::string channel_locator;
  ChildOutput output;
  BuildSet builds;  // What it has loaded, unless it is a first rank.

 private:
  void read(std::size_t requests_max);
  void read_deferred();
  void on_request(board::AgentRequest request, std::vector<Descriptor> descriptors);
  void on_attached(pid_t pid);
  // Makes `child_` the agent's child above `program`. False if there is none.
  bool adopt(pid_t program);
  void note_exit(const snapshot::files::Exit& exit);
  void on_finalizing(const board::Finalizing& finalizing);
  void on_executing();
  void on_stalled();
  void on_liveness_lock_released();
  void start_wrapper_grace();
  void end();
  void kill_if_still_running();
  void report_exit();
  void count_reply();
  void flush_backlog();
  void kill();
  void await_exit();
  void check_core_dump(Duration interval);

  const AgentContext& context_;
  Observer& observer_;
  std::shared_ptr<board::Board> board_;
  board::ProcessSlot& slot_;
  Descriptor doorbell_;
  std::optional<board::Channel> channel_;
  Descriptor own_end_;
  IoWatcher channel_watch_;
  Timer backlog_timer_;
  std::deque<std::function<void()>> deferred_;

  ExitRecord exit_record_;
  // How a wrapped program has ended, if that is a failure whatever its wrapper makes of it.
  std::optional<ExitStatus> failure_behind_wrapper_;
  bool is_doomed_ = false;  // That was a fault, of the program or of any process around it.
  pid_t first_pid_ = 0;     // What `child_` was at first.
  pid_t child_ = 0;         // Zero before it starts and after it is reaped.
  ExitTracer exit_tracer_{slot_};
  Instant attached_at_;
  Duration stuck_for_{};
  Duration orphaned_for_{};  // While other ranks have called MPI_Init.
  Duration processor_time_{};
  Duration live_processor_time_{};  // Without that of commands that have ended.
  bool is_preparing_ = false;
  bool is_first_start_ = false;
  bool has_dump_stalled_ = false;
  bool has_reported_code_ = false;
  bool released_ = false;
  bool is_disconnected_ = false;
  bool terminated_ = false;
  bool dumping_core_ = false;
  bool exit_reported_ = false;
  bool awaits_init_ = false;
  WaitRegistry::Registration start_wait_;
  WaitRegistry::Registration exit_wait_;
  CoreDumpMonitor core_dump_;

  KillGuard group_;
  KillGuard wrapped_program_;  // It may have left the wrapper's group.
  std::optional<ExitWatcher> exit_watcher_;
  StallDetector child_stall_;
  StallDetector wrapped_program_stall_;
  std::list<StallDetector> inner_wrapper_stalls_;
  Timer wrapper_grace_;
  Timer exit_grace_;
};

}  // namespace tocsin::agent
