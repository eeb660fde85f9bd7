#include "launch/replay.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sodium.h>
#include <sys/stat.h>

#include <cstring>
#include <filesystem>
#include <fstream>
#include <regex>
#include <unordered_map>

#include "agent/output/transcript.hpp"
#include "agent/output/unprinted_lines.hpp"
#include "base/checksum.hpp"
#include "base/error.hpp"
#include "base/mapping.hpp"
#include "base/mark_file.hpp"
#include "launch/checkpoint_folder.hpp"

namespace tocsin::launch {
namespace {

namespace fs = std::filesystem;

constexpr const char* keeping_mark = ".tocsin-printed-is-kept";
// The run has printed to a file. This has the size and checksum of what that file
// held before, and its time of birth. Then come the same of when a job last ended, with the time of
// the last write.
constexpr std::string_view stream_start_prefix = ".tocsin-printed-from.";

enum class Target : std::uint8_t { device, pipe, fresh_file, appended_file };

Target target_of(int stream) {
  struct stat status {};
  if (::fstat(stream, &status) < 0 || S_ISCHR(status.st_mode)) return Target::device;
  if (!S_ISREG(status.st_mode)) return Target::pipe;
  return (::fcntl(stream, F_GETFL) & O_APPEND) != 0 ? Target::appended_file : Target::fresh_file;
}

bool is_replayed(int stream, const RunOptions& options) {
  if (options.is_step) return target_of(stream) != Target::device;
  return (options.requeues || options.skips_if_finished.value_or(false)) &&
         target_of(stream) == Target::fresh_file;
}

// The text is valid for as long as `mappings` is.
std::string_view map_text(const fs::path& path, std::vector<Mapping>& mappings) {
  const Descriptor file(
      checked(::open(path.c_str(), O_RDONLY | O_CLOEXEC), "read " + path.string()));
  const auto size = static_cast<std::size_t>(::lseek(file.get(), 0, SEEK_END));
  const Mapping& mapping = mappings.emplace_back(Mapping::read_only(file.get(), size));
  if (size > 0 && !mapping) throw_system_error("read " + path.string());
  return {reinterpret_cast<const char*>(mapping.bytes().data()), size};
}

struct Piece {
  agent::PieceHeader header;
  std::uint64_t node = 0;
  std::string_view text;
};

// In the order in which they were printed. A host that was started by hand gets only its own.
std::vector<Piece> read_pieces(const RunOptions& options, std::vector<Mapping>& mappings) {
  const std::string& folder = options.job.protect->folder;
  const std::regex pattern(std::string(agent::transcript_prefix) + R"((\d{1,9})-of-(\d{1,9})\..*)");
  std::vector<Piece> pieces;
  std::map<std::uint64_t, std::set<std::uint64_t>> nodes_by_count;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    const std::string name = entry.path().filename();
    std::smatch found;
    if (!std::regex_match(name, found, pattern)) continue;
    Piece piece{.node = std::stoul(found[1])};
    if (options.host_index && piece.node / options.local_nodes != *options.host_index) continue;
    nodes_by_count[std::stoul(found[2])].insert(piece.node);
    // A crash may have cut the last piece short. No checkpoint had followed that one.
    for (std::string_view rest = map_text(entry, mappings); rest.size() > sizeof piece.header;) {
      const std::int64_t earliest = piece.header.time_ns;
      std::memcpy(&piece.header, rest.data(), sizeof piece.header);
      piece.header.time_ns = std::max(piece.header.time_ns, earliest);
      piece.text = rest.substr(sizeof piece.header, piece.header.size);
      if (piece.text.empty() || piece.text.size() < piece.header.size) break;
      pieces.push_back(piece);
      rest.remove_prefix(sizeof piece.header + piece.text.size());
    }
  }
  const auto is_whole = [](const auto& job) { return job.second.size() >= job.first; };
  if (is_output_of_step_captured(options) && !options.host_index &&
      std::ranges::none_of(nodes_by_count, is_whole)) {
    throw Error(fmt::format(
        "the step's earlier output cannot be printed again, since some is missing from {}\n"
        "  With a folder on each host, give the step's output to `>>`, and not to `>` or a pipe.",
        folder));
  }
  std::ranges::stable_sort(pieces, {}, [](const Piece& piece) { return piece.header.time_ns; });
  return pieces;
}

std::string_view take_line(std::string_view& text) {
  const std::string_view line = text.substr(0, std::min(text.find('\n'), text.size() - 1) + 1);
  text.remove_prefix(line.size());
  return line;
}

// What a stream's file holds before the place where the next line goes.
struct Printed {
  explicit Printed(int stream) {
    const std::string link = fmt::format("/proc/self/fd/{}", stream);
    size = target_of(stream) == Target::appended_file
               ? fs::file_size(link)
               : static_cast<std::size_t>(::lseek(stream, 0, SEEK_CUR));
    struct statx status {};
    ::statx(stream, "", AT_EMPTY_PATH, STATX_MTIME | STATX_BTIME, &status);
    born = fmt::format("{}.{}", status.stx_btime.tv_sec, status.stx_btime.tv_nsec);
    written = fmt::format("{}.{}", status.stx_mtime.tv_sec, status.stx_mtime.tv_nsec);
    // Somebody else's shell may have opened the file.
    if (::access(link.c_str(), R_OK) == 0) text = map_text(link, mappings).substr(0, size);
  }

  [[nodiscard]] std::uint64_t checksum_before(std::size_t end) const {
    return checksum(std::as_bytes(std::span(text.substr(0, end))));
  }

  std::vector<Mapping> mappings;
  std::size_t size = 0;
  std::string_view text;
  std::string born, written;
};

fs::path note_of(int stream, const RunOptions& options) {
  const fs::path name = fs::read_symlink(fmt::format("/proc/self/fd/{}", stream));
  return fs::path(options.job.protect->folder) /
         name_of_note(stream_start_prefix, fmt::format("{} {}", stream, name.string()));
}

// Removes from `pieces` each line that the stream's file has got since the run first printed there.
// Lines are counted, and not compared in order, since those of different nodes may pass each other.
// Returns whether the file may have any output of the run's.
bool drop_lines_in_file(int stream, const fs::path& note, std::vector<Piece>& pieces) {
  const Printed file(stream);
  std::size_t start = file.size;
  std::size_t end = 0;
  std::uint64_t start_checksum = 0;
  std::uint64_t end_checksum = 0;
  std::string born, written;
  std::ifstream noted(note);
  noted >> start >> start_checksum >> born;
  const bool is_changed =
      noted >> end >> end_checksum >> written && file.checksum_before(end) != end_checksum;
  // Other runs may have printed the very same into a file that was emptied or made anew. `>` does
  // that in each run of the script, and a second try would repeat its lines there in any case.
  const bool may_be_emptied =
      target_of(stream) == Target::fresh_file || (file.size == end && !is_changed);
  const bool may_be_others = born != file.born || (may_be_emptied && written != file.written);
  // In a file that has been made anew, that place may be amid the lines of another step.
  const bool is_same_file =
      start < file.text.size() && file.checksum_before(start) == start_checksum;
  const std::string_view held = is_same_file ? file.text.substr(start) : "";
  std::unordered_map<std::string_view, std::ptrdiff_t> counts;
  for (std::string_view rest = held; !rest.empty();) ++counts[take_line(rest)];

  std::vector<Piece> missing;
  bool has_any = false;
  bool is_in_mid_line = false;
  for (const Piece& piece : pieces) {
    for (std::string_view rest = piece.text; !rest.empty();) {
      const std::string_view line = take_line(rest);
      const bool is_part = std::exchange(is_in_mid_line, line.back() != '\n') || is_in_mid_line;
      const bool is_held = is_part ? held.find(line) != std::string_view::npos : counts[line]-- > 0;
      if (!is_held) missing.push_back({piece.header, piece.node, line});
      has_any |= is_held;
    }
  }
  // Or it may be where another run now begins, which prints some of the same lines.
  if (has_any && !may_be_others && (!is_changed || missing.empty())) {
    pieces = std::move(missing);
  } else {
    std::ofstream(note) << file.size << ' ' << file.checksum_before(file.size) << ' ' << file.born;
  }
  return is_same_file || (start < file.size && target_of(stream) == Target::appended_file);
}

}  // namespace

bool needs_transcripts(const RunOptions& options) {
  return options.is_step || is_replayed(STDOUT_FILENO, options) ||
         is_replayed(STDERR_FILENO, options);
}

bool is_output_of_step_captured(const RunOptions& options) {
  const Target target = target_of(STDOUT_FILENO);
  return options.is_step && (target == Target::pipe || target == Target::fresh_file);
}

void prepare_transcripts(const std::string& folder, const RunOptions& options, bool begins_afresh) {
  if (options.inherited.needs_transcripts && !leave_mark(folder, keeping_mark))
    throw_system_error("write to " + options.job.protect->folder);
  if (!begins_afresh) return;
  std::error_code ignored;
  for (const fs::path& path : fs::directory_iterator(folder, ignored)) {
    if (path.filename().string().starts_with(agent::transcript_prefix)) fs::remove(path, ignored);
  }
}

void keep_transcript(const agent::AgentSettings& job, std::size_t node,
                     agent::OutputForwarder& output) {
  if (!has_checkpoint_folder(job)) return;
  const std::string& folder = job.protect->checked_folder;
  if (::access((folder + '/' + keeping_mark).c_str(), F_OK) < 0) return;
  const std::string name = fmt::format("{}{}-of-{}.{:x}", agent::transcript_prefix, node,
                                       job.founder_count(), randombytes_random());
  // The file shows that this node shares the folder. The forwarder reports any failure.
  std::ignore = leave_mark(folder, name);
  output.keep_transcript(folder + '/' + name);
}

void replay_output(RunOptions& options) try {
  if (!needs_transcripts(options) || options.joins) return;
  const std::string& folder = options.job.protect->folder;
  make_checkpoint_folder(folder);
  std::vector<Mapping> mappings;
  std::vector<Piece> all;
  const bool goes_on = options.requeues ? has_saved_anything(options) : has_finished(options);
  if (goes_on) all = read_pieces(options, mappings);
  std::vector<Piece> due;
  for (const int stream : {STDOUT_FILENO, STDERR_FILENO}) {
    if (!is_replayed(stream, options)) continue;
    const fs::path note = note_of(stream, options);
    const bool is_due = options.is_step || fs::exists(note);
    if (!is_due) std::ignore = leave_mark(folder, note.filename());
    std::vector<Piece> pieces;
    std::ranges::copy_if(all, std::back_inserter(pieces), [&](const Piece& piece) {
      return is_due && piece.header.stream == stream;
    });
    if (!pieces.empty()) agent::forget_unprinted_lines(folder, stream);
    const bool is_new =
        target_of(stream) == Target::pipe || !drop_lines_in_file(stream, note, pieces);
    if (stream == STDOUT_FILENO)
      options.inherited.has_new_output = options.is_step && !goes_on && is_new;
    due.insert(due.end(), pieces.begin(), pieces.end());
  }
  std::ranges::stable_sort(due, {}, [](const Piece& piece) { return piece.header.time_ns; });
  agent::Sinks sinks(STDOUT_FILENO, STDERR_FILENO);
  for (const Piece& piece : due) {
    (piece.header.stream == STDOUT_FILENO ? sinks.output() : sinks.errors())
        .write(piece.node, piece.text);
  }
  if (const agent::FlushReply reply = sinks.flush({}); reply.error != 0)
    throw Error(in_words(reply));
} catch (const fs::filesystem_error& error) {
  throw Error(fmt::format("cannot print the run's earlier output again: {}", error.what()));
}

void note_end_of_output(const RunOptions& options) try {
  if (!has_checkpoint_folder(options.job) || options.joins) return;
  for (const int stream : {STDOUT_FILENO, STDERR_FILENO}) {
    if (!is_replayed(stream, options) || target_of(stream) == Target::pipe) continue;
    const fs::path note = note_of(stream, options);
    std::size_t start = 0;
    std::uint64_t start_checksum = 0;
    std::string born;
    if (!(std::ifstream(note) >> start >> start_checksum >> born)) continue;
    const Printed file(stream);
    const std::string text = fmt::format("{} {} {} {} {} {}\n", start, start_checksum, born,
                                         file.size, file.checksum_before(file.size), file.written);
    // It is not emptied first, so a full disk leaves the start there.
    std::fstream(note, std::ios::in | std::ios::out) << text;
  }
} catch (const std::exception&) {
  // The note of the start still stands.
}

std::vector<std::uint64_t> inodes_of_streams() {
  std::vector<std::uint64_t> inodes;
  for (const int stream : {STDOUT_FILENO, STDERR_FILENO}) {
    struct stat status {};
    if (::fstat(stream, &status) == 0 && S_ISREG(status.st_mode)) inodes.push_back(status.st_ino);
  }
  return inodes;
}

}  // namespace tocsin::launch
