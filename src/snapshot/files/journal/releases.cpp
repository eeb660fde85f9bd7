#include "snapshot/files/journal/releases.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/xattr.h>

#include <filesystem>
#include <ranges>
#include <sstream>

#include "base/checksum.hpp"
#include "base/mark_file.hpp"
#include "base/own_entry.hpp"
#include "snapshot/files/journal/journals.hpp"
#include "snapshot/files/journal/listing.hpp"
#include "snapshot/files/undo/history.hpp"

namespace tocsin::snapshot::files {
namespace {

// Takes the place of the working folder's extended attributes, where its file system has none.
constexpr const char* ends_folder = ".tocsin-undo-ends";
// On ext4, all of a folder's extended attributes share one block.
constexpr std::size_t note_size_max = 2000;
constexpr std::size_t known_count_max = 1 << 16;

std::string note_name(std::string_view kind) {
  return fmt::format("user.tocsin.{}.{}", kind, ::geteuid());
}

std::string end_name(bool has_succeeded) {
  return note_name(has_succeeded ? "finished" : "failed");
}

std::uint64_t key_of(const std::string& path) { return checksum(std::as_bytes(std::span(path))); }

// Makes the file if need be, and gives it the time of its file system.
void touch(const std::string& path) {
  ::futimens(Descriptor(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600)).get(), nullptr);
}

// The working folder may be shared, so `ends_folder` counts only if it is as private as a journal.
Descriptor open_end_mark(const std::string& folder, const std::string& name, int flags) try {
  const auto ends = JournalFolder::open_private(join(folder, ends_folder));
  if (!ends) return {};
  return open_own_entry(open_file(ends->path(), O_PATH).get(), name, flags);
} catch (const Error&) {
  return {};
}

// Whoever owns a folder can set its attributes, and so can whoever may write to it, unless it is
// sticky. Those who can do so to the command's own folder can replace the files that it names.
bool may_trust_attributes_of(const std::string& folder) {
  const Status status = status_of(join(folder, ".")).value_or(Status{});
  const bool is_open_to_all = (status.attributes.mode & (S_IWOTH | S_ISVTX)) == S_IWOTH;
  return (status.attributes.owner == ::geteuid() && !is_open_to_all) ||
         status.id == status_of(".").value_or(Status{}).id;
}

std::string read_attribute(const std::string& folder, const std::string& name) {
  std::string text(may_trust_attributes_of(folder) ? note_size_max : 0, '\0');
  const ssize_t size = ::getxattr(folder.c_str(), name.c_str(), text.data(), text.size());
  return text.substr(0, std::max<ssize_t>(size, 0));
}

// By the clock of the folder's file system. Zero if it cannot be changed.
std::int64_t time_in(const std::string& folder) {
  if (::access(folder.c_str(), W_OK) != 0 || ::utimensat(AT_FDCWD, folder.c_str(), nullptr, 0) != 0)
    return 0;
  return status_of(join(folder, ".")).value_or(Status{}).stamp.modified_ns;
}

// Each run is a line such as "BEGUN ENDED 41 40_1 -CHECKSUM".
void store_runs(const std::string& folder, const std::vector<FinishedRun>& runs) {
  std::string text;
  for (const FinishedRun& run : runs | std::views::reverse) {
    std::string line =
        fmt::format("{} {} {}", run.begun_ns, run.ended_ns, fmt::join(run.batch_jobs, " "));
    for (const std::uint64_t key : run.foreign) line += fmt::format(" -{}", key);
    if (line.size() + text.size() >= note_size_max) break;
    text.insert(0, line + '\n');
  }
  const std::string name = note_name("runs");
  if (::setxattr(folder.c_str(), name.c_str(), text.data(), text.size(), 0) == 0) return;
  text.resize(note_size_max, ' ');  // No reader may find the file empty.
  std::ignore =
      ::write(open_end_mark(folder, name, O_WRONLY | O_CREAT).get(), text.data(), text.size());
}

std::int64_t time_of(const std::string& path, std::int64_t if_missing = 0) {
  return status_of(path).value_or(Status{.stamp = {if_missing}}).stamp.modified_ns;
}

// The numbers that follow `prefix` in the names of a folder.
std::set<std::uint64_t> numbers_in(const std::string& folder, const std::string& prefix) {
  std::set<std::uint64_t> numbers;
  for (const std::string& name : list_folder(folder)) {
    if (name.starts_with(prefix) &&
        name.find_first_not_of("0123456789", prefix.size()) == name.npos)
      numbers.insert(std::strtoull(&name[prefix.size()], nullptr, 10));
  }
  return numbers;
}

// Returns the real path, and adds each name that a look-up passes to `names`.
std::string follow(const std::filesystem::path& path, std::vector<std::string>& names) {
  constexpr std::size_t names_max = 1000;  // Ends a loop of links.
  std::filesystem::path real = "/";
  for (const std::filesystem::path& part : path.relative_path()) {
    if (part.empty() || part == ".") continue;
    real = part == ".." ? real.parent_path() : real / part;
    names.push_back(real);
    if (const auto target = names.size() < names_max ? read_link(real) : std::nullopt)
      real = follow(real.parent_path() / *target, names);
  }
  return real;
}

// Of the journal at `home`, and of the others that it lists.
std::set<std::string> all_logs(const std::string& home) {
  std::set<std::string> journals{home};
  for (const ListEntry& entry : entries_in(home)) {
    if (entry.name.starts_with("other.")) journals.insert(entry.target);
  }
  std::set<std::string> logs;
  for (const std::string& journal : journals) {
    for (const std::uint64_t version : numbers_in(journal, "")) {
      for (std::string& log : Journal::files_in(join(journal, std::to_string(version)), "log."))
        logs.insert(std::move(log));
    }
  }
  return logs;
}

bool has_record(const std::string& log, const std::string& real,
                const std::vector<std::string>& names) {
  bool is_found = false;
  LogReader(log).for_each([&](const Record& record, std::uint64_t /*offset*/) {
    const auto* renamed = std::get_if<Renamed>(&record.entry);
    const bool changes_name = renamed != nullptr || std::holds_alternative<Created>(record.entry) ||
                              std::holds_alternative<Removed>(record.entry);
    const std::string path = path_of(record.entry);
    is_found |= path == real || (changes_name && std::ranges::count(names, path) > 0) ||
                (renamed != nullptr && std::ranges::count(names, renamed->to) > 0);
  });
  return is_found;
}

enum class AtCut : std::uint8_t { unknown, in_use, settled };

// `unknown` until all hosts have written their lists. They do so while the processes are parked.
AtCut state_at(const std::string& home, std::uint64_t version, const Status& file) {
  std::uint64_t node_count = 0;
  std::uint64_t job_node_count = UINT64_MAX;
  std::int64_t cut_ns = 0;
  for (const std::string& path : Journal::files_in(join(home, std::to_string(version)), "held.")) {
    const Descriptor list = open_file(path, O_RDONLY);
    const Stamp stamp = status_of(list.get()).value_or(Status{}).stamp;
    const auto held = wire::decode<HeldList>(read_at(list.get(), 0, stamp.size, path));
    if (!held) continue;
    if (std::ranges::count(held->inodes, file.id.inode) > 0) return AtCut::in_use;
    node_count += held->node_count;
    job_node_count = held->job_node_count;
    cut_ns = std::max(cut_ns, stamp.modified_ns);
  }
  if (node_count != job_node_count) return AtCut::unknown;
  return last_change_of(file) < cut_ns ? AtCut::settled : AtCut::in_use;
}

}  // namespace

Releases::Verdict Releases::judge(const std::string& path) const try {
  const std::set<std::string> earlier_logs = all_logs(home_);
  std::vector<std::string> names;
  const std::string real = follow(path, names);
  const std::optional<Status> file = status_of(real);
  if (!file || !file->is_regular()) return Verdict::pending;

  const std::set<std::uint64_t> floors = numbers_in(home_, "oldest.");
  const std::set<std::uint64_t> versions = numbers_in(home_, "");
  bool is_settled = false;
  for (const std::uint64_t version : versions | std::views::reverse) {
    const AtCut state = state_at(home_, version, *file);
    if (state == AtCut::unknown) continue;
    is_settled = state == AtCut::settled && !floors.empty() && version <= *floors.rbegin();
    if (state == AtCut::in_use || is_settled) break;
    const auto wanted = numbers_in(requests_, "wanted.");
    if (wanted.empty() || *wanted.rbegin() < version)
      touch(fmt::format("{}/wanted.{}", requests_, version));
  }
  if (!is_settled) return Verdict::pending;

  // A record comes before its change, and goes only after the undo. So these logs have a record of
  // any change that `file` shows, unless an undo has ended meanwhile.
  const std::set<std::string> logs = all_logs(home_);
  if (!std::ranges::includes(logs, earlier_logs) ||
      std::ranges::any_of(logs, [&](const auto& log) { return has_record(log, real, names); }))
    return Verdict::pending;
  const std::optional<Status> again = status_of(follow(path, names));
  if (!again || inode_state_of(*again) != inode_state_of(*file)) return Verdict::pending;
  const bool is_modified = file->stamp.modified_ns >= time_of(join(home_, "begun"), INT64_MAX);
  return is_modified && (!notes_written() || has_written(real)) ? Verdict::released
                                                                : Verdict::unwritten;
} catch (const Error&) {
  return Verdict::pending;  // The job has removed what was being read.
}

// A path that ends with a slash stands for all that a rename has brought there.
bool Releases::has_written(const std::string& real) const {
  std::set<std::uint64_t> keys{key_of(real)};
  for (std::string path = real; path != "/"; path = parent_of(path))
    keys.insert(key_of(path + '/'));
  return std::ranges::any_of(Journal::files_in(home_, "written."), [&](const std::string& path) {
    const Descriptor list = open_file(path, O_RDONLY);
    std::vector<std::uint64_t> noted(status_of(list.get()).value_or(Status{}).stamp.size /
                                     sizeof(std::uint64_t));
    const Bytes bytes = read_at(list.get(), 0, std::span(noted).size_bytes(), path);
    std::ranges::copy(bytes, std::as_writable_bytes(std::span(noted)).begin());
    return std::ranges::any_of(noted, [&](std::uint64_t key) { return keys.contains(key); });
  });
}

void Releases::ask_for(const std::string& path) const {
  if (::mkdir(requests_.c_str(), S_IRWXU) == 0 &&
      ::getxattr(join(home_, "..").c_str(), end_name(true).c_str(), nullptr, 0) < 0 &&
      errno == ENOTSUP)
    ::mkdir(fmt::format("{}/../{}", home_, ends_folder).c_str(), S_IRWXU);
  std::ignore = leave_note(requests_, "file.", path);
}

void Releases::on_released(const std::string& path) const {
  std::ignore = ::rename(join(requests_, name_of_note("file.", path)).c_str(),
                         join(requests_, name_of_note("released.", path)).c_str());
}

FinishedRun Releases::run_so_far() const {
  FinishedRun run{.begun_ns = time_of(join(home_, "begun"), INT64_MAX)};
  for (const std::string& mark : Journal::files_in(home_, "batch."))
    run.batch_jobs.insert(mark.substr(mark.rfind('.') + 1));
  return run;
}

bool Releases::notes_written() const { return !Journal::files_in(home_, "written.").empty(); }

void Releases::note_start(bool is_afresh) const try {
  const auto mark = [this](const std::string& name) {
    if (!status_of(join(home_, name))) touch(join(home_, name));
  };
  if (is_afresh) {
    for (const std::string& list : Journal::files_in(home_, "written.")) ::unlink(list.c_str());
  }
  mark("written.none");
  is_afresh ? touch(join(home_, "begun")) : mark("begun");
  if (const char* id = std::getenv("SLURM_JOB_ID")) mark(fmt::format("batch.{}", id));
  const char* array = std::getenv("SLURM_ARRAY_JOB_ID");
  const char* task = std::getenv("SLURM_ARRAY_TASK_ID");
  if (array != nullptr && task != nullptr) mark(fmt::format("batch.{}_{}", array, task));
} catch (const Error&) {
  // Without `begun`, nothing is released.
}

void Releases::on_change(const change::Change& change) {
  if (const auto* create = std::get_if<change::Create>(&change)) on_written(create->path);
  if (const auto* rename = std::get_if<change::Rename>(&change)) on_written(rename->to + '/');
  if (const auto* truncate = std::get_if<change::Truncate>(&change))
    on_written(shown(truncate->file));
  const auto* open = std::get_if<change::Open>(&change);
  if (open != nullptr && (open->flags & (O_ACCMODE | O_TRUNC)) != O_RDONLY) on_written(open->file);
}

void Releases::on_written(const std::string& path) {
  if (!path.starts_with('/') || is_kernel_interface(path)) return;
  if (known_.size() >= known_count_max) known_.clear();
  if (const std::uint64_t key = key_of(path); known_.insert(key).second) unnoted_.push_back(key);
}

void Releases::note_written(const std::string& writer) try {
  if (unnoted_.empty()) return;
  const std::string path = join(home_, "written." + writer);
  const Descriptor list = open_file(path, O_WRONLY | O_CREAT);
  const std::uint64_t size = status_of(list.get()).value_or(Status{}).stamp.size;
  write_at(list.get(), size - size % sizeof(std::uint64_t), std::as_bytes(std::span(unnoted_)),
           path);
  unnoted_.clear();
} catch (const Error&) {
  // The next call tries again. Until then those files are not released.
}

// Every host does this before it removes the journal. Once one has, the others find no `begun`, and
// so make no note from what is left.
void Releases::note_success(const std::vector<std::uint64_t>& printed_to) const try {
  FinishedRun run = run_so_far();
  for (const std::string& path : read_notes(requests_, "file.")) {
    const std::string real = resolve_path(path);
    const Status file = status_of(real).value_or(Status{});
    if (last_change_of(file) >= run.begun_ns &&
        std::ranges::count(printed_to, file.id.inode) == 0 && !has_written(real))
      run.foreign.insert(key_of(real));
  }
  std::vector<FinishedRun> runs = finished_runs_in(".");
  run.ended_ns = time_in(".");
  if (run.ended_ns == 0 || !status_of(join(home_, "begun"))) return;
  std::erase_if(runs, [&](const FinishedRun& each) { return each.begun_ns == run.begun_ns; });
  runs.push_back(std::move(run));
  store_runs(".", runs);
  ::unlink(join(home_, "begun").c_str());
} catch (const Error&) {
  // Another host has made the note, and is removing the journal.
}

std::optional<std::uint64_t> Releases::wanted_floor() const try {
  if (!cached_status_of(requests_)) return std::nullopt;
  const std::set<std::uint64_t> wanted = numbers_in(requests_, "wanted.");
  return wanted.empty() ? 0 : *wanted.rbegin();
} catch (const Error&) {
  return std::nullopt;
}

// A list that is missing or torn only makes its version useless to the command.
void Releases::note_held(std::uint64_t version, const std::string& writer,
                         const HeldList& held) const {
  const std::string folder = join(home_, std::to_string(version));
  ::mkdir(folder.c_str(), S_IRWXU);
  const Descriptor list(::open(join(folder, "held." + writer).c_str(),
                               O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, S_IRUSR | S_IWUSR));
  const Bytes bytes = wire::encode(held);
  std::ignore = ::write(list.get(), bytes.data(), bytes.size());
}

std::vector<std::string> Releases::take_released() const try {
  const std::set<std::uint64_t> wanted = numbers_in(requests_, "wanted.");
  for (const std::uint64_t version : wanted) {
    if (version < *wanted.rbegin())
      ::unlink(fmt::format("{}/wanted.{}", requests_, version).c_str());
  }
  for (const std::string& path : read_notes(requests_, "file.")) {
    if (judge(path) == Verdict::released) on_released(path);
  }
  std::vector<std::string> paths = read_notes(requests_, "released.");
  for (const std::string& path : paths)
    ::unlink(join(requests_, name_of_note("released.", path)).c_str());
  return paths;
} catch (const Error&) {
  return {};
}

bool FinishedRun::has_made(const std::string& real, std::int64_t changed_ns) const {
  return begun_ns <= changed_ns && changed_ns <= ended_ns && !foreign.contains(key_of(real));
}

void note_end(const std::string& folder, bool has_succeeded) {
  const std::string now = std::to_string(time_in(folder));
  const std::string name = end_name(has_succeeded);
  if (now != "0" && ::setxattr(folder.c_str(), name.c_str(), now.data(), now.size(), 0) != 0)
    ::futimens(open_end_mark(folder, name, O_WRONLY | O_CREAT).get(), nullptr);
}

std::int64_t last_end_in(const std::string& folder, bool has_succeeded) {
  const std::string name = end_name(has_succeeded);
  if (const std::string text = read_attribute(folder, name); !text.empty())
    return std::strtoll(text.c_str(), nullptr, 10);
  const Descriptor mark = open_end_mark(folder, name, O_PATH);
  return mark ? status_of(mark.get()).value_or(Status{}).stamp.modified_ns : 0;
}

std::vector<FinishedRun> finished_runs_in(const std::string& folder) {
  // The last run's output may have been written later than its note. That time is read first, so
  // that it is never that of a newer run.
  const std::int64_t last_end_ns = last_end_in(folder, true);
  std::string text = read_attribute(folder, note_name("runs"));
  if (const Descriptor file = open_end_mark(folder, note_name("runs"), O_RDONLY);
      file && text.empty()) {
    text.resize(note_size_max, ' ');
    std::ignore = ::read(file.get(), text.data(), text.size());
  }
  std::vector<FinishedRun> runs;
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    std::istringstream words(line);
    FinishedRun run;
    if (!(words >> run.begun_ns >> run.ended_ns)) continue;
    for (std::string word; words >> word;) {
      if (word.starts_with('-')) {
        run.foreign.insert(std::strtoull(&word[1], nullptr, 10));
      } else {
        run.batch_jobs.insert(word);
      }
    }
    runs.push_back(std::move(run));
  }
  if (!runs.empty()) runs.back().ended_ns = std::max(runs.back().ended_ns, last_end_ns);
  return runs;
}

}  // namespace tocsin::snapshot::files
