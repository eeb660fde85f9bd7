#include "snapshot/files/undo/other_writers.hpp"

#include <algorithm>
#include <csignal>
#include <fstream>

#include "snapshot/files/file_system.hpp"
#include "snapshot/files/tracee.hpp"
#include "snapshot/files/tracer_name.hpp"

namespace tocsin::snapshot::files {
namespace {

std::vector<std::string> command_line_of(const std::string& process) {
  std::ifstream line("/proc/" + process + "/cmdline");
  std::vector<std::string> words;
  for (std::string word; std::getline(line, word, '\0');) words.push_back(word);
  return words;
}

bool is_tracer_for(const std::vector<std::string>& words, const std::vector<std::string>& writers) {
  return words.size() == 3 && words[1] == tracer_command &&
         std::ranges::any_of(writers, [&](const auto& each) { return each.starts_with(words[2]); });
}

// A tracer that is on its way out has no command line, and takes its processes with it.
bool may_trace_for(const std::string& tracer, const std::vector<std::string>& writers) {
  const std::vector<std::string> words = command_line_of(tracer);
  return words.empty() || is_tracer_for(words, writers);
}

// The job's processes are traced, or are tracers, which open its files to undo. Those of a lost
// node may be on their way out, with their tracer gone: then they have SIGKILL pending, or no
// memory.
bool is_outsider(pid_t process, const std::vector<std::string>& writers) {
  const std::string tracer = proc_field(process, "status", "TracerPid");
  if (tracer != "0" && may_trace_for(tracer, writers)) return false;
  // The name comes first, since the command line of a process that is stuck may not be readable.
  if (proc_field(process, "status", "Name") == tracer_name &&
      is_tracer_for(command_line_of(std::to_string(process)), writers)) {
    return false;
  }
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
std::multimap<std::string, OtherWriter> find_other_writers(
    const std::vector<std::string>& writers) {
  std::multimap<std::string, OtherWriter> found;
  for (const std::string& name : list_folder("/proc")) {
    const pid_t process = std::atoi(name.c_str());
    if (process <= 0 || !is_outsider(process, writers)) continue;
    for (const std::string& descriptor : descriptors_of(process)) {
      struct stat link {};
      if (::lstat(descriptor.c_str(), &link) != 0 || (link.st_mode & S_IWUSR) == 0) continue;
      if (const auto path = read_link(descriptor))
        found.emplace(*path, OtherWriter{process, descriptor});
    }
  }
  return found;
}

std::set<std::string> find_others_working_folders(const std::vector<std::string>& writers) {
  std::set<std::string> found;
  for (const std::string& name : list_folder("/proc")) {
    const pid_t process = std::atoi(name.c_str());
    const auto path = process > 0 ? read_link("/proc/" + name + "/cwd") : std::nullopt;
    if (path && !found.contains(*path) && is_outsider(process, writers)) found.insert(*path);
  }
  return found;
}

Holders find_holders(const std::string& path, const std::vector<std::string>& writers) {
  Holders found;
  const auto is_it = [&](const std::string& descriptor) { return read_link(descriptor) == path; };
  for (const std::string& name : list_folder("/proc")) {
    const pid_t process = std::atoi(name.c_str());
    if (process <= 0 || std::ranges::none_of(descriptors_of(process), is_it)) continue;
    (is_outsider(process, writers) ? found.outside : found.in_job) = true;
  }
  return found;
}

}  // namespace tocsin::snapshot::files
