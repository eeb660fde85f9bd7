#include "agent/code/script_record.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <climits>
#include <cstring>
#include <filesystem>
#include <vector>

#include "agent/topics.hpp"
#include "base/build_id.hpp"
#include "base/checksum.hpp"

namespace tocsin::agent {
namespace {

namespace fs = std::filesystem;
using board::CodeFile;
using Kind = CodeFile::Kind;
using Use = ScriptReport::Use;

// A job that writes scripts without end must not fill the agents' memory. Further ones are taken
// for the user's, so a change to one refuses a restart.
constexpr std::size_t written_max = 16384;
constexpr std::uint64_t checksum_of_lost_edition = 2;  // That of a file is odd.

// Zero if the agent does not see that file, as when the process is in a container.
std::uint64_t checksum_as_reported(const ScriptReport& report, const std::string& path) {
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  struct stat status {};
  if (::fstat(file.get(), &status) < 0 || status.st_dev != report.device) return 0;
  if (!S_ISREG(status.st_mode) || is_elf_file(file.get())) return 0;
  const std::uint64_t checksum = checksum_of_code(file.get());
  ::fstat(file.get(), &status);
  return ScriptReport::Edition::of(status) == report.edition ? checksum : checksum_of_lost_edition;
}

bool is_reported_file(const fs::path& path, const ScriptReport& report) {
  struct stat status {};
  return ::stat(path.c_str(), &status) == 0 && status.st_dev == report.device &&
         status.st_ino == report.edition.inode;
}

// The name by which a search finds the script: "physics" for physics.py and physics/__init__.py.
std::string module_name(const fs::path& path) {
  return path.stem() == "__init__" ? path.parent_path().filename() : path.stem();
}

// Whether the file was written, moved or linked to `path` after that time. A new entry in a folder
// sets both the folder's ctime and its mtime, whereas renaming the folder sets only its ctime.
bool has_arrived_since(fs::path path, std::int64_t time_ns) {
  for (; path.has_relative_path(); path = path.parent_path()) {
    struct stat status {};
    if (::lstat(path.c_str(), &status) < 0) return true;
    const std::int64_t changed_ns = status.st_ctim.tv_sec * 1'000'000'000 + status.st_ctim.tv_nsec;
    const bool has_new_entry =
        S_ISDIR(status.st_mode) && changed_ns == ScriptReport::Edition::of(status).modified_ns;
    if (changed_ns >= time_ns && !has_new_entry) return true;
  }
  return false;
}

}  // namespace

ScriptRecord::ScriptRecord(const AgentContext& context, store::DiskThread& thread,
                           std::shared_ptr<PinnedFiles> files)
    : node_(context.node), thread_(thread), files_(std::move(files)) {
  if (!context.settings.protect) {
    socket_.emplace(context.loop, sizeof(ScriptReport) + PATH_MAX,
                    std::bind_front(&ScriptRecord::on_datagram, this));
  }
  variable_ = fmt::format("{}={}", script_socket_variable, socket_ ? socket_->name() : "");
}

void ScriptRecord::on_datagram(std::string_view datagram) {
  ScriptReport report;
  if (datagram.size() <= sizeof report || datagram[sizeof report] != '/') return;
  std::memcpy(&report, datagram.data(), sizeof report);
  on_report(report, fs::path(datagram.substr(sizeof report)).lexically_normal());
}

void ScriptRecord::on_report(const ScriptReport& report, const std::string& path) {
  if (report.use == Use::placed || report.use == Use::linked) return release_files_at(path, report);
  if (report.use == Use::written) {
    const bool is_script = has_script_ending(path) || is_held(path);
    if (is_script && written_.size() < written_max) add_and_announce({Kind::generated, path});
    release_same_file(report);
    return release_files_at(path, report);
  }
  // Of other names than a script's, only later writes are noted. Of earlier ones the time must
  // tell.
  const bool may_be_generated = !has_script_ending(path) && report.edition.modified_ns >= start_ns_;
  if (may_be_generated || written_.contains(path) || !read_here_.insert(path).second) return;
  note_way_to(path);
  read_by_inode_.emplace(report.edition.inode, path);
  if (on_shadowing_ && report.searcher != 0) check_for_shadowing(report, path);
  thread_.submit(
      "read a script", [=, this, files = files_](const store::DiskThread::Context& task) {
        const CodeFile script{Kind::script, path, checksum_as_reported(report, path),
                              std::to_string(report.searcher)};
        if (script.checksum == 0) return;
        files->add(script);  // A check of the files may already be queued behind this task.
        task.post([=, this] { add_and_announce(script); });
      });
}

// A job that links a folder of scripts into its working folder has not written those scripts.
void ScriptRecord::note_way_to(const std::string& path) {
  for (fs::path entry = path; entry.has_relative_path(); entry = entry.parent_path()) {
    ways_[entry.filename()].emplace(entry.parent_path(), path);
    if (has_script_ending(path)) return;
  }
}

// The job has written, linked or renamed something to `entry`, which may be a held file or on the
// way to one, under another path. Say, a new folder `restart`, where a wrapper has sourced
// ~/scratch/restart/state. A link on that other path may have been moved by now.
void ScriptRecord::release_files_at(const fs::path& entry, const ScriptReport& report) {
  const auto ways = ways_.find(entry.filename());
  if (ways == ways_.end()) return;
  for (const auto& [folder, held] : ways->second) {
    if (written_.contains(held)) continue;
    thread_.submit("compare paths", [this, entry, report, folder = fs::path(folder), held = held,
                                     files = files_](const store::DiskThread::Context& task) {
      std::error_code ignored;
      const bool is_link = report.use == Use::linked;
      if (!fs::equivalent(entry.parent_path(), folder, ignored) &&
          (is_link || !is_reported_file(folder / entry.filename(), report)))
        return;
      // Each rank's wrapper may make the same link again, even after a user's edit. Behind a
      // symbolic link, the file stays held under its real path.
      if (report.use != Use::written && !files->has_other_file(held)) return;
      if (is_link && !fs::is_symlink(entry, ignored) && files->has_same_inode(held)) return;
      release(held, *files, task);
    });
  }
}

// The job has written a file that may be a held one under another name, as through a link.
void ScriptRecord::release_same_file(const ScriptReport& written) {
  const auto [first, last] = read_by_inode_.equal_range(written.edition.inode);
  for (auto each = first; each != last; ++each) {
    if (written_.contains(each->second)) continue;
    thread_.submit("compare files", [this, written, held = each->second,
                                     files = files_](const store::DiskThread::Context& task) {
      if (is_reported_file(held, written)) release(held, *files, task);
    });
  }
}

void ScriptRecord::release(const std::string& path, PinnedFiles& files,
                           const store::DiskThread::Context& task) {
  const CodeFile file{Kind::generated, path};
  files.add(file);  // As in `on_report`.
  task.post([=, this] { add_and_announce(file); });
}

bool ScriptRecord::is_held(const std::string& path) const {
  const auto [first, last] = known_by_module_.equal_range(module_name(path));
  return read_here_.contains(path) ||
         std::any_of(first, last, [&](const auto& known) { return known.second->path == path; });
}

void ScriptRecord::check_for_shadowing(const ScriptReport& report, const std::string& path) {
  std::vector<CodeFile> namesakes;
  const auto [first, last] = known_by_module_.equal_range(module_name(path));
  for (auto each = first; each != last; ++each) {
    const CodeFile& known = *each->second;
    if (known.path == path) return;
    if (known.build_id == std::to_string(report.searcher) &&
        fs::path(known.path).extension() == fs::path(path).extension())
      namesakes.push_back(known);
  }
  if (namesakes.empty()) return;
  ++unjudged_count_;
  thread_.submit(
      "compare scripts", [=, this, start_ns = start_ns_](const store::DiskThread::Context& task) {
        const std::uint64_t checksum = checksum_as_reported(report, path);
        const bool shadows = checksum != 0 && has_arrived_since(path, start_ns) &&
                             std::ranges::count(namesakes, checksum, &CodeFile::checksum) == 0;
        task.post([=, this] {
          --unjudged_count_;
          if (!shadows || written_.contains(path)) return;
          on_shadowing_(fmt::format("{} is new, and may have been found in place of {}", path,
                                    namesakes.front().path));
        });
      });
}

// Hosts that have read the same script make identical announcements, which cost only one flood.
void ScriptRecord::add_and_announce(const CodeFile& script) {
  if (!add(script)) return;
  Bytes payload = wire::encode(script);
  node_.announce(
      {{static_cast<std::uint8_t>(Topic::script), checksum(payload)}, std::move(payload)});
}

void ScriptRecord::on_announced(const protocol::Announcement& announcement) {
  if (const auto script = wire::decode<CodeFile>(announcement.payload)) add(*script);
}

bool ScriptRecord::add(const CodeFile& script) {
  const bool is_new = script.kind == Kind::generated
                          ? written_.insert(script.path).second
                          : !written_.contains(script.path) && known_.insert(script).second;
  if (is_new && script.kind == Kind::script) {
    known_by_module_.emplace(module_name(script.path), &*known_.find(script));
    note_way_to(script.path);
  }
  if (is_new) {
    thread_.submit("note a script", [script, files = files_](const store::DiskThread::Context&) {
      files->add(script);
    });
  }
  return is_new;
}

}  // namespace tocsin::agent
