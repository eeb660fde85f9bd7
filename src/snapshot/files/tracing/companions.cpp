#include "snapshot/files/tracing/companions.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "snapshot/files/tracing/tracee.hpp"

namespace tocsin::snapshot::files {
namespace {

bool has_open(pid_t thread, FileId file) {
  return std::ranges::any_of(descriptors_of(thread), [&](const std::string& descriptor) {
    const std::optional<Status> status = cached_status_of(descriptor);
    return status && status->id == file;
  });
}

}  // namespace

void Companions::on_write(pid_t thread, FileId file, const std::string& path) {
  Write& write = last_writes_[thread];
  write.time = ++time_;
  write.file = file;
  write.path = path;
}

void Companions::on_gone(pid_t thread) {
  executions_.erase(thread);
  last_writes_.erase(thread);
}

std::string Companions::find(std::span<const pid_t> ranks) const {
  const auto is_rank = [&](pid_t process) { return std::ranges::count(ranks, process) > 0; };
  for (const auto& [thread, write] : last_writes_) {
    if (is_rank(thread) || is_rank(process_of(thread))) continue;
    // The agent starts each rank's command in a process group of its own.
    const auto rank = std::ranges::find(ranks, ::getpgid(thread), ::getpgid);
    const auto started = rank == ranks.end() ? executions_.end() : executions_.find(*rank);
    if (started != executions_.end() && write.time < started->second) continue;
    if (!has_open(thread, write.file)) continue;
    return fmt::format(
        "the process `{}` writes {} while the ranks run, and a rollback could not take it back\n"
        "  Redirect the program's output straight to that file, or name it with --protect-ignore.",
        proc_field(thread, "status", "Name"), write.path);
  }
  return "";
}

}  // namespace tocsin::snapshot::files
