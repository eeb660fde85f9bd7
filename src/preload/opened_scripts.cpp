// Tells the agent which scripts and modules this process reads or writes, so that a restart or a
// replacement does not run another edition of one (agent/code/script_record.hpp). A script is
// known by the end of its name, or by how an interpreter gets or reads it.
//
// They may be called in a signal handler or after vfork, and so allocate only on the stack.
#include "preload/opened_scripts.hpp"

#include <fcntl.h>
#include <pthread.h>
#include <sys/auxv.h>

#include <atomic>
#include <cerrno>
#include <cstdarg>
#include <cstddef>
#include <cstdlib>
#include <tuple>

#include "base/script_report.hpp"
#include "preload/agent_socket.hpp"
#include "preload/own_libraries.hpp"
#include "preload/python_exec.hpp"
#include "preload/refused_writes.hpp"
#include "preload/stand_in.hpp"
#include "preload/write_gate.hpp"

namespace tocsin::preload {
namespace {

using Use = ScriptReport::Use;

constinit AgentSocket agent;
std::uint64_t main_script_hash = 1;  // Of its absolute path, if this process runs one.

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

bool is_in_search_path(std::string_view path) {
  const std::string_view folder(path.data(), path.rfind('/'));
  const char* value = std::getenv("PATH");
  for (std::string_view rest = value != nullptr ? value : ""; !rest.empty();) {
    const std::string_view entry(rest.data(), std::min(rest.find(':'), rest.size()));
    if (entry == folder) return true;
    rest.remove_prefix(std::min(entry.size() + 1, rest.size()));
  }
  return false;
}

// FNV-1a, made odd.
std::uint64_t hash_of(std::string_view path) {
  std::uint64_t hash = 0xcbf2'9ce4'8422'2325;
  for (const unsigned char byte : path) hash = (hash ^ byte) * 0x100'0000'01b3;
  return hash | 1;
}

// See ScriptReport::searcher. Other kinds of script than these are read by their paths.
std::uint64_t searcher_of(std::string_view path) {
  constexpr auto endings = std::to_array<std::string_view>({".py", ".pm", ".rb", ".lua"});
  const bool is_module =
      std::ranges::any_of(endings, [&](auto ending) { return path.ends_with(ending); });
  return is_module && hash_of(path) != main_script_hash
             ? main_script_hash
             : static_cast<std::uint64_t>(is_in_search_path(path));
}

bool is_kernels(const char* path) {
  const auto is_in = [&](const char* folder) {
    return std::strncmp(path, folder, std::strlen(folder)) == 0;
  };
  return is_in("/proc/") || is_in("/sys/") || (is_in("/dev/") && !is_in("/dev/shm/"));
}

bool is_link(const Path& path) {
  struct stat status {};
  return ::syscall(SYS_newfstatat, AT_FDCWD, path.data(), &status, AT_SYMLINK_NOFOLLOW) == 0 &&
         (S_ISLNK(status.st_mode) || (S_ISREG(status.st_mode) && status.st_nlink > 1));
}

void send_report(Use use, Path& path) {
  struct stat status {};
  if (is_systems(path.data()) || !kernel::get_status(path.data(), status) ||
      !(S_ISREG(status.st_mode) || (S_ISDIR(status.st_mode) && use == Use::placed))) {
    return;
  }
  if (use == Use::placed && is_link(path)) use = Use::linked;
  ScriptReport report{use, status.st_dev, ScriptReport::Edition::of(status),
                      searcher_of(path.data())};
  std::array parts{iovec{&report, sizeof report}, iovec{path.data(), std::strlen(path.data())}};
  agent.send(parts);
}

// Returns whether that has changed the path.
bool resolve_links(Path& path) {
  const auto file =
      static_cast<int>(::syscall(SYS_openat, AT_FDCWD, path.data(), O_PATH | O_CLOEXEC));
  if (file < 0) return false;
  const std::uint64_t before = hash_of(path.data());
  std::array<char, 32> link{};
  std::snprintf(link.data(), link.size(), "/proc/self/fd/%d", file);
  path = {};
  kernel::read_link(link.data(), std::span(path).first(path.size() - 1));
  ::syscall(SYS_close, file);
  return hash_of(path.data()) != before;
}

// The job may point a link on the way to a sourced file elsewhere, which makes that path its own.
// It has not thereby written the file, so that is reported under its real path too.
[[gnu::noinline]] void send_report(Use use, int folder, const char* name) {
  Path path = absolute_path(folder, name);
  if (std::string_view(name).ends_with(".pyc")) turn_bytecode_into_source(path);
  send_report(use, path);
  if (use == Use::read && !has_script_ending(path.data()) && !is_systems(path.data()) &&
      resolve_links(path))
    send_report(use, path);
}

// A module's bytecode and a package's metadata are no such files.
[[gnu::noinline]] void watch_python(int file, int folder, const char* name) {
  const int error = errno;
  const Path path = absolute_path(folder, name);
  if (!is_systems(path.data()) && !is_kernels(path.data()) &&
      std::strstr(path.data(), "/lib/python") == nullptr)
    watch_for_exec(file, path, [](const char* run) { send_report(Use::read, AT_FDCWD, run); });
  errno = error;
}

// A shell may have sourced a file of any name, which the job then rewrites for its next attempt. So
// a process reports each other name that it writes too, unless it remembers having done so for that
// very file: the name may be relative, or lead through a link that has moved.
bool is_newly_written(int folder, const char* name, int file) {
  static constinit std::array<std::atomic<std::uint64_t>, 512> hashes{};
  const int error = errno;
  struct stat status {};
  if (file >= 0) {
    ::syscall(SYS_fstat, file, &status);
  } else {
    ::syscall(SYS_newfstatat, folder, name, &status, 0);
  }
  errno = error;
  const std::uint64_t hash = hash_of(name) ^ (status.st_ino << 1) ^ (status.st_dev << 40);
  return hashes[hash / 2 % hashes.size()].exchange(hash) != hash;
}

// Call it only after a call on `name` has succeeded, so that the pointer is valid. `file` is
// the descriptor, if that call has opened one.
void report_if_script(Use use, int folder, const char* name, int file = -1) {
  if (!agent.is_found()) return;
  if (use != Use::placed && !has_script_ending(name) &&
      !(use == Use::read ? std::string_view(name).ends_with(".pyc")
                         : is_newly_written(folder, name, file))) {
    if (use == Use::read && is_python()) watch_python(file, folder, name);
    return;
  }
  const int error = errno;
  send_report(use, folder, name);
  errno = error;
}

// Tells `. env.conf` from `./model <input`. A shell has a file that it sources under its first
// number only for a moment: bash reads it whole, and dash and csh move it up. A redirection's file
// goes to a number that a script can name, by dup2, or has that number and stays open for a
// command. For `$(<step)` a shell reads until nothing comes. For `exec {fd}<list` bash does just
// what dash does to source, so in bash only a read of exactly the file's size counts.
class SourcedFiles {
 public:
  void enable() {
    is_shell_ = true;
    Path program{};  // `sh` may be bash too.
    kernel::read_link("/proc/self/exe", std::span(program).first(program.size() - 1));
    is_bash_ = std::string_view(program.data()).ends_with("/bash");
  }

  void on_open(int file, const char* name, Use use) {
    if (!is_shell_) return;
    file_ = use == Use::read && !has_script_ending(name) ? file : -1;
    asked_size_ = -1;
    if (file_ >= 0) note_path(name);
  }

  void on_other_use() {
    if (is_shell_) file_ = -1;
  }

  void on_read(int file, long asked_size, long size) {
    if (file < 0 || file != file_) return;
    asked_size_ = asked_size;
    if (size == 0 && asked_size != 0) on_other_use();
  }

  void on_close(int file) {
    if (file >= 0 && file == file_) report();
  }

 private:
  // Inlined, these two would take kilobytes of every caller's stack.
  [[gnu::noinline]] void note_path(const char* name) {
    const int error = errno;
    path_ = absolute_path(AT_FDCWD, name);
    errno = error;
  }

  [[gnu::noinline]] void report() {
    constexpr off_t size_max = 1 << 20;
    file_ = -1;
    const int error = errno;
    struct stat status {};
    if (kernel::get_status(path_.data(), status) && status.st_size <= size_max &&
        (!is_bash_ || asked_size_ == status.st_size) && !is_kernels(path_.data()))
      send_report(Use::read, AT_FDCWD, path_.data());
    errno = error;
  }

  bool is_shell_ = false;  // Which has one thread. In other programs nothing here is written.
  bool is_bash_ = false;
  int file_ = -1;
  long asked_size_ = -1;  // By the last read of `file_`.
  Path path_{};
};

constinit SourcedFiles sourced_files;

constinit NextDefinition<int(const char*, int, ...)> next_open("open64");
constinit NextDefinition<int(int, const char*, int, ...)> next_openat("openat64");
constinit NextDefinition<FILE*(const char*, const char*)> next_fopen("fopen64");
constinit NextDefinition<int(const char*, const char*)> next_rename("rename");
constinit NextDefinition<int(int, const char*, int, const char*)> next_renameat("renameat");
constinit NextDefinition<int(int, const char*, int, const char*, unsigned)> next_renameat2(
    "renameat2");

// The script in a command such as `bash -e run.job` or `python3.11 -W ignore model`. Null if this
// is no interpreter, or if its program is elsewhere and so its arguments are data.
const char* script_among(std::span<char* const> arguments) {
  struct Interpreter {
    std::string_view name;
    const char* options_with_program;
    const char* options_with_value;
  };
  static constexpr auto interpreters = std::to_array<Interpreter>({{"sh", "cs", "o"},
                                                                   {"bash", "cs", "oO"},
                                                                   {"dash", "cs", "o"},
                                                                   {"ksh", "cs", "o"},
                                                                   {"zsh", "cs", "o"},
                                                                   {"csh", "cs", ""},
                                                                   {"tcsh", "cs", ""},
                                                                   {"python", "cm", "WX"},
                                                                   {"perl", "eE", "I"},
                                                                   {"ruby", "e", "Ir"},
                                                                   {"julia", "eE", "JLpt"},
                                                                   {"lua", "", "el"},
                                                                   {"tclsh", "", ""},
                                                                   {"Rscript", "e", ""},
                                                                   {"node", "ep", "r"}});
  std::string_view name = program_invocation_short_name;
  name.remove_suffix(name.size() - (name.find_last_not_of("0123456789.") + 1));
  const auto* interpreter = std::ranges::find(interpreters, name, &Interpreter::name);
  if (interpreter == interpreters.end()) return nullptr;
  for (std::size_t index = 1; index < arguments.size(); ++index) {
    const std::string_view word = arguments[index];
    if (!word.starts_with('-')) return arguments[index];
    if (word.starts_with("--")) continue;
    if (word == "-" ||
        word.find_first_of(interpreter->options_with_program) != std::string_view::npos)
      break;
    if (std::strchr(interpreter->options_with_value, word.back()) != nullptr) ++index;
  }
  return nullptr;
}

[[gnu::constructor]] void find_definitions_and_agent(int count, char** arguments) {
  [](auto&... next) { (next.find(), ...); }(next_open, next_openat, next_fopen, next_rename,
                                            next_renameat, next_renameat2);
  agent.find(script_socket_variable);
  if (!agent.is_found()) return;
  constexpr auto shells =
      std::to_array<std::string_view>({"sh", "bash", "dash", "ksh", "zsh", "csh", "tcsh"});
  if (std::ranges::count(shells, program_invocation_short_name) > 0) {
    sourced_files.enable();
    ::pthread_atfork(on_command_start, nullptr, nullptr);
  }
  if (const char* script = script_among({arguments, static_cast<std::size_t>(count)})) {
    main_script_hash = hash_of(absolute_path(AT_FDCWD, script).data());
    send_report(Use::read, AT_FDCWD, script);
  }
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
  if (file >= 0) report_if_script(use, folder, name, file);
  if (file >= 0 && !is_openat) sourced_files.on_open(file, name, use);
  return file;
}

int report_rename(int result, int folder, const char* name) {
  if (result == 0)
    report_if_script(has_script_ending(name) ? Use::written : Use::placed, folder, name);
  return result;
}

// The argument at `Index` is the new name. From 2 on, the one before it is its folder. A link to a
// script does not make that the job's own.
template <std::size_t Index>
long make_entry(Next& next, auto... values) {
  const std::tuple arguments{values...};
  const auto* name = reinterpret_cast<const char*>(std::get<Index>(arguments));
  int folder = AT_FDCWD;
  if constexpr (Index >= 2) folder = static_cast<int>(std::get<Index - 1>(arguments));
  pass_write_gate();
  const long result = next(values...);
  const bool has_made_one =
      Index == 0 ? static_cast<int>(result) >= 0 : static_cast<int>(result) == 0;
  if (has_made_one && (Index == 0 || !has_script_ending(name)))
    report_if_script(Index == 0 ? Use::written : Use::placed, folder, name);
  return result;
}

long read_file(Next& next, long file, long buffer, long asked_size, auto... rest) {
  const long size = next(file, buffer, asked_size, rest...);
  sourced_files.on_read(static_cast<int>(file), asked_size, size);
  return size;
}

long close_file(Next& next, long file, auto... rest) {
  sourced_files.on_close(static_cast<int>(file));
  // As in `open_and_report`.
  return report_if_refused(next.is_found() ? next(file, rest...) : ::syscall(SYS_close, file));
}

long duplicate_file(Next& next, auto... arguments) {
  sourced_files.on_other_use();
  return next(arguments...);
}

}  // namespace

// After vfork the child's call reaches its parent's memory.
void on_command_start() { sourced_files.on_other_use(); }

TOCSIN_STAND_IN(read, read_file)
TOCSIN_STAND_IN(__read_chk, read_file)  // What _FORTIFY_SOURCE makes of it.
TOCSIN_STAND_IN(close, close_file)
TOCSIN_STAND_IN(dup2, duplicate_file)
TOCSIN_STAND_IN(creat, make_entry<0>)
TOCSIN_STAND_IN(creat64, make_entry<0>)
TOCSIN_STAND_IN_FOR_LIBC(link, "2.2.5", make_entry<1>)
TOCSIN_STAND_IN_FOR_LIBC(symlink, "2.2.5", make_entry<1>)
TOCSIN_STAND_IN(symlinkat, make_entry<2>)
TOCSIN_STAND_IN(linkat, make_entry<3>)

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
// A program that is built with _FORTIFY_SOURCE calls these where it gives no mode, as tcsh does.
int our_checked_open(const char* name, int flags) asm("__open_2");
[[gnu::alias("__open_2")]] int our_checked_open64(const char* name, int flags) asm("__open64_2");
#pragma GCC visibility pop

int our_checked_open(const char* name, int flags) { return our_open(name, flags, mode_t{0}); }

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
  if (file != nullptr) report_if_script(use, AT_FDCWD, name, ::fileno(file));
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
