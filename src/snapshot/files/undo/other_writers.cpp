#include "snapshot/files/undo/other_writers.hpp"

#include <csignal>

#include "snapshot/files/file_system.hpp"
#include "snapshot/files/tracing/tracee.hpp"

namespace tocsin::snapshot::files {
namespace {

// The job's processes are traced. Those of a lost node may be on their way out, with their tracer
// gone: then they have SIGKILL pending, or no memory.
bool is_outsider(pid_t process) {
  if (proc_field(process, "status", "TracerPid") != "0") return false;
  const auto is_killed = [&](std::string_view set) {
    const auto bits = std::strtoull(proc_field(process, "status", set).c_str(), nullptr, 16);
    return (bits >> (SIGKILL - 1) & 1) != 0;
  };
  return !is_killed("ShdPnd") && !is_killed("SigPnd") &&
         !proc_field(process, "status", "VmSize").empty();
}

}  // namespace

// No file is examined, since it may be on a server that has stalled. The mode of a link in
// /proc/PID/fd shows how the file was opened.
std::map<std::string, pid_t> find_other_writers() {
  std::map<std::string, pid_t> writers;
  for (const std::string& name : list_folder("/proc")) {
    const pid_t process = std::atoi(name.c_str());
    if (process <= 0 || !is_outsider(process)) continue;
    for (const std::string& descriptor : descriptors_of(process)) {
      struct stat link {};
      if (::lstat(descriptor.c_str(), &link) != 0 || (link.st_mode & S_IWUSR) == 0) continue;
      if (const auto path = read_link(descriptor)) writers.emplace(*path, process);
    }
  }
  return writers;
}

}  // namespace tocsin::snapshot::files
