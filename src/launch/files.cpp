#include "launch/files.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <map>
#include <random>
#include <utility>

#include "agent/code/pinned_files.hpp"
#include "base/error.hpp"
#include "base/trusted_links.hpp"
#include "base/undelegated.hpp"

namespace tocsin::launch {
namespace {

constexpr std::size_t key_size_min = 32;
constexpr std::size_t file_size_max = std::size_t{16} << 20;

std::map<std::string, std::string> emptied_pipes;  // What each held, by its path.

Descriptor open_to_read(const std::string& path) {
  Descriptor file = open_undelegated_in(AT_FDCWD, path.c_str(), O_RDONLY);
  if (!file) throw_system_error("open " + path);
  return file;
}

std::string read_all(const Descriptor& file, const std::string& path) {
  std::string text;
  std::array<char, 65536> block;
  while (const ssize_t size =
             checked(::read(file.get(), block.data(), block.size()), "read " + path)) {
    text.append(block.data(), static_cast<std::size_t>(size));
    if (text.size() > file_size_max) throw Error(path + " is too large: the limit is 16 MiB");
  }
  return text;
}

}  // namespace

std::string read_file(const std::string& path) {
  const Descriptor file = open_to_read(path);
  std::string text = read_all(file, path);
  struct statfs system {};
  if (::fstatfs(file.get(), &system) == 0 && system.f_type == PIPEFS_MAGIC)
    emptied_pipes[path] += text;
  return text;
}

void refill_pipes() {
  for (const auto& [path, text] : std::exchange(emptied_pipes, {})) {
    const Descriptor pipe(::open(path.c_str(), O_WRONLY | O_NONBLOCK | O_CLOEXEC));
    const int size = static_cast<int>(text.size());
    if (::fcntl(pipe.get(), F_GETPIPE_SZ) < size) ::fcntl(pipe.get(), F_SETPIPE_SZ, size);
    if (::write(pipe.get(), text.data(), text.size()) != size)
      throw Error(fmt::format("the pipe {} cannot be passed on\n  Give a file instead.", path));
  }
}

void replace_file(const std::string& path, const std::string& text) {
  // The way may be shared, so nothing that another user has put there is written through.
  const std::filesystem::path absolute = std::filesystem::absolute(path);
  const std::string action = "write " + path;
  const auto check_way = [&](Descriptor opened) {
    if (!opened && errno == ELOOP) {
      throw Error(
          fmt::format("the way to {} has another user's link in it\n"
                      "  If you trust that link, name the file by its real path.",
                      path));
    }
    checked(opened.get(), action);
    return opened;
  };
  // Renaming over /dev/stdout, or over a link, would destroy it.
  struct stat status {};
  const bool in_place = ::lstat(path.c_str(), &status) == 0 && !S_ISREG(status.st_mode) &&
                        (status.st_uid == ::geteuid() || status.st_uid == 0);
  const std::string name = absolute.filename();
  const std::string draft = fmt::format("{}.{:08x}.draft", name, std::random_device()());
  constexpr int flags = O_WRONLY | O_CREAT | O_CLOEXEC;
  const Descriptor folder =
      in_place ? Descriptor()
               : check_way(open_folder_by_trusted_links(absolute.parent_path().string()));
  const Descriptor file =
      check_way(in_place ? open_file_by_trusted_links(absolute.string(), flags | O_TRUNC)
                         : Descriptor(::openat(folder.get(), draft.c_str(), flags | O_EXCL, 0666)));
  try {
    for (std::string_view rest = text; !rest.empty();) {
      rest.remove_prefix(checked(::write(file.get(), rest.data(), rest.size()), action));
    }
    if (!in_place)
      checked(::renameat(folder.get(), draft.c_str(), folder.get(), name.c_str()), action);
  } catch (const Error&) {
    if (!in_place) ::unlinkat(folder.get(), draft.c_str(), 0);
    throw;
  }
}

Bytes read_key_file(const std::string& path) {
  const Descriptor file = open_to_read(path);
  struct stat status {};
  checked(::fstat(file.get(), &status), "examine " + path);
  if ((status.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    throw Error(
        fmt::format("the key file {0} is open to other users\n  Run `chmod 600 {0}`.", path));
  }
  const std::string key = read_all(file, path);
  if (key.size() < key_size_min) {
    throw Error(
        fmt::format("the key file {0} holds {1} bytes, and a key needs {2} or more\n"
                    "  Make one with `(umask 077; head -c {2} /dev/urandom > {0})`.",
                    path, key.size(), key_size_min));
  }
  const ByteView bytes = std::as_bytes(std::span(key));
  return {bytes.begin(), bytes.end()};
}

void prepare_event_log(const std::string& path, bool shared) {
  const int flags = O_WRONLY | O_CREAT | O_CLOEXEC | (shared ? 0 : O_TRUNC);
  if (open_file_by_trusted_links(path, flags, 0644)) return;
  if (errno != ELOOP && errno != EMLINK) throw_system_error("write events to " + path);
  throw Error(
      fmt::format("the way to the --events file {} may have another user's link in it\n"
                  "  If you trust that link, name the file by its real path.",
                  path));
}

std::string prepare_output_folder(const std::string& path) {
  std::string absolute = std::filesystem::absolute(path);
  std::filesystem::path above;
  for (const std::filesystem::path& name : std::filesystem::path(absolute)) {
    if (const Descriptor folder = open_folder_by_trusted_links(above.string()))
      ::mkdirat(folder.get(), name.c_str(), 0777);  // Other hosts may be making it too.
    above /= name;
  }
  if (!open_folder_by_trusted_links(absolute) && errno == ELOOP) {
    throw Error(
        fmt::format("the way to the --output-dir {} has another user's link in it\n"
                    "  If you trust that link, name the folder by its real path.",
                    path));
  }
  checked(::access(path.c_str(), W_OK | X_OK), "write output to " + path);
  return absolute;
}

std::string working_folder() {
  const char* named = std::getenv("PWD");
  std::error_code ignored;
  const bool is_current =
      named != nullptr && named[0] == '/' && std::filesystem::equivalent(named, ".", ignored);
  return is_current ? named : std::filesystem::current_path().string();
}

std::string find_program(const std::string& program, std::span<const std::string> variables) {
  if (agent::search_path(program, variables)) return program;
  const bool bare = program.find('/') == std::string::npos;
  std::error_code ignored;
  if (std::filesystem::is_regular_file(program, ignored)) {
    if (::access(program.c_str(), X_OK) == 0) return bare ? "./" + program : program;
    throw Error(
        fmt::format("cannot run {0}: it is not executable\n  If it is source code, compile it with "
                    "mpicc, mpicxx or mpifort. If not, run `chmod +x {0}`.",
                    program));
  }
  throw Error(fmt::format(
      "cannot run {}: no such program was found{}\n  Check the spelling, and that it is "
      "on every machine.",
      program, bare ? " in PATH or in this folder" : ""));
}

std::filesystem::path installation_folder() {
  return std::filesystem::read_symlink("/proc/self/exe").parent_path().parent_path();
}

}  // namespace tocsin::launch
