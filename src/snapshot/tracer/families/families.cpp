#include "snapshot/tracer/families/families.hpp"

#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <fstream>
#include <vector>

#include "base/logical_node.hpp"
#include "board/brake.hpp"
#include "snapshot/family/remote.hpp"
#include "snapshot/family/restoring/restorer.hpp"
#include "snapshot/family/shifted_vdso.hpp"
#include "snapshot/family/survey.hpp"
#include "snapshot/image/fatal_signals.hpp"
#include "snapshot/image/id_query.hpp"
#include "snapshot/image/proc.hpp"
#include "snapshot/tracer/families/abandoned_mutexes.hpp"
#include "snapshot/tracer/families/signal_descriptors.hpp"
#include "snapshot/tracer/process_variables.hpp"

namespace tocsin::snapshot::family {
namespace {

pid_t status_field(pid_t thread, std::string_view key) {
  const image::ShortText path("/proc/{}/status", thread);
  return static_cast<pid_t>(image::read_field(path.c_str(), key).value_or(0));
}

bool is_restorer(pid_t process) {
  std::ifstream words(image::ShortText("/proc/{}/cmdline", process).c_str());
  std::string word;
  std::getline(words, word, '\0');
  return (std::getline(words, word, '\0') && word == restorer_command) ||
         number_in_variable(process, assignment_variable);
}

// Tocsin's own seccomp filters carry the mark of base/unwatched.hpp, and do not stop.
bool concerns_family(const user_regs_struct& call) {
  return call.orig_rax == SYS_uname || call.orig_rax == SYS_socketpair || unsaved_state_from(call);
}

}  // namespace

bool Families::is_thread_of(pid_t process, pid_t thread) {
  return ::syscall(SYS_tgkill, process, thread, 0) == 0 || errno == EPERM;
}

void Families::on_attached(pid_t first) {
  processes_[first] = {std::make_shared<Family>(first, grace_)};
  on_id_reused(first);
}

// The child may be a thread, or may have ended already.
bool Families::on_forked(pid_t thread, pid_t child) {
  if (!processes_.contains(child) && is_thread_of(child, child) &&
      status_field(child, "TracerPid:") != 0) {
    add(child, process_of(thread));
  }
  if (const auto found = processes_.find(child); found != processes_.end())
    found->second.parent_thread = thread;
  return !restored_.empty() && translate_fork(thread, child);
}

// The parent is still in its fork unless that has been reported.
void Families::on_started(pid_t process) {
  if (!processes_.contains(process)) add(process, parent_of(process));
  if (known_pid(process) >= image::id_limit) set_exit_stops(process, true);
}

void Families::add(pid_t process, pid_t parent) {
  const auto found = processes_.find(parent);
  if (found == processes_.end()) return;
  processes_[process] = {.family = found->second.family,
                         .has_been_unshielded = found->second.has_been_unshielded,
                         .watched_descriptors = found->second.watched_descriptors,
                         .shifting_code = found->second.shifting_code};
  found->second.family->add(process, parent);
  choose_known_pid(process, *found->second.family);
  if (auto& ids = found->second.family->known_ids()) ids->on_forked(parent, process);
}

void Families::on_executed(pid_t process) {
  Family* family = find(process);
  if (family == nullptr) return;
  family->on_executed(process);
  edited_calls_.erase(process);
  if (std::optional<KnownIds>& ids = family->known_ids()) {
    ids->on_executed(process);
    set_exit_stops(process, false);  // Its new C library has the real ids.
    const image::ClockValues shifts = ids->leads_of(process).shifts;
    processes_.at(process).shifting_code =
        shifts != image::ClockValues{} ? shift_vdso(process, shifts) : image::Range{};
  }
  if (restored_.empty() || process != family->first() || family->known_ids()) return;
  // A process that is spawned beside restored ranks shares their host, and so its old name.
  const std::optional<std::uint32_t> node = number_in_variable(process, logical_node_variable);
  for (const auto& neighbor : restored_) {
    if (index_of(neighbor->known_ids()->node()) == node)
      family->settle_beside(*neighbor, is_restorer(process));
  }
  if (family->is_spawned()) choose_known_pid(process, *family);
}

void Families::on_exiting(pid_t thread) const {
  put_real_id_in_abandoned_mutexes(thread, known_pid(thread));
}

void Families::on_stopped(pid_t process, bool stopped) {
  if (Family* family = find(process)) family->on_stopped(process, stopped);
}

bool Families::is_from_outside(pid_t thread, int signal) {
  siginfo_t info{};
  if (signal == 0 || ::ptrace(PTRACE_GETSIGINFO, thread, nullptr, &info) < 0 ||
      info.si_code != SI_USER)
    return false;
  const auto found = processes_.find(process_of(thread));
  if (found == processes_.end()) return !processes_.contains(info.si_pid);
  const bool was_sent = (found->second.sent_by_job & image::set_of(signal)) != 0;
  found->second.sent_by_job &= ~image::set_of(signal);
  return !was_sent && !is_of_job(*found->second.family, info.si_pid) &&
         !found->second.has_asked_for(signal);
}

bool Families::asks_to_end(pid_t thread, const siginfo_t& info) const {
  const image::SignalSet signal = image::set_of(std::clamp(info.si_signo, 1, image::signal_count));
  if (info.si_code != SI_USER || (signal & image::termination_signals) == 0) return false;
  const auto found = processes_.find(process_of(thread));
  return found != processes_.end() && (found->second.sent_by_job & signal) == 0 &&
         !found->second.has_asked_for(info.si_signo) &&
         !found->second.family->is_being_saved(found->first) &&
         !is_of_job(*found->second.family, info.si_pid);
}

void Families::vouch_for(pid_t thread, std::uint64_t address, siginfo_t info) const {
  const auto found = processes_.find(process_of(thread));
  if (found == processes_.end() || !found->second.family->is_being_saved(found->first) ||
      info.si_code != SI_USER) {
    return;
  }
  const Process& process = found->second;
  // A signal that has waited through a rollback names another rank by the old pid.
  const pid_t real =
      find(info.si_pid) != nullptr ? info.si_pid : real_id(*process.family, info.si_pid);
  if (const Family* sender = find(real)) {
    if (sender == process.family.get()) return;  // It knows its relatives.
    info.si_errno = -1;
    return void(write_remote(thread, address, &info, sizeof info));
  }
  const image::SignalSet signal = image::set_of(info.si_signo) & image::termination_signals;
  if ((process.sent_by_job & signal) == 0) return;
  info.si_pid = found->first;
  write_remote(thread, address, &info, sizeof info);
}

// A save puts back what it takes.
void Families::on_signal_taken(pid_t thread, const siginfo_t& info) {
  if (info.si_code != SI_USER) return;
  const auto found = processes_.find(process_of(thread));
  if (found == processes_.end() || found->second.family->is_being_saved(found->first)) return;
  found->second.sent_by_job &= ~image::set_of(std::clamp(info.si_signo, 1, image::signal_count));
}

bool Families::begins_to_watch(pid_t thread, int descriptor) {
  const auto found = processes_.find(process_of(thread));
  return found != processes_.end() && found->second.watched_descriptors.insert(descriptor).second;
}

// A signal that has waited through a rollback may name its sender by the old pid.
bool Families::is_of_job(Family& receiver, pid_t sender) const {
  return processes_.contains(sender) || processes_.contains(real_id(receiver, sender));
}

void Families::on_signal_from_outside(pid_t thread, int signal) {
  const auto found = processes_.find(process_of(thread));
  if (found == processes_.end()) return;
  found->second.foreign_signals |= image::set_of(signal);
  const auto ignored =
      image::read_field(image::ShortText("/proc/{}/status", thread).c_str(), "SigIgn:", 16);
  if ((image::termination_signals & ~ignored.value_or(0) & image::set_of(signal)) != 0)
    found->second.family->on_asked_to_end(found->first, signal);
}

void Families::shield_signal_descriptor(pid_t thread, int descriptor) {
  const auto found = processes_.find(process_of(thread));
  if (found == processes_.end()) return;
  if (!can_hide_sigterm()) {
    found->second.has_been_unshielded |= shows_sigterm(found->first, descriptor);
  } else if (!found->second.expects_sigterm) {
    hide_sigterm(found->first, descriptor);
  }
}

bool Families::has_been_unshielded(pid_t thread) const {
  const auto found = processes_.find(process_of(thread));
  return found != processes_.end() && found->second.has_been_unshielded;
}

// The mask is shared, so this waits for the last relative that is to hear from the job.
void Families::shield_again(const Family& family) {
  std::vector<pid_t> relatives;
  for (auto& [pid, process] : processes_) {
    if (process.family.get() != &family) continue;
    if (process.expects_sigterm) {
      process.has_revealed_sigterm = true;
      return;
    }
    relatives.push_back(pid);
  }
  std::ranges::for_each(relatives, hide_sigterm_again);
}

void Families::on_signal_sent(pid_t thread, const SentSignal& sent) {
  const auto [target, signal, is_like_kill] = sent;
  if (signal <= 0 || signal > image::signal_count) return;
  const pid_t group = target == 0 ? ::getpgid(thread) : -target;
  for (auto& [pid, process] : processes_) {
    if (target > 0 ? pid != target : ::getpgid(pid) != group) continue;
    if (signal == SIGTERM) process.expect_sigterm(pid);
    if (!is_like_kill && signal != SIGKILL) continue;
    process.sent_by_job |= image::set_of(signal);
    // A process that has been asked to end often sends the same signal to itself.
    if (!process.family->was_asked_to_end(pid)) process.foreign_signals &= ~image::set_of(signal);
  }
}

void Families::on_death_signal_set(pid_t thread, int signal) {
  const auto found = processes_.find(process_of(thread));
  if (found == processes_.end()) return;
  Process& process = found->second;
  process.death_signal = signal;
  if (signal == SIGTERM) process.expect_sigterm(found->first);
  if (has_exited(process.parent_thread)) process.parent_thread = parent_of(found->first);
}

void Families::Process::expect_sigterm(pid_t pid) {
  expects_sigterm = true;
  has_revealed_sigterm |= reveal_sigterm(pid);
}

bool Families::Process::has_asked_for(int signal) const {
  return signal == death_signal && has_exited(parent_thread);
}

// If the parent has died of a fault, that has doomed the family by itself.
void Families::on_killed(pid_t process) {
  const auto found = processes_.find(process);
  if (found != processes_.end() &&
      (found->second.has_asked_for(SIGKILL) || is_out_of_time(process)))
    found->second.foreign_signals &= ~image::set_of(SIGKILL);
}

std::optional<Families::Ending> Families::on_ended(pid_t thread, int wait_status) {
  named_pids_.on_gone(thread);
  thread_groups_.erase(thread);
  edited_calls_.erase(thread);
  const auto entry = processes_.extract(thread);
  if (!entry) return std::nullopt;
  const std::shared_ptr<Family>& family = entry.mapped().family;
  const bool is_fault = WIFSIGNALED(wait_status) && (entry.mapped().foreign_signals &
                                                     image::set_of(WTERMSIG(wait_status))) != 0;
  if (entry.mapped().has_revealed_sigterm) shield_again(*family);
  family->on_ended(thread, wait_status, is_fault);
  if (family->is_empty()) restored_.erase(family);
  if (thread == family->first()) return std::nullopt;
  return Ending{family->first(), is_fault};
}

bool Families::on_call(pid_t thread, user_regs_struct& registers) {
  if (!restored_.empty()) translate_call(thread, registers);
  if (registers.orig_rax == SYS_write &&
      static_cast<int>(registers.rdi) == image::HolderQuery::address)
    answer_holder_query(thread, registers.rsi);
  if (registers.orig_rax == SYS_write &&
      static_cast<int>(registers.rdi) == image::PeerQuery::address) {
    if (Family* family = find(process_of(thread)))
      family->socket_pairs().answer(thread, registers.rsi);
  }
  if (MappingLocks::concerns(registers)) {
    const pid_t process = process_of(thread);
    if (Family* family = find(process)) family->mapping_locks().on_call(process, thread, registers);
  }
  if (const auto sent = signal_sent_by(thread, registers)) on_signal_sent(thread, *sent);
  if (registers.orig_rax == SYS_prctl && static_cast<int>(registers.rdi) == PR_SET_PDEATHSIG)
    on_death_signal_set(thread, static_cast<int>(registers.rsi));
  if (registers.orig_rax != SYS_write || static_cast<int>(registers.rdi) != exchange_descriptor ||
      registers.rdx != sizeof(Exchange)) {
    return false;
  }
  const pid_t process = process_of(thread);
  Family* family = find(process);
  if (family == nullptr) return false;
  const auto kind = read_remote<Exchange::Kind>(thread, registers.rsi + offsetof(Exchange, kind));
  if (kind == Exchange::Kind::park_relatives) open_files_.reset();
  family->on_exchange(process, thread, registers.rsi);
  if (family->known_ids()) restored_.insert(processes_.at(process).family);
  return true;
}

void Families::answer_holder_query(pid_t thread, std::uint64_t address) {
  auto query = read_remote<image::HolderQuery>(thread, address);
  if (!query) return;
  if (!open_files_) open_files_.emplace();
  const pid_t asker = process_of(thread);
  const Family* family = find(asker);
  if (family == nullptr) return;
  const auto is_relative = [&](pid_t holder) { return find(holder) == family; };
  // A relative's obstacle only puts checkpoints off, so a rank is left to report what it has too.
  query->needs_search =
      !std::ranges::all_of(open_files_->holders_of(*query), is_relative) &&
      (asker == family->rank() || !open_files_->is_open_for_writing(*query, family->rank()));
  write_remote(thread, address, &*query, sizeof *query);
}

bool Families::needs_result(pid_t thread, const user_regs_struct& call) const {
  return concerns_family(call) || edited_calls_.contains(thread);
}

void Families::on_returned(pid_t thread, user_regs_struct& call) {
  translate_result(thread, call);
  if (!concerns_family(call) || static_cast<long>(call.rax) < 0) return;
  const pid_t process = process_of(thread);
  Family* family = find(process);
  if (family == nullptr) return;
  if (call.orig_rax == SYS_uname) family->show_old_host_name(thread, call.rdi);
  if (call.orig_rax == SYS_socketpair) family->socket_pairs().on_made(thread, call);
  if (const auto state = unsaved_state_from(call)) family->on_unsaved_state(process, *state);
}

std::optional<int> Families::on_signal(pid_t thread, int signal) {
  Family* family = find(thread);
  const bool is_brake = signal == SIGSTOP && board::brake::has_sent_signal_of(thread);
  const std::optional<int> passed_on =
      family != nullptr ? family->on_signal(thread, signal) : signal;
  return is_brake ? 0 : passed_on;
}

pid_t Families::first_of(pid_t thread) const {
  const Family* family = find(process_of(thread));
  return family != nullptr ? family->first() : 0;
}

std::optional<NodeId> Families::node_of(pid_t thread) const {
  const Family* family = find(process_of(thread));
  return family != nullptr ? family->node() : std::nullopt;
}

// A thread that calls execve gives up its id without a report, so an entry has to be checked.
pid_t Families::process_of(pid_t thread) const {
  if (processes_.contains(thread)) return thread;
  pid_t& process = thread_groups_[thread];
  if (process == 0 || !is_thread_of(process, thread)) process = status_field(thread, "Tgid:");
  return process;
}

Family* Families::find(pid_t process) const {
  const auto found = processes_.find(process);
  return found != processes_.end() ? found->second.family.get() : nullptr;
}

}  // namespace tocsin::snapshot::family
