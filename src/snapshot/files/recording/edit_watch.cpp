#include "snapshot/files/recording/edit_watch.hpp"

#include <sys/inotify.h>

namespace tocsin::snapshot::files {

void EditWatch::add(FileId id, const std::string& path, std::uint32_t event) {
  if (!events_) events_.reset(::inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  const int watch = ::inotify_add_watch(events_.get(), path.c_str(), event | IN_MASK_ADD);
  if (watch < 0) return;
  Watch& known = watches_[id];
  if (known.number != watch) files_.erase(known.number);  // The inode has been another file's.
  known = {watch, (known.number == watch ? known.events : 0) | event};
  files_[watch] = id;
}

void EditWatch::remove(FileId id, std::uint32_t event) {
  const auto found = watches_.find(id);
  if (found == watches_.end()) return;
  found->second.events &= ~event;
  if (found->second.events != 0) return;
  ::inotify_rm_watch(events_.get(), found->second.number);
  files_.erase(found->second.number);
  watches_.erase(found);
}

// The events of a watched file have no name, and so all have one size.
std::map<FileId, std::uint32_t> EditWatch::take_events() {
  std::map<FileId, std::uint32_t> taken;
  for (inotify_event event{}; ::read(events_.get(), &event, sizeof event) > 0;) {
    if (const auto found = files_.find(event.wd); found != files_.end())
      taken[found->second] |= event.mask & watches_.at(found->second).events;
  }
  return taken;
}

}  // namespace tocsin::snapshot::files
