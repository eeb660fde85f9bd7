#include "launch/steps/callers.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <ranges>

#include "agent/children/process_table.hpp"
#include "snapshot/files/tracee.hpp"

namespace tocsin::launch {
namespace {

namespace fs = std::filesystem;

std::string link_of(pid_t pid, int descriptor) {
  return fmt::format("/proc/{}/fd/{}", pid, descriptor);
}

bool is_same_file(const std::string& first, const std::string& second) {
  struct stat one {};
  struct stat other {};
  return ::stat(first.c_str(), &one) == 0 && ::stat(second.c_str(), &other) == 0 &&
         one.st_dev == other.st_dev && one.st_ino == other.st_ino;
}

bool is_shell(pid_t pid) {
  std::error_code ignored;
  const std::string name = fs::read_symlink(fmt::format("/proc/{}/exe", pid), ignored).filename();
  return (name.ends_with("sh") && name != "ssh") || name == "ksh93" || name == "busybox";
}

bool is_scripts(const std::string& link, int descriptor) {
  for (const pid_t caller : own_callers()) {
    if (!is_same_file(fmt::format("/proc/{}/root", caller), "/")) break;  // It may be privileged.
    const auto has_it = [&](int number) { return is_same_file(link, link_of(caller, number)); };
    if (!has_it(descriptor) && !has_it(STDOUT_FILENO) && !has_it(STDERR_FILENO)) return false;
    if (caller == own_script()) break;
  }
  return true;
}

// `link` leads to a pipe, whose reader is among `others`.
void add_files_fed_by(const std::string& link, std::vector<pid_t> others,
                      std::vector<std::string>& files) {
  const auto reader = std::ranges::find_if(
      others, [&](pid_t pid) { return is_same_file(link, link_of(pid, STDIN_FILENO)); });
  if (reader == others.end()) return;
  const pid_t pid = *reader;
  others.erase(reader);
  std::error_code error;
  for (fs::directory_iterator entry(fmt::format("/proc/{}/fd", pid), error), end;
       !error && entry != end; entry.increment(error)) {
    const std::string number = entry->path().filename();
    const long flags = std::strtol(
        snapshot::files::proc_field(pid, "fdinfo/" + number, "flags").c_str(), nullptr, 8);
    if ((flags & (O_WRONLY | O_APPEND)) != O_WRONLY ||
        is_scripts(entry->path(), std::atoi(number.c_str())))
      continue;
    std::error_code ignored;
    if (entry->is_fifo(ignored)) add_files_fed_by(entry->path(), others, files);
    if (entry->is_regular_file(ignored)) files.push_back(fs::read_symlink(*entry, ignored));
  }
}

}  // namespace

std::string name_of_caller(pid_t pid) {
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  return fmt::format("{}@{}@{:.8}", pid, agent::start_tick_of(pid), boot);
}

bool is_caller_alive(const std::string& name) {
  return name == name_of_caller(std::atoi(name.c_str()));
}

std::vector<pid_t> own_callers() {
  std::vector<pid_t> callers;
  pid_t pid = ::getpid();
  do {
    callers.push_back(pid);
    pid = agent::parent_of(pid);
  } while (pid > 0 && (::getsid(pid) == ::getsid(callers.back()) || is_shell(pid)) &&
           !agent::ignores(pid, SIGTSTP));
  return callers;
}

pid_t own_script() {
  const std::vector<pid_t> callers = own_callers();
  auto shell = std::ranges::find_if(callers, is_shell);
  if (shell == callers.end()) return 0;
  const std::string words = agent::arguments_of(*shell);
  while (shell + 1 != callers.end() && agent::arguments_of(shell[1]) == words) ++shell;
  return *shell;
}

bool is_scripts_stream(int descriptor) {
  return is_scripts(link_of(::getpid(), descriptor), descriptor);
}

// While a shell redirects one of its streams, it keeps the old one at a descriptor from 10 on.
bool is_scripts_log(const std::string& path) {
  return std::ranges::any_of(own_callers(), [&](pid_t caller) {
    const auto has_it = [&](int number) { return is_same_file(path, link_of(caller, number)); };
    return has_it(STDERR_FILENO) || std::ranges::any_of(std::views::iota(10, 20), has_it);
  });
}

std::vector<std::string> files_fed_by(int pipe) {
  std::vector<pid_t> others;
  for (const pid_t caller : own_callers()) {
    std::ranges::copy(agent::children_of_thread(caller), std::back_inserter(others));
    if (caller == own_script()) break;
  }
  std::vector<std::string> files;
  add_files_fed_by(link_of(::getpid(), pipe), others, files);
  return files;
}

}  // namespace tocsin::launch
