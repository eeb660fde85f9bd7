#include "snapshot/tracer/added_filters.hpp"

#include <fmt/format.h>
#include <linux/seccomp.h>

#include <algorithm>
#include <bit>
#include <ranges>

#include "base/unwatched.hpp"
#include "snapshot/files/file_system.hpp"
#include "snapshot/files/tracee.hpp"
#include "snapshot/image/system_call.hpp"
#include "snapshot/tracer/detours.hpp"
#include "snapshot/tracer/stops.hpp"

namespace tocsin::snapshot::files {
namespace {

// The new thread, process or program would not be stepped.
bool starts_other_code(const user_regs_struct& call) {
  constexpr long clone3_number = 435;
  constexpr auto calls = std::to_array<long>(
      {SYS_clone, clone3_number, SYS_fork, SYS_vfork, SYS_execve, SYS_execveat});
  return std::ranges::count(calls, static_cast<long>(call.orig_rax)) > 0;
}

}  // namespace

std::optional<std::uint64_t> place_filter(pid_t thread, const user_regs_struct& call,
                                          std::span<const sock_filter> code) {
  const std::uint64_t address =
      (call.rsp - stack_in_use - code.size_bytes() - sizeof(sock_fprog)) & ~7UL;
  std::vector<std::uint64_t> words{code.size(), address + sizeof(sock_fprog)};
  for (const sock_filter& each : code) words.push_back(std::bit_cast<std::uint64_t>(each));
  if (!write_below_stack(thread, address, std::as_bytes(std::span(words)))) return std::nullopt;
  return address;
}

void substitute_filter(pid_t thread, std::uint64_t address) {
  substitute_call(
      thread, {SYS_seccomp,
               {SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_SPEC_ALLOW | SECCOMP_FILTER_FLAG_TSYNC,
                address, 0, SECCOMP_SET_MODE_FILTER, unwatched_mark}});
}

bool AddedFilters::has(pid_t process, int key) const {
  const auto found = installed_.find(process);
  return found != installed_.end() && found->second.contains(key);
}

void AddedFilters::add(pid_t process, Need need) {
  if (has(process, need.key)) return;
  needs_[process].insert_or_assign(need.key, std::move(need));
  for (const std::string& name : list_folder(fmt::format("/proc/{}/task", process))) {
    const pid_t thread = std::atoi(name.c_str());
    if (threads_.contains(thread) ||
        (thread != process && proc_field(thread, "status", "Name").starts_with("tocsin")))
      continue;
    if (::ptrace(PTRACE_INTERRUPT, thread, nullptr, nullptr) == 0) threads_[thread] = {process};
  }
}

void AddedFilters::add_at_trap(pid_t process, pid_t thread, const Need& need) {
  if (const auto call = registers_of(thread)) install(process, thread, *call, need);
}

bool AddedFilters::on_stop(pid_t thread, Stop stop) {
  using enum Thread::Stage;
  if (installations_.contains(thread)) {
    stop == Stop::call ? on_installed(thread) : resume_until_return(thread);
    return true;
  }
  const auto found = threads_.find(thread);
  if (found == threads_.end()) return false;
  auto& [process, stage] = found->second;
  const bool is_step = stop == Stop::call && stage != interrupted;
  if (!needs_.contains(process)) {
    threads_.erase(found);
    if (is_step) resume(thread);
    return is_step;
  }
  if (is_step && stage == in_call) {
    stage = between_calls;
    resume_until_return(thread);
  } else if (is_step || stop == Stop::trap) {
    on_call(thread, stop == Stop::trap);
  } else {
    // The tracer will resume the thread in its own way, and any stop has used up the interrupt.
    stage = interrupted;
    if (stop != Stop::job_control) ::ptrace(PTRACE_INTERRUPT, thread, nullptr, nullptr);
    return false;
  }
  return true;
}

// A trapped call leaves this class's hands, so it needs the filters first.
void AddedFilters::on_call(pid_t thread, bool is_trapped) {
  const std::optional<user_regs_struct> call = registers_of(thread);
  if (!call) return;
  const pid_t process = threads_.at(thread).process;
  const bool is_being_served =
      std::ranges::count(installations_ | std::views::values, process, &Installation::process) > 0;
  std::vector<int> ended;
  for (auto& [key, need] : needs_.at(process)) {
    const Verdict verdict = need.judge ? need.judge(*call) : Verdict::needs_filter;
    if (is_trapped || verdict == Verdict::needs_filter || starts_other_code(*call) ||
        (verdict == Verdict::unrelated && need.unrelated_calls_left-- <= 0 && !is_being_served))
      return install(process, thread, *call, need);
    if (verdict == Verdict::ends_need) ended.push_back(key);
  }
  for (const int key : ended) drop(process, key);
  if (!needs_.contains(process)) {
    threads_.erase(thread);
    return resume(thread);
  }
  threads_.at(thread).stage = Thread::Stage::in_call;
  resume_until_return(thread);
}

// If the stack has no room, the call fails with EFAULT, and the process does without.
void AddedFilters::install(pid_t process, pid_t thread, const user_regs_struct& call,
                           const Need& need) {
  substitute_filter(thread, place_filter(thread, call, need.code).value_or(0));
  installations_[thread] = {process, need.key, call};
  resume_until_return(thread);
}

void AddedFilters::on_installed(pid_t thread) {
  const auto [process, key, call] = installations_.extract(thread).mapped();
  installed_[process].insert(key);
  drop(process, key);
  const user_regs_struct registers = rewound(call);
  ::ptrace(PTRACE_SETREGS, thread, nullptr, &registers);
  resume_interrupted(thread);
}

void AddedFilters::resume_interrupted(pid_t thread) {
  // A thread may have been starting while the others were listed.
  const pid_t process = needs_.empty() ? 0 : process_of(thread);
  if (!needs_.contains(process)) {
    threads_.erase(thread);
    return resume(thread);
  }
  threads_[thread] = {process, Thread::Stage::between_calls};
  resume_until_return(thread);
}

void AddedFilters::drop(pid_t process, int key) {
  const auto found = needs_.find(process);
  if (found == needs_.end()) return;
  found->second.erase(key);
  if (found->second.empty()) needs_.erase(found);
}

void AddedFilters::on_gone(pid_t thread) {
  needs_.erase(thread);
  installed_.erase(thread);
  threads_.erase(thread);
  installations_.erase(thread);
}

}  // namespace tocsin::snapshot::files
