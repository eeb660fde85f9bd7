#include "snapshot/files/recording/edit_watch.hpp"

#include <sys/inotify.h>

#include <algorithm>

namespace tocsin::snapshot::files {

void EditWatch::add(FileId id, int handle) {
  if (!events_) events_.reset(::inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  const int watch = ::inotify_add_watch(events_.get(), path_through(handle).c_str(), IN_MODIFY);
  if (watch >= 0) files_[watch] = id;
}

void EditWatch::remove(FileId id) {
  const auto found = std::ranges::find(files_, id, &decltype(files_)::value_type::second);
  if (found == files_.end()) return;
  ::inotify_rm_watch(events_.get(), found->first);
  files_.erase(found);
}

// The events of a watched file have no name, and so all have one size.
std::set<FileId> EditWatch::take_written() {
  std::set<FileId> written;
  for (inotify_event event{}; ::read(events_.get(), &event, sizeof event) > 0;) {
    if ((event.mask & IN_MODIFY) != 0 && files_.contains(event.wd))
      written.insert(files_.at(event.wd));
  }
  return written;
}

}  // namespace tocsin::snapshot::files
