// The part of Families that shows each process its known ids and clocks, once some family has been
// restored.
#include <sys/ptrace.h>
#include <sys/wait.h>

#include <algorithm>

#include "snapshot/family/id_calls.hpp"
#include "snapshot/family/stopped_call.hpp"
#include "snapshot/image/id_query.hpp"
#include "snapshot/image/tracer_hooks.hpp"
#include "snapshot/tracer/families/families.hpp"

namespace tocsin::snapshot::family {

void Families::on_id_reused(pid_t real) {
  for (const auto& family : restored_) family->known_ids()->on_reused(real);
}

bool Families::is_taken(pid_t known) const {
  return std::ranges::any_of(restored_, [&](const auto& family) {
    return family->known_ids()->real_id(known).has_value();
  });
}

// In a restored family getpid stops, so that it can give another. A spawned family is spared those
// stops until one of its pids is taken.
void Families::choose_known_pid(pid_t process, Family& family) {
  on_id_reused(process);
  pid_t known = process;
  while (is_taken(known)) known += image::id_limit;
  if (known == process) return;
  if (family.is_spawned() && !family.known_ids()) {
    family.known_ids().emplace(family.node().value(), Succession());
    restored_.insert(processes_.at(process).family);
    for (auto& [pid, each] : processes_) {
      if (each.family.get() != &family) continue;
      each.shifting_code = image::Range{};
      unfiltered_.push_back(pid);
    }
  }
  if (family.known_ids()) family.known_ids()->rename(process, known);
}

bool Families::translate_fork(pid_t thread, pid_t child) {
  if (is_thread_of(process_of(thread), child)) on_id_reused(child);
  user_regs_struct call{};
  if (known_pid(child) == child || ::ptrace(PTRACE_GETREGS, thread, nullptr, &call) < 0)
    return false;
  edited_calls_[thread] = call_in(call);
  return true;
}

void Families::translate_call(pid_t thread, user_regs_struct& call) {
  named_pids_.translate(thread, call, [&] { return view_of_proc(thread); });
  if (call.orig_rax == SYS_write && static_cast<int>(call.rdi) == image::IdQuery::address)
    answer_id_query(thread, call.rsi);
  if (call.orig_rax == SYS_sendmsg) {
    edit_credentials(thread, call, [&](pid_t known) {
      Family* family = find(process_of(thread));
      return family != nullptr ? real_id(*family, known) : known;
    });
  }

  const image::SystemCall original = call_in(call);
  bool is_edited = false;
  if (has_known_ids(thread, call)) {
    const std::optional<IdView> view = view_of(thread);
    is_edited = view && put_real_ids(thread, call, *view);
  } else if (uses_clock(call)) {
    const std::optional<ClockLeads> leads = leads_to_apply(thread, call);
    is_edited = leads && put_host_times(thread, call, *leads);
  } else {
    return;
  }
  if (is_edited) edited_calls_[thread] = original;
  ::ptrace(PTRACE_SETREGS, thread, nullptr, &call);
}

void Families::translate_result(pid_t thread, user_regs_struct& call) {
  const bool has_message = call.orig_rax == SYS_sendmsg ||
                           (call.orig_rax == SYS_recvmsg && static_cast<long>(call.rax) >= 0);
  if (has_message && !restored_.empty())
    edit_credentials(thread, call, std::bind_front(&Families::known_pid, this));
  const auto edited = edited_calls_.extract(thread);
  const bool takes_signals = call.orig_rax == SYS_rt_sigtimedwait || call.orig_rax == SYS_read;
  if (!edited && (!takes_signals || restored_.empty())) return;
  if (call.orig_rax == SYS_wait4)
    pass_time_to_parent(thread, static_cast<pid_t>(call.rax), call.r10);
  if (call.orig_rax == SYS_waitid && call.rax == 0)
    pass_time_to_parent(
        thread, read_remote<siginfo_t>(thread, call.rdx).value_or(siginfo_t{}).si_pid, call.r8);
  if (const std::optional<IdView> view = view_of(thread)) put_known_ids(thread, call, *view);
  if (!edited) return;
  if (const std::optional<ClockLeads> leads = leads_to_apply(thread, call))
    put_known_times(thread, call, *leads);
  // The call may be made again, even after the next restore.
  for (std::size_t index = 0; index < argument_registers.size(); ++index)
    call.*argument_registers[index] = edited.mapped().arguments[index];
  ::ptrace(PTRACE_SETREGS, thread, nullptr, &call);
}

// A wait also reports a child that has only stopped, or leaves it a zombie.
void Families::pass_time_to_parent(pid_t thread, pid_t child, std::uint64_t usage_address) const {
  const pid_t parent = process_of(thread);
  Family* family = find(parent);
  if (child <= 0 || family == nullptr || !family->known_ids() || is_thread_of(child, child)) return;
  const image::Ticks used = family->known_ids()->on_reaped(parent, child);
  edit_result<rusage>(thread, usage_address, [&](rusage& usage) { image::add_ticks(usage, used); });
}

std::optional<ClockLeads> Families::leads_to_apply(pid_t thread,
                                                   const user_regs_struct& call) const {
  const auto found = processes_.find(process_of(thread));
  if (found == processes_.end()) return std::nullopt;
  const auto& [pid, process] = *found;
  if (!process.shifting_code) return std::nullopt;
  ClockLeads leads = process.family->known_ids()->leads_of(pid);
  if (process.shifting_code->contains(call.rip)) leads.shifts = {};
  return leads;
}

void Families::show_known_sender(pid_t thread) const {
  if (!restored_.empty())
    image::show_known_sender(thread, [this](pid_t real) { return known_pid(real); });
}

std::optional<IdView> Families::view_for_listing(pid_t thread, const user_regs_struct& call) const {
  if (restored_.empty() || is_marked(call)) return std::nullopt;
  const std::string path = path_of(thread, static_cast<int>(call.rdi));
  const bool lists_ids = path == "/proc" || (path.starts_with("/proc/") && path.ends_with("/task"));
  return lists_ids ? view_of_proc(thread) : std::nullopt;
}

std::optional<IdView> Families::view_of_proc(pid_t thread) const {
  std::optional<IdView> view = view_of(thread);
  if (view && find(view->process)->is_being_saved(view->process)) view.reset();
  return view;
}

std::optional<IdView> Families::view_of(pid_t thread) const {
  const pid_t process = process_of(thread);
  Family* family = find(process);
  if (family == nullptr) return std::nullopt;
  // After execve, the C library notes the real ids of the new program's threads.
  const bool has_real_threads = processes_.at(process).shifting_code || !family->known_ids();
  const auto real_thread_id = [=, this](pid_t known) {
    return has_real_threads && known != known_pid(process) && is_thread_of(process, known)
               ? known
               : real_id(*family, known);
  };
  const auto known_identity = [this](const Identity& real) {
    Family* owner = find(process_of(real.pid));
    return owner != nullptr && owner->known_ids() ? owner->known_ids()->known_identity(real) : real;
  };
  const auto old_executable = [this](pid_t real) {
    Family* owner = find(real);
    return owner != nullptr && owner->known_ids() ? owner->known_ids()->old_executable(real) : "";
  };
  return IdView{.process = process,
                .clock_shifts = family->known_ids() ? family->known_ids()->leads_of(process).shifts
                                                    : image::ClockValues{},
                .real_id = [this, family](pid_t known) { return real_id(*family, known); },
                .real_thread_id = real_thread_id,
                .known_pid = [this](pid_t real) { return known_pid(real); },
                .known_identity = known_identity,
                .is_of_job = [this](pid_t real) { return processes_.contains(real); },
                .old_executable = old_executable,
                .old_host_name = [family, thread] { return family->old_host_name_for(thread); }};
}

// One number may be an old id and a new one. The asker then means the process nearest to it.
pid_t Families::real_id(Family& asker, pid_t known) const {
  const std::optional<KnownIds>& own = asker.known_ids();
  if (find(known) == &asker && !(own && own->known_pid(known))) return known;
  if (const std::optional<pid_t> real = own ? own->real_id(known) : std::nullopt) return *real;
  for (const auto& family : restored_) {
    const KnownIds& ids = *family->known_ids();
    const std::optional<pid_t> real = ids.real_id(known);
    if (real && real != image::unused_pid && (!own || own->node() == ids.node())) return *real;
  }
  return known % image::id_limit;
}

pid_t Families::known_pid(pid_t real) const {
  if (Family* family = find(real))
    return family->known_ids() ? family->known_ids()->known_pid(real).value_or(real) : real;
  // It is a thread, or has ended. Then its pid may still name a group or a session.
  for (const auto& family : restored_) {
    const std::optional<pid_t> known = family->known_ids()->known_pid(real);
    if (known && (has_exited(real) || find(process_of(real)) == family.get())) return *known;
  }
  // A stranger, such as the rank's new agent, must not pass for the process that had its pid.
  const bool is_namesake = is_taken(real) && !has_exited(real) && find(process_of(real)) == nullptr;
  return is_namesake ? real + image::id_limit : real;
}

void Families::answer_id_query(pid_t thread, std::uint64_t address) const {
  std::optional<image::IdQuery> query = read_remote<image::IdQuery>(thread, address);
  Family* asker = find(process_of(thread));
  if (!query || asker == nullptr) return;
  if (query->is_by_real) {
    query->known = known_pid(query->real);
  } else {
    query->real = real_id(*asker, query->known);
    query->is_taken = is_taken(query->known);
  }
  write_remote(thread, address, &*query, sizeof *query);
}

}  // namespace tocsin::snapshot::family
