#include "snapshot/files/recording/edit_watch.hpp"

#include <sys/inotify.h>

#include <algorithm>

namespace tocsin::snapshot::files {

void EditWatch::add(FileId id, const std::string& path, std::uint32_t event) {
  if (!events_) events_.reset(::inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  const int watch = ::inotify_add_watch(events_.get(), path.c_str(), event | IN_MASK_ADD);
  if (watch >= 0) files_[watch] = {id, files_[watch].events | event};
}

void EditWatch::remove(FileId id, std::uint32_t event) {
  const auto found = std::ranges::find(files_, id, [](const auto& each) { return each.second.id; });
  if (found == files_.end()) return;
  found->second.events &= ~event;
  if (found->second.events != 0) return;
  ::inotify_rm_watch(events_.get(), found->first);
  files_.erase(found);
}

// The events of a watched file have no name, and so all have one size.
std::map<FileId, std::uint32_t> EditWatch::take_events() {
  std::map<FileId, std::uint32_t> taken;
  for (inotify_event event{}; ::read(events_.get(), &event, sizeof event) > 0;) {
    if (const auto found = files_.find(event.wd); found != files_.end())
      taken[found->second.id] |= event.mask & found->second.events;
  }
  return taken;
}

}  // namespace tocsin::snapshot::files
