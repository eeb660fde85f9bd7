#include "snapshot/files/undo/other_writers.hpp"

#include <algorithm>
#include <csignal>
#include <fstream>
#include <thread>

#include "snapshot/files/file_system.hpp"
#include "snapshot/files/journal/journal.hpp"
#include "snapshot/files/recording/other_names.hpp"
#include "snapshot/files/tracee.hpp"
#include "snapshot/files/tracer_name.hpp"
#include "snapshot/files/undo/lease.hpp"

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

// The first mpiexec of the process's line, or zero if the process does not run this program.
pid_t launcher_of(pid_t process) {
  const std::optional<std::string> program = read_link("/proc/self/exe");
  pid_t launcher = 0;
  for (; program && read_link("/proc/" + std::to_string(process) + "/exe") == program;
       process = std::atoi(proc_field(process, "status", "PPid").c_str()))
    launcher = process;
  return launcher;
}

// Their agents open each inherited file anew if an undo has replaced it
// (agent/children/inherited_name.hpp), so they are neither readers nor writers.
std::set<pid_t> find_launchers(const std::vector<std::string>& writers) {
  std::set<pid_t> found;
  for (const std::string& name : list_folder("/proc")) {
    const pid_t process = std::atoi(name.c_str());
    if (process > 0 && proc_field(process, "status", "Name") == tracer_name &&
        is_tracer_for(command_line_of(name), writers))
      found.insert(launcher_of(process));
  }
  found.erase(0);
  return found;
}

pid_t find_tracer_writing(const std::string& log) {
  const std::optional<Status> status = cached_status_of(log);
  const auto writes_it = [&](const std::string& link) {
    return read_link(link).value_or("").ends_with(log.substr(log.rfind('/'))) &&
           is_for_writing(link) && cached_status_of(link).value_or(Status()).id == status->id;
  };
  for (const std::string& name : status ? list_folder("/proc") : std::vector<std::string>()) {
    const pid_t process = std::atoi(name.c_str());
    if (process > 0 && proc_field(process, "status", "Name") == tracer_name &&
        std::ranges::any_of(descriptors_of(process), writes_it))
      return process;
  }
  return 0;
}

// Its parent may be frozen, and never reap it.
bool has_exited(pid_t process) {
  const std::string state = proc_field(process, "status", "State");
  return state.empty() ||
         (state.starts_with('Z') && proc_field(process, "status", "Threads") == "1");
}

// The kernel refuses a read lease while any process has the file open for writing.
bool is_open_for_writing(const std::string& path) {
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  return file && !try_to_lease(file.get(), F_RDLCK) && errno == EAGAIN;
}

// As by a lost node that is only frozen.
bool is_held_by_job(FileId id, const std::vector<std::string>& writers,
                    const std::set<pid_t>& launchers) {
  const auto is_it = [&](const std::string& descriptor) {
    return cached_status_of(descriptor).value_or(Status()).id == id;
  };
  return std::ranges::any_of(list_folder("/proc"), [&](const std::string& name) {
    const pid_t process = std::atoi(name.c_str());
    return process > 0 && process != ::getpid() &&
           (!is_outsider(process, writers) || launchers.contains(launcher_of(process))) &&
           (std::ranges::any_of(descriptors_of(process), is_it) || has_mapped(name, id.inode));
  });
}

}  // namespace

// The mode of a link in /proc/PID/fd shows how the file was opened.
bool is_for_writing(const std::string& descriptor) {
  struct stat link {};
  return ::lstat(descriptor.c_str(), &link) == 0 && (link.st_mode & S_IWUSR) != 0;
}

bool has_mapped(const std::string& process, std::uint64_t inode) {
  std::ifstream maps("/proc/" + process + "/maps");
  for (std::string line; std::getline(maps, line);) {
    if (line.find(' ' + std::to_string(inode) + ' ') != std::string::npos) return true;
  }
  return false;
}

bool LateWriters::have_open(const std::string& link, const std::string& old_path) {
  const std::optional<Status> status = cached_status_of(link);
  if (!status || (is_local_ && !is_open_for_writing(link))) return false;
  // A file that still has its name is better left in place, since mpiexec's caller may not be seen.
  const std::set<pid_t> launchers = link == old_path ? std::set<pid_t>() : find_launchers(writers_);
  // The job's process may exit during the search.
  if (is_local_ && !is_held_by_job(status->id, writers_, launchers))
    return is_open_for_writing(link);
  if (!seen_) seen_ = find_other_writers(writers_);
  return std::ranges::any_of(*seen_, [&](const auto& each) {
    const auto& [path, writer] = each;
    return (path == old_path || path.ends_with(" (deleted)") || is_hidden_until_closed(path)) &&
           cached_status_of(writer.descriptor).value_or(Status()).id == status->id;
  });
}

// The kernel kills the processes of a tracer that dies. One that a stalled disk holds in its call
// holds up the undo too.
bool kill_writer_of(const std::string& log) {
  // In a container, /proc may have the pids of another namespace.
  const pid_t tracer =
      read_link("/proc/self") == std::to_string(::getpid()) ? find_tracer_writing(log) : 0;
  if (tracer == 0) return false;
  std::vector<pid_t> left{tracer};
  for (const std::string& name : list_folder("/proc")) {
    const pid_t process = std::atoi(name.c_str());
    if (process > 0 && proc_field(process, "status", "TracerPid") == std::to_string(tracer))
      left.push_back(process);
  }
  ::kill(tracer, SIGKILL);
  while (!left.empty()) {
    std::this_thread::sleep_for(1ms);
    std::erase_if(left, has_exited);
  }
  return true;
}

// No file is examined, since it may be on a server that has stalled.
std::multimap<std::string, OtherWriter> find_other_writers(const std::vector<std::string>& writers,
                                                           bool for_writing) {
  std::multimap<std::string, OtherWriter> found;
  const std::set<pid_t> launchers = find_launchers(writers);
  for (const std::string& name : list_folder("/proc")) {
    const pid_t process = std::atoi(name.c_str());
    if (process <= 0 || !is_outsider(process, writers) || launchers.contains(launcher_of(process)))
      continue;
    for (const std::string& descriptor : descriptors_of(process)) {
      if (is_for_writing(descriptor) != for_writing) continue;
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
