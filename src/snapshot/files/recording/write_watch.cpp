#include "snapshot/files/recording/write_watch.hpp"

#include <sys/inotify.h>

#include <algorithm>

namespace tocsin::snapshot::files {

void WriteWatch::add(FileId id, int handle) {
  if (!events_) events_.reset(::inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  const int watch = ::inotify_add_watch(events_.get(), path_through(handle).c_str(), IN_MODIFY);
  if (watch >= 0) by_watch_[watch] = id;
}

void WriteWatch::remove(FileId id) {
  const auto found = std::ranges::find(by_watch_, id, &decltype(by_watch_)::value_type::second);
  if (found == by_watch_.end()) return;
  ::inotify_rm_watch(events_.get(), found->first);
  by_watch_.erase(found);
}

std::set<FileId> WriteWatch::take_written() {
  constexpr int events_max = 1 << 14;  // The kernel's queue holds no more, but may keep filling.
  std::set<FileId> written;
  inotify_event event{};  // That of a file has no name after it.
  for (int count = 0; events_ && count<events_max&& ::read(events_.get(), &event, sizeof event)> 0;
       ++count) {
    const auto found = by_watch_.find(event.wd);
    if (found != by_watch_.end() && (event.mask & IN_MODIFY) != 0) written.insert(found->second);
  }
  return written;
}

}  // namespace tocsin::snapshot::files
