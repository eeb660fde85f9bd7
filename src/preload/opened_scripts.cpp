// Tells the agent which scripts and modules this process reads or writes, so that a restart or a
// replacement does not run another edition of one (agent/code/script_record.hpp). For any other
// file, the functions here only look at the end of its name.
//
// They may be called in a signal handler or after vfork, and so allocate only on the stack.
#include <fcntl.h>
#include <sys/auxv.h>

#include <cerrno>
#include <cstdarg>
#include <cstddef>
#include <cstdlib>

#include "base/script_report.hpp"
#include "preload/agent_socket.hpp"
#include "preload/next_definition.hpp"
#include "preload/own_libraries.hpp"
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

[[gnu::noinline]] void send_report(Use use, int folder, const char* name) {
  Path path = absolute_path(folder, name);
  if (std::string_view(name).ends_with(".pyc")) turn_bytecode_into_source(path);
  struct stat status {};
  if (is_systems(path.data()) || !kernel::get_status(path.data(), status) ||
      !S_ISREG(status.st_mode)) {
    return;
  }
  ScriptReport report{use, status.st_dev, ScriptReport::Edition::of(status),
                      searcher_of(path.data())};
  std::array parts{iovec{&report, sizeof report}, iovec{path.data(), std::strlen(path.data())}};
  agent.send(parts);
}

// Call it only after a call on `name` has succeeded, so that the pointer is valid.
void report_if_script(Use use, int folder, const char* name) {
  const bool is_bytecode = use == Use::read && std::string_view(name).ends_with(".pyc");
  if (!agent.is_found() || !(is_bytecode || has_script_ending(name))) return;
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
