#include "snapshot/tracer/families/family.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/ptrace.h>
#include <sys/stat.h>

#include <filesystem>
#include <ranges>

#include "base/error.hpp"
#include "base/oom_score.hpp"
#include "base/signal_name.hpp"
#include "base/wire.hpp"
#include "snapshot/family/remote.hpp"
#include "snapshot/family/survey.hpp"
#include "snapshot/image/signals.hpp"
#include "snapshot/tracer/families/abandoned_mutexes.hpp"

namespace tocsin::snapshot::family {
namespace {

using Kind = Exchange::Kind;

constexpr std::string_view container_text =
    "runs in a container that a rollback could not make again; start mpiexec inside the container";
constexpr std::string_view user_text =
    "runs as another user or group than mpiexec, which a rollback could not keep; start mpiexec as "
    "that user";

// Unlike a process's signals to its own threads, it names a sender.
void send_park_signal(pid_t process, void* stack = nullptr) {
  siginfo_t info{};
  info.si_signo = image::park_signal;
  info.si_code = SI_QUEUE;
  info.si_pid = ::getpid();
  info.si_uid = image::park_signal_sender;
  info.si_value.sival_ptr = stack;
  image::system_call(SYS_rt_tgsigqueueinfo, process, process, image::park_signal, &info);
}

bool is_our_park_signal(pid_t process) {
  siginfo_t info{};
  return ::ptrace(PTRACE_GETSIGINFO, process, nullptr, &info) == 0 &&
         image::is_park_request(info) && info.si_pid == ::getpid();
}

Succession read_succession(pid_t thread, image::Range payload) {
  constexpr std::uint64_t size_max = 32 << 20;
  Bytes bytes(std::min(payload.size(), size_max));
  if (!read_remote(thread, payload.start, bytes.data(), bytes.size())) return {};
  return wire::decode<Succession>(bytes).value_or(Succession{});
}

HostName real_host_name() {
  HostName name{};
  ::gethostname(name.data(), name.size());
  return name;
}

}  // namespace

Family::Saving::~Saving() { ::fchmod(shard.get(), shard_mode); }

void Family::add(pid_t process, pid_t parent) {
  processes_.try_emplace(process);
  if (unsaved_states_.contains(parent)) unsaved_states_[process] = unsaved_states_[parent];
}

void Family::on_unsaved_state(pid_t process, const UnsavedState& state) {
  if (UnsavedState& noted = unsaved_states_[process]; !noted.outlasts_exec) noted = state;
}

void Family::on_executed(pid_t process) {
  if (!endowment_) endowment_ = survey_endowment(process);
  if (process == first_) offer_to_oom_killer(process);
  // A signal that was pending is so still. One that was being handled has gone with its thread.
  processes_.at(process) = {};
  if (const auto state = unsaved_states_.find(process);
      state != unsaved_states_.end() && !state->second.outlasts_exec)
    unsaved_states_.erase(state);
}

void Family::on_ended(pid_t process, int wait_status, bool is_fault) {
  wait_statuses_[process] = wait_status;
  is_doomed_ |= is_fault;
  const bool was_parked =
      processes_.at(process).caller || processes_.at(process).stage == Process::Stage::saving;
  processes_.erase(process);
  unsaved_states_.erase(process);
  if (process == rank_) {
    kill_saved_relatives();
    return release();
  }
  if (!was_parked) return;
  hindrance_ = {Kind::postponed, "has lost a process during a checkpoint"};
  if (saving_) end_saving(hindrance_);
}

void Family::on_asked_to_end(pid_t process, int signal) {
  std::optional<RequestToEnd>& request = processes_.at(process).request_to_end;
  if (!request) request = {signal, Clock::now()};
}

// A process that has given itself another name, in a namespace of its own, keeps that.
void Family::show_old_host_name(pid_t thread, std::uint64_t address) const {
  address += offsetof(utsname, nodename);
  if (old_host_name_ && read_remote<HostName>(thread, address) == real_host_name()) {
    write_remote(thread, address, old_host_name_->data(), old_host_name_->size());
  }
}

std::string Family::old_host_name_for(pid_t thread) const {
  std::error_code ignored;
  const bool is_shown =
      old_host_name_ && old_host_name_ != real_host_name() &&
      std::filesystem::read_symlink(fmt::format("/proc/{}/ns/uts", thread), ignored) ==
          std::filesystem::read_symlink("/proc/self/ns/uts", ignored);
  return is_shown ? old_host_name_->data() : "";
}

void Family::on_exchange(pid_t process, pid_t thread, std::uint64_t address) {
  const Caller caller{thread, address};
  const std::optional<Exchange> exchange = read_remote<Exchange>(thread, address);
  switch (exchange ? exchange->kind : Kind::go_on) {
    case Kind::park_relatives:
      rank_ = process;
      return answer(caller, park());
    case Kind::save_relatives:
      return begin_saving(caller, exchange->file);
    case Kind::release_relatives:
      release();
      return answer(caller, std::nullopt);
    case Kind::restored:
      node_ = exchange->node;
      known_ids_.emplace(exchange->node, std::exchange(succession_, {}));
      old_host_name_ = exchange->briefing.host_name;
      return answer(caller, std::nullopt);
    case Kind::succession:
      succession_ = read_succession(thread, exchange->payload);
      return answer(caller, std::nullopt);
    case Kind::arriving:
      set_exit_stops(thread, true);
      return answer(caller, std::nullopt);
    case Kind::inherited:
      for (const Endowment::Given& given : exchange->briefing.endowment.descriptors.all()) {
        if (endowment_) endowment_->descriptors.add(given);
      }
      return answer(caller, std::nullopt);
    case Kind::parked:
    case Kind::saved:
    case Kind::postponed:
    case Kind::refused:
      return on_report(process, caller, *exchange);
    default:
      ::ptrace(PTRACE_CONT, thread, nullptr, nullptr);
  }
}

std::optional<Family::Hindrance> Family::park() {
  if (is_doomed_) return Hindrance{Kind::postponed, "has lost a process"};
  if (hindrance_) return hindrance_;
  if (auto hindrance = await_requested_ends()) return hindrance;
  if (unsaved_states_.contains(rank_)) return Hindrance{Kind::refused, unsaved_states_[rank_].text};
  if (const auto first = unsaved_states_.begin(); first != unsaved_states_.end())
    return hindrance_in(first->first, Kind::refused, first->second.text);
  if (endowment_ && endowment_->descriptors.count == image::inherited_count_limit) {
    return Hindrance{
        Kind::refused,
        fmt::format("has inherited {} descriptors or more; close some before mpiexec starts",
                    image::inherited_count_limit)};
  }
  if (!has_checked_rank_) {
    if (is_in_container(rank_)) return Hindrance{Kind::refused, std::string(container_text)};
    if (has_changed_user(rank_)) return Hindrance{Kind::refused, std::string(user_text)};
    has_checked_rank_ = true;
  }
  std::optional<Hindrance> found;
  for (auto& [pid, process] : processes_) {
    if (pid == rank_ || process.stage == Process::Stage::parked) continue;
    if (process.is_stopped) return hindrance_in(pid, Kind::postponed, "is stopped");
    if (process.stage == Process::Stage::running) {
      if (is_in_container(pid)) return hindrance_in(pid, Kind::refused, container_text);
      if (has_changed_user(pid)) return hindrance_in(pid, Kind::postponed, user_text);
      process.stage = Process::Stage::signalled;
      send_park_signal(pid);
    }
    if (process.was_busy && !process.injection) {
      found = hindrance_in(pid, Kind::busy, "computes, and can be saved only while it waits");
    } else if (!found) {
      found = Hindrance{Kind::under_way,
                        fmt::format("has a process (pid {}) that does not answer a signal", pid)};
    }
  }
  return found;
}

std::optional<Family::Hindrance> Family::await_requested_ends() const {
  for (const auto& [pid, process] : processes_) {
    if (!process.request_to_end) continue;
    if (Clock::now() - process.request_to_end->time > grace_) ::kill(pid, SIGKILL);
    const std::string text = fmt::format(
        "has got {} from outside the job, and is killed unless it ends within --stall-timeout",
        signal_name(process.request_to_end->signal));
    return pid == rank_ ? Hindrance{Kind::postponed, text}
                        : hindrance_in(pid, Kind::postponed, text);
  }
  return std::nullopt;
}

std::optional<int> Family::on_signal(pid_t pid, int signal) {
  Process& process = processes_.at(pid);
  Injection::Step step{};
  if (process.injection && signal == SIGSEGV) {
    step = process.injection->advance();
  } else if (signal != image::park_signal || !is_our_park_signal(pid) ||
             std::exchange(process.is_armed, false)) {
    if (auto interruption = Injection::interruption_by(pid, signal))
      process.interruption = interruption;
    return signal;
  } else if (process.injection) {
    return 0;
  } else if (rank_ == 0 || !Injection::is_safe(pid, process.interruption)) {
    process.stage = Process::Stage::running;
    process.was_busy = rank_ != 0;
    return 0;
  } else {
    process.was_busy = false;
    step = process.injection.emplace(pid).begin();
  }
  if (step == Injection::Step::calling) return std::nullopt;
  const bool blocks_signal = process.injection->blocks_park_signal();
  void* const stack = process.injection->park_stack();
  process.injection.reset();
  if (step == Injection::Step::armed) {
    if (!blocks_signal) return image::park_signal;
    // Only its call, such as sigsuspend, had let the signal in. That call is now made again.
    process.is_armed = true;
    send_park_signal(pid, stack);
    return 0;
  }

  process.stage = Process::Stage::running;
  if (rank_ != 0) {
    hindrance_ = hindrance_in(pid, Kind::refused,
                              "cannot load libtocsin-family.so, and so cannot be saved; use a "
                              "program that is linked dynamically with this host's C library");
  }
  return 0;
}

void Family::on_report(pid_t pid, Caller caller, const Exchange& report) {
  Process& process = processes_.at(pid);
  if (rank_ == 0) {
    process.stage = Process::Stage::running;
    return answer(caller, std::nullopt);
  }
  const bool was_saving = process.stage == Process::Stage::saving;
  process.stage = was_saving ? Process::Stage::saved : Process::Stage::parked;
  process.caller = caller;
  if (report.kind == Kind::postponed || report.kind == Kind::refused) {
    hindrance_ = hindrance_in(pid, report.kind, report.text());
  }
  if (!was_saving || !saving_) return;
  if (hindrance_) return end_saving(hindrance_);
  saving_->briefing = report.briefing;
  save_next();
}

void Family::begin_saving(Caller rank, int file) {
  for (Process& process : processes_ | std::views::values) {  // The rank may be saving again.
    if (process.stage == Process::Stage::saved) process.stage = Process::Stage::parked;
  }
  // A relative that has been killed since it was parked may have left an orphan that is not.
  if (const std::optional<Hindrance> hindrance = park()) return answer(rank, hindrance);
  Saving& saving = saving_.emplace();
  saving.rank = rank;
  try {
    const std::string path = fmt::format("/proc/{}/fd/{}", rank_, file);
    struct stat status {};
    checked(::stat(path.c_str(), &status), "examine " + path);
    saving.shard_mode = status.st_mode & ALLPERMS;
    ::chmod(path.c_str(), saving.shard_mode | S_IWUSR);
    saving.shard.reset(checked(::open(path.c_str(), O_WRONLY | O_CLOEXEC), "open " + path));
    const auto pids = processes_ | std::views::keys;
    saving.manifest = survey_members({pids.begin(), pids.end()}, first_, rank_);
    put_wait_statuses(saving.manifest);
    if (known_ids_) known_ids_->hand_down(saving.manifest);
    saving.briefing = {.endowment = endowment_.value_or(Endowment{}),
                       .host_name = old_host_name_.value_or(real_host_name()),
                       .end = Manifest::first_offset};
    path.copy(saving.briefing.file.data(), saving.briefing.file.size() - 1);
    for (const Member& member : saving.manifest.members) saving.briefing.pids.add(member.pid);
    saving.manifest.locked_mappings =
        mapping_locks_.survey(saving.manifest.members, saving.briefing);
    publish(survey_holdings(saving.manifest, saving.briefing.endowment, socket_pairs_));
  } catch (const Error& error) {
    return end_saving(Hindrance{Kind::postponed, error.what()});
  }
  save_next();
}

// It forgets those of the processes that have been reaped.
void Family::put_wait_statuses(Manifest& manifest) {
  const std::map<pid_t, int> noted = std::exchange(wait_statuses_, {});
  for (Member& member : manifest.members) {
    if (member.parent && member.wait_status && noted.contains(member.pid))
      member.wait_status = wait_statuses_[member.pid] = noted.at(member.pid);
  }
}

void Family::publish(std::span<const Holding> holdings) {
  if (holdings.empty()) return;
  constexpr std::string_view action = "list the files that its processes share";
  holdings_file_.reset(checked(::memfd_create("holdings", MFD_CLOEXEC), action));
  if (std::cmp_not_equal(::write(holdings_file_.get(), holdings.data(), holdings.size_bytes()),
                         holdings.size_bytes()))
    throw_system_error(action);
  Briefing& briefing = saving_->briefing;
  fmt::format_to(briefing.holdings_file.data(), "/proc/{}/fd/{}", ::getpid(), holdings_file_.get());
  briefing.holding_count = holdings.size();
}

// As the relatives have left them.
std::vector<Holding> Family::read_holdings() const {
  std::vector<Holding> holdings(saving_->briefing.holding_count);
  if (!holdings.empty()) {
    checked(::pread(holdings_file_.get(), holdings.data(), std::span(holdings).size_bytes(), 0),
            "list the files that its processes share");
  }
  return holdings;
}

void Family::save_next() {
  auto& [rank, shard, shard_mode, manifest, briefing] = *saving_;
  briefing.end = image::round_up_to_page(briefing.end);
  for (Member& member : manifest.members) {
    if (member.pid == rank_ || member.wait_status || member.offset != 0) continue;
    member.offset = briefing.end;
    Process& process = processes_.at(member.pid);
    process.stage = Process::Stage::saving;
    return answer(*std::exchange(process.caller, {}), {.kind = Kind::save, .briefing = briefing});
  }
  try {
    add_holdings(manifest, read_holdings());
    briefing.end = manifest.write(shard.get(), briefing.end);
  } catch (const Error& error) {
    return end_saving(Hindrance{Kind::postponed, error.what()});
  }
  answer(rank, {.kind = Kind::go_on, .briefing = briefing});
  saving_.reset();
}

void Family::end_saving(const std::optional<Hindrance>& hindrance) {
  answer(saving_->rank, hindrance);
  saving_.reset();
}

// The store may hold the rank's memory as its only copy of a checkpoint (image/lender.hpp). A
// relative that ran again could write to what it shares of that.
void Family::kill_saved_relatives() {
  for (auto& [pid, process] : processes_) {
    if (process.stage != Process::Stage::saved) continue;
    process.caller.reset();
    ::kill(pid, SIGKILL);
  }
}

void Family::release() {
  rank_ = 0;
  has_checked_rank_ = false;
  hindrance_.reset();
  holdings_file_.reset();
  saving_.reset();
  for (Process& process : processes_ | std::views::values) {
    process.was_busy = false;
    if (!process.caller) continue;
    process.stage = Process::Stage::running;
    answer(*std::exchange(process.caller, {}), std::nullopt);
  }
}

// A wrapper stays for as long as the program does. Any other process may yet end.
Family::Hindrance Family::hindrance_in(pid_t process, Kind kind, std::string_view text) const {
  pid_t ancestor = rank_;
  while (ancestor != process && processes_.contains(ancestor)) ancestor = parent_of(ancestor);
  const bool is_wrapper = ancestor == process;
  return {
      kind == Kind::refused && !is_wrapper ? Kind::postponed : kind,
      fmt::format("has a {} (pid {}, {}) that {}", is_wrapper ? "wrapper" : "background process",
                  process, name_of(process), text)};
}

void Family::answer(Caller caller, const Exchange& exchange) {
  write_remote(caller.thread, caller.address, &exchange, sizeof exchange);
  ::ptrace(PTRACE_CONT, caller.thread, nullptr, nullptr);
}

void Family::answer(Caller caller, const std::optional<Hindrance>& hindrance) {
  Exchange exchange{.kind = hindrance ? hindrance->kind : Kind::go_on};
  if (hindrance) exchange.set_text(hindrance->text);
  answer(caller, exchange);
}

}  // namespace tocsin::snapshot::family
