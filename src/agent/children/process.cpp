#include "agent/children/process.hpp"

#include <fmt/format.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>

#include "agent/limits.hpp"
#include "base/overloaded.hpp"
#include "board/channel_broker.hpp"
#include "board/wakeups.hpp"
#include "snapshot/tracer/watcher.hpp"

namespace tocsin::agent {
namespace {

using Stage = ExitRecord::Stage;

constexpr std::size_t requests_per_turn = 64;
constexpr std::size_t requests_per_drain = 1 << 14;  // More than a socket holds.
// A timer rather than EPOLLOUT: the limit on descriptors in flight leaves the socket writable.
constexpr Duration backlog_interval = 2ms;
// How long a wrapper has to pass on its program's status, when the job is waiting to end.
constexpr Duration wrapper_grace = 500ms;
// How long a process that has ended gets to exit, before the agent checks whether it still runs.
// The delay keeps that read of /proc out of the recovery.
constexpr Duration exit_grace = 200ms;
// How long other ranks wait for an orphan's MPI_Init. What holds its channel may be only a monitor.
constexpr Duration orphan_grace = 10s;

}  // namespace

Process::Process(const AgentContext& context, Observer& observer,
                 std::shared_ptr<board::Board> board, ProcessId id,
                 const board::StartupInfo& startup_info, std::optional<std::uint32_t> rank,
                 Descriptor channel)
    : context_(context),
      observer_(observer),
      board_(std::move(board)),
      slot_(board_->open_slot(board::Board::slot_of(id))),
      doorbell_(board::make_eventfd()),
      channel_(std::move(channel)),
      channel_watch_(context.loop, channel_->descriptor(), EPOLLIN,
                     [this](std::uint32_t) { read(requests_per_turn); }),
      backlog_timer_(context.loop, [this] { flush_backlog(); }),
      exit_record_{.process = id, .rank = rank, .is_spawned = startup_info.parent.has_value()},
      child_stall_(context, *board_, [this] { on_stalled(); }),
      wrapped_program_stall_(context, *board_, [this] { on_stalled(); }),
      wrapper_grace_(context.loop,
                     [this] {
                       report_exit();
                       kill();
                     }),
      exit_grace_(context.loop, [this] { kill_if_still_running(); }) {
  send(startup_info,
       std::array{board_->memory_descriptor(), doorbell(), board_->broadcast_descriptor()});
}

void Process::await_start(bool until_init, WaitRegistry::Registration inherited) {
  awaits_init_ = until_init;
  start_wait_ = std::move(inherited);
  if (start_wait_) return;
  start_wait_ = context_.waits.add(
      WaitKind::program, fmt::format("the program {} to start", context_.settings.command.front()));
}

bool Process::await_init() {
  if (stage() != Stage::started || is_restoring() || has_ended() || terminated_ ||
      std::exchange(awaits_init_, true) || start_wait_) {
    return false;
  }
  is_first_start_ = true;
  start_wait_ = context_.waits.add(
      WaitKind::program, fmt::format("the program {} to call MPI_Init, as it has elsewhere",
                                     context_.settings.command.front()));
  return true;
}

void Process::on_tick(Duration interval) {
  read_deferred();
  if (is_orphaned()) {
    drop_unwanted_channel();
    if (awaits_init_) orphaned_for_ += interval;
    if (orphaned_for_ > orphan_grace || !has_children()) end();
  }
  if (child_ == 0) return;
  if (is_starting() && !is_restoring()) {
    // The total leaves out ended commands at times, which would hide what the live ones do next.
    const Duration total = std::max(processor_time_, processor_time_below(child_));
    const Duration live = activity_from(child_).processor_time;
    const Duration total_gain = total - std::exchange(processor_time_, total);
    const Duration live_gain = live - std::exchange(live_processor_time_, live);
    // Nothing tells how long a first start should take: it may copy slowly, poll for what another
    // rank prepares, or share a core with many. A later one has to do more than poll.
    is_preparing_ =
        std::max(total_gain, live_gain) >= interval / 10 ||
        (is_first_start_ && (live_gain != Duration::zero() || !context_.settings.stall_timeout));
  }
  if (!exit_wait_) return check_core_dump(interval);
  stuck_for_ += interval;
  // The disk that has held up its core has had its time already.
  if (has_dump_stalled_ && is_uninterruptible(pid()) && is_dumping_core(pid()))
    stuck_for_ += context_.settings.outage_timeout;
}

// A program that has a handler of its own for the signal does not announce it.
void Process::check_core_dump(Duration interval) {
  const bool is_awaited = !has_ended() || terminated_ || released_;
  if (!is_awaited || !(dumping_core_ || is_dumping_core(pid()))) return core_dump_.stop();
  has_dump_stalled_ = core_dump_.has_stalled(context_, pid(), interval);
  if (has_dump_stalled_) kill();
}

void Process::on_executed() {
  if (!awaits_init_) start_wait_.reset();
}

void Process::on_started(pid_t child, Descriptor own_end) {
  own_end_ = std::move(own_end);
  exit_record_.pid = first_pid_ = child_ = child;
  group_ = KillGuard::to_group(child);
}

void Process::on_child_stopped() { child_stall_.watch(child_); }

void Process::on_stalled() {
  exit_record_.stalled = true;
  kill();
}

void Process::on_child_reaped(ExitStatus status) {
  const bool may_go_on = status.as_number() == 0 && !terminated_ && !is_doomed_ && !exit_wait_;
  if (may_go_on) drop_unwanted_channel();
  drain();
  child_stall_.stop();
  const bool is_running = (!has_ended() || stage() == Stage::finalized) && child_ != pid();
  if (may_go_on && is_running && wrapped_program_.has_target() && adopt(pid())) return;
  child_ = 0;
  exit_wait_.reset();
  core_dump_.stop();
  wrapped_program_stall_.stop();
  inner_wrapper_stalls_.clear();
  wrapper_grace_.stop();
  if (!exit_record_.status) exit_record_.status = status;
  if (context_.watcher != nullptr) {
    for (const snapshot::files::Exit& exit : context_.watcher->unhandled_exits()) note_exit(exit);
  }
  // If the program dies in a restore, its wrappers kill themselves, and may be reported before it.
  if (is_restoring() && stage() == Stage::started && exit_record_.wrapped) {
    if (const int signal = fatal_signal_of(pid())) failure_behind_wrapper_ = {.signal = signal};
  }
  if (failure_behind_wrapper_) {
    exit_record_.status = failure_behind_wrapper_;
    exit_record_.is_status_the_programs = true;
  }
  exit_record_.is_end_unknown = stage() == Stage::finalized && exit_record_.wrapped &&
                                !exit_record_.is_status_the_programs &&
                                exit_tracer_.is_end_unknown();
  if (status.as_number() != 0 && !dumping_core_) group_.kill();

  if (has_ended()) {
    report_exit();
  } else if (exit_record_.wrapped && stage() != Stage::started && !terminated_) {
    // The program has outlived its wrapper. It counts as dead only once its liveness lock is
    // released.
    wrapped_program_.kill();
  } else if (!may_go_on || !is_orphaned() || is_restoring()) {
    end();
  }
}

// The channel then closes, unless it has been inherited.
void Process::drop_unwanted_channel() {
  if (own_end_ &&
      (is_restoring() ||
       !(group_.has_target() || has_child_with_variable(board::channel_variable, channel_locator))))
    own_end_.reset();
}

bool Process::adopt(pid_t program) {
  const pid_t heir = child_above(program);
  if (heir == 0) return false;
  child_ = heir;
  exit_record_.status.reset();
  exit_record_.is_status_the_programs = heir == program;
  return true;
}

// A script may turn a kill into an error of its own, or an error into success. Under --protect that
// decides whether the job is rolled back, and the tracer has seen how the program really ended.
void Process::note_exit(const snapshot::files::Exit& exit) {
  if (exit.first != first_pid_ || is_doomed_) return;
  const int status = exit.wait_status;
  const int signal = WIFSIGNALED(status) ? WTERMSIG(status) : 0;
  const bool is_program = exit_record_.wrapped && exit.pid == exit_record_.pid;
  // A wrapper such as timeout(1) sends SIGTERM on purpose.
  is_doomed_ = exit.is_fault || (is_program && signal != 0 && signal != SIGTERM);
  // Until MPI_Init, any of the wrapper's descendants may be the program.
  const bool may_be_program = stage() == Stage::started && !is_restoring();
  if (is_doomed_ || (may_be_program && signal == SIGKILL)) {
    failure_behind_wrapper_ = ExitStatus{.signal = signal};
  } else if (is_program && signal == 0 && stage() != Stage::finalized) {
    // After MPI_Finalize, the script may yet fail, or forgive an error.
    failure_behind_wrapper_ = ExitStatus{.code = WEXITSTATUS(status)};
  }
}

// The wrapper cannot reap the program before this, so its own status is yet to come.
void Process::on_traced_thread_reaped(pid_t thread, ExitStatus status) {
  if (status.signal != 0) failure_behind_wrapper_ = status;
  exit_tracer_.on_reaped(thread, status);
}

// No wrapper has seen this status, so none can forgive it.
void Process::on_program_reaped(ExitStatus status) {
  exit_tracer_.on_reaped(pid(), status);
  if (status.as_number() != 0) failure_behind_wrapper_ = status;
}

void Process::on_descendant_exit(const snapshot::files::Exit& exit) {
  if (exit.first != first_pid_ || child_ == 0) return;
  if (stage() == Stage::started) drain();
  note_exit(exit);
  // All that the script did from here on would be undone, but for such things as mail.
  if (is_doomed_ && !dumping_core_) kill();
}

void Process::send(const board::AgentReply& reply, std::span<const int> descriptors) {
  std::ignore = send_in_batch(reply, descriptors, 1);  // The first of a batch is never deferred.
}

bool Process::send_in_batch(const board::AgentReply& reply, std::span<const int> descriptors,
                            std::size_t position) {
  if (has_ended()) return false;
  channel_->send(wire::encode(reply), descriptors);
  count_reply();
  return board::wakeups::wake_in_batch(*board_, slot_, doorbell(), position);
}

void Process::count_reply() {
  ++slot_.reply_count;
  if (channel_->has_backlog() && !backlog_timer_.running()) backlog_timer_.start(backlog_interval);
}

void Process::flush_backlog() {
  channel_->flush();
  count_reply();
  slot_.doorbell.ring(doorbell());
  while (!deferred_.empty() && !channel_->has_backlog()) {
    const std::function<void()> task = std::move(deferred_.front());
    deferred_.pop_front();
    task();
  }
}

bool Process::is_congested() const { return channel_->has_backlog() && descriptors_are_scarce(); }

void Process::on_lease() {
  if (!slot_.has_stopped_itself) return;
  if (!has_ended()) {
    ::kill(pid(), SIGCONT);  // It continues its own group.
  } else if (slot_.has_stopped_itself.exchange(false) && child_ != 0) {
    ::kill(-child_, SIGCONT);
  }
}

void Process::drain() { read(requests_per_drain); }

void Process::read(std::size_t requests_max) {
  for (std::size_t count = 0; count < requests_max && !has_ended(); ++count) {
    std::optional<board::ChannelMessage<Bytes>> channel_message = channel_->receive();
    read_deferred();  // After the channel, so that all which were made before its message are seen.
    if (!channel_message) break;
    if (auto request = wire::decode<board::AgentRequest>(channel_message->message)) {
      board::DeferredRequests* deferred = board_->deferred_requests(slot_);
      if (deferred != nullptr && board::is_deferrable(*request)) deferred->end_bypass();
      on_request(std::move(*request), std::move(channel_message->descriptors));
    }
  }
  if (!has_ended() && channel_->closed()) end();
}

void Process::read_deferred() {
  board::DeferredRequests* deferred = board_->deferred_requests(slot_);
  if (deferred == nullptr) return;
  for (std::size_t count = 0; count < board::DeferredRequests::capacity && !has_ended(); ++count) {
    const std::optional<Bytes> encoded = deferred->pop();
    if (!encoded) break;
    if (auto request = wire::decode<board::AgentRequest>(*encoded))
      on_request(std::move(*request), {});
  }
}

void Process::on_request(board::AgentRequest request, std::vector<Descriptor> descriptors) {
  // A restorer has started, though it attaches only once it is restored.
  if (std::holds_alternative<board::OpenCheckpointChannel>(request)) start_wait_.reset();
  const bool reports_code = std::holds_alternative<board::CodeLoaded>(request);
  std::visit(Overloaded{
                 [&](const board::Attached& attached) { on_attached(attached.pid); },
                 [&](const board::Dying& dying) {
                   dumping_core_ = true;
                   exit_record_.status = ExitStatus{.signal = dying.signal};
                   end();
                 },
                 [&](const board::Finalizing& finalizing) { on_finalizing(finalizing); },
                 [&](const board::Executing&) { on_executing(); },
                 [&](const auto&) {
                   if (terminated_) return;
                   observer_.on_request(*this, std::move(request), std::move(descriptors));
                 },
             },
             request);
  has_reported_code_ |= reports_code;
}

void Process::on_attached(pid_t pid) {
  if (stage() != Stage::started) return;
  if (is_orphaned()) adopt(pid);
  exit_record_.stage = Stage::attached;
  own_end_.reset();
  start_wait_.reset();
  attached_at_ = Clock::now();
  exit_watcher_.emplace(context_.loop,
                        std::shared_ptr<board::LivenessLock>(board_, &slot_.liveness_lock),
                        [this] { on_liveness_lock_released(); });
  slot_.may_stop_itself = pid == child_;
  if (!is_restoring() && !is_doomed_) failure_behind_wrapper_.reset();
  on_program_found(pid);
  slot_.supervisor = ::getppid();
}

void Process::on_finalizing(const board::Finalizing& finalizing) {
  if (finalizing.witness != 0 && child_ != 0 &&
      !exit_tracer_.watch(child_, pid(), finalizing.witness, finalizing.pid_namespace)) {
    return;
  }
  is_disconnected_ = finalizing.departs;
  exit_record_.stage = Stage::finalizing;
  if (released_) release();
}

void Process::on_executing() {
  exit_tracer_.trace_program();
  slot_.may_execute = true;
}

void Process::on_program_found(pid_t pid) {
  // An adopted process is not a child, and has no wrapper.
  if (child_ == 0 || pid == exit_record_.pid) return;

  exit_record_.wrapped = true;
  // If `pid` is no descendant, it is either from another pid namespace, and only the process group
  // can be killed, or the wrapper has already reaped it, and it serves only for messages.
  const bool is_descendant = child_above(pid) != 0;
  if (is_descendant || ::getpgid(pid) < 0) exit_record_.pid = pid;
  if (!is_descendant) return;
  slot_.may_stop_itself = true;
  wrapped_program_ = KillGuard::to_process(pid);
  wrapped_program_stall_.watch(pid);
  for (pid_t wrapper = parent_of(pid); wrapper > 1 && wrapper != child_ && wrapper != ::getpid();
       wrapper = parent_of(wrapper)) {
    inner_wrapper_stalls_.emplace_back(context_, *board_, [this] { on_stalled(); }).watch(wrapper);
  }
}

void Process::on_liveness_lock_released() {
  drain();
  dumping_core_ = false;
  end();
  if (terminated_) start_wrapper_grace();
}

void Process::start_wrapper_grace() {
  if (exit_record_.wrapped && child_ != 0 && !dumping_core_) wrapper_grace_.start(wrapper_grace);
}

void Process::end() {
  if (has_ended()) return;
  exit_record_.time_ns = wall_clock_ns();
  for (const CollectiveCount& completed : slot_.completed_collectives())
    exit_record_.collectives += completed.count;
  exit_record_.never_restores = slot_.never_restores;
  channel_watch_.reset();
  backlog_timer_.stop();
  if (!exit_record_.wrapped) child_stall_.stop();
  wrapped_program_stall_.stop();
  channel_.reset();
  own_end_.reset();
  slot_.doorbell.finish();

  if (stage() != Stage::finalized) exit_grace_.start(exit_grace);
  observer_.on_ended(*this);
  if (exit_record_.status || child_ == 0) report_exit();
}

// The job counts the process as dead, or is over, so it must not keep running, as after an exec.
void Process::kill_if_still_running() {
  if (child_ == 0 || dumping_core_) return;
  const bool pid_is_the_wrappers = exit_record_.wrapped && exit_record_.pid == child_;
  // On a busy core, a process that has been killed may keep its memory for longer than the grace.
  exit_record_.outlived_channel =
      !pid_is_the_wrappers && !is_killed_or_gone(exit_record_.pid) && has_memory(exit_record_.pid);
  if (!exit_record_.wrapped) ::kill(child_, SIGKILL);
  wrapped_program_.kill();
  if (!exit_record_.wrapped) await_exit();
}

void Process::report_exit() {
  if (!std::exchange(exit_reported_, true)) observer_.on_exit_record(exit_record_);
}

void Process::release() {
  released_ = true;
  if (stage() != Stage::finalizing || has_ended()) return;
  exit_record_.stage = Stage::finalized;
  send(board::Finalized{});
}

void Process::depart() {
  exit_record_.has_departed = true;
  release();
}

void Process::terminate() {
  if (std::exchange(terminated_, true)) return;
  if (!has_ended()) {
    // Whether a protected job is rolled back may depend on a kill that came just before this one.
    const bool is_in_mpi = stage() == Stage::attached || stage() == Stage::finalizing;
    exit_reported_ = !(context_.settings.protect && is_in_mpi && is_killed_or_gone(pid()));
    kill();
    if (child_ == 0) end();
  } else {
    start_wrapper_grace();
    if (!exit_grace_.running()) exit_grace_.start(exit_grace);
  }
}

void Process::abandon() {
  kill();
  end();
}

void Process::kill() {
  if (child_ != 0) ::kill(child_, SIGKILL);  // It may have moved to another group.
  wrapped_program_.kill();
  group_.kill();
  await_exit();
}

// Some file systems keep a process in the kernel, whatever signal it gets.
void Process::await_exit() {
  if (child_ == 0 || exit_wait_) return;
  core_dump_.stop();
  exit_wait_ = context_.waits.add(WaitKind::program, "a process that it has killed to exit");
}

}  // namespace tocsin::agent
