#include "agent/children/local_processes.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <filesystem>
#include <ranges>

#include "agent/job/wording.hpp"
#include "agent/limits.hpp"
#include "base/error.hpp"
#include "base/logical_node.hpp"
#include "base/mpi_blockers.hpp"
#include "base/pipe.hpp"
#include "base/signal_name.hpp"
#include "base/unclaimed_channel.hpp"
#include "board/checkpoint_channel.hpp"
#include "board/wakeups.hpp"
#include "snapshot/family/restoring/deferred_filter.hpp"
#include "snapshot/family/restoring/restorer.hpp"
#include "snapshot/image/exempt_paths.hpp"
#include "snapshot/tracer/watcher.hpp"

namespace tocsin::agent {
namespace {

// How long the wait for a rank that died while starting is kept for its replacement to continue.
constexpr Duration replacement_grace = 3s;
constexpr Duration tick_interval = 1s;

// Some programs call MPI_Init only if they find what the launcher of Open MPI or of MPICH sets, and
// would otherwise run as jobs of one rank. Neither of those MPIs goes by these variables itself, so
// a tool that uses one still runs alone.
void add_variables_of_other_launchers(std::vector<std::string>& variables, std::uint32_t rank,
                                      std::uint32_t size, const protocol::Placement::Block& block) {
  const auto add = [&](std::uint32_t value, std::initializer_list<const char*> names) {
    for (const char* name : names) variables.push_back(fmt::format("{}={}", name, value));
  };
  add(rank, {"OMPI_COMM_WORLD_RANK", "PMI_RANK"});
  add(size, {"OMPI_COMM_WORLD_SIZE", "PMI_SIZE"});
  add(rank - block.first_rank,
      {"OMPI_COMM_WORLD_LOCAL_RANK", "OMPI_COMM_WORLD_NODE_RANK", "MPI_LOCALRANKID"});
  add(block.count, {"OMPI_COMM_WORLD_LOCAL_SIZE", "MPI_LOCALNRANKS"});
}

void check_descriptor_limit(std::size_t rank_count) {
  const std::size_t needed = descriptors_needed(rank_count);
  if (descriptor_limit() >= needed) return;
  throw Error(
      fmt::format("too few file descriptors: {} ranks on a node need {}, and the limit is {}\n"
                  "  Raise it with `ulimit -n`, or put fewer ranks on each node.",
                  rank_count, needed, descriptor_limit()));
}

std::vector<std::string> command_for(const board::Spawn& request,
                                     std::vector<std::string> command) {
  if (const std::optional<board::SpawnArguments>& given = request.arguments) {
    command.resize(std::clamp<std::size_t>(given->words_kept, 1, command.size()));
    command.insert(command.end(), given->words.begin(), given->words.end());
  }
  return command;
}

std::vector<board::RankBlock> rank_blocks(const protocol::Placement& placement) {
  std::vector<board::RankBlock> blocks;
  for (const auto& block : placement.blocks()) blocks.push_back({block.node, block.count});
  return blocks;
}

bool is_crash(int signal) {
  return std::ranges::count(std::array{SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGABRT}, signal) > 0;
}

// The first line of an error says what happened, and the others give advice.
LocalProcesses::StartFailure failure_from(const std::string& error) {
  return {error.substr(0, error.find('\n')), error};
}

std::string initial_errhandler_in(const std::vector<std::string>& environment) {
  constexpr std::string_view start = "TOCSIN_INITIAL_ERRHANDLER=";
  for (const std::string& setting : environment | std::views::reverse) {
    if (setting.starts_with(start)) return setting.substr(start.size());
  }
  return "mpi_errors_are_fatal";
}

}  // namespace

LocalProcesses::LocalProcesses(const AgentContext& context, Resources& resources, Program& program,
                               const protocol::Placement& placement, std::uint16_t attempt,
                               Process::Observer& observer, FailureHandler on_start_failure,
                               InputFeed::Handlers input_handlers,
                               Leftovers::Handler on_work_killed)
    : context_(context),
      resources_(resources),
      program_(program),
      placement_(placement),
      attempt_(attempt),
      names_(placement, attempt, context.settings.protect.has_value()),
      world_(rank_blocks(placement)),
      initial_world_(rank_blocks(protocol::Placement(shape_of(context.settings)))),
      observer_(observer),
      on_start_failure_(std::move(on_start_failure)),
      input_handlers_(std::move(input_handlers)),
      board_(std::make_shared<board::Board>(board::Board::create(
          context.settings.node_count_for_ranks(),
          protocol_settings(context.settings, context.settings.self).ranks_per_node))),
      channel_broker_(context.loop, std::bind_front(&LocalProcesses::channel_of_descendant, this)),
      starter_(context.loop, [this] { start_next(); }),
      ticker_(context.loop, [this] { tick(); }),
      hung_mount_(
          context.loop, program, [this] { return is_starting(); },
          [this] {
            on_start_failure_({"the file system that holds the program does not answer"});
          }),
      interrupted_starts_expiry_(context.loop, [this] { interrupted_starts_.clear(); }),
      leftovers_(context, std::move(on_work_killed)) {
  ticker_.start(tick_interval);
}

void LocalProcesses::start_ranks() {
  if (!context_.settings.protect) program_.renew_inherited_files(attempt_);
  start_first_processes(false, {});
}

void LocalProcesses::start_restorers(std::span<const ProcessId> spawned) {
  start_first_processes(true, spawned);
}

void LocalProcesses::keep_node_name(ProcessId restored, std::string_view name) {
  old_node_names_.try_emplace(names_.for_ranks(restored).node, name);
}

void LocalProcesses::start_first_processes(bool restores, std::span<const ProcessId> spawned) {
  if (terminated_) return;
  if (resources_.singleton) {
    add(placement_.first_process(0, attempt_), std::move(resources_.singleton->channel), 0, {}, 0,
        program_.command(0))
        .on_adopted(resources_.singleton->pid);
    return;
  }
  const std::vector<std::uint32_t> ranks = placement_.ranks_on(context_.settings.self);
  try {
    check_descriptor_limit(ranks.size());
    for (const std::uint32_t rank : ranks) {
      const std::uint32_t appnum = appnum_of(rank, context_.settings.app_contexts);
      enqueue(placement_.first_process(rank, attempt_), rank, {}, appnum, program_.command(appnum),
              nullptr);
      if (attempt_ == 0 && !restores) program_.code().expect(rank);
    }
    for (const ProcessId name : spawned) {
      const ProcessId id = names_.for_agents(name);
      if (id.node == context_.settings.self) enqueue(id, {}, {}, 0, program_.command(0), nullptr);
    }
    for (const Start& start : unstarted_) start.process->set_restoring(restores);
  } catch (const Error& error) {
    on_start_failure_(failure_from(error.what()));
  }
  check_files();
  update_oversubscribed();
}

std::vector<ProcessId> LocalProcesses::last_spawned() const {
  const auto names = last_spawned_ | std::views::values;
  return {names.begin(), names.end()};
}

void LocalProcesses::spawn_after(std::span<const ProcessId> last_spawned) {
  for (const ProcessId name : last_spawned) {
    if (names_.for_agents(name).node == context_.settings.self) last_spawned_[name.node] = name;
  }
}

void LocalProcesses::spawn(ProcessId parent, const board::Spawn& request, SpawnHandler on_done) {
  // A replacement runs the program of the rank that died, and any other child that of its parent.
  const std::uint32_t appnum =
      request.arguments ? request.arguments->program
                        : appnum_of(request.rank.value_or(0), context_.settings.app_contexts);
  std::vector<std::string> command = command_for(request, program_.command(appnum));
  const ProcessId id = next_spawned_id(request.node);
  last_spawned_[request.node] = names_.for_ranks(id);
  enqueue(id, request.rank, parent, appnum, std::move(command), std::move(on_done));
  check_files();
  update_oversubscribed();
}

void LocalProcesses::enqueue(ProcessId id, std::optional<std::uint32_t> rank,
                             std::optional<ProcessId> parent, std::uint32_t appnum,
                             std::vector<std::string> command, SpawnHandler on_done) {
  auto [ours, theirs] = board::Channel::make_pair();
  Process& process = add(id, std::move(ours), rank, parent, appnum, command);
  // Wait for MPI_Init only if the program is known to call it.
  process.await_start(parent || (attempt_ > 0 && program_.time_to_init()),
                      rank ? std::move(interrupted_starts_[*rank]) : nullptr);
  if (released_) process.release();
  if (unstarted_.empty() && executing_.empty()) renew_start_timeout();
  unstarted_.push_back(
      {&process, std::move(theirs), appnum, std::move(command), std::move(on_done)});
}

// One check serves all the processes that were waiting when it began.
void LocalProcesses::check_files() {
  if (is_checking_ || unstarted_.empty() || unstarted_.back().plan) return;
  is_checking_ = true;
  program_.plan_start([weak = std::weak_ptr(self_), limit = next_serial_](const StartPlan& plan) {
    if (const auto self = weak.lock()) (*self)->on_plan(limit, plan);
  });
}

void LocalProcesses::on_plan(std::uint32_t serial_limit, const StartPlan& plan) {
  is_checking_ = false;
  if (terminated_) return;
  program_.code().set_removed(plan.removed);
  program_.code().set_folder_changes(plan.folders);
  const auto is_restoring = [](const Start& start) { return start.process->is_restoring(); };
  const bool has_copies = plan.lacks_only_libraries && program_.keeper().is_on() &&
                          std::ranges::all_of(unstarted_, is_restoring);
  if (!plan.refusal.empty() && !has_copies)
    return on_start_failure_({plan.refusal, changed_code_in_words(plan.refusal)});
  for (Start& start : unstarted_) {
    if (!start.plan && start.process->id().serial < serial_limit) start.plan = plan;
  }
  check_files();
  start_next();
}

void LocalProcesses::start_next() {
  if (unstarted_.empty() || !unstarted_.front().plan) return;
  Start start = std::move(unstarted_.front());
  unstarted_.pop_front();
  starter_.start(Duration::zero());
  try {
    execute(start);
  } catch (const Error& error) {
    return fail(start, error.what());
  }
  const pid_t child = start.exec->pid();
  executing_.emplace(child, std::move(start));
}

ProcessId LocalProcesses::next_spawned_id(NodeId node) const {
  if (processes_.size() == board::Board::slot_count) {
    throw Error(fmt::format("a node holds {} processes at most", board::Board::slot_count));
  }
  const ProcessId first = names_.for_agents({node});
  if (first.node != context_.settings.self || names_.for_ranks(first).node != node)
    throw Error(fmt::format("node {} does not run on this host", index_of(node)));
  ProcessId id{context_.settings.self, attempt_, next_serial_};
  if (const auto last = last_spawned_.find(node); last != last_spawned_.end())
    id.serial = std::max(id.serial, names_.for_agents(last->second).serial + 1);
  // Slots are reused as late as possible: a peer may still be ringing a dead process's doorbell.
  while (processes_.contains(board::Board::slot_of(id)) || names_.for_ranks(id).node != node)
    ++id.serial;
  return id;
}

Process& LocalProcesses::add(ProcessId id, Descriptor channel, std::optional<std::uint32_t> rank,
                             std::optional<ProcessId> parent, std::uint32_t appnum,
                             const std::vector<std::string>& command) {
  const AgentSettings& settings = context_.settings;
  next_serial_ = std::max(next_serial_, id.serial + 1);
  const ProcessId name = names_.for_ranks(id);
  const protocol::Placement::Serials serials = placement_.serials_of(name.node);
  const auto old_name = old_node_names_.find(name.node);
  const board::StartupInfo startup_info{
      .self = name,
      .node_count = static_cast<std::uint32_t>(settings.node_count_for_ranks()),
      .world = world_,
      .initial_world = initial_world_,
      .parent = parent ? std::optional(names_.for_ranks(*parent)) : std::nullopt,
      .node_name =
          old_name != old_node_names_.end() ? old_name->second : context_.name_of(settings.self),
      .fabric_host = settings.fabric_host,
      .slingshot = board::SlingshotAccess::from_environment(),
      .checksums = settings.checksums,
      .command = command,
      .generation = attempt_,
      .slot_stride = serials.stride,
      .slot_offset = serials.offset,
      .is_protected = settings.protect.has_value(),
      .job = settings.job,
      .job_start_ns = wall_clock_ns() - context_.job_age(Clock::now()) / 1ns,
      .outage_timeout_ms = settings.outage_timeout / 1ms,
      .program = appnum,
      .appnum = rank ? appnum : 0,
      .initial_errhandler = initial_errhandler_in(settings.environment)};
  return processes_
      .try_emplace(board::Board::slot_of(id), context_, observer_, board_, id, startup_info, rank,
                   std::move(channel))
      .first->second;
}

std::vector<std::string> LocalProcesses::variables_of(const Start& start) const {
  const Process& process = *start.process;
  const std::optional<std::uint32_t> rank = process.rank();
  // A replacement takes over whatever the dead rank had chosen by this number, such as a GPU.
  const protocol::Placement::Block* block = rank ? placement_.block_of_rank(*rank) : nullptr;
  const std::uint32_t local_rank =
      block != nullptr ? *rank - block->first_rank : process.id().serial;
  std::vector<std::string> variables{
      fmt::format("{}={}", board::channel_variable, process.channel_locator),
      fmt::format("TOCSIN_SIZE={}", context_.settings.rank_count),
      fmt::format("TOCSIN_NODE={}", index_of(context_.settings.self)),
      fmt::format("TOCSIN_LOCAL_RANK={}", local_rank),
      fmt::format("TOCSIN_ATTEMPT={}", attempt_),
      program_.scripts().variable(),
      program_.wrappers().variable(),
      program_.refused_writes().variable(),
      group_guards_.variable(),
      "TOCSIN_RANK=" + (rank ? std::to_string(*rank) : ""),
  };
  if (block != nullptr) {
    add_variables_of_other_launchers(variables, *rank, context_.settings.rank_count, *block);
  }
  for (const MpiBlocker& blocker : mpi_blockers) variables.emplace_back(blocker.entry);
  if (!context_.settings.protect && context_.settings.nodes.size() > 1)
    variables.push_back(board_->lease_entry());
  if (context_.settings.protect && !rank) {
    variables.push_back(
        fmt::format("{}={}", logical_node_variable, index_of(names_.for_ranks(process.id()).node)));
  }
  if (context_.settings.protect) {
    variables.push_back(fmt::format("{}=1", protect_variable));
    std::string ignored;
    std::error_code unusable;
    for (const std::string& path : context_.settings.protect->ignored_paths)
      ignored += std::filesystem::absolute(path, unusable).string() + "\n";
    if (!ignored.empty())
      variables.push_back(fmt::format("{}={}", image::ignored_variable, ignored));
  }
  // Or a library that libfabric links would take over the fatal signals, and exit with 1 for them.
  if (context_.settings.fabric_host) variables.emplace_back("IPATH_NO_BACKTRACE=1");
  if (const auto& host = context_.settings.fabric_host)
    variables.push_back("TOCSIN_FABRIC_HOST=" + *host);  // For src/fabric_check.
  return variables;
}

Descriptor LocalProcesses::open_input(const Process& process) {
  const InputSpool* spool = resources_.input_spool.get();
  const InputDigest expected = input_handlers_.job_input();
  if (process.rank() != 0 || spool == nullptr ||
      (spool->may_be_other() && expected.is_of_empty_input())) {
    return Descriptor(checked(::open("/dev/null", O_RDONLY | O_CLOEXEC), "open /dev/null"));
  }
  if (spool->kind() != InputSpool::Kind::stream) {
    const auto reopen = [&] {
      input_file_ = spool->reopen();
      return Descriptor(
          checked(::fcntl(input_file_.get(), F_DUPFD_CLOEXEC, 0), "pass on standard input"));
    };
    if (!spool->is_compared()) return reopen();
    const InputDigest own = spool->digest();
    const bool is_the_jobs =
        expected.length > 0 ? own.length == expected.length && own.checksum == expected.checksum
                            : !spool->is_empty() || !spool->may_be_other();
    if (is_the_jobs) {
      input_handlers_.on_given(own);
      return reopen();
    }
  }
  input_reader_ = process.id();
  input_feed_ = std::make_unique<InputFeed>(context_.loop, *spool, input_handlers_);
  return Descriptor(
      checked(::fcntl(input_feed_->reading_end(), F_DUPFD_CLOEXEC, 0), "pass on standard input"));
}

bool LocalProcesses::seek_input(std::uint64_t position) {
  if (input_feed_) input_feed_->seek(position);
  if (input_feed_ || position == 0) return true;
  struct stat status {};
  return ::fstat(input_file_.get(), &status) == 0 &&
         std::cmp_less_equal(position, status.st_size) &&
         ::lseek(input_file_.get(), static_cast<off_t>(position), SEEK_CUR) >= 0;
}

void LocalProcesses::execute(Start& start) {
  Process& process = *start.process;
  const Descriptor input = open_input(process);
  Pipe output = resources_.forward_output ? make_pipe() : Pipe();
  Pipe errors = resources_.forward_output ? make_pipe() : Pipe();
  const AsyncExec::Streams streams{.input = input.get(),
                                   .output = output.writing.get(),
                                   .errors = errors.writing.get(),
                                   .channel = start.channel.get()};
  process.channel_locator = channel_broker_.locator_for(streams.channel);
  mark_channel(streams.channel, true);
  AsyncExec::Request request = program_.make_request(*start.plan, start.appnum,
                                                     std::move(start.command), variables_of(start));
  if (process.is_restoring()) {
    request.executable = "/proc/self/exe";
    request.folder.clear();
    request.arguments = {"tocsin", snapshot::family::restorer_command};
    if (has_checkpoint_folder(context_.settings))
      request.environment.push_back(kept_code_variable(context_.settings));
  }
  request.streams = streams;
  if (const cpu_set_t* share = take_share(process.id())) request.cores = *share;
  if (context_.watcher != nullptr)
    request.enlistment = context_.watcher->enlistment(process.is_restoring());
  if (request.enlistment && process.is_restoring()) {
    const sock_fprog& filter = *std::exchange(request.enlistment->filter, nullptr);
    request.environment.push_back(snapshot::family::defer_filter({filter.filter, filter.len}));
  }

  start.exec = std::make_unique<AsyncExec>(context_.loop, std::move(request),
                                           std::bind_front(&LocalProcesses::on_executed, this));
  children_.emplace(start.exec->pid(), &process);
  process.on_started(start.exec->pid(), std::move(start.channel));
  if (resources_.forward_output) {
    ++forwarded_count_;
    process.output = resources_.forward_output(std::move(output.reading), std::move(errors.reading),
                                               process.rank(), output_stamp_);
  }
}

void LocalProcesses::stamp_output(std::uint64_t stamp) {
  output_stamp_ = stamp;
  for (const auto& [slot, process] : processes_) process.output.set_stamp(stamp);
}

void LocalProcesses::note_generation(std::uint64_t restored) const {
  const std::size_t rank_count = placement_.ranks_on(context_.settings.self).size();
  if (resources_.note_generation) resources_.note_generation(output_stamp_, {restored, rank_count});
}

void LocalProcesses::on_executed(pid_t child, int error) {
  Start start = std::move(executing_.extract(child).mapped());
  Process& process = *start.process;
  if (process.is_terminated() && !start.on_done) return;
  renew_start_timeout();
  if (error != 0) return fail(start, program_.explain(start.appnum, error));
  process.on_executed();
  LogEvent event{"start", start.on_done ? "spawned" : "launched", {{"pid", child}}};
  describe(process.id(), process.rank(), event);
  context_.log.record(std::move(event));
  if (start.on_done) start.on_done(process.id(), "");
}

bool LocalProcesses::is_starting() const {
  return !terminated_ &&
         std::ranges::any_of(processes_ | std::views::values, &Process::is_starting);
}

void LocalProcesses::renew_start_timeout() {
  hung_mount_.renew();
  start_idle_for_ = {};
}

// A program may read its input before MPI_Init, from a person or from a slow command.
bool LocalProcesses::may_await_input(const Process& process) const {
  const InputSpool* spool = resources_.input_spool.get();
  if (process.rank() != 0 || !process.is_in_first_start() || spool == nullptr) return false;
  return input_feed_ ? input_feed_->is_starved()
                     : spool->kind() == InputSpool::Kind::device && !spool->is_empty();
}

void LocalProcesses::update_input_wait() {
  if (!input_feed_) return input_wait_.reset();
  const bool is_silent = resources_.input_spool->is_launcher_silent();
  launcher_silent_for_ = is_silent ? launcher_silent_for_ + tick_interval : Duration::zero();
  input_feed_->set_overdue(launcher_silent_for_ >= context_.settings.outage_timeout);
  if (!is_silent || !input_feed_->is_starved()) return input_wait_.reset();
  if (input_wait_) return;
  input_wait_ = context_.waits.add(WaitKind::link, "the launcher, to send the rest of the input",
                                   Clock::now() - WaitRegistry::long_wait);
}

void LocalProcesses::tick() {
  ticker_.start(tick_interval);
  update_input_wait();
  for (Process& process : processes_ | std::views::values) {
    process.on_tick(tick_interval);
    if (program_.time_to_init() && process.await_init()) renew_start_timeout();
    if (process.is_preparing() || may_await_input(process)) start_idle_for_ = {};
  }
  // A stall in loading a library looks like a wait before MPI_Init, so allow for the usual wait.
  const Duration limit =
      context_.settings.outage_timeout + program_.time_to_init().value_or(Duration::zero());
  if (!is_starting() || std::exchange(start_idle_for_, start_idle_for_ + tick_interval) < limit)
    return;
  start_idle_for_ = {};
  on_start_failure_(failure_from(
      fmt::format("the program {} has not started within --outage-timeout\n"
                  "  The file system that holds it, or one of its libraries, may not be answering. "
                  "If it has to wait for so long before MPI_Init, raise that limit.",
                  context_.settings.command.front())));
}

void LocalProcesses::fail(Start& start, const std::string& error) {
  const bool was_terminated = start.process->is_terminated();
  start.process->terminate();
  if (start.on_done) {
    start.on_done(std::nullopt, error);
  } else if (!was_terminated) {
    on_start_failure_(failure_from(error));
  }
}

std::optional<std::uint32_t> LocalProcesses::rank_above(pid_t thread) const {
  const pid_t child = child_above(thread);
  for (const Process& process : processes_ | std::views::values) {
    if (child != 0 && process.child() == child) return process.rank();
  }
  return std::nullopt;
}

std::size_t LocalProcesses::rank_count() const {
  return std::ranges::count_if(processes_ | std::views::values,
                               [](const Process& process) { return process.rank().has_value(); });
}

std::vector<Process*> LocalProcesses::newborn() {
  std::vector<Process*> found;
  for (Process& process : processes_ | std::views::values) {
    const bool is_spawned = !placement_.rank_of(process.id());
    if (is_spawned && !process.has_ended() && !process.has_reported_code())
      found.push_back(&process);
  }
  return found;
}

void LocalProcesses::abandon_newborn() {
  const auto refuse = [](Start& start) {
    if (!start.on_done) return false;
    start.process->terminate();
    std::exchange(start.on_done, nullptr)(std::nullopt, "");
    return true;
  };
  for (Start& start : std::exchange(unstarted_, {})) {
    if (!refuse(start)) unstarted_.push_back(std::move(start));
  }
  for (Start& start : executing_ | std::views::values) refuse(start);
  for (Process* process : newborn()) process->abandon();
}

int LocalProcesses::channel_of_descendant(pid_t pid) const {
  const auto child = children_.find(child_above(pid));
  if (child != children_.end()) return child->second->unclaimed_channel();
  if (child_above(pid) == 0) return -1;
  // Its wrapper has exited.
  const std::string locator = variable_of(pid, board::channel_variable);
  for (const Process& process : processes_ | std::views::values) {
    if (!locator.empty() && process.channel_locator == locator) return process.unclaimed_channel();
  }
  return -1;
}

// A process that is spawned gets the cores of one that has ended, or else is not bound.
const cpu_set_t* LocalProcesses::take_share(ProcessId process) {
  const std::vector<cpu_set_t>& shares = context_.settings.core_shares;
  const std::size_t first_ranks = placement_.ranks_on(process.node).size();
  if (first_ranks > shares.size()) return nullptr;  // A restart has packed the ranks more tightly.
  const bool is_first_rank = process.serial < first_ranks;
  for (std::uint32_t index = is_first_rank ? process.serial : 0; index < shares.size(); ++index) {
    if (share_owners_.contains(index) && find(share_owners_[index]) != nullptr) continue;
    share_owners_[index] = process;
    return &shares[index];
  }
  return nullptr;
}

void LocalProcesses::update_oversubscribed() {
  // Assumes that each node on this machine has as many ranks as the fullest had at the start.
  const AgentSettings& settings = context_.settings;
  const std::size_t working = std::ranges::count_if(
      processes_, [](const auto& entry) { return !entry.second.has_ended(); });
  const std::size_t on_machine =
      settings.nodes_on_machine == 1
          ? 0
          : std::min<std::size_t>(settings.rank_count, std::size_t{placement_.largest_block()} *
                                                           settings.nodes_on_machine);
  board_->set_oversubscribed(std::max(working, on_machine) > settings.usable_cores);
}

void LocalProcesses::on_child_change(const ChildChange& change) {
  const auto found = children_.find(change.pid);
  if (found == children_.end()) return on_other_change(change);
  Process& process = *found->second;
  if (!change.exit) {
    process.on_child_stopped();
    return;
  }
  // A failed execve must be reported as a failure to start, not as a death.
  if (const auto start = executing_.find(change.pid); start != executing_.end()) {
    start->second.exec->poll();
  }
  children_.erase(found);
  process.on_child_reaped(*change.exit);
}

// Of a thread that an ExitTracer traces, or of an orphan that we adopted.
void LocalProcesses::on_other_change(const ChildChange& change) {
  const ExitStatus exit = change.exit.value_or(ExitStatus{});
  if (exit.code != 0 || is_crash(exit.signal) ||
      (exit.signal == SIGKILL && leftovers_.was_to_go_on(change.pid))) {
    orphans_failure_ = exit;
  }
  for (Process& process : processes_ | std::views::values) {
    if (change.exit && process.is_orphaned()) process.drop_unwanted_channel();
    if (process.traces(change.pid)) {
      change.exit ? process.on_traced_thread_reaped(change.pid, *change.exit)
                  : pass_on_stop(change.pid);
      // If that thread is the program's main one, the program may have been adopted since.
      if (!change.exit || process.child() != change.pid) continue;
    }
    if (process.child() == change.pid) {
      change.exit ? process.on_child_reaped(*change.exit) : process.on_child_stopped();
    } else if (process.pid() == change.pid && change.exit) {
      process.on_program_reaped(*change.exit);
    }
  }
}

void LocalProcesses::on_descendant_exit(const snapshot::files::Exit& exit) {
  for (Process& process : processes_ | std::views::values) process.on_descendant_exit(exit);
}

void LocalProcesses::keep_interrupted_starts() {
  for (Process& process : processes_ | std::views::values) {
    WaitRegistry::Registration wait = process.take_interrupted_start();
    const std::optional<std::uint32_t> rank = process.rank();
    if (!wait || !rank || process.is_terminated()) continue;
    interrupted_starts_[*rank] = std::move(wait);
    interrupted_starts_expiry_.start(replacement_grace);
  }
}

// Until MPI_Init, nothing says which of a wrapper's orphans is the program. If no rank has made
// that call, the job would otherwise pass for a command that has no use for MPI, and succeed.
void LocalProcesses::blame_failed_orphan() {
  if (!orphans_failure_ || !processes_.empty() || terminated_ || program_.time_to_init()) return;
  const ExitStatus failure = *std::exchange(orphans_failure_, std::nullopt);
  on_start_failure_(failure_from(
      fmt::format("a program that its wrapper had left running {} before MPI_Init",
                  failure.signal != 0 ? "was killed by " + signal_name(failure.signal)
                                      : fmt::format("exited with status {}", failure.code))));
}

void LocalProcesses::remove_exited() {
  keep_interrupted_starts();
  for (Process& process : processes_ | std::views::values) {
    if (input_feed_ && process.id() == input_reader_ && process.is_gone()) {
      input_feed_->check_bait();
      // It must not take input from a replacement's feed, on another node of this machine.
      if (process.stage() != ExitRecord::Stage::finalized) input_feed_.reset();
    }
    if (process.is_gone()) leftovers_.note_init(process.group(), process.attached_at());
    if (process.is_gone() && process.is_dead_wrapper()) {
      const bool has_init = process.stage() != ExitRecord::Stage::started;
      leftovers_.note_death(process.channel_locator,
                            has_init ? process.attached_at() : Clock::now(),
                            {process.group(), process.pid()});
    }
    if (process.is_gone() && process.stage() != ExitRecord::Stage::attached && !terminated_) {
      leftovers_.add_group(process.take_group());
    }
  }
  std::erase_if(processes_, [](const auto& entry) { return entry.second.is_gone(); });
  blame_failed_orphan();
  // What a wrapper has left running before MPI_Init is a leftover, until it makes that call.
  if (!std::ranges::all_of(processes_ | std::views::values, &Process::is_orphaned)) {
    leftovers_.stop_sweeping();
  } else {
    leftovers_.begin_sweeping(input_feed_ ? input_feed_->reading_end() : -1);
  }
}

Process* LocalProcesses::find(ProcessId process) {
  const auto found = processes_.find(board::Board::slot_of(process));
  if (found == processes_.end()) return nullptr;
  return found->second.id() == process && !found->second.has_ended() ? &found->second : nullptr;
}

void LocalProcesses::await_woken_ranks() {
  board::wakeups::await_woken(*board_, context_.settings.usable_cores, [this](std::uint32_t slot) {
    const auto found = processes_.find(slot);
    return found == processes_.end() || found->second.has_ended() ? 0 : found->second.pid();
  });
}

void LocalProcesses::on_lease(Instant until) {
  board_->set_lease(until);
  for (auto& [slot, process] : processes_) process.on_lease();
}

void LocalProcesses::drain() {
  for (auto& [slot, process] : processes_) process.drain();
}

void LocalProcesses::release() {
  released_ = true;
  if (std::ranges::any_of(processes_ | std::views::values, [](const Process& process) {
        return !process.has_ended() && process.stage() == ExitRecord::Stage::finalizing;
      })) {
    leftovers_.on_finalizing();
  }
  for (auto& [slot, process] : processes_) process.release();
}

std::vector<ProcessId> LocalProcesses::release_disconnected() {
  std::vector<ProcessId> released;
  for (Process& process : processes_ | std::views::values) {
    if (!process.may_depart()) continue;
    process.depart();
    released.push_back(process.id());
  }
  return released;
}

bool LocalProcesses::is_any_departing() {
  return std::ranges::any_of(processes_ | std::views::values, &Process::has_departed) ||
         leftovers_.has_groups();
}

void LocalProcesses::terminate() {
  if (std::exchange(terminated_, true)) return;
  for (Start& start : std::exchange(unstarted_, {})) {
    if (start.on_done) start.on_done(std::nullopt, "the job is ending");
  }
  for (auto& [slot, process] : processes_) process.terminate();
  leftovers_.abandon();
}

bool LocalProcesses::all_finalizing_or_ended() const {
  return std::ranges::all_of(processes_, [](const auto& entry) {
    return entry.second.has_ended() || entry.second.stage() >= ExitRecord::Stage::finalizing;
  });
}

bool LocalProcesses::is_gone() const {
  return processes_.empty() && !has_children_besides_keepers();
}

bool LocalProcesses::is_stuck() const {
  return leftovers_.is_stuck() ||
         std::ranges::any_of(processes_ | std::views::values, &Process::is_stuck);
}

bool LocalProcesses::is_any_working() const {
  return std::ranges::any_of(processes_, [&](const auto& entry) {
    const Process& process = entry.second;
    // A restored process called MPI_Init in an earlier life.
    return !process.has_ended() && process.stage() == ExitRecord::Stage::attached &&
           (process.slot().is_initialized || context_.settings.protect);
  });
}

}  // namespace tocsin::agent
