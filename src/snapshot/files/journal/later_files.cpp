#include "snapshot/files/journal/later_files.hpp"

#include <fmt/format.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <set>

#include "snapshot/files/journal/names.hpp"
#include "snapshot/files/journal/noted_folders.hpp"
#include "snapshot/files/journal/run_marks.hpp"

namespace tocsin::snapshot::files {

namespace {

// The time is in the attribute's name, since `cp -a` would set its value back.
constexpr std::string_view start_prefix = "user.tocsin.started.";

std::map<std::int64_t, std::string> starts_noted_on(const std::string& folder) {
  std::map<std::int64_t, std::string> starts;
  for (const std::string& name : extended_attribute_names(folder)) {
    if (name.starts_with(start_prefix)) starts[std::atoll(&name[start_prefix.size()])] = name;
  }
  return starts;
}

bool may_have_run_since(const std::string& folder, std::int64_t time_ns) {
  // No attribute has this name, so the error tells whether a job could have set one.
  if (::removexattr(folder.c_str(), std::string(start_prefix).c_str()) != 0 && errno != ENODATA)
    return true;
  const auto starts = starts_noted_on(folder);
  return starts.upper_bound(time_ns) != starts.end();
}

// Searches for what was made while the journal was away.
class Search {
 public:
  Search(const std::string& journal, TimeRange away, const std::string& checkpoint_folder,
         const std::vector<std::string>& ignored)
      : journal_(journal), away_(away), checkpoint_folder_(resolve_path(checkpoint_folder)) {
    for (const NotedFolder& listed : read_noted_folders(journal)) lists_[listed.path] = listed;
    skip(checkpoint_folder);
    skip(parent_of(journal));
    for (const std::string& path : ignored) skip(path);
    for (const int stream : {STDOUT_FILENO, STDERR_FILENO}) skip(path_through(stream));
  }

  [[nodiscard]] std::string in_working_folder() const {
    for (std::vector<std::string> folders{parent_of(journal_)}; !folders.empty();) {
      const std::string folder = std::move(folders.back());
      folders.pop_back();
      if (std::string found = in_folder(folder, folders); !found.empty()) return found;
    }
    return {};
  }

  // Not in their subfolders, since such a folder may be the user's home.
  [[nodiscard]] std::string in_noted_folders(bool skips_working_folder) const {
    std::vector<std::string> subfolders;
    for (const auto& [folder, listed] : lists_) {
      if (skips_working_folder && is_at_or_under(folder, parent_of(journal_))) continue;
      const bool is_original = made_ns(status_of(folder).value_or(Status{})) < away_.first_ns;
      if (is_original && !is_at_or_under(folder, parent_of(journal_)) &&
          !may_have_run_since(folder, away_.first_ns))
        continue;
      if (std::string found = in_folder(folder, subfolders); !found.empty()) return found;
    }
    return {};
  }

 private:
  void skip(const std::string& path) {
    if (const std::optional<Status> status = cached_status_of(path)) skipped_.insert(status->id);
  }

  std::string in_folder(const std::string& folder, std::vector<std::string>& subfolders) const {
    if (::access(folder.c_str(), R_OK) != 0) return {};
    const auto listed = lists_.find(folder);
    for (const std::string& name : list_folder(folder)) {
      if (folder == checkpoint_folder_ &&
          (name.starts_with(".tocsin-") || name.starts_with("version-")))
        continue;
      std::string path = join(folder, name);
      const std::optional<Status> status = status_of(path);
      if (!status || name.starts_with(journal_prefix) || skipped_.contains(status->id)) continue;
      // A folder with a journal of that name is the backup itself.
      if (status->is_folder() &&
          ::access((path + journal_.substr(journal_.rfind('/'))).c_str(), F_OK) == 0)
        continue;
      if (listed == lists_.end() ? is_new(*status)
                                 : !listed->second.has(name) && is_added(*status, listed->second))
        return path;
      if (is_rewritten(*status)) return path;
      if (status->is_folder()) subfolders.push_back(std::move(path));
    }
    return {};
  }

  [[nodiscard]] bool is_new(const Status& status) const {
    const std::int64_t made = made_ns(status);
    return away_.first_ns < made && made < away_.last_ns && !is_from_backup(status);
  }

  // A backup that is unpacked in place sets the time of modification back, but not the ctime.
  [[nodiscard]] bool is_rewritten(const Status& status) const {
    return status.is_regular() && away_.first_ns < status.stamp.modified_ns &&
           status.changed_ns < away_.last_ns && made_ns(status) <= away_.first_ns &&
           (status.changed_ns == status.stamp.modified_ns || status.links > 1);
  }

  // For a name that its folder did not have at the stop, an old time proves nothing: the file may
  // have been renamed, or staged by `cp -p`. But the backup may bring a file that the user made
  // after the stop.
  [[nodiscard]] bool is_added(const Status& status, const NotedFolder& listed) const {
    constexpr std::int64_t archive_precision_ns = 2'000'000'000;
    if (made_ns(status) <= away_.first_ns) return away_.contains(status.changed_ns);
    return made_ns(status) < away_.last_ns &&
           (!is_from_backup(status) ||
            status.stamp.modified_ns < listed.time_ns - archive_precision_ns);
  }

  std::string journal_;
  TimeRange away_;
  std::string checkpoint_folder_;
  std::map<std::string, NotedFolder> lists_;
  std::set<FileId> skipped_;
};

}  // namespace

void note_start(const std::string& folder, std::int64_t time_ns) {
  if (::setxattr(folder.c_str(), fmt::format("{}{}", start_prefix, time_ns).c_str(), "", 0, 0) != 0)
    return;
  for (const auto& [earlier_ns, name] : starts_noted_on(folder)) {
    if (earlier_ns < time_ns) ::removexattr(folder.c_str(), name.c_str());
  }
}

bool is_from_backup(const Status& status) {
  // A file's birth and its first modification are two readings of a coarse clock.
  constexpr std::int64_t slack_ns = 20'000'000;
  return made_ns(status) - slack_ns > status.stamp.modified_ns;
}

std::string find_later_file(const std::string& journal, const std::string& checkpoint_folder,
                            const std::vector<std::string>& ignored) {
  Restoration restoration = find_restoration(journal);
  if (!restoration.away) return restoration.later_mark;
  TimeRange& away = *restoration.away;
  const std::string working_folder = parent_of(journal);
  // The copy may have been made elsewhere, and moved here later, which only its ctime shows.
  if (may_have_run_since(working_folder, away.last_ns))
    away.last_ns = std::max(away.last_ns, status_of(journal).value_or(Status{}).changed_ns);
  const bool may_have_run_here = may_have_run_since(working_folder, away.first_ns);
  // A working folder that is itself a copy cannot say what ran in the original, and may have been
  // moved here too.
  const Status folder = status_of(working_folder).value_or(Status{});
  if (!may_have_run_here && made_ns(folder) < away.first_ns) return {};
  if (!may_have_run_here) away.last_ns = std::max(away.last_ns, folder.changed_ns);
  const Search search(journal, away, checkpoint_folder, ignored);
  const std::string found = may_have_run_here ? search.in_working_folder() : "";
  return found.empty() ? search.in_noted_folders(!may_have_run_here) : found;
}

}  // namespace tocsin::snapshot::files
