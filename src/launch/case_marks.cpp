#include "launch/case_marks.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <filesystem>

#include "agent/children/async_exec.hpp"
#include "agent/children/inherited_files.hpp"
#include "agent/children/input_spool.hpp"
#include "agent/code/opaque_wrapper.hpp"
#include "agent/code/pinned_files.hpp"
#include "base/build_id.hpp"
#include "base/checksum.hpp"
#include "base/pipe.hpp"
#include "launch/options.hpp"
#include "launch/own_files.hpp"
#include "launch/programs.hpp"
#include "launch/remote/launch_commands.hpp"

namespace tocsin::launch {
namespace {

constexpr std::size_t pipe_compared_max = agent::InputDigest::head_size;
constexpr off_t inherited_compared_max = 64 << 20;
// The numbers that every shell can redirect. Higher ones are what an editor or a daemon has leaked.
constexpr int redirected_max = 9;
constexpr Duration pipe_patience = 500ms;

std::uint64_t checksum_of(const std::string& text) {
  return checksum(std::as_bytes(std::span(text)));
}

CaseMark make_mark(std::string_view kind, std::uint64_t value, std::string difference) {
  const std::string prefix = fmt::format(".tocsin-{}.", kind);
  return {prefix, fmt::format("{}{:016x}", prefix, value), std::move(difference)};
}

CaseMark mark_output(int number, std::uint64_t value) {
  return make_mark(fmt::format("output-{}", number), value, "");
}

// Empty unless the pipe soon has `size` bytes, or has all that it will get.
std::string peek_at_pipe(std::size_t size) {
  const Instant deadline = Clock::now() + pipe_patience;
  for (int ready = 0; std::cmp_less(ready, size);) {
    pollfd closing{.fd = STDIN_FILENO};
    if (::poll(&closing, 1, 5) > 0) break;
    if (::ioctl(STDIN_FILENO, FIONREAD, &ready) < 0 || Clock::now() > deadline) return "";
  }
  const Pipe copy = make_pipe();
  std::string text(
      std::max<ssize_t>(::tee(STDIN_FILENO, copy.writing.get(), size, SPLICE_F_NONBLOCK), 0), '\0');
  const bool is_read =
      !text.empty() && ::read(copy.reading.get(), text.data(), text.size()) == std::ssize(text);
  return is_read ? text : "";
}

std::string start_of_input() {
  struct stat status {};
  if (::fstat(STDIN_FILENO, &status) < 0) return "";
  if (S_ISFIFO(status.st_mode)) return peek_at_pipe(pipe_compared_max);
  if (!S_ISREG(status.st_mode)) return "";
  std::string text(pipe_compared_max, '\0');
  text.resize(std::max<ssize_t>(::pread(STDIN_FILENO, text.data(), text.size(), 0), 0));
  return text;
}

agent::InputDigest digest_of(int file, off_t start, std::uint64_t length_max) {
  RunningChecksum hash;
  Bytes block(1 << 20);
  std::uint64_t length = 0;
  while (length < length_max) {
    const ssize_t size = ::pread(file, block.data(), std::min(block.size(), length_max - length),
                                 start + static_cast<off_t>(length));
    if (size <= 0) break;
    hash.add(ByteView(block).first(size));
    length += size;
  }
  return {length, length < length_max, hash.value()};
}

void identify_input(Inherited& inherited) {
  struct stat status {};
  if (::fstat(STDIN_FILENO, &status) < 0) return;
  if (S_ISCHR(status.st_mode) && agent::InputSpool().is_empty())
    inherited.input_digests = {{.is_whole = true}};
  if (!S_ISREG(status.st_mode)) return;
  const off_t start = ::lseek(STDIN_FILENO, 0, SEEK_CUR);
  const agent::InputDigest whole = digest_of(STDIN_FILENO, start, UINT64_MAX);
  inherited.input_digests = {digest_of(STDIN_FILENO, start, agent::InputDigest::head_size), whole};
  if (status.st_nlink > 0 && whole.length > 0) inherited.input = whole.checksum;
}

// `3<input` names a file, as an argument does. But it may as well be a lock or a list of the
// caller's, so the same contents under another name will do too.
std::optional<CaseMark> mark_inherited_input(int number) {
  struct stat status {};
  if ((::fcntl(number, F_GETFL) & (O_WRONLY | O_PATH)) != 0 || ::fstat(number, &status) < 0 ||
      !S_ISREG(status.st_mode)) {
    return std::nullopt;
  }
  std::error_code ignored;
  const std::uint64_t name =
      checksum_of(std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", number), ignored));
  const bool has_name = status.st_nlink > 0;
  const std::uint64_t contents = has_name && status.st_size > inherited_compared_max
                                     ? name
                                     : digest_of(number, 0, UINT64_MAX).checksum;
  const std::string kind = fmt::format("descriptor-{}", number);
  const std::string rest = fmt::format(
      " on descriptor {0}\n  If the job does not read that, close it, as by `{0}<&-`.", number);
  CaseMark mark = make_mark(kind, contents, "had another file" + rest);
  // A caller's lock is no input.
  if (number <= redirected_max && status.st_size > 0 && agent::locks_held_by(number).empty())
    mark.difference_if_new = "had no input" + rest;
  mark.name_as_output = mark_output(number, name).name;
  if (has_name) mark.alias = make_mark(kind, name, "").name;
  return mark;
}

// The job's working folder may be renamed with all that is in it, so the way from there will do
// too.
CaseMark mark_folder_of_program(const RunOptions& options, std::size_t appnum) {
  const agent::AppContext& program = options.job.app_contexts[appnum];
  const std::filesystem::path job_folder = real_working_folder(options);
  std::error_code ignored;
  const std::filesystem::path real =
      std::filesystem::canonical(job_folder / program.folder, ignored);
  const std::string kind = fmt::format("folder{}", appnum);
  CaseMark mark = make_mark(kind, checksum_of(real),
                            fmt::format("ran {} in another folder than {} leads to now",
                                        program.command.front(), program.folder));
  mark.alias = make_mark(kind, checksum_of(real.lexically_relative(job_folder)), "").name;
  return mark;
}

// A bare name means another program after `module load`, and a path once a symbolic link on it has
// been pointed elsewhere. A path may lead to a copy, as it does if its folder has been moved.
std::optional<CaseMark> mark_program(const std::string& kind, const std::string& program,
                                     const std::filesystem::path& folder, Words variables) {
  std::error_code error;
  if (const auto found = agent::search_path(program, variables)) {
    return make_mark(kind, checksum_of(std::filesystem::canonical(*found, error)),
                     "found another " + program + " in its PATH");
  }
  const std::string real = std::filesystem::canonical(folder / program, error);
  if (error) return std::nullopt;
  CaseMark mark =
      make_mark(kind, checksum_of(real),
                fmt::format("ran another program than {} leads to now, {}", program, real));
  const Descriptor file(::open(real.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (const std::uint64_t code = checksum_of_code(file.get()))
    mark.alias = make_mark(kind, code, "").name;
  return mark;
}

std::vector<CaseMark> mark_programs(const RunOptions& options) {
  std::vector<agent::AppContext> programs = options.job.app_contexts;
  if (programs.empty()) programs.push_back({.command = options.job.command});
  std::vector<CaseMark> marks;
  for (std::size_t appnum = 0; appnum < programs.size(); ++appnum) {
    const agent::AppContext& program = programs[appnum];
    const std::vector<std::string> variables = variables_for(program, options.job);
    const std::filesystem::path folder = real_working_folder(options) / program.folder;
    const auto add = [&](std::string kind, const std::string& name) {
      if (appnum > 0) kind += std::to_string(appnum);
      if (auto mark = mark_program(kind, name, folder, variables))
        marks.push_back(std::move(*mark));
    };
    add("program", program.command.front());
    // As in `numactl model`. The tracer notes the links that a wrapper follows, but not its search.
    const std::string wrapped =
        agent::ExecutedCommand{folder, agent::searched_folders(variables), program.command}
            .find_mpi_program();
    if (agent::search_path(wrapped, variables)) add("wrapped", wrapped);
    if (!program.folder.empty()) marks.push_back(mark_folder_of_program(options, appnum));
  }
  return marks;
}

}  // namespace

std::string show_command(const RunOptions& options, Words program) {
  std::string text;
  for (const auto* variables : {&options.job.environment, &options.passed_variables}) {
    for (const std::string& variable : *variables) text += "-x " + shell_word(variable) + " ";
  }
  if (!options.working_folder.empty()) text += "--wdir " + shell_word(options.working_folder) + " ";
  if (!options.run_id.empty()) text += "--run-id " + shell_word(options.run_id) + " ";
  for (const std::string& word : program) text += shell_word(word) + " ";
  if (!text.empty()) text.back() = '\n';
  return text;
}

std::filesystem::path real_working_folder(const RunOptions& options) {
  std::error_code ignored;
  return std::filesystem::canonical(options.working_folder.empty() ? "." : options.working_folder,
                                    ignored);
}

std::vector<CaseMark> case_marks(const RunOptions& options) {
  std::vector<CaseMark> marks = mark_programs(options);
  marks.push_back(make_mark("id", checksum_of(options.run_id),
                            options.run_id.empty() ? "was begun with a --run-id"
                                                   : "was begun with another --run-id, or none"));
  // Restored ranks keep their links, and could not talk to a process that they spawned.
  marks.push_back(make_mark("checksums", options.job.checksums ? 1 : 0,
                            fmt::format("ran with --checksums {}, and can go on only so",
                                        options.job.checksums ? "off" : "on")));
  marks.push_back(make_mark("transport", options.libfabric ? 1 : 0,
                            fmt::format("ran with --transport {}, and can go on only so",
                                        options.libfabric ? "tcp" : "libfabric")));
  for (const int number : agent::inheritable_descriptors()) {
    if (std::optional<CaseMark> mark = mark_inherited_input(number)) marks.push_back(*mark);
  }
  const Inherited& inherited = options.inherited;
  if (inherited.input)
    marks.push_back(make_mark("input", *inherited.input, "had another standard input"));
  if (inherited.input_start)
    marks.push_back(make_mark("input-start", *inherited.input_start, "had another standard input"));
  return marks;
}

std::map<int, CaseMark> mark_inherited_outputs() {
  const auto link = [](int number) { return fmt::format("/proc/self/fd/{}", number); };
  std::map<int, CaseMark> marks;
  std::error_code ignored;
  for (const int number : agent::inheritable_descriptors()) {
    const std::filesystem::path path = std::filesystem::read_symlink(link(number), ignored);
    // After `3>&1` it is the batch job's log, of which each has its own.
    if (number > redirected_max || (::fcntl(number, F_GETFL) & O_ACCMODE) != O_WRONLY ||
        !is_regular_file(path, ignored) || equivalent(path, link(STDOUT_FILENO), ignored) ||
        equivalent(path, link(STDERR_FILENO), ignored))
      continue;
    marks[number] = mark_output(number, checksum_of(path));
    marks[number].alias = mark_output(number, checksum_of(relative(path, ignored))).name;
  }
  return marks;
}

std::vector<std::uint64_t> inodes_of_streams() {
  std::vector<std::uint64_t> inodes;
  for (const int stream : {STDOUT_FILENO, STDERR_FILENO}) {
    struct stat status {};
    if (::fstat(stream, &status) == 0 && S_ISREG(status.st_mode)) inodes.push_back(status.st_ino);
  }
  return inodes;
}

Inherited identify_inherited(const RunOptions& options) {
  // The ranks get these from the command line, whatever the launcher has inherited.
  VariableNames given;
  for (const std::string& setting : options.job.environment)
    given.insert(setting.substr(0, setting.find('=')));
  Inherited inherited{.variables = list_variables(given)};
  if (has_run_rewritten_input(options)) return inherited;
  identify_input(inherited);
  if (const std::string start = start_of_input(); !start.empty())
    inherited.input_start = checksum_of(start);
  return inherited;
}

}  // namespace tocsin::launch
