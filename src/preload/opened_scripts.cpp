// Tells the agent which scripts and modules this process reads or writes, so that a restart or a
// replacement does not run another edition of one (agent/code/script_record.hpp). For any other
// file, the functions here only look at the end of its name.
//
// They may be called in a signal handler or after vfork, and so allocate only on the stack.
#include <fcntl.h>
#include <sys/auxv.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <cerrno>
#include <cstdarg>
#include <cstddef>
#include <cstdlib>

#include "base/script_report.hpp"
#include "preload/next_definition.hpp"
#include "preload/own_libraries.hpp"
#include "preload/write_gate.hpp"

namespace tocsin::preload {
namespace {

using Use = ScriptReport::Use;

sockaddr_un agent{.sun_family = AF_UNIX};
socklen_t agent_size = 0;  // Zero while there is no agent to tell.

bool is_systems(std::string_view path) {
  constexpr auto folders = std::to_array<std::string_view>(
      {"/usr/lib/", "/usr/lib64/", "/usr/share/", "/usr/bin/", "/lib/", "/bin/", "/etc/"});
  return std::ranges::any_of(folders, [&](auto folder) { return path.starts_with(folder); });
}

// Python does not open pkg/physics.py while pkg/__pycache__/physics.cpython-311.pyc is up to date.
void turn_bytecode_into_source(Path& path) {
  constexpr std::string_view cache = "/__pycache__/";
  char* const folder = std::strstr(path.data(), cache.data());
  if (folder == nullptr) return;
  const std::size_t length = std::strcspn(folder + cache.size(), ".");
  std::memmove(folder + 1, folder + cache.size(), length);
  std::ranges::copy(".py", folder + 1 + length);
}

// `name` is relative to the descriptor `folder`, as in openat(2).
Path absolute_path(int folder, const char* name) {
  if (*name == '/') return path_in("", name + 1);
  std::array<char, 32> link{};
  folder == AT_FDCWD ? std::snprintf(link.data(), link.size(), "/proc/self/cwd")
                     : std::snprintf(link.data(), link.size(), "/proc/self/fd/%d", folder);
  Path start{};
  kernel::read_link(link.data(), std::span(start).first(start.size() - 1));
  return path_in(start.data(), name);
}

[[gnu::noinline]] void send_report(Use use, int folder, const char* name) {
  Path path = absolute_path(folder, name);
  if (std::string_view(name).ends_with(".pyc")) turn_bytecode_into_source(path);
  struct stat status {};
  if (is_systems(path.data()) || !kernel::get_status(path.data(), status) ||
      !S_ISREG(status.st_mode)) {
    return;
  }
  ScriptReport report{use, status.st_dev, ScriptReport::Edition::of(status)};
  std::array parts{iovec{&report, sizeof report}, iovec{path.data(), std::strlen(path.data())}};
  const msghdr message{.msg_name = &agent,
                       .msg_namelen = agent_size,
                       .msg_iov = parts.data(),
                       .msg_iovlen = parts.size()};
  const long socket = ::syscall(SYS_socket, AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  TEMP_FAILURE_RETRY(::syscall(SYS_sendmsg, socket, &message, MSG_NOSIGNAL));
  ::syscall(SYS_close, socket);
}

// Call it only after a call on `name` has succeeded, so that the pointer is valid.
void report_if_script(Use use, int folder, const char* name) {
  const bool is_bytecode = use == Use::read && std::string_view(name).ends_with(".pyc");
  if (agent_size == 0 || !(is_bytecode || has_script_ending(name))) return;
  const int error = errno;
  send_report(use, folder, name);
  errno = error;
}

constinit NextDefinition<int(const char*, int, ...)> next_open("open64");
constinit NextDefinition<int(int, const char*, int, ...)> next_openat("openat64");
constinit NextDefinition<FILE*(const char*, const char*)> next_fopen("fopen64");
constinit NextDefinition<int(const char*, const char*)> next_rename("rename");
constinit NextDefinition<int(int, const char*, int, const char*)> next_renameat("renameat");
constinit NextDefinition<int(int, const char*, int, const char*, unsigned)> next_renameat2(
    "renameat2");

[[gnu::constructor]] void find_definitions_and_agent() {
  [](auto&... next) { (next.find(), ...); }(next_open, next_openat, next_fopen, next_rename,
                                            next_renameat, next_renameat2);
  const char* name = std::getenv(script_socket_variable);
  if (name == nullptr || *name == '\0') return;
  agent_size = offsetof(sockaddr_un, sun_path) + 1 +
               std::string_view(name).copy(agent.sun_path + 1, sizeof agent.sun_path - 1);
  // Under a #! line, the file that was executed is a script, whatever its name.
  const auto* executed = reinterpret_cast<const char*>(::getauxval(AT_EXECFN));
  if (executed != nullptr && !is_same_file(executed, "/proc/self/exe"))
    send_report(Use::read, AT_FDCWD, executed);
}

int open_and_report(bool is_openat, int folder, const char* name, int flags, va_list rest) {
  const bool has_mode = (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE;
  const mode_t mode = has_mode ? va_arg(rest, mode_t) : 0;
  const Use use = (flags & O_ACCMODE) == O_RDONLY ? Use::read : Use::written;
  if (use == Use::written) pass_write_gate();
  int file = -1;
  if (!next_openat.is_found()) {
    // The caller may be an allocator that is setting itself up, and dlsym would call it again.
    file = static_cast<int>(::syscall(SYS_openat, folder, name, flags, mode));
  } else {
    file = is_openat ? next_openat(folder, name, flags, mode) : next_open(name, flags, mode);
  }
  if (file >= 0) report_if_script(use, folder, name);
  return file;
}

int report_rename(int result, int folder, const char* name) {
  if (result == 0) report_if_script(Use::written, folder, name);
  return result;
}

}  // namespace

// The labels give these the C library's names, which its headers may define as inline functions.
#pragma GCC visibility push(default)
int our_open(const char* name, int flags, ...) asm("open");
int our_openat(int folder, const char* name, int flags, ...) asm("openat");
FILE* our_fopen(const char* name, const char* mode) asm("fopen");
int our_rename(const char* from, const char* to) asm("rename");
int our_renameat(int from_folder, const char* from, int folder, const char* to) asm("renameat");
int our_renameat2(int from_folder, const char* from, int folder, const char* to,
                  unsigned flags) asm("renameat2");
[[gnu::alias("open")]] int our_open64(const char* name, int flags, ...) asm("open64");
[[gnu::alias("openat")]] int our_openat64(int folder, const char* name, int flags,
                                          ...) asm("openat64");
[[gnu::alias("fopen")]] FILE* our_fopen64(const char* name, const char* mode) asm("fopen64");
#pragma GCC visibility pop

int our_open(const char* name, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const int file = open_and_report(false, AT_FDCWD, name, flags, rest);
  va_end(rest);
  return file;
}

int our_openat(int folder, const char* name, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const int file = open_and_report(true, folder, name, flags, rest);
  va_end(rest);
  return file;
}

FILE* our_fopen(const char* name, const char* mode) {
  const Use use = std::strpbrk(mode, "wa+") == nullptr ? Use::read : Use::written;
  if (use == Use::written) pass_write_gate();
  FILE* const file = next_fopen(name, mode);
  if (file != nullptr) report_if_script(use, AT_FDCWD, name);
  return file;
}

int our_rename(const char* from, const char* to) {
  pass_write_gate();
  return report_rename(next_rename(from, to), AT_FDCWD, to);
}

int our_renameat(int from_folder, const char* from, int folder, const char* to) {
  pass_write_gate();
  return report_rename(next_renameat(from_folder, from, folder, to), folder, to);
}

int our_renameat2(int from_folder, const char* from, int folder, const char* to, unsigned flags) {
  pass_write_gate();
  return report_rename(next_renameat2(from_folder, from, folder, to, flags), folder, to);
}

}  // namespace tocsin::preload
