#include "snapshot/files/journal/run_marks.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <sstream>

#include "base/mark_file.hpp"

#include "snapshot/files/journal/later_files.hpp"
#include "snapshot/files/journal/names.hpp"
#include "snapshot/files/journal/noted_folders.hpp"
#include "snapshot/files/room.hpp"

namespace tocsin::snapshot::files {
namespace {

constexpr std::string_view saved_prefix = "saved.";
constexpr std::string_view origin_prefix = "origin.";
constexpr std::string_view active_prefix = "active.";
constexpr std::string_view stopped_prefix = "stopped.";
constexpr std::string_view latest_prefix = "latest.";
constexpr std::string_view pruning_suffix = ".prunes";
constexpr const char* shared_mark = "shared";

void mark_in(const Journal& journal, const std::string& name) {
  with_room(journal.path(), [&] {
    if (!leave_mark(journal.path(), name)) throw_system_error("write in " + journal.folder());
  });
}

std::uint64_t version_in(const std::string& mark) {
  return std::strtoull(&mark[mark.rfind('.') + 1], nullptr, 10);
}

// What tells a node's `origin` link from a copy of it. The link is the original if either value is
// as the node noted it, and both survive a remount.
struct Origin {
  std::uint64_t changed_ns = 0;  // `touch`, `chgrp` and `cp -al` move this.
  std::uint64_t identity = 0;    // Its birth time or its file handle. Zero if it has neither.

  static Origin of(const std::string& folder, const std::string& writer) {
    const std::string path = join(folder, std::string(origin_prefix) + writer);
    const Status status = status_of(path).value_or(Status{});
    Origin origin{static_cast<std::uint64_t>(status.changed_ns),
                  static_cast<std::uint64_t>(status.born_ns)};
    const Descriptor link(::open(path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
    // FUSE numbers its handles anew for each mount.
    constexpr long fuse_magic = 0x65735546;
    struct statfs disk {};
    if (origin.identity == 0 && ::fstatfs(link.get(), &disk) == 0 && disk.f_type != fuse_magic)
      origin.identity = generation_of(link.get(), status);
    return origin;
  }

  static Origin noted_in(const std::string& mark) {
    return {std::strtoull(&mark[mark.rfind('.') + 1], nullptr, 10),
            std::strtoull(&mark[mark.rfind('-') + 1], nullptr, 10)};
  }

  [[nodiscard]] std::string mark_for(const std::string& writer) const {
    return fmt::format("{}{}.{}-{}", active_prefix, writer, changed_ns, identity);
  }

  [[nodiscard]] bool matches(const Origin& other) const {
    return changed_ns == other.changed_ns || (identity != 0 && identity == other.identity);
  }
};

// rsync leaves the links alone, and replaces only what differs. What it puts back is born later
// than it was last modified, which no original is. An entry from before `since_ns` is as the job
// found it.
bool has_entry_from_backup(const std::string& folder, std::int64_t since_ns) {
  return std::ranges::any_of(list_folder(folder), [&](const std::string& name) {
    const std::optional<Status> status = status_of(join(folder, name));
    return status && status->born_ns > since_ns && is_from_backup(*status);
  });
}

bool is_unclean_copy(const std::string& folder) {
  std::optional<std::int64_t> active_since_ns;
  for (const std::string& mark : Journal::files_in(folder, active_prefix)) {
    const std::string writer = Journal::writer_of(mark);
    // A node is fenced only by a later undo, which had all of its records.
    if (Journal::is_fenced_in(folder, writer)) continue;
    if (!Origin::noted_in(mark).matches(Origin::of(folder, writer))) return true;
    const Status origin =
        status_of(join(folder, std::string(origin_prefix) + writer)).value_or(Status{});
    active_since_ns = std::min(active_since_ns.value_or(origin.born_ns), origin.born_ns);
  }
  return active_since_ns && has_entry_from_backup(folder, *active_since_ns);
}

std::uint64_t length_of_clock(const std::string& folder) {
  return status_of(join(folder, "clock")).value_or(Status{}).stamp.size;
}

struct Stop {
  std::int64_t time_ns = 0;
  std::uint64_t clock_length = 0;
  std::string mark;

  static Stop last_in(const std::string& folder) {
    Stop last;
    for (const std::string& mark : Journal::files_in(folder, stopped_prefix)) {
      Stop stop{.mark = mark};
      std::istringstream(read_link(mark).value_or("")) >> stop.time_ns >> stop.clock_length;
      if (stop.time_ns > last.time_ns) last = std::move(stop);
    }
    return last;
  }
};

std::string job_of(const std::string& mark) {
  const std::string rest = mark.substr(mark.find('.', mark.rfind('/')) + 1);
  return rest.substr(0, rest.find('-'));
}

// A copy that skips newer files, as by `cp -u`, replaces nothing in the journal.
std::string find_revived_mark(const std::string& folder) {
  std::map<std::string, std::uint64_t> starts;  // By job.
  for (const std::string_view prefix : {active_prefix, stopped_prefix}) {
    for (const std::string& mark : Journal::files_in(folder, prefix))
      starts[job_of(mark)] = Origin::noted_in(mark).changed_ns;
  }
  const auto marks = Journal::files_in(folder, latest_prefix);
  std::uint64_t last_pruning = 0;
  for (const std::string& mark : marks) {
    if (mark.ends_with(pruning_suffix)) last_pruning = std::max(last_pruning, starts[job_of(mark)]);
  }
  for (const std::string& mark : marks) {
    if (starts[job_of(mark)] < last_pruning) return mark;
  }
  return {};
}

}  // namespace

JournalState inspect_journal(const std::string& folder) {
  const std::optional<JournalFolder> journal = JournalFolder::open(folder);
  if (!journal) return {};
  JournalState state{.is_unclean_copy = is_unclean_copy(journal->path()),
                     .is_folder_renamed = status_of(journal->path(renamed_mark)).has_value(),
                     .is_shared = status_of(journal->path(shared_mark)).has_value()};
  for (const std::string& mark : Journal::files_in(journal->path(), saved_prefix)) {
    state.versions.insert(version_in(mark));
    state.last_saved_ns =
        std::max(state.last_saved_ns, status_of(mark).value_or(Status{}).stamp.modified_ns);
  }
  return state;
}

bool lies_beside_shared_journal(const std::string& folder) {
  if (::access(parent_of(folder).c_str(), R_OK) != 0) return false;
  return std::ranges::any_of(Journal::files_in(parent_of(folder), journal_prefix),
                             [](const std::string& other) {
                               return ::access(join(other, shared_mark).c_str(), F_OK) == 0;
                             });
}

Restoration find_restoration(const std::string& folder) {
  const Stop stop = Stop::last_in(folder);
  if (stop.time_ns == 0) return {};
  if (std::string mark = find_revived_mark(folder); !mark.empty()) return {.later_mark = mark};
  // A job that has started with these very marks has accepted all that was put back before.
  std::pair<std::int64_t, std::string> last_start;
  std::int64_t copied_ns = 0;
  bool is_stop_original = false;
  for (const std::string_view prefix : {active_prefix, stopped_prefix}) {
    for (const std::string& mark : Journal::files_in(folder, prefix)) {
      const Origin noted = Origin::noted_in(mark);
      if (noted.matches(Origin::of(folder, Journal::writer_of(mark)))) {
        last_start = std::max(last_start, {static_cast<std::int64_t>(noted.changed_ns), mark});
        is_stop_original |= mark == stop.mark;
      } else {
        copied_ns = std::max(copied_ns, status_of(mark).value_or(Status{}).born_ns);
      }
    }
  }
  const auto& [started_ns, start_mark] = last_start;
  if (started_ns != 0 && copied_ns > started_ns) return {.later_mark = start_mark};
  if (started_ns > stop.time_ns) return {};
  // A snapshot by hard links, as by `cp -al`, has shared the clock with the later jobs.
  const bool was_linked = Origin::noted_in(stop.mark).changed_ns !=
                          Origin::of(folder, Journal::writer_of(stop.mark)).changed_ns;
  const std::uint64_t clock_length = length_of_clock(folder);
  if (clock_length < stop.clock_length || (was_linked && clock_length > stop.clock_length))
    return {.later_mark = stop.mark};
  if (!is_stop_original)
    return {.away = TimeRange{stop.time_ns, made_ns(status_of(stop.mark).value_or(Status{}))}};
  if (!has_entry_from_backup(folder, stop.time_ns)) return {};
  return {.away = TimeRange{stop.time_ns, status_of(folder).value_or(Status{}).changed_ns}};
}

// Of the nodes that share the journal, the one that makes the mark also syncs it.
void RunMarks::add_version(std::uint64_t version) const {
  const std::string name = fmt::format("{}{}", saved_prefix, version);
  if (!cached_status_of(home_.path(name))) mark_in(home_, name);
  home_.keep_young();
}

void RunMarks::set_folder_renamed(bool is_renamed) const {
  if (!is_renamed) {
    ::unlink(home_.path(renamed_mark).c_str());
  } else {
    mark_in(home_, renamed_mark);
  }
}

void RunMarks::set_shared(bool is_shared) const {
  if (is_shared) return mark_in(home_, shared_mark);
  ::unlink(home_.path(shared_mark).c_str());
}

void RunMarks::forget_before(std::uint64_t version) const {
  forget_if([version](std::uint64_t each) { return each < version; });
}

void RunMarks::forget_after(std::uint64_t version) const {
  forget_if([version](std::uint64_t each) { return each > version; });
}

void RunMarks::forget_all() const {
  forget_if([](std::uint64_t) { return true; });
}

// One `home` mark and one list of disks still speak for each job. A `place` is read with the logs.
void RunMarks::forget_earlier_jobs() const {
  home_.check_fence();
  const std::string own_job = job_of(home_.path("writer." + home_.writer()));
  std::set<std::string> with_logs;
  for (const std::string& mark : Journal::files_in(home_.path(), "logged."))
    with_logs.insert(Journal::writer_of(mark.substr(mark.find('.', mark.rfind('/')) + 1)));
  std::set<std::string> kept;
  for (const std::string& name : list_folder(home_.path())) {
    const std::string kind = name.substr(0, name.find('.') + 1);
    const std::string path = home_.path(name);
    if (name.find(own_job) != name.npos) continue;
    if (kind == "parted.") remove_folder(path);
    if (kind == "staged." || (kind == "place." && !with_logs.contains(name.substr(kind.size()))) ||
        ((kind == "home." || kind == "disks.") && !kept.insert(kind + job_of(path)).second))
      ::unlink(path.c_str());
  }
}

bool RunMarks::has_version_after(std::uint64_t version) const {
  return std::ranges::any_of(Journal::files_in(home_.path(), saved_prefix),
                             [&](const std::string& mark) { return version_in(mark) > version; });
}

void RunMarks::forget_if(const std::function<bool(std::uint64_t)>& is_gone) const {
  home_.check_fence();
  for (const std::string& mark : Journal::files_in(home_.path(), saved_prefix)) {
    if (is_gone(version_in(mark)) && !remove_mark(home_.path(), mark.substr(mark.rfind('/') + 1)))
      throw_system_error("remove " + home_.name_of(mark));
  }
}

void RunMarks::before_first_process() {
  if (!active_mark_.empty()) return;
  const std::string origin = home_.path(std::string(origin_prefix) + home_.writer());
  with_room(origin, [&] {
    if (::symlink(("writer." + home_.writer()).c_str(), origin.c_str()) != 0 && errno != EEXIST)
      throw_system_error("make " + home_.name_of(origin));
  });
  const Origin made = Origin::of(home_.path(), home_.writer());
  started_ns_ = static_cast<std::int64_t>(made.changed_ns);
  note_start(home_.path(".."), started_ns_);
  const std::string mark = made.mark_for(home_.writer());
  mark_in(home_, mark);
  active_mark_ = mark;
}

void RunMarks::before_removal(const std::string& path) {
  if (has_pruned_ || active_mark_.empty()) return;
  const std::optional<Status> status = cached_status_of(path);
  if (!status || status->born_ns >= started_ns_) return;
  has_pruned_ = true;
  const std::string own = fmt::format("{}{}{}", latest_prefix, home_.writer(), pruning_suffix);
  for (const std::string& mark : Journal::files_in(home_.path(), latest_prefix)) {
    if (job_of(mark) != job_of(home_.path(own))) ::unlink(mark.c_str());
  }
  std::ignore = leave_mark(home_.path(), own);
}

void RunMarks::on_change(const std::string& path) {
  const std::string folder = parent_of(path);
  if (!changed_folders_.insert(folder).second || is_at_or_under(folder, parent_of(home_.folder())))
    return;
  // A folder that this job has made, or one like /tmp, is never spared a search by the attribute.
  const std::optional<Status> status = cached_status_of(folder);
  if (status && status->born_ns < started_ns_ && (status->attributes.mode & S_ISVTX) == 0)
    note_start(folder, started_ns_);
}

// If a loss of power brings the mark back, a copy of the journal is only doubted.
void RunMarks::on_end() const {
  if (active_mark_.empty()) return;
  const std::string active = home_.path(active_mark_);
  ::utimensat(AT_FDCWD, active.c_str(), nullptr, 0);
  const std::int64_t now = status_of(active).value_or(Status()).stamp.modified_ns;
  // The mark has gone if the journal is being removed, and nothing may be added to it then.
  if (now == 0) return;
  const std::string text = fmt::format("{} {}", now, length_of_clock(home_.path()));
  const std::string stopped =
      home_.path(std::string(stopped_prefix) + active_mark_.substr(active_prefix.size()));
  if (::symlink(text.c_str(), stopped.c_str()) != 0) return;
  note_names_in(changed_folders_, home_.path(), home_.writer(), now);
  const std::string latest = home_.path(std::string(latest_prefix) + home_.writer());
  // A node that wakes during a later job has been fenced by it.
  if (!Journal::is_fenced_in(home_.path(), home_.writer()))
    ::mknod(latest.c_str(), S_IFREG | S_IRUSR | S_IWUSR, 0);
  if (::unlink(active.c_str()) == 0) return;
  ::unlink(latest.c_str());
  remove_lists_of(changed_folders_, home_.path());
  ::unlink(stopped.c_str());
  ::rmdir(shown(home_.path()).c_str());
}

}  // namespace tocsin::snapshot::files
