// A wrapper may clear its environment, or set an LD_PRELOAD of its own. The program would then run
// without this library, or without its way to the agent, and each rank would be a job of one. So
// until MPI_Init, the calls that execute a program put back what is missing.
//
// They may be made after vfork, and so allocate only on the stack.
#include <alloca.h>
#include <dlfcn.h>
#include <spawn.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <span>
#include <string_view>
#include <type_traits>
#include <utility>

#include "base/mpi_blockers.hpp"
#include "base/unclaimed_channel.hpp"
#include "preload/executed_commands.hpp"
#include "preload/next_definition.hpp"
#include "preload/process_end.hpp"

namespace {

constexpr std::string_view preload_prefix = "LD_PRELOAD=";
constexpr std::string_view search_prefix = "LD_LIBRARY_PATH=";
constexpr std::string_view size_prefix = "TOCSIN_SIZE=";
constexpr std::string_view channel_prefix = "TOCSIN_CHANNEL=";

// An entry that a variable's list must have.
struct Listed {
  std::string_view prefix;
  std::string_view entry;  // Empty if none is needed.

  [[nodiscard]] bool is_in(const char* variable) const {
    return std::string_view(variable != nullptr ? variable : "").find(entry) !=
           std::string_view::npos;
  }
};

// LD_PRELOAD cannot hold a blank. If our folder has one, it gets the bare name, which is searched
// for.
std::array<Listed, 2> way_to_library{{{preload_prefix, {}}, {search_prefix, {}}}};
std::atomic<bool> awaits_init = false;  // This process is part of a rank that has yet to attach.
// Copies of the job's variables with which it began, since setting a title for ps overwrites those.
std::array<char*, 48> job_entries{};
std::size_t job_entry_count = 0;
int channel_number = -1;

std::span<char* const> entries_of(char* const* environment) {
  std::size_t count = 0;
  while (environment != nullptr && environment[count] != nullptr) ++count;
  return {environment, count};
}

char* find_entry(std::span<char* const> entries, std::string_view prefix) {
  const auto found = std::ranges::find_if(
      entries, [&](std::string_view entry) { return entry.starts_with(prefix); });
  return found != entries.end() ? *found : nullptr;
}

// The agent also sets those by which programs know of the launchers of Open MPI and MPICH.
bool is_job_variable(std::string_view entry) {
  constexpr auto prefixes = std::to_array<std::string_view>(
      {"TOCSIN_", "OMPI_COMM_WORLD_",
       "PMI_RANK=", "PMI_SIZE=", "MPI_LOCALRANKID=", "MPI_LOCALNRANKS="});
  return std::ranges::any_of(prefixes,
                             [&](std::string_view each) { return entry.starts_with(each); });
}

// Calls `start` with the environment, or with a mended copy.
template <typename Start>
auto with_mended(char* const* environment, Start start) {
  const auto& [preloaded, searched] = way_to_library;
  if (!awaits_init && searched.entry.empty()) return start(environment);
  const std::span<char* const> entries = entries_of(environment);
  // Even after MPI_Init the bare name needs its folder, or the dynamic linker would complain.
  if (!awaits_init && !preloaded.is_in(find_entry(entries, preload_prefix)))
    return start(environment);
  const bool has_library = std::ranges::all_of(way_to_library, [&](const Listed& listed) {
    return listed.is_in(find_entry(entries, listed.prefix));
  });
  // A wrapper that drops the channel alone wants a job of one, as for a tool that uses MPI.
  const bool has_variables = !awaits_init || find_entry(entries, size_prefix) != nullptr;
  if (has_library && has_variables) return start(environment);

  auto** const mended = static_cast<char**>(
      alloca((entries.size() + job_entry_count + way_to_library.size() + 1) * sizeof(char*)));
  char** end = std::ranges::copy(entries, mended).out;
  for (char* const entry : std::span(job_entries).first(has_variables ? 0 : job_entry_count)) {
    const std::string_view prefix(entry, std::strcspn(entry, "=") + 1);
    if (find_entry(entries, prefix) == nullptr) *end++ = entry;
  }
  for (const Listed& listed : way_to_library) {
    char* const old = find_entry(entries, listed.prefix);
    if (listed.is_in(old)) continue;
    const std::string_view head = old != nullptr ? old : listed.prefix;
    end = std::remove(mended, end, old);
    *end = static_cast<char*>(alloca(head.size() + listed.entry.size() + 2));
    char* rest = std::ranges::copy(head, *end++).out;
    if (head != listed.prefix) *rest++ = ':';
    *std::ranges::copy(listed.entry, rest).out = '\0';
  }
  *end = nullptr;
  return start(mended);
}

// A program that is to run alone does not inherit the channel either. It would find that, if its
// environment were cleared later.
template <typename Start>
auto with_job_variables(char* const* environment, Start start) {
  return with_mended(environment, [&](char* const* mended) {
    if (!awaits_init || find_entry(entries_of(mended), channel_prefix) != nullptr ||
        !tocsin::passes_on_unclaimed_channel(channel_number)) {
      return start(mended);
    }
    ::fcntl(channel_number, F_SETFD, FD_CLOEXEC);
    const auto result = start(mended);
    ::fcntl(channel_number, F_SETFD, 0);
    return result;
  });
}

// The same for a program that may not load this library.
template <typename Start>
auto with_blockers(char* const* environment, Start start) {
  return with_job_variables(environment, [&](char* const* mended) {
    const std::span<char* const> entries = entries_of(mended);
    if (!awaits_init || find_entry(entries, channel_prefix) == nullptr) return start(mended);
    auto** const shown = static_cast<char**>(alloca((entries.size() + 1) * sizeof(char*)));
    *std::ranges::copy(entries, shown).out = nullptr;
    for (const tocsin::MpiBlocker& blocker : tocsin::mpi_blockers) {
      char* const hidden = find_entry(entries, blocker.hidden_entry);
      if (hidden != nullptr && find_entry(entries, blocker.prefix()) == nullptr)
        std::replace(shown, shown + entries.size(), hidden, const_cast<char*>(blocker.entry));
    }
    return start(shown);
  });
}

// A wrapper that has loaded this library stays unaware of MPI_Init, but for the mark on its
// channel.
void report_unless_joined(const char* file, char* const* arguments) {
  const int error = errno;
  int type = 0;
  socklen_t size = sizeof type;
  const auto has_joined = [&] {
    return ::getsockopt(channel_number, SOL_SOCKET, SO_TYPE, &type, &size) == 0 &&
           type == SOCK_SEQPACKET &&
           ::fcntl(channel_number, F_GETSIG) != tocsin::unclaimed_channel_signal;
  };
  if (awaits_init && !has_joined()) tocsin::preload::report_command(file, entries_of(arguments));
  errno = error;
}

// For the C library's calls that pass `environ` to a shell by themselves.
template <typename Start>
auto with_job_environ(Start start) {
  return with_job_variables(environ, [&](char* const* environment) {
    if (environment == environ) return start();
    char** const given = std::exchange(environ, const_cast<char**>(environment));
    const auto result = start();
    environ = given;
    return result;
  });
}

// The definitions that ours hide.
struct Next {
  template <typename Function>
  static Function* find(Function* /*ours*/, const char* name) {
    return reinterpret_cast<Function*>(tocsin::preload::next_definition(name));
  }

  decltype(&::execve) execve = find(::execve, "execve");
  decltype(&::execvpe) execvpe = find(::execvpe, "execvpe");
  decltype(&::fexecve) fexecve = find(::fexecve, "fexecve");
  decltype(&::posix_spawn) posix_spawn = find(::posix_spawn, "posix_spawn");
  decltype(&::posix_spawnp) posix_spawnp = find(::posix_spawnp, "posix_spawnp");
  decltype(&::system) system = find(::system, "system");
  decltype(&::popen) popen = find(::popen, "popen");
};

// Another library's constructor may need it before ours has run.
const Next& next() {
  static const Next functions;
  return functions;
}

// Collects the arguments of execl, execle or execlp.
template <typename Execute>
int execute_list(Execute execute, const char* path, const char* first, va_list rest) {
  va_list counted;
  va_copy(counted, rest);
  std::size_t count = 1;
  while (va_arg(counted, char*) != nullptr) ++count;
  va_end(counted);
  auto** const arguments = static_cast<char**>(alloca((count + 1) * sizeof(char*)));
  arguments[0] = const_cast<char*>(first);
  for (char*& argument : std::span(arguments + 1, count)) argument = va_arg(rest, char*);
  if constexpr (std::is_invocable_v<Execute, const char*, char**, char**>) {
    return execute(path, arguments, va_arg(rest, char* const*));
  } else {
    return execute(path, arguments);
  }
}

// They are not removed, since some programs look for the auxiliary vector after the last entry. And
// a shell writes to its entries.
void hide_blockers(std::span<char*> entries) {
  static std::array<std::array<char, 32>, tocsin::mpi_blockers.size()> hidden;
  for (std::size_t index = 0; index < hidden.size(); ++index) {
    char* const shown = find_entry(entries, tocsin::mpi_blockers[index].entry);
    if (shown == nullptr) continue;
    std::ranges::copy(std::string_view(tocsin::mpi_blockers[index].hidden_entry),
                      hidden[index].begin());
    std::ranges::replace(entries, shown, hidden[index].data());
  }
}

[[gnu::constructor]] void note_job_variables(int /*count*/, char** /*arguments*/,
                                             char** environment) {
  next();
  const std::span<char* const> entries = entries_of(environment);
  hide_blockers({environment, entries.size()});
  const char* size = find_entry(entries, size_prefix);
  const char* channel = find_entry(entries, channel_prefix);
  Dl_info own{};
  if (::dladdr(&job_entries, &own) == 0) return;
  const char* const slash = std::strrchr(own.dli_fname, '/');
  const bool has_blank = slash != nullptr && std::strchr(own.dli_fname, ' ') != nullptr;
  way_to_library[0].entry = has_blank ? slash + 1 : own.dli_fname;
  if (has_blank) way_to_library[1].entry = {own.dli_fname, slash};
  if (size == nullptr || channel == nullptr) return;
  for (char* entry : entries) {
    if (!is_job_variable(entry) || job_entry_count == job_entries.size()) continue;
    if (char* copy = ::strdup(entry)) job_entries[job_entry_count++] = copy;
  }
  channel_number = std::atoi(channel + channel_prefix.size());
  awaits_init = true;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library's are reserved.
#pragma GCC visibility push(default)
extern "C" {

// MPI_Init calls this. What the program runs from then on is not a member of the job.
void tocsin_forget_job_variables() { awaits_init = false; }

int execve(const char* path, char* const* arguments, char* const* environment) noexcept {
  tocsin::preload::report_exec();
  report_unless_joined(path, arguments);
  return with_blockers(environment,
                       [&](char* const* mended) { return next().execve(path, arguments, mended); });
}

int execvpe(const char* file, char* const* arguments, char* const* environment) noexcept {
  tocsin::preload::report_exec();
  report_unless_joined(file, arguments);
  return with_blockers(
      environment, [&](char* const* mended) { return next().execvpe(file, arguments, mended); });
}

int fexecve(int file, char* const* arguments, char* const* environment) noexcept {
  tocsin::preload::report_exec();
  return with_blockers(
      environment, [&](char* const* mended) { return next().fexecve(file, arguments, mended); });
}

int execv(const char* path, char* const* arguments) noexcept {
  return execve(path, arguments, environ);
}

int execvp(const char* file, char* const* arguments) noexcept {
  return execvpe(file, arguments, environ);
}

int execl(const char* path, const char* first, ...) noexcept {
  va_list rest;
  va_start(rest, first);
  const int result = execute_list(execv, path, first, rest);
  va_end(rest);
  return result;
}

int execle(const char* path, const char* first, ...) noexcept {
  va_list rest;
  va_start(rest, first);
  const int result = execute_list(execve, path, first, rest);
  va_end(rest);
  return result;
}

int execlp(const char* file, const char* first, ...) noexcept {
  va_list rest;
  va_start(rest, first);
  const int result = execute_list(execvp, file, first, rest);
  va_end(rest);
  return result;
}

int posix_spawn(pid_t* pid, const char* path, const posix_spawn_file_actions_t* actions,
                const posix_spawnattr_t* attributes, char* const* arguments,
                char* const* environment) {
  report_unless_joined(path, arguments);
  return with_blockers(environment, [&](char* const* mended) {
    return next().posix_spawn(pid, path, actions, attributes, arguments, mended);
  });
}

int posix_spawnp(pid_t* pid, const char* file, const posix_spawn_file_actions_t* actions,
                 const posix_spawnattr_t* attributes, char* const* arguments,
                 char* const* environment) {
  report_unless_joined(file, arguments);
  return with_blockers(environment, [&](char* const* mended) {
    return next().posix_spawnp(pid, file, actions, attributes, arguments, mended);
  });
}

int system(const char* command) {
  return with_job_environ([&] { return next().system(command); });
}

FILE* popen(const char* command, const char* mode) {
  return with_job_environ([&] { return next().popen(command, mode); });
}
}
#pragma GCC visibility pop
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
