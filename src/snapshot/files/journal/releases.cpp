#include "snapshot/files/journal/releases.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/xattr.h>

#include <filesystem>
#include <ranges>

#include "base/mark_file.hpp"
#include "base/own_entry.hpp"
#include "snapshot/files/journal/listing.hpp"
#include "snapshot/files/undo/history.hpp"

namespace tocsin::snapshot::files {
namespace {

// Takes the place of the working folder's extended attributes, where its file system has none.
constexpr const char* ends_folder = ".tocsin-undo-ends";

std::string end_name(bool has_succeeded) {
  return fmt::format("user.tocsin.{}.{}", has_succeeded ? "finished" : "failed", ::geteuid());
}

// Makes the file if need be, and gives it the time of its file system.
void touch(const std::string& path) {
  ::futimens(Descriptor(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600)).get(), nullptr);
}

// The working folder may be shared, so `ends_folder` counts only if it is as private as a journal.
Descriptor open_end_mark(const std::string& folder, bool has_succeeded, int flags) try {
  const auto ends = JournalFolder::open_private(join(folder, ends_folder));
  if (!ends) return {};
  return open_own_entry(open_file(ends->path(), O_PATH).get(), end_name(has_succeeded), flags);
} catch (const Error&) {
  return {};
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
  return file->stamp.modified_ns < time_of(join(home_, "begun"), INT64_MAX) ? Verdict::predates_run
                                                                            : Verdict::released;
} catch (const Error&) {
  return Verdict::pending;  // The job has removed what was being read.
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

std::set<std::uint64_t> Releases::batch_jobs() const { return numbers_in(home_, "batch."); }

void Releases::note_start(bool is_afresh) const {
  if (is_afresh || !status_of(join(home_, "begun"))) touch(join(home_, "begun"));
  if (const char* id = std::getenv("SLURM_JOB_ID")) touch(fmt::format("{}/batch.{}", home_, id));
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

void note_end(const std::string& folder, bool has_succeeded) {
  if (::access(folder.c_str(), W_OK) != 0 || ::utimensat(AT_FDCWD, folder.c_str(), nullptr, 0) != 0)
    return;
  const std::string now = std::to_string(time_of(join(folder, ".")));
  const std::string name = end_name(has_succeeded);
  if (::setxattr(folder.c_str(), name.c_str(), now.data(), now.size(), 0) != 0)
    ::futimens(open_end_mark(folder, has_succeeded, O_WRONLY | O_CREAT).get(), nullptr);
}

std::int64_t last_end_in(const std::string& folder, bool has_succeeded) {
  const std::string name = end_name(has_succeeded);
  std::array<char, 32> text{};
  if (::getxattr(folder.c_str(), name.c_str(), text.data(), text.size() - 1) > 0)
    return std::strtoll(text.data(), nullptr, 10);
  const Descriptor mark = open_end_mark(folder, has_succeeded, O_PATH);
  return mark ? status_of(mark.get()).value_or(Status{}).stamp.modified_ns : 0;
}

}  // namespace tocsin::snapshot::files
