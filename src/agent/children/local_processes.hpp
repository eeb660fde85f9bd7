#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <unordered_map>

#include "agent/children/group_guards.hpp"
#include "agent/children/input_feed.hpp"
#include "agent/children/leftovers.hpp"
#include "agent/children/process.hpp"
#include "agent/children/program.hpp"
#include "agent/code/hung_mount_detector.hpp"
#include "agent/job/process_names.hpp"
#include "board/channel_broker.hpp"
#include "protocol/recovery/placement.hpp"

namespace tocsin::agent {

// The processes of one attempt on this node, and their board.
class LocalProcesses {
 public:
  // Gets the new process, or else why there is none.
  using SpawnHandler = std::function<void(std::optional<ProcessId>, const std::string& error)>;

  // This host cannot start its processes, or not with the job's original code.
  struct StartFailure {
    std::string cause;
    // Why the job must end if no other host will do. Empty if the start may yet succeed.
    std::string last_words;
  };
  using FailureHandler = std::function<void(const StartFailure&)>;

  LocalProcesses(const AgentContext& context, Resources& resources, Program& program,
                 const protocol::Placement& placement, std::uint16_t attempt,
                 Process::Observer& observer, FailureHandler on_start_failure,
                 InputFeed::Handlers input_handlers, Leftovers::Handler on_work_killed);

  // Replies can be sent to every rank at once. One rank starts per turn of the loop, which so stays
  // responsive.
  void start_ranks();
  [[nodiscard]] Program& program() { return program_; }
  // Starts restorers in place of the job's command. `spawned` has the logical ids of further
  // processes, of which this host starts its own.
  void start_restorers(std::span<const ProcessId> spawned);
  // A process that is spawned beside a restored one is given the same processor name.
  void keep_node_name(ProcessId restored, std::string_view name);
  // For each node as the ranks know it, the last id that a process spawned there has had.
  [[nodiscard]] std::vector<ProcessId> last_spawned() const;
  // Goes on from what an earlier attempt's `last_spawned` said, so that no id is given out twice.
  void spawn_after(std::span<const ProcessId> last_spawned);
  // Either throws Error, or calls `on_done` later.
  void spawn(ProcessId parent, const board::Spawn& request, SpawnHandler on_done);

  // The spawned processes that have had no contact with a peer yet.
  [[nodiscard]] std::vector<Process*> newborn();
  // Refuses the spawns that have no answer yet, and kills the other newborn.
  void abandon_newborn();

  void on_child_change(const ChildChange& change);
  void on_descendant_exit(const snapshot::files::Exit& exit);
  // Removes the processes that are gone. Call it between events, when no Process& is in use.
  void remove_exited();

  // For all that the processes print from now on. See PieceHeader, and GenerationStart for the
  // next.
  void stamp_output(std::uint64_t stamp);
  void note_generation(std::uint64_t restored) const;

  // Null unless it is a process of this attempt and node that has not ended.
  [[nodiscard]] Process* find(ProcessId process);
  // The rank whose process, or whose descendant, has this thread.
  [[nodiscard]] std::optional<std::uint32_t> rank_above(pid_t thread) const;
  [[nodiscard]] const std::map<std::uint32_t, Process>& processes() const { return processes_; }
  // Of the processes that hold a rank, or have only just died.
  [[nodiscard]] std::size_t rank_count() const;
  // Includes dead processes, which may still be members of a group.
  [[nodiscard]] std::size_t started_count() const { return next_serial_; }
  // Of the processes whose output has been handed to the forwarder.
  [[nodiscard]] std::size_t forwarded_count() const { return forwarded_count_; }
  [[nodiscard]] const ProcessNames& names() const { return names_; }
  [[nodiscard]] board::Board& board() { return *board_; }
  // Null unless rank 0 runs here, and reads from a pipe or a socket.
  [[nodiscard]] InputFeed* input_feed() { return input_feed_.get(); }
  // For a restored rank 0 that had read so much of a stream. The same bytes may now be in a file.
  // False if this host lacks them.
  [[nodiscard]] bool seek_input(std::uint64_t position);

  // See `board::wakeups::await_woken`.
  void await_woken_ranks();
  void on_lease(Instant until);
  void drain();
  void release();
  // Lets the processes go that may depart, and returns them.
  [[nodiscard]] std::vector<ProcessId> release_disconnected();
  void terminate();

  [[nodiscard]] bool is_released() const { return released_; }
  [[nodiscard]] bool is_terminated() const { return terminated_; }
  // Some process has departed, and it or something that it started has yet to exit.
  [[nodiscard]] bool is_any_departing();
  [[nodiscard]] bool all_finalizing_or_ended() const;
  // Nothing that was started for this attempt still exists, not even a grandchild.
  [[nodiscard]] bool is_gone() const;
  // Something that was killed has not exited within the outage timeout.
  [[nodiscard]] bool is_stuck() const;
  // Whether some process has returned from MPI_Init, and has yet to call MPI_Finalize.
  [[nodiscard]] bool is_any_working() const;

 private:
  // A process that has yet to execute the program.
  struct Start {
    Process* process = nullptr;
    Descriptor channel;  // The process's own end.
    std::uint32_t appnum = 0;
    std::vector<std::string> command;
    SpawnHandler on_done;           // Empty for the attempt's first ranks.
    std::optional<StartPlan> plan;  // Once the files have been checked.
    std::unique_ptr<AsyncExec> exec;
  };

  void start_first_processes(bool restores, std::span<const ProcessId> spawned);
  [[nodiscard]] ProcessId next_spawned_id(NodeId node) const;
  Process& add(ProcessId id, Descriptor channel, std::optional<std::uint32_t> rank,
               std::optional<ProcessId> parent, std::uint32_t appnum,
               const std::vector<std::string>& command);
  void enqueue(ProcessId id, std::optional<std::uint32_t> rank, std::optional<ProcessId> parent,
               std::uint32_t appnum, std::vector<std::string> command, SpawnHandler on_done);
  void check_files();
  void on_plan(std::uint32_t serial_limit, const StartPlan& plan);
  void start_next();
  [[nodiscard]] Descriptor open_input(const Process& process);
  void execute(Start& start);
  void on_executed(pid_t child, int error);
  void on_other_change(const ChildChange& change);
  [[nodiscard]] bool is_starting() const;
  void renew_start_timeout();
  [[nodiscard]] bool may_await_input(const Process& process) const;
  void update_input_wait();
  void tick();
  void fail(Start& start, const std::string& error);
  [[nodiscard]] std::vector<std::string> variables_of(const Start& start) const;
  [[nodiscard]] int channel_of_descendant(pid_t pid) const;
  [[nodiscard]] const cpu_set_t* take_share(ProcessId process);
  void update_oversubscribed();
  void keep_interrupted_starts();
  void blame_failed_orphan();

  const AgentContext& context_;
  Resources& resources_;
  Program& program_;
  const protocol::Placement& placement_;
  std::uint16_t attempt_;
  ProcessNames names_;
  std::vector<board::RankBlock> world_;
  std::vector<board::RankBlock> initial_world_;
  Process::Observer& observer_;
  FailureHandler on_start_failure_;
  InputFeed::Handlers input_handlers_;

  std::shared_ptr<board::Board> board_;
  std::map<std::uint32_t, Process> processes_;  // By slot.
  std::unordered_map<pid_t, Process*> children_;
  board::ChannelBroker channel_broker_;
  std::map<std::uint32_t, ProcessId> share_owners_;  // By index into the settings' shares.
  std::unique_ptr<InputFeed> input_feed_;
  Descriptor input_file_;  // Rank 0's standard input, if that is not fed.
  WaitRegistry::Registration input_wait_;
  Duration launcher_silent_for_{};  // A sum of intervals, so that a pause adds nothing.
  ProcessId input_reader_;
  std::uint32_t next_serial_ = 0;
  std::map<NodeId, ProcessId> last_spawned_;
  std::map<NodeId, std::string> old_node_names_;  // By logical node.
  std::size_t forwarded_count_ = 0;
  std::uint64_t output_stamp_ = 0;
  std::deque<Start> unstarted_;
  std::map<pid_t, Start> executing_;
  bool is_checking_ = false;
  // A weak pointer to this tells a pending check of the files whether the object still exists.
  std::shared_ptr<LocalProcesses*> self_ = std::make_shared<LocalProcesses*>(this);
  Timer starter_;
  Timer ticker_;
  Duration start_idle_for_{};  // Since the last progress of any start.
  HungMountDetector hung_mount_;
  std::map<std::uint32_t, WaitRegistry::Registration> interrupted_starts_;  // By rank.
  Timer interrupted_starts_expiry_;
  std::optional<ExitStatus> orphans_failure_;  // The latest.
  bool released_ = false;
  bool terminated_ = false;

  Leftovers leftovers_;
  GroupGuards group_guards_{context_, [this] { return processes_.size(); }};
};

}  // namespace tocsin::agent
