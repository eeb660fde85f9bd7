#include "snapshot/tracer/tracer.hpp"

#include <fcntl.h>
#include <sys/ptrace.h>
#include <sys/user.h>
#include <sys/wait.h>

#include <algorithm>

#include "base/interrupted_call.hpp"
#include "base/unwatched.hpp"
#include "snapshot/family/remote.hpp"
#include "snapshot/family/stopped_call.hpp"
#include "snapshot/files/journal/left_folders.hpp"
#include "snapshot/files/known_folders.hpp"
#include "snapshot/files/listed_folders.hpp"
#include "snapshot/image/hidden_links.hpp"
#include "snapshot/image/tracer_hooks.hpp"
#include "snapshot/image/true_name.hpp"
#include "snapshot/tracer/calls.hpp"
#include "snapshot/tracer/enlistment.hpp"
#include "snapshot/tracer/families/abandoned_mutexes.hpp"
#include "snapshot/tracer/families/signal_descriptors.hpp"
#include "snapshot/tracer/filter.hpp"
#include "snapshot/tracer/linked_tmpfiles.hpp"
#include "snapshot/tracer/listings.hpp"
#include "snapshot/tracer/lookups.hpp"
#include "snapshot/tracer/name_queries.hpp"
#include "snapshot/tracer/stops.hpp"

namespace tocsin::snapshot::files {
namespace {

constexpr int call_returned = SIGTRAP | 0x80;
constexpr int stops_per_poll = 64;

std::optional<unsigned long> event_data_of(pid_t thread) {
  unsigned long data = 0;
  if (::ptrace(PTRACE_GETEVENTMSG, thread, nullptr, &data) != 0) return std::nullopt;
  return data;
}

bool is_unreadable(pid_t thread) { return !family::read_remote<char>(thread, 0) && errno == EPERM; }

// A thread may be killed while it is stopped. Once it has dropped its memory, some kernels give its
// entries in /proc to root, so any look at them fails, though the thread can change nothing more.
bool comes_of_its_death(pid_t thread, const Error& error) {
  const std::string entries = "/proc/" + std::to_string(thread) + '/';
  return std::string_view(error.what()).find(entries) != std::string_view::npos &&
         !family::read_remote<char>(thread, 0) && errno == ESRCH;
}

// The first few signals that wait for the whole process.
std::vector<siginfo_t> waiting_for_process(pid_t thread) {
  std::vector<siginfo_t> signals(image::signal_count);
  const __ptrace_peeksiginfo_args request{.flags = PTRACE_PEEKSIGINFO_SHARED,
                                          .nr = image::signal_count};
  signals.resize(std::max(::ptrace(PTRACE_PEEKSIGINFO, thread, &request, signals.data()), 0L));
  return signals;
}

// A handler may note such a signal, and have its process die of it later.
bool may_ask_for_death(int signal) {
  constexpr std::array harmless{SIGCHLD, SIGCONT, SIGSTOP, SIGTSTP,
                                SIGTTIN, SIGTTOU, SIGURG,  SIGWINCH};
  return signal != image::park_signal && std::ranges::count(harmless, signal) == 0;
}

}  // namespace

void Tracer::attach(pid_t child) {
  if (::ptrace(PTRACE_SEIZE, child, nullptr, family::trace_options()) != 0) {
    ::kill(child, Enlistment::refused_signal);
    return;
  }
  processes_.insert(child);
  families_.on_attached(child);
  ::kill(child, Enlistment::accepted_signal);
}

bool Tracer::poll() {
  const KnownFolders folders;
  const bool has_handled_all = handle_stops();
  turns_.start();
  attempt(0, [this] { link_counts_.watch_holders(processes_); });
  return has_handled_all;
}

bool Tracer::handle_stops() {
  for (int count = 0; count < stops_per_poll; ++count) {
    if (round_.empty()) begin_round();
    if (round_.empty()) return true;
    const auto [thread, status] = round_.front();
    round_.pop_front();
    if (WIFSTOPPED(status)) {
      on_stop(thread, WSTOPSIG(status), status >> 16);
    } else {
      if (const auto ending = families_.on_ended(thread, status)) {
        if (status == 0) recorder_.contents().needed().on_finished(thread);
        if (WIFSIGNALED(status) && !ending->is_fault)
          attempt(0, [&] { writer_syncs_.on_killed_by_job(thread); });
        handlers_.on_exit({thread, ending->first, status, ending->is_fault});
      }
      on_gone(thread);
    }
  }
  return false;
}

// The kernel always reports the newest thread that has stopped, so a few that keep stopping would
// starve the others. None goes on before it is handled, so each is in a round at most once.
//
// A wait for any thread walks the list of all. Those of the last round are likely to have stopped
// again, so they are first asked for by their ids.
void Tracer::begin_round() {
  for (const pid_t thread : std::exchange(last_round_, {})) add_to_round(P_PID, thread);
  while (add_to_round(P_ALL, 0)) continue;
}

bool Tracer::add_to_round(idtype_t kind, pid_t thread) {
  siginfo_t next{};
  if (::waitid(kind, thread, &next, WEXITED | WNOHANG | WNOWAIT | __WALL) != 0 || next.si_pid == 0)
    return false;
  // Once it has been reaped, nothing is left that would tell why it was killed.
  if (next.si_code == CLD_KILLED && next.si_status == SIGKILL) families_.on_killed(next.si_pid);
  int status = 0;
  if (::waitpid(next.si_pid, &status, WNOHANG | __WALL) > 0) {
    round_.emplace_back(next.si_pid, status);
    last_round_.push_back(next.si_pid);
  }
  return true;
}

void Tracer::on_stop(pid_t thread, int signal, int event) {
  swaps_.forget(thread);
  copying_.erase(thread);
  if (signal != call_returned) opened_inodes().on_returned(thread, -1);
  using enum AddedFilters::Stop;
  const AddedFilters::Stop stop = event == PTRACE_EVENT_SECCOMP ? trap
                                  : event == PTRACE_EVENT_STOP  ? job_control
                                  : signal == call_returned     ? call
                                                                : other;
  // Nothing could end a thread that is left stopped here, so it goes on whatever is found.
  if (event == PTRACE_EVENT_EXIT) attempt(thread, [&] { writer_syncs_.on_exiting(thread); });
  if (added_filters_.on_stop(thread, stop)) return;
  if (event == PTRACE_EVENT_SECCOMP) return on_trap(thread);
  if (event == PTRACE_EVENT_STOP) return on_job_control(thread, signal != SIGTRAP);
  if (event == 0)
    return signal == call_returned ? on_call_returned(thread) : on_signal(thread, signal);

  bool stops_again = false;
  if (event == PTRACE_EVENT_EXEC) {
    // If another thread than the first called execve, it has taken over the first one's id.
    on_gone(thread);
    processes_.insert(thread);
    families_.on_executed(thread);
    if (!attempt(thread, [&] { handlers_.on_executed(thread); })) return;
  } else if (event == PTRACE_EVENT_EXIT) {
    families_.on_exiting(thread);
  } else if (const std::optional<unsigned long> child = event_data_of(thread)) {
    stops_again = families_.on_forked(thread, static_cast<pid_t>(*child));
    attempt(thread, [&] { writer_syncs_.on_forked(thread, static_cast<pid_t>(*child)); });
  }
  add_filters_for_known_ids(thread);
  stops_again ? resume_until_return(thread) : resume(thread);
}

void Tracer::add_filters_for_known_ids(pid_t thread) {
  for (const pid_t process : families_.take_unfiltered()) {
    attempt(thread, [&] {
      added_filters_.add(process, {AddedFilters::known_ids_key, family::filter_for_known_ids()});
    });
  }
}

void Tracer::on_trap(pid_t thread) {
  if (reserved_.on_call(thread) || cut_transfers_.on_call(thread) || signal_reads_.on_call(thread))
    return resume_until_return(thread);
  if (may_have_seen_sigterm(thread)) return void(::kill(thread, SIGKILL));
  const std::optional<unsigned long> data = event_data_of(thread);
  std::optional<user_regs_struct> registers = registers_of(thread);
  if (!data || !registers || turns_.holds_back(thread, *registers)) return;
  const bool checks_lookups = extra_traps().lookups || has_noted_listings();
  if (*data != foreign_call && checks_lookups && answers_lookup(thread, *registers)) return;
  if (image::on_seccomp_stop(thread, *data)) return resume(thread);
  // That filter hides the data of a restored process's own, which is older.
  const bool counts_links = data == open_status;
  if (counts_links && !family::is_raw(thread, *registers) &&
      image::on_seccomp_stop(thread, image::divert_flag))
    return resume(thread);
  bool syncs_first = true;
  attempt(thread, [&] { syncs_first = writer_syncs_.on_call(thread, *registers); });
  if (syncs_first || families_.on_call(thread, *registers)) return;
  const user_regs_struct& r = *registers;
  if (duplicates(r))
    opened_inodes().before_duplication(
        thread, r.orig_rax == SYS_dup2 || r.orig_rax == SYS_dup3 ? static_cast<int>(r.rsi) : -1);
  if (r.orig_rax == SYS_sendfile || r.orig_rax == SYS_copy_file_range) copying_.insert(thread);
  if (*data != foreign_call && !passes_swaps(thread, r, *data == plain_swap)) return;
  if (*data != foreign_call && !attempt(thread, [&] { note_use_of_inherited(thread, r); })) return;
  if (r.orig_rax == SYS_timer_create) image::on_timer_created(thread, r);
  if (families_.needs_result(thread, r) || r.orig_rax == SYS_rt_sigpending ||
      SignalReads::is_watched(r))
    return resume_until_return(thread);
  if (counts_links && link_counts_.on_call(thread, r)) return resume_until_return(thread);
  if (extra_traps().status && is_status_call(r)) return on_status_call(thread, r);
  if (timed_waits_.on_call(thread, r) || CutTransfers::is_exposed(thread, r))
    return resume_until_return(thread);
  attempt(thread, [&] {
    if (*data == foreign_call) throw Error("it is a 32-bit program");
    const Tracee tracee(thread, {r.rdi, r.rsi, r.rdx, r.r10, r.r8, r.r9}, &missing_names_);
    if (const auto lookup = decode_lookup(static_cast<int>(r.orig_rax), tracee))
      handlers_.on_lookup(*lookup, thread);
    const std::span<const WatchedCall> calls = watched_calls();
    const auto watched =
        std::ranges::find(calls, static_cast<int>(r.orig_rax), &WatchedCall::number);
    // It only looks, or the process has added a filter of its own.
    if (watched == calls.end()) return resume(thread);
    if (watched->number == SYS_getdents64) {
      recorder_.contents().let_go_of_removed();
      if (!ordered_listings_.on_call(thread, r, views_.is_unlisted) &&
          families_.view_for_listing(thread, r))
        leave_room_for_pids(thread, r);
      return resume_until_return(thread);
    }
    if (watched->number == SYS_write && answers_query(thread, static_cast<int>(r.rdi), r.rsi))
      return;
    if (watched->number == SYS_copy_file_range) cut_transfers_.on_copy(thread, tracee);
    turns_.on_call(thread, tracee, watched->decode);
  });
  if (!turns_.is_under_way(thread)) offsets_.end_write(thread);
}

// After a rollback these stop even if Tocsin's own code in the process makes them. A restored
// process corrects the results of its program's calls by itself.
void Tracer::on_status_call(pid_t thread, const user_regs_struct& r) {
  const auto note = [&] {
    const Tracee tracee(thread, {r.rdi, r.rsi, r.rdx, r.r10, r.r8, r.r9}, &missing_names_);
    const std::optional<Lookup> lookup = decode_lookup(static_cast<int>(r.orig_rax), tracee);
    if (lookup && (r.r9 == image::translated_status_mark || !family::is_raw(thread, r)))
      handlers_.on_lookup(*lookup, thread);
  };
  if (r.orig_rax != SYS_fstat && !attempt(thread, note)) return;
  const bool is_translated = r.r9 == image::translated_status_mark && family::is_raw(thread, r);
  is_translated ? resume(thread) : resume_until_return(thread);
}

// No rank has opened an inherited file, so its first read makes it an input.
void Tracer::note_use_of_inherited(pid_t thread, const user_regs_struct& call) {
  offsets_.on_call(thread, call);
  if (const std::optional<std::string> path = offsets_.file_first_read_by(thread, call))
    handlers_.of_changes.before_recording(change::Open{*path, O_RDONLY, [&] { return *path; }},
                                          thread);
}

// False if the thread is held, or if nothing else has to see its call.
bool Tracer::passes_swaps(pid_t thread, const user_regs_struct& call, bool is_plain_swap) {
  bool is_admitted = false;
  attempt(thread, [&] { is_admitted = swaps_.admits(thread, call); });
  if (is_admitted && DescriptorSwaps::uses_closed_descriptor(thread, call)) {
    swaps_.forget(thread);
    skip_call(thread, call, -EBADF, reserved_.leads(thread));
    return false;
  }
  if (!is_admitted || !is_plain_swap) return is_admitted;
  in_plain_swap_.insert(thread);
  resume_until_return(thread);
  return false;
}

void Tracer::retry_swaps() {
  for (const pid_t thread : swaps_.take_held()) on_trap(thread);
}

ExtraTraps Tracer::extra_traps() const {
  return {.status = !change_times_.is_empty() || !left_folders().is_empty(),
          .lookups = !left_folders().is_empty() || !missing_names_.is_empty() || views_.answer};
}

void Tracer::set_views(Views views) {
  views_ = std::move(views);
  additions_.clear();
  allow_local_reopenings(!views_.answer);
  if (!views_.is_unlisted) return;
  views_.is_unlisted = [this, given = views_.is_unlisted](const std::string& path, pid_t thread) {
    return additions_.has(thread, path) || given(path, thread);
  };
}

// True if the call must not run.
bool Tracer::answers_lookup(pid_t thread, const user_regs_struct& r) {
  const Tracee call(thread, {r.rdi, r.rsi, r.rdx, r.r10, r.r8, r.r9}, &missing_names_);
  std::optional<long> result;
  bool comes_again = false;
  const auto look = [&] {
    if (looks_up_hidden_path(r.orig_rax, call)) result = -ENOENT;
    if (result || !views_.answer) return;
    const std::optional<Lookup> lookup = decode_lookup(static_cast<int>(r.orig_rax), call);
    for (const Lookup& each :
         lookup ? std::vector{*lookup} : decode_passes(static_cast<int>(r.orig_rax), call)) {
      LookupAnswer answer = views_.answer(each, thread);
      if (each.kind == Lookup::Kind::lists)
        additions_.begin(thread, each.path, std::move(answer.added));
      if (answer.status && needs_true_answer(each, r)) return;
      const std::optional<AddedFilters::Need> need = filter_for_answer(thread, r, answer);
      comes_again = need && !added_filters_.has(process_of(thread), need->key);
      if (comes_again) return added_filters_.add_at_trap(process_of(thread), thread, *need);
      if (!result) result = give_answer(thread, r, answer);
    }
  };
  if (!attempt(thread, look) || comes_again) return true;
  if (result) skip_call(thread, r, *result);
  return result.has_value();
}

// A process asks its tracer by a write to a descriptor that cannot exist.
bool Tracer::answers_query(pid_t thread, int descriptor, std::uint64_t address) {
  if (descriptor == image::NameQuery::address) {
    answer_name_query(thread, address, recorder_.journals());
  } else if (descriptor == image::RenewalQuery::address) {
    family::edit_result<image::RenewalQuery>(thread, address,
                                             [this](auto& query) { answer(query); });
  } else if (descriptor == image::ChangeQuery::address) {
    family::edit_result<image::ChangeQuery>(thread, address,
                                            [this](auto& query) { answer(query); });
  } else if (descriptor == image::PlaceQuery::address) {
    family::edit_result<image::PlaceQuery>(thread, address, [this](auto& query) { answer(query); });
  } else if (descriptor == image::HiddenLinksQuery::address) {
    answer_hidden_links_query(thread, address);
  } else if (descriptor == image::OffsetQuery::address) {
    offsets_.answer_query(thread, address);
  } else if (descriptor != image::GrantQuery::address) {
    return false;
  } else if (!answer_grant_query(thread, address)) {
    return true;
  }
  resume(thread);
  return true;
}

void Tracer::answer(image::RenewalQuery& query) const {
  const auto rest = std::span(renewals_).subspan(std::min(query.first, renewals_.size()));
  query.count = std::min(rest.size(), query.renewals.size());
  std::copy_n(rest.begin(), query.count, query.renewals.begin());
  query.stops_lookups = extra_traps().lookups;
}

bool Tracer::answer_grant_query(pid_t thread, std::uint64_t address) {
  using enum image::GrantQuery::Trouble;
  auto query = family::read_remote<image::GrantQuery>(thread, address);
  if (!query) return true;
  const std::string file = Tracee(thread, {}).descriptor(query->descriptor);
  if (query->trouble == torn || (query->trouble == no_room && is_networked(file))) {
    recover_lost_writes(read_link(file).value_or(file));
    return false;
  }
  if (query->trouble != none || !may_get_grant(thread, query->descriptor)) return true;
  try {
    recorder_.contents().grant(file, process_of(thread), *query);
  } catch (const LookupError&) {
    return true;  // The write stops, and meets this again.
  } catch (const JournalUnknown&) {
    return true;
  }
  family::write_remote(thread, address, &*query, sizeof *query);
  return true;
}

void Tracer::on_created(pid_t thread, int descriptor) {
  if (may_get_grant(thread, descriptor))
    recorder_.contents().grant_new(Tracee(thread, {}).descriptor(descriptor), process_of(thread),
                                   descriptor);
}

// Each use of an inherited offset has to be seen, and so has each write of a process that may have
// noticed a SIGTERM.
bool Tracer::may_get_grant(pid_t thread, int descriptor) {
  return !offsets_.is_inherited(thread, descriptor) &&
         !writer_syncs_.lacks_copy(thread, descriptor) &&
         !swaps_.is_being_swapped(thread, descriptor) &&
         !(drops_sigterm_ && families_.has_been_unshielded(thread));
}

void Tracer::answer(image::ChangeQuery& query) const {
  query.path.back() = '\0';
  query.may_be_undone = handlers_.may_be_undone(query.path.data());
}

void Tracer::answer(image::PlaceQuery& query) const {
  query.path.back() = '\0';
  const std::string place = handlers_.place_of(query.path.data());
  if (place.size() >= query.path.size())
    throw Error("its file has moved to too long a path, " + place);
  query.path[place.copy(query.path.data(), place.size())] = '\0';
}

bool Tracer::ends_reserved_write(pid_t thread) {
  using enum ReservedWrites::Next;
  const std::optional<user_regs_struct> registers = registers_of(thread);
  if (!registers) return false;
  const auto result = static_cast<long>(registers->rax);
  ReservedWrites::Next next = stays;
  if (turns_.on_returned(thread, result))
    attempt(thread, [&] { next = reserved_.on_returned(thread, result); });
  if (next == goes_on) resume(thread);
  return next == returns;
}

void Tracer::on_call_returned(pid_t thread) {
  if (!attempt(thread, [this] { link_counts_.watch_holders(processes_); })) return;
  if (writer_syncs_.is_syncing(thread))
    return void(attempt(thread, [&] { writer_syncs_.on_returned(thread); }));
  if (reserved_.leads(thread) && !ends_reserved_write(thread)) return;
  if (in_plain_swap_.erase(thread) > 0) return resume(thread);
  if (const auto call = opened_inodes().awaits(thread) ? registers_of(thread) : std::nullopt)
    attempt(thread, [&] { opened_inodes().on_returned(thread, static_cast<long>(call->rax)); });
  if (turns_.on_reopened(thread)) return;
  if (signal_reads_.on_returned(thread)) return resume(thread);
  if (ordered_listings_.on_returned(thread)) {
    if (attempt(thread, [&] { additions_.on_returned(thread); })) resume(thread);
    return;
  }
  std::optional<user_regs_struct> registers = registers_of(thread);
  if (registers && !turns_.is_under_way(thread)) {
    cut_transfers_.on_returned(thread, *registers);
    if (const auto info = timed_waits_.on_returned(thread, *registers))
      on_signal_taken(thread, *registers, *info);
  }
  if (registers) change_times_.on_returned(thread, *registers);
  if (registers && !attempt(thread, [&] {
        show_visible_links(thread, *registers);
        link_counts_.on_returned(thread, *registers);
        endless_reads_.on_returned(thread, *registers);
      })) {
    return;
  }
  if (registers && SignalReads::is_watched(*registers)) {
    on_signal_descriptor_used(thread, *registers);
    watch_copy_of_inherited(thread, *registers);
  }
  if (registers && registers->orig_rax == SYS_rt_sigpending && registers->rax == 0)
    on_pending_signals_listed(thread, registers->rdi);
  if (registers && !attempt(thread, [&] { mark_linked_tmpfile(thread, *registers); })) return;
  if (registers) families_.on_returned(thread, *registers);
  if (registers && registers->orig_rax == SYS_getdents64 && !attempt(thread, [&] {
        edit_listing(thread, *registers, families_.view_for_listing(thread, *registers),
                     views_.is_unlisted);
        additions_.on_returned(thread);
      })) {
    return;
  }
  const auto result = registers ? std::optional<long>(registers->rax) : std::nullopt;
  if (!turns_.on_returned(thread, result)) return;
  attempt(thread, [&] {
    if (!registers || room_waits_.on_returned(thread, *registers)) resume(thread);
  });
}

// The kernel drops a signal that is ignored, unless the thread is traced. Then it interrupts calls
// such as epoll_wait, which never restart by themselves, and cuts writes short.
void Tracer::on_signal(pid_t thread, int received) {
  if (received == SIGBUS && room_waits_.on_bus_error(thread)) return;
  cut_transfers_.on_signal(thread);
  timed_waits_.before_signal(thread);
  const std::optional<int> passed_on = families_.on_signal(thread, received);
  if (!passed_on) return;
  const int signal = *passed_on;
  const bool is_foreign = families_.is_from_outside(thread, signal);
  const bool is_dropped = signal == 0 || (signal == SIGTERM && is_foreign && drops_sigterm_) ||
                          image::is_disarmed(thread);
  // The program may have seen it by `poll`, and then unblocked it.
  if (signal == SIGTERM && is_foreign && drops_sigterm_ && families_.has_been_unshielded(thread))
    return void(::kill(thread, SIGKILL));
  if (is_foreign && !is_dropped) families_.on_signal_from_outside(thread, signal);
  if (!is_dropped) fatal_deliveries_.on_signal_stop(thread, signal);
  attempt(thread, [&] {
    const bool has_no_effect =
        is_dropped || (signal != image::park_signal && is_ignored(thread, signal));
    const Duration waited = timed_waits_.on_signal(thread, has_no_effect);
    image::on_signal_stop(thread, is_dropped ? 0 : signal, waited,
                          cut_transfers_.copy_size_of(thread));
    was_signalled_ |= is_foreign && !has_no_effect && may_ask_for_death(signal);
    if (!has_no_effect) families_.show_known_sender(thread);
    if (has_no_effect) restart_interrupted_call(thread);
    if (has_no_effect && signal != SIGPIPE) cut_transfers_.on_ignored_signal(thread);
    resume(thread, is_dropped ? 0 : signal);
  });
}

// sigwait takes a signal without a stop for it. One that is to be dropped has the call made again.
void Tracer::on_signal_taken(pid_t thread, const user_regs_struct& registers,
                             const siginfo_t& info) {
  if (!families_.asks_to_end(thread, info)) {
    families_.vouch_for(thread, registers.rsi, info);
    return families_.on_signal_taken(thread, info);
  }
  if (info.si_signo != SIGTERM || !drops_sigterm_)
    return families_.on_signal_from_outside(thread, info.si_signo);
  timed_waits_.repeat(thread, registers);
}

// Where a signalfd cannot be shielded, `poll` alone tells the program of the scheduler's signal.
// Before that can have an effect, the program has to write, exit or be saved, and all are trapped.
bool Tracer::may_have_seen_sigterm(pid_t thread) const {
  if (!drops_sigterm_ || family::can_hide_sigterm()) return false;
  const auto is_it = [&](const siginfo_t& info) {
    return info.si_signo == SIGTERM && families_.asks_to_end(thread, info);
  };
  return std::ranges::any_of(waiting_for_process(thread), is_it) &&
         families_.has_been_unshielded(thread);
}

// A program may keep a request to end blocked, and only look whether one has come.
void Tracer::on_pending_signals_listed(pid_t thread, std::uint64_t address) {
  auto listed = family::read_remote<image::SignalSet>(thread, address);
  if (!listed || (*listed & image::termination_signals) == 0) return;
  // One that waits for this thread alone is no `kill`, and so the job's own.
  const image::SignalSet own =
      std::strtoull(proc_field(thread, "status", "SigPnd").c_str(), nullptr, 16);
  for (const siginfo_t& info : waiting_for_process(thread)) {
    if ((*listed & ~own & image::set_of(info.si_signo)) == 0 ||
        !families_.asks_to_end(thread, info))
      continue;
    if (info.si_signo == SIGTERM && drops_sigterm_) {
      *listed &= ~image::set_of(SIGTERM);
    } else {
      families_.on_signal_from_outside(thread, info.si_signo);
    }
  }
  family::write_remote(thread, address, &*listed, sizeof *listed);
}

void Tracer::on_signal_descriptor_used(pid_t thread, const user_regs_struct& call) {
  if (const int made = SignalReads::made_by(thread, call); made >= 0) {
    if (drops_sigterm_ && call.orig_rax == SYS_signalfd4)
      families_.shield_signal_descriptor(thread, made);
    const bool is_restoring = call.orig_rax == SYS_signalfd4 && call.r9 == unwatched_mark &&
                              static_cast<int>(call.r8) == -1;
    if (!is_restoring && !image::translates_its_calls(thread) &&
        families_.begins_to_watch(thread, made))
      signal_reads_.watch(thread, call, made);
  }
  for (const siginfo_t& info : SignalReads::taken_by(thread, call)) {
    const bool asks_to_end = families_.asks_to_end(thread, info);
    families_.on_signal_taken(thread, info);
    if (!asks_to_end) continue;
    families_.on_signal_from_outside(thread, info.si_signo);
    // The shield has failed. The read cannot be made again, since `poll` may have promised a
    // signal.
    if (info.si_signo == SIGTERM && drops_sigterm_) ::kill(thread, SIGKILL);
  }
}

void Tracer::watch_copy_of_inherited(pid_t thread, const user_regs_struct& call) {
  const int copy = offsets_.copy_made_by(thread, call);
  if (copy >= 0 && families_.begins_to_watch(thread, copy)) signal_reads_.watch(thread, call, copy);
}

// A stack sample and a SIGCONT cause this kind of stop too, and a new thread begins with one.
void Tracer::on_job_control(pid_t thread, bool stopped) {
  image::on_signal_stop(thread, 0);
  // `tocsin stacks` stops a thread in this way, and that wakes it as an ignored signal does.
  if (!stopped) {
    restart_interrupted_call(thread);
    cut_transfers_.on_ignored_signal(thread);
  }
  attempt(thread, [&] {
    if (process_of(thread) != thread) return;
    processes_.insert(thread);
    families_.on_started(thread);
    families_.on_stopped(thread, stopped);
    if (stopped ? stopped_.insert(thread).second : stopped_.erase(thread) > 0) {
      handlers_.on_job_control({thread, stopped});
    }
  });
  add_filters_for_known_ids(thread);
  if (stopped) return void(::ptrace(PTRACE_LISTEN, thread, nullptr, nullptr));
  attempt(thread, [&] { added_filters_.resume_interrupted(thread); });
}

void Tracer::on_gone(pid_t thread) {
  processes_.erase(thread);
  copying_.erase(thread);
  offsets_.on_gone(thread);
  fatal_deliveries_.on_gone(thread);
  timed_waits_.on_gone(thread);
  cut_transfers_.on_gone(thread);
  signal_reads_.on_gone(thread);
  room_waits_.forget(thread);
  ordered_listings_.on_gone(thread);
  swaps_.forget(thread);
  in_plain_swap_.erase(thread);
  reserved_.forget(thread);
  added_filters_.on_gone(thread);
  endless_reads_.on_gone(thread);
  link_counts_.on_gone(thread);
  opened_inodes().on_returned(thread, -1);
  attempt(thread, [&] { writer_syncs_.on_gone(thread); });
  if (stopped_.erase(thread) > 0) handlers_.on_job_control({thread, false});
  turns_.on_gone(thread);
  attempt(thread, [&] { recorder_.contents().grants().on_process_gone(thread); });
}

bool Tracer::attempt(pid_t thread, const std::function<void()>& action) {
  const pid_t outer = std::exchange(caller_, thread);
  bool has_succeeded = true;
  try {
    action();
  } catch (const Error& error) {
    if (!comes_of_its_death(thread, error))
      handlers_.on_refusal({thread, error.what(), is_unreadable(thread)});
    has_succeeded = false;
  }
  caller_ = outer;
  return has_succeeded;
}

}  // namespace tocsin::snapshot::files
