#include "launch/remote/boot.hpp"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>

#include "agent/children/process_table.hpp"
#include "base/checksum.hpp"

namespace tocsin::launch {
namespace {

// Tells the process's network namespace, even if it is another user's. Zero if it is hidden.
ino_t network_of(pid_t pid) {
  struct stat status {};
  return ::stat(fmt::format("/proc/{}/net/dev", pid).c_str(), &status) == 0 ? status.st_ino : 0;
}

// A host that is a container restarts without its kernel. Its first process is the oldest ancestor
// in its network namespace, which on a whole machine is init. Empty if there is none to be seen.
std::string describe_first_process() {
  const ino_t own = network_of(::getpid());
  std::string first;
  // A process that was put into the container from outside has the parent 0.
  for (pid_t pid = std::max(::getppid(), 1);; pid = std::max(agent::parent_of(pid), 1)) {
    const ino_t network = network_of(pid);
    if (network != own || network == 0) return network == 0 ? "" : first;
    first = fmt::format("{} {}", pid, agent::start_tick_of(pid));
    if (pid == 1) return first;
  }
}

}  // namespace

Boot::Boot(const std::string& host_name, JobId run) {
  std::string kernel;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> kernel;
  id_ = fmt::format("{} {} {}", host_name, kernel, describe_first_process());
  std::error_code error;
  const std::filesystem::path folder = std::filesystem::temp_directory_path(error);
  record_ = (error ? "/tmp" : folder) / fmt::format("tocsin-notice.{:x}.{:x}",
                                                    static_cast<std::uint64_t>(run),
                                                    checksum(std::as_bytes(std::span(host_name))));
}

bool Boot::has_notice(const std::vector<std::string>& known) const {
  struct stat status {};
  std::error_code ignored;
  const bool is_recorded = ::lstat(record_.c_str(), &status) == 0 && status.st_uid == ::geteuid() &&
                           std::filesystem::read_symlink(record_, ignored) == id_;
  const bool is_known = std::ranges::count(known, id_) > 0;
  if (is_known || !is_recorded) remove_record();
  return is_known || is_recorded;
}

// Without the record, the notice counts only if the launcher hears of it.
void Boot::record_notice() const { std::ignore = ::symlink(id_.c_str(), record_.c_str()); }

void Boot::remove_record() const { ::unlink(record_.c_str()); }

}  // namespace tocsin::launch
