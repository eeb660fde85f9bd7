#include "snapshot/files/journal/later_files.hpp"

#include <fmt/format.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <set>

#include "snapshot/files/journal/names.hpp"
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
  const std::optional<TimeRange> away = time_away(journal);
  if (!away || !may_have_run_since(parent_of(journal), away->first_ns)) return {};
  std::set<FileId> skipped;
  const auto skip = [&](const std::string& path) {
    if (const std::optional<Status> status = cached_status_of(path)) skipped.insert(status->id);
  };
  skip(checkpoint_folder);
  std::ranges::for_each(ignored, skip);
  for (const int stream : {STDOUT_FILENO, STDERR_FILENO}) skip(path_through(stream));

  for (std::vector<std::string> folders{parent_of(journal)}; !folders.empty();) {
    const std::string folder = std::move(folders.back());
    folders.pop_back();
    if (::access(folder.c_str(), R_OK) != 0) continue;
    for (const std::string& name : list_folder(folder)) {
      std::string path = join(folder, name);
      const std::optional<Status> status = status_of(path);
      if (!status || name.starts_with(journal_prefix) || skipped.contains(status->id)) continue;
      // A folder with a journal of that name is the backup itself.
      if (status->is_folder() && status_of(path + journal.substr(journal.rfind('/')))) continue;
      const std::int64_t made = made_ns(*status);
      if (away->first_ns < made && made < away->last_ns && !is_from_backup(*status)) return path;
      if (status->is_folder()) folders.push_back(std::move(path));
    }
  }
  return {};
}

}  // namespace tocsin::snapshot::files
