#include "snapshot/files/recording/new_folders.hpp"

namespace tocsin::snapshot::files {
namespace {

// No file that is made from now on has an earlier time of birth.
std::int64_t coarse_wall_clock_ns() {
  timespec now{};
  ::clock_gettime(CLOCK_REALTIME_COARSE, &now);
  return now.tv_sec * 1'000'000'000 + now.tv_nsec;
}

}  // namespace

bool NewFolders::before_creation(Journal& journal, const std::string& path, bool is_folder,
                                 std::uint64_t call) {
  const std::optional<std::string> top = find_top(path);
  if (journal.mount() == 0 || (!top && !is_folder)) return false;
  const std::int64_t now_ns = coarse_wall_clock_ns();
  const auto since = top ? covered_since_.find(*top) : covered_since_.end();
  if (since != covered_since_.end() && since->second <= now_ns &&
      now_ns < since->second + CoveredFolder::span_ns / 2)
    return true;
  journal.append(CoveredFolder{top.value_or(path), now_ns, journal.mount()}, top ? 0 : call);
  covered_since_[top.value_or(path)] = now_ns;
  journals_.insert(&journal);
  return false;
}

void NewFolders::on_made(const std::string& folder, const Sighting& seen) {
  if (seen.born_ns != 0 && covered_since_.contains(folder)) tops_.insert(folder);
}

std::optional<std::string> NewFolders::find_top(std::string path) const {
  while (!tops_.empty() && path != "/") {
    path = parent_of(path);
    if (tops_.contains(path)) return path;
  }
  return std::nullopt;
}

void NewFolders::forget(const std::string& path) {
  tops_.erase(path);
  tops_.erase(tops_.lower_bound(path + '/'), tops_.lower_bound(path + static_cast<char>('/' + 1)));
}

void NewFolders::end_version() {
  end_covers();
  tops_.clear();
}

void NewFolders::end_covers() {
  covered_since_.clear();
  for (Journal* journal : std::exchange(journals_, {})) journal->end_covers();
}

}  // namespace tocsin::snapshot::files
