#include "snapshot/family/tracing/families.hpp"

#include <sys/syscall.h>

#include "snapshot/family/tracing/survey.hpp"
#include "snapshot/image/proc.hpp"

namespace tocsin::snapshot::family {
namespace {

pid_t status_field(pid_t thread, std::string_view key) {
  const image::ShortText path("/proc/{}/status", thread);
  return static_cast<pid_t>(image::read_field(path.c_str(), key).value_or(0));
}

}  // namespace

// The child may be a thread, or may have ended already.
void Families::on_forked(pid_t thread, pid_t child) {
  if (families_.contains(child) || status_field(child, "Tgid:") != child) return;
  if (status_field(child, "TracerPid:") != 0) add(child, status_field(thread, "Tgid:"));
}

// The parent is still in its fork unless that has been reported.
void Families::on_started(pid_t process) {
  if (!families_.contains(process)) add(process, parent_of(process));
}

void Families::add(pid_t process, pid_t parent) {
  const auto family = families_.find(parent);
  if (family == families_.end()) return;
  families_[process] = family->second;
  family->second->add(process);
}

void Families::on_executed(pid_t process) {
  if (Family* family = find(process)) family->on_executed(process);
}

void Families::on_stopped(pid_t process, bool stopped) {
  if (Family* family = find(process)) family->on_stopped(process, stopped);
}

void Families::on_ended(pid_t thread) {
  if (const auto entry = families_.extract(thread)) entry.mapped()->on_ended(thread);
}

bool Families::on_call(pid_t thread, const user_regs_struct& registers) {
  if (registers.orig_rax != SYS_write || static_cast<int>(registers.rdi) != exchange_descriptor ||
      registers.rdx != sizeof(Exchange)) {
    return false;
  }
  const pid_t process = status_field(thread, "Tgid:");
  Family* family = find(process);
  if (family != nullptr) family->on_exchange(process, thread, registers.rsi);
  return family != nullptr;
}

std::optional<int> Families::on_signal(pid_t thread, int signal) {
  Family* family = find(thread);
  return family != nullptr ? family->on_signal(thread, signal) : signal;
}

Family* Families::find(pid_t process) const {
  const auto found = families_.find(process);
  return found != families_.end() ? found->second.get() : nullptr;
}

}  // namespace tocsin::snapshot::family
